"""Regenerate the tables and the plot of docs/threat-model.md and docs/audit.md."""

import argparse
import multiprocessing
import re
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

import msgspec
import psutil
from rich.progress import track

from benchmarks.audit import costs, detection, early_strips, honest, patterns
from benchmarks.audit.inputs import get_honest_delta
from benchmarks.audit.report import write_report
from coframe.concurrency.resources import count_available_cores

# The slowest tasks come first.
SECTIONS = ["detection-full-500", "costs", "patterns", "detection-full", "detection-small", "early-strips", "honest"]
_WORKER_BYTES = 4 << 30


def list_calls(section: str, pattern: str, sample_size: int) -> list[tuple]:
    """Return a function and its arguments for each task. It returns a row, or a list of rows."""
    if section == "honest":
        return [(honest.audit_honest_site, index) for index in range(honest.SITE_COUNT)]
    if section == "early-strips":
        return [(early_strips.attack_early_strips, index) for index in range(early_strips.SITE_COUNT)]
    if section == "patterns":
        return [(patterns.search_patterns, name) for name in ("small", "full-500")]
    if section == "costs":
        calls = [(costs.measure_costs, name) for name in detection.SETTINGS]
    else:
        tasks = detection.list_tasks(section.removeprefix("detection-"))
        calls = [(detection.run_task, task, sample_size) for task in tasks if re.search(pattern, task.label)]
    for name, setting in detection.SETTINGS.items():
        if calls and section == f"detection-{name}":
            get_honest_delta(setting.preset, setting.step_count)  # Forked workers inherit the inputs.
    return calls


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.audit", description=__doc__)
    parser.add_argument("--sections", nargs="*", choices=SECTIONS, default=SECTIONS, help="none: only redraw")
    parser.add_argument("--filter", default="", help="regular expression that selects forgeries")
    parser.add_argument(
        "--real-audits", type=int, default=4, help="predicted refusals, and passes, that the real verifier repeats"
    )
    parser.add_argument("--processes", type=int, default=count_available_cores(), help="reduced to what fits in memory")
    parser.add_argument("--output-directory", type=Path, default=Path("build/benchmarks"))
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    calls = []
    for section in arguments.sections:
        (path := arguments.output_directory / f"{section}.jsonl").write_bytes(b"")
        calls += [(path, call) for call in list_calls(section, arguments.filter, arguments.real_audits)]
    worker_count = max(1, min(arguments.processes, psutil.virtual_memory().available // _WORKER_BYTES))
    with ProcessPoolExecutor(worker_count, multiprocessing.get_context("fork")) as executor:
        paths = {executor.submit(*call): path for path, call in calls}
        for future in track(as_completed(paths), "Auditing", total=len(paths)):
            rows = result if isinstance(result := future.result(), list) else [result]
            with paths[future].open("ab") as file:
                file.write(msgspec.json.Encoder().encode_lines(rows))
    print(write_report(arguments.output_directory))


if __name__ == "__main__":
    main()
