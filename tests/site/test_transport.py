"""Failover, resumption and verification in ``PoolClient``."""

import asyncio
import itertools
import socket
import time
from collections import Counter

import numpy as np
import pytest
from structlog.testing import capture_logs

from coframe.client.connection import BALANCED_ATTEMPT_COUNT
from coframe.client.credentials import Credentials
from coframe.client.http_session import TCP_NOTSENT_LOWAT
from coframe.client.link import MAX_UNSENT_BYTES, Link
from coframe.client.transport import ClientOptions, PoolClient
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.members import PoolIdentity
from coframe.protocol.rounds import ZERO_DIGEST, Commitment
from coframe.protocol.routing import AVOID_NODES_HEADER, PREFERRED_NODE_HEADER
from coframe.protocol.signatures import SigningKey
from coframe.replay.history_checks import locate_errors
from tests.site.mock_pool import wait_until

DATA = np.random.default_rng(0).bytes(2 << 20)
FAULTS = ["kill", "pause", "cut_off"]

pytestmark = pytest.mark.usefixtures("stall_free_clock")


@pytest.fixture
def exchanges():
    return []


@pytest.fixture
async def client(credentials, exchanges):
    async with PoolClient(credentials, ClientOptions(observer=exchanges.append)) as client:
        client.connection.select_node(0)
        yield client


@pytest.fixture
def commitment(credentials):
    message = Commitment(1, ZERO_DIGEST, 0, credentials.name, hash_bytes(DATA), len(DATA), ZERO_DIGEST)
    return credentials.key.sign_message(message)


def arm_fault(node, point, fault):
    async def inject_once(name, _):
        if name == point:
            node.on_point = None
            await node.inject_fault(fault)

    node.on_point = inject_once


def list_upload_nodes(exchanges):
    return [exchange.node_index for exchange in exchanges if exchange.method == "PUT"]


@pytest.mark.parametrize("preferred_index", [1, 2])
async def test_busy_node_names_the_next_node(nodes, client, commitment, exchanges, preferred_index):
    async def refuse_request(*_):
        raise RefusalError(Reason.NODE_BUSY, "other nodes have shorter queues")

    nodes[0].reply_headers[PREFERRED_NODE_HEADER] = str(preferred_index)
    nodes[0].on_point = lambda name, _: refuse_request() if name == "commitment" else asyncio.sleep(0)
    await client.submit_payload(commitment, DATA)
    assert list_upload_nodes(exchanges) == [preferred_index]
    client.connection.leave_node(preferred_index)
    client.connection.return_to_first_node()
    assert client.connection.node_index == preferred_index


async def test_no_payload_is_sent_to_a_node_that_reports_itself_as_slow(nodes, client, commitment, exchanges):
    nodes[0].reply_headers[AVOID_NODES_HEADER] = "0"
    await client.submit_payload(commitment, DATA)
    assert list_upload_nodes(exchanges) == [1]


@pytest.mark.parametrize(("grace_s", "expected"), [(3600, [0]), (0, [0, 1])])
async def test_slow_node_may_finish_an_upload_in_progress(
    nodes, client, commitment, exchanges, monkeypatch, grace_s, expected
):
    monkeypatch.setattr("coframe.client.watchdog.SLOW_NODE_GRACE_S", grace_s)

    async def delay_receipt(name, _):
        if name == "saved":
            nodes[0].reply_headers[AVOID_NODES_HEADER] = "0"
            await wait_until(lambda: client.connection.monitor.is_avoided(0))
            await asyncio.sleep(0.2 if grace_s else 3600)

    nodes[0].on_point = delay_receipt
    await client.submit_payload(commitment, DATA)
    assert list(dict.fromkeys(exchange.node_index for exchange in exchanges)) == expected


@pytest.mark.parametrize("fault", FAULTS)
async def test_upload_restarts_on_another_node(pool, nodes, client, commitment, fault):
    arm_fault(nodes[0], "upload", fault)
    status = await client.submit_payload(commitment, DATA)
    assert status.receipt.message.round_number == 1
    assert pool.slots[1].payload == DATA
    assert "/v1/rounds/1/payload?offset=0" in nodes[1].targets


@pytest.mark.parametrize("fault", FAULTS)
async def test_download_resumes_on_another_node(pool, nodes, client, exchanges, fault):
    arm_fault(nodes[0], "download_record", fault)
    assert await client.download_blob(pool.add_blob(DATA)) == DATA
    assert (exchanges[-1].node_index, exchanges[-1].status) == (1, 206)
    assert sum(exchange.received_bytes for exchange in exchanges) == len(DATA)


@pytest.mark.parametrize("fault", FAULTS)
async def test_long_poll_moves_to_another_node(pool, nodes, client, exchanges, fault):
    poll = asyncio.create_task(client.get_round(0, 25_000))
    await wait_until(lambda: nodes[0].targets)
    await nodes[0].inject_fault(fault)
    record = pool.open_round()
    assert (await poll).record.message == record
    assert exchanges[-1].node_index == 1


async def test_download_that_advances_does_not_time_out(pool, nodes, credentials):
    async def cut_connection(name, request):
        if name == "download_record":
            await wait_until(lambda: received_size > (request.http_range.start or 0))
            request.transport.abort()

    def count_chunk(offset, chunk):
        nonlocal received_size
        received_size = offset + len(chunk)

    received_size, blob = 0, pool.add_blob(DATA[: 5 << 16])
    for node in nodes:
        node.on_point = cut_connection
    async with PoolClient(credentials, ClientOptions(retry_timeout_s=0.02)) as client:
        await client.download_chunks(blob, count_chunk)
    assert received_size == blob.size


async def test_upload_resumes_on_the_same_node_after_a_connection_reset(pool, nodes, client, commitment, exchanges):
    arm_fault(nodes[0], "upload", "reset")
    await client.submit_payload(commitment, DATA)
    assert pool.slots[1].payload == DATA
    assert not nodes[1].targets
    assert 0 < exchanges[-1].sent_bytes < len(DATA)


async def test_outcome_is_none_while_the_round_is_open(pool, client):
    pool.open_round()
    assert [await client.get_outcome(1), await client.get_outcome(1)] == [None, None]


async def test_busy_node_is_not_abandoned(nodes, client, commitment, exchanges):
    arm_fault(nodes[0], "upload", "busy")
    asyncio.get_running_loop().call_later(3, setattr, nodes[0], "is_busy", False)
    await client.submit_payload(commitment, DATA)
    assert [(exchange.node_index, exchange.status) for exchange in exchanges] == [(0, 200), (0, 200)]


async def test_slow_probe_is_no_failure_while_the_node_accepts_other_uploads(nodes, client):
    monitor = client.connection.monitor
    await nodes[0].inject_fault("pause")
    detection = asyncio.create_task(monitor.detect_failure(0))
    while not detection.done():
        monitor.record_progress(0)
        await asyncio.sleep(0.01)
    assert not detection.result()
    assert await monitor.detect_failure(0)


async def test_long_upload_outlasts_a_short_pause(nodes, credentials, commitment, exchanges):
    arm_fault(nodes[0], "saved", "pause")
    options = ClientOptions(link=Link(uplink_mbit_s=len(DATA) * 8e-6 / 3), observer=exchanges.append)
    async with PoolClient(credentials, options) as client:
        client.connection.select_node(0)
        upload = asyncio.create_task(client.submit_payload(commitment, DATA))
        await wait_until(lambda: nodes[0].is_paused)
        await asyncio.sleep(2.5)
        nodes[0].is_paused = False
        await upload
    assert [(exchange.node_index, exchange.status) for exchange in exchanges] == [(0, 200), (0, 200)]


async def test_upload_is_not_abandoned_while_no_node_is_ready(nodes, client, commitment, exchanges):
    for node in nodes:
        node.is_cut_off = True
        asyncio.get_running_loop().call_later(2.5, setattr, node, "is_cut_off", False)
    await client.submit_payload(commitment, DATA)
    assert [(exchange.node_index, exchange.status) for exchange in exchanges] == [(0, 200), (0, 200)]


async def test_request_is_sent_again_after_all_nodes_lose_power(nodes, client, commitment):
    outages = []

    async def lose_power(name, _request):
        if name == "commitment" and not outages:
            outages.extend(asyncio.create_task(node.refuse_connections(2)) for node in nodes)
            await asyncio.Event().wait()

    for node in nodes:
        node.on_point = lose_power
    client.connection.idle_timeout_s = 120
    async with asyncio.timeout(60):
        assert (await client.send_commitment(commitment)).upload_offset == 0
    await asyncio.gather(*outages)


async def test_ranks_spread_evenly_with_and_without_a_failed_node(nodes, client):
    def count_nodes():
        counts = Counter()
        for rank in range(60):
            client.connection.select_node(rank)
            counts[client.connection.node_index] += 1
        return counts

    assert count_nodes() == {0: 20, 1: 20, 2: 20}
    await nodes[0].inject_fault("kill")
    client.connection.select_node(0)
    await client.get_head()
    assert count_nodes() == {1: 30, 2: 30}


async def test_corrupt_download_is_repeated_on_another_node(pool, nodes, client, tmp_path):
    nodes[0].corrupts_blobs = True
    await client.download_file(pool.add_blob(DATA), tmp_path / "blob")
    assert (tmp_path / "blob").read_bytes() == DATA


async def test_download_fails_if_every_copy_is_corrupt(pool, nodes, client, tmp_path):
    for node in nodes:
        node.corrupts_blobs = True
    with pytest.raises(IntegrityError, match=f"expected {hash_bytes(DATA)}"):
        await client.download_file(pool.add_blob(DATA), tmp_path / "blob")
    assert not list(tmp_path.glob("blob*"))


async def test_reply_signed_by_another_key_is_refused(pool, client):
    pool.key._private_key = SigningKey(b"x" * 32)._private_key
    with pytest.raises(IntegrityError, match="not signed by the pool"):
        await client.get_head()


async def test_permanent_refusal_is_not_retried(client, commitment, exchanges):
    with pytest.raises(RefusalError) as caught:
        await client.submit_payload(commitment, bytes(len(DATA)))
    assert caught.value.reason == Reason.PAYLOAD_HASH_MISMATCH
    assert len(exchanges) == 2


async def test_error_names_every_node_when_all_are_down(nodes, credentials):
    for node in nodes:
        await node.inject_fault("kill")
    async with PoolClient(credentials, ClientOptions(retry_timeout_s=1.5)) as client:
        with pytest.raises(UnavailableError) as caught:
            await client.get_head()
    assert all(node.url in caught.value.message for node in nodes)


async def test_endless_retries_are_logged(nodes, credentials, monkeypatch):
    monkeypatch.setattr("coframe.client.connection.FIRST_WARNING_DELAY_S", 0)
    for node in nodes:
        await node.inject_fault("kill")
    async with PoolClient(credentials, ClientOptions(retry_timeout_s=None)) as client:
        with capture_logs() as events, pytest.raises(TimeoutError):
            request = asyncio.create_task(client.get_head())
            await wait_until(lambda: bool(events))
            await asyncio.wait_for(request, 0.5)
    assert [event["event"] for event in events] == ["no node is available; retrying"]


async def test_proxy_refusal_is_named_without_the_password(credentials):
    async def refuse_tunnel(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 407 Proxy Authentication Required\r\nContent-Length: 0\r\n\r\n")
        writer.close()

    async with await asyncio.start_server(refuse_tunnel, "127.0.0.1", 0) as server:
        proxy = f"http://operator:hunter2@127.0.0.1:{server.sockets[0].getsockname()[1]}"
        node_urls = (credentials.identity.node_urls[0].replace("http:", "https:"),)
        identity = PoolIdentity(credentials.identity.pool_id, node_urls, None)
        async with PoolClient(Credentials(identity, "dock", credentials.key), ClientOptions(0, proxy)) as client:
            with pytest.raises(UnavailableError, match="407") as caught:
                await client.get_head()
    assert "hunter2" not in caught.value.message


async def test_error_in_the_upload_hook_ends_the_upload(pool, client, commitment):
    async def fail_halfway(offset):
        if offset >= len(DATA) // 2:
            raise LookupError("stop")

    with pytest.raises(LookupError, match="stop"):
        await client.submit_payload(commitment, DATA, fail_halfway)
    assert pool.slots[1].payload is None


async def test_bandwidth_cap_bounds_both_directions(pool, credentials, commitment):
    async with PoolClient(credentials, ClientOptions(link=Link(32, 32))) as client:
        started_at = time.monotonic()
        await client.submit_payload(commitment, DATA)
        uploaded_at = time.monotonic()
        await client.download_blob(pool.add_blob(DATA))
        minimum_duration_s = len(DATA) * 8 / 32e6 - 0.06
        assert uploaded_at - started_at >= minimum_duration_s
        assert time.monotonic() - uploaded_at >= minimum_duration_s


async def test_revisions_are_listed_across_pages(pool, client, monkeypatch):
    monkeypatch.setattr("coframe.client.transport.MAX_PAGE_SIZE", 2)
    pool.publish_revisions(5)
    assert [revision.message.number for revision in await client.list_revisions(1)] == [1, 2, 3, 4, 5]
    assert [revision.message.number for revision in await client.list_revisions(1, 3)] == [1, 2, 3]


@pytest.mark.parametrize("uplink_mbit_s", [None, 8])
async def test_capped_upload_limits_the_unsent_bytes_in_the_kernel(credentials, uplink_mbit_s):
    async with PoolClient(credentials, ClientOptions(link=Link(uplink_mbit_s))) as client:
        await client.get_head()
        async with client.connection.use_session(False) as session:
            ((protocol, _),) = itertools.chain(*session.connector._conns.values())
        limit = protocol.transport.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT)
    assert limit == (MAX_UNSENT_BYTES if uplink_mbit_s is None else 500_000)


async def test_site_that_reaches_only_a_slow_node_stays_on_it(nodes, client, commitment):
    async def repeat_advice(_name, _request):
        client.connection.monitor.record_advice({AVOID_NODES_HEADER: "0"})

    nodes[0].on_point = repeat_advice
    await client.get_head()
    for node in nodes[1:]:
        await node.inject_fault("kill")
    assert (await client.submit_payload(commitment, DATA)).receipt is not None


async def test_list_of_nodes_can_shrink_and_grow(nodes, client, exchanges):
    client.connection.select_node(2)
    for urls, expected_index in (([nodes[1].url], 0), ([node.url for node in nodes], 2)):
        client.connection.set_node_urls(urls)
        await client.get_head()
        assert exchanges[-1].node_index == expected_index
    assert [len(node.targets) for node in nodes] == [0, 1, 1]


def refuse_at(node, point, reason):
    async def refuse_request(name, _):
        if name == point:
            raise RefusalError(reason, "the received bytes have another hash")

    node.on_point = refuse_request


async def test_payload_that_one_node_damages_goes_to_another_node(nodes, client, commitment, exchanges):
    refuse_at(nodes[0], "upload", Reason.PAYLOAD_HASH_MISMATCH)
    assert (await client.submit_payload(commitment, DATA)).receipt is not None
    assert list_upload_nodes(exchanges)[0] == 0 and len(set(list_upload_nodes(exchanges))) == 2


async def test_answer_that_one_node_damages_goes_to_another_node(nodes, client, commitment):
    await client.submit_payload(commitment, DATA)
    refuse_at(nodes[0], "answer_0", Reason.UNAUTHENTICATED)
    assert (await client.send_answer(1, 0, DATA)).challenge.exchange_index == 1


async def test_signature_that_two_nodes_refuse_is_a_permanent_error(nodes, client, commitment, exchanges):
    for node in nodes:
        refuse_at(node, "commitment", Reason.UNAUTHENTICATED)
    with pytest.raises(RefusalError) as caught:
        await client.send_commitment(commitment)
    assert (caught.value.reason, len(exchanges)) == (Reason.UNAUTHENTICATED, 2)


async def test_answer_that_every_proxy_refuses_as_too_large_is_a_permanent_error(nodes, client, commitment):
    await client.submit_payload(commitment, DATA)
    for node in nodes:
        node.proxy_status = 413
    async with asyncio.timeout(10):
        with pytest.raises(RefusalError, match=f"{len(DATA)} bytes.*body size limit") as caught:
            await client.send_answer(1, 0, DATA)
    assert caught.value.reason == Reason.REQUEST_TOO_LARGE
    assert [node.targets.count("/v1/rounds/1/answers/0?offset=0") for node in nodes] == [1, 1, 1]


async def test_answer_that_one_proxy_refuses_goes_to_another_node(pool, nodes, client, commitment):
    await client.submit_payload(commitment, DATA)
    nodes[0].proxy_status = 413
    assert (await client.send_answer(1, 0, DATA)).challenge.exchange_index == 1
    assert nodes[0].targets.count("/v1/rounds/1/answers/0?offset=0") == 1


async def test_answer_is_not_sent_again_once_its_challenge_has_ended(pool, nodes, client, commitment):
    await client.submit_payload(commitment, DATA)
    for node in nodes:
        node.proxy_status = 502
    answering = asyncio.create_task(client.send_answer(1, 0, DATA))
    await wait_until(lambda: "/v1/rounds/1/answers/0?offset=0" in nodes[1].targets)
    pool.results[1] = None
    async with asyncio.timeout(10):
        assert (await answering).challenge is None


@pytest.mark.parametrize("is_other_process", [False, True])
async def test_download_does_not_time_out_while_another_advances(pool, nodes, credentials, tmp_path, is_other_process):
    async def cut_queued_download(name, request):
        nonlocal failure_count
        if name == "request" and queued.digest in request.path and failure_count < 4:
            failure_count += 1
            await other_client.download_blob(other)
            request.transport.abort()

    failure_count, queued, other = 0, pool.add_blob(DATA[:100]), pool.add_blob(DATA[:200])
    for node in nodes:
        node.on_point = cut_queued_download
    link = other_link = Link()
    if is_other_process:
        other_link = Link()
        with (tmp_path / "progress").open("w+b") as file:
            for item in (link, other_link):
                item.share_download_progress(file.fileno())
    async with (
        PoolClient(credentials, ClientOptions(retry_timeout_s=1e-6, link=link)) as client,
        PoolClient(credentials, ClientOptions(link=other_link)) as other_client,
    ):
        assert await client.download_blob(queued) == DATA[:100]
    assert failure_count == 4


async def test_download_waits_for_as_long_as_the_node_sends_interim_replies(pool, nodes, client, monkeypatch):
    async def queue_download(name, request):
        if name == "request":
            await wait_until(lambda: probe_count >= 3)

    def report_interim_reply(_):
        nonlocal probe_count
        probe_count += 1
        return -1.0

    probe_count, nodes[0].on_point, client.connection.idle_timeout_s = 0, queue_download, 0
    monkeypatch.setattr("coframe.client.watchdog.MAX_PROCESSING_S", 0)
    monkeypatch.setattr("coframe.client.watchdog.measure_receive_idle_time", report_interim_reply)
    assert await client.download_blob(pool.add_blob(DATA[:100])) == DATA[:100]
    assert probe_count >= 3
    assert [len(node.targets) for node in nodes] == [1, 0, 0]


async def test_lasting_rate_limit_is_no_difference_of_a_replay(credentials):
    async def refuse_request(_):
        raise RefusalError(Reason.RATE_LIMITED, "16 requests are open")

    async with PoolClient(credentials, ClientOptions(retry_timeout_s=0)) as client:
        with pytest.raises(UnavailableError, match=r"^rate_limited: "), locate_errors("round 1"):
            await client.connection.run_operation(refuse_request)


@pytest.mark.parametrize(("node_count", "expected_count"), [(1, 1), (3, BALANCED_ATTEMPT_COUNT)])
async def test_refusal_behind_a_load_balancer_needs_several_connections(nodes, credentials, node_count, expected_count):
    transports = []

    async def refuse_commitment(point, request):
        if point == "commitment":
            transports.append(request.transport)
            raise RefusalError(Reason.LATE, "the round has closed")

    nodes[0].on_point, credentials = refuse_commitment, credentials.with_node_urls((nodes[0].url,))
    message = Commitment(1, ZERO_DIGEST, 0, credentials.name, hash_bytes(DATA), len(DATA), ZERO_DIGEST)
    async with PoolClient(credentials) as client:
        client.connection.count_pool_nodes = lambda: node_count
        with pytest.raises(RefusalError, match="the round has closed"):
            await client.send_commitment(credentials.key.sign_message(message))
    assert len(set(transports)) == expected_count


async def test_refusal_of_one_node_does_not_stand_while_the_others_are_busy(nodes, credentials, monkeypatch):
    refusals = []

    async def refuse_commitment(point, request):
        if point == "commitment":
            refusals.append(request)
            raise RefusalError(Reason.LATE, "the round has closed")

    async def delay_commitment(point, _):
        if point == "commitment":
            raise RefusalError(Reason.NODE_BUSY if len(refusals) < 2 else Reason.FORBIDDEN, "another node's reply")

    monkeypatch.setattr("coframe.client.connection.LASTING_FAILURE_S", 1e-6)
    nodes[0].on_point, nodes[1].on_point, nodes[2].on_point = refuse_commitment, delay_commitment, delay_commitment
    message = Commitment(1, ZERO_DIGEST, 0, credentials.name, hash_bytes(DATA), len(DATA), ZERO_DIGEST)
    async with PoolClient(credentials) as client:
        client.connection.select_node(0)
        with pytest.raises(RefusalError, match="another node's reply"):
            await client.send_commitment(credentials.key.sign_message(message))


async def test_client_with_one_address_leaves_a_failing_connection(nodes, credentials):
    """Behind a TCP load balancer, only a new connection reaches another node."""
    transports = []

    async def refuse_first_connection(point, request):
        transports.append(request.transport)
        if point == "commitment" and request.transport is transports[0]:
            raise UnavailableError("the node has no quorum")

    nodes[0].on_point = refuse_first_connection
    message = Commitment(1, ZERO_DIGEST, 0, credentials.name, hash_bytes(DATA), len(DATA), ZERO_DIGEST)
    async with PoolClient(credentials.with_node_urls((nodes[0].url,))) as client:
        sending = asyncio.create_task(client.send_commitment(credentials.key.sign_message(message)))
        await wait_until(lambda: sending.done() or len(transports) >= 12)
        sending.cancel()
        assert transports[-1] is not transports[0] and sending.result().upload_offset == 0
