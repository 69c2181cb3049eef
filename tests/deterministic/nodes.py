"""A pool whose nodes run the real core worker and API handlers on the simulated parts."""

import asyncio
import re
import traceback
from collections.abc import Callable, Coroutine, Iterable
from functools import cache, partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from aiohttp import web
from msgspec.structs import replace

from coframe.admin.pool_directory import build_genesis
from coframe.aggregation.definition import PoolDefinition
from coframe.concurrency.tasks import run_until_first
from coframe.node.api import application
from coframe.node.api.admission import Admission
from coframe.node.api.context import ApiContext
from coframe.node.api.log_routes import follow_log
from coframe.node.api.routing import Router
from coframe.node.api.signature_cache import SignatureCache
from coframe.node.api.transfer_monitor import TransferMonitor
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.recovery.rewrites import RewriteError, raise_after_rewrite
from coframe.node.runtime import NodeRuntime
from coframe.node.settings import NodeSettings, build_address
from coframe.node.state.change_records import authorize_writes
from coframe.node.state.ledger import Ledger
from coframe.node.state.membership import Membership
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.node.workers.core_worker import CoreWorker
from coframe.protocol import key_changes
from coframe.protocol.administration import MEMBERS_PATH, build_first_anchor
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.key_changes import (
    KeySetChange,
    build_first_chain,
    build_first_root,
    build_next_chain,
    get_default_region,
)
from coframe.protocol.members import Member, PoolIdentity, Role
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.sealing import PrivateKeys
from coframe.protocol.signatures import Signer, SigningKey
from coframe.protocol.trust import PoolOrigin, TrustRoot
from coframe.simulation.genesis import create_open_config
from tests.deterministic.blobs import SimulatedBlobStore, SimulatedDisks
from tests.deterministic.control import Listeners, SimulatedControlClient, listen_for_control
from tests.deterministic.evaluation import WEIGHT_COUNT
from tests.deterministic.exchanges import Exchange, Listener
from tests.deterministic.injection import replace_attributes
from tests.deterministic.loop import PROCESS, Process
from tests.deterministic.metadata import SimulatedEtcd, SimulatedMetadataStore
from tests.deterministic.scenario import Scenario
from tests.deterministic.world import World

CORE_WORKER = "core"
RESTART_DELAY_S = 0.5


@cache
def get_key(name: str) -> SigningKey:
    return SigningKey(name.encode().ljust(32))


@cache
def _get_private_keys(name: str) -> PrivateKeys:
    return PrivateKeys(get_key(name).seed.hex())


def _get_administrator() -> Member:
    return Member("admin", Role.ADMINISTRATOR, get_key("admin").public_key)


def get_signer(name: str) -> Signer:
    """``name`` is "root", or "node" and a node's index."""
    return Signer(get_key(name))


@cache
def _get_trust_root(regions: tuple[str, ...], genesis_hash: str) -> TrustRoot:
    """The data key is fixed, so that a seed gives the same run in every process."""
    root_keys = _get_private_keys("root")
    root = build_first_root(root_keys)
    origin = PoolOrigin(hash_message(root.message), genesis_hash, ())
    node_keys = {index: _get_private_keys(f"node{index}").public_keys for index in range(len(regions))}
    with replace_attributes([(key_changes, "secrets", SimpleNamespace(token_hex=lambda size: "ab" * size))]):
        anchor_hash = hash_message(build_first_anchor(_get_administrator()))
        change = KeySetChange(node_keys, dict(enumerate(regions)), anchor_hash=anchor_hash)
        chain = build_first_chain(origin, root, root_keys, change)
    return TrustRoot.from_confirmed_chain(chain.pool_id, chain)


@cache
def _get_config(format_version: int) -> PoolConfig:
    return create_open_config(MODEL_PRESETS["small"], Recipe(), b"assets", format_version)


@cache
def _compile_path(path: str) -> re.Pattern:
    return re.compile(re.sub(r"\{(\w+)[^}]*\}", r"(?P<\1>[^/]+)", path))


class _RouteTable:
    """Stands for ``web.Application``, whose construction would take a tenth of a schedule's time."""

    def __init__(self, middlewares: list) -> None:
        self._middlewares = middlewares
        self._routes: list[web.RouteDef] = []
        self.on_response_prepare: list = []
        self.add_routes = self._routes.extend
        self.router = SimpleNamespace(add_get=lambda *route: self._routes.append(web.get(*route)))

    async def handle_request(self, request: Exchange) -> web.Response:
        for route in reversed(self._routes) if request.path == "/ready" else self._routes:
            if route.method == request.method and (match := _compile_path(route.path).fullmatch(request.path)):
                request.match_info = match.groupdict()
                handler = route.handler
                for middleware in reversed(self._middlewares):
                    handler = partial(middleware, handler=handler)
                response = await handler(request)
                for prepare_response in self.on_response_prepare:
                    await prepare_response(request, response)
                return response
        raise LookupError(f"no route matches {request.method} {request.path}")


class _SeenChangeFile:
    """It outlasts the node's processes."""

    def __init__(self) -> None:
        self._changes: dict = {}

    async def read_changes(self) -> dict:
        return dict(self._changes)

    async def write_changes(self, changes: dict) -> None:
        self._changes = changes


class SimulatedPool:
    def __init__(self, world: World, scenario: Scenario) -> None:
        self.world = world
        self.etcd, self.disks = SimulatedEtcd(world), SimulatedDisks(world)
        self.worker_names = [CORE_WORKER, *(f"api{index}" for index in range(scenario.api_worker_count))]
        self.processes: dict[tuple[int, str], Process] = {}
        self.listeners: dict[str, Listeners] = {name: {} for name in self.worker_names}
        addresses = tuple(build_address(str(index), 1) for index in range(scenario.node_count))
        self._settings = NodeSettings(
            node_index=0, nodes=addresses, tls=False, evaluator_thread_count=scenario.evaluator_thread_count
        )
        urls = tuple(map(self._settings.get_api_url, range(scenario.node_count)))
        config = replace(_get_config(scenario.format_version), rounds=scenario.policy)
        self.genesis, blobs = build_genesis(PoolDefinition(config, b"assets", np.zeros(WEIGHT_COUNT, np.int32)))
        regions = scenario.regions or tuple(map(get_default_region, range(len(urls))))
        self.trust_root = _get_trust_root(regions, hash_message(self.genesis))
        self.node_keys = [NodeKeys(None, self.trust_root.pool_id) for _ in urls]  # Shared by a node's processes.
        world.node_keys = self.node_keys
        self.seen_change_files = [_SeenChangeFile() for _ in urls]
        self._private_keys = [_get_private_keys(f"node{index}") for index in range(len(urls))]
        for keys, private_keys in zip(self.node_keys, self._private_keys, strict=True):
            keys.adopt_keys(self.trust_root, private_keys)
        self.identity = PoolIdentity(self.trust_root.pool_id, urls, None)
        self.administrator = _get_administrator()
        for host in world.nodes:
            for blob, data in blobs.items():
                self.disks.store_blob(host, blob, data)

    async def found_pool(self, site_names: Iterable[str], last_round: int | None) -> None:
        ledger = Ledger(SimulatedMetadataStore(self.etcd, 0), self.node_keys[0])
        await ledger.initialize(self.genesis, self.administrator, last_round)
        await self.enroll_sites(site_names)
        for host in self.world.nodes:
            for name in self.worker_names:
                self.start_worker(host.index, name)

    async def enroll_sites(self, names: Iterable[str]) -> None:
        """Write what an API worker would for the administrator's request."""
        ledger = Ledger(SimulatedMetadataStore(self.etcd, 0), self.node_keys[0])
        members = [Member(name, public_key=get_key(name).public_key) for name in names]
        target, body = f"{MEMBERS_PATH}?after={await ledger.get_request_hash()}", encode_message(members)
        with authorize_writes(SignedRequest.sign(get_key("admin"), self.trust_root.pool_id, "PUT", target, body)):
            await ledger.swap_members([(None, member) for member in members])

    def start_worker(self, node_index: int, name: str) -> None:
        process = self.processes[node_index, name] = Process(f"node{node_index}/{name}", node_index)
        process.pause_count = self.world.nodes[node_index].freeze_count
        run = self._run_core_worker if name == CORE_WORKER else partial(self._run_api_worker, name)
        process.start_task(self._supervise_worker(run, node_index))

    async def rotate_node_key(self, node_index: int, lag_s: float) -> None:
        """Replace the node's key. The nodes adopt the new chain one at a time, ``lag_s`` apart."""
        self._private_keys[node_index] = PrivateKeys(self.world.random.randbytes(32).hex())
        change = KeySetChange({node_index: self._private_keys[node_index].public_keys})
        chain = build_next_chain(self.trust_root.chain, _get_private_keys("root"), change)
        self.trust_root = self.trust_root.adopt_chain(chain)
        for keys, private_keys in zip(self.node_keys, self._private_keys, strict=True):
            keys.adopt_keys(self.trust_root, private_keys)
            await asyncio.sleep(lag_s)

    def shrink_key_set(self, node_count: int) -> None:
        """Revoke the keys of the higher nodes, as `pool remove-node` does while they still serve."""
        self.change_key_set(KeySetChange(node_count=node_count))

    def change_key_set(self, change: KeySetChange) -> None:
        """All nodes and clients adopt the new chain at once."""
        chain = build_next_chain(self.trust_root.chain, _get_private_keys("root"), change)
        self.trust_root, node_count = self.trust_root.adopt_chain(chain), len(chain.key_set.message.nodes)
        for index, keys in enumerate(self.node_keys):
            keys.adopt_keys(self.trust_root, self._private_keys[index] if index < node_count else None)

    def kill_worker(self, node_index: int, name: str) -> None:
        self.processes[node_index, name].kill()
        if listener := self.listeners[name].pop(node_index, None):
            listener.reset_connections()

    async def _supervise_worker(self, run: Callable[[NodeRuntime, SimulatedControlClient], Coroutine], node_index: int):
        runtime = NodeRuntime(
            directory=Path(),
            data_directory=Path(),
            settings=replace(self._settings, node_index=node_index),
            metadata=SimulatedMetadataStore(self.etcd, node_index),
            blobs=SimulatedBlobStore(self.disks, node_index),
            identity=self.identity,
            genesis=self.genesis,
            administrator=self.administrator,
            initial_last_round=0,
            keys=self.node_keys[node_index],
            key_store=SimpleNamespace(refresh_keys=partial(asyncio.sleep, 0)),  # ``keys`` is always current.
            seen_changes=self.seen_change_files[node_index],
            peer_token="",
            api_ssl_context=None,
            peer_server_ssl_context=None,
            peer_client_ssl_context=None,
        )
        try:
            await run(runtime, SimulatedControlClient(self.world, self.listeners[CORE_WORKER]))
            cause = "its main coroutine returned"
        except RewriteError:
            self._restart_worker(PROCESS.get())
            return
        except Exception:
            cause = traceback.format_exc()
        asyncio.get_running_loop().report_violation("crash", f"{PROCESS.get().name} exited: {cause}")

    def _restart_worker(self, process: Process) -> None:
        """Act as the supervisor of a worker that has exited."""

        def start_successor() -> None:
            if self.world.nodes[process.host].is_running and self.processes[process.host, name] is process:
                self.start_worker(process.host, name)

        self.world.record_event("worker_exited")
        self.kill_worker(process.host, name := process.name.partition("/")[2])
        asyncio.get_running_loop().call_later(RESTART_DELAY_S, start_successor, context=self.world.context)

    async def _run_core_worker(self, runtime: NodeRuntime, control: SimulatedControlClient) -> None:
        worker = await CoreWorker.load(runtime, control)
        self.listeners[CORE_WORKER][runtime.settings.node_index] = listen_for_control(self.world, worker.routes)
        await run_until_first(worker.run(), worker.raise_after_rewrite())

    async def _run_api_worker(self, name: str, runtime: NodeRuntime, control: SimulatedControlClient) -> None:
        """``run_api_worker`` without its sockets and its dashboard."""
        settings, ledger = runtime.settings, Ledger(runtime.metadata, runtime.keys)
        view, records, membership = await RoundView.load(ledger), Records(ledger, runtime.blobs), Membership(ledger)
        await ledger.log.load()
        admission = Admission(runtime, ledger, view, records, control)
        transfers = TransferMonitor(control, settings, self.worker_names.index(name) - 1, runtime.blobs.peers.health)
        router = Router(control, settings, admission.scheduler, runtime.blobs.peers.health)
        signatures = SignatureCache(runtime, ledger, view, records, control)
        context = ApiContext(runtime, ledger, view, records, membership, admission, transfers, signatures, control)
        with replace_attributes([(web, "Application", _RouteTable)]):
            routes = application.create_application(context, SimpleNamespace(record_request=lambda *_: None), ())
        routes.on_response_prepare.append(router.add_header)
        self.listeners[name][settings.node_index] = Listener(self.world, PROCESS.get(), routes.handle_request)
        await run_until_first(
            view.run(runtime.blobs.peers.ping_majority),
            membership.run(),
            follow_log(context),
            raise_after_rewrite(ledger, view),
            transfers.run(view, admission.count_payloads),
            router.run(),
            signatures.run(),
        )
