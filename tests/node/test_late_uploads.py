"""What the site and the administrator learn about an upload that the round's close interrupts."""

import re
from functools import partial

from coframe.protocol.authorization import RequestClaim, build_authorization
from coframe.protocol.errors import Reason
from coframe.protocol.rounds import RoundReport
from coframe.protocol.status import STATUS_PATH, PoolStatus
from tests.node.test_route_guards import build_header, read_status, send_head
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
        commitments = {client: build_commitment(client, record, PAYLOAD) for client in (resumed, killed)}
        for client, commitment in commitments.items():
            await client.send_commitment(commitment)
            claim = RequestClaim(client.credentials.identity.pool_id, "PUT", target, None)
            header = build_authorization(client.credentials.key, claim)
            _, writer = await send_head(pool, "PUT", target, header, PAYLOAD_SIZE)
            writer.write(PAYLOAD[:1000])
            writer.close()
            await wait_until(partial(has_upload_offset, client, 1000), 4)
        await resumed.submit_payload(commitments[resumed], PAYLOAD)

        async def list_attempts():
            return (await pool.administrator.request("GET", STATUS_PATH, PoolStatus)).pending_attempts

        await wait_until(list_attempts, 30)
        (attempt,) = await list_attempts()
        assert (attempt.participant, attempt.round_number, attempt.refusal.reason) == ("killed", 1, Reason.LATE)
        pattern = rf"with 1000 of {PAYLOAD_SIZE} bytes received: .* to ([0-9.]+) s after .* the deadline was 4 s"
        assert float(re.search(pattern, attempt.refusal.message)[1]) < 4


async def test_timeout_of_a_partial_answer_gives_the_received_bytes(tmp_path):
    async with start_api_pool(tmp_path, tls=False, challenge_timeout_ms=2000) as pool:
        (slow,) = await pool.enroll_members("slow")
        record, target, answer = await pool.open_round(), "/v1/rounds/1/answers/0", bytes(2000)
        await slow.submit_payload(build_commitment(slow, record, PAYLOAD), PAYLOAD)
        _, writer = await send_head(pool, "PUT", target, build_header(slow, "PUT", target, answer), len(answer))
        writer.write(answer[:700])
        refusal = (await pool.wait_for_outcome(slow, 1)).submission.verdict.refusal
        assert refusal.reason is Reason.AUDIT_TIMEOUT and "700 bytes of that answer had arrived" in refusal.message
