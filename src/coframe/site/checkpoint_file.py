"""The newest encrypted checkpoint that a site or an administrator holds for a restore."""

import asyncio
from pathlib import Path
from typing import Any

from coframe.client.transport import PoolClient
from coframe.protocol.checkpoints import EncryptedCheckpoint
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.protocol.tolerant_decoding import decode_tolerantly
from coframe.storage.files import PRIVATE_FILE_MODE, read_message_file, write_file_atomically

CHECKPOINT_FILE_NAME = ".coframe-checkpoint.json"
_REPLY_TYPE: Any = EncryptedCheckpoint | None


def load_checkpoint(directory: Path) -> EncryptedCheckpoint | None:
    try:
        return read_message_file(directory / CHECKPOINT_FILE_NAME, EncryptedCheckpoint, decode_tolerantly)
    except (FileNotFoundError, IntegrityError):
        return None


def save_checkpoint(directory: Path, checkpoint: EncryptedCheckpoint) -> None:
    write_file_atomically(directory / CHECKPOINT_FILE_NAME, encode_message(checkpoint), PRIVATE_FILE_MODE)


def remove_checkpoint(directory: Path) -> None:
    (directory / CHECKPOINT_FILE_NAME).unlink(missing_ok=True)


async def update_checkpoint(pool: PoolClient, directory: Path) -> None:
    """Download the pool's checkpoint, unless ``directory`` has it or the pool is being restored."""
    known = await asyncio.to_thread(load_checkpoint, directory)
    try:
        checkpoint = await pool.request("GET", f"/v1/checkpoint?known={known.tag if known else ''}", _REPLY_TYPE)
    except RefusalError as error:
        if error.reason != Reason.NOT_FOUND:  # A node of release 0.2.0 has no checkpoints.
            raise
        return
    if checkpoint is not None:
        await asyncio.to_thread(save_checkpoint, directory, checkpoint)


async def send_checkpoint(pool: PoolClient, directory: Path) -> None:
    """Give the checkpoint in ``directory``, if it has one, to a pool that is being restored."""
    if (checkpoint := await asyncio.to_thread(load_checkpoint, directory)) is not None:
        await pool.request("POST", "/v1/restore/checkpoint", object, checkpoint)
