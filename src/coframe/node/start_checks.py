"""Refuses a node whose ``node.toml``, keys and ``pool.json`` do not describe the same node, before it joins a pool."""

from contextlib import suppress

from cryptography import x509

from coframe.node.etcd.write_ahead_log import WAL_PATH
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import (
    ALL_INTERFACES,
    NODE_SET_FILE_NAME,
    NODE_SET_HASHES_FILE_NAME,
    SETTINGS_FILE_NAME,
    NodeSettings,
    is_node_set_file_intact,
    read_node_set,
    recover_node_set,
    save_node_set,
)
from coframe.node.state.rollback_check import find_newest_report_round
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import CoframeError, RefusalError
from coframe.protocol.nodes import check_distinct_ports, check_host
from coframe.protocol.signatures import SigningKey
from coframe.storage.files import PRIVATE_FILE_MODE, fsync_directory, write_file_atomically
from coframe.storage.metadata.sqlite import create_database, delete_database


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


def prepare_stored_state(directory: NodeDirectory) -> None:
    """The caller holds the directory's lock. A node set spreads to every node on which it is the newest."""
    has_start_files = directory.is_first_start or directory.initial_records_path.exists()
    if has_start_files and (directory.has_served_data() or find_newest_report_round(directory)):
        directory.record_service()  # The administrator's copy was installed again, over data that must be kept.
    is_restored = directory.initial_records_path.exists()
    is_intact = is_node_set_file_intact(directory.path)
    if not is_intact and not is_restored and (node_set := recover_node_set(directory.path)) is not None:
        if node_set != read_node_set(directory.path):
            # Not ``save_node_set``: it would declare the unconfirmed generation intact until its second write.
            write_file_atomically(directory.path / NODE_SET_FILE_NAME, encode_message(node_set), PRIVATE_FILE_MODE)
        else:
            with suppress(OSError):  # On a full disk the node still starts.
                save_node_set(directory.path, node_set)
    elif not is_intact:
        path = directory.path / NODE_SET_FILE_NAME
        if not is_restored:
            raise CoframeError(
                f"{path} does not match {NODE_SET_HASHES_FILE_NAME}, so one of them is damaged; copy both from another "
                f"node, or delete {NODE_SET_HASHES_FILE_NAME} if you have replaced {NODE_SET_FILE_NAME} yourself"
            )
        # A surviving machine's file. The restored pool starts from the nodes in node.toml.
        path.rename(path.with_name(f"{NODE_SET_FILE_NAME}.before-restore"))
        fsync_directory(directory.path)
    if is_restored and len(read_node_set(directory.path).nodes) == 1:
        for path in (directory.etcd_state_directory, directory.etcd_previous_directory):
            if (path / WAL_PATH).exists():
                raise CoframeError(f"{path} is from before the restore; install the node in an empty directory")
        # No worker has used this database, and SQLite would apply a surviving machine's write-ahead log to it.
        delete_database(directory.database_path)
        create_database(directory.database_path)


def check_node_files(directory: NodeDirectory, settings: NodeSettings) -> None:
    _check_addresses(directory, settings)
    _check_certificate(directory, settings)
    actual = SigningKey(bytes.fromhex(directory.load_secrets().signing_key)).public_key
    if actual != (expected := directory.load_pool_record().identity.pool_id):
        raise CoframeError(f"{directory.secrets_path} has the key of pool {actual}, expected that of pool {expected}")
