"""A site that is several revisions behind downloads their updates, if those are smaller than the model."""

import numpy as np
import pytest
from msgspec.structs import replace

from coframe.site.update_chain import find_update_chain
from tests.site.test_client import count_model_downloads, run_audited_round


def find_chain_numbers(pool, held_number, target_number):
    held, target = pool.revisions[held_number].weights, pool.revisions[target_number].weights
    return [revision.number for revision in find_update_chain(pool.revisions, None, held.digest, target)]


def test_chain_is_used_exactly_while_it_is_smaller_than_the_model(pool):
    pool.publish_revisions(30)
    totals = np.cumsum([revision.update.size for revision in pool.revisions[1:]])
    max_count = int(np.sum(totals < pool.revisions[0].weights.size))
    assert 3 <= max_count < 30
    assert find_chain_numbers(pool, 0, max_count) == list(range(1, max_count + 1))
    assert find_chain_numbers(pool, 0, max_count + 1) == []


def test_chain_follows_the_base_revisions_across_a_revert(pool):
    pool.publish_revisions(3)
    pool.open_round(base_revision=1)
    pool.end_round()
    pool.publish_revisions(1)
    assert find_chain_numbers(pool, 0, 5) == [1, 4, 5]
    assert find_chain_numbers(pool, 3, 5) == []
    assert find_chain_numbers(pool, 3, 1) == []


@pytest.mark.parametrize("missing_revision", [None, 3])
async def test_returning_site_downloads_the_updates_that_it_missed(pool, nodes, create_site, missing_revision):
    async with create_site() as site:
        await run_audited_round(pool, site)
    pool.publish_revisions(3)
    if missing_revision is not None:
        del pool.blobs[pool.revisions[missing_revision].update.digest]
    async with create_site() as site:
        assert (await run_audited_round(pool, site)).revision == 5
        assert np.array_equal(site.weights.get_weights(), pool.get_weights(5))
    assert count_model_downloads(pool, nodes) == (1 if missing_revision is None else 2)
    pool.verify_audit(5)


async def test_site_skips_the_round_whose_deadline_passed_during_its_download(pool, nodes, create_site, monkeypatch):
    async with create_site() as site:
        download_weights, get_round = site.weights.download_weights, site.pool.get_round

        async def get_expiring_round(*arguments):
            return replace(await get_round(*arguments), remaining_ms=0)

        async def download_during_two_rounds(*arguments):
            await download_weights(*arguments)
            pool.end_round()
            pool.publish_revisions(1)
            pool.open_round()

        monkeypatch.setattr(site.pool, "get_round", get_expiring_round)
        monkeypatch.setattr(site.weights, "download_weights", download_during_two_rounds)
        pool.open_round()
        current = await site.wait_for_round()
        assert (current.record.round_number, current.is_open) == (3, True)
        assert np.array_equal(site.weights.get_weights(), pool.get_weights(2))
    assert count_model_downloads(pool, nodes) == 1
