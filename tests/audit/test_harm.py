"""The gates bound the harm of deltas that can pass the audit. `benchmarks/audit/harm.py` measures the presets."""

from functools import partial

import pytest

from coframe.aggregation.definition import PoolDefinition
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.simulation.federation import Federation, TrainingSite, create_plain_average
from coframe.testbed.forgers.harm import DELTA_FUNCTIONS, FALSE_UNIT, HONEST_CASE, SharedDeltaSite, forge_delta
from tests.known_issues.pools import create_definition, create_site, measure_improvement
from tests.known_issues.test_audit_sampling import FORGERIES

HONEST_COUNT, COALITION_SIZE, ROUND_COUNT = 7, 3, 6
CASES = DELTA_FUNCTIONS | {name: partial(forge_delta, item) for name, item in FORGERIES.items() if item != FALSE_UNIT}


@pytest.fixture(scope="module")
def definition() -> PoolDefinition:
    return create_definition(FORMAT_VERSION)


@pytest.fixture(scope="module")
def honest_sites() -> list[TrainingSite]:
    return [create_site(seed) for seed in range(HONEST_COUNT)]


@pytest.fixture(scope="module")
def honest_improvement(definition: PoolDefinition, honest_sites: list[TrainingSite]) -> float:
    improvement = measure_improvement(Federation(definition, 1, 1), honest_sites, ROUND_COUNT)
    assert improvement > 0.005
    return improvement


def measure_improvement_with_coalition(federation: Federation, honest_sites: list[TrainingSite], case: str) -> float:
    coalition = [SharedDeltaSite(create_site(HONEST_COUNT).source, CASES[case])] * COALITION_SIZE
    return measure_improvement(federation, honest_sites + coalition, ROUND_COUNT)


@pytest.mark.parametrize("case", CASES)
def test_coalition_leaves_half_of_the_improvement(definition, honest_sites, honest_improvement, case: str) -> None:
    """This pool is near convergence, so the last round's oscillation alone moves a result by a third."""
    improvement = measure_improvement_with_coalition(Federation(definition, 1, 1), honest_sites, case)
    assert improvement >= 0.5 * honest_improvement


def test_forgery_that_the_audit_can_miss_costs_no_more_than_an_honest_delta(
    definition, honest_sites, honest_improvement
) -> None:
    actual, expected = (
        measure_improvement_with_coalition(Federation(definition, 1, 1), honest_sites, case)
        for case in ("false biases", HONEST_CASE)
    )
    assert actual >= 0.85 * max(expected, honest_improvement)


@pytest.mark.parametrize("case", ["negated prediction", "reversed frame change"])
def test_without_the_gates_the_coalition_makes_the_model_worse(definition, honest_sites, case: str) -> None:
    federation = Federation(definition, 1, 1, create_plain_average(definition.config.gates))
    assert measure_improvement_with_coalition(federation, honest_sites, case) < 0
