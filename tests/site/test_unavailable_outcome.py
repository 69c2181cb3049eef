"""A site that returns to a round whose report the nodes have evicted to an unreachable archive."""

import asyncio

import pytest

from coframe.client import connection
from coframe.protocol.errors import UnavailableError
from coframe.site.evidence import Violation
from coframe.site.state import UNCHECKED_CODE, read_history, read_state
from tests.site.mock_pool import wait_until
from tests.site.test_client import run_audited_round


@pytest.fixture
def evicted_rounds(nodes, monkeypatch) -> set[str]:
    monkeypatch.setattr(connection, "LASTING_FAILURE_S", 0.0, raising=False)
    round_numbers = {"1"}

    async def refuse_outcome(point, request):
        if point == "outcome" and request.match_info["round"] in round_numbers:
            raise UnavailableError("the archive does not answer")

    for node in nodes:
        node.on_point = refuse_outcome
    return round_numbers


async def submit_and_stop(pool, create_site, is_dropped=False) -> None:
    async with create_site() as site:
        pool.open_round()
        submission = await site.prepare_submission(await site.wait_for_round())
        await site.answer_audit(submission, await site.submit(submission))
    pool.end_round(omit_submission=is_dropped)
    pool.open_round()


@pytest.mark.parametrize("is_dropped", [False, True])
async def test_site_takes_part_again_and_checks_the_round_later(
    pool, create_site, evicted_rounds, tmp_path, is_dropped
):
    await submit_and_stop(pool, create_site, is_dropped)
    pool.end_round()
    pool.open_round()
    pool.end_round()
    async with create_site() as site:
        entry = await asyncio.wait_for(site.run_round(), 30)
        assert (entry.round_number, entry.error_code) == (1, UNCHECKED_CODE)
        await site.wait_for_round()
        assert (await run_audited_round(pool, site)).verdict.refusal is None
    assert [pending.receipt for pending in read_state(tmp_path).unchecked] == [entry.receipt]
    evicted_rounds.clear()
    async with create_site() as site:
        await run_audited_round(pool, site)
        await wait_until(lambda: not read_state(tmp_path).unchecked)
    first, *others = read_history(tmp_path).entries
    assert [other.round_number for other in others] == [4, 5]
    assert (first.error_code, first.verdict is None) == (
        (Violation.DROPPED_DELTA, True) if is_dropped else (None, False)
    )


async def test_site_waits_for_the_outcome_of_the_newest_ended_round(pool, nodes, create_site, evicted_rounds):
    await submit_and_stop(pool, create_site)
    async with create_site() as site:
        running = asyncio.create_task(site.run_round())
        await wait_until(lambda: sum("/1/outcome" in target for node in nodes for target in node.targets) > 5)
        evicted_rounds.clear()
        assert (await running).verdict is not None


def refuse_weights(nodes, digest: str) -> None:
    async def refuse_download(point, request):
        if point == "request" and request.match_info.get("digest") == digest:
            raise UnavailableError("the archive does not answer")

    for node in nodes:
        node.on_point = refuse_download


def count_downloads(nodes, digest: str) -> int:
    return sum(digest in target for node in nodes for target in node.targets)


async def test_site_leaves_a_round_whose_base_weights_are_unavailable(pool, nodes, create_site, evicted_rounds):
    digest = pool.open_round().base_weights.digest
    refuse_weights(nodes, digest)
    async with create_site() as site:
        waiting = asyncio.create_task(site.wait_for_round())
        await wait_until(lambda: count_downloads(nodes, digest) > 5)
        assert not waiting.done()
        pool.end_round()
        record = pool.open_round()
        assert (await asyncio.wait_for(waiting, 30)).record == record
        assert site.weights.digest == record.base_weights.digest


async def test_site_stops_restoring_old_weights_that_are_unavailable(pool, nodes, create_site, evicted_rounds):
    pool.publish_revisions(1)
    pool.open_round()
    async with create_site() as site:
        await site.wait_for_round()
        refuse_weights(nodes, (weights := pool.revisions[0].weights).digest)
        restoring = asyncio.create_task(site.restore_weights(weights))
        await wait_until(lambda: count_downloads(nodes, weights.digest) > 5)
        assert not restoring.done()
        pool.end_round()
        pool.open_round()
        with pytest.raises(UnavailableError, match=weights.digest):
            await asyncio.wait_for(restoring, 30)
