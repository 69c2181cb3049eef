"""Who can reach etcd, the permissions of keys, and their rotation."""

import ssl
import stat
from contextlib import aclosing
from unittest.mock import AsyncMock, Mock

import psutil
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import BestAvailableEncryption, Encoding, PrivateFormat
from msgspec.structs import replace

from coframe.admin import node_changes
from coframe.admin.key_rotation import AuthorityStep, rotate_certificates
from coframe.admin.node_changes import write_replacement_node
from coframe.admin.pki import KeyPair
from coframe.admin.pool_directory import create_pool, load_authorities
from coframe.client.credentials import load_credentials
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import read_node_set, save_node_set
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.nodes import NodeSet
from coframe.storage.metadata.gateway import EtcdGateway
from tests.node.node_keys import load_node_keys, read_signing_seed
from tests.support.clusters import MetadataCluster
from tests.support.definitions import build_untrained_definition


async def can_read(url: str, context: ssl.SSLContext) -> bool:
    async with aclosing(EtcdGateway.connect_tls(url, context)) as gateway:
        try:
            await gateway.call_once("kv/range", {"key": b"round"}, 30)
        except UnavailableError:
            return False
    return True


async def test_only_the_owner_and_other_nodes_reach_etcd_even_without_tls(pool_path):
    async with MetadataCluster(pool_path, 3, tls=False) as cluster:
        directory, settings = cluster.get_node_directory(0), cluster.settings
        anonymous, api_holder = (ssl.create_default_context(cafile=directory.node_ca_path) for _ in range(2))
        api_holder.load_cert_chain(directory.api_key_pair_path)
        url = settings.address.supervisor_url
        assert await can_read(url, directory.create_node_client_context())
        assert not await can_read(url, anonymous)
        assert not await can_read(url, api_holder)
        assert not await can_read(url.replace("https", "http"), anonymous)
        assert directory.etcd_socket_path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO) == 0
        (etcd,) = psutil.Process(cluster.get_process_id(0)).children()
        ports = {item.laddr.port for item in etcd.net_connections() if item.status == psutil.CONN_LISTEN}
        assert ports == {settings.address.etcd_peer_port}
        secrets = directory.load_secrets()
        visible_text = cluster.get_log_path(0).read_text() + repr(secrets)
        assert not any(
            secret in visible_text
            for secret in (
                load_node_keys(cluster.get_node_directory(0).path).data_key.secret.hex(),
                read_signing_seed(directory.path),
                secrets.peer_token,
                "PRIVATE KEY",
            )
        )


def test_no_other_user_can_enter_a_directory_of_the_pool_or_read_a_key(pool_path):
    create_pool(pool_path, build_untrained_definition(), 1)
    paths = [*pool_path.iterdir(), *pool_path.glob("*/*"), *pool_path.glob("*/keys/*")]
    assert pool_path / "node-0" / "keys" / "secrets.json" in paths
    assert [path for path in paths if path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)] == []


async def test_the_node_authority_rotates_with_rolling_restarts(pool_path):
    async with MetadataCluster(pool_path, 3) as cluster:
        old_context = cluster.get_node_directory(0).create_node_client_context()
        await cluster.create_record(0, "record", b"value")
        for step in AuthorityStep:
            rotate_certificates(pool_path, step)
            await cluster.restart_nodes()
        assert await cluster.read_record(0, "record") == b"value"
        old_context.load_verify_locations(cluster.get_node_directory(0).node_ca_path)
        assert not await can_read(cluster.settings.address.supervisor_url, old_context)


def test_rotation_steps_out_of_order_are_refused(pool_path):
    create_pool(pool_path, build_untrained_definition(), 3)
    with pytest.raises(CoframeError, match="the first step is trust"):
        rotate_certificates(pool_path, AuthorityStep.SWITCH)
    rotate_certificates(pool_path, AuthorityStep.TRUST)
    with pytest.raises(CoframeError, match="the step is retire, expected switch"):
        rotate_certificates(pool_path, AuthorityStep.RETIRE)
    with pytest.raises(CoframeError, match="the node index is 3, expected 0 to 2"):
        write_replacement_node(pool_path, 3, pool_path / "replacement")


def test_rotation_uses_the_new_host_of_a_node_whose_settings_predate_its_move(pool_path):
    create_pool(pool_path, build_untrained_definition(), 3)
    first, second, third = read_node_set(pool_path / "node-0").nodes
    nodes = (first, replace(second, host="moved.example"), third)
    save_node_set(pool_path / "node-0", NodeSet(2, nodes, 3, nodes, 2))
    rotate_certificates(pool_path)
    for index, is_moved in enumerate((False, True, False)):
        path = NodeDirectory(pool_path / f"node-{index}").node_key_pair_path
        names = KeyPair.read_file(path).certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
        assert (x509.DNSName("moved.example") in names.value) == is_moved


def test_an_encrypted_authority_key_is_named(pool_path):
    create_pool(pool_path, build_untrained_definition(), 1)
    authority = load_authorities(pool_path).node
    key = authority.private_key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, BestAvailableEncryption(b"password"))
    (pool_path / "authority" / "node.pem").write_bytes(authority.encode_certificate() + key)
    with pytest.raises(CoframeError, match=r"node\.pem.*unencrypted"):
        rotate_certificates(pool_path)


def test_rotation_during_a_move_covers_both_hosts(pool_path):
    create_pool(pool_path, build_untrained_definition(), 3)
    first, second, third = (node_set := read_node_set(pool_path / "node-0")).nodes
    save_node_set(pool_path / "node-0", node_set.request_target((first, replace(second, host="moved.example"), third)))
    rotate_certificates(pool_path)
    directory = NodeDirectory(pool_path / "node-1")
    for path in (directory.api_key_pair_path, directory.node_key_pair_path):
        names = KeyPair.read_file(path).certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
        assert {second.host, "moved.example"} <= {str(name.value) for name in names.value}


async def test_request_for_a_move_keeps_the_current_host_in_the_certificates(pool_path, tmp_path, monkeypatch):
    create_pool(pool_path, build_untrained_definition(), 3)
    first, second, third = (node_set := read_node_set(pool_path / "node-0")).nodes
    address = replace(second, host="moved.example")
    monkeypatch.setattr(node_changes, "fetch_node_status", AsyncMock(return_value=Mock(node_set=node_set)))
    monkeypatch.setattr(node_changes, "fetch_node_storage", AsyncMock(return_value=None))
    requested = node_set.request_target((first, address, third))
    monkeypatch.setattr(node_changes, "_request_target", AsyncMock(return_value=requested))
    client = Mock(credentials=load_credentials(pool_path / "admin"))
    await node_changes.move_node(client, pool_path, 1, address, tmp_path / "replacement")
    directory = NodeDirectory(pool_path / "node-1")
    for path in (directory.api_key_pair_path, directory.node_key_pair_path):
        names = KeyPair.read_file(path).certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
        assert {second.host, address.host} <= {str(name.value) for name in names.value}
