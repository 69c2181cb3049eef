"""A pool of one node on ports 11700 to 11704, and real sites. It needs ``coframe`` on PATH.

A case exits with 1 if the bug shows, 0 if it does not, and 2 if its setup failed.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

import h5py
import numpy as np

from coframe.simulation.warehouse import generate_raw_episodes

LOG_OPTIONS = ("--action-names", "vx,vy,turn", "--fps", "10")
RESULT_TIMEOUT_S = 45
SETUP_TIMEOUT_S = 300


def write_logs(path: Path, seed: int) -> None:
    episodes = generate_raw_episodes(seed, 40, 0, 60)
    path.parent.mkdir(exist_ok=True)
    with h5py.File(path, "w") as file:
        for index, (frames, actions) in enumerate(zip(episodes.frames, episodes.actions, strict=True)):
            file[f"data/demo_{index}/obs/top_image"] = frames[:-1]
            file[f"data/demo_{index}/actions"] = actions.astype(np.float32) / 127


def run_command(*arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
    command = ["coframe", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=SETUP_TIMEOUT_S, check=check)


def start_command(stack: ExitStack, log_name: str, *arguments: object) -> subprocess.Popen[bytes]:
    def stop_process() -> None:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGTERM)
        process.wait()

    log_file, command = stack.enter_context(Path(log_name).open("ab")), ["coframe", *map(str, arguments)]  # noqa: SIM115
    process = subprocess.Popen(command, stdout=log_file, stderr=subprocess.STDOUT, start_new_session=True)
    stack.callback(stop_process)
    return process


def poll_until(condition: Callable[[], object], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not (is_met := bool(condition())) and time.monotonic() < deadline:
        time.sleep(0.5)
    return is_met


def join_site(name: str, directory: str = "", *enroll_options: str) -> None:
    [enrollment] = json.loads(run_command("pool", "enroll", name, "--json", *enroll_options).stdout)
    options = "-d", directory or name, "--min-transition-count", 0, "--data", "logs", *LOG_OPTIONS
    run_command("site", "join", enrollment["invitation"], *options)
    path = Path(directory or name, "site.toml")
    path.write_text(f"camera_adapter = false\nmax_submissions_per_day = 1000\n{path.read_text()}")


def read_head_number() -> int:
    return int(json.loads(run_command("pool", "status", "--json").stdout)["head_revision"])


def create_pool(stack: ExitStack, quorum: int, deadline_s: int) -> subprocess.Popen[bytes]:
    for index in range(8):
        write_logs(Path("public", f"{index}.hdf5"), 100 + index)
    write_logs(Path("logs", "0.hdf5"), 2)
    options = "--quorum", quorum, "--interval-s", 0, "--deadline-s", deadline_s, "--local-steps", 40, *LOG_OPTIONS
    run_command("pool", "init", "pool", "--host", "127.0.0.1:11700", "--public-logs", "public", *options)
    cluster = start_command(stack, "cluster.log", "cluster", "up", "pool")
    poll_until(lambda: run_command("pool", "pause", check=False).returncode == 0, SETUP_TIMEOUT_S)
    return cluster


def run_case(detect_bug: Callable[[ExitStack, bool], bool]) -> None:
    with tempfile.TemporaryDirectory() as directory, ExitStack() as exit_stack:
        os.chdir(directory)
        os.environ |= {"COFRAME_CREDENTIALS": "pool/admin", "XDG_CACHE_HOME": f"{directory}/cache"}
        try:
            exit_code = int(detect_bug(exit_stack, "--control" in sys.argv))
        except (OSError, subprocess.SubprocessError) as error:
            traceback.print_exc()
            print(getattr(error, "stderr", ""))
            exit_code = 2
    sys.exit(exit_code)
