"""Compare the combining rules of format versions 3 and 4 in small pools. journal/version4-combining.md has the figures.

python -m experiments.version4_rules {real,pinning,synthetic,poisoner} --seeds 4 5 6 [--logs LOGS]
"""

import argparse
import dataclasses
import itertools
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from benchmarks.learning import pools
from benchmarks.learning.poisoning import POISONS
from benchmarks.model import real_logs
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.formats.version3 import VERSION_3_COMBINING
from coframe.formats.version4 import VERSION_4_COMBINING, result_check
from coframe.model.data import EpisodeSource
from coframe.protocol.model_config import Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation import federation as federation_module
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition
from coframe.testbed.gate_attacks import PoisonedSource

PINNING_ROUND_COUNT = 5


def list_splits():
    """Return the three splits of the manual, and then the others of six episodes in a fixed random order."""
    splits = [
        (list(public), *([index] for index in range(6) if index not in (*public, held_out)), [held_out])
        for public in itertools.combinations(range(6), 2)
        for held_out in range(6)
        if held_out not in public
    ]
    others = [split for split in splits if split not in real_logs.SPLITS]
    return real_logs.SPLITS + [others[index] for index in np.random.default_rng(0).permutation(len(others))]


def compare_rules(options, label, definition, seed, list_sites, held_out):
    """Run one pool under each rule. All have the same genesis, gates, round secrets and batches."""
    create_context = federation_module.create_round_context
    for stale_count in (None, *options.stale_counts):
        rules = VERSION_4_COMBINING if stale_count else VERSION_3_COMBINING
        federation, ratios, counts = Federation(definition, seed, 1), [], np.zeros(4, int)

        def create_patched_context(*arguments, rules=rules):
            with patch("coframe.formats.loading.get_round_format") as get_format:
                get_format.return_value.combining = rules
                return create_context(*arguments)

        with (
            patch.object(federation_module, "create_round_context", create_patched_context),
            patch.object(result_check, "STALE_BEST_REVISION_COUNT", stale_count),
        ):
            for index in range(options.rounds):
                verdicts, metrics, skip = federation.run_round(list_sites(index, federation))
                weights = [verdict.measurements.weight for verdict in verdicts if not verdict.refusal]
                is_capped = metrics is not None and metrics.total_weight < sum(weights)
                counts += federation.review.history.reverts_to_best, skip is not None, metrics is None, is_capped
                ratios.append(measure_held_out_ratios(federation.config.model, federation.weights, held_out, 2048)[:2])
        figures = *ratios[-1], *np.mean(ratios[-10:], axis=0), np.max(ratios[len(ratios) // 4 :], axis=0)[0]
        print(label, seed, stale_count or "v3", *(f"{value:.4f}" for value in figures), *counts, flush=True)


def run_real_pool(options, split_index, seed):
    data = real_logs.read_split(options.logs, list_splits()[split_index])
    definition = create_pool_definition(
        data.model, Recipe(options.steps), RoundPolicy(3), seed, data.public, thread_count=1, require_improvement=False
    )
    if options.without_withheld:
        config = replace(definition.config, withheld=UNSET)
        definition = dataclasses.replace(definition, config=config, withheld_bytes=None)
    sites = [TrainingSite(EpisodeSource(site)) for site in data.sites]

    def list_sites(round_index, federation):
        is_attacked = options.experiment == "pinning" and round_index < PINNING_ROUND_COUNT
        return sites + [TrainingSite(EpisodeSource(federation.assets.validation))] * is_attacked

    compare_rules(options, f"split-{split_index + 1}", definition, seed, list_sites, data.held_out)


def run_synthetic_pool(options, site_count, seed):
    definition, sites = pools.get_definition(1, format_version=3), pools.create_honest_sites(site_count, seed)
    if options.experiment == "poisoner":
        sites[-1] = TrainingSite(PoisonedSource(sites[-1].source, 1, POISONS[options.poison]))
    config = replace(definition.config, rounds=RoundPolicy(options.quorum))
    definition = dataclasses.replace(definition, config=config)
    compare_rules(options, f"sites-{site_count}", definition, seed, lambda *_: sites, pools.get_held_out_episodes())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("experiment", choices=["real", "pinning", "synthetic", "poisoner"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[4, 5, 6])
    parser.add_argument("--logs", type=Path, help="For real and pinning: logs with at least six episodes.")
    parser.add_argument("--splits", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--site-counts", type=int, nargs="+", default=[3, 4])
    parser.add_argument("--quorum", type=int, default=3)
    parser.add_argument("--poison", choices=POISONS, default="shuffled actions")
    parser.add_argument("--rounds", type=int, default=90)
    parser.add_argument("--steps", type=int, default=Recipe().local_steps)
    parser.add_argument("--stale-counts", type=int, nargs="+", default=[result_check.STALE_BEST_REVISION_COUNT])
    parser.add_argument("--without-withheld", action="store_true")
    parser.add_argument("--processes", type=int, default=6)
    options = parser.parse_args()
    run_pool, cases = run_synthetic_pool, options.site_counts
    if options.experiment in ("real", "pinning"):
        run_pool, cases = run_real_pool, [number - 1 for number in options.splits]
    print("pool seed rule last_1 last_5 mean_1 mean_5 max_1 reverts skips below_quorum capped", flush=True)
    with ProcessPoolExecutor(options.processes) as executor:
        list(executor.map(partial(run_pool, options), *zip(*itertools.product(cases, options.seeds), strict=True)))


if __name__ == "__main__":
    main()
