"""The files of one node. ``docs/formats/node-directory.md`` specifies them.

Everything outside ``data/`` is small, changes only on an operator's command and can be copied to a new machine.
"""

import asyncio
import ssl
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Literal
from weakref import WeakKeyDictionary

from msgspec import UNSET, UnsetType

from coframe.protocol.encoding import Count, Digest, Message, encode_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Member, PoolIdentity
from coframe.protocol.rounds import Revision
from coframe.protocol.signatures import SigningKey
from coframe.storage.files import PRIVATE_FILE_MODE, read_message_file, write_file_atomically

_LOADED_KEY_PAIRS: WeakKeyDictionary[ssl.SSLContext, tuple[Path, bytes]] = WeakKeyDictionary()


class PoolRecord(Message, frozen=True):
    """The public facts that every node starts from."""

    identity: PoolIdentity
    genesis: Revision
    administrator: Member
    initial_last_round: Count | None
    version: Literal[1] = 1
    requires_owners: bool | UnsetType = UNSET  # Each volume with data must have an owner file.


class NodeSecrets(Message, frozen=True):
    signing_key: Digest | None  # The seed of the key that the nodes of a pool from before release 0.5.0 shared.
    peer_token: Digest
    version: Literal[1] = 1

    def get_shared_key(self) -> SigningKey | None:
        return None if self.signing_key is None else SigningKey(bytes.fromhex(self.signing_key))

    def __repr__(self) -> str:
        return "NodeSecrets(<redacted>)"


def get_node_directory(pool_directory: Path, node_index: int) -> Path:
    return pool_directory / f"node-{node_index}"


@dataclass(frozen=True)
class NodeDirectory:
    path: Path

    @property
    def pool_record_path(self) -> Path:
        return self.path / "pool.json"

    @property
    def initial_records_path(self) -> Path:
        """Exists from a founding or a restore until a metadata store has these records."""
        return self.data_directory / "initial-records.json"

    @property
    def founding_nonce_path(self) -> Path:
        """Exists while the node may take part in a founding."""
        return self.data_directory / "founding-nonce.json"

    @property
    def seen_changes_path(self) -> Path:
        return self.data_directory / "seen-changes.json"

    @property
    def keys_directory(self) -> Path:
        return self.path / "keys"

    @property
    def secrets_path(self) -> Path:
        return self.keys_directory / "secrets.json"

    @property
    def signing_directory(self) -> Path:
        """The node writes it. It is not in ``keys_directory``, which an operator replaces to renew certificates."""
        return self.path / "signing"

    @property
    def node_key_path(self) -> Path:
        return self.signing_directory / "key.json"

    @property
    def node_key_copy_path(self) -> Path:
        return self.signing_directory / "key-copy.json"

    @property
    def trust_chain_path(self) -> Path:
        return self.signing_directory / "trust.json"

    @property
    def api_key_pair_path(self) -> Path:
        return self.keys_directory / "api.pem"

    @property
    def node_key_pair_path(self) -> Path:
        return self.keys_directory / "node.pem"

    @property
    def node_ca_path(self) -> Path:
        return self.keys_directory / "node-ca.pem"

    @property
    def data_directory(self) -> Path:
        return self.path / "data"

    @property
    def blobs_directory(self) -> Path:
        return self.data_directory / "blobs"

    @property
    def etcd_directory(self) -> Path:
        return self.data_directory / "etcd"

    @property
    def etcd_state_directory(self) -> Path:
        return self.etcd_directory / "state"

    @property
    def etcd_previous_directory(self) -> Path:
        return self.etcd_directory / "previous"

    @property
    def etcd_socket_path(self) -> Path:
        """The workers' link to ``etcd_member_socket_path``. It exists only while the member has all records."""
        return self.path / "etcd.sock:0"

    @property
    def etcd_member_socket_path(self) -> Path:
        """etcd requires the form HOST:PORT in the URL of a Unix socket too."""
        return self.path / "etcd-member.sock:0"

    @property
    def database_path(self) -> Path:
        return self.data_directory / "metadata.sqlite"

    def load_pool_record(self) -> PoolRecord:
        return read_message_file(self.pool_record_path, PoolRecord)

    def save_pool_record(self, record: PoolRecord) -> None:
        write_file_atomically(self.pool_record_path, encode_message(record), PRIVATE_FILE_MODE)

    def load_secrets(self) -> NodeSecrets:
        return read_message_file(self.secrets_path, NodeSecrets)

    def create_api_context(self) -> ssl.SSLContext:
        return _create_context(ssl.PROTOCOL_TLS_SERVER, self.api_key_pair_path, None)

    def create_node_server_context(self) -> ssl.SSLContext:
        return _create_context(ssl.PROTOCOL_TLS_SERVER, self.node_key_pair_path, self.node_ca_path)

    def create_node_client_context(self) -> ssl.SSLContext:
        return _create_context(ssl.PROTOCOL_TLS_CLIENT, self.node_key_pair_path, self.node_ca_path)


def _create_context(protocol: int, key_pair_path: Path, ca_path: Path | None) -> ssl.SSLContext:
    """Return a context that presents the key pair and, with ``ca_path``, trusts only that authority."""
    context = ssl.SSLContext(protocol)
    # A client of TLS 1.2 can request renegotiations without end, and OpenSSL queues an alert for each.
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    if protocol == ssl.PROTOCOL_TLS_SERVER:
        context.num_tickets = 0  # No client resumes a session, and tickets are a fifth of a handshake's cost.
    try:
        _LOADED_KEY_PAIRS[context] = key_pair_path, key_pair_path.read_bytes()
        context.load_cert_chain(key_pair_path)
        if ca_path is not None:
            context.load_verify_locations(ca_path)
            context.verify_mode = ssl.CERT_REQUIRED
    except OSError as error:
        raise CoframeError(f"cannot load the TLS files in {key_pair_path.parent}: {error}") from error
    return context


def _read_files(paths: set[Path]) -> dict[Path, bytes]:
    """Omit the files that are unreadable."""
    contents = {}
    for path in paths:
        with suppress(OSError):
            contents[path] = path.read_bytes()
    return contents


async def reload_key_pairs() -> None:
    """Make this process's contexts present the key pairs that their files have now, as etcd does."""
    loaded_pairs = list(_LOADED_KEY_PAIRS.items())
    contents = await asyncio.to_thread(_read_files, {path for _, (path, _) in loaded_pairs})
    for context, (path, loaded_content) in loaded_pairs:
        with suppress(OSError):  # The operator may still be copying the file.
            if (content := contents.get(path, loaded_content)) != loaded_content:
                # A failure would leave ``context`` without a key, so another context tries first.
                ssl.SSLContext(context.protocol).load_cert_chain(path)
                context.load_cert_chain(path)
                _LOADED_KEY_PAIRS[context] = path, content
