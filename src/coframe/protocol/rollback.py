"""The message through which a site shows that the pool has gone back. ``docs/api.md`` specifies it."""

from typing import Literal

from coframe.protocol.encoding import Message
from coframe.protocol.rounds import ZERO_DIGEST, Revision, RoundRecord
from coframe.protocol.signatures import Signed

ROLLBACK_PATH = "/v1/rollback"
START_CHECK_HEADER = "Coframe-Start-Check"  # On each reply while the pool awaits the sites' messages: the check's ID.


class RollbackProof(Message, frozen=True):
    """The newest messages that the pool has signed for one site."""

    record: Signed[RoundRecord] | None
    head: Signed[Revision] | None
    version: Literal[1] = 1


def is_record_ahead(record: RoundRecord, current: RoundRecord | None) -> bool:
    """Return whether a pool whose newest record is ``current`` does not know ``record``, or has issued it again."""
    if current is None or record.round_number != current.round_number:
        return current is None or record.round_number > current.round_number
    # A restored pool's placeholder for a lost round has no secret.
    return record.secret_hash != current.secret_hash and ZERO_DIGEST not in (record.secret_hash, current.secret_hash)
