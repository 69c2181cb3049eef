"""One node of three sends wrong signatures, challenges or proofs, which must cost the site nothing."""

import pytest

from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.rounds import Verdict
from tests.site.test_client import run_audited_round


@pytest.mark.parametrize("pattern", [rb'"signature":"', rb'"proofs":\["'], ids=["signatures", "challenges"])
async def test_site_completes_its_audit_on_another_node(pool, nodes, create_site, pattern):
    async with create_site(rank=0) as site:
        pool.open_round()
        submission = await site.prepare_submission(await site.wait_for_round())
        nodes[site.pool.connection.node_index].reply_damage = pattern
        await site.answer_audit(submission, await site.submit(submission))
    assert len(pool.slots[1].answers) == EXCHANGE_COUNT


async def test_site_starts_and_follows_a_round_on_another_node(pool, nodes, create_site):
    nodes[0].reply_damage = rb'"signature":"'
    async with create_site(rank=0) as site:
        pool.open_round()
        assert (await site.wait_for_round()).record.round_number == 1
        pool.end_round()
        assert (await site.wait_for_outcome(1)).result.message.round_number == 1


async def test_wrong_proof_of_one_node_is_no_evidence_against_the_pool(pool, nodes, create_site):
    nodes[0].reply_damage = rb'"payload_hash":"'
    async with create_site(rank=0) as site:
        entry = await run_audited_round(pool, site)
    assert (entry.verdict, entry.error_code) == (Verdict(None), None)
    assert any(target.endswith("/proof") for target in nodes[0].targets)
