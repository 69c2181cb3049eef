"""The one process of a node that runs the round controller, the evaluator threads and the partial sum."""

import asyncio
import sys
import time
from functools import partial
from pathlib import Path

from aiohttp import web

from coframe.concurrency.tasks import Notifier, run_until_first
from coframe.node.control import ControlClient, serve_control
from coframe.node.dashboard.health import HEALTH_PATH, measure_health
from coframe.node.http_buffers import build_reply
from coframe.node.rounds.active_round import RoundFollower
from coframe.node.rounds.controller import Controller
from coframe.node.rounds.leadership import resign_while_slow
from coframe.node.rounds.opener import Opener
from coframe.node.rounds.peers import HEARTBEAT_PATH, Peers
from coframe.node.rounds.progress import ROUND_TIMES_PATH, ROUTING_PATH, ROUTING_POLL_S, Routing
from coframe.node.rounds.publisher import Publisher
from coframe.node.rounds.reducer import Reducer
from coframe.node.runtime import open_runtime
from coframe.node.state.ledger import Ledger
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.node.timing import HEARTBEAT_INTERVAL_S
from coframe.node.transfers import TRANSFER_PATH, TransferReport, UploadQueues
from coframe.node.workers.worker import run_worker
from coframe.protocol.encoding import decode_message, encode_message

GIL_SWITCH_INTERVAL_S = 0.0005  # The default of 5 ms would delay the event loop after each of its system calls.


async def run_core_worker(node_directory: Path) -> None:
    sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
    async with open_runtime(node_directory) as runtime, ControlClient(runtime) as control:
        settings, ledger, wakeups = runtime.settings, Ledger(runtime.metadata), Notifier()
        await ledger.initialize(runtime.genesis, runtime.administrator, runtime.initial_last_round)
        view, records = await RoundView.load(ledger), Records(ledger, runtime.blobs)
        peers = Peers(settings, control, view, wakeups.notify, runtime.blobs.peers.lag.get_slow_nodes)
        follower = RoundFollower(runtime, ledger, view, records, peers, wakeups.notify)
        opener = Opener(runtime, ledger, view, records, peers, wakeups.notify)
        publisher = Publisher(ledger, records, control, peers)
        controller = Controller(ledger, view, peers, follower, opener, publisher, wakeups)
        queues = UploadQueues()

        async def handle_heartbeat(_: web.Request) -> web.Response:
            return build_reply(peers.build_heartbeat())

        async def handle_transfers(request: web.Request) -> web.Response:
            report = decode_message(await request.read(), TransferReport)
            queues.record_report(report, time.monotonic())
            if (active := follower.active) is not None:
                active.timer.record_transfers(
                    report.node_index, report.delays_ms, active.clock.get_time(), report.worker_index
                )
                if report.is_stalled:
                    active.clock.record_stalled_transfer()
                if report.has_failed:
                    active.clock.record_storage_failure(report.node_index)
            return build_reply(None)

        async def handle_round_times(_: web.Request) -> web.Response:
            return build_reply(await controller.estimate_round_times())

        def build_routing() -> Routing:
            slow, available = peers.get_slow_nodes(), peers.get_available_nodes().keys()
            is_backlogged = queues.is_backlogged(settings.node_index, available - slow, time.monotonic())
            return Routing(tuple(sorted(slow & available)), tuple(sorted(slow - available)), is_backlogged)

        async def handle_routing(request: web.Request) -> web.Response:
            known, deadline = await request.read(), time.monotonic() + ROUTING_POLL_S
            while encode_message(routing := build_routing()) == known and time.monotonic() < deadline:
                await peers.changes.wait_for_change(HEARTBEAT_INTERVAL_S)
            return build_reply(routing)

        async def handle_health(_: web.Request) -> web.Response:
            return build_reply(await asyncio.to_thread(measure_health, runtime, peers.build_heartbeat()))

        routes = Reducer(peers, runtime.blobs, control, follower).get_routes()
        routes |= {HEARTBEAT_PATH: handle_heartbeat, TRANSFER_PATH: handle_transfers, HEALTH_PATH: handle_health}
        routes |= {ROUND_TIMES_PATH: handle_round_times, ROUTING_PATH: handle_routing}
        async with serve_control(runtime, routes):
            await run_until_first(
                view.run(runtime.blobs.peers.ping_majority),
                peers.run(),
                follower.run(),
                opener.run(),
                controller.run(),
                resign_while_slow(runtime, peers),
            )


if __name__ == "__main__":
    run_worker(partial(run_core_worker, Path(sys.argv[1])))
