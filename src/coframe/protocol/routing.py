"""The headers by which a site decides whether to stay on a node."""

import re
from collections.abc import Iterable

# In a reply: the slow and lost nodes. It is only advice: such a node still serves whoever calls it.
AVOID_NODES_HEADER = "Coframe-Avoid-Nodes"
# In a reply of a pool whose regions are far apart: the nodes of the checking regions.
CHECKING_NODES_HEADER = "Coframe-Checking-Nodes"
# In a refusal with status 503: a node with a short backlog.
PREFERRED_NODE_HEADER = "Coframe-Preferred-Node"
# In a request: whole seconds between the ``102 Processing`` replies that the node sends while the request waits for it.
INTERIM_INTERVAL_HEADER = "Coframe-Interim-Interval"
# In a download without interim replies: whole seconds in the node's queue, after which it replies ``202 Accepted``.
QUEUE_TIMEOUT_HEADER = "Coframe-Queue-Timeout"


def build_interim_headers(interval_s: int) -> dict[str, str]:
    """The header is hop-by-hop, so no interim reply goes to a reverse proxy: nginx takes one for the final reply."""
    return {INTERIM_INTERVAL_HEADER: str(interval_s), "Connection": f"keep-alive, {INTERIM_INTERVAL_HEADER}"}


def format_node_indices(node_indices: Iterable[int]) -> str:
    return ",".join(map(str, sorted(node_indices)))


def parse_node_indices(header: str) -> list[int]:
    return [int(text) for text in re.findall(r"\b[0-9]\b", header)]
