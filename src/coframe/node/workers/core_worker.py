"""The one process of a node that runs the round controller, the evaluator threads and the partial sum."""

import asyncio
import sys
import time
from functools import partial
from pathlib import Path
from typing import Self

from aiohttp import web
from msgspec.structs import replace

from coframe.concurrency.garbage import collect_until_freed
from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.concurrency.tasks import Notifier, run_until_first
from coframe.concurrency.timing import HEARTBEAT_INTERVAL_S
from coframe.node.balancing import compute_excess_counts, select_balanced_nodes, select_deficits
from coframe.node.control import ControlClient, serve_control
from coframe.node.detection.heartbeats import HEARTBEAT_PATH
from coframe.node.health.link_arbiter import LinkArbiter
from coframe.node.health.links import LINKS_PATH, LinkMonitor
from coframe.node.health.node_health import HEALTH_PATH, measure_health
from coframe.node.health.probing import PeerProber
from coframe.node.health.restarts import STARTUP_PATH, Startup, has_started_recently
from coframe.node.http_buffers import build_reply
from coframe.node.keys.cosigning import Cosigner
from coframe.node.keys.history_checker import HistoryChecker
from coframe.node.recovery.driver import LogDriver
from coframe.node.recovery.lost_payloads import abort_round_without_payloads
from coframe.node.recovery.restore import continue_earlier_recovery
from coframe.node.recovery.rewrites import raise_after_rewrite
from coframe.node.rounds.active_round import RoundFollower
from coframe.node.rounds.controller import Controller
from coframe.node.rounds.cross_check import ATTESTATIONS_PATH
from coframe.node.rounds.estimates import estimate_round_times
from coframe.node.rounds.late_verifier import LATE_AUDIT_PATH, LateAuditVerifier
from coframe.node.rounds.leadership import resign_while_remote, resign_while_slow
from coframe.node.rounds.opener import Opener
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.progress import ROUND_TIMES_PATH, ROUTING_PATH, ROUTING_POLL_S, Routing
from coframe.node.rounds.publisher import Publisher
from coframe.node.rounds.record_builder import PROPOSAL_PATH, RecordBuilder
from coframe.node.rounds.reducer import Reducer
from coframe.node.rounds.region_prover import REGION_PROOFS_PATH, RegionProver
from coframe.node.rounds.result_builder import REPEAT_PATH, RESULT_PATH, ResultBuilder
from coframe.node.rounds.result_copier import COPY_PATH, ResultCopier
from coframe.node.rounds.seal import SealReader
from coframe.node.rounds.stalls import StallFinder
from coframe.node.rounds.sum_prefetch import SETTLED_SUM_PATH
from coframe.node.rounds.sum_transfer import SUM_CHECKSUM_PATH, SUM_EXPORT_PATH, SUM_OFFER_PATH
from coframe.node.rounds.timeouts import TIMEOUTS_PATH, TimeoutRecorder
from coframe.node.rounds.update_prefetch import UpdatePrefetcher
from coframe.node.runtime import NodeRuntime, open_runtime
from coframe.node.state.cluster_version import fetch_cluster_version, maintain_cluster_version
from coframe.node.state.ledger import Ledger
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.node.transfers import (
    WORKER_REPORT_PATH,
    ReportSender,
    UploadQueues,
    WorkerReport,
)
from coframe.node.workers.worker import run_worker
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata import MAX_STALL_S

GIL_SWITCH_INTERVAL_S = 0.0005  # The default of 5 ms would delay the event loop after each of its system calls.


class CoreWorker:
    """The round logic of one node. It reaches other nodes and the disk only through ``runtime`` and ``control``."""

    def __init__(self, runtime: NodeRuntime, control: ControlClient, ledger: Ledger, view: RoundView) -> None:
        records, wakeups = Records(ledger, runtime.blobs), Notifier()
        self._runtime = runtime
        self._ledger = ledger
        self._view = view
        self._log_driver = LogDriver(runtime, ledger, view, records)
        self._queues, self._report_sender = UploadQueues(), ReportSender(control, runtime.blobs.peers.health)
        self.peers = Peers(
            runtime.settings,
            control,
            view,
            wakeups.notify,
            lambda: self._queues.has_api_worker(runtime.settings.node_index, time.monotonic()),
            runtime.blobs.peers.reaches_majority,
            lambda: runtime.keys.is_certified,
            runtime.keys.list_regions,
        )
        self._follower = RoundFollower(runtime, control, ledger, view, records, self.peers, wakeups.notify)
        history = HistoryChecker(runtime.keys, ledger, view, records)
        record_builder = RecordBuilder(runtime, ledger, view, records, history)
        self._opener = Opener(runtime, ledger, view, records, record_builder, control, self.peers, wakeups.notify)
        checkers, seals = self._follower.checkers, SealReader(view, self._follower, wakeups)
        self._reducer = Reducer(runtime, self.peers, checkers, control, seals)
        self._prefetcher = prefetcher = UpdatePrefetcher(runtime.blobs, control, self.peers, checkers, view)
        self._builder = ResultBuilder(runtime, ledger, records, checkers, seals, self._reducer, prefetcher.offer_update)
        publisher = Publisher(runtime.metadata, ledger, records, runtime.keys, control, self.peers, checkers)
        timeouts = TimeoutRecorder(runtime.keys, control, ledger, records, self.peers, self._follower)
        self._controller = Controller(
            ledger, view, self.peers, self._follower, self._opener, publisher, timeouts, wakeups
        )
        self._stalls = StallFinder(
            runtime.keys, ledger, view, self.peers, self._follower, self._opener, publisher, self._controller
        )
        self._links = LinkMonitor(runtime, self.peers)
        self.routes = self._reducer.get_routes() | {
            ATTESTATIONS_PATH: self._follower.handle_attestations,
            SUM_CHECKSUM_PATH: self._follower.handle_sum_checksum,
            SETTLED_SUM_PATH: self._follower.handle_settled_sum,
            SUM_OFFER_PATH: self._follower.handle_sum_offer,
            SUM_EXPORT_PATH: self._follower.handle_sum_export,
            RESULT_PATH: self._builder.handle_result,
            REPEAT_PATH: self._builder.handle_repeat,
            COPY_PATH: ResultCopier(runtime.blobs, self._follower, prefetcher).handle_copy,
            **prefetcher.get_routes(),
            **Cosigner(runtime.keys, ledger.log, history).get_routes(),
            REGION_PROOFS_PATH: RegionProver(runtime.keys, ledger, view, records, self._follower).handle_request,
            TIMEOUTS_PATH: timeouts.handle_request,
            LATE_AUDIT_PATH: LateAuditVerifier(runtime.blobs, view, records, self._follower.memory).handle_request,
            PROPOSAL_PATH: record_builder.handle_proposal,
            HEARTBEAT_PATH: self._handle_heartbeat,
            WORKER_REPORT_PATH: self._handle_worker_report,
            HEALTH_PATH: self._handle_health,
            LINKS_PATH: self._handle_links,
            STARTUP_PATH: self._handle_startup,
            ROUND_TIMES_PATH: self._handle_round_times,
            ROUTING_PATH: self._handle_routing,
        }

    @classmethod
    async def load(cls, runtime: NodeRuntime, control: ControlClient) -> Self:
        """Wait until the metadata store has a quorum."""
        ledger = Ledger(runtime.metadata, runtime.keys)

        async def load_worker() -> Self:
            await fetch_cluster_version(runtime.metadata)
            await continue_earlier_recovery(runtime.metadata)
            await ledger.initialize(runtime.genesis, runtime.administrator, runtime.initial_last_round)
            return cls(runtime, control, ledger, await RoundView.load(ledger))

        return await retry_operation(load_worker, RetryPolicy(HEARTBEAT_INTERVAL_S), UnavailableError)

    async def run(self) -> None:
        settings = self._runtime.settings
        await run_until_first(
            self._view.run(self._runtime.blobs.peers.ping_majority),
            self.peers.run(),
            self.peers.share_health_view(self._runtime.blobs.peers.health),
            self._follower.checkers.run(),
            self._log_driver.run(),
            self._opener.run(),
            maintain_cluster_version(self._runtime.metadata, settings.node_index, settings.node_count),
            self._run_rounds(),
            self._reducer.raise_input_error(),
            self._queues.report_silent_workers(self._report_sender, settings.node_index, settings.node_count),
        )

    async def _run_rounds(self) -> None:
        """During a recovery the round may be outdated, so nothing evaluates it and its clock stands still."""
        log = self._ledger.log
        while True:
            await log.changes.wait_until(lambda: log.state.is_serving)
            is_recovering = log.changes.wait_until(lambda: not log.state.is_serving)
            check = abort_round_without_payloads(
                self._ledger, self._view, self._runtime.blobs, self._runtime.settings.node_index
            )
            tasks = self._follower.run(), self._controller.run(), self._builder.run(), self._prefetcher.run()
            await run_until_first(*tasks, check, is_recovering)

    async def monitor_links(self) -> None:
        await self._links.run()

    async def arbitrate_links(self) -> None:
        await LinkArbiter(self._runtime.blobs.peers, self.peers, self._view).run()

    async def raise_after_rewrite(self) -> None:
        await raise_after_rewrite(self._ledger, self._view)

    async def free_ended_rounds(self) -> None:
        """The tracebacks of an ended round's cancelled tasks form cycles, which hold its weights.

        The collector counts objects and not bytes, so by itself it lets several rounds accumulate.
        """
        while True:
            await self._wait_for_end_after(self._view.state.ended_round_number)
            await collect_until_freed(self._follower.ended_contexts)

    async def _wait_for_end_after(self, round_number: int) -> None:
        await self._view.changes.wait_until(lambda: self._view.state.ended_round_number > round_number)

    async def _handle_heartbeat(self, _: web.Request) -> web.Response:
        return build_reply(self.peers.build_heartbeat_reply())

    async def _handle_worker_report(self, request: web.Request) -> web.Response:
        self._record_report(decode_message(await request.read(), WorkerReport))
        return build_reply(None)

    def _record_report(self, report: WorkerReport) -> None:
        self._queues.record_report(report, time.monotonic())
        if report.delays_ms or report.has_failed or report.is_stalled:
            self.peers.record_activity()
        if report.node_index == self.peers.node_index:
            self.peers.record_evidence(report.suspected_nodes, dict(report.rates_bytes_per_s))
            if report.link_loads:
                self.peers.detector.congestion.record_loads(report.worker_index, report.link_loads, time.monotonic())
            if report.is_volume_hung:
                self.peers.record_lag(report.node_index)  # Its peers notice only while they have pieces to write.
        if (active := self._follower.active) is None:
            return
        now = active.clock.get_time()
        if report.round_number == active.record.round_number:
            active.timer.record_transfers(report.node_index, report.delays_ms, now, report.worker_index, report.run_id)
            active.timer.record_answers(report.answers)
        for worker_index in report.lost_workers:
            active.timer.record_node_loss(report.node_index, now, worker_index)
        if report.is_stalled:
            active.clock.record_stalled_transfer()
        if report.has_failed:
            active.clock.record_storage_failure(report.node_index)

    async def _handle_round_times(self, _: web.Request) -> web.Response:
        stall, opening_delay_s = await self._stalls.find_stall(), await self._opener.get_opening_delay()
        if stall is not None or self._stalls.describe_missing_regions():
            opening_delay_s = None  # The schedule does not decide the opening.
        times = estimate_round_times(self._view.state, self._follower.active, opening_delay_s)
        return build_reply(replace(times, stall=stall))

    def _build_routing(self) -> Routing:
        node_index, active = self.peers.node_index, self._follower.active
        # Earlier in the round a stall costs a site nothing, and leaving the node would repeat its upload.
        is_deadline_near = (
            active is not None and active.clock.get_time() + MAX_STALL_S > active.record.deadline_ms / 1000
        )
        slow = self.peers.get_excluded_nodes() | self.peers.get_impaired_nodes(includes_stalled=is_deadline_near)
        available = self.peers.get_available_nodes().keys()
        routing = Routing(
            tuple(sorted(slow & available)), tuple(sorted(slow - available)), health=self.peers.get_health_view()
        )
        payload_counts = self._queues.count_payloads(available - slow, time.monotonic())
        if active is not None and payload_counts.get(node_index):
            payload_counts = select_balanced_nodes(payload_counts, self.peers.get_health_view())
            excess_counts = compute_excess_counts(payload_counts, active.table.slots.values())
            deficits = select_deficits(excess_counts, payload_counts, node_index, self._runtime.settings.node_count)
            if excess_counts[node_index] > 0 and any(deficits):
                return replace(routing, excess_count=excess_counts[node_index], deficits=deficits)
        return routing

    async def _handle_routing(self, request: web.Request) -> web.Response:
        known, deadline = await request.read(), time.monotonic() + ROUTING_POLL_S
        while encode_message(routing := self._build_routing()) == known and time.monotonic() < deadline:
            await self.peers.wait_for_change()
        return build_reply(routing)

    async def _handle_startup(self, _: web.Request) -> web.Response:
        return build_reply(Startup(has_started_recently()))

    async def _handle_links(self, _: web.Request) -> web.Response:
        return build_reply(await self._links.fetch_report())

    async def _handle_health(self, _: web.Request) -> web.Response:
        heartbeat, is_full = self.peers.build_heartbeat(), self.peers.is_full
        health, active = (
            await asyncio.to_thread(measure_health, self._runtime, heartbeat, is_full),
            self._follower.active,
        )
        return build_reply(replace(health, dispute_count=active.cross_check.count_disputes() if active else 0))


async def run_core_worker(node_directory: Path) -> None:
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
    async with open_runtime(node_directory) as runtime, ControlClient(runtime) as control:
        worker = await CoreWorker.load(runtime, control)
        async with serve_control(runtime, worker.routes):
            await run_until_first(
                worker.run(),
                worker.free_ended_rounds(),
                worker.monitor_links(),
                worker.raise_after_rewrite(),
                resign_while_slow(runtime, worker.peers),
                PeerProber(runtime.blobs.peers, worker.peers).run(),
                worker.arbitrate_links(),
                resign_while_remote(runtime, worker.peers),
            )


if __name__ == "__main__":
    run_worker(partial(run_core_worker, Path(sys.argv[1])))
