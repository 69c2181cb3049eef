"""The CPU time and the bytes, for each weight, of one audited delta and one publication of `full` and of `large`.

Run ``python -m benchmarks.large.costs``. With 500 steps it needs about 12 GB of memory and 5 GB of disk.
"""

import argparse
import time
from collections.abc import Callable, Iterator
from typing import TypeVar

import numpy as np

from benchmarks.audit.inputs import get_start_weights
from coframe.aggregation.assets import encode_assets
from coframe.aggregation.config import get_probe_count
from coframe.aggregation.definition import PoolDefinition
from coframe.concurrency.resources import count_available_cores
from coframe.model.data import EpisodeSource
from coframe.model.layout import get_parameter_count
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.simulation.federation import Federation, SiteResult
from coframe.simulation.genesis import build_assets, create_open_config
from coframe.simulation.warehouse import create_stem, generate_episodes, generate_mixed_episodes
from coframe.testbed.audited_site import AuditedSite

T = TypeVar("T")
REPEAT_COUNT = 3


def measure_cpu_ns(function: Callable[[], T]) -> tuple[T, int]:
    started_at = time.process_time_ns()
    return function(), time.process_time_ns() - started_at


def measure_preset(preset: str, step_count: int) -> Iterator[dict[str, float]]:
    """Yield the site's figures, and then a node's for each repetition."""
    model = MODEL_PRESETS[preset]
    weights = np.frombuffer(allocate_buffer(4 * get_parameter_count(model)), np.int32)  # As a node holds its base.
    weights[:] = get_start_weights(preset)
    validation = generate_mixed_episodes(stem := create_stem(model), range(2000, 2064), 16)
    assets_bytes = encode_assets(build_assets(model, stem, validation, weights, get_probe_count(model)))
    config = create_open_config(model, Recipe(step_count), assets_bytes)
    federation = Federation(PoolDefinition(config, assets_bytes, weights), 1)
    context = federation.open_round()
    site = AuditedSite(EpisodeSource(generate_episodes(stem, 1, 1024)), thread_count=count_available_cores())
    submission, site_ns = measure_cpu_ns(lambda: site.prepare_submission(context, bytes(8)))
    yield {
        "site: train, commit and answer from the disk, ns": site_ns / len(weights),
        "payload, bits": 8 * len(submission.payload) / len(weights),
        "answers, bits": 8 * sum(map(len, submission.answers)) / len(weights),
    }
    partial_sum, output, (stripe,) = context.create_partial_sum(), weights.copy(), context.split_stripes(1)

    def measure_node() -> dict[str, float]:
        partial_sum.clear()
        verdict, evaluation_ns = measure_cpu_ns(lambda: context.evaluate_submission(*submission, partial_sum))
        accepted = [SiteResult(verdict)]
        (update, checksum), encoding_ns = measure_cpu_ns(
            lambda: context.combine_stripe(stripe, [partial_sum], accepted)
        )
        _, finishing_ns = measure_cpu_ns(lambda: context.finish_revision(update, [checksum], accepted, output))
        return {
            "node: audit, gate and add, ns": evaluation_ns / len(weights),
            "publication, ns": (encoding_ns + finishing_ns) / len(weights),
            "update, bits": 8 * len(update) / len(weights),
        }

    measure_node()  # Touches the buffers.
    while True:
        yield measure_node()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.large.costs", description=__doc__)
    parser.add_argument("--steps", type=int, default=500)
    runs = {preset: measure_preset(preset, parser.parse_args().steps) for preset in ("full", "large")}
    for _ in range(1 + REPEAT_COUNT):
        for preset, run in runs.items():
            print(preset, {name: round(value, 2) for name, value in next(run).items()}, flush=True)


if __name__ == "__main__":
    main()
