"""What a node signs for a verdict that it has computed. The signatures stay among the nodes."""

from typing import Literal

from coframe.protocol.encoding import Digest, HashedMessage, PositiveCount
from coframe.protocol.members import MemberName


class VerdictDigest(HashedMessage, frozen=True):
    hash_domain = "VerdictDigest"

    round_number: PositiveCount
    participant: MemberName
    submission_hash: Digest  # Of the ``Submission`` with the verdict, and with ``decided_at_ms`` 0.
    version: Literal[5] = 5
