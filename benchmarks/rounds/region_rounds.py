"""Time rounds across regions, in turn with release 0.4.0 on the same links and interpreter. Needs root.

    python -m benchmarks.rounds.region_rounds burst region-killed --repeats 3 --set participant_count=18

Each workload is a path, or a name in benchmarks/workloads/regions. Prints one JSON line for each round of each run.
Release 0.4.0 is built from the git history. It cannot run a partition here.
"""

import argparse
import asyncio
import itertools
import json
import os
import re
import shutil
import sys
import tempfile
import tomllib
from collections import defaultdict
from pathlib import Path

import tomli_w

from benchmarks.rounds.region_roofline import compute_roofline
from coframe.concurrency.intervals import IntervalUnion
from coframe.testbed.network.controller import EmulatedNetwork
from coframe.testbed.workload import load_workload
from tests.release.previous_release import build_release

WORKLOAD_DIRECTORY = Path(__file__).parents[1] / "workloads" / "regions"
CURRENT, PREVIOUS = "current", "0.4.0"
UPDATE_BYTES = 6_000_000  # Of `full`. The summary has no such figure.
ROUND_FIELDS = (
    *("round", "accepted_count", "round_s", "upload_s", "ack_p99_s", "max_receipt_gap_s", "overhead_s", "publish_s"),
    *("coordinator_cpu_s", "cross_region_bytes"),
)
EVENTS = ("blob_peer_slow", "blob_peer_unreachable", "node_lagging", "etcd_election_forced", "etcd_status")
SUBMISSION_PATTERN = re.compile(r"/v1/rounds/(\d+)/(commitment|payload|answers)")


async def run_current_release(workload_path: Path, options: list[str]) -> None:
    command = [sys.executable, "-P", "-m", "coframe", "simulate", workload_path, *options]
    await (await asyncio.create_subprocess_exec(*command, stdout=sys.stderr)).wait()


async def run_previous_release(workload_path: Path, options: list[str]) -> list[int]:
    """Return each round's bytes between regions."""
    workload, document = load_workload(workload_path), tomllib.loads(workload_path.read_text())
    if not workload.uses_namespaces:
        raise SystemExit(f"release {PREVIOUS} needs real_tcp = true")
    del document["link"], document["pool"]["regions"]
    document["run"].pop("real_tcp", None)
    fault_nodes = [fault.region and workload.pool.list_region_nodes(fault.region) for fault in workload.fault]
    for fault, nodes in zip(document.get("fault", ()), fault_nodes, strict=True):
        fault |= {"target": nodes[0]} if nodes else {}
    (translated_path := workload_path.with_name("translated.toml")).write_text(tomli_w.dumps(document))
    network, regions, totals = EmulatedNetwork(workload), workload.pool.list_regions(), [0]
    environment = os.environ | build_release(PREVIOUS)
    async with network.serve(workload_path.with_name("network.log")):
        layout = {
            "addresses": [(address.host, address.api_port) for address in network.addresses],
            "node_namespaces": list(map(network.find_namespace, regions)),
            "site_namespaces": list(map(network.find_namespace, sorted(set(regions)))),
            "fault_nodes": fault_nodes,
        }
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", Path(__file__).with_name("release_links.py"), json.dumps(layout)),
            *("simulate", translated_path, *options, "--barrier", f"{network.runner_host}:7000"),
            env=environment,
            pass_fds=layout["site_namespaces"],
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        async for line in process.stdout:
            sys.stderr.write(line.decode())
            if line.startswith(b"round ") and b"accepted, round_s" in line:
                totals.append(await network.count_bytes())
                if len(totals) > workload.run.round_count:
                    network.remove_links()
        await process.wait()
    return [later - earlier for earlier, later in itertools.pairwise(totals)]


def measure_submission_s(history_path: Path, round_number: int) -> float:
    """Return the longest time for which one site had a request of its submission in progress."""
    intervals: defaultdict[str, IntervalUnion] = defaultdict(IntervalUnion)
    for event in map(json.loads, history_path.read_text().splitlines()):
        if (match := SUBMISSION_PATTERN.match(event.get("target", ""))) and int(match[1]) == round_number:
            intervals[event["client"]].add_interval(event["started_s"], event["time_s"])
    return round(max(item.total_s for item in intervals.values()), 3)


def measure_run(name: str, release: str, directory: Path, arguments: argparse.Namespace) -> None:
    text = (Path(name) if name.endswith(".toml") else WORKLOAD_DIRECTORY / f"{name}.toml").read_text()
    for key, value in (item.split("=", 1) for item in arguments.set):
        text, count = re.subn(rf"(?m)^{key} = .*$", f"{key} = {value}", text)
        if not count:
            raise SystemExit(f"workload {name} has no key {key}")
    (workload_path := directory / "workload.toml").write_text(text)
    options = ["-o", str(directory / "run"), "--replay", arguments.replay]
    options += ["--processes", str(arguments.processes)] if arguments.processes else []
    byte_counts = asyncio.run(
        (run_current_release if release == CURRENT else run_previous_release)(workload_path, options)
    )
    shutil.rmtree(directory / "run" / "bundle", ignore_errors=True)
    if not (summary_path := directory / "run" / "summary.json").exists():
        print(json.dumps({"workload": name, "release": release, "has_failed": True}), flush=True)
        return
    summary, logs = json.loads(summary_path.read_text()), "".join(map(Path.read_text, directory.glob("run/pool/*.log")))
    common = {"violation_count": len(summary["violations"]), "replay_matches": summary["replay_matches"]}
    common["events"] = {event: logs.count(event) for event in EVENTS}  # Of the whole run.
    common["roofline"] = compute_roofline(
        load_workload(workload_path), summary["uploaded_bytes_per_delta"], UPDATE_BYTES
    )
    for index, item in enumerate(summary["rounds"]):
        item |= {"cross_region_bytes": byte_counts[index]} if byte_counts else {}
        figures = {field: item[field] for field in ROUND_FIELDS}
        figures["submission_s"] = measure_submission_s(directory / "run" / "history.jsonl", item["round"])
        print(json.dumps({"workload": name, "release": release} | figures | common), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workloads", nargs="+")
    parser.add_argument("--releases", nargs="+", choices=(CURRENT, PREVIOUS), default=(PREVIOUS, CURRENT))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="replaces each line of KEY")
    parser.add_argument("--processes", type=int, help="for the sites (default: one for each core)")
    parser.add_argument("--replay", default="auto")
    parser.add_argument("--output-directory", type=Path, help="keeps each run's logs and history")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        for name, index, release in itertools.product(
            arguments.workloads, range(arguments.repeats), arguments.releases
        ):
            directory = Path(arguments.output_directory or temporary_directory, f"{Path(name).stem}-{release}-{index}")
            directory.mkdir(parents=True)
            measure_run(name, release, directory, arguments)


if __name__ == "__main__":
    main()
