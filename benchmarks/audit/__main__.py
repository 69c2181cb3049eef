"""Regenerate the tables and the plot of docs/threat-model.md and docs/audit.md."""

import argparse
from collections.abc import Iterable
from pathlib import Path

import msgspec

from benchmarks.audit import costs, detection
from benchmarks.audit.report import write_report
from coframe.concurrency.processes import count_available_cores

SECTIONS = ["costs", *(f"detection-{name}" for name in detection.SETTINGS)]


def measure_section(section: str, pattern: str, worker_count: int) -> Iterable[msgspec.Struct]:
    if section == "costs":
        return (costs.measure_costs(*setting) for setting in costs.SETTINGS)
    return detection.measure_rows(detection.SETTINGS[section.removeprefix("detection-")], pattern, worker_count)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.audit", description=__doc__)
    parser.add_argument("--sections", nargs="*", choices=SECTIONS, default=SECTIONS, help="none: only redraw")
    parser.add_argument("--filter", default="", help="regular expression that selects forgeries")
    parser.add_argument("--workers", type=int, default=count_available_cores(), help="reduced to what fits in memory")
    parser.add_argument("--output-directory", type=Path, default=Path("build/benchmarks"))
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for section in arguments.sections:
        with (arguments.output_directory / f"{section}.jsonl").open("wb", buffering=0) as file:
            for row in measure_section(section, arguments.filter, arguments.workers):
                file.write(msgspec.json.encode(row) + b"\n")
    print(write_report(arguments.output_directory))


if __name__ == "__main__":
    main()
