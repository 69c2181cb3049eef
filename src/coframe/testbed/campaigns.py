"""Generated fault workloads, which ``benchmarks/faults/fault_campaign.py`` runs at length and the tests run briefly."""

import random
from typing import Literal

from coframe.storage.blobs import Redundancy
from coframe.storage.crash_points import CrashPoint
from coframe.testbed.population import create_generator
from coframe.testbed.workload import (
    RATE_LIMIT_ACTIONS,
    WRONG_RESULT_ACTIONS,
    Action,
    Behavior,
    Distribution,
    Fault,
    Group,
    PoolSpec,
    RunSpec,
    Traffic,
    Trigger,
    Workload,
)

NodeCount = Literal[3, 5, 7]

LOCAL_STEPS = 50
NODE_OPTIONS = {"api_worker_count": 1, "evaluator_thread_count": 2}
ACTION_WEIGHTS = {Action.KILL: 4, Action.PAUSE: 2, Action.PARTITION: 2}  # Every other action has weight 1.
SLOWDOWN_ACTIONS = RATE_LIMIT_ACTIONS | {Action.FLAP}
RANDOM_SITE_COUNT = 10


def build_crash_point_workload(node_count: NodeCount, action: Action, target: Literal["any", "all"]) -> Workload:
    """Apply ``action`` when the first node reaches a point, one point a round. The quorum is every site."""
    points = list(CrashPoint)
    site_count = 2 * node_count
    return Workload(
        pool=PoolSpec(node_count=node_count, quorum=site_count, local_steps=LOCAL_STEPS, node=NODE_OPTIONS),
        run=RunSpec(participant_count=site_count, round_count=len(points), burst=True, await_recovery=True),
        traffic=Traffic(site_transition_count=2048),
        fault=tuple(
            Fault(
                round=number, trigger=Trigger.CRASH_POINT, value=point.value, action=action, target=target, duration_s=4
            )
            for number, point in enumerate(points, 1)
        ),
    )


def draw_fault_workload(
    seed: int, fault_count: int, redundancy: Redundancy = Redundancy.CODED, has_slowdowns: bool = False
) -> Workload:
    """Return one to three faults a round, which may overlap, among sites that also misbehave."""
    generator = create_generator(seed, "fault workload")
    # A wrong result beside another fault can leave two regions that differ, and those may skip the round.
    excluded_actions = WRONG_RESULT_ACTIONS if has_slowdowns else WRONG_RESULT_ACTIONS | SLOWDOWN_ACTIONS
    actions = [action for action in Action if action not in excluded_actions]
    faults: list[Fault] = []
    round_number = 0
    while len(faults) < fault_count:
        round_number += 1
        count = min(generator.choice((1, 1, 2, 3)), fault_count - len(faults))
        faults += [
            _draw_fault(generator, actions, round_number, may_use_crash_point=index == 0) for index in range(count)
        ]
    behaviors = [Behavior.ROTATED_FRAME, Behavior.STRAGGLER, Behavior.STRAGGLER, Behavior.DUPLICATE]
    behaviors += [Behavior.RETRY_STORM, generator.choice((Behavior.COPIED_DELTA, Behavior.SHEARED_FRAME))]
    # A stale site keeps each round open until its deadline, so those runs close rounds on the timer.
    has_stale_site = seed % 4 == 0
    behaviors += [Behavior.STALE_PARENT] * has_stale_site
    node_count: NodeCount = 5 if seed % 3 == 0 else 3
    return Workload(
        seed=seed,
        pool=PoolSpec(
            node_count=node_count,
            quorum=RANDOM_SITE_COUNT // 2,
            local_steps=LOCAL_STEPS,
            deadline_s=8 if has_stale_site else 120,
            challenge_timeout_s=60,
            node={**NODE_OPTIONS, "storage": {"redundancy": redundancy.value}},
        ),
        run=RunSpec(
            participant_count=RANDOM_SITE_COUNT,
            round_count=round_number,
            burst=generator.random() < 0.7,
            await_recovery=generator.random() < 0.5,
        ),
        traffic=Traffic(
            uplink_mbit_s=Distribution(distribution="lognormal", median=200, min=40),
            round_trip_ms=Distribution(distribution="uniform", max=40),
            site_transition_count=Distribution(distribution="pareto", min=512, max=8192),
        ),
        group=tuple(Group(behavior=behavior, count=1) for behavior in behaviors),
        fault=tuple(faults),
    )


def _draw_fault(generator: random.Random, actions: list[Action], round_number: int, may_use_crash_point: bool) -> Fault:
    [action] = generator.choices(actions, [ACTION_WEIGHTS.get(action, 1) for action in actions])
    targets = ["leader", "follower", "etcd_leader", "any"] * 2 + ["all"] * (action in ACTION_WEIGHTS)
    values: dict[Trigger, float | str] = {
        Trigger.UPLOAD_FRACTION: round(generator.random(), 2),
        Trigger.ANSWER_FRACTION: round(generator.random(), 2),
        Trigger.TIME_S: round(generator.uniform(0, 3), 2),
    }
    trigger, target = generator.choice(list(values)), generator.choice(targets)
    value = values[trigger]
    if may_use_crash_point and action is not Action.RESTORE_OLD_DISK and generator.random() < 0.5:
        trigger, value, target = Trigger.CRASH_POINT, generator.choice(list(CrashPoint)).value, "any"
    duration_s = round(generator.uniform(0, 20 if action in SLOWDOWN_ACTIONS else 5), 1)
    rate_mb_s = generator.choice((0.1, 1, 10)) if action in RATE_LIMIT_ACTIONS else None
    return Fault(
        round=round_number,
        trigger=trigger,
        value=value,
        action=action,
        target=target,
        duration_s=duration_s,
        rate_mb_s=rate_mb_s,
    )
