"""The inputs of a round's verdicts change in a core worker's memory."""

import pytest

from coframe.aggregation.input_checksum import ChangedInputError
from tests.deterministic.evaluation import SimulatedContext
from tests.deterministic.injection import replace_attributes
from tests.deterministic.test_stripe_faults import run_honest_round
from tests.deterministic.world import World


@pytest.mark.parametrize("method_name", ["evaluate_submission", "validate_revision", "halve_update"])
def test_core_worker_exits_if_an_evaluation_finds_changed_inputs(method_name):
    def raise_changed_input(*_):
        raise ChangedInputError("an injected change")

    with replace_attributes([(SimulatedContext, method_name, raise_changed_input)]):
        _, _, violation = run_honest_round(World(0, node_count=3))
    assert "/core exited" in str(violation)
    assert "an injected change" in str(violation)
