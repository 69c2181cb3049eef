"""Stalled connections, refused attempts and the administrator's abort."""

import asyncio
import os
from contextlib import asynccontextmanager, closing, suppress

from msgspec.structs import replace

from coframe.admin.pool_directory import ADMIN_DIRECTORY_NAME
from coframe.cli.pool.settings import abort_round
from coframe.client.credentials import Credentials
from coframe.client.transport import PoolClient
from coframe.protocol.errors import Reason
from coframe.protocol.rounds import RoundReport
from coframe.replay.verification import replay_pool
from tests.support.submissions import PAYLOAD_SIZE, build_commitment, expect_refusal, start_api_pool

PAYLOAD = os.urandom(PAYLOAD_SIZE)


@asynccontextmanager
async def serve_stalling_proxy(address, pattern):
    """Yield a proxy's URL. The first connection that carries ``pattern`` then carries no more, and stays open."""
    has_stalled, is_closed = asyncio.Event(), asyncio.Event()

    async def copy_bytes(source, destination):
        with closing(destination), suppress(OSError):
            while chunk := await source.read(1 << 12):
                destination.write(chunk)
                await destination.drain()
                if pattern in chunk and not has_stalled.is_set():
                    has_stalled.set()
                    await is_closed.wait()

    async def relay_connection(reader, writer):
        node_reader, node_writer = await asyncio.open_connection(address.host, address.api_port)
        await asyncio.gather(copy_bytes(reader, node_writer), copy_bytes(node_reader, writer))

    with closing(await asyncio.start_server(relay_connection, "127.0.0.1", 0)) as server:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        is_closed.set()
    assert has_stalled.is_set()


async def test_stalled_connection_does_not_cost_a_site_its_audit(tmp_path):
    async with (
        start_api_pool(tmp_path, tls=False, challenge_timeout_ms=16_000) as pool,
        serve_stalling_proxy(pool.cluster.settings.address, b"/answers/0") as url,
    ):
        (site,) = await pool.enroll_members("site")
        commitment = build_commitment(site, await pool.open_round(), PAYLOAD)
        credentials = Credentials(replace(site.credentials.identity, node_urls=(url,)), "site", site.credentials.key)
        async with PoolClient(credentials) as client:
            await client.submit_payload(commitment, PAYLOAD)
            status = await client.send_answer(1, 0, bytes(20_000))
    assert (status.verdict, status.challenge.exchange_index) == (None, 1)


async def test_abort_ends_the_round_with_every_receipt_and_no_offense(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        (site,) = await pool.enroll_members("site")
        await site.submit_payload(build_commitment(site, await pool.open_round(), PAYLOAD), PAYLOAD)
        with expect_refusal(Reason.FORBIDDEN):
            await site.request("POST", "/v1/admin/rounds/1/abort", object)
        await asyncio.to_thread(abort_round, tmp_path / "pool" / ADMIN_DIRECTORY_NAME)
        result = (await pool.wait_for_outcome(site, 1)).result.message
        report = await pool.administrator.download_message(result.report, RoundReport)
        assert (result.skip.reason, result.head_revision, report.standings) == (Reason.ROUND_ABORTED, 0, {})
        assert [item.verdict.refusal.reason for item in report.submissions] == [Reason.ROUND_ABORTED]
        await replay_pool(pool.administrator)
        assert (await pool.open_round()).round_number == 2


async def test_reports_list_the_attempts_that_got_no_receipt(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        stale, late, corrected = await pool.enroll_members("stale", "late", "corrected")

        async def end_round(number):
            await pool.administrator.request("POST", f"/v1/admin/rounds/{number}/abort", object)
            result = (await pool.wait_for_outcome(stale, number)).result.message
            report = await pool.administrator.download_message(result.report, RoundReport)
            return [(item.participant, item.round_number, item.refusal.reason) for item in report.refused_attempts]

        record = await pool.open_round()
        for parent_revision, site in enumerate([stale] * 20 + [corrected], 1):
            with expect_refusal(Reason.STALE_PARENT):
                await site.send_commitment(build_commitment(site, record, PAYLOAD, parent_revision=parent_revision))
        await corrected.submit_payload(build_commitment(corrected, record, PAYLOAD), PAYLOAD)
        assert await end_round(1) == [("stale", 1, Reason.STALE_PARENT)]
        with expect_refusal(Reason.LATE):
            await late.send_commitment(build_commitment(late, record, PAYLOAD))
        await pool.open_round()
        assert await end_round(2) == [("late", 1, Reason.LATE)]


async def test_controller_does_not_end_a_round_that_an_abort_has_closed(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        (site,) = await pool.enroll_members("site")
        for number in range(1, 11):
            await pool.open_round()
            await asyncio.sleep(0.3)  # The core worker has then loaded the round, and competes.
            await pool.administrator.request("POST", f"/v1/admin/rounds/{number}/abort", object)
            assert (await pool.wait_for_outcome(site, number)).result.message.skip.reason == Reason.ROUND_ABORTED
