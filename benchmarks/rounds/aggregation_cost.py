"""Time each stage of the revision function on the ``full`` preset, without the audit.

Run as `python -m benchmarks.rounds.aggregation_cost`.
"""

import argparse
import statistics
import time
from collections.abc import Callable
from functools import partial
from typing import TypeVar

import numpy as np

from coframe.aggregation.payload import build_payload
from coframe.aggregation.shares import FillTerm
from coframe.alignment import generate_frame
from coframe.model.data import EpisodeSource
from coframe.model.trainer import train
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation, SiteResult, TrainingSite
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.warehouse import generate_episodes
from experiments.trimmed_mean import TrimmedMeanFederation

T = TypeVar("T")
GROUP_COUNT = 5


def time_stage(name: str, run_stage: Callable[[], T], repeat_count: int = 7) -> T:
    result, durations, start_cpu_s = run_stage(), [], time.process_time()
    for _ in range(repeat_count):
        start_time = time.perf_counter()
        run_stage()
        durations.append(1000 * (time.perf_counter() - start_time))
    wall = f"{statistics.median(durations):.0f} ms ({min(durations):.0f} to {max(durations):.0f})"
    print(f"| {name} | {wall} | {1000 * (time.process_time() - start_cpu_s) / repeat_count:.0f} ms of CPU time |")
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--local-steps", type=int, default=4)
    model, recipe = MODEL_PRESETS["full"], Recipe(parser.parse_args().local_steps)
    definition = create_pool_definition(
        model, recipe, RoundPolicy(quorum=1), 1, cache_directory=get_cache_directory(), require_improvement=False
    )
    context = time_stage("Build the round's context", Federation(definition, 1, 1).open_round)
    site = TrainingSite(EpisodeSource(generate_episodes(context.assets.stem, 1, 512)), generate_frame(b"cost"))
    start_weights, transitions = site.prepare_training(context, b"")
    delta = train(model, recipe, start_weights, transitions, thread_count=4) - start_weights
    payload = build_payload(context.config, context.assets, site.get_frame(context), start_weights, delta)
    partial_sum, (stripe,) = context.create_partial_sum(), context.split_stripes(1)
    verdict = time_stage("Align, gate and add one delta", lambda: context.evaluate_without_audit(payload, partial_sum))
    accepted = [SiteResult(verdict)] * 8  # The warm-up and the repeats each added it.
    export = time_stage("Export a whole partial sum", lambda: partial_sum.export_stripe(stripe))
    update, checksum = time_stage("Encode the update", lambda: context.combine_stripe(stripe, [partial_sum], accepted))
    weights = np.zeros_like(delta)
    time_stage("Apply and validate it", lambda: context.finish_revision(update, [checksum], accepted, weights))
    time_stage("Apply it at a site", lambda: context.rules.update_codec.apply_update(weights, update, weights))
    # A fill reads a reference delta. The fills of one earlier round share two updates and the base weights.
    fills, base = context.create_partial_sum(), context.base_weights.tobytes()
    for name, blob, content in (
        ("a reference delta", describe_blob(BlobKind.SUBMISSION, 1, payload), payload),
        ("an update", describe_blob(BlobKind.REVISION, 1, update), update),
        ("the base weights", context.record.base_weights, base),
    ):
        time_stage(f"Fill: add {name}", partial(context.add_fill_term, FillTerm(blob, 1 << 22), content, fills))

    trimmed = TrimmedMeanFederation(definition, 1, context.config.gates, GROUP_COUNT)
    groups = trimmed.assign_partial_sums(context, GROUP_COUNT)
    verdicts = [context.evaluate_without_audit(payload, group, bytes([index])) for index, group in enumerate(groups)]
    time_stage(f"Trimmed mean of {GROUP_COUNT} groups", lambda: trimmed.combine_sums(context, groups, verdicts), 1)
    print(f"\nThe export has {len(export) / 1e6:.1f} MB and the update {len(update) / 1e6:.1f} MB.")


if __name__ == "__main__":
    main()
