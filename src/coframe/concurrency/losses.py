"""The rule by which a peer counts as flapping, for heartbeats and for blob connections alike."""

import math
import time

from coframe.concurrency.timing import SLOW_NODE_EXPIRY_S


def record_loss(lost_at: dict[int, float], node_index: int) -> bool:
    """Update the node's time in ``lost_at``, and return whether it was lost twice within ``SLOW_NODE_EXPIRY_S``."""
    previous, lost_at[node_index] = lost_at.get(node_index, -math.inf), time.monotonic()
    return lost_at[node_index] - previous < SLOW_NODE_EXPIRY_S
