"""The file that ``pool enroll`` writes and ``site join`` redeems."""

from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import UNSET, UnsetType

from coframe.protocol.config_files import MAX_CONFIG_BYTES, ConfigError, read_text_file
from coframe.protocol.encoding import Digest, Message, decode_message, encode_message
from coframe.protocol.errors import RefusalError
from coframe.protocol.members import MemberName, PoolIdentity, Role
from coframe.storage.files import (
    PRIVATE_DIRECTORY_MODE,
    PRIVATE_FILE_MODE,
    create_directory,
    write_files,
)


class Invitation(Message, frozen=True):
    identity: PoolIdentity
    name: MemberName
    role: Role
    token: Digest  # Secret. The first key that presents it becomes the member's key.
    version: Literal[1] = 1
    is_key_seed: Literal[True] | UnsetType = UNSET  # The token signs and is never sent. UNSET before release 0.5.0.


def save_invitations(directory: Path, invitations: Mapping[str, Invitation]) -> None:
    """Durably write each invitation to an owner-only file, whose name is its key."""
    contents = {name: msgspec.json.format(encode_message(item)) + b"\n" for name, item in invitations.items()}
    create_directory(directory, PRIVATE_DIRECTORY_MODE)
    write_files(directory, contents, PRIVATE_FILE_MODE)


def load_invitation(path: Path) -> Invitation:
    try:
        return decode_message(read_text_file(path, MAX_CONFIG_BYTES).encode(), Invitation)
    except RefusalError as error:
        raise ConfigError(f"{path} is not an invitation from `coframe pool enroll`: {error.message}") from error
