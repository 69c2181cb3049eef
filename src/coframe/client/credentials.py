"""A member's private key and the identity of its pool, stored in one owner-only file."""

import dataclasses
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Literal

from msgspec import UNSET
from msgspec.structs import replace

from coframe.client.trust_store import TrustStore
from coframe.protocol.encoding import Digest, Message, encode_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import MemberName, PoolIdentity
from coframe.protocol.signatures import SigningKey
from coframe.protocol.trust import TrustChain, TrustRoot
from coframe.storage.files import (
    MEMBER_MARKER_FILE_NAME,
    PRIVATE_DIRECTORY_MODE,
    PRIVATE_FILE_MODE,
    lock_file,
    read_message_file,
    write_file_atomically,
)

CREDENTIALS_FILE_NAME = MEMBER_MARKER_FILE_NAME
NEXT_CREDENTIALS_FILE_NAME = "credentials.next.json"
PREVIOUS_KEYS_FILE_NAME = "credentials.previous.json"
LOCK_FILE_NAME = ".coframe-credentials.lock"
MAX_PREVIOUS_KEY_COUNT = 8


@dataclass(frozen=True)
class Credentials:
    identity: PoolIdentity
    name: str
    key: SigningKey
    directory: Path | None = field(default=None, compare=False)  # Where they were loaded from.

    @cached_property
    def trust_store(self) -> TrustStore:
        def read_fingerprint() -> str | None:
            if self.directory is None or not (self.directory / CREDENTIALS_FILE_NAME).exists():
                return None
            return load_credentials(self.directory).identity.root_fingerprint or None

        return TrustStore(self.identity, self.directory, read_fingerprint)

    @property
    def trust_root(self) -> TrustRoot:
        return self.trust_store.trust_root

    @property
    def current_identity(self) -> PoolIdentity:
        """``identity`` with the newest root and API authority."""
        return self.trust_store.update_identity(self.identity)

    def with_node_urls(self, node_urls: tuple[str, ...]) -> "Credentials":
        return Credentials(replace(self.current_identity, node_urls=node_urls), self.name, self.key, self.directory)


class _StoredCredentials(Message, frozen=True):
    identity: PoolIdentity
    name: MemberName
    private_key: Digest
    version: Literal[1] = 1


def save_credentials(directory: Path, credentials: Credentials, file_name: str = CREDENTIALS_FILE_NAME) -> None:
    directory.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
    stored = _StoredCredentials(credentials.identity, credentials.name, credentials.key.seed.hex())
    write_file_atomically(directory / file_name, encode_message(stored), PRIVATE_FILE_MODE)


@contextmanager
def lock_credentials(directory: Path) -> Iterator[None]:
    """Keeps an update of the node URLs from writing back a key that a concurrent rotation has replaced."""
    with lock_file(directory / LOCK_FILE_NAME):
        yield


def save_node_urls(directory: Path, node_urls: tuple[str, ...]) -> None:
    """Make the credentials in ``directory``, if it has any, name ``node_urls``."""
    if (directory / CREDENTIALS_FILE_NAME).exists() and load_credentials(directory).identity.node_urls != node_urls:
        with lock_credentials(directory):
            save_credentials(directory, load_credentials(directory).with_node_urls(node_urls))


def save_member_name(directory: Path, public_key: str, name: str) -> None:
    """Set ``name`` in the credentials in ``directory``, if they still have the key with ``public_key``."""
    with lock_credentials(directory):
        if (current := load_credentials(directory)).key.public_key == public_key:
            save_credentials(directory, Credentials(current.identity, name, current.key))


def load_credentials(directory: Path, file_name: str = CREDENTIALS_FILE_NAME) -> Credentials:
    path = directory / file_name
    try:
        stored = read_message_file(path, _StoredCredentials)
    except OSError as error:
        raise CoframeError(f"cannot read credentials from {path}: {error.strerror}") from error
    return Credentials(stored.identity, stored.name, SigningKey(bytes.fromhex(stored.private_key)), directory)


def list_previous_credentials(current: Credentials) -> list[Credentials]:
    """Return those with the keys that rotations have replaced, newest first. A recovery can abandon a rotation."""
    if current.directory is None:
        return []
    try:
        seeds = read_message_file(current.directory / PREVIOUS_KEYS_FILE_NAME, tuple[Digest, ...])
    except (CoframeError, OSError):
        return []
    return [dataclasses.replace(current, key=SigningKey(bytes.fromhex(seed))) for seed in seeds]


def save_previous_key(directory: Path) -> None:
    """Keep the current key, which a rotation is about to replace."""
    current = load_credentials(directory)
    seeds = dict.fromkeys(item.key.seed.hex() for item in (current, *list_previous_credentials(current)))
    content = encode_message(list(seeds)[:MAX_PREVIOUS_KEY_COUNT])
    write_file_atomically(directory / PREVIOUS_KEYS_FILE_NAME, content, PRIVATE_FILE_MODE)


def list_credentials(directory: Path) -> list[Credentials]:
    """Return the current credentials, and then those with each other key that the pool may have for this member."""
    current, following = load_credentials(directory), []
    with suppress(CoframeError):
        following = [dataclasses.replace(current, key=load_credentials(directory, NEXT_CREDENTIALS_FILE_NAME).key)]
    return [current, *following, *list_previous_credentials(current)]


def confirm_root(
    credentials: Credentials, chain: TrustChain, fingerprint: str, file_name: str = CREDENTIALS_FILE_NAME
) -> None:
    """Trust ``chain`` from now on. Raises ``RefusalError`` unless it is valid and has a root with ``fingerprint``."""
    TrustRoot(credentials.identity.pool_id, fingerprint).adopt_chain(chain)
    if (directory := credentials.directory) is not None:
        with lock_credentials(directory):
            stored = load_credentials(directory, file_name)
            identity = replace(stored.identity, root_fingerprint=fingerprint, key_set_number=UNSET)
            save_credentials(directory, Credentials(identity, stored.name, stored.key), file_name)
    credentials.trust_store.trust_root = dataclasses.replace(credentials.trust_root, fingerprint=fingerprint)
    credentials.trust_store.adopt_chain(chain)
