"""``coframe cluster up`` names the cause before it starts a node that cannot serve."""

import socket

import pytest

from coframe.admin.pool_directory import create_pool
from coframe.cli.cluster import start_cluster
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import read_settings
from coframe.node.workers.supervisor import lock_node_directory
from coframe.protocol.errors import CoframeError
from tests.support.definitions import build_untrained_definition


@pytest.fixture
def last_node(pool_path) -> NodeDirectory:
    create_pool(pool_path, build_untrained_definition(), 3)
    return NodeDirectory(pool_path / "node-2")


def test_a_running_pool_is_refused(pool_path, last_node):
    with lock_node_directory(last_node), pytest.raises(CoframeError, match=r"^a node is already running in .*node-2$"):
        start_cluster(pool_path)


@pytest.mark.parametrize("port_name", ["api_port", "etcd_peer_port"])
def test_a_port_in_use_is_refused(pool_path, last_node, port_name):
    address = read_settings(last_node.path).address
    port = getattr(address, port_name)
    # With SO_REUSEPORT, as the API workers of another copy of the pool listen.
    with (
        socket.create_server((address.host, port), reuse_port=True),
        pytest.raises(CoframeError, match=f"^node 2 needs port {port} of"),
    ):
        start_cluster(pool_path)


@pytest.mark.usefixtures("last_node")
def test_a_missing_etcd_is_refused(pool_path, monkeypatch):
    monkeypatch.setenv("PATH", str(pool_path))
    with pytest.raises(CoframeError, match=r"^a pool of several nodes needs etcd"):
        start_cluster(pool_path)


def test_the_directory_of_one_node_is_refused(last_node):
    with pytest.raises(CoframeError, match="give the directory of `pool init`"):
        start_cluster(last_node.path)
