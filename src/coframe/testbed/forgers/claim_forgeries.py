"""Forgeries that depend on false claims in the answers: histories, mixtures and moments."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from coframe.audit.challenge import Challenge
from coframe.audit.histories import HISTORY_LIMIT, HISTORY_SHIFT, compute_momenta, reduce_gradients
from coframe.audit.step_sample import BASELINE_STEP_COUNT, StepSample
from coframe.model.formats import Int32Array, Int64Array
from coframe.model.step_table import MOMENT_SHIFT, Matmul, Moment, Operation
from coframe.testbed.forgers.operation_forgeries import ScaledTensor, TensorForgery
from coframe.testbed.forgers.trainer import Forgery, ForgingTrainer

_SPIKE_CAPS = (12, 8, 6, 5, 4, 3, 2, 1)  # Multiples of a history's usual magnitude.


def flatten_spike(gradients: Int32Array, step: int, limits: Int64Array) -> Int32Array:
    """Return `gradients` [step, cell] with the history entries of `step` clipped to `limits`.

    Every momentum keeps its sign, so the weights of all steps stay the same. That takes further false entries.
    """
    momenta, claimed = compute_momenta(gradients), gradients.copy()
    momentum = momenta[step]
    for index in range(step, len(gradients)):
        target, natural = momenta[index + 1], compute_momenta(claimed[index, None], momentum)[1]
        decayed = compute_momenta(np.zeros_like(claimed[index, None]), momentum)[1]
        is_false = np.abs(natural - decayed) > limits if index == step else np.sign(natural) != np.sign(target)
        clipped = decayed + np.clip(target - decayed, -limits, limits)
        clipped = np.where(np.sign(clipped) == np.sign(target), clipped, np.sign(target))
        # The optimizer truncates 7 * momentum + 8 * entry toward zero, after a division by 8.
        entries = clipped - (7 * momentum + 7 * (clipped < 0) >> 3)
        claimed[index, is_false] = np.clip(entries, -HISTORY_LIMIT, HISTORY_LIMIT)[is_false] << HISTORY_SHIFT
        momentum = compute_momenta(claimed[index, None], momentum)[1]
        if np.array_equal(momentum, target):
            break
    return claimed


@dataclass(kw_only=True)
class HiddenSpike(ScaledTensor):
    """Scales a tensor in `single_step`, and falsifies the sampled histories until they show no outlier there."""

    single_step: int = 0
    step_fraction: float = 0.0

    def claim_gradients(self, challenge: Challenge[Any], gradients: Int32Array) -> Int32Array:
        step, claimed = self.single_step, gradients
        usual = np.abs(reduce_gradients(gradients)[step + 1 :][:BASELINE_STEP_COUNT]).mean(axis=0)
        for cap in _SPIKE_CAPS:
            if step not in StepSample(challenge, reduce_gradients(claimed)).outlier_steps:
                break
            claimed = flatten_spike(gradients, step, (cap * usual).astype(np.int64) + 1)
        return claimed


@dataclass(kw_only=True)
class ShiftedMixtureEntry(TensorForgery):
    """Computes the matmul `name` as if `offset` were added to its first input unit, and commits to the true input.

    Every output unit is then false, and one false mixture entry fits all of them.
    """

    offset: int = 1024
    solved_fraction: float = 1.0

    def modify_output(self, trainer: ForgingTrainer, operation: Operation) -> None:
        if isinstance(operation, Matmul) and operation.output == self.name:
            trainer.tensors[self.name] += self.offset * trainer.strips[self.name].unpack()[0].astype(np.int32)


class WrappedVariance(Forgery):
    """Subtracts 2**31 from each sum of squares of the whitening loss. No product check can find that error."""

    def modify_output(self, trainer: ForgingTrainer, operation: Operation) -> None:
        if isinstance(operation, Moment):
            strips = trainer.strips[operation.output].unpack()
            strips[np.diag_indices(strips.shape[1])] -= 1 << 31 - MOMENT_SHIFT
            trainer.strips[operation.output].pack(strips)
