"""The headers by which a site decides whether to stay on a node."""

import re
from collections.abc import Iterable

# In a reply: the slow and lost nodes. It is only advice: such a node still serves whoever calls it.
AVOID_NODES_HEADER = "Coframe-Avoid-Nodes"
# In a request: whole seconds between the ``102 Processing`` replies that the node sends while the request waits for it.
INTERIM_INTERVAL_HEADER = "Coframe-Interim-Interval"


def format_node_indices(node_indices: Iterable[int]) -> str:
    return ",".join(map(str, sorted(node_indices)))


def parse_node_indices(header: str) -> list[int]:
    return [int(text) for text in re.findall(r"\b[0-9]\b", header)]
