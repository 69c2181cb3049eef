"""What a site without held-out episodes could vote with. See journal/bugs/small-pool-regression.md.

python -m experiments.votes_of_small_sites --logs LOGS --splits 0 1 2

LOGS has six episodes: two are public, three sites have one each, and the last one measures the pool. Without LOGS, the
pools have the tests' tiny model and three synthetic sites of six episodes, and a split is a seed.
"""

import argparse
import dataclasses
import itertools
import json
from pathlib import Path

import numpy as np

from benchmarks.learning.ageing import VotingSite
from coframe.aggregation.assets import decode_assets, encode_withheld_episodes
from coframe.aggregation.centering import center_episodes
from coframe.aggregation.validation import HORIZON, measure_held_out_ratios
from coframe.datasets import LogSource, open_logs, read_public_data
from coframe.datasets.clips import join_windows
from coframe.model.data import Episodes, EpisodeSource, interleave_episodes
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.public_data import PublicData
from coframe.simulation.warehouse import generate_episodes, generate_mixed_episodes
from tests.known_issues.pools import STEM, create_definition

RULES = ("none", "public", "tail")


def create_site(rule: str, episodes: Episodes, gap: int) -> VotingSite:
    """``gap`` windows separate the training part from the last fifth."""
    if rule == "tail":
        start = episodes.episode_count * 4 // 5
        return VotingSite(
            EpisodeSource(episodes.select(slice(start - gap))), held_out=episodes.select(slice(start, None))
        )
    return VotingSite(EpisodeSource(episodes), votes="honest" if rule == "public" else "none")


def load_real_pool(path: Path, split: int):
    pairs = list(itertools.combinations(range(6), 2))
    generator = np.random.default_rng(split)
    public = list(pairs[7 * split % len(pairs)])
    others = generator.permutation([index for index in range(6) if index not in public])
    logs = open_logs(path)
    model, stem, episodes = read_public_data(
        dataclasses.replace(logs, episodes=logs.episodes[np.array(public)]), MODEL_PRESETS["small"]
    )
    options = {"thread_count": 1, "require_improvement": False, "cache_directory": get_cache_directory()}
    definition = create_pool_definition(model, Recipe(), RoundPolicy(3), 1, PublicData(stem, episodes), **options)
    sources = (
        LogSource(dataclasses.replace(logs, episodes=logs.episodes[np.array([index])]), stem) for index in others
    )
    assets = decode_assets(definition.assets_bytes)
    *sites, test = (center_episodes(assets, join_windows(item.sample_clips(4096, b"").clips)) for item in sources)
    return definition, sites, test, HORIZON * stem.frame_stride // 2


def create_synthetic_pool(seed: int, is_leaked: bool):
    sites = [generate_episodes(STEM, 100 * seed + index, 6) for index in range(3)]
    withheld = (
        interleave_episodes([item.select(slice(2)) for item in sites])
        if is_leaked
        else generate_episodes(STEM, 100 * seed + 9, 2)
    )
    definition = dataclasses.replace(
        create_definition(FORMAT_VERSION), withheld_bytes=encode_withheld_episodes(withheld)
    )
    return definition, sites, generate_mixed_episodes(STEM, range(900, 916), 32), 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--logs", type=Path)
    parser.add_argument("--splits", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--rules", nargs="+", default=RULES)
    parser.add_argument("--rounds", type=int, default=24)
    parser.add_argument("--leaked", action="store_true", help="The sites train on the synthetic withheld episodes.")
    options = parser.parse_args()
    for split in options.splits:
        definition, sources, test, gap = (
            load_real_pool(options.logs, split) if options.logs else create_synthetic_pool(split, options.leaked)
        )
        for rule in options.rules:
            pool, ratios, revert_count, notice_count = Federation(definition, split, 1), [], 0, 0
            sites = [create_site(rule, episodes, gap) for episodes in sources]
            for _ in range(options.rounds):
                ratios.append(round(measure_held_out_ratios(pool.config.model, pool.weights, test, 2048).one_step, 3))
                metrics = pool.run_round(sites).metrics
                revert_count += pool.review.history.reverts_to_best
                notice_count += bool(metrics and (metrics.objection or metrics.is_inconclusive))
            rise = float(np.max(ratios - np.minimum.accumulate(ratios)))
            summary = {"rise": round(rise, 3), "last": round(float(np.mean(ratios[-8:])), 3), "reverts": revert_count}
            print(
                json.dumps({"split": split, "rule": rule, **summary, "notices": notice_count, "ratios": ratios}),
                flush=True,
            )


if __name__ == "__main__":
    main()
