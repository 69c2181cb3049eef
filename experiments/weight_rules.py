"""Rules against a coalition's harm, a short predicted step and the damping of unusual sites. None is in the product.

python -m experiments.weight_rules POOL --rules product steady-margin --seeds 81 82 83

The pools ``control`` and ``attack`` have 14 honest sites, and the second also the adapted coalition of 6, which needs
JAX. journal/learning-attempts.md has the measured values.
"""

import argparse
import json
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks.learning import pools, runs
from benchmarks.learning.poisoning import POISONS
from benchmarks.learning.pools import CenteringSite, create_honest_sites, get_definition, get_site_source
from coframe.aggregation import gates, outer_step
from coframe.aggregation.context import RoundContext
from coframe.aggregation.gates import Gates
from coframe.model.data import Transitions
from coframe.model.layout import list_layers, split_layers
from coframe.protocol.gate_config import Q16_ONE
from coframe.simulation.federation import Federation
from coframe.testbed.gate_attacks import PoisonedSource

_apply_history, _combine_stripe = Gates._apply_history, RoundContext.combine_stripe
_compute_weight, _compute_rate_limit = gates.compute_weight, outer_step.compute_rate_limit
_prepare_training = CenteringSite.prepare_training


def apply_steady_margin(self, verdict, layers, participant):
    """The margin on the gain raises only the steady weight. A fill replaces the rest of such a delta."""
    tolerant = _apply_history(self, verdict, layers, participant)
    if tolerant.refusal or tolerant.measurements is None:
        return tolerant
    measured = verdict.measurements
    strict = _apply_history(self, replace(verdict, measurements=replace(measured, effect=0)), layers, participant)
    return replace(tolerant, measurements=replace(tolerant.measurements, weight=strict.measurements.weight))


def combine_without_step_decay(self, *arguments):
    """The outer weight decay spares the predictor's last layer, which scales the predicted step."""
    base_weights, model = self.base_weights, self.config.model
    self.base_weights = base_weights.copy()
    split_layers(model, self.base_weights)[list_layers(model, "predictor")[-1].index][:] = 0
    try:
        return _combine_stripe(self, *arguments)
    finally:
        self.base_weights = base_weights


def compute_reciprocal_weight(gate, increase):
    """Every gate's weight falls as the two validation gates' does. A penalty still halves it."""
    return _compute_weight(replace(gate, is_reciprocal=gate.halving_width != Q16_ONE), increase)


def prepare_with_public_contrast(self, context, seed):
    """The site scales its centered frames until their changes have the public RMS."""
    weights, batch = _prepare_training(self, context, seed)
    mean = context.assets.mean_frame
    public = np.diff(context.assets.validation.frame_features[:512], axis=1).std()
    gain = public / (batch.next - batch.current).std()
    frames = (np.int16(np.rint(mean + gain * (item - mean)).clip(-2048, 2048)) for item in (batch.current, batch.next))
    return weights, Transitions(*frames, batch.actions, batch.transition_ids)


RULES: dict[str, Callable[[], AbstractContextManager]] = {
    "product": nullcontext,
    "steady-margin": lambda: patch.object(Gates, "_apply_history", apply_steady_margin),
    "no-step-decay": lambda: patch.object(RoundContext, "combine_stripe", combine_without_step_decay),
    "higher-rate": lambda: patch.object(
        outer_step, "compute_rate_limit", lambda *arguments: max(_compute_rate_limit(*arguments), Q16_ONE * 5 // 4)
    ),
    "reciprocal": lambda: patch.object(gates, "compute_weight", compute_reciprocal_weight),
    "public-contrast": lambda: patch.object(CenteringSite, "prepare_training", prepare_with_public_contrast),
}


def create_unusual_sites(seed: int) -> list:
    names = "bright frames", "dim frames"
    sources = (PoisonedSource(get_site_source(100 * seed + 50 + i), 1, POISONS[name]) for i, name in enumerate(names))
    return [*create_honest_sites(8, seed), *map(CenteringSite, sources)]


POOLS: dict[str, Callable[[int], list]] = {
    "four": lambda seed: create_honest_sites(4, seed),
    "eight": lambda seed: create_honest_sites(8, seed),
    "unusual": create_unusual_sites,
    "control": lambda seed: create_honest_sites(pools.HONEST_SITE_COUNT, seed),
    "attack": lambda seed: [*POOLS["control"](seed), *runs.create_predictors(**runs.ADAPTED_NOISY_GROUP)(seed)],
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pool", choices=POOLS)
    parser.add_argument("--rules", nargs="+", choices=RULES, default=["product"])
    parser.add_argument("--seeds", type=int, nargs="+", default=[81, 82, 83])
    parser.add_argument("--rounds", type=int, default=pools.ROUND_COUNT)
    options = parser.parse_args()
    definition = get_definition()
    for seed in options.seeds:
        for rule in options.rules:
            sites = POOLS[options.pool](seed)
            with RULES[rule](), patch.object(pools, "measure_planning", lambda _: {}):
                honest_count = min(len(sites), pools.HONEST_SITE_COUNT)
                run = pools.run_federation(Federation(definition, seed, 1), sites, options.rounds, honest_count)
            names = "one_step", "five_step", "mean_weights", "min_reputation", "reverted_count", "skipped_count"
            row = {"pool": options.pool, "seed": seed, "rule": rule} | {name: getattr(run, name) for name in names}
            print(json.dumps(row), flush=True)


if __name__ == "__main__":
    main()
