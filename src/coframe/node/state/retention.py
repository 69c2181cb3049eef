"""The records through which the nodes agree on which rounds have expired."""

from collections.abc import Mapping

RETENTION_PREFIX = "nodes/retention/"  # By node index, in decimal. A 0 is written only if another record exists.
EXPIRED_ROUND_KEY = "nodes/expired_round"  # In decimal: the newest round whose submissions a retention has deleted.


def get_longest_retention(records: Mapping[str, bytes], node_count: int) -> int:
    """Return the longest ``retention_round_count`` of the first ``node_count`` nodes. Unknown is unlimited, or 0."""
    counts = [int(records.get(f"{RETENTION_PREFIX}{index}", 0)) for index in range(node_count)]
    return max(counts) if all(counts) else 0
