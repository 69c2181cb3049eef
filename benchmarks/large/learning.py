"""The held-out ratios of `full` and `large` in each round, with the same honest sites and each preset's own gates.

Run ``python -m benchmarks.large.learning``. A delta of `large` takes 7 CPU-minutes, and the run about 10 GB of memory.
"""

import argparse

from coframe.aggregation.validation import measure_held_out_ratios
from coframe.concurrency.resources import count_available_cores
from coframe.model.data import EpisodeSource
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.public_data import generate_held_out_episodes
from coframe.simulation.warehouse import generate_episodes

SAMPLE_COUNT = 2048


def train_pool(preset: str, site_count: int, round_count: int) -> None:
    model, thread_count = MODEL_PRESETS[preset], count_available_cores()
    definition = create_pool_definition(model, Recipe(), RoundPolicy(1), 1, cache_directory=get_cache_directory())
    federation = Federation(definition, 1, thread_count=1)
    stem = federation.assets.stem
    held_out = generate_held_out_episodes(stem)
    sources = [EpisodeSource(generate_episodes(stem, seed, 1024)) for seed in range(1, 1 + site_count)]
    sites = [TrainingSite(source, thread_count=thread_count) for source in sources]
    for round_number in range(1 + round_count):
        verdicts = federation.run_round(sites).verdicts if round_number else []
        weights = [item.measurements.weight if item.measurements and not item.refusal else 0 for item in verdicts]
        one_step, five_step, _ = measure_held_out_ratios(
            model, federation.weights, held_out, SAMPLE_COUNT, thread_count
        )
        print(f"{preset}, round {round_number}: {one_step:.3f} and {five_step:.3f}; weights {weights}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.large.learning", description=__doc__)
    parser.add_argument("--presets", nargs="+", choices=MODEL_PRESETS, default=["full", "large"])
    parser.add_argument("--sites", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    for preset in arguments.presets:
        train_pool(preset, arguments.sites, arguments.rounds)


if __name__ == "__main__":
    main()
