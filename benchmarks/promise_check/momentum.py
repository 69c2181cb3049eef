"""Momentum and the best revision under an archive, retention, skips, aborts, reverts, lost disks and restores."""

from collections.abc import Iterator
from contextlib import nullcontext

from .processes import LocalPool, print_step
from .scenarios import check_command, write_logs
from .stepped_pool import SITE_NAMES, SteppedPool

MAX_REVERT_COUNT = 8
MAX_REGRESSING_ROUND_COUNT = 40  # A revert takes up to four rounds.


def check_momentum(pool: LocalPool) -> Iterator[str]:
    stepped = SteppedPool(pool)
    for _ in range(3):
        yield from stepped.run_round()
    print_step("the archive is unreachable, all nodes restart in the round, and one loses its disk")
    with stepped.remove_archive():
        number = stepped.open_round()
        stepped.restart_with_lost_disk(0)
        yield from stepped.finish_round(number, "published")

    print_step("an abort, and a skip below the quorum")
    pool.kill_processes(SITE_NAMES[-1])
    number = stepped.open_round()
    yield from check_command(pool, "pool abort")
    yield from stepped.finish_round(number, "round_aborted")
    yield from check_command(pool, "pool configure --set rounds.deadline_s=10 --set rounds.extension_s=0")
    yield from stepped.run_round("below_quorum")
    yield from check_command(pool, "pool configure --set rounds.deadline_s=300")
    stepped.start_sites()
    for _ in range(2):
        yield from stepped.run_round()

    print_step("a revert to an evicted revision, whose first round is aborted")
    yield from check_command(pool, "pool revert 2")
    pool.kill_processes(SITE_NAMES[-1])
    number = stepped.open_round()
    yield from check_command(pool, "pool abort")
    yield from stepped.finish_round(number, "round_aborted")
    stepped.start_sites()
    for _ in range(2):
        yield from stepped.run_round()
    yield from check_command(pool, f"pool export bundle --first-round {stepped.count_ended_rounds()}")
    yield from check_command(pool, "replay bundle")
    yield from stepped.check_history()

    print_step("a restore of the head, without the archive")
    yield from check_command(pool, "pool backup current --no-submissions")
    with stepped.remove_archive():
        yield from stepped.restore("current")
        yield from stepped.run_round()
    yield from check_command(pool, "pool backup outdated")
    for _ in range(2):
        yield from stepped.run_round()
    print_step("a restore that loses two rounds")
    yield from stepped.restore("outdated")
    for _ in range(2):
        yield from stepped.run_round()
    yield from stepped.check_history()

    print_step("new withheld episodes, and a weight decay under which every result regresses")
    write_logs(pool.directory / "withheld.hdf5", 99)
    # Under the calibrated limit, five halvings leave a decay of 3%, which can improve. This limit stops after four.
    settings = "--set gates.weight_decay=0.9 --set gates.regression_limit=0.18"
    yield from check_command(pool, f"pool configure --validation-logs withheld.hdf5 {settings}")
    best = stepped.get_report(stepped.count_ended_rounds())["best_revision"]
    revert_count = 0
    for index in range(MAX_REGRESSING_ROUND_COUNT):
        if index == 2:
            yield from check_command(pool, "pool backup reverting")
            yield from stepped.restore("reverting")
        with stepped.remove_archive() if index == 4 else nullcontext():
            if index == 4:
                stepped.restart_with_lost_disk(1)
            yield from stepped.run_round("published", "regression")
        report = stepped.get_report(stepped.count_ended_rounds())
        revert_count += report["record"]["history"]["reverts_to_best"]
        if report["best_revision"] != best or revert_count > MAX_REVERT_COUNT:
            break
    if report["version"] >= 4:  # With withheld episodes, the best revision keeps its status.
        is_expected = revert_count > MAX_REVERT_COUNT and report["best_revision"] == best
    else:
        is_expected = report["record"]["history"].get("revert_count") == MAX_REVERT_COUNT and report["revision"]
    if not is_expected:
        yield f"after {revert_count} reverts the best revision is {report['best_revision']}, and was {best}"
    yield from stepped.check_history()
