"""Time the closing of a round, in turn with Flower and with other Coframe installations. Prints one JSON line a run.

Examples (the figures are in docs/performance.md):

    taskset -c 0-15 python benchmarks/close_round.py burst --sites 50 100 --tls off on \\
        --flower "flower-venv/bin/python flower_round.py" --coframe baseline=baseline/.venv/bin/coframe
    python benchmarks/close_round.py uneven uneven-leader-killed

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
from dataclasses import asdict
from pathlib import Path

from link_floor import compute_overhead_floor
from process_times import ProcessSampler
from roofline import compute_burst_floor, measure_limits

from coframe.testbed.history import FaultChanged, RunStarted, read_history

WORKLOAD_DIRECTORY = Path(__file__).parent / "workloads" / "speed"
STORED_BYTES_PER_SITE = 130e6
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
        fault_at = find_fault_time(output_directory / "history.jsonl")
    last_round, honest = summary["rounds"][-1], summary["groups"]["honest"]
    is_complete = honest["accepted_count"] == honest["submitted_count"] and last_round["outcome"] == "published"
    has_all_faults = summary["injected_fault_count"] == workload.count("[[fault]]")
    result = {name: round(last_round[name], 2) for name in ROUND_FIELDS} | {
        "is_valid": exit_code == 0 and is_complete and has_all_faults,
        "violations": summary["violations"][:2],
        "replay_matches": summary["replay_matches"],
        "accepted_count": last_round["accepted_count"],
        "cpu_s_per_delta": round(last_round["coordinator_cpu_s"] / max(1, last_round["saved_count"]), 3),
        "node_rss_bytes": max(summary["node_peak_rss_bytes"]),
        "peak_rss_mb": sampler.peak_rss_mb,
        "overhead_floor_s": round(overhead_floor_s, 2),
        "uploaded_bytes": summary["uploaded_bytes_per_delta"],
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


def run_flower(command: str, site_count: int) -> dict:
    options = ["--participants", str(site_count), "--update-mb", "80", "--max-rss-gb", "110"]
    report = json.loads(subprocess.run([*shlex.split(command), *options], stdout=subprocess.PIPE).stdout)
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
    parser.add_argument("--set", action="append", default=[], metavar="KEY=TOML", help="replaces a workload value")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--replay", choices=("live", "none"), default="live")
    parser.add_argument("--flower", metavar="COMMAND", help="runs flower_round.py, for each count in --sites")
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
    runs = [(system, command, arguments.tls[0]) for system, command in commands.items()]
    runs += [("coframe", [sys.executable, "-m", "coframe"], tls) for tls in arguments.tls]
    results = []

    def report_result(result: dict) -> None:
        results.append(result)
        print(json.dumps(result, separators=(",", ":")), flush=True)

    for _, name, site_count in itertools.product(range(arguments.repeats), arguments.workloads, arguments.sites):
        workload = (WORKLOAD_DIRECTORY / f"{name}.toml").read_text()
        for entry in arguments.set + ([f"participant_count={site_count}"] if site_count else []):
            workload = set_value(workload, *entry.split("=", 1))
        limits = measure_limits(arguments.directory, (site_count or 30) * STORED_BYTES_PER_SITE)
        report_result({"system": "limits"} | {key: float(f"{value:.3g}") for key, value in asdict(limits).items()})
        if arguments.flower and site_count:
            report_result({"system": "flower", "sites": site_count} | run_flower(arguments.flower, site_count))
        for system, command, tls in runs:
            result = run_coframe(command, set_value(workload, "tls", tls == "on"), arguments)
            if name.startswith("burst") and "cpu_s" in result:
                sizes = result["accepted_count"], result["uploaded_bytes"], result["stored_bytes"]
                result["floor"] = {key: round(value, 2) for key, value in compute_burst_floor(limits, *sizes).items()}
            report_result({"system": system, "workload": name, "sites": site_count, "tls": tls} | result)
    return 0 if all(result.get("is_valid", True) for result in results) else 1


if __name__ == "__main__":
    sys.exit(main())
