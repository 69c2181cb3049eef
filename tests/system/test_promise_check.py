"""The short form of the independent check; ``journal/promise-check.md`` lists the long ones."""

import subprocess
import sys
from pathlib import Path

REPOSITORY = Path(__file__).parents[2]


def run_module(*arguments: object) -> str:
    command = [sys.executable, "-m", *map(str, arguments)]
    result = subprocess.run(command, cwd=REPOSITORY, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert result.returncode == 0, result.stdout
    return result.stdout


def test_record_of_a_run_with_faults_keeps_every_promise_and_every_mutation_is_reported(tmp_path: Path) -> None:
    workload = "benchmarks/promise_check/workloads/short.toml"
    run_module("coframe", "simulate", workload, "-o", tmp_path, "--keep-pool", "--processes=2")
    output = run_module("benchmarks.promise_check", "check", tmp_path)
    assert "3 rounds, 3 revisions, 3 faults" in output and "on 3 disks" in output
    run_module("benchmarks.promise_check", "mutate", tmp_path)
