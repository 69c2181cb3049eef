"""Time the first batch of a site whose 1,000,000 tiny episodes are in other layouts than those of `large_logs`."""

import json
import os
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet as parquet

from coframe.cli.logging_setup import configure_logging
from coframe.site.settings import SiteSettings
from coframe.site.site_inputs import open_site_logs
from tests.logs import bag_writers
from tests.logs.indexed_writers import CAMERA, FPS, draw_frames, list_image_messages, write_info, write_video
from tests.logs.writers import write_random_logs

FILE_COUNT, EPISODES_PER_FILE, FRAME_COUNT = 1000, 1000, 2
EPISODE_COUNT = FILE_COUNT * EPISODES_PER_FILE


def write_rows(root: Path) -> None:
    (root / "data/0").mkdir(parents=True)
    for index in range(FILE_COUNT):
        episodes, frames = np.divmod(np.arange(EPISODES_PER_FILE * FRAME_COUNT), FRAME_COUNT)
        columns = {"episode_index": episodes + index * EPISODES_PER_FILE, "frame_index": frames, "action": frames + 0.5}
        parquet.write_table(pyarrow.table(columns), root / f"data/0/{index}.parquet")


def write_lerobot_v2(root: Path) -> None:
    write_info(root, "v2.1", total_episodes=EPISODE_COUNT, data_path="data/0/{episode_chunk}.parquet")
    write_rows(root)
    write_video(root / f"videos/{CAMERA}/0.mp4", draw_frames(range(FRAME_COUNT)))
    for index in range(1, EPISODE_COUNT):
        os.symlink("0.mp4", f"{root}/videos/{CAMERA}/{index}.mp4")
    with (root / "meta/episodes.jsonl").open("w") as file:
        file.writelines(json.dumps({"episode_index": i, "length": FRAME_COUNT}) + "\n" for i in range(EPISODE_COUNT))


def write_lerobot_v3(root: Path) -> None:
    write_info(root, "v3.0", total_episodes=EPISODE_COUNT)
    write_rows(root)
    write_video(root / f"videos/{CAMERA}/0.mp4", draw_frames(range(EPISODES_PER_FILE * FRAME_COUNT)))
    for index in range(1, FILE_COUNT):
        os.symlink("0.mp4", f"{root}/videos/{CAMERA}/{index}.mp4")
    files, positions = np.divmod(indices := np.arange(EPISODE_COUNT), EPISODES_PER_FILE)
    video = {"chunk_index": 0 * files, "file_index": files, "from_timestamp": positions * FRAME_COUNT / FPS}
    columns = {"episode_index": indices, "length": 0 * files + FRAME_COUNT, "data/chunk_index": 0 * files}
    columns |= {"data/file_index": files} | {f"videos/{CAMERA}/{key}": value for key, value in video.items()}
    (root / "meta/episodes/0").mkdir(parents=True)
    parquet.write_table(pyarrow.table(columns), root / "meta/episodes/0/0.parquet")


def write_robomimic(root: Path) -> None:
    write_random_logs(root / "0.hdf5", EPISODES_PER_FILE, FRAME_COUNT)
    for index in range(1, FILE_COUNT):
        os.link(root / "0.hdf5", root / f"{index}.hdf5")


def write_bags(root: Path) -> None:
    for index in range(FILE_COUNT):
        (directory := root / str(index)).mkdir(parents=True)
        bag_writers.write_mcap(directory, list_image_messages(range(10), range(0, 1000, 100)))
        for position in range(1, EPISODES_PER_FILE):
            os.link(f"{directory}/run_0.mcap", f"{directory}/run_{position}.mcap")


def measure_start(directory: Path) -> str:
    configure_logging()
    start = time.perf_counter()
    logs = open_site_logs(directory, SiteSettings(directory / "logs"))
    rss_mb = int(Path("/proc/self/status").read_text().partition("VmHWM:")[2].split()[0]) / 1000
    return f"{logs.episode_count:,} | {time.perf_counter() - start:.1f} | {rss_mb:.0f}"


def main() -> None:
    print("| Layout | Start | Episodes in the batch | Time, s | Peak RSS, MB |\n" + "|---" * 5 + "|")
    writers: list[Callable[[Path], None]] = [write_lerobot_v2, write_lerobot_v3, write_robomimic, write_bags]
    with ProcessPoolExecutor(1, get_context("spawn"), max_tasks_per_child=1) as executor:
        for write_logs in writers:
            with tempfile.TemporaryDirectory() as name:
                executor.submit(write_logs, Path(name, "logs")).result()
                for label in ("First", "Restart"):
                    figures = executor.submit(measure_start, Path(name)).result()
                    print(f"| {write_logs.__name__.removeprefix('write_')} | {label} | {figures} |", flush=True)


if __name__ == "__main__":
    main()
