"""Moves sites away from nodes that are slow, lost or backlogged."""

import asyncio
import math
import random
from http import HTTPStatus

from aiohttp import web

from coframe.concurrency.timing import HEARTBEAT_INTERVAL_S
from coframe.node.control import ControlClient
from coframe.node.rounds.progress import Routing, fetch_routing
from coframe.node.settings import NodeSettings
from coframe.protocol.routing import AVOID_NODES_HEADER, PREFERRED_NODE_HEADER, format_node_indices
from coframe.storage.blobs.health import PeerHealth
from coframe.storage.blobs.upload_scheduler import UploadScheduler

SHED_STEP_COUNT = 3  # A move shows in the reports after two intervals, so each interval moves a part of the excess.


class Router:
    def __init__(
        self, control: ControlClient, settings: NodeSettings, scheduler: UploadScheduler, health: PeerHealth
    ) -> None:
        self._health = health
        self._control = control
        self._settings = settings
        self._scheduler = scheduler
        self._header = ""
        self._deficits: tuple[int, ...] = ()

    async def add_header(self, _: web.Request, response: web.StreamResponse) -> None:
        if self._header:
            response.headers[AVOID_NODES_HEADER] = self._header
        if self._deficits and response.status == HTTPStatus.SERVICE_UNAVAILABLE:
            [node_index] = random.choices(range(len(self._deficits)), self._deficits)
            response.headers[PREFERRED_NODE_HEADER] = str(node_index)

    async def run(self) -> None:
        routing = Routing()
        while self._settings.node_count > 1:
            routing = await fetch_routing(
                self._control, self._settings.node_index, None if routing.excess_count else routing
            )
            if routing.health is not None:
                self._health.adopt_view(routing.health)
            self._header = format_node_indices(routing.slow_nodes + routing.lost_nodes)
            self._deficits = routing.deficits
            shed_count = math.ceil(routing.excess_count / SHED_STEP_COUNT / max(1, self._settings.api_worker_count))
            self._scheduler.shed_waiters(shed_count, HEARTBEAT_INTERVAL_S)
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        await asyncio.Event().wait()
