import pytest

from coframe.admin.key_rotation import AuthorityStep, rotate_certificates
from coframe.admin.pool_directory import create_pool
from coframe.node.node_directory import NodeDirectory
from tests.node.cluster.metadata_cluster import build_untrained_definition


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pool's signing key cannot be rotated")
def test_key_rotation_replaces_the_signing_key_on_a_stolen_node_disk(tmp_path):
    pool_path = tmp_path / "pool"
    create_pool(pool_path, build_untrained_definition(), 3)
    directory = NodeDirectory(pool_path / "node-0")
    stolen_key = directory.load_secrets().signing_key
    for step in AuthorityStep:
        rotate_certificates(pool_path, step)
    is_key_replaced = directory.load_secrets().signing_key != stolen_key
    assert is_key_replaced
