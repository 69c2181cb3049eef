"""Injects faults at every step of a node's restart and of a change of the node count, on one machine.

Run it from the checkout's root: ``python -m benchmarks.faults.node_faults --help``. It prints one JSON line for each
case, and stops at the first loss, leaving the pool's logs in the directory.
"""

import asyncio
import json
import shutil
from itertools import product
from pathlib import Path

import typer

from coframe.cli.logging_setup import configure_logging
from coframe.node.etcd.steps import FoundingStep, RejoinStep, ResizingStep
from coframe.replay.verification import replay_pool
from tests.node.cluster.fault_scenarios import ResizingPool, lose_disks_during_restart
from tests.support.clusters import DiskFault, FaultyCluster
from tests.support.pool import PoolFixture

app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False)
app.callback()(lambda: configure_logging())


def print_row(**fields: object) -> None:
    print(json.dumps(fields), flush=True)


@app.command("restart")
def sweep_restarts(directory: Path, node_count: int = 3, step: str = "") -> None:
    """A minority's disks are wiped or rolled back at each step of a restart, with and without a kill of all nodes."""
    steps = [item for item in (*RejoinStep, *FoundingStep) if step in item]

    async def run_sweep() -> None:
        path, cases = directory / "pool", list(product(steps, (DiskFault.WIPE, DiskFault.ROLLBACK), (False, True)))
        async with PoolFixture(path, node_count, quorum=2) as pool, FaultyCluster(path) as cluster:
            await pool.enroll_sites("a", "b")
            for round_number, case in enumerate(cases, 1):
                write_count, recovery_s = await lose_disks_during_restart(pool, cluster, round_number, *case)
                print_row(node_count=node_count, case=case, write_count=write_count, recovery_s=round(recovery_s, 1))
            assert (await replay_pool(pool.administrator, 1)).accepted_count == 2 * len(cases)
            print_row(node_count=node_count, replayed_round_count=len(cases))

    directory.mkdir()
    asyncio.run(run_sweep())
    shutil.rmtree(directory)


@app.command("resize")
def sweep_resizing(
    directory: Path,
    node_counts: str = "1,3,5,3,1",
    fault: DiskFault = DiskFault.NONE,
    power_loss: bool = False,
    step: str = "",
) -> None:
    """For each step, a new pool goes through the node counts, and whichever node reaches the step is killed.

    With a disk fault, a minority of the smaller size loses its disks at that moment, and a minority of the new size
    as soon as the change is reported complete. The step "none" injects no fault during the change.
    """
    first_count, *later_counts = map(int, node_counts.split(","))

    async def run_case(crash_point: ResizingStep | FoundingStep | RejoinStep | None) -> None:
        path, durations_s = directory / "pool", []
        async with PoolFixture(path, first_count, quorum=2) as pool, FaultyCluster(path) as cluster:
            await pool.enroll_sites("a", "b")
            resizing = ResizingPool(pool, cluster)
            await resizing.run_round()
            for node_count in later_counts:
                durations_s.append(round(await resizing.resize(node_count, crash_point, fault, power_loss), 1))
                if fault is not DiskFault.NONE:
                    await resizing.lose_minority()
            await resizing.check_replay()
        counts = {"fault_count": resizing.fault_count, "round_count": resizing.round_count}
        print_row(case=(crash_point, fault, power_loss), **counts, durations_s=durations_s)

    for crash_point in (None, *ResizingStep, *FoundingStep, *RejoinStep):
        if step in (crash_point or "none"):
            directory.mkdir()
            asyncio.run(run_case(crash_point))
            shutil.rmtree(directory)


if __name__ == "__main__":
    app()
