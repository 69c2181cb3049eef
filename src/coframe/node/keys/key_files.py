"""The private keys that a node generates, and its copy of the trust chain. Every process of the node updates them."""

from contextlib import AbstractContextManager, suppress
from dataclasses import dataclass

import structlog
from cryptography import x509

from coframe.node.node_directory import NodeDirectory
from coframe.protocol.encoding import Digest, Message
from coframe.protocol.key_offers import KeyOffer
from coframe.protocol.sealing import PrivateKeys, PublicKeys
from coframe.protocol.trust import KeySet, TrustChain
from coframe.storage.files import (
    PRIVATE_DIRECTORY_MODE,
    PRIVATE_FILE_MODE,
    create_directory,
    lock_file,
    write_file_atomically,
)
from coframe.storage.record_file import CorruptFileError, read_record, write_record

logger = structlog.get_logger()


class _StoredKeys(Message, frozen=True):
    seeds: tuple[Digest, ...] = ()  # The certified key, and then the keys that the node has offered since.
    request_id: Digest | None = None  # Of the last request that the node has answered.

    def __repr__(self) -> str:
        return "_StoredKeys(<redacted>)"


@dataclass(frozen=True)
class LocalKeys:
    certified: PrivateKeys | None
    offer: KeyOffer | None


def _lock_files(directory: NodeDirectory) -> AbstractContextManager[None]:
    if not directory.signing_directory.is_dir():
        create_directory(directory.signing_directory, PRIVATE_DIRECTORY_MODE)
    return lock_file(directory.signing_directory)


def _read_keys(directory: NodeDirectory) -> _StoredKeys | None:
    """Return None if the node has no key, or has lost it. It then offers a new one."""
    try:
        return read_record(directory.node_key_path, _StoredKeys, copy_path=directory.node_key_copy_path)
    except CorruptFileError as error:
        logger.error("node_key_lost", error=str(error))
    except FileNotFoundError:
        pass
    return None


def _write_keys(directory: NodeDirectory, stored: _StoredKeys) -> None:
    write_record(directory.node_key_path, stored, copy_path=directory.node_key_copy_path)


def ensure_node_key(directory: NodeDirectory) -> PublicKeys:
    """Return the node's newest key. The first call generates one."""
    with _lock_files(directory):
        if (stored := _read_keys(directory)) is None or not stored.seeds:
            _write_keys(directory, stored := _StoredKeys((PrivateKeys.generate().seed,)))
    return PrivateKeys(stored.seeds[-1]).public_keys


def update_node_keys(
    directory: NodeDirectory, node_index: int, key_set: KeySet | None, request_id: str | None
) -> LocalKeys:
    """Delete the keys that ``key_set`` has replaced, and generate one for a new ``request_id``.

    A node whose key was revoked generates no other without a request, so no command certifies it by accident.
    A snapshot from before a rotation does: it lacks the request, and the private key that the root has certified since.
    """
    if key_set is None and request_id is None:  # The nodes still share one key.
        return LocalKeys(None, None)
    with _lock_files(directory):
        stored = _read_keys(directory)
        keys = list(map(PrivateKeys, stored.seeds if stored else ()))
        answered_id = stored.request_id if stored else None
        if request_id not in (None, answered_id) or (stored is None and key_set is not None):
            keys, answered_id = [*keys, PrivateKeys.generate()], request_id
        certified = None
        if key_set is not None:
            keys = [item for item in keys if item.public_keys.signing_key not in key_set.revoked_keys]
            certified = next((item for item in keys if item.public_keys == key_set.get_node_keys(node_index)), None)
            keys = keys[keys.index(certified) :] if certified else keys
            if not keys and key_set.get_node_keys(node_index) is not None:
                keys = [PrivateKeys.generate()]
        if (updated := _StoredKeys(tuple(item.seed for item in keys), answered_id)) != (stored or _StoredKeys()):
            try:
                _write_keys(directory, updated)
            except OSError:  # On a full disk the node still signs, but it offers no key that it has not stored.
                return LocalKeys(certified, None)
    if not keys or keys[-1] is certified:
        return LocalKeys(certified, None)
    return LocalKeys(certified, KeyOffer(node_index, keys[-1].public_keys, answered_id, certified is None))


def is_awaiting_certificate(directory: NodeDirectory, node_index: int) -> bool:
    """Return whether the node has generated a key, and has none that its copy of the chain certifies."""
    stored, chain = _read_keys(directory), read_trust_chain(directory)
    if stored is None or chain is None or not stored.seeds:
        return False
    return chain.key_set.message.get_node_keys(node_index) not in [
        PrivateKeys(seed).public_keys for seed in stored.seeds
    ]


def read_trust_chain(directory: NodeDirectory) -> TrustChain | None:
    """Return None if the copy is missing or corrupt. The metadata store has the chain too."""
    with suppress(FileNotFoundError, CorruptFileError):
        return read_record(directory.trust_chain_path, TrustChain)
    return None


def save_trust_chain(directory: NodeDirectory, chain: TrustChain) -> None:
    """Keep the verified ``chain`` outside ``data/``, so that an old data directory undoes no revocation."""
    with _lock_files(directory):
        if (stored := read_trust_chain(directory)) is None or stored.trust_version < chain.trust_version:
            write_record(directory.trust_chain_path, chain)


def install_api_key_pair(directory: NodeDirectory, key_pair: str) -> None:
    """Replace the node's key pair, unless `pool rotate-certificates` has issued it from that authority or a later one.

    The chain in a node's snapshot can be older than its ``keys/``.
    """

    def list_authority_ids(content: bytes) -> list[x509.AuthorityKeyIdentifier]:
        """The cross certificates name the earlier authorities."""
        return [
            certificate.extensions.get_extension_for_class(x509.AuthorityKeyIdentifier).value
            for certificate in x509.load_pem_x509_certificates(content)
        ]

    with suppress(ValueError, x509.ExtensionNotFound):
        if list_authority_ids(key_pair.encode())[0] in list_authority_ids(directory.api_key_pair_path.read_bytes()):
            return
    write_file_atomically(directory.api_key_pair_path, key_pair.encode(), PRIVATE_FILE_MODE)
