"""What a ``pool`` command keeps in the credentials directory for its repetition, or for ``pool nodes --wait``."""

from contextlib import suppress
from pathlib import Path
from typing import ClassVar, Literal, Self

from coframe.protocol.encoding import Count, Digest, Message, encode_message
from coframe.protocol.errors import IntegrityError
from coframe.storage.files import PRIVATE_FILE_MODE, read_message_file, write_file_atomically


class StartedCommand(Message, frozen=True, kw_only=True):
    """The credentials directory has this record from before a command's request until its outcome is known.

    The commands are remedies for an emergency, so they also run if the record cannot be read or written.
    """

    FILE_NAME: ClassVar[str]
    version: Literal[1] = 1

    @classmethod
    def load_record(cls, credentials: Path) -> Self | None:
        with suppress(OSError, IntegrityError):
            return read_message_file(credentials / cls.FILE_NAME, cls)
        return None

    def save_record(self, credentials: Path) -> None:
        with suppress(OSError):
            write_file_atomically(credentials / self.FILE_NAME, encode_message(self), PRIVATE_FILE_MODE)

    @classmethod
    def delete_record(cls, credentials: Path) -> None:
        with suppress(OSError):
            (credentials / cls.FILE_NAME).unlink()


class StartedAbort(StartedCommand, frozen=True):
    FILE_NAME: ClassVar[str] = ".coframe-abort.json"
    round_number: Count


class StartedRevert(StartedCommand, frozen=True):
    FILE_NAME: ClassVar[str] = ".coframe-revert.json"
    revision: Count
    head_revision: Count  # This and the next field are from before the request.
    settings_hash: Digest


class StartedReinstatement(StartedCommand, frozen=True):
    FILE_NAME: ClassVar[str] = ".coframe-reinstate.json"
    names: tuple[str, ...]
    ended_round: Count  # The newest before the request.


class StartedNodeChange(StartedCommand, frozen=True):
    """What ``--wait`` compares the result with. After the request, restarted nodes count their lost blobs from 0."""

    FILE_NAME: ClassVar[str] = ".coframe-node-wait.json"
    lost_blob_count: Count
    is_count_complete: bool  # Otherwise no node had finished its check, and more blobs may have been lost already.
    node_count: Count | None = None  # Of the accepted request.
