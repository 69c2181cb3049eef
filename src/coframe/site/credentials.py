"""A member's private key and the identity of its pool, stored in one owner-only file."""

from dataclasses import dataclass
from pathlib import Path
from typing import Literal

from coframe.protocol.encoding import Digest, Message, encode_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import MemberName, PoolIdentity
from coframe.protocol.signatures import SigningKey
from coframe.storage.files import (
    PRIVATE_DIRECTORY_MODE,
    PRIVATE_FILE_MODE,
    read_message_file,
    write_file_atomically,
)

CREDENTIALS_FILE_NAME = "credentials.json"


@dataclass(frozen=True)
class Credentials:
    identity: PoolIdentity
    name: str
    key: SigningKey


class _StoredCredentials(Message, frozen=True):
    identity: PoolIdentity
    name: MemberName
    private_key: Digest
    version: Literal[1] = 1


def save_credentials(directory: Path, credentials: Credentials, file_name: str = CREDENTIALS_FILE_NAME) -> None:
    directory.mkdir(PRIVATE_DIRECTORY_MODE, parents=True, exist_ok=True)
    stored = _StoredCredentials(credentials.identity, credentials.name, credentials.key.seed.hex())
    write_file_atomically(directory / file_name, encode_message(stored), PRIVATE_FILE_MODE)


def load_credentials(directory: Path, file_name: str = CREDENTIALS_FILE_NAME) -> Credentials:
    path = directory / file_name
    try:
        stored = read_message_file(path, _StoredCredentials)
    except OSError as error:
        raise CoframeError(f"cannot read credentials from {path}: {error.strerror}") from error
    return Credentials(stored.identity, stored.name, SigningKey(bytes.fromhex(stored.private_key)))
