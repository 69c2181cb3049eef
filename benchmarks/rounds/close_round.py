"""Time the closing of a round, in turn with Flower and with other Coframe installations. Prints one JSON line a run.

Examples (the figures are in docs/performance.md):

    taskset -c 0-15 python benchmarks/rounds/close_round.py burst --sites 50 --encodings compact exact \\
        --flower flower-venv/bin/python --coframe 0.1.0=coframe-0.1.0/.venv/bin/coframe
    python benchmarks/rounds/close_round.py uneven uneven-leader-killed

Each workload is a file in benchmarks/workloads/speed. Its last round is reported, so the earlier ones warm up.
"""

import argparse
import itertools
import json
import re
import shlex
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import asdict
from pathlib import Path

from link_floor import compute_overhead_floor
from process_times import ProcessSampler
from roofline import compute_burst_floor, measure_limits

from coframe.testbed.history import FaultChanged, RunStarted, read_history
from coframe.testbed.summary import compute_quantile

WORKLOAD_DIRECTORY = Path(__file__).parents[1] / "workloads" / "speed"
STORED_BYTES_PER_SITE = 25e6
MAX_DISK_MEASUREMENT_BYTES = 10e9
FLOWER_UPDATE_SIZES_MB = (80, 6)  # Those of an exact and of a compact delta.
ROUND_FIELDS = ("round_s", "burst_s", "upload_s", "overhead_s", "publish_s", "distribution_s", "ack_p99_s")


def set_value(workload: str, key: str, value: object) -> str:
    """Replace the value on the line of ``key``, or add the key to the pool's table."""
    line = f"{key} = {json.dumps(value) if isinstance(value, bool) else value}"
    text, count = re.subn(rf"(?m)^{re.escape(key)} = .*$", line, workload)
    return text if count else workload.replace("[pool]\n", f"[pool]\n{line}\n")


def find_round_times(history_path: Path, round_number: int) -> tuple[float, float | None, float]:
    """Return the Unix times at which the round could open, a burst was released and the last site held the result."""
    epoch_s, opened_s, released_s, held_s = 0.0, 0.0, None, 0.0
    with history_path.open() as history:
        for line in history:
            if '"run_started"' in line:
                epoch_s = json.loads(line)["unix_time_s"]
            elif '"uploads_released"' in line:
                released_s = epoch_s + json.loads(line)["time_s"]
            elif f'"last_round":{round_number},' in line and '"PUT"' in line:
                opened_s = json.loads(line)["started_s"] + epoch_s
            elif '"revision_held"' in line:
                held_s = max(held_s, json.loads(line)["time_s"] + epoch_s)
    return opened_s, released_s, held_s


def find_fault_time(history_path: Path) -> float | None:
    """Return the Unix time of the last injected fault."""
    events = list(read_history(history_path))
    epoch_s = next(event.unix_time_s for event in events if isinstance(event, RunStarted))
    faults = (event for event in events if isinstance(event, FaultChanged) and event.phase == "injected")
    return max((epoch_s + fault.time_s for fault in faults), default=None)


def compute_verdict_delays(history_path: Path, round_number: int) -> list[float]:
    """Return for each site the seconds from its first request of the submission to its verdict.

    A history of version 0.1.0 has no verdict times. The reply to the last answer then gives a lower bound.
    """
    epoch_s, started_times, verdict_times = 0.0, {}, {}
    for event in map(json.loads, history_path.read_text().splitlines()):
        epoch_s = event.get("unix_time_s", epoch_s)
        if event.get("target", "").startswith(f"/v1/rounds/{round_number}/") and event["method"] != "GET":
            started_times.setdefault(event["client"], []).append(event["started_s"])
            if event.get("status") == 200:
                verdict_times[event["client"]] = event["time_s"]
    pattern = (
        rf'"commitment":{{"message":{{"round_number":{round_number},.*?"participant":"(.*?)".*?"decided_at_ms":(\d+)'
    )
    for site, time_ms in re.findall(pattern, history_path.read_text()):
        verdict_times[site] = int(time_ms) / 1000 - epoch_s
    return [time_s - min(started_times[site]) for site, time_s in verdict_times.items()]


def compute_downloaded_bytes(history_path: Path, round_number: int) -> int:
    """Return the mean bytes that a site receives from the first submission request of ``round_number`` onward."""
    requests = [event for event in map(json.loads, history_path.read_text().splitlines()) if "target" in event]
    prefix = f"/v1/rounds/{round_number}/"
    submissions = [item for item in requests if item["target"].startswith(prefix) and item["method"] != "GET"]
    sites = {item["client"] for item in submissions}
    started_s = min((item["started_s"] for item in submissions), default=0.0)
    downloads = (item for item in requests if item["client"] in sites and item["started_s"] >= started_s)
    return sum(item.get("received_bytes", 0) for item in downloads) // max(1, len(sites))


def run_coframe(command: list[str], workload: str, arguments: argparse.Namespace) -> dict:
    with tempfile.TemporaryDirectory(dir=arguments.directory) as scratch:
        workload_path, output_directory = Path(scratch, "workload.toml"), Path(scratch, "output")
        workload_path.write_text(workload)
        options = ["--output-directory", output_directory, "--replay", arguments.replay]
        with Path(scratch, "log").open("w") as log:
            process = subprocess.Popen(
                [*command, "simulate", workload_path, *options], stdout=subprocess.DEVNULL, stderr=log
            )
        sampler = ProcessSampler(process.pid)
        sampler.start()
        exit_code = process.wait()
        sampler.stop()
        if not (output_directory / "summary.json").exists():
            return {"is_valid": False, "error": Path(scratch, "log").read_text()[-500:]}
        summary = json.loads((output_directory / "summary.json").read_text())
        opened_at, started_at, held_at = find_round_times(output_directory / "history.jsonl", len(summary["rounds"]))
        overhead_floor_s = compute_overhead_floor(output_directory / "history.jsonl")
        verdict_delays = compute_verdict_delays(output_directory / "history.jsonl", len(summary["rounds"]))
        downloaded_bytes = compute_downloaded_bytes(output_directory / "history.jsonl", len(summary["rounds"]))
        fault_at = find_fault_time(output_directory / "history.jsonl")
    last_round, groups = summary["rounds"][-1], summary["groups"].values()
    is_complete = all(group["accepted_count"] == group["submitted_count"] for group in groups)
    is_complete &= last_round["outcome"] == "published"
    has_all_faults = summary["injected_fault_count"] == workload.count("[[fault]]")
    result = {name: round(last_round[name], 2) for name in ROUND_FIELDS} | {
        "is_valid": exit_code == 0 and is_complete and has_all_faults,
        "violations": summary["violations"][:2],
        "replay_matches": summary["replay_matches"],
        "accepted_count": last_round["accepted_count"],
        "cpu_s_per_delta": round(last_round["coordinator_cpu_s"] / max(1, last_round["saved_count"]), 3),
        "node_rss_bytes": max(summary["node_peak_rss_bytes"]),
        "peak_rss_mb": sampler.peak_rss_mb,
        "verdict_p99_s": round(compute_quantile(verdict_delays, 0.99), 2),
        "overhead_floor_s": round(overhead_floor_s, 2),
        "uploaded_bytes": summary["uploaded_bytes_per_delta"],
        "downloaded_bytes": downloaded_bytes,
        "payload_bytes": summary.get("payload_bytes"),
        "stored_bytes": summary["stored_bytes_per_delta"],
    }
    if started_at is not None:
        result["cpu_s"] = sampler.get_cpu_times(started_at, started_at + last_round["round_s"])
        if fault_at is not None:
            result["fault_to_publication_s"] = round(started_at + last_round["burst_s"] - fault_at, 2)
    else:
        result["with_training_s"] = round(held_at - opened_at, 1)
        result["cpu_s"] = sampler.get_cpu_times(opened_at, held_at)
    return result


def run_flower(python: str, site_count: int, update_mb: int) -> dict:
    options = ["--participants", str(site_count), "--update-mb", str(update_mb), "--max-rss-gb", "110"]
    command = [python, Path(__file__).with_name("flower_round.py"), *options, "--warmup-rounds", "1"]
    report = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
    return {
        "round_s": report.get("round_seconds"),
        "burst_s": report.get("upload_to_aggregate_seconds"),
        "server_cpu_s": report.get("server_round_cpu_seconds"),
        "server_rss_gb": report.get("server_peak_rss_gb"),
        "is_valid": report["correct"],
        "error": report.get("error"),
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workloads", nargs="+", choices=sorted(path.stem for path in WORKLOAD_DIRECTORY.glob("*.toml")))
    parser.add_argument("--sites", type=int, nargs="+", default=[None], help="replaces participant_count")
    parser.add_argument("--tls", choices=("on", "off"), nargs="+", default=["on"])
    parser.add_argument("--encodings", choices=("compact", "exact"), nargs="*", default=["compact"])
    parser.add_argument("--set", action="append", default=[], metavar="KEY=TOML", help="replaces a workload value")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--replay", choices=("live", "none"), default="live")
    parser.add_argument("--flower", metavar="PYTHON", help="runs flower_round.py, for each count in --sites")
    parser.add_argument(
        "--coframe",
        action="append",
        default=[],
        metavar="NAME=COMMAND",
        help="another installation, at the first --tls",
    )
    parser.add_argument("--directory", type=Path, default=Path(), help="on the disk that the nodes use")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    commands = {name: shlex.split(command) for name, command in (entry.split("=", 1) for entry in arguments.coframe)}
    runs = [(system, command, arguments.tls[0], None) for system, command in commands.items()]
    runs += [
        (name, [sys.executable, "-m", "coframe"], tls, name) for name in arguments.encodings for tls in arguments.tls
    ]
    results = []

    def report_result(result: dict) -> None:
        results.append(result)
        print(json.dumps(result, separators=(",", ":")), flush=True)

    for _, name, site_count in itertools.product(range(arguments.repeats), arguments.workloads, arguments.sites):
        workload = (WORKLOAD_DIRECTORY / f"{name}.toml").read_text()
        for entry in arguments.set + ([f"participant_count={site_count}"] if site_count else []):
            workload = set_value(workload, *entry.split("=", 1))
        disk_bytes = min((site_count or 30) * STORED_BYTES_PER_SITE, MAX_DISK_MEASUREMENT_BYTES)
        limits = measure_limits(arguments.directory, disk_bytes)
        report_result({"system": "limits"} | {key: float(f"{value:.3g}") for key, value in asdict(limits).items()})
        for update_mb in FLOWER_UPDATE_SIZES_MB if arguments.flower and site_count else ():
            result = run_flower(arguments.flower, site_count, update_mb)
            report_result({"system": f"flower-{update_mb}", "sites": site_count} | result)
        for system, command, tls, encoding in runs:
            text = set_value(workload, "delta_encoding", f'"{encoding}"') if encoding else workload
            result = run_coframe(command, set_value(text, "tls", tls == "on"), arguments)
            if encoding and name.startswith("burst") and "cpu_s" in result:
                sizes = result["accepted_count"], result["uploaded_bytes"], result["stored_bytes"]
                floor = compute_burst_floor(limits, *sizes, tomllib.loads(text)["pool"]["local_steps"])
                result["floor"] = {key: round(value, 2) for key, value in floor.items()}
            report_result({"system": system, "workload": name, "sites": site_count, "tls": tls} | result)
    return 0 if all(result.get("is_valid", True) for result in results) else 1


if __name__ == "__main__":
    sys.exit(main())
