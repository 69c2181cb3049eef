"""A site that has no memory of its audit, against a pool that wants a second challenge answered."""

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.audit.disclosure import DisclosureError
from coframe.protocol.audit_policy import EXCHANGE_COUNT


@pytest.fixture
async def site(pool, create_site):
    """Its audit of round 1 is complete."""
    pool.open_round()
    async with create_site() as site:
        submission = await site.prepare_submission(await site.wait_for_round())
        await site.answer_audit(submission, await site.submit(submission))
        yield site


async def test_each_answer_is_repeated_in_any_order(pool, site):
    submission = await site.load_submission()
    for index in (2, 0, 1):
        assert submission.compute_answer(pool.build_challenge(1, index)) == pool.slots[1].answers[index]


async def test_seed_comes_from_the_proof(pool, site):
    challenge = replace(pool.build_challenge(1, 0), seed="7" * 64)
    assert (await site.load_submission()).compute_answer(challenge) == pool.slots[1].answers[0]


@pytest.mark.parametrize("exchange_index", range(1, EXCHANGE_COUNT))
async def test_valid_proof_for_another_earlier_answer_is_refused(pool, site, exchange_index):
    pool.slots[1].answers[exchange_index - 1] += b"x"
    with pytest.raises(DisclosureError, match=f"challenge {exchange_index} is not the one"):
        (await site.load_submission()).compute_answer(pool.build_challenge(1, exchange_index))


async def test_valid_proof_for_another_commitment_is_refused(pool, site):
    slot = pool.slots[1]
    slot.commitment = replace(slot.commitment, message=replace(slot.commitment.message, trace_root="7" * 64))
    with pytest.raises(DisclosureError, match="challenge 0 is not the one"):
        (await site.load_submission()).compute_answer(pool.build_challenge(1, 0))


@pytest.mark.parametrize(("exchange_index", "proof_count"), [(0, 0), (0, 2), (2, 1), (3, 4)])
async def test_wrong_count_of_proofs_is_refused(pool, site, exchange_index, proof_count):
    challenge = pool.build_challenge(1, 2)
    challenge = replace(challenge, exchange_index=exchange_index, proofs=(challenge.proofs * 2)[:proof_count])
    with pytest.raises(DisclosureError, match=f"has {proof_count} proofs"):
        (await site.load_submission()).compute_answer(challenge)


async def test_round_without_a_challenge_key_gets_no_commitment(pool, create_site):
    pool.records[-1] = replace(pool.open_round(), challenge_key=UNSET)
    async with create_site() as site:
        with pytest.raises(DisclosureError, match="no challenge_key"):
            await site.prepare_submission(await site.wait_for_round())


@pytest.mark.parametrize("proof_index", range(EXCHANGE_COUNT - 1))
async def test_invalid_proof_of_an_answered_exchange_is_refused(pool, site, proof_index):
    """With region keys the last answer contains every proof, and an invalid one is ``audit_failed``."""
    submission, challenge = await site.load_submission(), pool.build_challenge(1, EXCHANGE_COUNT - 1)
    submission.compute_answer(pool.build_challenge(1, EXCHANGE_COUNT - 2))
    proofs = list(challenge.proofs)
    proofs[proof_index] = proofs[-1]
    with pytest.raises(DisclosureError, match=f"challenge {proof_index} is not the one"):
        submission.compute_answer(replace(challenge, proofs=tuple(proofs)))
    assert submission.compute_answer(challenge) == pool.slots[1].answers[-1]
