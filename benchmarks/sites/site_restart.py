"""Time a site from its start to a sample from 128,000 distinct transitions, with empty caches and after a restart.

The logs are copies of one LeRobot v2 data set. They link to its videos, and have noise in their actions so that their
transitions are distinct. They grow from 1,000 to 10,000 episodes under one site.
"""

import argparse
import re
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from multiprocessing import get_context
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet as parquet
import structlog

from coframe.datasets import LogOptions, open_logs, read_public_data
from coframe.model.frame_encoder import FrameEncoder
from coframe.model.stem import Stem
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.simulation.genesis import create_open_config
from coframe.site.disclosure_policy import DEFAULT_EXAMPLE_COUNT, DEFAULT_MIN_TRANSITION_COUNT
from coframe.site.settings import SiteSettings
from coframe.site.site_inputs import CACHE_DIRECTORY_NAME
from coframe.site.site_logs import SiteLogs

ACTION_NOISE = 0.05


def write_copies(source: Path, output_directory: Path, episode_count: int) -> int:
    """Add copies until `output_directory` has at least `episode_count` episodes, and return their number."""
    episodes_per_copy = open_logs(source).episode_count
    tables = {path.relative_to(source): parquet.read_table(path) for path in source.glob("data/*/*.parquet")}
    for index in range(copy_count := -(-episode_count // episodes_per_copy)):
        if (root := output_directory / str(index)).exists():
            continue
        generator = np.random.default_rng(index)
        for path, table in tables.items():
            actions = np.array(table["action"].to_pylist(), np.float32)
            actions += generator.normal(0, ACTION_NOISE, actions.shape[1]).astype(np.float32)
            (root / path).parent.mkdir(parents=True, exist_ok=True)
            table = table.select(["timestamp", "frame_index", "episode_index"])
            parquet.write_table(table.append_column("action", pyarrow.array(list(actions))), root / path)
        for name in ("meta", "videos"):
            (root / name).symlink_to(source.absolute() / name)
    return copy_count * episodes_per_copy


def fit_stem(source: Path, encoder_path: Path | None) -> Stem:
    logs = open_logs(source)
    logs = open_logs(source, LogOptions(episodes=tuple(episode.name for episode in logs.episodes[:3])))
    return read_public_data(logs, MODEL_PRESETS["small"], None, encoder_path and FrameEncoder.from_file(encoder_path))[
        1
    ]


def measure_start(directory: Path, stem: Stem, thread_count: int) -> str:
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    start, cpu_start = time.perf_counter(), time.process_time()
    with closing(SiteLogs(directory, SiteSettings(directory / "logs", thread_count))) as logs:
        logs.load_index()
        index_s = time.perf_counter() - start
        source = logs.select_stem(stem, create_open_config(MODEL_PRESETS["small"], Recipe()))
        with source.suspend_refill():
            if source.fill_cache(DEFAULT_MIN_TRANSITION_COUNT, b"") < DEFAULT_MIN_TRANSITION_COUNT:
                raise RuntimeError(f"the logs have fewer than {DEFAULT_MIN_TRANSITION_COUNT} distinct transitions")
            if len(set(source.sample_transitions(DEFAULT_EXAMPLE_COUNT, b"").transition_ids)) < DEFAULT_EXAMPLE_COUNT:
                raise RuntimeError(f"the sample has fewer than {DEFAULT_EXAMPLE_COUNT} distinct transitions")
            total_s, cpu_s = time.perf_counter() - start, time.process_time() - cpu_start
            rss_mb = int(re.search(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[1]) / 1000
            logs.close()
    cache_mb = sum(path.stat().st_size for path in (directory / CACHE_DIRECTORY_NAME).iterdir()) / 1e6
    return f"{index_s:.2f} | {total_s:.1f} | {cpu_s:.1f} | {rss_mb:.0f} | {cache_mb:.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path)
    parser.add_argument("--encoder", type=Path)
    parser.add_argument("--threads", type=int, default=8)
    arguments = parser.parse_args()
    print("| Episodes | Start | Index, s | To the sample, s | CPU, s | Peak RSS, MB | Cache, MB |\n" + "|---" * 7 + "|")
    executor = ProcessPoolExecutor(1, get_context("spawn"), max_tasks_per_child=1)
    with executor, tempfile.TemporaryDirectory() as name:
        stem = executor.submit(fit_stem, arguments.logs, arguments.encoder).result()
        for minimum_count, first_label in ((1000, "First"), (10_000, "New recordings")):
            episode_count = write_copies(arguments.logs, Path(name, "logs"), minimum_count)
            for label in (first_label, *["Restart"] * 3):
                figures = executor.submit(measure_start, Path(name), stem, arguments.threads).result()
                print(f"| {episode_count:,} | {label} | {figures} |", flush=True)


if __name__ == "__main__":
    main()
