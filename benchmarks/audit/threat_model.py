"""Regenerate every table and plot behind docs/threat-model.md: the audit's, then the gates'.

Run ``python -m benchmarks.audit.threat_model``.
``benchmarks.audit`` and ``benchmarks.learning`` each run single sections.
"""

import argparse
import importlib.util
import subprocess
import sys

from coframe.concurrency.resources import count_available_cores

COMMANDS = (["benchmarks.audit"], ["benchmarks.learning", "attacks", "honest"])

if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m benchmarks.audit.threat_model", description=__doc__)
    parser.add_argument("--processes", type=int, default=count_available_cores())
    process_count = parser.parse_args().processes
    if importlib.util.find_spec("jax") is None:  # Otherwise the run would fail only after the audit's sections.
        sys.exit("error: benchmarks.learning needs JAX; run pip install -e '.[benchmarks]'")
    for command in COMMANDS:
        subprocess.run([sys.executable, "-m", *command, "--processes", str(process_count)], check=True)
