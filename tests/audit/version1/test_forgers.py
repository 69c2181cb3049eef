"""Each check of a version 1 round refuses its forgery."""

from pathlib import Path

import numpy as np
import pytest

from coframe.audit.summaries import StepSummaries
from coframe.audit.transcript import AuditError
from coframe.model.step_table import STEM_NAMES, build_step_table
from coframe.protocol.audit_policy import VERSION_1_AUDIT_POLICY
from coframe.testbed.forgers import operation_forgeries as forgeries
from coframe.testbed.forgers.behaviors import Forger
from coframe.testbed.forgers.delta_forgeries import ReplacedDelta
from coframe.testbed.forgers.trainer import Forgery
from tests.audit.runs import VERSION_1_MODEL, Run, derive_seeds


def get_failed_check(directory: Path, forgery: Forgery) -> str:
    run, forger, seeds = Run(directory, 6, policy=VERSION_1_AUDIT_POLICY), Forger(forgery), derive_seeds("version 1")
    run.trained = forger.train_and_commit(*run.arguments)
    prover = forger.create_prover(directory)
    with pytest.raises(AuditError) as error:
        run.verify(seeds, [prover.answer(index, seed) for index, seed in enumerate(seeds)])
    return error.value.check


@pytest.mark.parametrize(
    ("forgery", "check"),
    [
        (ReplacedDelta(scale=1.1), "delta"),
        (forgeries.ShiftedStripCells(layer=5, reach=4.0), "strip range"),
        (forgeries.ShiftedStripCells(layer=5, cell_count=129, reach=0.3, step_fraction=0.0), "weight"),
        (forgeries.OversizedFrame(magnitude=2049), "circuit"),
        (forgeries.HighBitFlip(name="backward2"), "circuit"),
        *((forgeries.OmittedLossTerm(term=term), "moment") for term in ("variance", "covariance", "mean")),
        *(
            (forgeries.ScaledTensor(name=name), "output" if spec.is_accumulator else "circuit")
            for name, spec in build_step_table(VERSION_1_MODEL).tensors.items()
            if name not in STEM_NAMES
        ),
    ],
    ids=str,
)
def test_forgery_fails_its_check(tmp_path: Path, forgery: Forgery, check: str) -> None:
    assert get_failed_check(tmp_path, forgery) == check


@pytest.mark.parametrize(("field", "check"), [("gradients", "gradient"), ("mixtures", "input")])
def test_false_claim_fails_its_check(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, field: str, check: str) -> None:
    add_step = StepSummaries.add_step

    def add_false_step(summaries: StepSummaries, step: int, tensors: tuple[np.ndarray, ...]) -> None:
        add_step(summaries, step, tensors)
        getattr(summaries, field)[step] ^= 1  # The optimizer ignores this bit of a gradient.

    monkeypatch.setattr(StepSummaries, "add_step", add_false_step)
    assert get_failed_check(tmp_path, Forgery()) == check
