"""Faults during restarts and changes of the nodes, injected from outside while ``coframe simulate`` records."""

import random
import re
import signal
import time
import tomllib
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from .processes import NEW_PROGRAM, LocalPool, Program, print_step, wait_until

REJOIN_STEPS = (
    "after_lock_acquired",
    "after_member_removed",
    "after_log_replaced",
    "after_learner_added",
    "after_learner_started",
    "after_learner_promoted",
    "after_member_caught_up",
)
FOUNDING_STEPS = (
    "after_records_extracted",
    "after_founder_started",
    "after_records_imported",
    "after_log_completed",
    "after_founder_acknowledged",
)
RESIZING_STEPS = ("before_node_set_committed", "before_node_set_saved", "after_node_set_saved")

Campaign = Callable[[LocalPool, int, random.Random], Iterator[str]]
"""Yields a description whenever the pool has recovered from a fault and has its initial node count."""


def lose_disks_at_step(pool: LocalPool, node_count: int, generator: random.Random, step: str) -> str:
    """At ``step`` of a restart, the largest minority loses its disks. Half of the time, all nodes are also killed."""
    if node_count < 3:
        raise ValueError(f"node_count is {node_count}, expected at least 3: a single node has no minority")
    indexes = range(node_count)
    restarted, *lost = generator.sample(indexes, 1 + node_count // 2)
    is_rollback, kills_all = generator.random() < 0.5, generator.random() < 0.5
    for index in lost if is_rollback else []:
        pool.save_disk(index)
    time.sleep(generator.uniform(3, 6))  # Sites obtain receipts that the snapshots lack.
    restarting = [restarted] if step in REJOIN_STEPS else list(indexes)
    pool.kill_nodes(restarting)
    pool.start_nodes(restarting, step)
    wait_until(pool.list_stopped_nodes, step)
    stopped = pool.list_stopped_nodes()
    print_step(f"nodes {stopped} are at {step}; {lost=}, {is_rollback=}, {kills_all=}")
    pool.lose_disks(lost)
    if kills_all:
        pool.kill_nodes(indexes)
    started_s = time.monotonic()
    resume_nodes(pool, node_count)
    pool.wait_until_ready(indexes)
    ready_s = time.monotonic() - started_s
    pool.wait_until_repaired(node_count)
    return f"ready after {ready_s:.0f} s, repaired after {time.monotonic() - started_s:.0f} s"


def lose_disks_during_restarts(pool: LocalPool, node_count: int, generator: random.Random) -> Iterator[str]:
    steps = [*REJOIN_STEPS, *FOUNDING_STEPS]
    generator.shuffle(steps)
    for step in steps:
        yield lose_disks_at_step(pool, node_count, generator, step)


def lose_disks_during_upgrade(pool: LocalPool, node_count: int, generator: random.Random) -> Iterator[str]:
    """The nodes get the new release in turn. Each mixture of releases meets a fault in a rejoin and in a founding."""
    for index in generator.sample(range(node_count), node_count):
        pool.node_programs[index] = NEW_PROGRAM
        pool.kill_nodes([index])
        pool.start_nodes([index])
        pool.wait_until_ready(range(node_count))
        pool.wait_until_repaired(node_count)
        yield f"node {index} has the new release"
        for steps in (REJOIN_STEPS, FOUNDING_STEPS):
            yield lose_disks_at_step(pool, node_count, generator, generator.choice(steps))


def exhaust_margins_during_resizing(pool: LocalPool, node_count: int, generator: random.Random) -> Iterator[str]:
    """Until each change has ended: restart some nodes, wipe as many as the status allows, and await a round's end."""
    indexes, administrator = range(node_count + 2), pool.create_administrator()

    def count_results() -> int:
        return len(administrator.get_json("/v1/results?start=1&limit=1000"))

    def has_ended_round(earlier_count: int) -> bool:
        return count_results() > earlier_count or pool.processes["simulate"].poll() is not None

    while True:
        for command in ("add-node", "remove-node"):
            pool.run_command("pool", command, pool.pool_directory)
            pending_step = command
            while pending_step:
                pool.kill_nodes(restarted := generator.sample(indexes, generator.choice([0, 1, 2, len(indexes)])))
                pool.start_nodes(indexes)
                pool.wait_until_ready(range(node_count))
                time.sleep(generator.uniform(0, 6))
                status = administrator.get_json("/v1/status")
                margin = status["durability"]["tolerated_failure_count"]
                pool.lose_disks(killed := generator.sample([node["index"] for node in status["nodes"]], margin))
                pending_step, result_count = administrator.get_json("/v1/admin/nodes")["pending_step"], count_results()
                print_step(f"{command}: {restarted=}, {killed=} of {len(status['nodes'])}; {pending_step}")
                wait_until(partial(has_ended_round, result_count), "a round's end")
            pool.start_nodes(indexes)
        pool.lose_disks(list(indexes[node_count:]))
        pool.wait_until_ready(range(node_count))
        pool.wait_until_repaired(node_count)
        yield f"{node_count} nodes again"


def lose_disks_during_resizing(pool: LocalPool, node_count: int, generator: random.Random) -> Iterator[str]:
    """Add two nodes and remove them. At a step of each change, a minority of the smaller size loses its disks."""
    indexes = range(node_count + 2)
    for step in generator.sample(RESIZING_STEPS, len(RESIZING_STEPS)):
        for command in ("add-node", "remove-node"):
            for index in indexes:
                pool.arm_crash_point(index, step)
            pool.run_command("pool", command, pool.pool_directory)
            pool.start_nodes(indexes, step)
            wait_until(pool.list_stopped_nodes, step)
            stopped, lost = pool.list_stopped_nodes(), generator.sample(range(node_count), node_count // 2)
            killed = list(indexes) if generator.random() < 0.5 else stopped
            print_step(f"{command}: nodes {stopped} are at {step}; {lost=}, {killed=}")
            pool.kill_nodes(killed + lost)
            pool.lose_disks(lost)
            resume_nodes(pool, len(indexes))
            pool.run_command("pool", "nodes", "--wait")
        pool.lose_disks(list(indexes[node_count:]))
        pool.wait_until_ready(range(node_count))
        pool.wait_until_repaired(node_count)
        yield f"{node_count} nodes again"


def resume_nodes(pool: LocalPool, node_count: int) -> None:
    for index in range(node_count):
        pool.arm_crash_point(index, None)
    pool.start_nodes(range(node_count))
    for index in range(node_count):
        pool.send_signal(f"node-{index}", signal.SIGCONT)


def run_campaign(
    pool: LocalPool,
    campaign: Campaign,
    workload_path: Path,
    overrides: dict[str, int],
    first_port: int,
    program: Program,
) -> int:
    """Inject faults until the last round. Return the exit code of ``simulate``, whose output is in ``run/``.

    ``program`` creates the pool, and runs the sites and, at first, the nodes.
    """
    text = workload_path.read_text()
    for key, value in overrides.items():
        text = re.sub(rf"(?m)^{key} = \d+", f"{key} = {value}", text)
    (pool.directory / "workload.toml").write_text(text)
    workload = tomllib.loads(text)
    node_count, round_count = workload["pool"]["node_count"], workload["run"]["round_count"]
    addresses = [f"--create-node={pool.get_host(index)}:{first_port + 5 * index}" for index in range(node_count)]
    pool.run_command("simulate", "workload.toml", "-o", "pool", *addresses, program=program)
    pool.node_programs = dict.fromkeys(range(node_count), program)
    pool.start_nodes(range(node_count))
    pool.wait_until_ready(range(node_count))
    pool.start_process(
        "simulate",
        "simulate",
        "workload.toml",
        "-o",
        "run",
        "--credentials=pool/admin",
        "--processes=2",
        program=program,
    )
    administrator = pool.create_administrator()
    wait_until(lambda: administrator.get_json("/v1/round")["record"], "round 1")
    for description in campaign(pool, node_count, random.Random(workload["seed"])):
        print_step(description)
        if administrator.get_json("/v1/round")["record"]["message"]["round_number"] == round_count:
            break
    exit_code = pool.processes["simulate"].wait()
    pool.wait_until_repaired(node_count)
    (pool.directory / "run/pool").symlink_to(pool.pool_directory)
    return exit_code
