"""The rounds of a revert that publish no revision: the next one continues them, and a cancellation discards them."""

import dataclasses
import json
from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.cli.client import run_with_client
from coframe.client.witness import Durability, store_log
from coframe.protocol.errors import IntegrityError, Reason
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.members import Role
from coframe.protocol.rounds import RoundReport
from coframe.replay.bundle import Bundle
from tests.administration.forged_reports import Forgery
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import create_definition, remove_gate_limits

pytestmark = [pytest.mark.xdist_group("pending_revert"), pytest.mark.usefixtures("fixed_secrets")]


def abort_next_round(pool: BlockingPool) -> None:
    pool.open_round()
    pool.run_command("abort")


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory, fixed_secrets: None) -> Iterator[BlockingPool]:
    """Only rounds 1 and 2 publish, and leave revision 1 as the best. 4 to 6 revert to revision 2, and 7 to the genesis.

    Rounds 3, 4 and 6 are regressions, and 5, 7 and 8 are aborted.
    """
    definition = create_definition(local_steps=20, quorum=1)
    gates = replace(remove_gate_limits(definition.config.gates), max_halving_count=0)
    definition = dataclasses.replace(definition, config=replace(definition.config, gates=gates))
    with start_pool(tmp_path_factory.mktemp("pending_revert"), definition) as pool:
        pool.add_site("north")
        pool.run_round()
        pool.run_command("configure", "--set=gates.weight_decay=0.25")  # Revision 2 is then far worse than revision 1.
        pool.run_command("revert", 1)
        pool.run_round()
        pool.run_command("configure", "--set=gates.weight_decay=1", "--set=gates.regression_limit=0.01")
        pool.run_round()
        pool.run_command("revert", 2)
        pool.run_round()
        abort_next_round(pool)
        pool.run_round()
        pool.run_command("revert", 0)
        abort_next_round(pool)
        pool.run_command("revert", "--cancel")
        abort_next_round(pool)
        pool.run_command("export", pool.directory / "bundle")
        yield pool


@pytest.fixture(scope="module")
def reports(pool: BlockingPool) -> dict[int, RoundReport]:
    bundle = Bundle(pool.directory / "bundle")
    return {result.message.round_number: bundle.read_report(result.message) for result in bundle.results}


def test_regressions_of_a_pending_revert_halve_the_rate(reports: dict[int, RoundReport]) -> None:
    assert [reports[number].skip.reason for number in (3, 4, 6)] == [Reason.REGRESSION] * 3
    assert [reports[number].record.history.rate_halving_count for number in range(4, 8)] == [0, 1, 1, 0]
    assert reports[6].metrics.update_norm == pytest.approx(reports[4].metrics.update_norm / 2, rel=0.1)


def test_cancellation_restores_the_best_revision_and_the_history(reports: dict[int, RoundReport]) -> None:
    record = reports[8].record
    assert (record.base_revision, record.best_revision, reports[3].best_revision) == (1, 1, 1)
    assert record.history == replace(reports[3].review.history, shares=UNSET)  # The shares start again.


def test_administrator_and_site_replay_the_rounds(pool: BlockingPool) -> None:
    def replay_rounds(directory: Path) -> tuple[int, bool]:
        summary = json.loads(invoke_command("replay", "--credentials", directory, "--json"))
        return summary["head_revision"], any("which too few sites store" in item for item in summary["unchecked"])

    (site_directory,) = (pool.directory / "members").iterdir()
    abort_next_round(pool)  # The site runs only inside ``call_api``, so it does not store this round's end.
    assert replay_rounds(pool.admin_directory) == (2, False)
    assert replay_rounds(site_directory) == (2, True)
    durability = run_with_client(site_directory, lambda client: store_log(client, site_directory, Role.SITE, 60))
    assert (durability, replay_rounds(site_directory)) == (Durability.FINAL, (2, False))


@pytest.mark.parametrize("round_number", [6, 8])
def test_record_that_resets_the_rate_fails(pool: BlockingPool, round_number: int) -> None:
    forgery = Forgery(pool, round_number)
    history = GateHistory(reverts_to_best=True)
    report = forgery.change_record(history=history)
    with pytest.raises(IntegrityError, match=f"^round {round_number}: the history of the gates"):
        forgery.replay_report(replace(report, review=replace(report.review, history=history)))
