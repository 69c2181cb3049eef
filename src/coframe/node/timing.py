"""The durations by which a node detects failures and orders its work. All derive from ``FAILURE_TIMEOUT_S``."""

from coframe.concurrency.timing import FAILURE_TIMEOUT_S as FAILURE_TIMEOUT_S
from coframe.concurrency.timing import HEARTBEAT_INTERVAL_S as HEARTBEAT_INTERVAL_S
from coframe.concurrency.timing import SLOW_NODE_EXPIRY_S as SLOW_NODE_EXPIRY_S
from coframe.concurrency.timing import TICK_S as TICK_S

STAGGER_S = FAILURE_TIMEOUT_S / 4  # For each rank, before a node attempts a write that a lower rank should have made.
REPORT_LIFETIME_S = FAILURE_TIMEOUT_S / 2  # An older heartbeat or transfer report says nothing about the present.
MIN_LAG_S = FAILURE_TIMEOUT_S / 2  # A node must be at least this far behind a majority before work is moved from it.
FAILOVER_S = 2.5 * FAILURE_TIMEOUT_S  # A site needs this long to notice a failed node and to reach another.
