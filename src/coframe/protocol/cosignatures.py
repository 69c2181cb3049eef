"""An auditor's statement that it has recomputed the chain. A site, which cannot read other deltas, relies on it."""

from typing import Literal

from msgspec import UNSET, UnsetType

from coframe.protocol.encoding import Count, Digest, HashedMessage, PositiveCount
from coframe.protocol.members import MemberName


class Cosignature(HashedMessage, frozen=True):
    """Signed by ``public_key``: replaying rounds 1 to ``round_number`` from their deltas gives ``head_hash``."""

    hash_domain = "Cosignature"

    pool: Digest
    auditor: MemberName
    public_key: Digest
    round_number: Count
    head_revision: Count
    head_hash: Digest
    unchecked_round_count: Count = 0  # Rounds up to ``round_number`` that the auditor did not recompute.
    version: Literal[2] = 2
    discontinuity_count: PositiveCount | UnsetType = UNSET  # Those that precede it. A later one can abandon its head.
