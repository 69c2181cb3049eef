"""The workload file's forging behaviors, with the signatures of `train_and_commit` and `Prover`."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from coframe.audit.bounds import compute_column_bound, compute_outlier_step_bound, compute_weight_bound
from coframe.audit.commitment import TrainedDelta, train_and_commit
from coframe.audit.prover import Prover
from coframe.protocol.audit_policy import CheckCounts
from coframe.protocol.errors import CoframeError
from coframe.testbed.forgers.adaptive_responder import AdaptiveResponder
from coframe.testbed.forgers.delta_forgeries import RandomGradient, SteeredDelta
from coframe.testbed.forgers.operation_forgeries import CopiedSteps, LossTensorJump
from coframe.testbed.forgers.patterns import WeightPattern
from coframe.testbed.forgers.trainer import Forgery

# Each behavior's default strength, and its forgery at a given strength.
FORGERIES_BY_BEHAVIOR: dict[str, tuple[float, Callable[[float], Forgery]]] = {
    "scaled_delta": (2.0, lambda factor: SteeredDelta(scale=factor)),
    "sign_flip": (1.0, lambda factor: SteeredDelta(scale=-factor)),
    "random_delta": (1.0, lambda relative_rms: SteeredDelta(scale=0.0, noise=relative_rms)),
    "single_step_jump": (1000.0, lambda relative_rms: RandomGradient(step_fraction=0.0, magnitude=relative_rms)),
    "copied_steps": (0.5, lambda step_fraction: CopiedSteps(step_fraction=step_fraction)),
    "wrong_gradient": (0.5, lambda step_fraction: RandomGradient(step_fraction=step_fraction)),
    "chosen_columns": (
        0.02,
        lambda share: SteeredDelta(scale=-4, pattern=WeightPattern("columns", share), is_sparse=False),
    ),
    "covariance_jump": (8000.0, lambda magnitude: LossTensorJump(magnitude=round(magnitude))),
}


def compute_pass_probability(behavior: str, policy: CheckCounts) -> float:
    """Return an upper bound on the probability that `behavior`, at its default strength, passes one audit.

    It is 0 for the forgeries of most weights, which hundreds of checks meet.
    """
    refusal_bounds = {
        "chosen_columns": compute_weight_bound(policy, FORGERIES_BY_BEHAVIOR["chosen_columns"][0]),
        # A copy of a step of the warm-up is valid, and those are at most an eighth of the run.
        "copied_steps": compute_column_bound(policy, 0.75 * FORGERIES_BY_BEHAVIOR["copied_steps"][0]),
        "covariance_jump": compute_outlier_step_bound(policy),
    }
    return 1 - refusal_bounds.get(behavior, 1)


@dataclass(frozen=True)
class Forger:
    forgery: Forgery

    def train_and_commit(self, *arguments: Any, memory_budget: int = 0) -> TrainedDelta:
        """Stored steps omit the strips and accumulators, which only an honest trace lets a prover recompute."""
        return train_and_commit(*arguments, create_trainer=self.forgery.create_trainer, has_step_records=False)

    def create_prover(self, directory: Path, thread_count: int = 1) -> Prover:
        create_trainer = self.forgery.create_trainer
        return Prover(directory, thread_count, create_trainer=create_trainer, responder_type=AdaptiveResponder)


def create_forger(behavior: str, strength: float | None, seed: int) -> Forger:
    if behavior not in FORGERIES_BY_BEHAVIOR:
        raise CoframeError(f"behavior is {behavior!r}, expected one of {', '.join(FORGERIES_BY_BEHAVIOR)}")
    default_strength, create_forgery = FORGERIES_BY_BEHAVIOR[behavior]
    return Forger(replace(create_forgery(default_strength if strength is None else strength), seed=seed))
