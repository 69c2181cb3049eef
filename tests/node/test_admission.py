import asyncio
import os
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace

from coframe.cli.pool.members import change_members
from coframe.node.api.admission import Admission
from coframe.node.state.ledger import Slot
from coframe.protocol.api import KeyRotation
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.challenges import get_challenge_keys, verify_challenge
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import Reason
from coframe.protocol.members import Member
from coframe.protocol.rounds import ZERO_DIGEST, Commitment, RoundReport, hash_round_secret
from coframe.protocol.signatures import SigningKey
from coframe.storage.blobs.upload_scheduler import MIN_PERMIT_BYTES, PAYLOAD_CAPACITY_BYTES, Permit, Priority
from tests.storage.blobs.test_regional_placement import build_view
from tests.support.submissions import PAYLOAD_SIZE, build_commitment, expect_refusal, start_api_pool

PAYLOAD = os.urandom(PAYLOAD_SIZE)


async def answer_challenges(site, round_number):
    return [await site.send_answer(round_number, index, b"answer %d" % index) for index in range(3)]


async def test_sender_counts_toward_the_backlog_after_it_has_passed_its_permit_on():
    counts = []

    async def receive_upload(*arguments):
        arguments[-1].release()
        counts.append(admission.count_payloads())
        raise ConnectionResetError

    runtime = SimpleNamespace(
        settings=SimpleNamespace(node_index=0), blobs=SimpleNamespace(receive_upload=receive_upload)
    )
    admission = Admission(runtime, None, SimpleNamespace(state=SimpleNamespace(round_number=1), round_age_s=0), None)
    commitment = Commitment(1, ZERO_DIGEST, 0, "site", ZERO_DIGEST, 1, ZERO_DIGEST)
    admission._slots.get_slot_for_payload = AsyncMock(
        return_value=(None, Slot(SigningKey.generate().sign_message(commitment)))
    )
    with pytest.raises(ConnectionResetError):
        await admission.save_payload("site", 1, 0, 1, SimpleNamespace(read_into=None, received_size=0))
    assert (counts, admission.count_payloads()) == ([1], 0)


@pytest.mark.parametrize("upload_offset", [0, 1])
async def test_repeated_commitment_can_move_to_another_node(upload_offset):
    blobs = SimpleNamespace(get_upload_offset=AsyncMock(return_value=upload_offset))
    runtime = SimpleNamespace(settings=SimpleNamespace(node_index=0), blobs=blobs)
    view = SimpleNamespace(state=SimpleNamespace(round_number=1), is_stalled=False)
    admission = Admission(runtime, None, view, None)
    signed = SigningKey.generate().sign_message(Commitment(1, ZERO_DIGEST, 0, "site", ZERO_DIGEST, 1, ZERO_DIGEST))
    admission._slots.pin_commitment = AsyncMock(return_value=(None, Slot(signed), False))
    for _ in range(PAYLOAD_CAPACITY_BYTES // MIN_PERMIT_BYTES):
        await Permit(admission.scheduler, Priority.NEW_PAYLOAD, 1).acquire()
    pinning = asyncio.create_task(admission.pin_commitment(signed))
    await asyncio.sleep(0)
    assert admission.scheduler.waiter_count == 1
    admission.scheduler.shed_waiters(1, min_wait_s=0)
    assert admission.scheduler.waiter_count == 0
    pinning.cancel()
    await asyncio.wait([pinning])


def create_stalling_admission(is_majority_stalled=False):
    health = SimpleNamespace(view=msgspec.structs.replace(build_view("abc"), is_majority_stalled=is_majority_stalled))
    blobs = SimpleNamespace(get_upload_offset=AsyncMock(return_value=0), peers=SimpleNamespace(health=health))
    runtime = SimpleNamespace(settings=SimpleNamespace(node_index=0, node_count=3), blobs=blobs)
    view = SimpleNamespace(state=SimpleNamespace(round_number=1), is_stalled=False, contact_age_s=3.0)
    signed = SigningKey.generate().sign_message(Commitment(1, ZERO_DIGEST, 0, "site", ZERO_DIGEST, 1, ZERO_DIGEST))
    return Admission(runtime, None, view, None), view, signed


async def test_commitment_in_progress_is_sent_elsewhere_when_the_metadata_store_stalls():
    admission, view, signed = create_stalling_admission()

    async def stall_store(*_):
        view.is_stalled = True
        await asyncio.Event().wait()

    admission._slots.pin_commitment = stall_store
    with expect_refusal(Reason.NODE_BUSY):
        await asyncio.wait_for(admission.pin_commitment(signed), 10)


async def test_commitment_waits_while_the_other_nodes_stall_too():
    admission, view, signed = create_stalling_admission(is_majority_stalled=True)
    view.is_stalled = True
    admission._slots.pin_commitment = AsyncMock(return_value=(None, Slot(signed), True))
    assert (await admission.pin_commitment(signed)).upload_offset == 0


async def test_repeated_commitment_does_not_let_a_granted_permit_be_shed():
    admission, _, signed = create_stalling_admission()
    admission._slots.pin_commitment = AsyncMock(return_value=(None, Slot(signed), False))
    for _ in range(2):
        await admission.pin_commitment(signed)
    permit = admission._take_reservation(signed.message)
    assert (permit.is_held, permit.can_move) == (True, False)


async def test_invalid_commitments_are_refused_and_change_nothing(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        site, other = await pool.enroll_members("site", "other")
        record = await pool.open_round()
        (late_site,) = await pool.enroll_members("late_site")
        for changes, reason, pattern in [
            ({"parent_revision": 3}, Reason.STALE_PARENT, "revision 3, but round 1 expects 0"),
            ({"round_record_hash": "0" * 64}, Reason.WRONG_ROUND, hash_message(record)),
            ({"round_number": 2}, Reason.WRONG_ROUND, "the newest round is 1"),
            ({"participant": "other"}, Reason.FORBIDDEN, "the caller is 'site'"),
            ({"payload_size": 1 << 40}, Reason.REQUEST_TOO_LARGE, f"expected {PAYLOAD_SIZE}"),
            ({"payload_size": 5}, Reason.MALFORMED_REQUEST, f"has 5 bytes, expected [0-9]+ to {PAYLOAD_SIZE}"),
            ({"trace_root": "root"}, Reason.MALFORMED_REQUEST, "trace_root"),
        ]:
            with expect_refusal(reason, pattern):
                await site.send_commitment(build_commitment(site, record, PAYLOAD, **changes))
        commitment = build_commitment(site, record, PAYLOAD)
        with expect_refusal(Reason.INVALID_SIGNATURE):
            await site.send_commitment(SigningKey.generate().sign_message(commitment.message))
        with expect_refusal(Reason.NOT_ON_ROSTER):
            await late_site.send_commitment(build_commitment(late_site, record, PAYLOAD))
        for client in (site, other):
            with expect_refusal(Reason.NOT_FOUND):
                await client.get_submission(1)
        assert (await site.submit_payload(commitment, PAYLOAD)).receipt is not None


async def test_invalid_uploads_are_refused_and_the_site_can_still_submit(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        (site,) = await pool.enroll_members("site")
        commitment = build_commitment(site, await pool.open_round(), PAYLOAD)
        with expect_refusal(Reason.PAYLOAD_HASH_MISMATCH):
            await site.submit_payload(commitment, bytes(PAYLOAD_SIZE))
        with expect_refusal(Reason.REQUEST_TOO_LARGE, str(PAYLOAD_SIZE)):
            await site.submit_payload(commitment, PAYLOAD + b"x")
        with expect_refusal(Reason.CONFLICT, "not saved"):
            await site.send_answer(1, 0, b"early")
        assert (await site.get_submission(1)).receipt is None
        assert (await site.submit_payload(commitment, PAYLOAD)).receipt.message.commitment_hash == hash_message(
            commitment.message
        )
        with expect_refusal(Reason.REQUEST_TOO_LARGE):
            await site.send_answer(1, 0, bytes(40 << 20))


async def test_repeated_bad_uploads_reach_the_byte_limit(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        (site,) = await pool.enroll_members("site")
        commitment = build_commitment(site, await pool.open_round(), PAYLOAD)
        for _ in range(8):
            with expect_refusal(Reason.PAYLOAD_HASH_MISMATCH):
                await site.submit_payload(commitment, bytes(PAYLOAD_SIZE))
        with expect_refusal(Reason.UPLOAD_LIMIT, str(8 * PAYLOAD_SIZE)):
            await site.submit_payload(commitment, bytes(PAYLOAD_SIZE))


def remove_signature(status):
    """Each node signs a receipt with its own key."""
    return replace(status, receipt=status.receipt.message)


async def test_no_retry_or_other_node_gives_a_second_draw(tmp_path):
    async with start_api_pool(tmp_path, node_count=3) as pool:
        (site,) = await pool.enroll_members("site")
        record = await pool.open_round()
        commitment = build_commitment(site, record, PAYLOAD)
        statuses = [await site.submit_payload(commitment, PAYLOAD)]
        with expect_refusal(Reason.CONFLICT, "0 of 3"):
            await site.send_answer(1, 1, b"out of order")
        for index in range(3):
            for node_index in range(3):
                site.connection.select_node(node_index)
                assert remove_signature(await site.submit_payload(commitment, PAYLOAD)) == remove_signature(
                    statuses[-1]
                )
                with expect_refusal(Reason.CONFLICTING_COMMITMENT):
                    await site.send_commitment(build_commitment(site, record, PAYLOAD))
                if index:
                    with expect_refusal(Reason.CONFLICTING_ANSWER):
                        await site.send_answer(1, index - 1, b"another answer")
            statuses.append(await site.send_answer(1, index, b"answer %d" % index))

        outcome = await pool.wait_for_outcome(site, 1)
        report = await pool.administrator.download_message(outcome.result.message.report, RoundReport)
        assert hash_round_secret(report.secret) == record.secret_hash
        answers = report.submissions[0].answers
        expected_seeds = [
            verify_challenge(get_challenge_keys(record), commitment.message, answers[:count], bytes.fromhex(proof))
            for count, proof in enumerate(statuses[2].challenge.proofs)
        ]
        assert [bytes.fromhex(status.challenge.seed) for status in statuses[:3]] == expected_seeds
        assert outcome.submission.verdict.refusal is not None
        assert (outcome.revision, outcome.result.message.skip.reason) == (None, Reason.BELOW_QUORUM)

        second_record = await pool.open_round()
        assert second_record.secret_hash != record.secret_hash
        assert (await site.submit_payload(commitment, PAYLOAD)).receipt.message == statuses[0].receipt.message
        with expect_refusal(Reason.CONFLICTING_COMMITMENT):
            await site.send_commitment(build_commitment(site, record, PAYLOAD))


async def test_concurrent_answers_on_different_nodes_record_exactly_one(tmp_path):
    async with start_api_pool(tmp_path, node_count=3) as pool:
        (site,) = await pool.enroll_members("site")
        await site.submit_payload(build_commitment(site, await pool.open_round(), PAYLOAD), PAYLOAD)
        clients = [await pool.create_client("site", site.credentials.key) for _ in range(3)]
        for index in range(2):
            for node_index, client in enumerate(clients):  # A client moves to another node to confirm a refusal.
                client.connection.select_node(node_index)
            requests = [client.send_answer(1, index, os.urandom(64)) for client in clients]
            replies = await asyncio.gather(*requests, return_exceptions=True)
            assert [getattr(reply, "reason", None) for reply in replies].count(Reason.CONFLICTING_ANSWER) == 2


async def test_blobs_of_an_open_round_are_unreadable(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        site, other = await pool.enroll_members("site", "other")
        record = await pool.open_round()
        for client in (site, other):
            await client.submit_payload(build_commitment(client, record, PAYLOAD), PAYLOAD)
        blob = describe_blob(BlobKind.SUBMISSION, 1, PAYLOAD)
        with expect_refusal(Reason.FORBIDDEN, "until it has ended"):
            await other.download_blob(blob)
        for client in (site, other):
            await answer_challenges(client, 1)
        await pool.wait_for_outcome(site, 1)
        assert await other.download_blob(blob) == PAYLOAD


@pytest.mark.parametrize("node_count", [1, 3])
async def test_late_and_silent_sites_get_their_own_reasons(tmp_path, node_count):
    async with start_api_pool(tmp_path, node_count, deadline_ms=6000, challenge_timeout_ms=500) as pool:
        late, silent, _offline = await pool.enroll_members("late", "silent", "offline")
        record = await pool.open_round()
        late_commitment = build_commitment(late, record, PAYLOAD)
        await late.send_commitment(late_commitment)
        await silent.submit_payload(build_commitment(silent, record, PAYLOAD), PAYLOAD)
        outcome = await pool.wait_for_outcome(silent, 1)
        assert outcome.submission.verdict.refusal.reason == Reason.AUDIT_TIMEOUT
        assert (await silent.send_answer(1, 0, b"too late")).challenge is None
        with expect_refusal(Reason.LATE, r"arrived at .* UTC, [0-9.]+ s after round 1 opened.*deadline was 6 s"):
            await late.submit_payload(late_commitment, PAYLOAD)
        await pool.open_round()
        with expect_refusal(Reason.LATE, "round 1 closed .* s after round 1 opened.*deadline was 6 s"):
            await late.submit_payload(late_commitment, PAYLOAD)
        assert (await late.get_outcome(1)).submission is None


@pytest.mark.slow
async def test_only_an_administrators_key_change_excuses_an_unanswered_audit(tmp_path):
    async with start_api_pool(tmp_path, challenge_timeout_ms=5000) as pool:
        sites = revoked, reissued, rotating = await pool.enroll_members("revoked", "reissued", "rotating")
        record = await pool.open_round()
        for site in sites:
            await site.submit_payload(build_commitment(site, record, PAYLOAD), PAYLOAD)
        await change_members(pool.administrator, "POST", "/v1/admin/revocations", [revoked.credentials.name])
        await pool.enroll_members(reissued.credentials.name)
        key = SigningKey.generate()
        rotation = key.sign_message(KeyRotation(record.pool, "rotating", key.public_key))
        await rotating.request("POST", "/v1/member/key", Member, rotation)
        outcome = await pool.wait_for_outcome(pool.administrator, 1)
        report = await pool.administrator.download_message(outcome.result.message.report, RoundReport)
        assert {item.participant: item.verdict.refusal.reason for item in report.submissions} == {
            "revoked": Reason.KEY_WITHDRAWN,
            "reissued": Reason.KEY_WITHDRAWN,
            "rotating": Reason.AUDIT_TIMEOUT,
        }
        assert list(report.standings) == ["rotating"]


async def test_second_abandoned_audit_suspends_the_site(tmp_path):
    async with start_api_pool(tmp_path, challenge_timeout_ms=100) as pool:
        (site,) = await pool.enroll_members("site")
        for round_number in (1, 2):
            await site.submit_payload(build_commitment(site, await pool.open_round(), PAYLOAD), PAYLOAD)
            await pool.wait_for_outcome(site, round_number)
        with expect_refusal(Reason.SUSPENDED, "through round 6"):
            await site.send_commitment(build_commitment(site, await pool.open_round(), PAYLOAD))
