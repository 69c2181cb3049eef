"""What centering each scene separately costs on real logs.

python -m benchmarks.privacy.real_scenes LOGS

The logs have six episodes, of which the first four show one scene. Two of those are public, and one is held out. Three
sites each hold a third of the other three episodes. That is below the sample that a site needs, so the scenes are
found once, in all six. journal/scene-components.md has the measured values.
"""

import argparse
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.learning.pools import CenteringSite
from benchmarks.model.real_logs import read_split
from coframe.aggregation.centering import compute_frame_offset, shift_frames
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.model.data import Episodes, EpisodeSource, Transitions
from coframe.protocol.model_config import Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation
from coframe.simulation.genesis import create_pool_definition
from coframe.site import scene_differences

# The public episodes, the sites' episode of the first scene, and the held-out one.
SPLITS = ([0, 1], 2, 3), ([2, 3], 0, 1), ([0, 3], 1, 2)
SITE_COUNT, ROUND_COUNT, AVERAGED_ROUND_COUNT = 3, 16, 8


def measure_split(path: Path, public: list[int], own: int, held_out: int, seeds: list[int]) -> None:
    data = read_split(path, (public, [own], [4], [5], [*public, held_out], [held_out]))
    frames = np.vstack([part.frame_features for part in data.sites])
    actions = np.vstack([part.action_features for part in data.sites])
    transitions = Transitions(frames[:, 0], frames[:, 1], actions[:, 0], np.arange(len(frames), dtype=np.uint64))
    with patch.object(scene_differences, "MIN_SAMPLE_COUNT", 1024):
        points = scene_differences.project_frames(data.public.stem, transitions)
        print("Examples by scene:", np.bincount(scene_differences.find_scenes(*points)[0]))
        removed = scene_differences.remove_scene_differences(data.public.stem, transitions)
    definition = create_pool_definition(
        data.model, Recipe(), RoundPolicy(SITE_COUNT), 1, data.public, thread_count=1, require_improvement=False
    )
    count = len(frames) - data.sites[-1].episode_count
    for label, rows in {"site": frames, "scene": np.stack([removed.current, removed.next], axis=1)}.items():
        parts = (Episodes(rows, actions).select(slice(index, count, SITE_COUNT)) for index in range(SITE_COUNT))
        sites, ratios = [CenteringSite(EpisodeSource(part)) for part in parts], []
        for seed in seeds:
            federation = Federation(definition, seed, 1)
            sources = frames[:count], data.sites[0].frame_features
            offsets = [compute_frame_offset(federation.assets, source) for source in sources]
            shifted = (shift_frames(data.held_out.frame_features, offset) for offset in offsets)
            tests = [replace(data.held_out, frame_features=features) for features in shifted]
            for number in range(ROUND_COUNT):
                federation.run_round(sites)
                if number >= ROUND_COUNT - AVERAGED_ROUND_COUNT:
                    ratios.append([measure_held_out_ratios(data.model, federation.weights, item)[:2] for item in tests])
        by_site, by_scene = np.mean(ratios, axis=0).round(3)
        print(f"Centered by {label}: {by_site} with the site's offset, {by_scene} with the scene's", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("logs", type=Path)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2])
    arguments = parser.parse_args()
    for split in SPLITS:
        measure_split(arguments.logs, *split, arguments.seeds)


if __name__ == "__main__":
    main()
