"""Compare each round of a run of slow-regions.toml with the round that loses a region. The run needs root.

    coframe simulate benchmarks/workloads/regions/slow-regions.toml -o RUN
    python -m benchmarks.rounds.slow_regions RUN

A request has failed if it names a round, and got no reply or status 503.
"""

import argparse
import json
import re
from collections import Counter
from pathlib import Path

ROUND_TARGET = re.compile(r"/v1/rounds/(\d+)/")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("--reference-round", type=int, default=2)
    arguments = parser.parse_args()
    summary = json.loads((arguments.run_directory / "summary.json").read_text())
    request_counts, failure_counts = Counter[int](), Counter[int]()
    for event in map(json.loads, (arguments.run_directory / "history.jsonl").read_text().splitlines()):
        if (match := ROUND_TARGET.match(event.get("target", ""))) and event["client"] != "runner":
            request_counts[int(match[1])] += 1
            failure_counts[int(match[1])] += event.get("status") in (None, 503)
    reference_s = summary["rounds"][arguments.reference_round - 1]["round_s"]
    print("| Round | Accepted | `round_s` | Ratio | `overhead_s` | `ack_p99_s` | Failed requests | MB across regions |")
    for item in summary["rounds"]:
        number, round_s = item["round"], item["round_s"]
        print(
            f"| {number} | {item['accepted_count']} | {round_s:.1f} | {round_s / reference_s:.2f} | "
            f"{item['overhead_s']:.1f} | {item['ack_p99_s']:.1f} | "
            f"{failure_counts[number] / request_counts[number]:.1%} | {item['cross_region_bytes'] / 1e6:.0f} |"
        )
    print(f"{len(summary['violations'])} violations; replay matches: {summary['replay_matches']}")


if __name__ == "__main__":
    main()
