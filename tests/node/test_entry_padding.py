"""The largest content of each kind of log entry fits its block, so that a site learns nothing from the size."""

import random

import pytest

from coframe.node.recovery.entry_content import attribute_entries
from coframe.node.recovery.event_records import attribute_approval
from coframe.node.state.change_records import REQUEST_HASH_KEY, attach_proposal, authorize_writes
from coframe.node.state.ledger import Ledger, RoundCarryover, RoundState
from coframe.node.state.membership import Membership
from coframe.protocol.administration import APPROVALS_PATH, MEMBERS_PATH
from coframe.protocol.approvals import Proposal, describe_member_changes
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.members import Member, Role, Standing
from coframe.protocol.nodes import NODE_COUNTS
from coframe.protocol.rounds import ReportSummary, Revision, RoundRecord, RoundResult
from coframe.protocol.signatures import Signer, SigningKey, merge_signatures
from coframe.protocol.standings import update_standings_with_late_audits
from tests.node import test_log_entries
from tests.node.test_log_entries import POOL_ID, read_segment
from tests.protocol.test_standings import create_submission

create_store, store, ledger = test_log_entries.create_store, test_log_entries.store, test_log_entries.ledger


@pytest.fixture
def generator() -> random.Random:
    return random.Random(1)


def draw_digest(generator: random.Random) -> str:
    return generator.randbytes(32).hex()


def draw_name(generator: random.Random) -> str:
    """It has the largest length, and the most entropy for each character."""
    return "".join(chr(generator.randrange(0x20000, 0x2A000)) for _ in range(128))


async def list_entry_sizes(ledger: Ledger) -> list[int]:
    return [len(entry.ciphertext) for entry in (await read_segment(ledger)).entries[1:]]


@pytest.mark.parametrize("stores_requests", [False, True])
async def test_approved_reissue_with_the_longest_names_looks_like_any_change_of_a_member(
    store, ledger, generator, stores_requests
):
    async def sign_request(path: str, message: object) -> SignedRequest:
        query = f"previous={draw_digest(generator)}&request={draw_digest(generator)[:32]}"
        target, key = f"{path}?{query}&after={await ledger.get_request_hash()}", SigningKey(generator.randbytes(32))
        return SignedRequest.sign(key, POOL_ID, "PUT", target, encode_message(message))

    name, membership = draw_name(generator), Membership(ledger)
    previous, member = (
        Member(name, role, draw_digest(generator), draw_digest(generator), organization=draw_name(generator))
        for role in (Role.SITE, Role.AUDITOR)
    )
    if stores_requests:
        await store.transact({}, {REQUEST_HASH_KEY: draw_digest(generator).encode()})
    await membership.put_members([Member("a")])
    await membership.put_members([previous])
    changes, request = ((previous, member),), await sign_request(MEMBERS_PATH, [member])
    proposer = draw_name(generator)
    proposal = Proposal(proposer, request.public_key, 1, describe_member_changes(changes), changes, request=request)
    with (
        authorize_writes(await sign_request(APPROVALS_PATH, proposal.proposal_id)),
        attach_proposal(proposal),
        attribute_entries(proposer),
        attribute_approval(draw_name(generator)),
    ):
        await membership.apply_changes(changes)
    assert len(set(sizes := await list_entry_sizes(ledger))) == 1, sizes


@pytest.mark.parametrize("is_timeout", [False, True])
@pytest.mark.parametrize(("site_count", "offender_count"), [(6, 6), (40, 20), (400, 200)])
async def test_outcome_with_the_signatures_of_all_nodes_does_not_show_the_offenders(
    ledger, generator, site_count, offender_count, is_timeout
):
    def draw_blob() -> BlobRef:
        return BlobRef(BlobKind.RECORD, generator.randrange(9000), draw_digest(generator), generator.randrange(1 << 30))

    def sign_message(message, signer_count: int):
        return merge_signatures([signer.sign_message(message) for signer in signers[:signer_count]])

    signers = [Signer(SigningKey(generator.randbytes(32))) for _ in range(max(NODE_COUNTS))]
    names = [f"site-{generator.randbytes(4).hex()}" for _ in range(offender_count)]
    standings = {name: Standing(1, 0, (number := generator.randrange(9000)), number + 4) for name in names}
    if is_timeout:  # Each offender also has a timeout in this round.
        submissions = [create_submission(name, Reason.AUDIT_TIMEOUT) for name in names]
        standings = update_standings_with_late_audits(standings, 9000, submissions)
    history = GateHistory(
        {name: generator.randrange(1, 1 << 16) for name in names}, stale_episodes=draw_digest(generator)
    )
    urls = tuple(f"https://{draw_digest(generator)[:24]}.example.com:7400" for _ in signers)
    for number, carryover in enumerate((RoundCarryover(), RoundCarryover(2, standings, history)), 1):
        previous, digests = await ledger.get_state(), [draw_digest(generator) for _ in range(10)]
        record = RoundRecord(
            POOL_ID, number, number - 1, digests[0], 0, draw_blob(), 0, draw_blob(), draw_blob(), draw_blob(),
            site_count // 2, 1, digests[1], 5, urls, previous_update=draw_blob(), shares_hash=digests[2],
            challenge_key=digests[3], anchor_hash=digests[4], changes=draw_blob(), previous_report_hash=digests[5],
            region_keys=tuple(draw_digest(generator) for _ in signers),
        )  # fmt: skip
        opened = RoundState("open", previous.head, record, digests[6], result=previous.result)
        opened = opened.with_signatures([sign_message(record, 2)])
        assert await ledger.open_round(previous, opened, await ledger.get_settings(), None)
        revision = Revision(number, digests[0], number, record.config, digests[7], 0, draw_blob(), draw_blob(), 5)
        summary = ReportSummary(digests[8], site_count, site_count)
        result = RoundResult(number, draw_blob(), number, digests[9], None, 5, summary)
        signed = [sign_message(item, len(signers)) for item in (result, revision, carryover.build_claim(result.report))]
        assert await ledger.end_round(opened, result, revision, carryover, signed)
    _, first_size, _, second_size = await list_entry_sizes(ledger)
    assert first_size == second_size
