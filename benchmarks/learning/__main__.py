"""Run the learning experiments, then print their tables and draw their plot."""

import argparse
import multiprocessing
import os
import re
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from rich.progress import track

from benchmarks.learning.report import draw_plot, format_table, load_results, save_result
from benchmarks.learning.runs import SECTIONS, execute_run
from coframe.concurrency.resources import count_available_cores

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
    directory = arguments.results_directory
    if not arguments.report_only:
        os.environ["OPENBLAS_NUM_THREADS"] = "1"
        runs = [
            (section, label, seed)
            for section in arguments.sections
            for label, run in SECTIONS[section].items()
            for seed in run.seeds
            if re.search(arguments.match, label)
        ]
        with ProcessPoolExecutor(arguments.processes, multiprocessing.get_context("spawn")) as executor:
            futures = [executor.submit(execute_run, *run) for run in runs]
            for future in track(as_completed(futures), "Running pools", total=len(futures)):
                save_result(directory, *future.result())
    for section in arguments.sections:
        print(f"\n## {section}\n\n{format_table(section, SECTIONS[section], load_results(directory, section))}")
    draw_plot(load_results(directory, "rotation"), load_results(directory, "attacks"), arguments.plot)


if __name__ == "__main__":
    main()
