"""One of the identical processes of a node that serve the API port and the peer port."""

import asyncio
import sys
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from aiohttp import web

from coframe.concurrency.tasks import run_until_first
from coframe.node.api.admission import Admission
from coframe.node.api.application import create_application
from coframe.node.api.bodies import READ_BUFFER_SIZE
from coframe.node.api.connections import ANONYMOUS_TIMEOUT_S, ConnectionGuard
from coframe.node.api.context import ApiContext
from coframe.node.api.listener import accept_in_batches
from coframe.node.api.log_routes import follow_log
from coframe.node.api.request_slots import RequestSlots
from coframe.node.api.routing import Router
from coframe.node.api.signature_cache import SignatureCache
from coframe.node.api.transfer_monitor import TransferMonitor
from coframe.node.control import ControlClient
from coframe.node.dashboard.routes import Dashboard
from coframe.node.recovery.rewrites import raise_after_rewrite
from coframe.node.runtime import open_runtime
from coframe.node.state.cluster_version import wait_for_cluster_version
from coframe.node.state.ledger import Ledger
from coframe.node.state.member_barriers import confirm_barriers
from coframe.node.state.membership import Membership
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.node.workers.worker import run_worker
from coframe.storage.congestion import MIN_LONG_SITE_PATH_S, select_congestion_control
from coframe.storage.tls import wrap_server_protocol

LISTEN_BACKLOG = 4096
KEEPALIVE_TIMEOUT_S = 75.0


async def _select_congestion_control(request: web.Request, _: web.StreamResponse) -> None:
    select_congestion_control(request.transport, MIN_LONG_SITE_PATH_S)


async def run_api_worker(node_directory: Path, worker_index: int) -> None:
    async with (
        open_runtime(node_directory) as runtime,
        runtime.blobs.serve_peers(),
        ControlClient(runtime) as control,
    ):
        settings, ledger = runtime.settings, Ledger(runtime.metadata, runtime.keys)
        view, records, membership = await RoundView.load(ledger), Records(ledger, runtime.blobs), Membership(ledger)
        guard = ConnectionGuard(membership.count_members)
        await ledger.log.load()
        await wait_for_cluster_version(runtime.metadata)
        admission = Admission(runtime, ledger, view, records, control)
        router = Router(control, settings, admission.scheduler, health := runtime.blobs.peers.health)
        transfers = TransferMonitor(control, settings, worker_index, health, lambda: router.is_avoided)
        signatures = SignatureCache(runtime, ledger, view, records, control)
        context = ApiContext(runtime, ledger, view, records, membership, admission, transfers, signatures, control)
        dashboard = Dashboard(context, control, worker_index)
        request_slots = RequestSlots()
        application = create_application(context, guard, dashboard.signed_routes, request_slots)
        dashboard.attach(application, guard)
        application.on_response_prepare.append(router.add_header)
        application.on_response_prepare.append(_select_congestion_control)
        runner = web.AppRunner(
            application,
            access_log=None,
            auto_decompress=False,
            handler_cancellation=True,
            keepalive_timeout=KEEPALIVE_TIMEOUT_S,
            read_bufsize=READ_BUFFER_SIZE,
            shutdown_timeout=0.1,
        )
        await runner.setup()

        def create_http_protocol() -> asyncio.BaseProtocol:
            request_slots.record_connection()
            return guard.create_protocol(runner)

        create_protocol = wrap_server_protocol(create_http_protocol, runtime.api_ssl_context, ANONYMOUS_TIMEOUT_S)
        server = await asyncio.get_running_loop().create_server(
            create_protocol,
            settings.api_bind_host,
            settings.address.api_port,
            backlog=LISTEN_BACKLOG,
            reuse_port=True,
        )
        acceptors, has_tls = ExitStack(), runtime.api_ssl_context is not None
        try:
            for listener in server.sockets:
                acceptors.enter_context(
                    accept_in_batches(
                        listener.fileno(),
                        create_protocol,
                        request_slots.has_waiting_probes,
                        has_tls,
                        transfers.record_expired_connection,
                        request_slots.is_flooded,
                    )
                )
            await run_until_first(
                view.run(runtime.blobs.peers.ping_majority),
                membership.run(),
                confirm_barriers(runtime.metadata, membership, settings, worker_index),
                follow_log(context),
                raise_after_rewrite(ledger, view),
                transfers.run(view, admission.count_payloads),
                router.run(),
                signatures.run(),
                guard.run(),
                dashboard.run(),
                context.admission.interrupted_uploads.run(),
            )
        finally:
            acceptors.close()
            server.close()
            await runner.cleanup()


if __name__ == "__main__":
    run_worker(partial(run_api_worker, Path(sys.argv[1]), int(sys.argv[2])))
