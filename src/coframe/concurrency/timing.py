"""The durations by which a node judges its peers and orders its work. All derive from ``FAILURE_TIMEOUT_S``."""

FAILURE_TIMEOUT_S = 2.0  # A peer, or a sending site, that is silent for this long counts as lost.

TICK_S = FAILURE_TIMEOUT_S / 20  # Between two checks of the time policy, or of a peer's silence.
HEARTBEAT_INTERVAL_S = FAILURE_TIMEOUT_S / 8  # Also between transfer reports, and between retries.
PROBE_INTERVAL_S = FAILURE_TIMEOUT_S  # Between two measurements of a peer's link.
MIN_REQUEST_LAG_S = FAILURE_TIMEOUT_S / 8  # A blob request is overdue once it is this far behind the others.
STAGGER_S = FAILURE_TIMEOUT_S / 4  # For each rank, before a node attempts a write that a lower rank should have made.
REPORT_LIFETIME_S = FAILURE_TIMEOUT_S / 2  # An older heartbeat or transfer report says nothing about the present.
MIN_LAG_S = FAILURE_TIMEOUT_S / 2  # A node must be at least this far behind a majority before work is moved from it.
STALLED_REQUEST_S = 2 * FAILURE_TIMEOUT_S  # While a node is slow, a write gives up on no other one sooner.
FAILOVER_S = 2.5 * FAILURE_TIMEOUT_S  # A site needs this long to notice a failed node and to reach another.
SLOW_SCORE_S = 0.75 * FAILURE_TIMEOUT_S  # A node is suspected once it has lagged for this much longer than it has not.
SLOW_NODE_EXPIRY_S = (
    15 * FAILURE_TIMEOUT_S
)  # A node that lagged in a reduction, or flapped, gets no work for this long.
QUIET_AFTER_S = 5 * FAILURE_TIMEOUT_S  # Without a change or a transfer for this long, a node is quiet.
QUIET_PAUSE_S = 3 * HEARTBEAT_INTERVAL_S  # A quiet node waits this much longer between heartbeats and reports.
