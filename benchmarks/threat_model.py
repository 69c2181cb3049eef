"""Regenerate every table and plot behind docs/threat-model.md: the audit's, then the gates'.

Run ``python -m benchmarks.threat_model``. ``benchmarks.audit`` and ``benchmarks.learning`` each run single sections.
"""

import importlib.util
import subprocess
import sys

if __name__ == "__main__":
    if importlib.util.find_spec("jax") is None:  # Otherwise the run would fail only after the audit's sections.
        sys.exit("error: benchmarks.learning needs JAX; run pip install -e '.[benchmarks]'")
    for module in ("benchmarks.audit", "benchmarks.learning"):
        subprocess.run([sys.executable, "-m", module], check=True)
