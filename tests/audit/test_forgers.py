"""Each check refuses the forgery that only it can see, against the adaptive prover."""

from pathlib import Path

import numpy as np
import pytest

from coframe.audit.layout import build_trace_layout
from coframe.audit.prover import Prover
from coframe.audit.transcript import AuditError
from coframe.model.layout import list_layers
from coframe.model.step_table import STEM_NAMES
from coframe.protocol.audit_policy import Version2AuditPolicy
from coframe.protocol.errors import CoframeError
from coframe.protocol.model_config import ModelConfig
from coframe.testbed.forgers.adaptive_responder import AdaptiveResponder
from coframe.testbed.forgers.behaviors import FORGERIES_BY_BEHAVIOR, Forger, create_forger
from coframe.testbed.forgers.delta_forgeries import RandomGradient, ReplacedDelta, WeightJump
from coframe.testbed.forgers.detection import measure_detection
from coframe.testbed.forgers.operation_forgeries import (
    HighBitFlip,
    OmittedLossTerm,
    OmittedReluMask,
    OversizedFrame,
    ScaledTensor,
    ShiftedStripCells,
    StaleWeights,
    SteeredRows,
)
from coframe.testbed.forgers.trainer import Forgery, solve_wrapped
from tests.audit.runs import MODEL, VERSION_1_MODEL, Run, derive_seeds
from tests.audit.version2_responder import Version2Responder

LAYOUT = build_trace_layout(MODEL)
CHALLENGE_COUNT = 3


def list_failed_checks(forgery: Forgery, model: ModelConfig = MODEL) -> list[str]:
    run = Run(Path(), 6, model)
    result = measure_detection(
        model, run.recipe, run.policy, run.start_weights, run.transitions, forgery, CHALLENGE_COUNT
    )
    return list(result.failed_checks.elements())


@pytest.mark.parametrize("model", [MODEL, VERSION_1_MODEL])
def test_the_adaptive_prover_passes_when_nothing_is_forged(model: ModelConfig) -> None:
    assert list_failed_checks(Forgery(), model) == []


CHECKS_BY_FORGERY = [
    (ReplacedDelta(scale=1.1), "delta"),
    (WeightJump(is_at_start=True, is_undone=True), "strip range"),
    (ShiftedStripCells(layer=5, reach=4.0), "strip range"),
    (ShiftedStripCells(layer=5, cell_count=129, reach=0.3, step_fraction=0.0), "weight"),
    (StaleWeights(name="forward1", lag=1, is_committed=False), "output"),
    (OmittedReluMask(layer=4), "circuit"),
    (OversizedFrame(magnitude=2049), "circuit"),
    (HighBitFlip(name="backward2"), "circuit"),
    (HighBitFlip(name="backward2", bit_index=28), "output"),
    (SteeredRows(layers=(0,), magnitude=100), "circuit"),
    (ScaledTensor(name="forward2", solved_fraction=1.0), "input"),
    *((RandomGradient(layers=(layer.index,)), "gradient") for layer in list_layers(MODEL)),
    *(
        (ScaledTensor(name=name), "output" if tensor.is_accumulator else "circuit")
        for name, tensor in LAYOUT.tensors.items()
        if name not in STEM_NAMES
    ),
]


@pytest.mark.parametrize(("forgery", "check"), CHECKS_BY_FORGERY, ids=str)
def test_forgery_fails_its_check(forgery: Forgery, check: str) -> None:
    assert list_failed_checks(forgery) == [check] * CHALLENGE_COUNT


class AdaptiveVersion2Responder(Version2Responder, AdaptiveResponder):
    pass


@pytest.mark.parametrize(("forgery", "check"), CHECKS_BY_FORGERY, ids=str)
def test_forgery_fails_its_check_in_the_frozen_verifier_of_version_2(
    tmp_path: Path, forgery: Forgery, check: str
) -> None:
    run, seeds = Run(tmp_path, 6, policy=Version2AuditPolicy()), derive_seeds("version 2")
    run.trained = Forger(forgery).train_and_commit(*run.arguments)
    prover = Prover(tmp_path, create_trainer=forgery.create_trainer, responder_type=AdaptiveVersion2Responder)
    with pytest.raises(AuditError) as error:
        run.verify(seeds, [prover.answer(index, seed) for index, seed in enumerate(seeds)])
    assert error.value.check == check


@pytest.mark.parametrize("term", ["variance", "covariance", "mean"])
def test_a_false_moment_of_the_whitening_loss_fails_its_check(term: str) -> None:
    assert list_failed_checks(OmittedLossTerm(term=term), VERSION_1_MODEL) == ["moment"] * CHALLENGE_COUNT


def test_a_fitted_mixture_of_the_covariance_fails_the_input_check() -> None:
    forgery = ScaledTensor(name="covariance", solved_fraction=1.0)
    assert list_failed_checks(forgery, VERSION_1_MODEL) == ["input"] * CHALLENGE_COUNT


@pytest.mark.parametrize("step_count", [2, 20])
@pytest.mark.parametrize("behavior", FORGERIES_BY_BEHAVIOR)
def test_behavior_is_refused_through_the_real_prover(tmp_path: Path, behavior: str, step_count: int) -> None:
    run, forger, seeds = Run(tmp_path, step_count), create_forger(behavior, None, 1), derive_seeds(behavior)
    run.trained = forger.train_and_commit(*run.arguments)
    prover = forger.create_prover(tmp_path)
    answers = [prover.answer(index, seed) for index, seed in enumerate(seeds)]
    with pytest.raises(AuditError) as error:
        run.verify(seeds, answers)
    assert error.value.check not in ("format", "merkle", "delta")  # The forger's answers are self-consistent.


def test_unknown_behavior_is_named() -> None:
    with pytest.raises(CoframeError, match="'honest', expected one of scaled_delta"):
        create_forger("honest", None, 1)


def test_solve_wrapped_solves_a_wide_system() -> None:
    generator = np.random.default_rng(0)
    matrix, right_sides = (generator.integers(1 << 32, size=(16, width), dtype=np.uint32) for width in (48, 3))
    pivots, solution = solve_wrapped(matrix, right_sides)
    assert np.array_equal(matrix[:, pivots] @ solution, right_sides)
