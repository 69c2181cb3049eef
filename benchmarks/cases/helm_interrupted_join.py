"""The chart's init container `join` fails for ever once it has been killed after it wrote site.toml.

The script runs the command of deploy/helm/templates/site.yaml as a local process, and repeats it as a kubelet does.
With --control, the first run is not killed.
"""

import argparse
import json
import os
import random
import re
import signal
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import h5py
import numpy as np

FIRST_PORT, LAST_PORT = 10500, 10999


class SetupError(Exception):
    pass


def find_free_port(port_count=1):
    """Return the first of ``port_count`` consecutive free ports."""
    for first_port in random.sample(range(FIRST_PORT, LAST_PORT - 4, 5), 90):
        with suppress(OSError), ExitStack() as stack:
            for port in range(first_port, first_port + port_count):
                stack.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return first_port
    raise SetupError(f"no {port_count} consecutive free ports from {FIRST_PORT} to {LAST_PORT}")


def wait_until(condition, timeout_s):
    """Return the first true result of ``condition``, or its last result after ``timeout_s``."""
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


def start_process(stack, command, log_path, environment=None):
    """Start ``command`` in its own process group, which ``stack`` kills."""

    def kill_group():
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    with log_path.open("a") as log_file:
        process = subprocess.Popen(
            list(map(str, command)), env=environment, stdout=log_file, stderr=log_file, start_new_session=True
        )
    stack.callback(kill_group)
    return process


def run_coframe(*arguments, environment=None, check=True, timeout_s=240):
    command = ["coframe", *map(str, arguments)]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=timeout_s)
    if check and result.returncode:
        raise SetupError(f"{command} exited with {result.returncode}: {result.stderr[-1500:]}")
    return result


def run_case(check_bug):
    """Exit with 1 if ``check_bug`` returns true, with 0 if not, and with 2 if the setup fails."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    is_control = parser.parse_args().control
    try:
        with tempfile.TemporaryDirectory(prefix="coframe-case-") as directory, ExitStack() as stack:
            has_bug = check_bug(stack, Path(directory), is_control)
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
    sys.exit(int(bool(has_bug)))


def write_warehouse_logs(path, seed):
    """Write synthetic episodes that match a default pool, and return the file's content."""
    from coframe.simulation.warehouse import generate_raw_episodes

    raw = generate_raw_episodes(seed, 40, 0, 64)
    with h5py.File(path, "w") as file:
        for index, (frames, actions) in enumerate(zip(raw.frames, raw.actions, strict=True)):
            file[f"data/demo_{index}/obs/front_image"] = frames
            file[f"data/demo_{index}/actions"] = np.concatenate([actions, actions[-1:]]).astype(np.float32)
    return path.read_bytes()


class Pool:
    """A running pool of one node, with a quorum of 1."""

    def __init__(self, stack, directory, *options):
        self._stack, self._directory, self.port = stack, directory, find_free_port(5)
        options = f"--host=127.0.0.1:{self.port}", "--quorum=1", "--local-steps=200", *options
        run_coframe("pool", "init", directory / "pool", *options)
        start_process(stack, ["coframe", "node", "run", directory / "pool/node-0"], directory / "node.log")
        if not wait_until(lambda: self.run_command("status", check=False).returncode == 0, 60):
            raise SetupError("the node did not serve within 60 s")

    def run_command(self, *arguments, check=True):
        return run_coframe("pool", *arguments, "--credentials", self._directory / "pool/admin", check=check)

    def enroll_site(self, name):
        """Return the path of the site's invitation."""
        result = self.run_command("enroll", name, "--json", "--output-directory", self._directory / "invitations")
        return Path(json.loads(result.stdout)[0]["invitation"])

    def join_site(self, name, data, environment=None, check=True):
        options = "--directory", self._directory / name, "--data", data, "--min-transition-count=0"
        return run_coframe("site", "join", self.enroll_site(name), *options, environment=environment, check=check)

    def start_site(self, name, *options, environment=None):
        command = ["coframe", "site", "run", "--directory", self._directory / name, "--json", *options]
        return start_process(self._stack, command, self._directory / f"{name}.log", environment)

    def fetch_status(self):
        return json.loads(self.run_command("status", "--json").stdout)


def check_bug(stack, directory, is_control):
    template = Path("deploy/helm/templates/site.yaml").read_text()
    [folded_script] = re.findall(r"- -c\n +- >-\n(.*?)\n +- sh\n", template, re.DOTALL)
    script = " ".join(folded_script.split())
    pool, volume = Pool(stack, directory), directory / "volume"
    write_warehouse_logs(directory / "a.hdf5", 0)
    volume.mkdir()
    arguments = [
        pool.enroll_site("north"),
        "--directory=site",
        f"--data={directory}/a.hdf5",
        "--min-transition-count=0",
    ]
    command = ["env", f"--chdir={volume}", "sh", "-c", script, "sh", *map(str, arguments)]
    process = start_process(stack, command, directory / "join.log")
    while process.poll() is None and not (volume / "site/site.toml").exists():
        time.sleep(0.001)
    started_at = time.monotonic()
    if not is_control:
        os.killpg(process.pid, signal.SIGKILL)
    process.wait()
    if is_control:
        print(f"the container ran for {time.monotonic() - started_at:.2f} s after it wrote site.toml")
    if not (volume / "site/site.toml").exists() or (volume / "joined").exists() != is_control:
        raise SetupError(f"unexpected files after the first run: {(directory / 'join.log').read_text()[-500:]}")
    results = [subprocess.run(command, capture_output=True, text=True) for _ in range(3)]
    print(f"expected exit code 0 from a restart; got {[result.returncode for result in results]}", results[-1].stderr)
    return results[-1].returncode


run_case(check_bug)
