"""The administrators' changes that this node has seen and no opening has used. Any host can delete them from etcd."""

import asyncio
from pathlib import Path

import structlog

from coframe.protocol.administration import Change
from coframe.protocol.encoding import Digest, Message, encode_message, hash_bytes
from coframe.protocol.pool_log import Epoch
from coframe.storage.record_file import CorruptFileError, read_record, write_record

logger = structlog.get_logger()


class SeenChange(Message, frozen=True):
    epoch: Epoch  # A recovery may replace any change that is not final.
    change_hash: Digest


def hash_change(change: Change) -> str:
    return hash_bytes(encode_message(change))


class SeenChangeFile:
    """Only the core worker uses it. A fault of the file stops no round, and the worker keeps its copy in memory."""

    def __init__(self, path: Path) -> None:
        self._path = path

    async def read_changes(self) -> dict[str, SeenChange]:
        """Return them by position."""
        try:
            return await asyncio.to_thread(read_record, self._path, dict[str, SeenChange])
        except FileNotFoundError:
            pass
        except (CorruptFileError, OSError) as error:
            logger.warning("seen_changes_unreadable", error=str(error))
        return {}

    async def write_changes(self, changes: dict[str, SeenChange]) -> None:
        try:
            await asyncio.to_thread(write_record, self._path, changes)
        except OSError as error:
            logger.warning("seen_changes_not_written", error=str(error))
