import pytest

from coframe.aggregation.definition import PoolDefinition
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.simulation.federation import TrainingSite
from tests.known_issues.pools import create_definition, create_site


@pytest.fixture(scope="session")
def definition() -> PoolDefinition:
    return create_definition(FORMAT_VERSION)


@pytest.fixture(scope="session")
def sites() -> list[TrainingSite]:
    """Honest sites, whose indices are the seeds of their warehouses."""
    return [create_site(seed) for seed in range(14)]
