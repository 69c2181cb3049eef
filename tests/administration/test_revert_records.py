"""What format version 4 records about an administrator's revert: the outer rate follows it, and replay checks it."""

import dataclasses
import json
from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.client.transport import PoolClient
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.members import Roster
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import PreRevertState, RoundReport
from coframe.replay.bundle import Bundle
from coframe.replay.history_checks import check_succession
from tests.administration.forged_reports import Forgery
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import create_definition, remove_gate_limits

pytestmark = [pytest.mark.xdist_group("revert_records"), pytest.mark.usefixtures("fixed_secrets")]

NO_REVERT = {"is_revert": UNSET, "before_revert": UNSET}


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory, fixed_secrets: None) -> Iterator[BlockingPool]:
    """Round 5 reverts to the genesis, 7 to the head, and 8 to revision 2 in vain."""
    definition = create_definition(local_steps=20, quorum=1)
    gates = replace(remove_gate_limits(definition.config.gates), max_halving_count=0)
    definition = dataclasses.replace(definition, config=replace(definition.config, gates=gates))
    with start_pool(tmp_path_factory.mktemp("revert_records"), definition) as pool:
        pool.add_site("north")
        pool.run_round()
        for revert_target in (None, None, None, 0, None, 6):
            if revert_target is not None:
                pool.run_command("revert", revert_target)
            pool.run_round()
        pool.run_command("revert", 2)
        pool.open_round()
        pool.run_command("abort")
        pool.run_command("revert", "--cancel")
        pool.run_round()
        pool.run_command("export", pool.directory / "bundle")
        yield pool


@pytest.fixture(scope="module")
def reports(pool: BlockingPool) -> dict[int, RoundReport]:
    bundle = Bundle(pool.directory / "bundle")
    return {result.message.round_number: bundle.read_report(result.message) for result in bundle.results}


def get_site_directory(pool: BlockingPool) -> Path:
    (directory,) = (pool.directory / "members").iterdir()
    return directory


def test_age_follows_the_target_of_a_revert(reports: dict[int, RoundReport]) -> None:
    assert [number for number, report in reports.items() if report.record.is_revert] == [5, 7, 8]
    assert [report.record.get_base_age() for report in reports.values()] == [0, 1, 2, 3, 0, 1, 2, 2, 3]
    assert [report.revision.age for report in reports.values() if report.revision] == [*[UNSET] * 4, 1, 2, 3, 4]


def test_pool_that_reverts_to_its_genesis_steps_as_far_as_a_new_one(reports: dict[int, RoundReport]) -> None:
    """By its revision number, round 5 would have a fifth of the rate of round 1."""
    assert reports[5].metrics.update_norm == pytest.approx(reports[1].metrics.update_norm, rel=0.2)


def test_administrator_and_site_replay_every_revert(pool: BlockingPool) -> None:
    for directory in (pool.admin_directory, get_site_directory(pool)):
        assert json.loads(invoke_command("replay", "--credentials", directory, "--json"))["head_revision"] == 8


@pytest.mark.parametrize(
    ("round_number", "changes", "expected"),
    [
        (5, {"is_revert": UNSET}, "base_age is 0, expected UNSET"),
        (5, {**NO_REVERT, "base_age": UNSET}, "the base revision without an administrator's revert is 0"),
        (6, {"base_age": UNSET}, "base_age is UNSET, expected 1"),
        (6, {"is_revert": True}, "in an administrator's revert"),
        (7, {"is_revert": UNSET}, "before_revert is .*, expected UNSET"),
        (7, NO_REVERT, "the best revision is|the history of the gates|the previous update is UNSET"),
        (6, {"best_age": 3}, "best_age is 3, expected"),
        (8, {"before_revert": UNSET}, "is_revert is True, expected UNSET"),
        (8, {"before_revert": PreRevertState(0, GateHistory())}, "the best revision after an abort"),
        (5, {"before_revert": PreRevertState(3, GateHistory())}, "the state before the revert"),
        (5, {"history": GateHistory(rate_halving_count=1)}, "the history of the gates in an administrator's revert"),
        (1, {"is_revert": True}, "is_revert is True, expected UNSET"),
    ],
)
def test_record_that_misstates_a_revert_fails(
    pool: BlockingPool, round_number: int, changes: dict, expected: str
) -> None:
    forgery = Forgery(pool, round_number)
    with pytest.raises(IntegrityError, match=f"^round {round_number}: .*({expected})"):
        forgery.replay_report(forgery.change_record(**changes))


@pytest.mark.parametrize("dropped", ["previous_update", "history", "best_revision"])
def test_round_that_drops_what_it_carries_over_without_a_revert_fails(pool: BlockingPool, dropped: str) -> None:
    """Check round 2 as one whose base is the best revision, first intact and then without ``dropped``."""
    bundle = Bundle(pool.directory / "bundle")
    previous, report = (bundle.read_report(result.message) for result in bundle.results[:2])
    config = decode_message(bundle.read_blob(report.record.config), PoolConfig)
    roster = decode_message(bundle.read_blob(report.record.roster), Roster)
    report, history = replace(report, shares=UNSET), GateHistory(rate_halving_count=1)
    previous = replace(previous, best_revision=1, review=replace(previous.review, history=history))
    record = replace(report.record, best_revision=1, history=history)
    check_succession(bundle.history, replace(report, record=record), previous, config, roster)
    changes = {"previous_update": UNSET, "history": GateHistory(), "best_revision": 1}
    if dropped == "best_revision":
        previous = replace(previous, best_revision=0)
    record = replace(record, **{dropped: changes[dropped]})
    with pytest.raises(IntegrityError, match=r"^the (previous update|history of the gates|best revision)"):
        check_succession(bundle.history, replace(report, record=record), previous, config, roster)


def test_site_replay_finds_dropped_momentum(pool: BlockingPool, monkeypatch: pytest.MonkeyPatch) -> None:
    get_report_extract = PoolClient.get_report_extract

    async def get_extract_without_momentum(client: PoolClient, round_number: int):
        extract = await get_report_extract(client, round_number)
        return replace(extract, record=replace(extract.record, previous_update=UNSET))

    monkeypatch.setattr(PoolClient, "get_report_extract", get_extract_without_momentum)
    with pytest.raises(IntegrityError, match=r"^round 2: the previous update is UNSET"):
        invoke_command("replay", "--credentials", get_site_directory(pool))
