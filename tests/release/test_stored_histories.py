"""Rounds with reverts, skips, capped weights, fills and growths, which the real 0.4.0 and 0.5.0 ran, still replay."""

import pytest

from coframe.protocol.encoding import hash_message
from coframe.replay.bundle import Bundle
from coframe.replay.verification import replay_bundle
from tests.release.previous_release import run_with_release_tests

# The scenarios are those of that release's own tests.
_PROGRAM = """
import pathlib, sys, types
from tests.administration import test_pending_revert, test_revert_records, test_weight_cap

directory, scenario = pathlib.Path(sys.argv[1]), sys.argv[2]
factory = types.SimpleNamespace(mktemp=lambda _: directory)
if scenario == "capped_weights":
    test_weight_cap.test_round_with_a_damped_delta_publishes_capped_weights_and_replays(directory)
elif scenario == "upgrade_and_reverts":
    list(test_revert_records.pool.__wrapped__(factory, None))
else:
    list(test_pending_revert.pool.__wrapped__(types.SimpleNamespace(param=int(scenario[-1])), factory, None))
"""
_VERSION_5_PROGRAM = """
import importlib, pathlib, sys, types

directory, module = pathlib.Path(sys.argv[1]), importlib.import_module(f"tests.administration.test_{sys.argv[2]}")
if sys.argv[2] == "model_growth":
    module.test_grown_pool_keeps_its_ratios_learns_and_replays(directory)
else:
    list(module.pool.__wrapped__(types.SimpleNamespace(mktemp=lambda _: directory), None))
"""


async def check_bundle(path, expected_versions) -> None:
    bundle = Bundle(path)
    assert [bundle.read_report(result.message).version for result in bundle.results] == expected_versions
    summary = await replay_bundle(path)
    assert summary.revision_hashes == tuple(hash_message(revision.message) for revision in bundle.revisions)


@pytest.mark.parametrize(
    ("scenario", "expected_versions"),
    [
        ("cancelled_revert_3", [3] * 8),
        ("cancelled_revert_4", [4] * 8),
        ("upgrade_and_reverts", [3] + [4] * 8),
        ("capped_weights", [4]),
    ],
)
async def test_bundle_of_the_previous_release_replays(tmp_path, fixed_secrets, scenario, expected_versions):
    await run_with_release_tests("0.4.0", _PROGRAM, tmp_path, scenario)
    await check_bundle(tmp_path / "bundle", expected_versions)


@pytest.mark.parametrize(
    ("scenario", "round_count"), [("pending_revert", 8), ("steady_shares", 6), ("model_growth", 7)]
)
async def test_bundle_of_0_5_0_replays(tmp_path, fixed_secrets, scenario, round_count):
    """Version 6 has changed the rules of the best revision, the fills and the growth."""
    await run_with_release_tests("0.5.0", _VERSION_5_PROGRAM, tmp_path, scenario)
    await check_bundle(tmp_path / "bundle", [5] * round_count)
