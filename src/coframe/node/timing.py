"""The durations by which a node detects failures and orders its work. All derive from ``FAILURE_TIMEOUT_S``."""

FAILURE_TIMEOUT_S = 2.0  # A peer, or a sending site, that is silent for this long counts as lost.

TICK_S = FAILURE_TIMEOUT_S / 20  # Between two checks of the time policy.
HEARTBEAT_INTERVAL_S = FAILURE_TIMEOUT_S / 8  # Also between transfer reports, and between retries.
STAGGER_S = FAILURE_TIMEOUT_S / 4  # For each rank, before a node attempts a write that a lower rank should have made.
REPORT_LIFETIME_S = FAILURE_TIMEOUT_S / 2  # An older heartbeat or transfer report says nothing about the present.
MIN_LAG_S = FAILURE_TIMEOUT_S / 2  # A node must be at least this far behind a majority before work is moved from it.
FAILOVER_S = 2.5 * FAILURE_TIMEOUT_S  # A site needs this long to notice a failed node and to reach another.
SLOW_NODE_EXPIRY_S = 15 * FAILURE_TIMEOUT_S  # A node that lagged gets no work for this long.
