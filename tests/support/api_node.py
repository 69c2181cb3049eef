"""The real API of a single node in the test's process. Without a core worker, only the test changes the mode."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer
from msgspec.structs import replace

from coframe.admin.pool_directory import create_pool
from coframe.admin.root_key import get_root_key_path, wait_for_root_key
from coframe.node.api.admission import Admission
from coframe.node.api.application import create_application
from coframe.node.api.connections import ConnectionGuard
from coframe.node.api.context import ApiContext
from coframe.node.api.signature_cache import SignatureCache
from coframe.node.api.transfer_monitor import TransferMonitor
from coframe.node.control import ControlClient
from coframe.node.dashboard.routes import Dashboard
from coframe.node.node_directory import NodeDirectory, get_node_directory
from coframe.node.recovery.log_state import PendingRevision
from coframe.node.recovery.mode import AdoptingLog, AwaitingWitnesses, RecoveryPlan, Resuming, Serving
from coframe.node.runtime import open_runtime
from coframe.node.state.ledger import Ledger
from coframe.node.state.membership import Membership
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.protocol.authorization import RequestClaim, build_authorization
from coframe.protocol.encoding import decode_message, encode_message, hash_bytes, hash_message
from coframe.protocol.members import Member, Role
from coframe.protocol.rounds import Refusal
from coframe.protocol.sealing import PrivateKeys
from coframe.protocol.signatures import SigningKey
from coframe.storage.metadata.sqlite import create_database
from tests.support.definitions import create_short_definition
from tests.support.waiting import wait_until


@dataclass(frozen=True)
class ApiNode:
    context: ApiContext
    application: web.Application
    client: TestClient
    administrator_key: SigningKey
    root_keys: PrivateKeys

    @property
    def pool_id(self) -> str:
        return self.context.runtime.identity.pool_id

    def sign_request(self, key: SigningKey, method: str, target: str, body: bytes = b"") -> str:
        return build_authorization(key, RequestClaim(self.pool_id, method, target, hash_bytes(body)))

    async def send_authorized(
        self, authorization: str, method: str, target: str, body: bytes = b""
    ) -> tuple[int, Refusal | None]:
        headers = {"Authorization": authorization, "Connection": "close"}
        async with self.client.request(method, target, data=body, headers=headers, allow_redirects=False) as response:
            content = await response.read()
            return response.status, decode_message(content, Refusal) if content and not response.ok else None

    async def send_request(
        self, key: SigningKey, method: str, target: str, message: object = b""
    ) -> tuple[int, Refusal | None]:
        body = message if isinstance(message, bytes) else encode_message(message)
        return await self.send_authorized(self.sign_request(key, method, target, body), method, target, body)

    async def enroll_member(self, name: str, role: Role = Role.SITE, is_revoked: bool = False) -> SigningKey:
        key = SigningKey(bytes.fromhex(hash_bytes(name.encode())))
        await self.put_member(Member(name, role, key.public_key, is_revoked=is_revoked))
        return key

    async def put_member(self, member: Member) -> None:
        async def has_member() -> bool:
            return member in self.context.membership.list_members()

        await self.context.membership.put_members([member])
        await wait_until(has_member)

    async def update_log_state(self, **fields: object) -> None:
        log = self.context.ledger.log
        assert await log.swap_state(state := await log.refresh(), replace(state, **fields))

    async def read_records(self, *omitted_prefixes: str) -> dict[str, bytes]:
        records = await self.context.runtime.metadata.get_range("a", "z")
        return {key: value for key, value in records.items() if not key.startswith(omitted_prefixes)}


@asynccontextmanager
async def start_api_node(directory: Path) -> AsyncIterator[ApiNode]:
    credentials = create_pool(directory, create_short_definition(1), 1, False, last_round=0)
    node_directory = NodeDirectory(get_node_directory(directory, 0))
    node_directory.data_directory.mkdir(exist_ok=True)
    create_database(node_directory.database_path)
    async with wait_for_root_key(get_root_key_path(directory / "admin")) as file:
        root_keys = file.get_first_keys()
    async with AsyncExitStack() as stack:
        runtime = await stack.enter_async_context(open_runtime(node_directory.path))
        control = await stack.enter_async_context(ControlClient(runtime))
        ledger, guard = Ledger(runtime.metadata, runtime.keys), ConnectionGuard()
        await ledger.initialize(runtime.genesis, runtime.administrator, 0)
        await runtime.key_store.refresh_keys()
        view, records, membership = await RoundView.load(ledger), Records(ledger, runtime.blobs), Membership(ledger)
        transfers = TransferMonitor(control, runtime.settings, 0, runtime.blobs.peers.health)
        admission, signatures = (
            Admission(runtime, ledger, view, records),
            SignatureCache(runtime, ledger, view, records, control),
        )
        context = ApiContext(runtime, ledger, view, records, membership, admission, transfers, signatures, control)
        dashboard = Dashboard(context, control, 0)
        application = create_application(context, guard, dashboard.signed_routes)
        dashboard.attach(application, guard)
        tasks = [asyncio.create_task(item) for item in (view.run(runtime.blobs.peers.ping_majority), membership.run())]
        stack.push_async_callback(asyncio.wait, tasks)
        for task in tasks:
            stack.callback(task.cancel)
        client = await stack.enter_async_context(TestClient(TestServer(application)))
        yield ApiNode(context, application, client, credentials.key, root_keys)


async def enter_state(node: ApiNode, name: str) -> None:
    """In "upgrading", no site has witnessed the log yet, as after the start of an earlier release's disks."""
    epoch = replace(node.context.ledger.log.state.mode.epoch, era=1)
    plan = RecoveryPlan(0, 0, 0, hash_message(node.context.runtime.genesis), 0, 0)
    fields = {
        "serving": {"mode": Serving(epoch)},
        "withholding": {"mode": Serving(epoch), "pending": PendingRevision(1, 1, 0, is_recovered=True)},
        "upgrading": {"unlogged_revision": 0},
        "restored": {"mode": AdoptingLog(epoch)},
        "recovering": {"mode": AwaitingWitnesses(epoch, plan)},
        "resuming": {"mode": Resuming(epoch, plan)},
    }
    await node.update_log_state(**fields[name])
