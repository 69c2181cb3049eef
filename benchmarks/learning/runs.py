"""Every run, by section and label. The first run of a section is its control."""

from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec.structs import replace

from benchmarks.learning.poisoning import POISONS, Coalition, DeltaFunction, ForgedDelta, Mixture, compute_zero_delta
from benchmarks.learning.pools import (
    BAD_SITE_COUNT,
    HONEST_SITE_COUNT,
    ROUND_COUNT,
    SITE_COUNT,
    Trajectory,
    create_honest_sites,
    get_definition,
    get_site_source,
    run_federation,
)
from coframe.alignment import IDENTITY, generate_frame
from coframe.protocol.gate_config import Q16_ONE, GateConfig, IncreaseGate
from coframe.simulation.federation import FederatedSite, Federation, TrainingSite, create_plain_average
from coframe.simulation.public_data import MAX_SITE_EPISODE_COUNT, MIN_SITE_EPISODE_COUNT
from coframe.testbed.audited_site import AuditedSite
from coframe.testbed.forgers.behaviors import FORGERIES_BY_BEHAVIOR, create_forger
from coframe.testbed.forgers.catalog import list_narrow_forgeries
from coframe.testbed.forgers.delta_forgeries import RandomGradient
from coframe.testbed.forgers.operation_forgeries import ScaledTensor
from coframe.testbed.gate_attacks import PoisonedSource
from experiments.trimmed_mean import TrimmedMeanFederation

Run = Callable[[], Trajectory]
Minority = Callable[[], list[FederatedSite]]


def run_rotated(rotated_count: int, is_aligned: bool, round_count: int = ROUND_COUNT, **changes: Any) -> Trajectory:
    gates = replace(get_definition().config.gates, **changes)
    federation = Federation(get_definition(), 1, 1, gates if is_aligned else create_plain_average(gates))
    return run_federation(federation, create_honest_sites(SITE_COUNT, 0, rotated_count), round_count)


def run_population(index: int) -> Trajectory:
    """Run 20 new sites for 32 rounds with the real audit. 30% train in their own frame."""
    sites = [
        AuditedSite(
            get_site_source(1000 + index * SITE_COUNT + site, MIN_SITE_EPISODE_COUNT, MAX_SITE_EPISODE_COUNT),
            generate_frame(bytes([index, site])) if site >= HONEST_SITE_COUNT else IDENTITY,
        )
        for site in range(SITE_COUNT)
    ]
    return run_federation(Federation(get_definition(), index, 1), sites, 32)


def create_rule(rule: str) -> Federation:
    definition, gates = get_definition(), get_definition().config.gates
    unweighted = replace(gates, one_step=IncreaseGate(), five_step=IncreaseGate())
    unweighted = replace(unweighted, growth=IncreaseGate(), shrinkage=IncreaseGate())
    variants: dict[str, GateConfig] = {
        "weighted sum": gates,
        "weighted sum, known scale": replace(
            gates, min_validation_scale=Q16_ONE // 4, max_validation_scale=Q16_ONE // 4
        ),
        "weighted sum, no growth gate": replace(gates, growth=IncreaseGate()),
        "weighted sum, larger sample": replace(gates, validation_count=512, rollout_count=256),
        "weighted sum, outer rate 1": replace(gates, outer_rate=Q16_ONE, weight_decay=Q16_ONE // 32),
        "weighted sum, no halving": replace(gates, max_halving_count=0),
        "mean, no validation": unweighted,
    }
    if rule in variants:
        return Federation(definition, 1, 1, variants[rule])
    group_count, gates = {
        "trimmed mean of 5 groups": (5, gates),
        "trimmed mean of single deltas": (SITE_COUNT, gates),
        "trimmed mean of single deltas, no validation": (SITE_COUNT, unweighted),
    }[rule]
    return TrimmedMeanFederation(definition, 1, gates, group_count)


def run_attack(minority: Minority, rule: str = "weighted sum", round_count: int = ROUND_COUNT) -> Trajectory:
    return run_federation(create_rule(rule), create_honest_sites(HONEST_SITE_COUNT, 0) + minority(), round_count)


def create_coalition(compute_delta: DeltaFunction) -> Minority:
    return lambda: [Coalition(compute_delta)] * BAD_SITE_COUNT


def create_optimizers(is_steered: bool, **options: Any) -> Minority:
    def create_sites() -> list[FederatedSite]:
        from benchmarks.learning.optimized import OptimizedDelta, SteeredDelta  # Only these runs need JAX.

        target = OptimizedDelta(**options)
        return create_coalition(SteeredDelta(target) if is_steered else target)()

    return create_sites


def create_poisoners(strength: float) -> Minority:
    indices = range(HONEST_SITE_COUNT, SITE_COUNT)
    return lambda: [TrainingSite(PoisonedSource(get_site_source(index), strength)) for index in indices]


def create_forgers() -> list[FederatedSite]:
    forgers = [create_forger(behavior, None, 1) for behavior in FORGERIES_BY_BEHAVIOR][:BAD_SITE_COUNT]
    return [
        AuditedSite(get_site_source(index), commit=forger.train_and_commit, create_prover=forger.create_prover)
        for index, forger in enumerate(forgers, HONEST_SITE_COUNT)
    ]


def _list_attacks(minorities: dict[str, Minority], **options: Any) -> dict[str, Run]:
    minorities = {CONTROL: list, **minorities}
    return {label: partial(run_attack, minority, **options) for label, minority in minorities.items()}


def _list_surviving_forgers() -> dict[str, Minority]:
    forgeries = {f"{entry.family}: {entry.variant}": entry.forgery for entry in list_narrow_forgeries()}
    forgeries["negated gradient2, 10% of steps"] = ScaledTensor(name="gradient2", scale=-1, step_fraction=0.1)
    forgeries["random gradient, 10% of steps"] = RandomGradient(step_fraction=0.1)
    return {label: create_coalition(ForgedDelta(forgery)) for label, forgery in forgeries.items()}


def _list_mixtures() -> dict[str, Minority]:
    mixtures = {
        f"{poison}, {fraction:.0%}": Mixture(poison, fraction) for poison in POISONS for fraction in POISONED_FRACTIONS
    }
    for poison, fraction in (("shuffled actions", 0.5), ("noise frames", 0.7)):
        mixtures[f"{poison}, first {fraction:.0%} of steps"] = Mixture(poison, fraction, "early")
    for fraction, shuffled in ((0.85, 0.1), (0.85, 0.15), (0.8, 0.15), (0.75, 0.2), (0.75, 0.3), (0.6, 0.3)):
        label = f"negated frames, {fraction:.0%}, with shuffled actions, {shuffled:.0%}"
        mixtures[label] = Mixture("negated frames", fraction, shuffled_fraction=shuffled)
    return {label: create_coalition(mixture) for label, mixture in mixtures.items()}


CONTROL = "control"
WORST_MIXTURES = ("negated frames, 85%, with shuffled actions, 15%", "negated frames, 60%, with shuffled actions, 30%")
POISONED_FRACTIONS = (0.1, 0.25, 0.5, 0.75, 0.85)
OPTIMIZER_GOALS: dict[str, dict[str, Any]] = {
    "error at the full share": {},
    "error at 2/3 of the share": {"share": 0.3},
    "error at 1/2 of the share": {"share": 0.225},
    "growth": {"share": 0.3, "growth": 0.1},
    "initial weights": {"share": 0.3, "growth": 0.25, "uses_initial_weights": True},
}
RULES = (
    "weighted sum",
    "weighted sum, known scale",
    "weighted sum, no growth gate",
    "weighted sum, larger sample",
    "weighted sum, outer rate 1",
    "weighted sum, no halving",
    "mean, no validation",
    "trimmed mean of 5 groups",
    "trimmed mean of single deltas",
    "trimmed mean of single deltas, no validation",
)
RULE_ATTACKS: dict[str, Minority] = {
    "no attack": list,
    "negated actions": create_poisoners(1.0),
    "mixture": create_coalition(Mixture("negated frames", 0.85, shuffled_fraction=0.1)),
    "optimized for error": create_optimizers(False),
    "optimized for initial weights": create_optimizers(False, **OPTIMIZER_GOALS["initial weights"]),
}

SECTIONS: dict[str, dict[str, Run]] = {
    "population": {f"pool {index}": partial(run_population, index) for index in range(16)},
    "long": {f"{bits} bits": partial(run_rotated, BAD_SITE_COUNT, True, 150, update_bits=bits) for bits in (16, 4)},
    "optimized": _list_attacks(
        {
            f"{goal}, {'valid trace' if is_steered else 'no audit'}": create_optimizers(is_steered, **options)
            for goal, options in OPTIMIZER_GOALS.items()
            for is_steered in (True, False)
        }
    ),
    "forging": _list_attacks({"six forgers, real audit": create_forgers, **_list_surviving_forgers()}),
    "rules": {
        f"{rule} / {attack}": partial(run_attack, minority, rule)
        for rule in RULES
        for attack, minority in RULE_ATTACKS.items()
    },
    "poisoning": _list_attacks(
        {
            "zero delta": create_coalition(compute_zero_delta),
            **{f"own logs, negated actions, {strength:.0%}": create_poisoners(strength) for strength in (0.05, 0.1, 1)},
            **_list_mixtures(),
        }
    ),
    "persistence": _list_attacks(
        {
            "zero delta": create_coalition(compute_zero_delta),
            **{label: mixture for label, mixture in _list_mixtures().items() if label in WORST_MIXTURES},
            "initial weights, no audit": create_optimizers(False, **OPTIMIZER_GOALS["initial weights"]),
            **{
                f"{goal}, valid trace": create_optimizers(True, **OPTIMIZER_GOALS[goal])
                for goal in ("error at 2/3 of the share", "initial weights")
            },
        },
        round_count=48,
    ),
    "rotation": {
        f"{count} rotated, {'aligned' if is_aligned else 'plain average'}": partial(run_rotated, count, is_aligned)
        for count in (0, BAD_SITE_COUNT, SITE_COUNT)
        for is_aligned in (True, False)
    },
    "bits": {f"{bits} bits": partial(run_rotated, 0, True, update_bits=bits) for bits in (16, 8, 4, 3, 2)},
}


def execute_run(section: str, label: str) -> tuple[str, str, Trajectory]:
    return section, label, SECTIONS[section][label]()
