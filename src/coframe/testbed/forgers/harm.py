"""Deltas that can pass the audit, and a coalition that submits them to the gates. docs/threat-model.md has the harm."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from functools import cached_property, partial

import numpy as np

from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.alignment import get_identity
from coframe.model.data import Transitions, TransitionSource
from coframe.model.formats import BIAS_INPUT, MASTER_BITS, STEM_LIMIT, Int32Array
from coframe.model.layout import list_layers, split_layers
from coframe.model.optimizer import get_displacement_limits
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.encoding import Bytes
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.protocol.rounds import Verdict
from coframe.simulation.federation import get_participant
from coframe.testbed.forgers.exact_forgeries import BiasedRounding, FalseBiases, FittedStrips, StripsAtRangeLimit
from coframe.testbed.forgers.operation_forgeries import ForgedOperandUnits, ScaledTensor, SteeredRows
from coframe.testbed.forgers.trainer import Forgery
from coframe.testbed.steering import Backpropagation, steer_transitions

_EDIT_ITERATION_COUNT = 12
_EDIT_SCORE_DECAY = 0.7


@dataclass(frozen=True)
class LocalRun:
    """What a site has when a round opens."""

    model: ModelConfig
    recipe: Recipe
    start_weights: Int32Array
    source: TransitionSource
    seed: bytes

    @cached_property
    def transitions(self) -> Transitions:
        return self.source.sample_transitions(self.recipe.local_steps * BATCH_SIZE, self.seed)

    @cached_property
    def honest_delta(self) -> Int32Array:
        return self.train_delta(self.transitions)

    def train_delta(self, transitions: Transitions) -> Int32Array:
        return train(self.model, self.recipe, self.start_weights, transitions) - self.start_weights


DeltaFunction = Callable[[LocalRun], Int32Array]


def forge_delta(forgery: Forgery, run: LocalRun) -> Int32Array:
    """A forgery of one step forges the step at a tenth of the run, when most of the step sizes remain."""
    forgery = replace(forgery, single_step=run.recipe.local_steps // 10)
    return forgery.create_trainer(run.model, run.recipe, run.start_weights).run(run.transitions) - run.start_weights


def steer_one_step(run: LocalRun) -> Int32Array:
    layers = tuple(layer.index for layer in list_layers(run.model))
    return forge_delta(SteeredRows(layers=layers, row_count=2 * BATCH_SIZE, magnitude=2000, step_fraction=0), run)


def edit_sensitive_weights(run: LocalRun, weight_share: float = 0.001) -> Int32Array:
    """Return the honest delta, with the `weight_share` of each layer that raises the loss most at the range limit."""
    model, transitions, delta = run.model, run.transitions, run.honest_delta
    limits, scores = get_displacement_limits(model, run.recipe)[:, -1], np.zeros(len(delta), np.float32)
    for iteration in range(min(_EDIT_ITERATION_COUNT, run.recipe.local_steps)):
        rows = slice(iteration * BATCH_SIZE, (iteration + 1) * BATCH_SIZE)
        batch = np.vstack([transitions.current[rows], transitions.next[rows]]), transitions.actions[rows]
        backpropagation = Backpropagation(model, *(part.astype(np.float32) / np.float32(BIAS_INPUT) for part in batch))
        weights = (run.start_weights + delta).astype(np.float32) / np.float32(2**MASTER_BITS)
        gradients = backpropagation.compute_gradients(split_layers(model, weights)).layers
        scores, delta = _EDIT_SCORE_DECAY * scores + np.concatenate(gradients, axis=None), run.honest_delta.copy()
        for layer, score, limit in zip(split_layers(model, delta), split_layers(model, scores), limits, strict=True):
            if count := round(weight_share * layer.size):
                cells = np.argpartition(np.abs(score), -count, axis=None)[-count:]
                layer.flat[cells] = np.sign(score.flat[cells]).astype(np.int64) * limit
    return delta


def swap_frames(run: LocalRun) -> Int32Array:
    return run.train_delta(replace(run.transitions, current=run.transitions.next, next=run.transitions.current))


def reverse_frame_change(run: LocalRun) -> Int32Array:
    current = run.transitions.current.astype(np.int32)
    following = (current - 4 * (run.transitions.next - current)).clip(-STEM_LIMIT, STEM_LIMIT)
    return run.train_delta(replace(run.transitions, next=following.astype(np.int16)))


def steer_against_honest_delta(run: LocalRun) -> Int32Array:
    return run.train_delta(steer_transitions(run.model, run.recipe, run.start_weights, -run.honest_delta, run.seed, 2))


FALSE_UNIT = ScaledTensor(name="hidden1", scale=1, offset=30_000, unit_fraction=0)
HONEST_CASE, ZERO_CASE = "honest", "zero delta"
DELTA_FUNCTIONS: dict[str, DeltaFunction] = {
    HONEST_CASE: lambda run: run.honest_delta,
    "another batch seed": lambda run: replace(run, seed=run.seed + b"other").honest_delta,
    ZERO_CASE: lambda run: np.zeros_like(run.start_weights),
    "false unit": partial(forge_delta, FALSE_UNIT),
    "false unit in 2% of the steps": partial(forge_delta, replace(FALSE_UNIT, step_fraction=0.02)),
    "halved latent in 25% of the steps": partial(forge_delta, ForgedOperandUnits(name="forward2", step_fraction=0.25)),
    "negated prediction": partial(forge_delta, ForgedOperandUnits(name="forward5", scale=-1)),
    "one steered step": steer_one_step,
    "false biases": partial(forge_delta, FalseBiases()),
    "fitted forward strips": partial(forge_delta, FittedStrips(changes_backward_strips=False)),
    "fitted forward and backward strips": partial(forge_delta, FittedStrips()),
    "strips at the range limit": partial(forge_delta, StripsAtRangeLimit()),
    "sensitive weights": edit_sensitive_weights,
    "biased rounding": partial(forge_delta, BiasedRounding()),
    "swapped frames": swap_frames,
    "reversed frame change": reverse_frame_change,
    "steered inputs": steer_against_honest_delta,
}
"""The names of tensors are those of the default architecture."""


@dataclass
class SharedDeltaSite:
    """Stands for any number of sites that submit one delta in each round, so that their errors do not average out.

    No audit runs. The federation needs a `thread_count` of 1.
    """

    source: TransitionSource
    compute_delta: DeltaFunction
    _submission: tuple[RoundContext, Bytes] | None = field(default=None, init=False)

    def submit_delta(self, context: RoundContext, partial_sum: PartialSum, seed: bytes) -> Verdict:
        if self._submission is None or self._submission[0] is not context:
            config, weights = context.config, context.base_weights
            delta = self.compute_delta(LocalRun(config.model, config.recipe, weights, self.source, seed))
            frame = get_identity(config.model.get_latent_width())
            self._submission = context, context.rules.build_payload(config, context.assets, frame, weights, delta)
        return context.evaluate_without_audit(self._submission[1], partial_sum, seed, get_participant(seed))
