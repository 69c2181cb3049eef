"""Times every command and public Python call on a small and a large input.

Run as `python -m benchmarks.administration.command_times`.
Each command runs as a new process. Its CPU time and peak RSS leave out the nodes of a running pool.
"""

import argparse
import asyncio
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import chdir, contextmanager
from pathlib import Path

import numpy as np

from coframe.admin.local_cluster import LocalCluster
from coframe.cli.syntax.root import ROOT_GROUP
from coframe.model.world_model import WorldModel
from tests.logs import writers

COMMAND = str(Path(sys.executable).parent / "coframe")
# GNU time is not always installed, and a child of this process would inherit its peak RSS.
LAUNCHER = (
    "import os, sys; _, status, usage = os.wait4(os.spawnv(os.P_NOWAIT, sys.argv[1], sys.argv[1:]), 0);"
    "print(usage.ru_utime + usage.ru_stime, usage.ru_maxrss, file=sys.stderr); sys.exit(status != 0)"
)
POOL_OPTIONS = "--quorum 1 --interval-s 0 --deadline-s 300 --public-logs logs"


def time_command(label: str, arguments: str) -> None:
    started_at = time.monotonic()
    result = subprocess.run(
        [sys.executable, "-S", "-c", LAUNCHER, COMMAND, *arguments.split()], capture_output=True, text=True
    )
    duration_s = time.monotonic() - started_at
    if result.returncode:
        raise RuntimeError(f"coframe {arguments} failed: {result.stdout[-1000:]}{result.stderr[-2000:]}")
    cpu_s, peak_rss_kib = map(float, result.stderr.splitlines()[-1].split())
    print(f"| {arguments[:50]} | {label} | {duration_s:.2f} | {cpu_s:.2f} | {peak_rss_kib / 1024:.0f} |", flush=True)


@contextmanager
def time_block(label: str, name: str) -> Iterator[None]:
    started_at, cpu_started_at = time.monotonic(), time.process_time()
    yield
    duration_s, cpu_s = time.monotonic() - started_at, time.process_time() - cpu_started_at
    print(f"| {name} | {label} | {duration_s:.4f} | {cpu_s:.4f} | |", flush=True)


@contextmanager
def run_cluster(label: str, directory: str) -> Iterator[None]:
    cluster = LocalCluster(Path(directory))
    with asyncio.Runner() as runner:
        try:
            with time_block(label, f"start {directory}"):
                runner.run(cluster.__aenter__())
            os.environ["COFRAME_CREDENTIALS"] = f"{directory}/admin"
            yield
        finally:
            runner.run(cluster.stop())


@contextmanager
def run_in_background(arguments: str) -> Iterator[None]:
    with subprocess.Popen([COMMAND, *arguments.split()], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as child:
        try:
            yield
        finally:
            child.terminate()


def create_pool(label: str, logs: Path, options: str) -> None:
    Path("logs").symlink_to(logs)
    time_command(label, f"pool init pool {options} {POOL_OPTIONS}")


def join_site(label: str) -> None:
    time_command(label, "pool enroll north")
    time_command(label, f"site join {next(Path('invitations').glob('north-*'))} --data logs --min-transition-count 0")


def measure_help(_: Path, is_large: bool) -> None:
    for name in (*ROOT_GROUP.commands, "pool init", "site run") if is_large else 10 * [""]:
        time_command("", f"{name} --help")


def measure_roster(logs: Path, is_large: bool) -> None:
    row_count = 5000 if is_large else 5
    label = f"{row_count} members"
    Path("roster.csv").write_text("name\n" + "".join(f"site-{index}\n" for index in range(row_count)))
    create_pool(label, logs, "--nodes 3 --local-steps 100")
    with run_cluster(label, "pool"):
        for arguments in (
            *("enroll --roster roster.csv", "enroll --roster roster.csv --json", "enroll south", "members"),
            *("members --json", "revoke site-3", "reinstate site-3", "status", "token", "rotate-key", "configure"),
            *("configure --set rounds.quorum=2", "pause", "resume", "backup backup"),
        ):
            time_command(label, f"pool {arguments}")
    time_command(label, "pool restore backup pool -o restored")
    time_command(label, "pool replace-node pool 1 -o replacement")
    time_command(label, "pool rotate-certificates pool")


def measure_history(label: str, logs: Path, options: str, round_count: int) -> None:
    create_pool(label, logs, options)
    with run_cluster(label, "pool"):
        join_site(label)
        for arguments in (
            *(f"site run --rounds {round_count}", "site status", "site disclosure", "site evaluate"),
            *("site disclosure --output-directory review", "pool status", "pool explain", "pool explain --recompute"),
            *("pool export bundle", "replay bundle", "replay", "model export", "model export --bundle bundle"),
            *("pool backup backup", "pool backup backup --json", "pool revert 0", "site rotate-key"),
        ):
            time_command(label, arguments)
    time_command(label, "pool restore backup pool -o restored")
    with run_cluster(label, "restored"):
        time_command(label, "pool revoke north")
        time_command(label, "pool reconcile")


def measure_events(logs: Path, is_large: bool) -> None:
    """Each move of every site adds one event for each member."""
    member_count, move_count = (8000, 12) if is_large else (5, 1)
    label = f"{member_count} members"
    create_pool(label, logs, "--nodes 3 --local-steps 100")
    with run_cluster(label, "pool"):
        for move_index in range(1 + move_count):
            rows = "".join(f"site-{index},operator {move_index}.{index // 20}\n" for index in range(member_count))
            Path("roster.csv").write_text(f"name,organization\n{rows}")
            time_command(f"{label}, {'moved' if move_index else 'new'}", "pool enroll --roster roster.csv")
        for arguments in (
            *("events", "events --json", "events --member site-3", "enroll south --organization south"),
            *("enroll audit --role auditor", "backup backup"),
        ):
            time_command(f"{label}, {member_count * (1 + move_count)} events", f"pool {arguments}")


def measure_chain(logs: Path, is_large: bool) -> None:
    round_count = 200 if is_large else 2
    measure_history(f"{round_count} rounds", logs, "--nodes 3 --local-steps 100", round_count)


def measure_model(logs: Path, is_large: bool) -> None:
    preset = "full" if is_large else "small"
    measure_history(preset, logs, f"--preset {preset} --local-steps 20", 1)
    with time_block(preset, "WorldModel.load"):
        model = WorldModel.load("model.safetensors")
    generator = np.random.default_rng(1)
    for count in (1, 500):
        frames = generator.integers(0, 256, (count, 480, 640, 3), np.uint8)
        actions = generator.normal(size=(count, 20, model.action_width))
        with time_block(preset, f"encode_frames, {count} frames"):
            latents = model.encode_frames(frames)
        with time_block(preset, f"predict_step, {count} latents"):
            model.predict_step(latents, actions[:, 0])
        with time_block(preset, f"predict_rollout, {count} x 20 steps"):
            model.predict_rollout(latents, actions)


def measure_upgrade(logs: Path, is_large: bool) -> None:
    member_count = 5000 if is_large else 5
    label = f"{member_count} members"
    Path("roster.csv").write_text("name\n" + "".join(f"site-{index}\n" for index in range(member_count)))
    Path("pool.toml").write_text("format_version = 2\n")
    create_pool(label, logs, "--config pool.toml --nodes 3 --local-steps 100")
    with run_cluster(label, "pool"):
        time_command(label, "pool enroll --roster roster.csv")
        join_site(label)
        for arguments in (f"site run --rounds {96 if is_large else 1}", "pool upgrade --dry-run", "pool upgrade"):
            time_command(label, arguments)


def measure_changes(logs: Path, is_large: bool) -> None:
    """A change of the nodes, and a restore whose log has members that the backup lacks."""
    member_count, round_count = (5000, 50) if is_large else (5, 2)
    label = f"{member_count} members, {round_count} rounds"
    Path("roster.csv").write_text("name\n" + "".join(f"site-{index}\n" for index in range(member_count)))
    create_pool(label, logs, "--nodes 3 --local-steps 100")
    os.environ["COFRAME_CREDENTIALS"] = "pool/admin"
    with run_in_background("cluster up pool"):
        join_site(label)
        for arguments in (
            *(f"site run --rounds {round_count}", "pool pause", "pool abort", "pool add-node pool"),
            *("pool nodes --wait", "pool remove-node pool --wait", "pool nodes", "pool backup backup"),
            *("pool enroll --roster roster.csv", "pool revoke site-3", "pool configure --set rounds.deadline_s=200"),
        ):
            time_command(label, arguments)
    time_command(label, "pool restore backup pool -o restored")
    with run_cluster(label, "restored"), run_in_background("site run"):
        time_command(label, "pool reconcile --wait-s 300")


def measure_configuration(logs: Path, is_large: bool) -> None:
    preset = "full" if is_large else "small"
    create_pool(preset, logs, f"--preset {preset} --local-steps 20")
    with run_cluster(preset, "pool"):
        for arguments in ("--set recipe.local_steps=40", "--validation-logs logs"):
            time_command(preset, f"pool configure {arguments}")


def measure_finetuning(logs: Path, is_large: bool) -> None:
    """``logs`` needs at least 8 episodes, so that the site holds some out."""
    preset = "full" if is_large else "small"
    create_pool(preset, logs, f"--preset {preset} --local-steps 20")
    with run_cluster(preset, "pool"):
        join_site(preset)
        for label in ("no cache", "cached"):
            time_command(f"{preset}, {label}", "site finetune tuned.safetensors")


def measure_encoder(_: Path, is_large: bool) -> None:
    """The first command downloads the model, unless it is cached."""
    model = "timm/resnet50.a1_in1k" if is_large else "timm/resnet18.a1_in1k"
    for index in range(2):
        time_command(model, f"model encoder encoder-{index}.onnx --model {model}")


def measure_logs(_: Path, is_large: bool) -> None:
    episode_count = 1000 if is_large else 10
    for name in ("lerobot_v2", "lerobot_v3", "robomimic", "aloha", "ros2_mcap"):
        Path(name).mkdir()
        getattr(writers, f"write_{name}")(Path(name), [50] * episode_count)
        for check in ("none", "ends", "all"):
            time_command(f"{episode_count} episodes", f"data inspect {name} --check {check}")
        time_command(f"{episode_count} episodes", f"data preview {name} --output-directory {name}-preview")


def measure_simulation(_: Path, is_large: bool) -> None:
    site_count = 200 if is_large else 4
    Path("workload.toml").write_text(
        f"[pool]\nquorum = 2\nlocal_steps = 100\n[run]\nparticipant_count = {site_count}\nround_count = 2\n"
    )
    for arguments in (
        "simulate workload.toml -o run",
        "simulate workload.toml -o run --check-only",
        "replay run/bundle",
    ):
        time_command(f"{site_count} sites", arguments)
    time_command("", f"demo --nodes {3 if is_large else 1}")


SECTIONS: dict[str, Callable[[Path, bool], None]] = {
    function.__name__.removeprefix("measure_"): function
    for function in (
        *(measure_help, measure_roster, measure_chain, measure_model, measure_upgrade, measure_finetuning),
        *(measure_changes, measure_events, measure_configuration, measure_encoder, measure_logs, measure_simulation),
    )
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", type=Path, help="camera-and-action logs, for the pools and their sites")
    parser.add_argument("--sections", nargs="+", choices=SECTIONS, default=list(SECTIONS))
    parser.add_argument("--sizes", nargs="+", choices=("small", "large"), default=["small", "large"])
    arguments = parser.parse_args()
    logs = arguments.logs.resolve()
    print("| Command | Input | Wall s | CPU s | Peak RSS MiB |\n|---|---|---|---|---|")
    for section in arguments.sections:
        for size in arguments.sizes:
            with tempfile.TemporaryDirectory() as directory, chdir(directory):
                SECTIONS[section](logs, size == "large")


if __name__ == "__main__":
    main()
