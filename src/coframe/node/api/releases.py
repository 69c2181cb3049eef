"""Records the release of each site, and refuses the programs of releases that this one cannot talk to."""

from coframe.node.api.calls import Call
from coframe.node.state.site_releases import SiteRelease
from coframe.protocol.encoding import OLDEST_TRAINABLE_VERSION
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Member, Role
from coframe.protocol.releases import RELEASE, RELEASE_HEADER, is_supported_release, parse_release

ROUND_PATH = "/v1/round"
UNREPORTED_RELEASE = "0.2.0 or older"  # They send no ``RELEASE_HEADER``.


def check_caller_release(call: Call, member: Member) -> None:
    """Raise ``RefusalError`` if the caller names an unsupported release, or waits for a round that it cannot read."""
    release = parse_release(call.request.headers.get(RELEASE_HEADER))
    is_supported = release is None or is_supported_release(release)
    # Only a site's daemon waits for a round. A command may come from another installation.
    if member.role == Role.SITE and call.request.path == ROUND_PATH and call.get_count("wait_ms", 0):
        version, record = call.get_count("version", 1), call.context.view.state.record
        required_version = max(OLDEST_TRAINABLE_VERSION, record.version if record else 0)
        is_supported = is_supported and version >= required_version
        release = release or ("unknown" if is_supported else UNREPORTED_RELEASE)
        call.context.releases.record_release(member.name, SiteRelease(release, version))
    if not is_supported:
        raise RefusalError(
            Reason.CONFLICT,
            f"this machine runs release {release}, and the nodes run {RELEASE}; upgrade Coframe on this machine. "
            "Until then it takes no part, and gets no penalty",
        )
