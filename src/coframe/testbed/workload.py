"""The workload file. ``docs/formats/workload.md`` describes each key."""

import math
import random
from collections import Counter
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.protocol.config_files import ConfigError, load_config, suggest_nearest
from coframe.protocol.encoding import FORMAT_VERSION, OLDEST_TRAINABLE_VERSION, Count, PositiveCount, RoundVersion
from coframe.protocol.key_changes import get_default_region
from coframe.protocol.members import MemberName
from coframe.protocol.model_config import MAX_LOCAL_STEPS, DeltaEncoding, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.trust import RegionName
from coframe.storage.crash_points import CrashPoint

MAX_PARTICIPANT_COUNT = 20_000
MAX_SITE_TRANSITION_COUNT = 1 << 20  # The features alone take 640 MB.
MAX_STORM_CONCURRENCY = 1000
MAX_DURATION_S = 7 * 86_400
TARGET_NAMES = ("leader", "follower", "etcd_leader", "any", "all")
REGION_PREFIX = "region:"

Seconds = Annotated[float, msgspec.Meta(ge=0, le=MAX_DURATION_S)]
PositiveSeconds = Annotated[float, msgspec.Meta(ge=0.001, le=MAX_DURATION_S)]
Number = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
PositiveNumber = Annotated[float, msgspec.Meta(gt=0, le=1e12)]


class Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Base of the tables of a workload file."""


class Behavior(StrEnum):
    HONEST = "honest"
    ROTATED_FRAME = "rotated_frame"
    STRAGGLER = "straggler"
    DUPLICATE = "duplicate"
    STALE_PARENT = "stale_parent"
    RETRY_STORM = "retry_storm"
    RANDOM_DELTA = "random_delta"
    SCALED_DELTA = "scaled_delta"
    SIGN_FLIP = "sign_flip"
    SINGLE_STEP_JUMP = "single_step_jump"
    COPIED_STEPS = "copied_steps"
    WRONG_GRADIENT = "wrong_gradient"
    FORGED_PROBES = "forged_probes"
    COPIED_DELTA = "copied_delta"
    SHEARED_FRAME = "sheared_frame"
    POISONED_DATA = "poisoned_data"
    SILENT_AFTER_CHALLENGE = "silent_after_challenge"
    SLOW_ANSWERS = "slow_answers"
    CHOSEN_COLUMNS = "chosen_columns"
    COVARIANCE_JUMP = "covariance_jump"
    STEERED_INPUTS = "steered_inputs"
    CONSTANT_DATA = "constant_data"
    SHUFFLED_ACTIONS = "shuffled_actions"


HONEST_BEHAVIORS = frozenset(
    (
        Behavior.HONEST,
        Behavior.ROTATED_FRAME,
        Behavior.STRAGGLER,
        Behavior.DUPLICATE,
        Behavior.RETRY_STORM,
        Behavior.SLOW_ANSWERS,
    )
)
TRACE_FORGERIES = frozenset(
    (
        Behavior.RANDOM_DELTA,
        Behavior.SCALED_DELTA,
        Behavior.SIGN_FLIP,
        Behavior.SINGLE_STEP_JUMP,
        Behavior.COPIED_STEPS,
        Behavior.WRONG_GRADIENT,
        Behavior.CHOSEN_COLUMNS,
        Behavior.COVARIANCE_JUMP,
    )
)
FORGING_BEHAVIORS = TRACE_FORGERIES | {Behavior.FORGED_PROBES, Behavior.COPIED_DELTA, Behavior.SHEARED_FRAME}


class Action(StrEnum):
    KILL = "kill"
    PAUSE = "pause"
    PARTITION = "partition"
    WIPE_DISK = "wipe_disk"
    RESTORE_OLD_DISK = "restore_old_disk"
    FILL_DISK = "fill_disk"
    CORRUPT_BLOB = "corrupt_blob"
    FLAP = "flap"
    SLOW_DISK = "slow_disk"
    SLOW_LINK = "slow_link"
    WRONG_VERDICTS = "wrong_verdicts"
    WRONG_SUM = "wrong_sum"


DATA_LOSS_ACTIONS = frozenset((Action.WIPE_DISK, Action.RESTORE_OLD_DISK, Action.CORRUPT_BLOB))
WRONG_RESULT_ACTIONS = frozenset((Action.WRONG_VERDICTS, Action.WRONG_SUM))
RATE_LIMIT_ACTIONS = frozenset((Action.SLOW_DISK, Action.SLOW_LINK))


class Trigger(StrEnum):
    UPLOAD_FRACTION = "upload_fraction"
    ANSWER_FRACTION = "answer_fraction"
    TIME_S = "time_s"
    CRASH_POINT = "crash_point"


class Distribution(Table, frozen=True, kw_only=True):
    """A random number, clamped to the range from ``min`` to ``max``."""

    distribution: Literal["lognormal", "pareto", "uniform"]
    median: PositiveNumber | None = None
    sigma: Number = 1.0  # lognormal
    alpha: Annotated[float, msgspec.Meta(ge=0.1, le=1000)] = 1.5  # pareto
    min: Number = 0.0
    max: Number | None = None

    def __post_init__(self) -> None:
        if self.max is not None and self.max < self.min:
            raise ValueError(f"max is {self.max}, expected at least min ({self.min})")
        if self.distribution == "uniform" and self.max is None:
            raise ValueError("a uniform distribution needs max")
        if self.distribution == "lognormal" and (self.median is None or self.sigma > 10):
            raise ValueError("a lognormal distribution needs median, and a sigma of at most 10")
        if self.distribution == "pareto" and self.median is None and self.min == 0:
            raise ValueError("a pareto distribution needs median or a positive min")


Quantity = Number | Distribution


def draw_quantity(quantity: Quantity, generator: random.Random) -> float:
    if not isinstance(quantity, Distribution):
        return quantity
    maximum = math.inf if quantity.max is None else quantity.max
    if quantity.distribution == "uniform":
        value = generator.uniform(quantity.min, maximum)
    elif quantity.distribution == "lognormal":
        value = (quantity.median or 0) * generator.lognormvariate(0, quantity.sigma)
    else:
        scale = quantity.min if quantity.median is None else quantity.median / 2 ** (1 / quantity.alpha)
        value = scale * generator.paretovariate(quantity.alpha)
    return min(max(value, quantity.min), maximum)


class PoolSpec(Table, frozen=True, kw_only=True):
    preset: Literal["small", "full", "large"] = "small"
    node_count: Literal[1, 3, 5, 7] = 3
    regions: tuple[RegionName, ...] | UnsetType = UNSET  # One for each node. Default: each node is its own region.
    quorum: PositiveCount = 1
    local_steps: Annotated[int, msgspec.Meta(ge=1, le=MAX_LOCAL_STEPS)] = 500
    deadline_s: PositiveSeconds = 120.0
    extension_s: Seconds | None = None  # Default: deadline_s, at most 30.
    challenge_timeout_s: PositiveSeconds | None = None  # Default: deadline_s, from 15 to 60.
    interval_s: Seconds | UnsetType = UNSET  # Default: 0, which opens a round once every site holds the revision.
    delta_encoding: DeltaEncoding | UnsetType = UNSET  # Default: that of a new pool.
    format_version: RoundVersion | UnsetType = UNSET  # A run needs a trainable one. Stored histories have others.
    tls: bool = True
    genesis_seed: Count = 1
    node: dict[str, Any] = {}  # Node settings that replace the defaults.
    gates: dict[str, Any] = {}  # Fields of GateConfig that replace the calibrated values.

    def __post_init__(self) -> None:
        if self.regions is not UNSET and len(self.regions) != self.node_count:
            raise ValueError(f"regions has {len(self.regions)} names, expected one for each of {self.node_count} nodes")

    def list_regions(self) -> tuple[str, ...]:
        return self.regions or tuple(map(get_default_region, range(self.node_count)))

    def list_region_nodes(self, region: str) -> list[int]:
        return [index for index, name in enumerate(self.list_regions()) if name == region]

    def build_recipe(self) -> Recipe:
        recipe = Recipe(local_steps=self.local_steps)
        return recipe if self.delta_encoding is UNSET else replace(recipe, delta_encoding=self.delta_encoding)

    def build_round_policy(self) -> RoundPolicy:
        extension_s = min(self.deadline_s, 30) if self.extension_s is None else self.extension_s
        challenge_timeout_s = self.challenge_timeout_s or min(max(self.deadline_s, 15), 60)
        return RoundPolicy(
            quorum=self.quorum,
            interval_ms=0 if self.interval_s is UNSET else round(self.interval_s * 1000),
            deadline_ms=round(self.deadline_s * 1000),
            extension_ms=round(extension_s * 1000),
            challenge_timeout_ms=round(challenge_timeout_s * 1000),
        )


class RunSpec(Table, frozen=True, kw_only=True):
    participant_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_PARTICIPANT_COUNT)]
    round_count: PositiveCount = 1
    burst: bool = False
    await_recovery: bool = False  # Open a round only once all earlier faults have ended and every node is ready.
    real_tcp: bool | UnsetType = UNSET  # Route packets between network namespaces, as any loss_percent does.
    preload_weights: bool | UnsetType = UNSET  # The sites download the model before the first round opens.
    share_weights: bool | UnsetType = UNSET  # A machine's sites hold one copy of a revision. Default: with "large".


class Link(Table, frozen=True, kw_only=True):
    """Joins two regions. Each direction has the whole rate."""

    between: tuple[RegionName, RegionName]
    round_trip_ms: Annotated[float, msgspec.Meta(ge=0, le=60_000)] = 0.0
    mbit_s: Annotated[float, msgspec.Meta(ge=0.01, le=1e12)] | None = None
    loss_percent: Annotated[float, msgspec.Meta(ge=0, le=100)] = 0.0


class Traffic(Table, frozen=True, kw_only=True):
    """``arrival_s`` is drawn for each site and round, and the other values once for each site."""

    uplink_mbit_s: Quantity | None = None
    downlink_mbit_s: Quantity | None = None
    round_trip_ms: Quantity = 0.0
    arrival_s: Quantity = 0.0
    site_transition_count: Quantity = 8192.0

    def __post_init__(self) -> None:
        for name in ("uplink_mbit_s", "downlink_mbit_s", "site_transition_count"):
            if getattr(self, name) == 0:
                raise ValueError(f"{name} is 0, expected a positive number")
        count = self.site_transition_count
        typical_count = max(count.min, count.median or 0) if isinstance(count, Distribution) else count
        if typical_count > MAX_SITE_TRANSITION_COUNT:
            raise ValueError(
                f"site_transition_count is {typical_count:.0f}, expected at most {MAX_SITE_TRANSITION_COUNT}"
            )


class Group(Table, frozen=True, kw_only=True):
    behavior: Behavior
    count: Count
    strength: Number | None = None  # None selects the default of the behavior.
    organization: MemberName | None = None  # None makes each site its own.

    def __post_init__(self) -> None:
        if self.behavior is Behavior.RETRY_STORM and (self.strength or 0) > MAX_STORM_CONCURRENCY:
            raise ValueError(f"strength of retry_storm is {self.strength}, expected at most {MAX_STORM_CONCURRENCY}")


class Fault(Table, frozen=True, kw_only=True):
    round: PositiveCount
    trigger: Trigger
    value: float | str
    action: Action = Action.KILL
    target: Count | str = "leader"
    duration_s: Seconds = 10.0
    rate_mb_s: PositiveNumber | None = None  # For RATE_LIMIT_ACTIONS, in 10**6 bytes a second.
    peer_region: RegionName | UnsetType = UNSET  # Limits a region's slow_link to its link with this region.

    def __post_init__(self) -> None:
        if self.action in RATE_LIMIT_ACTIONS and self.rate_mb_s is None:
            raise ValueError(f"the action {self.action} needs rate_mb_s")
        if self.action not in RATE_LIMIT_ACTIONS and self.rate_mb_s is not None:
            raise ValueError(f"rate_mb_s applies to the actions slow_disk and slow_link, but action is {self.action}")
        if isinstance(self.target, str) and self.target not in TARGET_NAMES and self.region is None:
            names = ", ".join([*TARGET_NAMES, f"{REGION_PREFIX}NAME"])
            raise ValueError(f"target is {self.target!r}, expected a node index or one of: {names}")
        if self.trigger is Trigger.CRASH_POINT:
            points = [point.value for point in CrashPoint]
            if self.value not in points:
                raise ValueError(f"unknown crash point {self.value!r}, {suggest_nearest(str(self.value), points)}")
            return
        limit = MAX_DURATION_S if self.trigger is Trigger.TIME_S else 1
        if isinstance(self.value, str) or not 0 <= self.value <= limit:
            raise ValueError(f"value of trigger {self.trigger} is {self.value!r}, expected a number from 0 to {limit}")

    @property
    def region(self) -> str | None:
        return str(self.target).removeprefix(REGION_PREFIX) if str(self.target).startswith(REGION_PREFIX) else None


class Workload(Table, frozen=True, kw_only=True):
    seed: Count = 1
    pool: PoolSpec = PoolSpec()
    run: RunSpec
    traffic: Traffic = Traffic()
    link: tuple[Link, ...] | UnsetType = UNSET
    group: tuple[Group, ...] = ()
    fault: tuple[Fault, ...] = ()

    def __post_init__(self) -> None:
        site_count = self.run.participant_count
        grouped_count = sum(group.count for group in self.group)
        if grouped_count > site_count:
            raise ValueError(f"the groups hold {grouped_count} sites, but participant_count is {site_count}")
        if sum(group.count for group in self.group if group.behavior is Behavior.COPIED_DELTA) == site_count:
            raise ValueError(f"all {site_count} sites have the behavior copied_delta; expected a site to copy from")
        if self.pool.quorum > site_count:
            raise ValueError(f"quorum is {self.pool.quorum}, but participant_count is {site_count}")
        shared = Counter(
            group.organization.casefold() for group in self.group if group.organization for _ in range(group.count)
        )
        if self.pool.quorum > (organization_count := site_count - shared.total() + len(shared)):
            raise ValueError(f"quorum is {self.pool.quorum}, but the sites form {organization_count} organizations")
        for index, fault in enumerate(self.fault):
            if fault.round > self.run.round_count:
                raise ValueError(f"fault[{index}].round is {fault.round}, but round_count is {self.run.round_count}")
            if isinstance(fault.target, int) and fault.target >= self.pool.node_count:
                raise ValueError(f"fault[{index}].target is {fault.target}, expected 0 to {self.pool.node_count - 1}")
            if self.pool.node_count == 1 and (fault.target == "follower" or fault.action is Action.PARTITION):
                raise ValueError(f"fault[{index}] needs a second node, but node_count is 1")
            if fault.action in DATA_LOSS_ACTIONS and (fault.target == "all" or self.pool.node_count == 1):
                raise ValueError(f"fault[{index}] applies {fault.action} to every node; expected a minority of nodes")
        self._check_regions()

    def _check_regions(self) -> None:
        regions = sorted(set(self.pool.list_regions()))
        for index, link in enumerate(self.links):
            if len(set(link.between).intersection(regions)) != 2:
                raise ValueError(
                    f"link[{index}].between is {list(link.between)}, expected two of: {', '.join(regions)}"
                )
            if any(set(other.between) == set(link.between) for other in self.links[:index]):
                raise ValueError(f"link[{index}] repeats the link between {' and '.join(link.between)}")
        for index, fault in enumerate(self.fault):
            if self.uses_namespaces and fault.action in (Action.SLOW_LINK, Action.PARTITION) and not fault.region:
                raise ValueError(
                    f"fault[{index}] is a {fault.action} of {fault.target!r}, but with real_tcp or loss_percent the "
                    "target of a network fault must be the name of a region"
                )
            limits_region = self.uses_namespaces and fault.action is Action.SLOW_LINK
            if fault.peer_region and not (limits_region and fault.peer_region in set(regions) - {fault.region}):
                raise ValueError(
                    f"fault[{index}].peer_region is {fault.peer_region!r}, expected another region than the target, "
                    "in a slow_link with real_tcp"
                )
            if fault.region is None:
                continue
            if not (node_count := len(self.pool.list_region_nodes(fault.region))):
                raise ValueError(
                    f"fault[{index}].target is {fault.target!r}, but the regions are: {', '.join(regions)}"
                )
            if fault.action in DATA_LOSS_ACTIONS and 2 * node_count > self.pool.node_count:
                raise ValueError(f"fault[{index}] applies {fault.action} to {node_count} nodes; expected a minority")

    @property
    def links(self) -> tuple[Link, ...]:
        return self.link or ()

    @property
    def shares_weights(self) -> bool:
        return self.pool.preset == "large" if self.run.share_weights is UNSET else self.run.share_weights

    @property
    def uses_namespaces(self) -> bool:
        return bool(self.run.real_tcp) or any(link.loss_percent for link in self.links)

    def has_action(self, action: Action) -> bool:
        return any(fault.action is action for fault in self.fault)


def load_workload(path: Path) -> Workload:
    workload = load_config(path, Workload)
    if (version := workload.pool.format_version or FORMAT_VERSION) < OLDEST_TRAINABLE_VERSION:
        raise ConfigError(f"{path}: pool.format_version is {version}, expected at least {OLDEST_TRAINABLE_VERSION}")
    return workload
