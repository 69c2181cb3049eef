"""The record that names a node whose result two other regions have outvoted."""

from typing import Literal

from coframe.protocol.encoding import Count, Message

SUSPICION_ROUND_COUNT = 16  # A node is named for this many rounds after its last wrong result.


class WrongResult(Message, frozen=True):
    node_index: Count
    round_number: Count
    kind: Literal["verdict", "revision"]
    message: str  # It names no site, because a viewer may read it.

    def is_recent(self, newest_round_number: int) -> bool:
        return newest_round_number - self.round_number <= SUSPICION_ROUND_COUNT
