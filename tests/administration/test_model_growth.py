"""``pool grow-model`` on a running pool."""

import dataclasses
import json

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.formats.growth import grow_config
from coframe.model.world_model import WorldModel
from coframe.protocol.error_reports import ERROR_REPORT_PATH, ErrorReport, HeldOutScore
from coframe.protocol.errors import CoframeError, RefusalError
from coframe.protocol.pool_config import PoolConfig
from coframe.simulation.warehouse import generate_raw_episodes
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.model_limits import collect_model_limits
from coframe.site.settings import SiteSettings
from tests.support.blocking_pool import start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import create_definition

RAW = generate_raw_episodes(99, 256)
SITE_NAMES = ("east", "north", "south", "west")


def read_config(pool):
    async def download_config(client):
        return await client.download_message((await client.get_settings()).config, PoolConfig)

    return pool.call_api(download_config)


def report_limits(pool, name, settings):
    credentials = pool.sites[name].pool.credentials
    sender = credentials.identity.pool_id, name, credentials.key.public_key
    report = ErrorReport(*sender, (HeldOutScore(0, 1, 1, 1, 1),), limits=collect_model_limits(settings))
    signed = credentials.key.sign_message(report)
    pool.call_api(lambda client: client.request("PUT", ERROR_REPORT_PATH, object, signed), credentials)


def measure_ratio(path):
    model = WorldModel.load(path)
    features = model.compute_features(RAW.frames)
    latents, changes = model.encode_features(features[:, :-1]), np.diff(features, axis=1)
    predicted = model.decode_latents(model.predict_step(latents, RAW.actions)) - model.decode_latents(latents)
    return np.square(predicted - changes).sum() / np.square(changes).sum()


def test_grown_pool_keeps_its_ratios_learns_and_replays(tmp_path):
    with start_pool(tmp_path / "pool", create_definition(local_steps=100, quorum=3)) as pool:
        for name in SITE_NAMES:
            pool.add_site(name)
            site = pool.sites[name]
            site.options = dataclasses.replace(site.options, disclosure_limits=DisclosurePolicy(allow_any_network=True))
        reports = [pool.run_round(), pool.run_round()]
        before = read_config(pool)
        output = pool.run_command("grow-model", "--set=model.hidden_width=192", "--set=rounds.quorum=2")
        assert "model.hidden_width from 128 to 192" in output
        assert "rounds.quorum from 3 to 2" in output
        assert read_config(pool).gates.clip_norm > before.gates.clip_norm
        reports += [pool.run_round(), pool.run_round()]
        pool.run_command("grow-model", "--set=model.latent_width=128", "--force")
        reports += [pool.run_round(), pool.run_round()]
        assert "model.latent_width from 64 to 128" in pool.run_command("explain", 5)
        pool.run_command("revert", 1)
        reports.append(pool.run_round())
        pool.run_command("export", tmp_path / "bundle")
        pool.run_command("export", tmp_path / "partial", "--first-round=3", "--last-round=3")
        invoke_command("replay", "--credentials", pool.sites["east"].store.directory)

    assert [report.revision.number for report in reports] == [1, 2, 3, 4, 5, 6, 7]
    assert all(item.verdict.refusal is None for report in reports for item in report.submissions)
    assert [report.record.previous_update is UNSET for report in reports] == [True, False] * 3 + [True]
    sizes = [report.revision.weights.size for report in reports]
    assert sizes[0] == sizes[1] < sizes[2] == sizes[3] < sizes[4] == sizes[5] == sizes[6]
    assert json.loads(invoke_command("replay", tmp_path / "bundle", "--json"))["accepted_count"] == 7 * len(SITE_NAMES)
    ratios = []
    for bundle, revision in ("partial", 2), ("bundle", 4), ("bundle", 6):
        invoke_command("model", "export", tmp_path / "model", "--bundle", tmp_path / bundle, "--revision", revision)
        ratios.append(measure_ratio(tmp_path / "model"))
    assert ratios[2] < ratios[1] < ratios[0]


def test_growth_names_the_declining_sites_and_refuses_other_changes(tmp_path):
    with start_pool(tmp_path / "pool", create_definition(local_steps=20, quorum=1)) as pool:
        for name in SITE_NAMES:
            pool.add_site(name)
        any_network = DisclosurePolicy(allow_any_network=True)
        report_limits(pool, "east", SiteSettings(disclosure=any_network))
        report_limits(pool, "north", SiteSettings())
        report_limits(pool, "south", SiteSettings(disclosure=any_network, max_disk_gb=0.001))
        before = read_config(pool)
        summary = pool.run_json_command("grow-model", "--set=model.hidden_width=3136", "--dry-run")
        sites = {site["name"]: site for site in summary["declining_sites"]}
        assert {name: site["has_reported_limits"] for name, site in sites.items()} == {
            "north": True,
            "south": True,
            "west": False,
        }
        assert "allow_any_network = true" in sites["north"]["cause"]
        assert "max_disk_gb is 0.001" in sites["south"]["cause"]
        for assignment, message in (
            ("model.hidden_width=3136", "nothing was changed"),
            ("model.hidden_width=64", "has width 64, expected at least 128"),
            ("model.hidden_width=128", "no layer grows"),
            ("model.hidden_width=200", "expected a multiple of 64"),
            ("model.hidden_width=wide", "Expected `int`"),
            ("model.architecture.encoder_depth=3", "only widths can grow"),
            ("rounds.quorum=2", "no width is given"),
        ):
            with pytest.raises(CoframeError, match=message):
                pool.run_command("grow-model", "--set", assignment)

        pool.run_command("revoke", "south")
        assert not pool.run_json_command("grow-model", "--set=model.hidden_width=3072", "--dry-run")["declining_sites"]
        with pytest.raises(CoframeError, match="nothing was changed"):
            pool.run_command("grow-model", "--set=model.hidden_width=3072", "--set=rounds.deadline_s=0.01")

        wider = replace(before.model, hidden_width=192)
        for config, message in (
            (replace(before, model=wider), "model is .* but it is fixed"),
            (replace(before, earlier_models=(wider,)), "earlier_models is .* but it is fixed"),
            (replace(before, model=wider, earlier_models=(wider,)), "earlier_models is .* but it is fixed"),
            (replace(grow_config(before, wider), model=replace(wider, hidden_width=64)), "expected at least 128"),
        ):
            with pytest.raises(RefusalError, match=message):
                pool.call_api(lambda client, config=config: client.put_config(config))
        assert read_config(pool) == before
