"""Time a `full` site's training and commitment, with the trace on disk, for alternating thread counts."""

import argparse
import tempfile
import time
from pathlib import Path

from coframe.audit.commitment import train_and_commit
from coframe.model.data import EpisodeSource
from coframe.model.layout import initialize_weights
from coframe.model.step_table import BATCH_SIZE
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.simulation.warehouse import create_stem, generate_episodes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=500)
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 8])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    model, trace_roots = MODEL_PRESETS["full"], set()
    source = EpisodeSource(generate_episodes(create_stem(model), 0, 1024))
    transitions = source.sample_transitions(arguments.steps * BATCH_SIZE, b"benchmark")
    inputs = model, Recipe(arguments.steps), AuditPolicy(), initialize_weights(model, 0), transitions
    for thread_count in arguments.repeats * arguments.threads:
        with tempfile.TemporaryDirectory() as directory:
            start, cpu_start = time.perf_counter(), time.process_time()
            trace_roots.add(train_and_commit(*inputs, b"secret", bytes(32), Path(directory), thread_count).trace_root)
            duration, cpu_time = time.perf_counter() - start, time.process_time() - cpu_start
            size = sum(path.stat().st_size for path in Path(directory).iterdir())
        print(f"{thread_count} threads: {duration:.1f} s, CPU {cpu_time:.1f} s, {size / 1e6:.0f} MB", flush=True)
    if len(trace_roots) != 1:
        raise SystemExit(f"the runs gave {len(trace_roots)} trace roots, expected 1")


if __name__ == "__main__":
    main()
