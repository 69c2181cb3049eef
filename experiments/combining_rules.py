"""Changes of the combining rules that would need a new round format. journal/combining-attempts.md has the figures.

python -m experiments.combining_rules {revert,halving,noise,separation,small-pool} --seeds 1 2 3 [--logs LOGS]
"""

import argparse
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks.learning import pools, runs
from benchmarks.privacy import revisions
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.formats.version2.result_check import ResultCheck
from coframe.formats.version3.result_check import Version3ResultCheck
from coframe.model.data import EpisodeSource
from coframe.protocol.model_config import Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition

OLD_POOL_REVISION = 2000
STALE_BEST_REVISION_COUNT = 16
NOISE_FACTORS = (0, 1, 4, 16)  # Multiples of the update's RMS.

_count_independent_windows = Version3ResultCheck._count_independent_windows


def measure_head(federation):
    ratios = measure_held_out_ratios(pools.MODEL, federation.weights, pools.get_held_out_episodes(), 16384)
    return f"{ratios.one_step:.4f} / {ratios.five_step:.4f}"


def compare_revert_rates(seed, _):
    """A rate that depends on the base's own revision number gives a reverted pool the trajectory of a new one."""
    definition, sites = pools.get_definition(seed, format_version=3), pools.create_honest_sites(8, seed)
    for label, number, full_rate_revisions in (
        ("rate of the target", 0, 16),
        ("current rule", OLD_POOL_REVISION, 16),
        ("full_rate_revisions raised", OLD_POOL_REVISION, OLD_POOL_REVISION),
    ):
        gates = replace(definition.config.gates, full_rate_revisions=full_rate_revisions)
        federation = Federation(definition, seed, 1, gates)
        federation._head = federation._best = federation._head._replace(number=number)
        start = measure_head(federation)
        for _ in range(8):
            federation.run_round(sites)
        print(f"seed {seed}, {label}: {start} to {measure_head(federation)}", flush=True)


def choose_better_update(check, update, finished, halve_update, finish_update):
    """Always try the halved update. ``halving_count`` stays 0, because it would mark the round as unstable."""
    chosen = _halve_harmful_update(check, update, finished, halve_update, finish_update)
    if chosen[1].metrics.halving_count or finished.skip:
        return chosen
    halved = halve_update(update, len(finished.weights))
    candidate = finish_update(halved)
    is_better = candidate.skip is None and candidate.metrics.ratios.total < finished.metrics.ratios.total
    return (halved, candidate) if is_better else chosen


_halve_harmful_update = ResultCheck.halve_harmful_update


def compare_halving_rules(seed, _):
    attacks = {"control": runs.ATTACKS[runs.NO_ATTACK], "oscillation": runs.create_predictors(**runs.DISGUISED_EFFECT)}
    for attack, minority in attacks.items():
        for label, rule in (("better of two", choose_better_update), ("current rule", _halve_harmful_update)):
            with patch.object(ResultCheck, "halve_harmful_update", rule):
                result = runs.run_attack(minority, seed)
            print(f"seed {seed}, {attack}, {label}: {result.one_step} / {result.five_step}", flush=True)


def add_noise(values, factor, generator):
    return values + generator.normal(0, factor * np.sqrt(np.square(values, dtype=np.float64).mean()), values.shape)


def compare_noisy_learning(seed, _):
    """The noise enters the weights but not the momentum, which favors learning."""
    sites, generator = pools.create_honest_sites(8, seed), np.random.default_rng(seed)
    for factor in NOISE_FACTORS:
        federation, skip_count = Federation(pools.get_definition(seed, format_version=3), seed, 1), 0
        validate_revision = Version3ResultCheck.validate_revision

        def validate_noisy(check, applied, *arguments, factor=factor, pool=federation, validate=validate_revision):
            base = (pool._best if pool.review.history.reverts_to_best else pool._head).weights
            weights = base + add_noise(applied.weights - base, factor, generator).astype(np.int32)
            return validate(check, applied._replace(weights=weights), *arguments)

        with patch.object(Version3ResultCheck, "validate_revision", validate_noisy):
            for _ in range(12):
                skip_count += federation.run_round(sites).skip is not None
        print(f"seed {seed}, noise {factor}: {measure_head(federation)}, {skip_count} of 12 skipped", flush=True)


def compare_noisy_separation(seed, _):
    """Add the noise to the mean deltas of one noise-free run of 48 rounds, with 20 sites of which 5% are absent."""
    site_seeds, generator = range(100_000 * seed, 100_000 * seed + 20), np.random.default_rng(seed)
    with patch.multiple(revisions, ROUND_COUNT=48, SIMULATED_ROUNDS=(16, 32)):
        options = argparse.Namespace(seed=seed, threads=1, absence=0.05, format_version=3)
        observed = revisions.observe_rounds(site_seeds, options)
    simulated, build_maps = np.array(observed.simulated_deltas), revisions.build_shelf_maps
    coefficients = revisions.solve_ridge(simulated @ simulated.T, np.array(observed.simulated_maps), 0.01)
    truth = revisions.Truth(build_maps(site_seeds), build_maps(range(7000, 7300)), build_maps(range(300)).mean(0))
    for factor in NOISE_FACTORS:
        print(f"seed {seed}, noise {factor}:", flush=True)
        deltas = np.float32([add_noise(delta, factor, generator) for delta in observed.mean_deltas])
        revisions.print_blind_recovery(deltas @ simulated.T @ coefficients, truth)


def count_windows_while_best_is_recent(check, episodes):
    """Return to the narrow standard error once no revision has been the best for STALE_BEST_REVISION_COUNT."""
    is_stale = check._record.parent_revision - check._record.best_revision >= STALE_BEST_REVISION_COUNT
    return None if is_stale else _count_independent_windows(check, episodes)


def compare_small_pool_rules(seed, logs):
    from benchmarks.model import real_logs  # Only this experiment needs the log readers.

    for number, split in reversed(list(enumerate(real_logs.SPLITS, 1))):
        data = real_logs.read_split(logs, split)
        definition = create_pool_definition(
            data.model, Recipe(), RoundPolicy(quorum=3), seed, data.public, thread_count=1, require_improvement=False
        )
        sites = [TrainingSite(EpisodeSource(site)) for site in data.sites]
        narrowed = patch.object(Version3ResultCheck, "_count_independent_windows", count_windows_while_best_is_recent)
        for label, rule in (("narrow when stale", narrowed), ("current rule", nullcontext())):
            federation, ratios, revert_count = Federation(definition, seed, 1), [], 0
            with rule:
                for _ in range(90):
                    federation.run_round(sites)
                    revert_count += federation.review.history.reverts_to_best
                    ratios.append(measure_held_out_ratios(data.model, federation.weights, data.held_out)[:2])
            last, mean = np.round(ratios[-1], 3), np.mean(ratios[-20:], axis=0).round(3)
            print(f"seed {seed}, split {number}, {label}: {last=!s} {mean=!s} {revert_count=}", flush=True)


EXPERIMENTS = {
    "revert": compare_revert_rates,
    "halving": compare_halving_rules,
    "noise": compare_noisy_learning,
    "separation": compare_noisy_separation,
    "small-pool": compare_small_pool_rules,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("experiment", choices=EXPERIMENTS)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--logs", type=Path, help="For small-pool: logs with at least six episodes.")
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        EXPERIMENTS[arguments.experiment](seed, arguments.logs)


if __name__ == "__main__":
    main()
