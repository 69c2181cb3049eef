"""Which sites a running pool names, with one `coframe site run` process for each site; and the commands' times."""

import json
import os
import resource
import shutil
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from itertools import pairwise
from pathlib import Path
from typing import Any

from benchmarks.site_models import views
from coframe.site.state import read_history

SITE_COUNT = len(views.REAL_ANGLES)
SYNTHETIC_EPISODE_COUNT = 1000
COMMAND = sys.executable, "-m", "coframe"


def run_command(*arguments: object) -> str:
    result = subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True, check=False)
    if result.returncode:
        raise RuntimeError(f"coframe {arguments} failed: {result.stderr}")
    return result.stdout


@contextmanager
def start_command(log_path: Path, *arguments: object) -> Iterator[subprocess.Popen[bytes]]:
    with (
        log_path.open("a") as log,
        subprocess.Popen([*COMMAND, *map(str, arguments)], stdout=log, stderr=log) as process,
    ):
        try:
            yield process
        finally:
            process.terminate()


def join_site(directory: Path, name: str, logs: Path) -> Path:
    options = "--credentials", directory / "pool/admin", "--output-directory", directory / "invitations", "--json"
    (enrollment,) = json.loads(run_command("pool", "enroll", name, *options))
    options = "-d", directory / name, "--data", logs, "--min-transition-count", 0, "--json"
    run_command("site", "join", enrollment["invitation"], *options)
    return directory / name


@contextmanager
def start_pool(directory: Path, *init_options: object) -> Iterator[None]:
    options = "--nodes", 1, "--interval-s", 0, *init_options
    run_command("pool", "init", directory / "pool", *options)
    with start_command(directory / "cluster.log", "cluster", "up", directory / "pool"):
        run_command("pool", "pause", "--credentials", directory / "pool/admin")
        yield


def measure_naming(real_logs: Path | None, output_directory: Path, seed: int, degrees: float, round_count: int) -> None:
    """The last site's camera is rotated by ``degrees``. Prints held-out/training ratios, with * for a named site."""
    directory = output_directory / f"naming-{seed}-{degrees:g}-{'real' if real_logs else 'synthetic'}"
    directory.mkdir()
    init_options: tuple[object, ...] = "--quorum", 3
    if real_logs:
        public, parts = views.split_real_episodes(views.decode_real_logs(real_logs, output_directory), seed)
        init_options += "--public-logs", views.write_logs(directory / "public.hdf5", public)
    else:
        view = views.build_view_matrix(0, 1)
        raws = (views.generate_view(view, 100 * seed + index, SYNTHETIC_EPISODE_COUNT) for index in range(SITE_COUNT))
        parts = list(map(views.list_episodes, raws))
    with start_pool(directory, *init_options), ExitStack() as stack:
        sites = [
            join_site(
                directory, f"site-{i}", views.write_logs(directory / f"{i}.hdf5", part, degrees * (part is parts[-1]))
            )
            for i, part in enumerate(parts)
        ]
        daemons = [
            stack.enter_context(start_command(site / "log", "site", "run", "-d", site, "--rounds", round_count))
            for site in sites
        ]
        run_command("pool", "resume", "--credentials", directory / "pool/admin")
        scores: dict[tuple[int, str], Any] = {}
        is_running, number = True, 1
        while is_running:  # The nodes keep only the newest scores, so they are collected during the run.
            is_running = any(daemon.poll() is None for daemon in daemons)
            options = "--credentials", directory / "pool/admin", "--json"
            ended = json.loads(run_command("pool", "status", *options))["last_ended_round"]
            while ended and number <= ended["round"] - 2 * is_running:
                for error in json.loads(run_command("pool", "explain", "--round", number, *options))["site_errors"]:
                    scores[number, error["site"]] = error
                number += 1
            time.sleep(2)
    for index in range(1, number):
        errors = [error for (key, _), error in sorted(scores.items()) if key == index]
        cells = [
            f"{error['one_step_ratio']:.2f}/{error['training_ratio']:.2f}{'*' if error['finding'] else ' '}"
            for error in errors
        ]
        public_ratio = f"{errors[0]['public_ratio']:.2f}" if errors else "-"
        print(f"round {index:2}: public {public_ratio}, sites {' '.join(cells)}", flush=True)
    shutil.rmtree(directory)


def measure_times(real_logs: Path | None, output_directory: Path, preset: str) -> None:
    """Time each command twice, with empty and with filled caches, on a small and on a large input."""
    directory = output_directory / "times"
    directory.mkdir()
    options: tuple[object, ...] = "--preset", preset
    if real_logs:
        options += "--public-logs", real_logs, "--episodes", "1?"
        inputs = {"all": real_logs}
    else:
        raws = {count: views.generate_view(views.build_view_matrix(5, 20), 1, count) for count in (100, 20_000)}
        inputs = {
            f"{n}": views.write_logs(directory / f"{n}.hdf5", views.list_episodes(raw)) for n, raw in raws.items()
        }
    with start_pool(directory, *options):
        for name, logs in inputs.items():
            site = join_site(directory, f"site-{name}", logs)
            for command in (("evaluate",), ("finetune", site / "tuned.safetensors")):
                shutil.rmtree(site / ".coframe-cache", ignore_errors=True)
                for state in ("empty", "filled"):
                    before, started_at = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
                    run_command("site", *command, "-d", site)
                    after = resource.getrusage(resource.RUSAGE_CHILDREN)
                    cpu_s = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
                    duration_s = time.monotonic() - started_at
                    print(
                        f"{name} episodes, {command[0]}, {state} caches: {duration_s:.1f} s, {cpu_s:.1f} CPU-s",
                        flush=True,
                    )
    shutil.rmtree(directory)


def measure_delay(output_directory: Path, round_count: int) -> None:
    """Time the rounds of a lone site on one core, with and without a tuned export, alternately."""
    directory = output_directory / "delay"
    directory.mkdir()
    raw = views.generate_view(views.build_view_matrix(0, 1), 1, 4096)
    with start_pool(directory, "--quorum", 1):
        site = join_site(directory, "site", views.write_logs(directory / "logs.hdf5", views.list_episodes(raw)))
        run_command("pool", "resume", "--credentials", directory / "pool/admin")
        settings = (site / "site.toml").read_text()
        for is_tuning in (False, True) * 3:
            (site / "site.toml").write_text('tuned_export_path = "tuned.safetensors"\n' * is_tuning + settings)
            with start_command(site / "log", "site", "run", "-d", site, "--rounds", round_count + 1) as daemon:
                os.sched_setaffinity(daemon.pid, {max(os.sched_getaffinity(0))})
                daemon.wait()
            times_ms = [entry.ended_at_ms for entry in read_history(site).entries[-round_count - 1 :]]
            median_s = statistics.median(end - start for start, end in pairwise(times_ms)) / 1000
            print(f"{'with' if is_tuning else 'without'} a tuned export: median round {median_s:.2f} s", flush=True)
    shutil.rmtree(directory)
