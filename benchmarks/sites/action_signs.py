"""Count the detections and the false alarms of the check for flipped signs and swapped arms.

Each pool has the published quarter of its public logs, and no site has a public episode. LOGS is a LeRobot data set of
a Unitree G1 with up to six episodes: each set of up to three is a pool, and each other episode is a site.
"""

import argparse
import tempfile
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from itertools import combinations
from pathlib import Path

import numpy as np

from benchmarks.site_models.views import RawEpisode, decode_real_logs, list_episodes, write_logs
from coframe.datasets import LogOptions, Logs, LogSource, open_logs, read_public_data
from coframe.datasets.action_signs import ActionEstimator, collect_transitions
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.simulation.public_data import PublicData, split_public_data
from coframe.simulation.warehouse import generate_raw_episodes

G1_SWAPPED_ORDERS = np.r_[7:14, :7, 14:26], np.r_[7:14, :7, 20:26, 14:20]  # The arms, without and with the hands.


def count_findings(public: Logs, sites: Iterable[Logs], swapped_orders: Sequence[np.ndarray]) -> Counter[str]:
    _, stem, episodes = read_public_data(public, MODEL_PRESETS["small"])
    estimator = ActionEstimator(stem, split_public_data(PublicData(stem, episodes), 1).validation)
    counts, names = Counter[str](), public.actions.names
    for logs in sites:
        clips = LogSource(logs, stem).sample_clips(4096, b"").clips
        actions = (transitions := collect_transitions(clips)).actions
        counts.update(sites=1, false_alarms=estimator.find_better_readings(names, transitions) != ([], None))
        for index, signs in enumerate(1 - 2 * np.eye(len(names))):
            readings = estimator.find_better_readings(names, transitions._replace(actions=actions * signs))
            counts.update(flips=1, found_flips=index in readings.negated_indices)
        for order in swapped_orders:
            readings = estimator.find_better_readings(names, transitions._replace(actions=actions[:, order]))
            counts.update(swaps=1, found_swaps=readings.exchange is not None)
    return counts


def measure_cases(real_path: Path, directory: Path) -> Iterator[tuple[str, Counter[str]]]:
    def open_episodes(name: str, episodes: Iterable[RawEpisode], frame_stride: int | None = None) -> Logs:
        options = LogOptions(check_ranges=False, frame_stride=frame_stride, fps=30)
        return open_logs(write_logs(directory / f"{name}.hdf5", episodes), options)

    def select_episodes(indices: Iterable[int]) -> Logs:
        return replace(real, episodes=real.episodes[np.array(list(indices))])

    def open_warehouses(seeds: Sequence[int], count: int) -> Logs:
        episodes = (item for seed in seeds for item in list_episodes(generate_raw_episodes(seed, count)))
        return open_episodes(f"{seeds[0]}-{len(seeds)}", episodes, 1)

    real = open_episodes("real", decode_real_logs(real_path, directory))
    for size in (1, 2, 3):
        counts = Counter[str]()
        for indices in combinations(range(real.episode_count), size):
            sites = (select_episodes([index]) for index in range(real.episode_count) if index not in indices)
            counts.update(count_findings(select_episodes(indices), sites, G1_SWAPPED_ORDERS))
        yield f"G1, {size} public episodes", counts
    for size in (1, 8):
        sites = (open_warehouses([seed], 64) for seed in range(1000, 1040))
        yield f"Warehouse, {size} public scenes", count_findings(open_warehouses(range(100, 100 + size), 64), sites, [])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path)
    arguments = parser.parse_args()
    print("| Logs | False alarms | Flipped columns found | Swaps found |\n" + "|---" * 4 + "|")
    pairs = ("false_alarms", "sites"), ("found_flips", "flips"), ("found_swaps", "swaps")
    with tempfile.TemporaryDirectory() as directory:
        for name, counts in measure_cases(arguments.logs, Path(directory)):
            print(f"| {name} |", *(f"{counts[part]:,} of {counts[total]:,} |" for part, total in pairs), flush=True)


if __name__ == "__main__":
    main()
