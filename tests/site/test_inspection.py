"""``site disclosure`` and ``site join`` predict what ``site run`` does in the next round."""

import json
import shutil

import pytest
from msgspec.structs import replace

from coframe.cli.site.inputs import match_pool_inputs
from coframe.client.pool_cache import PoolCache
from coframe.client.transport import PoolClient
from coframe.datasets import open_logs
from coframe.formats import get_round_format
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.manifest import Manifest
from tests.site.test_commands import run_command


@pytest.mark.parametrize("is_round_open", [False, True])
async def test_sample_has_the_settings_of_the_open_or_next_round(pool, site_directory, tmp_path, is_round_open):
    pool.publish_revisions(1)
    if is_round_open:
        pool.open_round()
    pool.next_config = replace(pool.config, recipe=replace(pool.config.recipe, delta_encoding="exact"))
    await run_command("site", "disclosure", "-d", site_directory, "--output-directory", tmp_path / "sample")
    exact_size = get_round_format(pool.config.version).get_payload_size(pool.next_config)
    assert ((tmp_path / "sample" / "payload.bin").stat().st_size == exact_size) != is_round_open


async def test_next_configuration_replaces_one_that_a_restore_has_lost(pool, credentials):
    del pool.blobs[pool.open_round().config.digest]
    pool.next_config = replace(pool.config, rounds=replace(pool.config.rounds, quorum=2))
    async with PoolClient(credentials) as client:
        assert await PoolCache().get_current_config(client) == (pool.next_config, pool.records[-1])


@pytest.mark.parametrize(("required_share", "is_declined"), [(0.8, False), (1.5, True)])
async def test_copies_of_a_recording_count_once(
    pool, credentials, site_directory, logs_path, tmp_path, capsys, required_share, is_declined
):
    (data := tmp_path / "logs").mkdir()
    for index in range(3):
        shutil.copyfile(logs_path, data / f"{index}.hdf5")
    minimum = int(required_share * open_logs(logs_path).transition_count)
    (site_directory / "site.toml").write_text(f'data = "{data}"\n[disclosure]\nmin_transition_count = {minimum}\n')
    async with PoolClient(credentials) as client:
        await match_pool_inputs(
            client, pool.config, open_logs(data), Manifest(), DisclosurePolicy(min_transition_count=minimum)
        )
    warnings = capsys.readouterr().err
    report = json.loads(await run_command("site", "disclosure", "-d", site_directory, "--json"))
    assert ["too small" in text for text in (warnings, report["exceeded_limit"] or "")] == [is_declined] * 2
