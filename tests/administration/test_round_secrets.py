"""The product draws its secrets at random, and the fixture ``fixed_challenges`` removes every random draw."""

from pathlib import Path

import pytest

from coframe.aggregation.assets import decode_assets
from coframe.model.data import EpisodeSource
from coframe.protocol.encoding import derive_bytes
from coframe.simulation.federation import Federation, TrainingSite
from tests.fixed_secrets.secret_patches import derive_without_record_hash
from tests.support.blocking_pool import start_pool
from tests.support.definitions import OPEN_GATES, create_definition


def collect_round_draws(directory: Path) -> list[object]:
    with start_pool(directory, create_definition(local_steps=20, quorum=1)) as pool:
        pool.add_site("site")
        pool.run_command("configure", *OPEN_GATES)
        report = pool.run_round()
    (submission,) = report.submissions
    commitment = submission.commitment.message
    digests = [submission.answers[-1].digest, report.revision.weights.digest]
    return [report.secret, commitment.trace_root, submission.verdict.measurements, *digests]


def test_two_pools_share_their_draws_only_under_the_fixture(tmp_path: Path, request: pytest.FixtureRequest) -> None:
    assert not set(collect_round_draws(tmp_path / "random-1")) & set(collect_round_draws(tmp_path / "random-2"))
    request.getfixturevalue("fixed_challenges")
    assert collect_round_draws(tmp_path / "fixed-1") == collect_round_draws(tmp_path / "fixed-2")


def test_fixed_challenges_do_not_change_a_calibration(monkeypatch) -> None:
    definition = create_definition(local_steps=20, quorum=1)
    sites = [TrainingSite(EpisodeSource(decode_assets(definition.assets_bytes).validation))]
    verdicts = []
    for function in (derive_bytes, derive_without_record_hash):
        monkeypatch.setattr("coframe.aggregation.gates.derive_bytes", function)
        verdicts.append(Federation(definition, 1, 1).run_round(sites).verdicts)
    assert verdicts[0] == verdicts[1]
