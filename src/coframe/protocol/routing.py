"""The reply header that names slow and lost nodes. It is only advice: such a node still serves whoever calls it."""

import re
from collections.abc import Iterable

AVOID_NODES_HEADER = "Coframe-Avoid-Nodes"


def format_node_indices(node_indices: Iterable[int]) -> str:
    return ",".join(map(str, sorted(node_indices)))


def parse_node_indices(header: str) -> list[int]:
    return [int(text) for text in re.findall(r"\b[0-9]\b", header)]
