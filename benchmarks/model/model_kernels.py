"""Time training and inference for each preset and kernel. Prints the best and worst of three runs."""

import argparse
import math
import os
import time
from collections.abc import Callable

import numpy as np

from coframe.model.data import EpisodeSource
from coframe.model.layout import initialize_weights, list_layers
from coframe.model.network import UNIT_SCALE, Network
from coframe.model.program import KERNEL_NAMES, KERNEL_VARIABLE
from coframe.model.step_table import BATCH_SIZE, build_step_table
from coframe.model.trainer import train
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.simulation.warehouse import create_stem, generate_episodes
from coframe.testbed.stepwise_trainer import StepwiseTrainer

ROW_COUNT = 512


def report_time(label: str, function: Callable[[], object], multiply_count: int = 0) -> None:
    durations, cpu_times = [], []
    for _ in range(3):
        start, cpu_start = time.perf_counter(), time.process_time()
        function()
        durations.append(1000 * (time.perf_counter() - start))
        cpu_times.append(1000 * (time.process_time() - cpu_start))
    rate = f", {multiply_count / min(cpu_times) / 1e6:.0f} GMAC per core-second" if multiply_count else ""
    print(
        f"  {label:<30}{min(durations):9.1f} to {max(durations):9.1f} ms, CPU {min(cpu_times):.1f} ms{rate}", flush=True
    )


def measure_preset(preset: str, step_count: int, thread_counts: list[int]) -> None:
    model, recipe = MODEL_PRESETS[preset], Recipe(step_count)
    episodes = generate_episodes(create_stem(model), 0, 256)
    transitions = EpisodeSource(episodes).sample_transitions(max(step_count * BATCH_SIZE, ROW_COUNT), b"benchmark")
    weights = initialize_weights(model, 0)
    table = build_step_table(model)
    counts = {
        name: table.tensors[name].row_count * math.prod(table.get_strip_shape(matmul))
        for name, matmul in table.matmuls.items()
    }
    # The weight gradients cost as much as the forward products.
    training_count = step_count * sum(count * (1 + name.startswith("forward")) for name, count in counts.items())
    encoder_size, predictor_size = (
        sum(math.prod(layer.shape) for layer in list_layers(model, part)) for part in ("encoder", "predictor")
    )
    for count in thread_counts:
        label = f"train {step_count} steps, {count} threads"
        report_time(label, lambda count=count: train(model, recipe, weights, transitions, None, count), training_count)
    report_time("the same, unfused, 1 thread", lambda: StepwiseTrainer(model, recipe, weights).run(transitions))

    network, delta = Network(model), weights >> 8
    features, actions = transitions.current[:ROW_COUNT], transitions.actions[:ROW_COUNT]
    latents = np.zeros((ROW_COUNT, 64), np.int16)
    network.load(weights, delta, UNIT_SCALE // 2)
    report_time(
        f"encode {ROW_COUNT} rows with weights + scaled delta",
        lambda: network.encode(features),
        ROW_COUNT * encoder_size,
    )
    report_time(f"predict {ROW_COUNT} rows", lambda: network.predict(latents, actions), ROW_COUNT * predictor_size)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kernels", nargs="+", choices=KERNEL_NAMES, default=KERNEL_NAMES[:-1] or KERNEL_NAMES)
    parser.add_argument("--full-steps", type=int, default=50)
    parser.add_argument("--threads", type=int, nargs="+", default=[1, 4])
    arguments = parser.parse_args()
    for kernel in arguments.kernels:
        os.environ[KERNEL_VARIABLE] = kernel
        for preset, step_count, threads in (("small", 500, [1]), ("full", arguments.full_steps, arguments.threads)):
            print(f"{preset}, {kernel}")
            measure_preset(preset, step_count, threads)


if __name__ == "__main__":
    main()
