"""Audit answers on a link whose connections each carry less than one answer."""

import asyncio
import random
from contextlib import asynccontextmanager, closing, suppress

import pytest
from msgspec.structs import replace

from coframe.client.credentials import Credentials
from coframe.client.requests import Request
from coframe.client.transport import ClientOptions, PoolClient
from coframe.protocol.authorization import RequestClaim, build_authorization
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import Reason
from coframe.protocol.rounds import RoundReport
from tests.node.api_pool import PAYLOAD_SIZE, build_commitment, expect_refusal, start_api_pool

PAYLOAD, ANSWER = (random.Random(0).randbytes(size) for size in (PAYLOAD_SIZE, 100_000))
CONNECTION_BYTE_LIMIT = 40_000
TARGET = "/v1/rounds/1/answers/2"


@asynccontextmanager
async def serve_cutting_proxy(address, wait_before_cut):
    """Yield a proxy's URL. It closes each connection after ``CONNECTION_BYTE_LIMIT`` bytes from the client."""

    async def copy_bytes(source, destination, is_request):
        with closing(destination), suppress(OSError):
            size = 0
            while chunk := await source.read(1 << 12):
                destination.write(chunk)
                await destination.drain()
                if is_request and (size := size + len(chunk)) >= CONNECTION_BYTE_LIMIT and await wait_before_cut():
                    break

    async def relay_connection(reader, writer):
        node_reader, node_writer = await asyncio.open_connection(address.host, address.api_port)
        await asyncio.gather(copy_bytes(reader, node_writer, True), copy_bytes(node_reader, writer, False))

    with closing(await asyncio.start_server(relay_connection, "127.0.0.1", 0)) as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


async def reach_last_challenge(pool):
    (site,) = await pool.enroll_members("site")
    await site.submit_payload(build_commitment(site, await pool.open_round(), PAYLOAD), PAYLOAD)
    for index in range(2):
        await site.send_answer(1, index, b"answer")
    return site


@pytest.mark.parametrize("ignores_offset", [False, True])
async def test_answer_resumes_after_each_cut(tmp_path, ignores_offset):
    """With ``ignores_offset``, resumed requests arrive as at an earlier release, and the cuts then end."""
    offsets, has_ignored_offset = [], False

    async def wait_before_cut():
        if has_ignored_offset:
            return False
        while offsets:  # The first request is not resumable.
            status = await site.request("GET", "/v1/rounds/1/submission?answer_offset=1", dict)
            if status["answer_offset"] > offsets[-1]:
                break
            await asyncio.sleep(0.1)
        return True

    async def rewrite_request(request, handler):
        nonlocal has_ignored_offset
        if "offset" in request.url.query:
            offsets.append(int(request.url.query["offset"]))
            if ignores_offset and offsets[-1]:
                has_ignored_offset = True
                claim = RequestClaim(credentials.identity.pool_id, "PUT", TARGET, hash_bytes(ANSWER))
                request.url = request.url.with_query(None)
                request.headers["Authorization"] = build_authorization(credentials.key, claim)
        return await handler(request)

    async with (
        start_api_pool(tmp_path, tls=False, challenge_timeout_ms=120_000) as pool,
        serve_cutting_proxy(pool.cluster.settings.address, wait_before_cut) as url,
    ):
        site = await reach_last_challenge(pool)
        credentials = Credentials(replace(site.credentials.identity, node_urls=(url,)), "site", site.credentials.key)
        async with PoolClient(credentials, ClientOptions(90, middlewares=[rewrite_request])) as client:
            await client.send_answer(1, 2, ANSWER)
        outcome = await pool.wait_for_outcome(site, 1)
        report = await pool.administrator.download_message(outcome.result.message.report, RoundReport)
        assert await pool.administrator.download_blob(report.submissions[0].answers[2]) == ANSWER
    assert offsets[0] == 0 < offsets[-1]
    assert has_ignored_offset == ignores_offset


async def test_offset_is_checked_against_the_stored_bytes_and_the_size_limit(tmp_path):
    async with start_api_pool(tmp_path, tls=False, challenge_timeout_ms=120_000) as pool:
        site = await reach_last_challenge(pool)
        async with PoolClient(site.credentials, ClientOptions(0)) as client:
            for offset, reason in ((10, Reason.OFFSET_MISMATCH), (1 << 40, Reason.REQUEST_TOO_LARGE)):
                request = Request("PUT", f"{TARGET}?offset={offset}", dict, body=b"rest", body_hash=hash_bytes(ANSWER))
                with expect_refusal(reason):
                    await client._send_request(request)
