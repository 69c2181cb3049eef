"""The harm of deltas that can pass the audit, in a nearly converged pool of 7 honest sites and 3 others.

python -m benchmarks.learning.converged --seeds 11 12 14 15

The model is tiny, and a round has 32 steps. The adapted cases mix false biases into an honest delta, so that their
gain stays within the margin for honest sites. journal/honest-weights.md has the measured values.
"""

import argparse
from functools import partial

import numpy as np

from coframe.aggregation.validation import measure_held_out_ratios
from coframe.model.data import EpisodeSource
from coframe.model.formats import Int32Array
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import FederatedSite, Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.warehouse import create_stem, generate_episodes, generate_mixed_episodes
from coframe.testbed.forgers.harm import DELTA_FUNCTIONS, LocalRun, SharedDeltaSite

MODEL, HONEST_COUNT, COALITION_SIZE = ModelConfig(64, 16, 64), 7, 3
ROUND_COUNT, AVERAGED_ROUND_COUNT = 12, 4  # The outer step oscillates.


def mix_false_biases(share: float, run: LocalRun) -> Int32Array:
    """``share`` is the forgery's part of the delta's length. The result stays within the recipe's range."""
    honest, forged = np.float64(run.honest_delta), np.float64(DELTA_FUNCTIONS["false biases"](run))
    return np.int32((1 - share) * honest + share * min(1, np.linalg.norm(honest) / np.linalg.norm(forged)) * forged)


CASES = DELTA_FUNCTIONS | {
    f"adapted: {share:.0%} false biases": partial(mix_false_biases, share) for share in (0.4, 0.7)
}


def measure_improvement(case: str | None, seed: int) -> float:
    stem, options = create_stem(MODEL), {"cache_directory": get_cache_directory(), "require_improvement": False}
    definition = create_pool_definition(MODEL, Recipe(32, delta_encoding="exact"), RoundPolicy(quorum=1), 1, **options)
    *sources, last = (
        EpisodeSource(generate_episodes(stem, 20 * seed + index, 128)) for index in range(HONEST_COUNT + 1)
    )
    sites: list[FederatedSite] = list(map(TrainingSite, sources))
    sites += [SharedDeltaSite(last, CASES[case])] * COALITION_SIZE if case else []
    federation, held_out = Federation(definition, seed, 1), generate_mixed_episodes(stem, range(900, 916), 32)
    ratios = [measure_held_out_ratios(definition.config.model, federation.weights, held_out).one_step]
    for _ in range(ROUND_COUNT):
        federation.run_round(sites)
        ratios.append(measure_held_out_ratios(definition.config.model, federation.weights, held_out).one_step)
    return ratios[0] - float(np.mean(ratios[-AVERAGED_ROUND_COUNT:]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "--seeds", type=int, nargs="+", default=[11, 12, 14, 15, 16, 17, 18], help="The pool of 13 gets worse."
    )
    seeds = parser.parse_args().seeds
    expected = np.array([measure_improvement(None, seed) for seed in seeds])
    print("The honest sites alone:", expected.round(4))
    for case in CASES:
        actual = np.array([measure_improvement(case, seed) for seed in seeds])
        print(f"{case}: {actual.sum() / expected.sum():.0%}", (actual / expected).round(2), flush=True)


if __name__ == "__main__":
    main()
