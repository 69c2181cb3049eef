"""Run the learning experiments, then print their tables and draw their plot."""

import argparse
import multiprocessing
import os
import re
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from rich.progress import track

from benchmarks.learning.pools import get_definition
from benchmarks.learning.report import draw_plot, format_table, load_results, save_results
from benchmarks.learning.runs import SECTIONS, execute_run
from coframe.concurrency.processes import count_available_cores

REPOSITORY = Path(__file__).parents[2]


def main(command_line: Sequence[str] | None = None) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sections", nargs="*", default=list(SECTIONS), help=f"Any of: {', '.join(SECTIONS)}.")
    parser.add_argument("--match", default="", help="Run only labels that match this regular expression.")
    parser.add_argument("--report-only", action="store_true", help="Use the stored results.")
    parser.add_argument("--processes", type=int, default=count_available_cores())
    parser.add_argument("--results-directory", type=Path, default=REPOSITORY / "benchmarks/learning/results")
    parser.add_argument("--plot", type=Path, default=REPOSITORY / "docs/images/learning.png")
    arguments = parser.parse_args(command_line)
    if unknown := set(arguments.sections) - set(SECTIONS):
        parser.error(f"unknown sections {sorted(unknown)}, expected any of {list(SECTIONS)}")
    results = {section: load_results(arguments.results_directory, section) for section in SECTIONS}
    if not arguments.report_only:
        os.environ["OPENBLAS_NUM_THREADS"] = "1"
        get_definition()  # Fills the cache that the workers read.
        runs = [(s, label) for s in arguments.sections for label in SECTIONS[s] if re.search(arguments.match, label)]
        with ProcessPoolExecutor(arguments.processes, multiprocessing.get_context("spawn")) as executor:
            futures = [executor.submit(execute_run, *run) for run in runs]
            for future in track(as_completed(futures), "Running pools", total=len(futures)):
                section, label, trajectory = future.result()
                results[section][label] = trajectory
                save_results(arguments.results_directory, section, results[section])
    for section in arguments.sections:
        ordered = {label: results[section][label] for label in SECTIONS[section] if label in results[section]}
        print(f"\n## {section}\n\n{format_table(section, ordered, next(iter(SECTIONS[section])))}")
    draw_plot(results, arguments.plot)


if __name__ == "__main__":
    main()
