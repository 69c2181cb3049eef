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
from coframe.protocol.routing import (
    AVOID_NODES_HEADER,
    CHECKING_NODES_HEADER,
    PREFERRED_NODE_HEADER,
    format_node_indices,
)
from coframe.storage.blobs.health import PeerHealth
from coframe.storage.blobs.placement import has_distant_regions
from coframe.storage.blobs.upload_scheduler import UploadScheduler

SHED_STEP_COUNT = 3  # A move shows in the reports after two intervals, so each interval moves a part of the excess.
MOVE_ROUND_TRIP_COUNT = 16  # What a submission takes on a new connection, with the handshakes and slow start.


class Router:
    def __init__(
        self, control: ControlClient, settings: NodeSettings, scheduler: UploadScheduler, health: PeerHealth
    ) -> None:
        self._health = health
        self._control = control
        self._settings = settings
        self._scheduler = scheduler
        self._header = ""
        self._checking_header = ""
        self._deficits: tuple[int, ...] = ()
        self.is_avoided = False  # The pool gives this node no work. It also gives none without a core worker.

    async def add_header(self, _: web.Request, response: web.StreamResponse) -> None:
        if self._header:
            response.headers[AVOID_NODES_HEADER] = self._header
        if self._checking_header:
            response.headers[CHECKING_NODES_HEADER] = self._checking_header
        if self._deficits and response.status == HTTPStatus.SERVICE_UNAVAILABLE:
            nodes = [index for index, deficit in enumerate(self._deficits) if deficit]
            round_trips_s = {index: self._health.view.get_round_trip_s(index) for index in nodes}
            nodes = [index for index in nodes if round_trips_s[index] == min(round_trips_s.values())]
            [node_index] = random.choices(nodes, [self._deficits[index] for index in nodes])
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
            self.is_avoided = routing.health is None or self._settings.node_index in routing.slow_nodes
            view = self._health.view
            self._checking_header = format_node_indices(view.checking_nodes if has_distant_regions(view) else ())
            self._deficits = routing.deficits
            shed_count = math.ceil(routing.excess_count / SHED_STEP_COUNT / max(1, self._settings.api_worker_count))
            round_trips_s = [view.get_round_trip_s(index) for index, deficit in enumerate(self._deficits) if deficit]
            move_s = MOVE_ROUND_TRIP_COUNT * min(round_trips_s, default=0)
            self._scheduler.shed_waiters(shed_count, HEARTBEAT_INTERVAL_S + move_s)
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
        await asyncio.Event().wait()
