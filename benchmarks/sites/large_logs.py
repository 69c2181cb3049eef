"""Time `site join`, the first receipt and a restart's receipt, for logs of each given number of episodes.

The commands run against one local node with the default limits. `video` logs are LeRobot data sets of 1,000 episodes
that link to the videos of LOGS and have noise in their actions. `files` logs are one directory of small HDF5 files.
Above 10,000 episodes, both repeat those through links.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import h5py
import numpy as np
import psutil
import pyarrow
import pyarrow.parquet as parquet

from coframe.site.state import read_state

SET_EPISODE_COUNT, MAX_DISTINCT_COUNT, FILE_FRAME_COUNT = 1000, 10_000, 200
ACTION_NOISE = 0.05
COFRAME = (sys.executable, "-m", "coframe")


def write_data_set(source: Path, root: Path, generator: np.random.Generator) -> None:
    info, tables = json.loads((source / "meta/info.json").read_text()), sorted(source.glob("data/*/*.parquet"))
    [video_directory] = source.absolute().glob("videos/*/*")
    for directory in ("meta", "data/chunk-000", video_directory.relative_to(source.absolute())):
        (root / directory).mkdir(parents=True)
    lines, originals = [], [parquet.read_table(path, columns=["timestamp", "frame_index", "action"]) for path in tables]
    for index in range(SET_EPISODE_COUNT):
        table, name = originals[index % len(tables)], f"episode_{index:06d}"
        actions = np.array(table["action"].to_pylist(), np.float32)
        actions += generator.normal(0, ACTION_NOISE, actions.shape[1]).astype(np.float32)
        table = table.drop_columns("action").append_column("action", pyarrow.array(list(actions)))
        table = table.append_column("episode_index", [np.full(len(table), index)])
        parquet.write_table(table, root / f"data/chunk-000/{name}.parquet", compression="zstd")
        video_path = video_directory / f"{tables[index % len(tables)].stem}.mp4"
        (root / video_directory.relative_to(source.absolute()) / f"{name}.mp4").symlink_to(video_path)
        lines.append(json.dumps({"episode_index": index, "length": len(table)}))
    (root / "meta/episodes.jsonl").write_text("\n".join(lines))
    (root / "meta/info.json").write_text(json.dumps(info | {"total_episodes": len(lines), "total_frames": None}))


def write_videos(source: Path, directory: Path, episode_count: int) -> None:
    distinct_count = MAX_DISTINCT_COUNT // SET_EPISODE_COUNT
    for index in range(episode_count // SET_EPISODE_COUNT):
        if (root := directory / str(index)).exists():
            continue
        if index < distinct_count:
            write_data_set(source, root, np.random.default_rng(index))
            continue
        root.mkdir()
        for name in ("meta", "data", "videos"):
            (root / name).symlink_to(directory / str(index % distinct_count) / name)


def write_files(_: Path, directory: Path, episode_count: int) -> None:
    """Each episode shows a wave whose phases follow the actions."""
    directory.mkdir(exist_ok=True)
    rows, columns = np.mgrid[:8, :8, :3][:2]
    for index in range(len(os.listdir(directory)), episode_count):
        path = f"{directory}/episode_{index}.hdf5"
        if index >= MAX_DISTINCT_COUNT:
            os.link(f"{directory}/episode_{index % MAX_DISTINCT_COUNT}.hdf5", path)
            continue
        actions = np.random.default_rng(index).uniform(-1, 1, (FILE_FRAME_COUNT, 3)).astype(np.float32)
        x, y, z = (actions.cumsum(axis=0) - actions + index).T[:, :, None, None, None]
        images = 128 + 40 * (np.sin(rows + x) + np.sin(columns + y) + np.sin(rows + columns + z + np.arange(3)))
        with h5py.File(path, "w") as file:
            file["observations/images/top"], file["action"], file.attrs["fps"] = images.astype(np.uint8), actions, 10


def run_command(*arguments: object) -> None:
    subprocess.run([*COFRAME, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def wait_for_receipt(site: Path) -> str:
    """Return the seconds until a round that the site has not seen has its receipt, and the peak memory."""
    earlier, start = read_state(site).pending, time.monotonic()
    first_round = earlier.record.message.round_number + 1 if earlier else 0
    with (site.parent / f"{site.name}.log").open("a") as log:
        process = psutil.Popen([*COFRAME, "site", "run", "-d", site], stderr=log)
    try:
        while not (
            (pending := read_state(site).pending)
            and pending.receipt
            and pending.record.message.round_number >= first_round
        ):
            if process.poll() is not None:
                raise RuntimeError(f"the site exited: {Path(log.name).read_text()[-2000:]}")
            time.sleep(0.05)
        status = Path(f"/proc/{process.pid}/status").read_text()
        return f"{time.monotonic() - start:.0f} | {int(status.partition('VmHWM:')[2].split()[0]) / 1000:.0f}"
    finally:
        process.kill()
        process.wait()


def start_pool(stack: ExitStack, root: Path, public: Path, port: int, site_names: list[str]) -> None:
    """Start one node, which `stack` stops, and write an invitation for each of `site_names`."""
    schedule = "--interval-s", 0, "--deadline-s", 20, "--host", f"127.0.0.1:{port}"
    run_command("pool", "init", root / "pool", "--public-logs", public, *schedule)
    cluster = subprocess.Popen([*COFRAME, "cluster", "up", root / "pool"], stdout=subprocess.DEVNULL)
    stack.callback(cluster.wait)
    stack.callback(cluster.terminate)
    for name in ("idle-1", "idle-2", *site_names):
        run_command("pool", "enroll", name, "-c", root / "pool/admin", "--output-directory", root / "invitations")
    for name in ("idle-1", "idle-2"):  # The quorum.
        run_command("site", "join", *root.glob(f"invitations/{name}-*"), "-d", root / name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path, help="A LeRobot v2 data set with one camera.")
    parser.add_argument("--kind", choices=("video", "files"), default="video")
    parser.add_argument("--episodes", type=int, nargs="+", default=[1000, 1_000_000], help="Ascending.")
    parser.add_argument("--port", type=int, default=7600)
    arguments = parser.parse_args()
    print(
        "| Episodes | Join, s | First receipt, s | Peak RSS, MB | After a kill, s | Peak RSS, MB |\n" + "|---" * 6 + "|"
    )
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        write_logs, public = (
            (write_videos, arguments.logs) if arguments.kind == "video" else (write_files, root / "public")
        )
        if arguments.kind == "files":
            write_files(root, public, 40)
        start_pool(stack, root, public, arguments.port, [*map(str, arguments.episodes)])
        for episode_count in arguments.episodes:
            write_logs(arguments.logs, root / "logs", episode_count)
            site, start = root / f"site-{episode_count}", time.monotonic()
            run_command(
                "site", "join", *root.glob(f"invitations/{episode_count}-*"), "-d", site, "--data", root / "logs"
            )
            join_s = time.monotonic() - start
            print(
                f"| {episode_count:,} | {join_s:.1f} | {wait_for_receipt(site)} | {wait_for_receipt(site)} |",
                flush=True,
            )
            shutil.copyfileobj((root / f"{site.name}.log").open(), sys.stderr)


if __name__ == "__main__":
    main()
