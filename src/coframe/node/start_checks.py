"""Refuses a node whose ``node.toml``, keys and ``pool.json`` do not describe the same node, before it joins a pool."""

from cryptography import x509

from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import (
    ALL_INTERFACES,
    SETTINGS_FILE_NAME,
    NodeSettings,
    read_node_set,
)
from coframe.protocol.errors import CoframeError, RefusalError
from coframe.protocol.nodes import check_distinct_ports, check_host


def _check_addresses(directory: NodeDirectory, settings: NodeSettings) -> None:
    nodes = read_node_set(directory.path).nodes
    try:
        check_distinct_ports(enumerate(nodes))
        hosts = {settings.listen_host, settings.api_listen_host, *(node.host for node in nodes if len(nodes) > 1)}
        for host in filter(None, hosts - {ALL_INTERFACES, "0.0.0.0"}):
            check_host(host)
    except RefusalError as error:
        raise CoframeError(f"{directory.path / SETTINGS_FILE_NAME}: {error.message}") from error


def _check_certificate(directory: NodeDirectory, settings: NodeSettings) -> None:
    path = directory.node_key_pair_path
    try:
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
    except ValueError as error:
        raise CoframeError(f"cannot read a certificate from {path}: {error}") from error
    if (name := certificate.subject.rfc4514_string()) != f"CN=node-{settings.node_index}":
        raise CoframeError(f"{path} was issued to {name}, but node_index is {settings.node_index}")


def check_node_files(directory: NodeDirectory, settings: NodeSettings) -> None:
    _check_addresses(directory, settings)
    _check_certificate(directory, settings)
    shared_key, expected = directory.load_secrets().get_shared_key(), directory.load_pool_record().identity.pool_id
    if shared_key is not None and (actual := shared_key.public_key) != expected:
        raise CoframeError(f"{directory.secrets_path} has the key of pool {actual}, expected that of pool {expected}")
