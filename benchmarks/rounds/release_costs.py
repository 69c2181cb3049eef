"""The nodes' CPU time for a delta, a round's times and the idle load, for several releases in turn.

Prints one JSON line for each round of a burst in which 30% of the sites are rotated, and one for each other row.
`node_ms` is the nodes' CPU time from the first upload until all sites hold the revision, for each delta.
`publication_ms` is the part of it between the last verdict and the publication. Example:

    taskset -c 0-15 python benchmarks/rounds/release_costs.py --flower flower-venv/bin/python \\
        0.4.0=coframe-0.4.0/.venv/bin/python 0.5.0=.venv/bin/python
"""

import argparse
import itertools
import json
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from close_round import WORKLOAD_DIRECTORY, run_flower, set_value
from process_times import ProcessSampler

ROWS = ("full", "small", "idle")
NODE_ROLES = ("api_worker", "core_worker", "maintenance_worker", "etcd")


def build_workload(preset: str, arguments: argparse.Namespace) -> str:
    workload = (WORKLOAD_DIRECTORY / "burst.toml").read_text()
    values = {"preset": f'"{preset}"', "participant_count": arguments.sites, "round_count": arguments.rounds}
    for key, value in (values | {"tls": True}).items():
        workload = set_value(workload, key, value)
    return f'{workload}\n[[group]]\nbehavior = "rotated_frame"\ncount = {arguments.sites * 3 // 10}\n'


def measure_rounds(python: str, preset: str, arguments: argparse.Namespace) -> Iterator[dict]:
    with tempfile.TemporaryDirectory(dir=arguments.directory) as scratch:
        workload_path, output_directory = Path(scratch, "workload.toml"), Path(scratch, "output")
        workload_path.write_text(build_workload(preset, arguments))
        options = [workload_path, "--output-directory", output_directory, "--replay", arguments.replay]
        with Path(scratch, "log").open("w") as log:
            process = subprocess.Popen([python, "-m", "coframe", "simulate", *options], stdout=log, stderr=log)
        sampler = ProcessSampler(process.pid)
        sampler.start()
        exit_code = process.wait()
        sampler.stop()
        if exit_code:
            raise SystemExit(f"coframe simulate exited with {exit_code}: {Path(scratch, 'log').read_text()[-1000:]}")
        summary = json.loads((output_directory / "summary.json").read_text())
        events = [json.loads(line) for line in (output_directory / "history.jsonl").read_text().splitlines()]
    epoch_s = next(event["unix_time_s"] for event in events if "unix_time_s" in event)
    release_times = [epoch_s + event["time_s"] for event in events if "uploads_released" in event.values()]
    answer_times = [epoch_s + event["time_s"] for event in events if "/answers/" in event.get("target", "")]
    for released_at, item in zip(release_times, summary["rounds"], strict=True):
        published_at = released_at + item["burst_s"]
        windows = (released_at, released_at + item["round_s"]), (published_at - item["publish_s"], published_at)
        whole_ms, publication_ms = (
            {role: round(1000 * time_s / arguments.sites) for role, time_s in sampler.get_cpu_times(*window).items()}
            for window in windows
        )
        yield {
            "round": item["round"],
            "accepted": item["accepted_count"],
            "replay_matches": summary["replay_matches"],
            "round_s": round(item["round_s"], 2),
            "upload_s": round(item["upload_s"], 2),
            "answers_s": round(max(at for at in answer_times if at <= published_at) - released_at, 2),
            "burst_s": round(item["burst_s"], 2),
            "publish_s": round(item["publish_s"], 2),
            "node_ms": sum(whole_ms[role] for role in NODE_ROLES),
            "publication_ms": sum(publication_ms[role] for role in NODE_ROLES),
            **{role.removesuffix("_worker"): whole_ms[role] for role in (*NODE_ROLES, "site_worker")},
            "node_gb": round(max(summary["node_peak_rss_bytes"]) / 1e9, 2),
        }


def measure_idle_cores(python: str) -> dict:
    command = [python, Path(__file__).with_name("idle_nodes.py"), "--settling-s", "15", "--duration-s", "20"]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.splitlines()[-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("releases", nargs="+", metavar="NAME=PYTHON")
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=ROWS)
    parser.add_argument("--sites", type=int, default=50)
    parser.add_argument("--rounds", type=int, default=3, help="the first has no fills, and starts with cold caches")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--replay", choices=("live", "none"), default="live")
    parser.add_argument("--flower", metavar="PYTHON", help="also runs flower_round.py with updates of 80 MB")
    parser.add_argument("--directory", type=Path, default=Path(), help="on the disk that the nodes use")
    arguments = parser.parse_args()

    def print_line(name: str, row: str, figures: dict) -> None:
        print(json.dumps({"release": name, "row": row} | figures, separators=(",", ":")), flush=True)

    for _ in range(arguments.repeats):
        for row, (name, python) in itertools.product(
            arguments.rows, (item.split("=", 1) for item in arguments.releases)
        ):
            for figures in [measure_idle_cores(python)] if row == "idle" else measure_rounds(python, row, arguments):
                print_line(name, row, figures)
        if arguments.flower:
            print_line("flower", "full", run_flower(arguments.flower, arguments.sites, 80))


if __name__ == "__main__":
    main()
