"""A correct trace outside the audit's ranges is found before anyone commits to it."""

import pytest
from msgspec.structs import replace

from coframe.audit.transcript import AuditError
from coframe.cli.pool.plan import PoolPlan, build_definition
from coframe.model.layout import list_layers, split_layers
from coframe.protocol.config_files import ConfigError
from coframe.protocol.model_config import Architecture, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.calibration import CalibrationError
from coframe.simulation.genesis import create_pool_definition
from tests.audit.runs import MODEL, Run, derive_seeds

REQUIRED_TERMS = ("prediction", "reconstruction", "feature_change")
MOTION_MODEL = replace(MODEL, architecture=Architecture(loss_terms=(*REQUIRED_TERMS, "motion")))


def build_run(directory, architecture, latent_mean):
    """The encoder's last bias sets the mean of every latent unit."""
    run = Run(directory, model=replace(MODEL, architecture=architecture))
    split_layers(run.model, run.start_weights)[list_layers(run.model, "encoder")[-1].index][-1] = latent_mean * 2**24
    return run


def is_refused(run):
    seeds = derive_seeds("ranges")
    try:
        run.verify(seeds, run.answer_all(seeds))
    except AuditError:
        return True
    return False


@pytest.mark.parametrize(
    ("architecture", "latent_mean", "expected"),
    [
        (Architecture(), 0, None),
        (Architecture(loss_terms=(*REQUIRED_TERMS, "whitening")), 0.5, None),
        (Architecture(loss_terms=(*REQUIRED_TERMS, "whitening")), 2, "the accumulator covariance of step"),
    ],
)
def test_excess_is_reported_if_the_audit_would_refuse_a_correct_trace(tmp_path, architecture, latent_mean, expected):
    run = build_run(tmp_path, architecture, latent_mean)
    assert run.trained.range_excess is None if expected is None else expected in run.trained.range_excess
    assert is_refused(run) == (expected is not None)


def test_product_within_one_seed_tree_is_reported(tmp_path):
    """Only the few audits that draw a weight on the diagonal check such a product."""
    run = build_run(tmp_path, Architecture(predictor_depth=0), 7.9)
    assert "the product of latent and gradient" in run.trained.range_excess


def test_pool_init_refuses_motion_without_whitening():
    with pytest.raises(ConfigError, match="'motion' needs 'whitening'"):
        build_definition(PoolPlan(model=MOTION_MODEL), lambda *_: None)


def test_calibration_refuses_a_pool_whose_honest_traces_leave_the_ranges():
    with pytest.raises(CalibrationError, match="times the limit of the audit"):
        create_pool_definition(MOTION_MODEL, Recipe(300, 1 << 14), RoundPolicy(1), 1, thread_count=2)
