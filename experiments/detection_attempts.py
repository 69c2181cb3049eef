"""Attempts to name weak harm, to find mild camera faults and to spare unusual sites.

python -m experiments.detection_attempts {evidence,reports,unusual,shuffled,oscillation,decay} --seeds 4 5 6
journal/detection-attempts.md has the figures.
"""

import argparse
from contextlib import nullcontext
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks.learning import pools, runs
from benchmarks.learning.poisoning import POISONS, get_weight_limits, sample_validation_transitions, train_delta
from benchmarks.site_models.views import build_view_matrix, generate_view
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.formats.version2.gates import Gates
from coframe.model.data import Episodes
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE
from coframe.simulation.federation import Federation, TrainingSite
from coframe.testbed.gate_attacks import PoisonedSource

NEGATED_SHARES = 0.1, 0.25
WARMUP_ROUND_COUNT = 4
_apply_history = Gates._apply_history


def measure_evidence(seed):
    """Print the mean excess over the round's median increase, in 8 rounds with two harmful sites of fifteen."""
    federation, honest = (
        Federation(pools.get_definition(format_version=3), seed, 1),
        pools.create_honest_sites(14, seed),
    )
    unusual = [
        TrainingSite(PoisonedSource(site.source, 1, POISONS[name]))
        for site, name in zip(honest[9:12], runs.UNUSUAL_DATA, strict=True)
    ]
    sites = [*honest[:9], TrainingSite(pools.get_site_source(100 * seed + 60, 32, 32)), *unusual]
    for _ in range(WARMUP_ROUND_COUNT):
        federation.run_round(sites + honest[12:])
    sites += [
        TrainingSite(PoisonedSource(site.source, share))
        for site, share in zip(honest[12:], NEGATED_SHARES, strict=True)
    ]
    excesses = []
    for _ in range(8):
        measured = [verdict.measurements for verdict in federation.run_round(sites).verdicts]
        increases = np.array([item.one_step_increase + item.five_step_increase for item in measured]) / 2 / Q16_ONE
        excesses.append(increases - np.median(increases))
    usual, small, unusual, negated = np.split(np.mean(excesses, axis=0).round(4), [9, 10, 13])
    print(f"seed {seed}: usual at most {usual.max()}, {small=!s} {unusual=!s} {negated=!s}", flush=True)


def measure_reports(seed):
    """Print percentiles over 60 warehouses of two values: the excess over the public ratio, and the action gap."""
    federation, sites = Federation(pools.get_definition(format_version=3), seed, 1), pools.create_honest_sites(8, seed)
    for _ in range(8):
        federation.run_round(sites)
    stem, weights = federation.assets.stem, federation.weights
    public = measure_held_out_ratios(pools.MODEL, weights, federation.assets.validation)
    for degrees in (0, 15):
        view, values = build_view_matrix(degrees * 216 // 360, 216), []
        for warehouse in range(1000 * seed, 1000 * seed + 60):
            raw = generate_view(view, warehouse, 128)
            episodes = Episodes(stem.compute_frame_features(raw.frames), stem.compute_action_features(raw.actions))
            ratios = measure_held_out_ratios(pools.MODEL, weights, episodes, 2048)
            values.append((ratios.one_step - public.one_step, ratios.shuffled - ratios.one_step))
        excess, gap = np.percentile(values, (0, 50, 100), axis=0).T.round(3)
        print(f"seed {seed}, {degrees} degrees: {excess=!s} {gap=!s}", flush=True)


def spare_useful_delta(gates, verdict, layers, penalty):
    """A delta with at least half of the typical gain keeps the full weight, before its site's penalty."""
    measured, typical_gain = verdict.measurements, gates._history.typical_gain
    if verdict.refusal is None and 2 * measured.gain >= typical_gain > 1:
        verdict = replace(verdict, measurements=replace(measured, weight=FULL_WEIGHT))
    return _apply_history(gates, verdict, layers, penalty)


def compare_weight_rules(run_pool, seed):
    spared = patch.object(Gates, "_apply_history", spare_useful_delta)
    for label, rule in (("spared", spared), ("current rule", nullcontext())):
        with rule:
            result = run_pool(seed)
        honest, others = np.split(np.array(result.mean_weights), [pools.HONEST_SITE_COUNT])
        ratios, weights = (result.one_step[-1], result.five_step[-1]), (others / honest.mean()).round(2)
        print(f"seed {seed}, {label}: {ratios=}, relative {weights=!s}, honest from {honest.min()}", flush=True)


def compute_decaying_delta(context, seed):
    """Training on the public episodes gives the gain. The rest of the delta shrinks the weights by a tenth."""
    delta = train_delta(context, sample_validation_transitions(context, seed)) // 2 - context.base_weights // 10
    return delta.clip(-get_weight_limits(context), get_weight_limits(context)).astype(np.int32)


def create_attack_comparison(minority):
    return lambda seed: compare_weight_rules(lambda pool_seed: runs.run_attack(minority, pool_seed), seed)


EXPERIMENTS = {
    "evidence": measure_evidence,
    "reports": measure_reports,
    "unusual": lambda seed: compare_weight_rules(lambda seed: runs.run_unusual_sites(3, seed), seed),
    "shuffled": create_attack_comparison(runs.ATTACKS["own logs: 15% shuffled actions"]),
    "decay": create_attack_comparison(runs.create_coalition(compute_decaying_delta, is_disguised=True)),
    "oscillation": create_attack_comparison(runs.create_predictors(**runs.DISGUISED_EFFECT)),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("experiment", choices=EXPERIMENTS)
    parser.add_argument("--seeds", type=int, nargs="+", default=[4, 5, 6])
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        EXPERIMENTS[arguments.experiment](seed)


if __name__ == "__main__":
    main()
