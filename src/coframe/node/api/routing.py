"""Moves sites away from nodes that are slow, lost or backlogged."""

import asyncio

from aiohttp import web

from coframe.concurrency.timing import HEARTBEAT_INTERVAL_S, MIN_LAG_S
from coframe.node.control import ControlClient
from coframe.node.rounds.progress import Routing, fetch_routing
from coframe.node.settings import NodeSettings
from coframe.protocol.routing import AVOID_NODES_HEADER, format_node_indices
from coframe.storage.blobs.upload_scheduler import UploadScheduler


class Router:
    def __init__(self, control: ControlClient, settings: NodeSettings, scheduler: UploadScheduler) -> None:
        self._control = control
        self._settings = settings
        self._scheduler = scheduler
        self._header = ""

    async def add_header(self, _: web.Request, response: web.StreamResponse) -> None:
        if self._header:
            response.headers[AVOID_NODES_HEADER] = self._header

    async def run(self) -> None:
        routing = Routing()
        while self._settings.node_count > 1:
            routing = await fetch_routing(
                self._control, self._settings.node_index, None if routing.is_backlogged else routing
            )
            self._header = format_node_indices(routing.slow_nodes + routing.lost_nodes)
            if routing.is_backlogged:
                self._scheduler.shed_waiters(MIN_LAG_S)
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        await asyncio.Event().wait()
