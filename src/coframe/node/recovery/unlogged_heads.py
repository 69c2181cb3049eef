"""Revisions that a release without a log has signed, and that only sites hold.

Each disk of such a release had the signing key, so a site with a stolen one can forge them. The pool continues with one
only if several organizations hold it, or if the root key signs a discontinuity that keeps it.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence

from coframe.node.recovery.inputs import read_held_revocations
from coframe.node.recovery.log_state import RECOVERY_PREFIX
from coframe.protocol.encoding import hash_message
from coframe.protocol.rounds import Revision
from coframe.protocol.witnesses import WitnessSet
from coframe.storage.metadata import MetadataStore

FIRST_LOGGED_VERSION = 5
SENDER_PREFIX = RECOVERY_PREFIX + "senders/"  # By the hash of the newest such header of an upload, and by name.
MIN_CONFIRMING_ORGANIZATION_COUNT = 2


def build_sender_record(name: str, headers: Iterable[Revision]) -> dict[str, bytes]:
    unlogged = (header for header in headers if header.version < FIRST_LOGGED_VERSION)
    newest = max(unlogged, key=lambda header: header.number, default=None)
    return {} if newest is None else {f"{SENDER_PREFIX}{hash_message(newest)}/{name}": b"1"}


async def read_senders(metadata: MetadataStore) -> dict[str, set[str]]:
    """Return the senders' names by header hash, without those that an administrator has revoked in this recovery."""
    senders: dict[str, set[str]] = {}
    if keys := await metadata.list_keys(SENDER_PREFIX):
        revoked_names = await read_held_revocations(metadata)
        for header_hash, _, name in (key.removeprefix(SENDER_PREFIX).partition("/") for key in keys):
            if name not in revoked_names:
                senders.setdefault(header_hash, set()).add(name)
    return senders


def select_sent_headers(headers: Sequence[Revision], senders: Mapping[str, Collection[str]]) -> list[Revision]:
    """Return the headers of a logged version, and those others that lead to a header of ``senders``."""
    unlogged = {hash_message(header): header for header in headers if header.version < FIRST_LOGGED_VERSION}
    selected = [header for header in headers if header.version >= FIRST_LOGGED_VERSION]
    for header_hash in senders:
        while (header := unlogged.pop(header_hash, None)) is not None:
            selected.append(header)
            header_hash = header.parent_hash
    return selected


def count_missing_confirmations(candidates: WitnessSet, sender_names: Collection[str]) -> int:
    """Return how many further organizations of the roster ``candidates`` must send the header."""
    organization_count = len(candidates.list_groups())
    required_count = max(1, min(organization_count, max(MIN_CONFIRMING_ORGANIZATION_COUNT, candidates.write_quorum)))
    return max(0, required_count - organization_count + len(candidates.list_absent_groups(sender_names)))
