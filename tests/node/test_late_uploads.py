"""What the site and the administrator learn about an upload that the round's close interrupts."""

import re
from functools import partial

from coframe.protocol.authorization import RequestClaim, build_authorization
from coframe.protocol.errors import Reason
from coframe.protocol.rounds import RoundReport
from coframe.protocol.status import STATUS_PATH, PoolStatus
from tests.node.test_route_guards import read_status, send_head
from tests.support.submissions import PAYLOAD_SIZE, build_commitment, expect_refusal, start_api_pool
from tests.support.waiting import wait_until

PAYLOAD = bytes(PAYLOAD_SIZE)


async def has_upload_offset(client, offset):
    return (await client.get_submission(1)).upload_offset == offset


async def test_interrupted_upload_is_refused_with_its_progress_and_an_abandoned_one_is_listed(tmp_path):
    async with start_api_pool(tmp_path, tls=False, deadline_ms=6000, extension_ms=2000) as pool:
        slow, gone = await pool.enroll_members("slow", "gone")
        record, target = await pool.open_round(), "/v1/rounds/1/payload"
        commitment = build_commitment(slow, record, PAYLOAD)
        await gone.send_commitment(build_commitment(gone, record, PAYLOAD))
        await slow.send_commitment(commitment)
        claim = RequestClaim(slow.credentials.identity.pool_id, "PUT", target, None)
        header = build_authorization(slow.credentials.key, claim)
        reader, writer = await send_head(pool, "PUT", target, header, PAYLOAD_SIZE)
        writer.write(PAYLOAD[:1000])
        assert await read_status(reader) == 409
        result = (await pool.wait_for_outcome(slow, 1)).result.message

        await pool.open_round()
        with expect_refusal(Reason.LATE, f"with 1000 of {PAYLOAD_SIZE} bytes received"):
            await slow.submit_payload(commitment, PAYLOAD)
        (attempt,) = (await pool.administrator.request("GET", STATUS_PATH, PoolStatus)).pending_attempts
        pattern = r"from ([0-9.]+) s to ([0-9.]+) s after the round opened, and the deadline was 6 s, or up to 8 s"
        start_s, end_s = map(float, re.search(pattern, attempt.refusal.message).groups())
        assert start_s < end_s and end_s > 7.5

        report = await pool.administrator.download_message(result.report, RoundReport)
        reasons = {item.participant: (item.round_number, item.refusal.reason) for item in report.refused_attempts}
        assert reasons == {"gone": (1, Reason.LATE), "slow": (1, Reason.LATE)}
        with expect_refusal(Reason.LATE, "UTC, when round 2 had already opened, and the deadline was 6 s"):
            await gone.send_commitment(build_commitment(gone, record, PAYLOAD))


async def test_upload_of_a_killed_site_is_refused_with_its_progress_unless_it_was_resumed(tmp_path):
    async with start_api_pool(tmp_path, tls=False, deadline_ms=4000, extension_ms=0) as pool:
        resumed, killed = await pool.enroll_members("resumed", "killed")
        record, target = await pool.open_round(), "/v1/rounds/1/payload"
        for client in (resumed, killed):
            await client.send_commitment(build_commitment(client, record, PAYLOAD))
            claim = RequestClaim(client.credentials.identity.pool_id, "PUT", target, None)
            header = build_authorization(client.credentials.key, claim)
            _, writer = await send_head(pool, "PUT", target, header, PAYLOAD_SIZE)
            writer.write(PAYLOAD[:1000])
            writer.close()
            await wait_until(partial(has_upload_offset, client, 1000), 4)
        await resumed.submit_payload(build_commitment(resumed, record, PAYLOAD), PAYLOAD)

        async def list_attempts():
            return (await pool.administrator.request("GET", STATUS_PATH, PoolStatus)).pending_attempts

        await wait_until(list_attempts, 30)
        (attempt,) = await list_attempts()
        assert (attempt.participant, attempt.round_number, attempt.refusal.reason) == ("killed", 1, Reason.LATE)
        pattern = rf"with 1000 of {PAYLOAD_SIZE} bytes received: .* to ([0-9.]+) s after .* the deadline was 4 s"
        assert float(re.search(pattern, attempt.refusal.message)[1]) < 4
