"""``coframe simulate`` and ``coframe replay``, as a user runs them."""

import asyncio
import json
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import psutil
import pytest

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.ports import allocate_loopback_address
from coframe.client.credentials import load_credentials, save_node_urls
from coframe.testbed.local_pool import create_workload_pool
from coframe.testbed.workload import load_workload

WORKLOAD = """
[pool]
node_count = <nodes>
quorum = 3
local_steps = 50
deadline_s = 240
node = { api_worker_count = 1, evaluator_thread_count = 2 }
gates = { regression_limit = 1000000 }

[run]
participant_count = 3
round_count = <rounds>
burst = true

[traffic]
uplink_mbit_s = { distribution = "lognormal", median = 200, sigma = 1.0, min = 100, max = 1000 }
round_trip_ms = 20
site_transition_count = { distribution = "pareto", min = 512, max = 4096 }

[[group]]
behavior = "rotated_frame"
count = 2
"""


def write_workload(directory: Path, round_count: int, node_count: int = 1) -> Path:
    path = directory / "workload.toml"
    path.write_text(WORKLOAD.replace("<rounds>", str(round_count)).replace("<nodes>", str(node_count)))
    return path


def build_command(*arguments: object) -> list[str]:
    return [sys.executable, "-P", "-m", "coframe", *map(str, arguments)]


def run_command(*arguments: object, **environment: str) -> str:
    result = subprocess.run(build_command(*arguments), capture_output=True, text=True, env=os.environ | environment)
    assert result.returncode == 0, result.stderr
    return result.stdout


def wait_until(condition: Callable[[], object], timeout_s: float) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {timeout_s} s"
        time.sleep(0.1)


def test_replay_gives_the_published_hashes_with_any_threads_and_blas_kernel(tmp_path: Path) -> None:
    """The nodes summed three stripes in arrival order; replay sums one stripe in name order."""
    output_directory = tmp_path / "output"
    run_command("simulate", write_workload(tmp_path, 2, 3), "--output-directory", output_directory, "--processes", 2)
    summary = json.loads((output_directory / "summary.json").read_text())
    assert (summary["violations"], summary["replay_matches"]) == ([], True)
    assert summary["groups"]["rotated_frame"] == {"submitted_count": 4, "accepted_count": 4, "refusals": {}}
    assert summary["delta_bytes"] < summary["uploaded_bytes_per_delta"] < summary["stored_bytes_per_delta"]
    for item in summary["rounds"]:
        assert 0 < item["publish_s"] <= item["overhead_s"] <= item["round_s"]
        assert 0 < item["ack_p99_s"] <= item["burst_s"] <= item["round_s"]
        assert item["coordinator_cpu_s"] > 0
    for thread_count, core_type in ((1, "Prescott"), (3, "Haswell")):
        arguments = ("replay", output_directory / "bundle", "--json", "--threads", thread_count)
        replay = json.loads(run_command(*arguments, OPENBLAS_CORETYPE=core_type))
        assert replay["revision_hashes"][1:] == [item["revision_hash"] for item in summary["rounds"]]


def test_no_process_imports_from_the_working_directory(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "numpy.py").write_text("raise ImportError('imported from the working directory')")
    monkeypatch.chdir(tmp_path)
    summary = json.loads(run_command("simulate", write_workload(tmp_path, 1), "-o", "out", "--processes", 1, "--json"))
    assert summary["rounds"][0]["accepted_count"] == 3


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_no_process_or_site_file_outlives_the_command(signal_number: int, tmp_path: Path) -> None:
    history_path, scratch_directory = tmp_path / "output" / "history.jsonl", tmp_path / "scratch"
    options = ("-o", history_path.parent, "--processes", 2, "--scratch-directory", scratch_directory)
    with psutil.Popen(
        build_command("simulate", write_workload(tmp_path, 1000, 3 if signal_number == signal.SIGKILL else 1), *options)
    ) as runner:
        try:
            wait_until(lambda: history_path.exists() and b"revision_held" in history_path.read_bytes(), 300)
            descendants = runner.children(recursive=True)
        finally:
            runner.send_signal(signal_number)

    def is_running(process: psutil.Process) -> bool:
        try:
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return False

    assert len(descendants) > 4
    wait_until(lambda: not any(map(is_running, descendants)), 30)
    assert list(scratch_directory.iterdir()) == []


async def test_shards_drive_an_existing_pool_twice(tmp_path: Path) -> None:
    workload_path, pool_directory = write_workload(tmp_path, 1), tmp_path / "pool"
    create_workload_pool(load_workload(workload_path), pool_directory, lambda _: None)
    async with LocalCluster(pool_directory):
        for revision in (1, 2):
            barrier = f"127.0.0.1:{allocate_loopback_address().api_port}"
            options = ("--credentials", pool_directory / "admin", "--barrier", barrier, "--shard-count", 2, "--json")
            commands = [
                ("simulate", workload_path, "-o", tmp_path / f"{revision}-{index}", "--shard-index", index, *options)
                for index in range(2)
            ]
            outputs = await asyncio.gather(*(asyncio.to_thread(run_command, *command) for command in commands))
            summary = json.loads(outputs[0])
            [item] = summary["rounds"]
            assert (item["round"], item["revision"], item["accepted_count"]) == (1, revision, 3)
            assert (summary["violations"], summary["replay_matches"]) == ([], True)


async def test_runner_learns_node_addresses_from_the_round_record(tmp_path: Path) -> None:
    workload_path, pool_directory = write_workload(tmp_path, 2, 3), tmp_path / "pool"
    create_workload_pool(load_workload(workload_path), pool_directory, lambda _: None)
    admin_directory = pool_directory / "admin"
    first_url = load_credentials(admin_directory).identity.node_urls[0]
    async with LocalCluster(pool_directory):
        with socket.socket() as unused:
            unused.bind(("127.0.0.1", 0))
            outdated_url = f"https://127.0.0.1:{unused.getsockname()[1]}"
            save_node_urls(admin_directory, (first_url, outdated_url, outdated_url))
            options = ("-o", tmp_path / "output", "--credentials", admin_directory, "--replay", "none")
            await asyncio.to_thread(run_command, "simulate", workload_path, *options)
    events = map(json.loads, (tmp_path / "output" / "history.jsonl").read_text().splitlines())
    assert {event["node"] for event in events if event.get("client") == "runner" and event.get("status")} > {0}


async def test_smaller_simulation_follows_a_larger_one_after_a_restart(tmp_path: Path) -> None:
    """The first run's sites must answer the recovery, and appoint the one site of the second."""
    for revision, site_count in enumerate((4, 1), 1):
        workload_path = tmp_path / f"{site_count}.toml"
        pool_table = WORKLOAD.partition("[run]")[0].replace("<nodes>", "1").replace("= 3", f"= {site_count}")
        workload_path.write_text(f"{pool_table}[run]\nparticipant_count = {site_count}\nround_count = 1\n")
        if revision == 1:
            create_workload_pool(load_workload(workload_path), tmp_path / "pool", lambda _: None)
        async with LocalCluster(tmp_path / "pool"):
            options = ("-o", tmp_path / str(revision), "--credentials", tmp_path / "pool" / "admin", "--replay", "none")
            output = await asyncio.to_thread(run_command, "simulate", workload_path, *options, "--json")
        assert [item["revision"] for item in json.loads(output)["rounds"]] == [revision]
