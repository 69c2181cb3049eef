"""The durations by which a node judges its peers. All derive from ``FAILURE_TIMEOUT_S``."""

FAILURE_TIMEOUT_S = 2.0  # A peer, or a sending site, that is silent for this long counts as lost.

TICK_S = FAILURE_TIMEOUT_S / 20  # Between two checks of the time policy, or of a peer's silence.
HEARTBEAT_INTERVAL_S = FAILURE_TIMEOUT_S / 8  # Also between transfer reports, and between retries.
PROBE_INTERVAL_S = FAILURE_TIMEOUT_S  # Between two measurements of a peer's link.
MIN_REQUEST_LAG_S = FAILURE_TIMEOUT_S / 8  # A blob request is overdue once it is this far behind the others.
SLOW_SCORE_S = 0.75 * FAILURE_TIMEOUT_S  # A node is suspected once it has lagged for this much longer than it has not.
SLOW_NODE_EXPIRY_S = (
    15 * FAILURE_TIMEOUT_S
)  # A node that lagged in a reduction, or flapped, gets no work for this long.
