"""A coarser upload with subtractive dither, which the gates do not tolerate. See journal/update-and-momentum.md.

Run as `python -m experiments.dithered_upload`. It rounds each delta as the encoding would, sends the result as an exact
delta, and prints the entropy of the codes, the learning figures and the weights of deltas that should get few.
"""

import argparse
import dataclasses
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.learning.poisoning import POISONS, train_delta
from benchmarks.learning.pools import get_definition, get_site_source, run_federation
from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.aggregation.payload import build_payload
from coframe.alignment import IDENTITY
from coframe.model.data import TransitionSource, create_generator
from coframe.model.rounding import get_rounding_grid
from coframe.model.step_table import BATCH_SIZE
from coframe.protocol.rounds import Verdict
from coframe.simulation.federation import Federation, get_participant
from coframe.testbed.gate_attacks import PoisonedSource


class DitheredSite(NamedTuple):
    source: TransitionSource | None  # None sends a zero delta.
    step_multiple: int  # 0 rounds as the product does.
    entropies: list[float]

    def submit_delta(self, context: RoundContext, partial_sum: PartialSum, seed: bytes) -> Verdict:
        config, delta = context.config, np.zeros_like(context.base_weights)
        if self.source is not None:
            delta = train_delta(context, self.source.sample_transitions(config.recipe.local_steps * BATCH_SIZE, seed))
        steps, code_limits = get_rounding_grid(config.model, config.recipe)  # The layers of ``small`` share one step.
        step, limit = int(steps[0]) * max(1, self.step_multiple), int(steps[0] * code_limits[0])
        dither = create_generator(seed + b"dither").integers(0, step, len(delta)) if self.step_multiple else step // 2
        codes = (delta + dither) // step
        shares = np.unique(codes, return_counts=True)[1] / len(codes)
        self.entropies.append(float(-shares @ np.log2(shares)))
        rounded = (codes * step - dither + step // 2).clip(-limit, limit).astype(np.int32)
        payload = build_payload(config, context.assets, IDENTITY, context.base_weights, rounded)
        return context.evaluate_without_audit(payload, partial_sum, seed, get_participant(seed))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--step-multiple", type=int, default=4)
    parser.add_argument("--sites", type=int, default=100)
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    definition, entropies = get_definition(arguments.seed), list[float]()
    config = replace(definition.config, recipe=replace(definition.config.recipe, delta_encoding="exact"))
    federation = Federation(dataclasses.replace(definition, config=config), arguments.seed, 1)
    sources = [get_site_source(100 * arguments.seed + index) for index in range(arguments.sites)]
    sites = [DitheredSite(source, arguments.step_multiple, entropies) for source in sources]
    trajectory = run_federation(federation, sites, arguments.rounds)
    print(f"{np.mean(entropies):.2f} bits a weight; ratios {trajectory.one_step[-1]} / {trajectory.five_step[-1]}")
    context = federation.open_round()
    cases = {
        "honest": sources[:30],
        "zero delta": [None] * 30,
        "15% shuffled actions": [PoisonedSource(source, 0.15, POISONS["shuffled actions"]) for source in sources[:30]],
    }
    for label, case_sources in cases.items():
        verdicts = [
            DitheredSite(source, arguments.step_multiple, []).submit_delta(
                context, context.create_partial_sum(), bytes([index])
            )
            for index, source in enumerate(case_sources)
        ]
        weights = [verdict.measurements.weight for verdict in verdicts if verdict.measurements]
        print(f"{label}: mean weight {np.mean(weights):.0f} of 256")


if __name__ == "__main__":
    main()
