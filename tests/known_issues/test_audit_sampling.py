"""The audit samples the computation, so it misses forgeries of few values. tests/audit/test_harm.py has their harm."""

from pathlib import Path

import numpy as np
import pytest

from coframe.model.trainer import train
from coframe.testbed.forgers.claim_forgeries import ShiftedMixtureEntry
from coframe.testbed.forgers.delta_forgeries import SparseSteering, WrappedGradient
from coframe.testbed.forgers.detection import measure_detection
from coframe.testbed.forgers.harm import FALSE_UNIT
from coframe.testbed.forgers.operation_forgeries import ScaledTensor
from coframe.testbed.forgers.patterns import WeightPattern
from coframe.testbed.forgers.trainer import Forgery
from coframe.testbed.steering import steer_transitions
from tests.audit.runs import Run, derive_seeds
from tests.known_issues.preconditions import check_precondition

CHALLENGE_COUNT = 20
FORGERIES = {
    "hidden_unit": FALSE_UNIT,
    "mixture_entry": ShiftedMixtureEntry(name="forward2", offset=30_000),
    "one_step": ScaledTensor(name="gradient2", step_fraction=0, single_step=20, scale=-1),
    "few_gradients": SparseSteering(row_count=10),
    "top_bit": WrappedGradient(pattern=WeightPattern("columns", 0.003)),
}


def train_delta(run: Run) -> np.ndarray:
    return train(run.model, run.recipe, run.start_weights, run.transitions) - run.start_weights


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="audit-sampling: it misses forgeries of few values")
@pytest.mark.parametrize("forgery", FORGERIES.values(), ids=FORGERIES)
def test_forgery_that_changes_the_delta_is_refused_in_nine_of_ten_audits(forgery: Forgery) -> None:
    run = Run(Path(), 200)
    honest = np.float64(train_delta(run))
    result = measure_detection(*run.arguments[:5], forgery, CHALLENGE_COUNT, 1)
    change = np.linalg.norm(result.delta - honest) / np.linalg.norm(honest)
    # This shows that the forgery took effect. It is no measure of harm: another batch seed changes far more.
    check_precondition(change > 0.05, f"the forgery changes the delta by {change:.3f} of its norm")
    assert result.refused_count >= 0.9 * CHALLENGE_COUNT


def test_delta_that_crafted_inputs_steer_to_a_random_target_passes(tmp_path: Path, definition) -> None:
    """An inherent limit: this is the trace of an honest site that has these logs, and no audit may refuse that."""
    run, seeds = Run(tmp_path, 100, definition.config.model), derive_seeds("crafted inputs")
    run.start_weights = definition.genesis_weights
    target = np.random.default_rng(0).permutation(train_delta(run))
    run.transitions = steer_transitions(run.model, run.recipe, run.start_weights, target, b"")
    cosine = np.corrcoef(run.trained.delta, target)[0, 1]
    assert cosine > 0.25
    run.verify(seeds, run.answer_all(seeds))
