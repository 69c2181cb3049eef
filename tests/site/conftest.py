"""Three mock nodes in front of one mock pool, and the credentials of its only site."""

import h5py
import numpy as np
import pytest
from msgspec.structs import replace

from coframe.aggregation.assets import PROBE_COUNT, PoolAssets, encode_assets
from coframe.aggregation.networks import embed_probes
from coframe.client.credentials import Credentials, save_credentials
from coframe.model.data import EpisodeSource
from coframe.model.layout import initialize_weights, split_layers
from coframe.protocol.audit_policy import MINIMAL_AUDIT_POLICY
from coframe.protocol.members import PoolIdentity, Roster
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.signatures import SigningKey
from coframe.simulation.genesis import create_open_config
from coframe.simulation.warehouse import create_stem, generate_episodes, generate_raw_episodes
from coframe.site.client import SiteClient, SiteOptions
from coframe.site.contributor import Contributor
from tests.site.mock_node import MockNode
from tests.site.mock_pool import MockPool

MODEL = MODEL_PRESETS["small"]
QUICK_AUDIT = MINIMAL_AUDIT_POLICY
SITE_NAME = "north-dock"
SITE_KEY = SigningKey(b"s" * 32)


@pytest.fixture(scope="session")
def pool_assets():
    stem = create_stem(MODEL)
    episodes = generate_episodes(stem, 1, 64)
    probes = np.ascontiguousarray(episodes.frame_features.reshape(-1, MODEL.feature_width)[:PROBE_COUNT])
    embeddings = embed_probes(MODEL, probes, split_layers(MODEL, initialize_weights(MODEL, 1)))
    return PoolAssets(stem, probes, embeddings, episodes)


@pytest.fixture
def pool(pool_assets):
    assets = encode_assets(pool_assets)
    config = create_open_config(MODEL, Recipe(local_steps=4), assets)
    config = replace(config, audit=QUICK_AUDIT)
    return MockPool(config, assets, initialize_weights(MODEL, 1), Roster({SITE_NAME: SITE_KEY.public_key}))


@pytest.fixture
async def nodes(pool):
    nodes = [MockNode(pool) for _ in range(3)]
    for node in nodes:
        await node.start()
    yield nodes
    for node in nodes:
        await node.close()


@pytest.fixture
def credentials(pool, nodes):
    return Credentials(PoolIdentity(pool.key.public_key, tuple(node.url for node in nodes), None), SITE_NAME, SITE_KEY)


@pytest.fixture(scope="session")
def logs_path(tmp_path_factory):
    """Warehouse episodes in the robomimic layout."""
    path = tmp_path_factory.mktemp("logs") / "warehouse.hdf5"
    raw = generate_raw_episodes(2, 32)
    with h5py.File(path, "w") as file:
        for index, (frames, actions) in enumerate(zip(raw.frames, raw.actions, strict=True)):
            file[f"data/demo_{index}/obs/front_image"] = frames[:-1]
            file[f"data/demo_{index}/actions"] = actions.astype(np.float32)
    return path


@pytest.fixture
def site_directory(tmp_path, credentials, logs_path):
    directory = tmp_path / "site"
    save_credentials(directory, credentials)
    (directory / "site.toml").write_text(f'data = "{logs_path}"\n[disclosure]\nmin_transition_count = 0\n')
    return directory


@pytest.fixture
def create_site(tmp_path, credentials, pool_assets):
    def create_client(**options):
        contributor = Contributor(EpisodeSource(pool_assets.validation))
        return SiteClient(tmp_path, credentials, contributor, SiteOptions(**options))

    return create_client
