"""What the API workers report to the controllers of all nodes about the sites that they serve."""

import statistics
from collections.abc import Collection

from coframe.node.timing import FAILURE_TIMEOUT_S
from coframe.protocol.encoding import Count, Message

TRANSFER_PATH = "/transfers"
MIN_EXCESS_COUNT = 4


class TransferReport(Message, frozen=True):
    node_index: Count
    worker_index: Count
    delays_ms: dict[str, Count]  # For each site that is sending or backing off: its delay so far in its round.
    waiter_count: Count  # The sites that wait for an upload permit.
    has_failed: bool  # Since the previous report, the node could not store what a site sent.
    is_stalled: bool = False  # As in a heartbeat, which the node does not send while its core worker is down.


class UploadQueues:
    """The core worker's copy of how many sites wait for each node."""

    def __init__(self) -> None:
        self._counts: dict[tuple[int, int], tuple[float, int]] = {}  # By node and worker, with the report's time.

    def record_report(self, report: TransferReport, now: float) -> None:
        self._counts[report.node_index, report.worker_index] = now, report.waiter_count

    def is_backlogged(self, node_index: int, working_nodes: Collection[int], now: float) -> bool:
        totals = dict.fromkeys((node_index, *working_nodes), 0)
        for (index, _), (reported_at, count) in self._counts.items():
            if index in totals and now - reported_at <= FAILURE_TIMEOUT_S:
                totals[index] += count
        own_count = totals.pop(node_index)
        return bool(totals) and own_count > 1.5 * statistics.median_high(totals.values()) + MIN_EXCESS_COUNT
