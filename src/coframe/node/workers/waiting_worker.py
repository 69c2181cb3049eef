"""Answers on the API port with the reason for which a starting node waits for a metadata quorum.

It is a process of its own, since the handshakes of thousands of sites would delay the supervisor's status replies.
The members are unknown without the metadata, so the reply is public, and names only node indices.
"""

import asyncio
import sys
from functools import partial
from http import HTTPStatus
from pathlib import Path

from aiohttp import web

from coframe.node.api.connections import ANONYMOUS_TIMEOUT_S
from coframe.node.http_buffers import build_reply
from coframe.node.node_directory import NodeDirectory
from coframe.node.rpc import add_release_header
from coframe.node.settings import read_settings
from coframe.node.workers.worker import run_worker
from coframe.protocol.errors import Reason
from coframe.protocol.rounds import Refusal
from coframe.storage.tls import wrap_server_protocol

PAGE_REFRESH_INTERVAL_S = 5


def create_application(node_index: int, reason: str) -> web.Application:
    message = f"node {node_index} waits for other nodes: {reason}; `etcd_guard` in its log has any further cause"

    async def handle_request(request: web.Request) -> web.Response:
        if request.path == "/health":
            response = web.Response(text="alive\n")
        elif request.path == "/" or request.path.startswith("/dashboard"):
            headers = {"Refresh": str(PAGE_REFRESH_INTERVAL_S), "Cache-Control": "no-store"}
            response = web.Response(text=f"{message}\n", status=HTTPStatus.SERVICE_UNAVAILABLE, headers=headers)
        else:
            response = build_reply(Refusal(Reason.UNAVAILABLE, message), HTTPStatus.SERVICE_UNAVAILABLE)
        response.force_close()
        return response

    application = web.Application()
    application.on_response_prepare.append(add_release_header)
    application.router.add_route("*", "/{path:.*}", handle_request)
    return application


async def run_waiting_worker(node_directory: Path, reason: str) -> None:
    settings = read_settings(node_directory)
    runner = web.AppRunner(create_application(settings.node_index, reason), access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    assert runner.server is not None
    ssl_context = NodeDirectory(node_directory).create_api_context() if settings.tls else None
    create_protocol = wrap_server_protocol(runner.server, ssl_context, ANONYMOUS_TIMEOUT_S)
    loop = asyncio.get_running_loop()
    server = await loop.create_server(create_protocol, settings.api_bind_host, settings.address.api_port)
    try:
        await asyncio.Event().wait()
    finally:
        server.close()
        await runner.cleanup()


if __name__ == "__main__":
    run_worker(partial(run_waiting_worker, Path(sys.argv[1]), sys.argv[2]))
