"""Held-out ratios of saved runs, for each way in which a user can prepare the frames.

python -m benchmarks.privacy.centering_cost CENTERED.npz UNCENTERED.npz

The files come from ``benchmarks.privacy.revisions``, with the same seed. journal/centering-recovery.md has the values.
"""

import argparse
from pathlib import Path

import numpy as np

from benchmarks.learning.pools import get_assets, get_definition
from benchmarks.privacy.aggregates import MODEL, STEM
from benchmarks.privacy.revisions import AVERAGED_ROUND_COUNT
from benchmarks.privacy.separation import OTHER_SEEDS
from coframe.aggregation.centering import compute_frame_offset, shift_frames
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.model.data import Episodes, interleave_episodes
from coframe.simulation.warehouse import generate_episodes

UNSEEN_SITE_COUNT = 32
# The number of episodes that give the offset, and the distance of their warehouse's seed from the scored one's.
OFFSET_SOURCES = {
    "no offset": (0, 0),
    "offset of 128 episodes": (128, 0),
    "offset of 8 episodes": (8, 0),
    "offset of 1 episode": (1, 0),
    "offset of another scene": (128, 50),
}


def generate_scored_episodes(seeds: list[int], episode_count: int, seed_distance: int) -> Episodes:
    """Return episodes on which no site trained, with the offset of ``episode_count`` further ones."""
    parts = []
    for seed in seeds:
        episodes = generate_episodes(STEM, seed, 64, 2)
        if episode_count:
            frames = generate_episodes(STEM, seed + seed_distance, episode_count, 1).frame_features
            shifted = shift_frames(episodes.frame_features, compute_frame_offset(get_assets(), frames))
            episodes = Episodes(shifted, episodes.action_features)
        parts.append(episodes)
    return interleave_episodes(parts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("paths", nargs="+", type=Path)
    paths = parser.parse_args().paths
    models = {"genesis": [get_definition().genesis_weights]}
    models |= {path.name: np.load(path)["revisions"][-AVERAGED_ROUND_COUNT:] for path in paths}
    groups = {"unseen": list(OTHER_SEEDS[:UNSEEN_SITE_COUNT]), "members": np.load(paths[0])["site_seeds"].tolist()}
    for group, seeds in groups.items():
        for label, source in OFFSET_SOURCES.items():
            episodes = generate_scored_episodes(seeds, *source)
            for name, revisions in models.items():
                ratios = [measure_held_out_ratios(MODEL, weights, episodes, 16384)[:2] for weights in revisions]
                print(f"{group}, {label}, {name}: {np.mean(ratios, axis=0).round(4)}")


if __name__ == "__main__":
    main()
