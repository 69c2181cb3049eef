"""Rounds of versions 3 and 4 with reverts, skips and capped weights, which the real release 0.4.0 ran, still replay."""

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
    bundle = Bundle(tmp_path / "bundle")
    assert [bundle.read_report(result.message).version for result in bundle.results] == expected_versions
    summary = await replay_bundle(tmp_path / "bundle")
    assert summary.revision_hashes == tuple(hash_message(revision.message) for revision in bundle.revisions)
