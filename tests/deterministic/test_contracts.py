"""The simulated blob store and control port behave as the real ones.

``tests/node/cluster/test_metadata_contract.py`` covers the simulated metadata store.
"""

import asyncio
from contextlib import AsyncExitStack
from types import SimpleNamespace

import pytest

from coframe.admin.ports import allocate_loopback_address
from coframe.node.control import ControlClient, serve_control
from coframe.node.http_buffers import receive_buffer, send_buffer
from coframe.node.settings import NodeSettings
from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.rounds import Refusal
from coframe.storage.blobs import StorageOptions
from tests.deterministic import control
from tests.deterministic.blobs import SimulatedBlobStore, SimulatedDisks
from tests.deterministic.loop import PROCESS, Process
from tests.deterministic.world import World
from tests.storage.blobs.store_cluster import PartReader, StoreCluster, create_blob, stream_bytes
from tests.support.submissions import expect_refusal

NODE_COUNT = 3


class SimulatedStoreCluster:
    def __init__(self) -> None:
        disks = SimulatedDisks(World(0, NODE_COUNT))
        self._hosts = disks.world.nodes
        self.stores = [SimulatedBlobStore(disks, index) for index in range(NODE_COUNT)]

    async def start_node(self, index: int) -> None:
        self._hosts[index].is_running = True

    async def stop_node(self, index: int) -> None:
        self._hosts[index].is_running = False

    async def close(self) -> None:
        pass


@pytest.fixture(params=["real", "simulated"])
async def cluster(request, tmp_path):
    is_real = request.param == "real"
    cluster = StoreCluster(tmp_path, NODE_COUNT, StorageOptions()) if is_real else SimulatedStoreCluster()
    for index in range(NODE_COUNT):
        await cluster.start_node(index)
    yield cluster
    await cluster.close()


@pytest.mark.parametrize("method", ["put", "receive_upload"])
@pytest.mark.parametrize("stopped_index", range(NODE_COUNT))
async def test_a_write_survives_any_minority(cluster, method, stopped_index):
    blob, data = create_blob(1000)
    arguments = {"put": (blob, data), "receive_upload": (blob.digest, blob, 0, stream_bytes(data))}
    await getattr(cluster.stores[0], method)(*arguments[method])
    await cluster.stop_node(stopped_index)
    for index in set(range(NODE_COUNT)) - {stopped_index}:
        assert await cluster.stores[index].get(blob) == data


async def test_a_write_needs_a_majority(cluster):
    await cluster.stop_node(1)
    await cluster.stores[0].put(*create_blob(10, 1))
    assert await cluster.stores[0].peers.ping_majority()
    await cluster.stop_node(2)
    with expect_refusal(Reason.UNAVAILABLE):
        await cluster.stores[0].put(*create_blob(10, 2))
    assert not await cluster.stores[0].peers.ping_majority()
    assert not await cluster.stores[0].has_capacity(1)


async def test_a_local_blob_is_readable_while_its_node_runs(cluster):
    blob = await cluster.stores[0].put_local(BlobKind.REVISION, 1, b"weights")
    assert await cluster.stores[1].get(blob) == b"weights"
    await cluster.stop_node(0)
    assert await cluster.stores[2].get(blob) == b"weights"  # Node 1 has kept a copy.
    await cluster.stop_node(1)
    with pytest.raises(RefusalError):
        await cluster.stores[2].get(create_blob(10)[0])


async def test_an_unknown_blob_is_not_found(cluster):
    with expect_refusal(Reason.NOT_FOUND):
        await cluster.stores[0].get(create_blob(10)[0])


@pytest.mark.parametrize(
    ("size", "seed", "reason"),
    [(99, 0, Reason.OFFSET_MISMATCH), (101, 0, Reason.REQUEST_TOO_LARGE), (100, 1, Reason.PAYLOAD_HASH_MISMATCH)],
)
async def test_a_wrong_body_is_refused(cluster, size, seed, reason):
    blob, body = create_blob(100)[0], create_blob(size, seed)[1]
    with expect_refusal(reason):
        await cluster.stores[0].receive_upload(blob.digest, blob, 0, stream_bytes(body))
    with pytest.raises(IntegrityError):
        await cluster.stores[0].put(blob, body)


async def test_an_interrupted_upload_resumes_at_its_offset(cluster):
    (blob, data), store = create_blob(100), cluster.stores[0]

    async def generate_parts():
        yield data[:40]
        raise ConnectionResetError

    with pytest.raises(ConnectionResetError):
        await store.receive_upload(blob.digest, blob, 0, PartReader(generate_parts()))
    assert await store.get_upload_offset(blob.digest) == 40
    with expect_refusal(Reason.OFFSET_MISMATCH):
        await store.receive_upload(blob.digest, blob, 41, stream_bytes(data[41:]))
    await store.receive_upload(blob.digest, blob, 40, stream_bytes(data[40:]))
    assert await cluster.stores[1].get(blob) == data


class ControlPort(AsyncExitStack):
    """Node 0 serves, and calls itself. Closing the stack stops the server."""

    def __init__(self, is_real: bool) -> None:
        super().__init__()
        self.is_handling, self.is_cancelled = asyncio.Event(), asyncio.Event()
        self._send_buffer = send_buffer if is_real else control.send_buffer
        self.routes = {"/echo/{name}": self._echo_body, "/fail/{name}": self._raise_error, "/wait": self._wait_for_ever}

    async def _echo_body(self, request):
        return await self._send_buffer(request, await request.read(), {"Name": request.match_info["name"]})

    async def _raise_error(self, request):
        raise {"integrity": IntegrityError, "unavailable": UnavailableError}[request.match_info["name"]]("the cause")

    async def _wait_for_ever(self, _):
        self.is_handling.set()
        try:
            await asyncio.Event().wait()
        finally:
            self.is_cancelled.set()


@pytest.fixture(params=["real", "simulated"])
async def port(request):
    async with ControlPort(request.param == "real") as port, AsyncExitStack() as stack:
        if request.param == "real":
            address = allocate_loopback_address()
            runtime = SimpleNamespace(settings=NodeSettings(node_index=0, nodes=(address,), tls=False), peer_token="t")
            runtime.peer_client_ssl_context = runtime.peer_server_ssl_context = None
            await port.enter_async_context(serve_control(runtime, port.routes))
            port.client = await stack.enter_async_context(ControlClient(runtime))
        else:
            world, server = World(0, 1), Process("server", 0)
            listener = server.context.run(control.listen_for_control, world, port.routes)
            port.callback(listener.reset_connections)
            port.callback(server.kill)
            port.client = control.SimulatedControlClient(world, {0: listener})
        yield port


@pytest.fixture(autouse=True)
def client_process():
    token = PROCESS.set(Process("client", 0))
    yield
    PROCESS.reset(token)


async def test_a_reply_carries_its_body_and_headers(port):
    message = Refusal(Reason.LATE, "a message")
    assert await port.client.call(0, "/echo/a", Refusal, message) == message
    async with port.client.open_reply(0, "/echo/b") as response:
        assert (response.headers["name"], bytes(await receive_buffer(response))) == ("b", b"null")


async def test_errors_keep_their_types(port):
    for name, error_type in ("integrity", IntegrityError), ("unavailable", UnavailableError):
        with pytest.raises(error_type, match="the cause"):
            await port.client.call(0, f"/fail/{name}", bool)
    with pytest.raises(UnavailableError):
        await port.client.call(0, "/absent", bool)


async def test_a_cancelled_call_cancels_its_handler(port):
    call = asyncio.create_task(port.client.call(0, "/wait", bool))
    await port.is_handling.wait()
    call.cancel()
    await asyncio.wait_for(port.is_cancelled.wait(), 60)


async def test_calls_fail_once_the_server_stops(port):
    call = asyncio.create_task(port.client.call(0, "/wait", bool))
    await port.is_handling.wait()
    await port.aclose()
    for failing in (call, port.client.call(0, "/echo/a", bool)):
        with pytest.raises(UnavailableError):
            await failing
