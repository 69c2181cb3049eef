import pytest

from coframe.model.data import EpisodeSource
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.warehouse import generate_episodes


@pytest.fixture(scope="session", params=[2, 3], ids="v{}".format)
def definition(request):
    model, recipe = ModelConfig(64, 16, 64), Recipe(local_steps=32, delta_encoding="exact")  # Tests edit the deltas.
    return create_pool_definition(
        model,
        recipe,
        RoundPolicy(quorum=1),
        1,
        cache_directory=get_cache_directory(),
        require_improvement=False,
        format_version=request.param,
    )


@pytest.fixture(scope="session")
def context(definition):
    return Federation(definition, seed=1).open_round()


@pytest.fixture(scope="session")
def sources(context):
    return [EpisodeSource(generate_episodes(context.assets.stem, site_seed, 128)) for site_seed in range(6)]
