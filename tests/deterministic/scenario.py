"""Derives a schedule's pool, sites and faults from its seed."""

import dataclasses
import random
from dataclasses import dataclass
from enum import StrEnum

from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.pool_config import RoundPolicy

SCENARIO_COUNT = 10**9  # Seeds that differ by a multiple of this have the same scenario, with other delays.
FIRST_RECOVERY_SEED = SCENARIO_COUNT // 2  # The package ``recovery`` runs the seeds from here on.
RECOVERY_PROFILE = "recovery"
FIRST_REGION_SEED = SCENARIO_COUNT // 4  # From here on, the nodes share regions, and one region may compute wrongly.
REGION_LAYOUTS = {3: ("abc", "abc", "abc", "aaa", "aab"), 5: ("aabbc", "aabbc", "abbcc", "aaaaa")}
WRONG_RESULT_FAULTS = ("wrong_verdicts", "wrong_sum", "flip_payload_bit", "accept_forgeries")


class Behavior(StrEnum):
    HONEST = "honest"
    DUPLICATOR = "duplicator"  # Honest, but sends everything to two nodes at once.
    STRAGGLER = "straggler"  # Honest, but commits around the deadline.
    EQUIVOCATOR = "equivocator"  # Sends different commitments and answers to two nodes at once.
    FORGER = "forger"
    MISALIGNED = "misaligned"
    UNREADABLE = "unreadable"  # Its delta makes the evaluation raise.
    ABANDONER = "abandoner"  # Withholds an answer.
    SILENT = "silent"  # Sends no answer. No drawn scenario has one.


HONEST_BEHAVIORS = (Behavior.HONEST, Behavior.DUPLICATOR, Behavior.STRAGGLER)

STEP_TRIGGERS = (
    "state_open",
    "slot_pinned",
    "slot_saved",
    "slot_answered",
    "delta_evaluated",
    "slot_decided",
    "state_closed",
    "stripe_combined",
    "revision_stored",
    "state_ended",
)


@dataclass(frozen=True)
class Profile:
    """A schedule draws its faults from one profile, because a race needs several of the right kinds at once."""

    faults: tuple[str, ...]  # Each starts shortly after an event of the trace that is one of ``triggers``.
    initial_faults: tuple[str, ...] = ()  # Most of these start with the first round, on the same nodes, and last long.
    triggers: tuple[str, ...] = (*STEP_TRIGGERS, "delta_restored")
    extra_behaviors: tuple[Behavior, ...] = ()
    majority_probability: float = 0.15
    loses_sum: bool = False  # Whether a node restarts just after it has recorded a verdict.


PROFILES = {
    "crashes": Profile(("kill_node", "cut_power", "wipe_disk", "kill_worker")),
    "pauses": Profile(("freeze_node", "pause_worker", "slow_jobs")),
    "network": Profile(("isolate_node", "cut_link", "slow_link", "reset_connections")),
    "metadata": Profile(("slow_metadata", "fail_metadata", "abort_round")),
    "writes": Profile(("slow_writes", "fail_disk", "kill_node"), ("slow_writes",), majority_probability=0.5),
    "sums": Profile(
        ("cut_power", "isolate_node", "abort_round"),
        ("slow_reads",),
        ("delta_restored",),
        majority_probability=0.3,
        loses_sum=True,
    ),
    "evaluation": Profile(
        ("fail_evaluations", "slow_jobs"),
        ("fail_evaluations", "slow_metadata"),
        extra_behaviors=(Behavior.UNREADABLE,) * 3,
        majority_probability=0.8,
    ),
}
PROFILES["mixed"] = Profile(
    (*dict.fromkeys(name for item in PROFILES.values() for name in item.faults + item.initial_faults), "shift_clock")
)


@dataclass(frozen=True)
class Fault:
    name: str
    trigger: str
    skipped_count: int  # Of the trigger's events.
    delay_s: float
    duration_s: float
    node_offset: int  # From the node of the trigger's event.
    has_majority: bool  # It affects a majority of the nodes, and otherwise one.
    node_index: int | None = None  # Replaces ``node_offset``.


@dataclass(frozen=True)
class Scenario:
    profile: str
    node_count: int
    api_worker_count: int
    format_version: int
    policy: RoundPolicy
    behaviors: tuple[Behavior, ...]
    faults: tuple[Fault, ...]
    max_training_s: float = 0.5
    evaluator_thread_count: int = 2
    regions: tuple[str, ...] = ()  # By node index. By default each node is its own region.


def get_profile(seed: int) -> str:
    if seed % SCENARIO_COUNT >= FIRST_RECOVERY_SEED:
        return RECOVERY_PROFILE
    return list(PROFILES)[seed % SCENARIO_COUNT % len(PROFILES)]


def _draw_faults(generator: random.Random, profile: Profile, node_count: int) -> tuple[Fault, ...]:
    node_offset, has_majority = generator.randrange(node_count), generator.random() < profile.majority_probability
    faults = [
        Fault(name, "state_open", 0, 0.0, generator.uniform(4, 14), node_offset, has_majority)
        for name in profile.initial_faults
        if generator.random() < 0.8
    ]
    if profile.loses_sum:
        faults.append(Fault("kill_node", "slot_decided", generator.randrange(3), 0.0, generator.random(), 0, False))
    for index in range(generator.randint(1, max(2, 4 - len(faults)))):
        trigger = generator.choice(profile.triggers)
        skipped_count = generator.randrange(3) if trigger.startswith(("slot", "delta", "stripe")) else 0
        if index and generator.random() < 0.3:
            trigger, skipped_count = faults[-1].trigger, faults[-1].skipped_count
        faults.append(
            Fault(
                generator.choice(profile.faults),
                trigger,
                skipped_count,
                delay_s=generator.choice([0, 0.01, 0.1, 3]) * generator.random(),
                duration_s=generator.choice([0.5, 4, 4, 12]) * generator.random(),
                node_offset=generator.choice([0, generator.randrange(node_count)]),
                has_majority=generator.random() < profile.majority_probability,
            )
        )
    return tuple(faults)


def _add_regions(generator: random.Random, scenario: Scenario) -> Scenario:
    """With three regions, some or all nodes of one compute wrongly, beside the scenario's other faults."""
    regions = tuple(generator.choice(REGION_LAYOUTS[scenario.node_count]))
    wrong_region, name = generator.choice(regions), generator.choice(WRONG_RESULT_FAULTS)
    trigger, duration_s = generator.choice(("state_open", "slot_answered", "slot_decided")), generator.uniform(2, 20)
    faults = [
        Fault(name, trigger, 0, 0.0, duration_s, 0, False, index)
        for index, region in enumerate(regions)
        if region == wrong_region and len(set(regions)) > 2 and generator.random() < 0.8
    ]
    return dataclasses.replace(scenario, regions=regions, faults=(*faults, *scenario.faults))


def draw_scenario(seed: int) -> Scenario:
    generator, profile = random.Random(f"scenario {seed % SCENARIO_COUNT}"), get_profile(seed)
    node_count = generator.choices([3, 5], [3, 1])[0]
    behaviors = [Behavior.HONEST, generator.choice([Behavior.HONEST, Behavior.DUPLICATOR])]
    behaviors += generator.choices(list(Behavior), [6, 2, 1, 2, 2, 2, 1, 1, 0], k=generator.randint(1, 2))
    behaviors += [item for item in PROFILES[profile].extra_behaviors if generator.random() < 0.5]
    policy = RoundPolicy(
        quorum=generator.randint(1, 3), interval_ms=0, deadline_ms=3000, extension_ms=1000, challenge_timeout_ms=3000
    )
    scenario = Scenario(
        profile,
        node_count,
        api_worker_count=generator.choices([1, 2], [4, 1])[0],
        format_version=generator.choice(3 * [FORMAT_VERSION]),  # The draw keeps the faults of each seed.
        policy=policy,
        behaviors=tuple(behaviors),
        faults=_draw_faults(generator, PROFILES[profile], node_count),
    )
    return _add_regions(generator, scenario) if seed % SCENARIO_COUNT >= FIRST_REGION_SEED else scenario


def list_variants(seed: int, count: int) -> range:
    """Return ``count`` seeds with the scenario of ``seed``, which is the first."""
    return range(seed, seed + count * SCENARIO_COUNT, SCENARIO_COUNT)
