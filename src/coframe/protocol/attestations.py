"""What a node signs for a verdict or a sum that it has computed. The signatures stay among the nodes."""

from typing import Annotated, Literal

import msgspec

from coframe.protocol.encoding import Digest, HashedMessage, PositiveCount
from coframe.protocol.gate_config import Measurements
from coframe.protocol.members import MemberName


class VerdictDigest(HashedMessage, frozen=True):
    hash_domain = "VerdictDigest"

    round_number: PositiveCount
    participant: MemberName
    submission_hash: Digest  # Of the ``Submission`` with the verdict, and with ``decided_at_ms`` 0.
    version: Literal[5] = 5


class SumChecksum(HashedMessage, frozen=True):
    hash_domain = "SumChecksum"

    round_number: PositiveCount
    key: Digest  # The requester's choice.
    deltas: dict[MemberName, Measurements]  # Those in the node's partial sum.
    checksum: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{16}\Z")]  # ``PartialSum.compute_keyed_checksum``
    version: Literal[5] = 5
