"""``pool configure`` calibrates the gates again when the recipe changes."""

import dataclasses
import re
import tomllib
from pathlib import Path

from click.testing import CliRunner
from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation.assets import decode_assets, encode_assets
from coframe.cli.syntax.root import ROOT_GROUP
from coframe.protocol.pool_file import describe_config
from coframe.simulation import recalibration
from tests.support.blocking_pool import start_pool
from tests.support.definitions import create_definition


def test_recipe_change_gives_the_gates_of_a_new_pool(tmp_path: Path) -> None:
    expected = describe_config(create_definition(local_steps=20, quorum=1).config)["gates"]
    with start_pool(tmp_path, create_definition(local_steps=500, quorum=1)) as pool:
        pool.run_command("configure", "--set=gates.max_penalty=3", "--set=gates.regression_limit=1")
        assert pool.run_json_command("configure")["gates"]["clip_norm"] > 2 * expected["clip_norm"]
        # A saved file repeats the previous limits. Only the one that was edited takes precedence.
        lines = pool.run_command("configure").replace("local_steps = 500", "local_steps = 20").splitlines()
        lines = ["residual_limit = 2" if line.startswith("residual_limit") else line for line in lines]
        (tmp_path / "pool.toml").write_text("\n".join(lines))
        assert "gates.clip_norm from" in pool.run_command("configure", tmp_path / "pool.toml")
        chosen = {"max_penalty": 3, "regression_limit": 1, "residual_limit": 2}
        assert tomllib.loads(pool.run_command("configure"))["gates"] == expected | chosen


def test_saved_file_never_restores_the_gates_of_an_earlier_recipe(tmp_path: Path) -> None:
    with start_pool(tmp_path, create_definition(local_steps=500, quorum=1)) as pool:
        original, path = pool.run_command("configure"), tmp_path / "pool.toml"

        def apply_file(text: str) -> dict:
            path.write_text(text)
            pool.run_command("configure", path)
            return tomllib.loads(pool.run_command("configure"))["gates"]

        old_gates = tomllib.loads(original)["gates"]
        new_gates = apply_file(edited := original.replace("local_steps = 500", "local_steps = 20"))
        assert apply_file(edited) == new_gates != old_gates
        saved_again = pool.run_command("configure")
        assert apply_file(re.sub("clip_norm = .*", "clip_norm = 3", edited)) == new_gates | {"clip_norm": 3}
        with_old_norm = re.sub("clip_norm = .*", f"clip_norm = {old_gates['clip_norm']}", saved_again)
        assert apply_file(with_old_norm) == new_gates | {"clip_norm": old_gates["clip_norm"]}


def test_recipe_change_keeps_a_given_gate_that_has_its_present_value(tmp_path: Path) -> None:
    with start_pool(tmp_path, create_definition(local_steps=500, quorum=1)) as pool:
        pool.run_command("configure", "--set=gates.residual_limit=2", "--set=gates.clip_norm=3")
        (path := tmp_path / "change.toml").write_text("[recipe]\nlocal_steps = 20\n[gates]\nclip_norm = 3\n")
        gates = pool.run_json_command("configure", path, "--set=gates.residual_limit=2")["gates"]
        assert (gates["residual_limit"], gates["clip_norm"]) == (2, 3)


def test_configure_warns_of_a_setting_that_sites_decline(tmp_path: Path) -> None:
    with start_pool(tmp_path, create_definition(local_steps=500, quorum=1)) as pool:
        for access, is_declined in (("open", True), ("restricted", False)):
            arguments = ["pool", "configure", f"--credentials={pool.admin_directory}", f"--set=delta_access={access}"]
            result = CliRunner().invoke(ROOT_GROUP, arguments, catch_exceptions=False)
            assert ("a site with default limits declines every round" in result.stderr) == is_declined


def test_simulated_sites_never_train_on_the_episodes_that_score_them(monkeypatch) -> None:
    definition = create_definition(local_steps=20, quorum=1)
    assets = decode_assets(definition.assets_bytes)
    stem = dataclasses.replace(assets.stem, frame_projection=-assets.stem.frame_projection)  # Not the synthetic stem.
    definition = dataclasses.replace(definition, assets_bytes=encode_assets(dataclasses.replace(assets, stem=stem)))
    overlap_counts = []

    def record_overlap(simulated, sites, *_):
        scored = {episode.tobytes() for episode in decode_assets(simulated.assets_bytes).validation.frame_features}
        overlap_counts.append(sum(episode.tobytes() in scored for site in sites for episode in site.frame_features))
        return simulated.config.gates, 1, 1

    monkeypatch.setattr(recalibration, "calibrate_gates", record_overlap)
    upgraded = dataclasses.replace(definition, config=replace(definition.config, withheld=UNSET), withheld_bytes=None)
    for candidate in (definition, upgraded):
        recalibration.recalibrate_gates(candidate, lambda *_: None)
    assert overlap_counts == [0, 0]
