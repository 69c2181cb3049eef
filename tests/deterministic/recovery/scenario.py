"""Derives from a seed which disks go back, when, and which sites are away meanwhile."""

import random
from dataclasses import dataclass, replace
from enum import StrEnum

from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.pool_config import RoundPolicy
from tests.deterministic.scenario import (
    FIRST_RECOVERY_SEED,
    RECOVERY_PROFILE,
    SCENARIO_COUNT,
    STEP_TRIGGERS,
    Behavior,
    Fault,
    Scenario,
)

TRIGGERS = (*STEP_TRIGGERS, "entry_appended", "entry_final")
RECOVERY_TRIGGERS = ("mode_adopting_log", "mode_awaiting_witnesses", "mode_resuming", "pool_resumed")
BACKGROUND_FAULTS = ("slow_metadata", "fail_metadata", "reset_connections", "pause_worker")
FIRST_MEMBERSHIP_SEED = FIRST_RECOVERY_SEED + 500_000  # From here on, scenarios also have each ``MembershipCommand``.
FIRST_SILENCE_SEED = FIRST_RECOVERY_SEED + 800_000  # From here on, each odd seed has ``rolls_back_discontinuities``.


class DiskLoss(StrEnum):
    """What happens while all nodes are off."""

    RESTART = "restart"  # Nothing.
    ROLLBACK = "rollback"  # A subset of the nodes returns to a snapshot.
    REINSTALL = "reinstall"  # A subset loses its disks. If that is a majority, the pool is restored.
    RESTORE = "restore"  # All nodes start from a backup.


class Absence(StrEnum):
    NONE = "none"
    BEFORE = "before"  # From the snapshot to the outage, so the site lacks what the nodes lose.
    AFTER = "after"  # From the outage on, for longer than a recovery and a round take.
    FOR_GOOD = "for_good"  # From the outage on, until the pool has resumed without the site.


class Command(StrEnum):
    REVOKE = "revoke"
    ENROLL = "enroll"
    CHANGE_QUORUM = "change_quorum"


class MembershipCommand(StrEnum):
    REISSUE = "reissue"  # The previous daemon keeps running.
    REISSUE_STOPPED_SITE = "reissue_stopped_site"  # The previous daemon returns with the next outage.
    ROTATE_KEY = "rotate_key"
    MERGE_ORGANIZATIONS = "merge_organizations"
    REVOKE_ALL = "revoke_all"
    SIGN_DISCONTINUITY = "sign_discontinuity"  # In a serving pool, and only before the first snapshot.


@dataclass(frozen=True)
class Moment:
    trigger: str
    skipped_count: int
    delay_s: float


@dataclass(frozen=True)
class Outage:
    loss: DiskLoss
    node_indices: tuple[int, ...]
    snapshot: Moment | None  # None reuses the snapshot of the previous outage.
    commands: tuple[Command | MembershipCommand, ...]  # The administrator runs them after the snapshot.
    start: Moment
    absences: tuple[Absence, ...]  # By site.
    has_administrator: bool  # Whether a command runs during the recovery.


@dataclass(frozen=True)
class RecoveryScenario(Scenario):
    outages: tuple[Outage, ...] = ()
    has_faulty_site: bool = False  # The first site loses its log in each outage, and does not say so.
    has_frequent_snapshots: bool = False  # Of the log.
    changes_enrollments: bool = False  # No command need have seen the first appointment, either.
    early_commands: tuple[Command | MembershipCommand, ...] = ()  # They precede the first snapshot.
    rolls_back_discontinuities: bool = False  # The periods of ``silence`` then last seconds.


def _draw_moment(generator: random.Random, triggers: tuple[str, ...]) -> Moment:
    trigger = generator.choice(triggers)
    skipped_count = generator.choice([0, 0, 1, 2 if trigger.startswith(("state", "revision")) else 6])
    return Moment(trigger, skipped_count * (trigger in TRIGGERS), generator.choice([0, 0.02, 0.3]) * generator.random())


def _draw_outage(generator: random.Random, node_count: int, site_count: int, commands: list[Command], index: int):
    is_repeated = index > 0 and generator.random() < 0.5  # It interrupts the previous recovery.
    return Outage(
        generator.choices(list(DiskLoss), [1, 6, 1, 2])[0],
        tuple(
            sorted(
                generator.sample(range(node_count), generator.choice([node_count, generator.randint(1, node_count)]))
            )
        ),
        None if is_repeated else _draw_moment(generator, TRIGGERS),
        tuple(generator.sample(commands, min(len(commands), generator.choice([0, 0, 1, 2])))),
        _draw_moment(generator, RECOVERY_TRIGGERS if is_repeated else (*TRIGGERS, "state_ended", "state_open")),
        tuple(
            generator.choices(list(Absence), generator.choice([[1, 0, 0, 0], [2, 3, 3, 0], [2, 3, 3, 1]]), k=site_count)
        ),
        generator.random() < 0.5,
    )


def _add_membership_commands(generator: random.Random, scenario: RecoveryScenario) -> RecoveryScenario:
    commands = [*Command, *MembershipCommand, MembershipCommand.REISSUE_STOPPED_SITE]
    later_commands = [command for command in commands if command is not MembershipCommand.SIGN_DISCONTINUITY]
    outages = tuple(
        replace(
            outage,
            commands=tuple(generator.choices(later_commands, k=generator.randint(1, 3))),
            absences=(*outage.absences, *generator.choices(list(Absence), [2, 0, 6, 1], k=6)),
        )
        for outage in scenario.outages
    )
    early_commands = tuple(generator.choices(commands, k=generator.choice([0, 0, 1, 2])))
    return replace(
        scenario, outages=outages, has_faulty_site=False, changes_enrollments=True, early_commands=early_commands
    )


def _add_silence(generator: random.Random, scenario: RecoveryScenario) -> RecoveryScenario:
    *outages, last = scenario.outages
    absences = tuple(generator.choices([item, Absence.FOR_GOOD], [1, 3])[0] for item in last.absences)
    return replace(scenario, outages=(*outages, replace(last, absences=absences)), rolls_back_discontinuities=True)


def draw_recovery_scenario(seed: int) -> RecoveryScenario:
    generator = random.Random(f"recovery {seed % SCENARIO_COUNT}")
    node_count, site_count = generator.choices([1, 3, 5], [4, 7, 1])[0], generator.randint(1, 4)
    quorum = generator.randint(1, min(3, site_count))
    has_faulty_site = (site_count, quorum) == (4, 3) and generator.random() < 0.7  # The only roster with a slack.
    commands = [] if has_faulty_site else list(Command)
    faults = tuple(
        Fault(name, generator.choice(STEP_TRIGGERS + RECOVERY_TRIGGERS), 0, 0.0, 2 * generator.random(), 0, False)
        for name in generator.sample(BACKGROUND_FAULTS, generator.choice([0, 0, 1]))
    )
    scenario = RecoveryScenario(
        RECOVERY_PROFILE,
        node_count,
        api_worker_count=generator.choices([1, 2], [4, 1])[0],
        format_version=FORMAT_VERSION,
        policy=RoundPolicy(quorum, interval_ms=0, deadline_ms=3000, extension_ms=1000, challenge_timeout_ms=3000),
        behaviors=(Behavior.HONEST,) * site_count,
        faults=faults,
        outages=tuple(
            _draw_outage(generator, node_count, site_count, commands, index)
            for index in range(generator.choice([1, 1, 2]))
        ),
        has_faulty_site=has_faulty_site,
        has_frequent_snapshots=generator.random() < 0.3,
    )
    is_extended = seed % SCENARIO_COUNT >= FIRST_MEMBERSHIP_SEED
    scenario = _add_membership_commands(generator, scenario) if is_extended else scenario
    has_silence = seed % SCENARIO_COUNT >= FIRST_SILENCE_SEED and seed % 2 == 1
    return _add_silence(generator, scenario) if has_silence else scenario
