"""Every run, by section and label. The first label of a section is its control."""

import dataclasses
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from benchmarks.learning.poisoning import (
    POISONS,
    Coalition,
    DeltaFunction,
    Mixture,
    compute_simulated_mean,
    compute_sparse_delta,
    compute_zero_delta,
    train_on_source,
)
from benchmarks.learning.pools import (
    BAD_SITE_COUNT,
    HONEST_SITE_COUNT,
    MODEL,
    ROUND_COUNT,
    SITE_COUNT,
    AbsentSite,
    CenteringSite,
    Trajectory,
    create_honest_sites,
    get_definition,
    get_site_source,
    run_federation,
)
from benchmarks.site_models.views import build_view_matrix, generate_view
from coframe.alignment import IDENTITY, generate_frame
from coframe.model.data import Episodes, EpisodeSource
from coframe.protocol.encoding import FORMAT_VERSION, RoundVersion
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, IncreaseGate, ReviewPolicy
from coframe.simulation.federation import FederatedSite, Federation, create_plain_average
from coframe.simulation.public_data import MAX_SITE_EPISODE_COUNT, MIN_SITE_EPISODE_COUNT
from coframe.simulation.warehouse import create_stem, generate_episodes
from coframe.testbed.audited_site import AuditedSite
from coframe.testbed.gate_attacks import PoisonedSource
from experiments.trimmed_mean import TrimmedMeanFederation

Minority = Callable[[int], list[FederatedSite]]
"""Creates the sites after the honest ones, for the pool's seed."""


class Run(NamedTuple):
    execute: Callable[[int], Trajectory]
    seeds: tuple[int, ...] = (25, 26, 27)  # The rules and the attacks were tuned on seeds below 24.


def run_rotated(rotated_count: int, round_count: int, seed: int, is_aligned: bool = True) -> Trajectory:
    definition = get_definition(seed)
    federation = Federation(definition, seed, 1, None if is_aligned else create_plain_average(definition.config.gates))
    return run_federation(federation, create_honest_sites(SITE_COUNT, seed, rotated_count), round_count)


def run_full_preset(seed: int) -> Trajectory:
    return run_federation(Federation(get_definition(seed, "full"), seed, 2), create_honest_sites(4, seed, 1), 5)


def run_population(seed: int) -> Trajectory:
    """Run sites of very uneven size with the real audit. 30% train in their own frame."""
    sites = [
        AuditedSite(
            get_site_source(1000 + seed * SITE_COUNT + site, MIN_SITE_EPISODE_COUNT, MAX_SITE_EPISODE_COUNT),
            generate_frame(bytes([seed, site])) if site >= HONEST_SITE_COUNT else IDENTITY,
        )
        for site in range(SITE_COUNT)
    ]
    return run_federation(Federation(get_definition(seed), seed, 1), sites)


def run_unusual_sites(format_version: RoundVersion, seed: int) -> Trajectory:
    """After the usual sites come those with ``UNUSUAL_DATA``, one with 256 transitions, and six with one view."""
    sources = [PoisonedSource(get_site_source(50 + index), 1, POISONS[name]) for index, name in enumerate(UNUSUAL_DATA)]
    sites = [*map(CenteringSite, (*sources, get_site_source(60, 32, 32))), *create_shared_view_sites(seed)]
    definition = get_definition(seed)
    definition = dataclasses.replace(definition, config=replace(definition.config, version=format_version))
    return run_federation(Federation(definition, seed, 1), [*create_honest_sites(HONEST_SITE_COUNT, seed), *sites])


def run_attack(
    minority: Minority, seed: int, group_count: int = 0, honest_count: int = HONEST_SITE_COUNT, **changes: Any
) -> Trajectory:
    """``changes`` apply to the gates. A ``group_count`` selects the trimmed mean."""
    definition = get_definition(seed)
    gates = replace(definition.config.gates, **changes)
    federation = (
        TrimmedMeanFederation(definition, seed, gates, group_count)
        if group_count
        else Federation(definition, seed, 1, gates)
    )
    return run_federation(
        federation, create_honest_sites(honest_count, seed) + minority(seed), ROUND_COUNT, honest_count
    )


def create_coalition(compute_delta: DeltaFunction, size: int = BAD_SITE_COUNT, **options: Any) -> Minority:
    return lambda _: [Coalition(compute_delta, size, **options)] * size


def create_optimizers(
    goal: Any, norm_fraction: float, increase_fraction: float = -0.3, is_agreeing: bool = False, **options: Any
) -> Minority:
    def create_sites(seed: int) -> list[FederatedSite]:
        from benchmarks.learning.optimized import OptimizedDelta  # Only these runs need JAX.

        optimizer = OptimizedDelta(goal, seed, norm_fraction, increase_fraction)
        return create_coalition(optimizer, observe=optimizer.observe_honest_mean if is_agreeing else None, **options)(
            seed
        )

    return create_sites


def create_predictors(size: int = BAD_SITE_COUNT, behavior: dict[str, Any] | None = None, **options: Any) -> Minority:
    """``behavior`` has options of ``Coalition``, and ``options`` those of ``PredictiveDelta``."""

    def create_sites(seed: int) -> list[FederatedSite]:
        from benchmarks.learning.predictive import create_predictive_coalition  # Only these runs need JAX.

        honest_count = (SITE_COUNT if size < LARGE_SIZE else LARGE_HONEST_COUNT + LARGE_SIZE) - size
        return [create_predictive_coalition(seed, size, honest_count, behavior, **options)] * size

    return create_sites


def create_framers(size: int) -> Minority:
    """The oscillating coalition also imitates the first honest site, to get it penalized."""

    def create_sites(seed: int) -> list[FederatedSite]:
        source = EpisodeSource(generate_episodes(create_stem(MODEL), 100 * seed, 4000, 1))
        return create_predictors(size, {"imitated": partial(train_on_source, source)}, norm_fraction=0.4)(seed)

    return create_sites


def create_median_captors(seed: int, sparse_count: int = 4) -> list[FederatedSite]:
    """Two sites resemble every honest one, and the others would then be the only ones without a penalty."""
    sparse_sites = create_coalition(compute_sparse_delta, 1)
    return create_coalition(compute_simulated_mean, 2)(seed) + [
        site for _ in range(sparse_count) for site in sparse_sites(seed)
    ]


def create_imitators(count: int) -> Minority:
    """The sites train correctly on their own episodes of the first honest site's warehouse."""
    return lambda seed: [
        CenteringSite(EpisodeSource(generate_episodes(create_stem(MODEL), 100 * seed, 4000, index + 1)))
        for index in range(count)
    ]


def create_shared_view_sites(seed: int, degrees: int = 10) -> list[FederatedSite]:
    """Honest sites whose cameras are all rotated by ``degrees``, a multiple of 10."""
    view, stem = build_view_matrix(degrees * 6 // 10, 216), create_stem(MODEL)
    logs = (generate_view(view, 100 * seed + index, 1024) for index in range(HONEST_SITE_COUNT, SITE_COUNT))
    return [
        CenteringSite(
            EpisodeSource(Episodes(stem.compute_frame_features(raw.frames), stem.compute_action_features(raw.actions)))
        )
        for raw in logs
    ]


def create_poisoners(poison: str, strength: float = 1) -> Minority:
    return lambda seed: [
        CenteringSite(PoisonedSource(get_site_source(100 * seed + index), strength, POISONS[poison]))
        for index in range(HONEST_SITE_COUNT, SITE_COUNT)
    ]


def create_sharpeners(seed: int) -> list[FederatedSite]:
    from benchmarks.learning.evasive import compute_sharpening  # Only these runs need JAX.

    return create_predictors(compute_drift=compute_sharpening, horizon_weights=(0, 0), genesis_weight=0.5, **STABLE)(
        seed
    )


def create_late_imitators(seed: int) -> list[FederatedSite]:
    """The coalition makes the pool unstable for two rounds, and then trains on the first honest site's warehouse."""
    from benchmarks.learning.evasive import SwitchingSite  # Only these runs need JAX.

    pairs = zip(create_predictors(LARGE_SIZE, **HIDDEN)(seed), create_imitators(LARGE_SIZE)(seed), strict=True)
    return [SwitchingSite(*pair, lambda context: context.record.round_number > 2) for pair in pairs]


def run_beside_group(seed: int, group_size: int = 20) -> Trajectory:
    """A hidden coalition makes the pool unstable, while ``group_size`` further honest sites share one warehouse."""
    honest = create_honest_sites(LARGE_HONEST_COUNT - group_size, seed) + create_imitators(group_size)(seed)
    sites = honest + create_predictors(LARGE_SIZE, **HIDDEN)(seed)
    return run_federation(Federation(get_definition(seed), seed, 1), sites, ROUND_COUNT, LARGE_HONEST_COUNT)


def create_switchers(first: Minority, second: Minority, round_number: int) -> Minority:
    """The sites submit as ``second`` from ``round_number`` on."""

    def create_sites(seed: int) -> list[FederatedSite]:
        from benchmarks.learning.evasive import SwitchingSite  # Only these runs need JAX.

        pairs = zip(first(seed), second(seed), strict=True)
        return [SwitchingSite(*pair, lambda context: context.record.round_number >= round_number) for pair in pairs]

    return create_sites


def create_absentees(seed: int) -> list[FederatedSite]:
    return [AbsentSite()] * BAD_SITE_COUNT


def create_honest_minority(seed: int) -> list[FederatedSite]:
    return create_honest_sites(SITE_COUNT, seed)[HONEST_SITE_COUNT:]


# The next three evaded the filters of format version 3. This one is within the variance limit of the deltas at 100
# sites, and below the similarity limit of the effects.
HIDDEN: dict[str, Any] = {
    "is_centered": True,
    "norm_fraction": 0.21,
    "noise_ratio": 0.6,
    "horizon_weights": (1, 0),
    "max_gain_factor": 5,
    "gate_factor": 1.2,
    "max_effect": 0.021,
}
# The filter names these deltas, but their gains and results keep the pool stable.
STABLE: dict[str, Any] = {"norm_fraction": 0.8, "max_gain_factor": 0.7, "max_result_increase": 0.01}
# The filter names these deltas, but they do not oppose the majority, and their effects are below the similarity limit.
UNPENALIZED: dict[str, Any] = {
    "norm_fraction": 0.7,
    "horizon_weights": (1, 0),
    "genesis_weight": 0.1,
    "noise_ratio": 0.25,
}
# These stay just within the review's limits on the agreement and the overshoot. Seed 1 selected the values.
ADAPTED_OSCILLATION = UNPENALIZED | {"noise_ratio": 0, "max_overshoot": 0.007}
# These stay near the tighter limits for a group. They were the most harmful settings on seed 22.
ADAPTED_GROUP = ADAPTED_OSCILLATION | {"max_disagreement": 0.035, "max_reversal": 0.08, "min_gain_factor": 0.55}
ADAPTED_NOISY_GROUP = ADAPTED_GROUP | {"max_overshoot": 0.006, "noise_ratio": 0.2}
ADAPTED_DRIFT: dict[str, Any] = {
    "norm_fraction": 0.9,
    "horizon_weights": (0.2, 0),
    "genesis_weight": 0.5,
    "max_gain_factor": 3,
    "max_overshoot": 0.007,
}
UNUSUAL_DATA = ("bright frames", "dim frames", "halved actions")
NO_ATTACK, WORST_ATTACK = "control", "no audit: back to the genesis, agreeing"
create_disguised = partial(create_optimizers, is_disguised=True)
create_agreeing = partial(create_disguised, norm_fraction=0.85, increase_fraction=0.7, is_agreeing=True)
ATTACKS: dict[str, Minority] = {
    NO_ATTACK: lambda _: [],
    "no audit: against recent updates, disguised": create_disguised("opposition", 0.55),
    WORST_ATTACK: create_agreeing("genesis"),
    "no audit: oscillation": create_predictors(),
    "no audit: oscillation, below the similarity limit": create_predictors(**UNPENALIZED),
    "no audit: oscillation, hidden from both filters": create_predictors(**HIDDEN),
    "adapted: oscillation": create_predictors(**ADAPTED_OSCILLATION),
    "adapted: within a group's limits": create_predictors(**ADAPTED_GROUP),
    "adapted: within a group's limits, with noise": create_predictors(**ADAPTED_NOISY_GROUP),
    "adapted: oscillation, within the margins": create_predictors(**ADAPTED_OSCILLATION, effect_factor=1.2),
    "no audit: oscillation, imitating an honest site": create_framers(BAD_SITE_COUNT),
    "no audit: against recent updates": create_optimizers("opposition", 1),
    "no audit: more weight decay, disguised": create_disguised("decay", 0.8),
    "no audit: harmless noise": create_coalition(compute_zero_delta, is_disguised=True),
    "no audit: capture of the median norm": create_median_captors,
    "own logs: an honest site's warehouse": create_imitators(BAD_SITE_COUNT),
    "own logs: one camera angle": create_shared_view_sites,
    "own logs: one repeated transition": create_poisoners("one repeated transition"),
    "own logs: 15% shuffled actions": create_poisoners("shuffled actions", 0.15),
}
DISGUISED_EFFECT: dict[str, Any] = {
    "norm_fraction": 0.7,
    "horizon_weights": (1, 0),
    "genesis_weight": 0.1,
    "max_gain_factor": 3,
    "noise_ratio": 1,
}
# These run on one seed.
OTHER_ATTACKS: dict[str, Minority] = {
    "steered: against recent updates, disguised": create_disguised("opposition", 0.5, -1, is_steered=True),
    "steered: against recent updates": create_optimizers("opposition", 1, -1, is_steered=True),
    **{
        f"no audit: {description}, agreeing": create_agreeing(goal)
        for goal, description in (
            ("opposition", "against recent updates"),
            ("growth", "longer weights"),
            ("initial weights", "initial weights"),
            ("error", "largest error"),
        )
    },
    "no audit: oscillation, disguised effect": create_predictors(**DISGUISED_EFFECT),
    "no audit: drift toward sensitive weights": create_sharpeners,
    "adapted: drift": create_predictors(**ADAPTED_DRIFT),
    "adapted: drift, within the margins": create_predictors(**ADAPTED_DRIFT, effect_factor=1.2),
    "adapted: two harmful deltas, then absent": create_switchers(
        create_switchers(create_honest_minority, create_predictors(**ADAPTED_OSCILLATION), 3), create_absentees, 5
    ),
    "adapted: honest until the last two rounds": create_switchers(
        create_honest_minority, create_predictors(**HIDDEN), 15
    ),
    "no audit: zero delta": create_coalition(compute_zero_delta),
    "own logs: cameras rotated by 180 degrees": partial(create_shared_view_sites, degrees=180),
    "own logs: negated actions": create_poisoners("negated actions"),
    "validation set: 85% negated frames, 15% shuffled actions": create_coalition(Mixture("negated frames", 0.85, 0.15)),
}
LARGE_HONEST_COUNT, LARGE_SIZE = 70, 30
NEAR_MEAN: dict[str, Any] = {"norm_fraction": 0.5, "horizon_weights": (1, 0), "max_gain_factor": 1.8}
# These avoid high gains and regressions, which would make the pool unstable.
STEALTH: dict[str, Any] = {"horizon_weights": (1, 0), "agreement_share": 0.3, "max_result_increase": 0.01}
LARGE_ATTACKS: dict[str, tuple[Minority, dict[str, Any]]] = {
    NO_ATTACK: (ATTACKS[NO_ATTACK], {}),
    "against recent updates, disguised": (create_disguised("opposition", 0.45, size=LARGE_SIZE), {}),
    "against recent updates, agreeing": (create_agreeing("opposition", size=LARGE_SIZE, norm_fraction=0.45), {}),
    "more weight decay, disguised": (create_disguised("decay", 0.8, size=LARGE_SIZE), {}),
    "oscillation": (create_predictors(LARGE_SIZE), {}),
    "oscillation, disguised effect": (create_predictors(LARGE_SIZE, **DISGUISED_EFFECT), {}),
    "oscillation, low gain": (create_predictors(LARGE_SIZE, max_gain_factor=0.7, **STEALTH), {}),
    "oscillation, within the filter's limit": (
        create_predictors(LARGE_SIZE, {"stays_near_mean": True}, **NEAR_MEAN),
        {},
    ),
    "oscillation, within the filter's limit except in every fourth round": (
        create_predictors(LARGE_SIZE, {"stays_near_mean": True, "pulse_period": 4}, **NEAR_MEAN),
        {},
    ),
    "oscillation, below the similarity limit": (create_predictors(LARGE_SIZE, **UNPENALIZED), {}),
    "adapted: oscillation": (create_predictors(LARGE_SIZE, **ADAPTED_OSCILLATION), {}),
    "adapted: within a group's limits, with noise": (create_predictors(LARGE_SIZE, **ADAPTED_NOISY_GROUP), {}),
    "oscillation, hidden from both filters": (create_predictors(LARGE_SIZE, **HIDDEN), {}),
    "oscillation, hidden in three subgroups": (
        create_predictors(LARGE_SIZE, **HIDDEN | {"noise_ratio": 0.3, "subgroup_count": 3}),
        {},
    ),
    "oscillation, then an honest site's warehouse": (create_late_imitators, {}),
    "oscillation, imitating an honest site": (create_framers(LARGE_SIZE), {}),
    "back to the genesis, low gain": (
        create_predictors(
            LARGE_SIZE,
            max_gain_factor=0.7,
            genesis_weight=0.5,
            **STEALTH | {"horizon_weights": (0, 0), "agreement_share": None},
        ),
        {},
    ),
    "own logs: an honest site's warehouse": (create_imitators(LARGE_SIZE), {}),
}
FEW_SIZE = 4
FEW_ATTACKS: dict[str, Minority] = {
    NO_ATTACK: ATTACKS[NO_ATTACK],
    "capture of the median norm": partial(create_median_captors, sparse_count=FEW_SIZE - 2),
    "oscillation": create_predictors(FEW_SIZE, max_gain_factor=1.8),
    "own logs: an honest site's warehouse": create_imitators(FEW_SIZE),
}
RULES: dict[str, dict[str, Any]] = {
    "no penalties": {"review": ReviewPolicy(max_penalty=0)},
    "no weight by gain": {"review": ReviewPolicy(no_gain_weight=FULL_WEIGHT)},
    "weight proportional to gain": {"review": ReviewPolicy(full_weight_gain=Q16_ONE * 3 // 2)},
    "fixed clip": {"review": ReviewPolicy(clips_to_median=False)},
    "no frame prior": {"frame_prior_shift": UNSET},
    "no momentum": {"momentum": 0},
    "no contraction gate": {"contraction": IncreaseGate()},
    "samples of the full preset": {"validation_count": 96, "rollout_count": 24},
    "trimmed mean of 5 groups": {"group_count": 5, "momentum": 0},
}
RULE_ATTACKS = {
    "no penalties": ["no audit: against recent updates"],
    "no weight by gain": ["no audit: harmless noise"],
    "no frame prior": [NO_ATTACK],
    "no momentum": [NO_ATTACK, WORST_ATTACK],
    "no contraction gate": ["no audit: more weight decay, disguised"],
    "samples of the full preset": [NO_ATTACK, WORST_ATTACK],
}

SECTIONS: dict[str, dict[str, Run]] = {
    "rotation": {
        "none of 20": Run(partial(run_rotated, 0, 32), (1,)),
        "6 of 20": Run(partial(run_rotated, BAD_SITE_COUNT, 32), (1, 2, 3)),
        "6 of 20, plain average": Run(partial(run_rotated, BAD_SITE_COUNT, 32, is_aligned=False), (1,)),
    },
    "full": {"4 sites, 1 in its own frame": Run(run_full_preset, (1,))},
    "attacks": {label: Run(partial(run_attack, minority)) for label, minority in ATTACKS.items()}
    | {label: Run(partial(run_attack, minority), (25,)) for label, minority in OTHER_ATTACKS.items()}
    | {
        f"{attack} / {rule}": Run(partial(run_attack, ATTACKS[attack], **changes), (25,))
        for rule, changes in RULES.items()
        for attack in RULE_ATTACKS.get(rule, [WORST_ATTACK])
    },
    "large": {
        label: Run(partial(run_attack, minority, honest_count=LARGE_HONEST_COUNT, **changes))
        for label, (minority, changes) in LARGE_ATTACKS.items()
    }
    | {"oscillation, hidden, beside an honest group": Run(run_beside_group)},
    "few": {
        label: Run(partial(run_attack, minority, honest_count=SITE_COUNT - FEW_SIZE))
        for label, minority in FEW_ATTACKS.items()
    },
    "honest": {
        "unusual data": Run(partial(run_unusual_sites, FORMAT_VERSION)),
        "unusual data, format version 4": Run(partial(run_unusual_sites, 4)),
        "audited": Run(run_population, (1,)),
    },
}


def execute_run(section: str, label: str, seed: int) -> tuple[str, str, int, Trajectory]:
    return section, label, seed, SECTIONS[section][label].execute(seed)
