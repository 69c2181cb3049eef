"""The exchange of release numbers between a node and its callers."""

from coframe.node.api.calls import Call
from coframe.node.state.site_releases import SiteRelease
from coframe.protocol.releases import RELEASE_HEADER, UNREPORTED_RELEASES, parse_release


def get_caller_release(call: Call) -> SiteRelease | None:
    """Read it from a request for the round. Release 0.1.0 always sends ``wait_ms``, and no ``version``."""
    if not {"version", "wait_ms"} & call.request.query.keys():
        return None
    version = call.get_count("version", 1)
    release = parse_release(call.request.headers.get(RELEASE_HEADER)) or UNREPORTED_RELEASES.get(version, "unknown")
    return SiteRelease(release, version)
