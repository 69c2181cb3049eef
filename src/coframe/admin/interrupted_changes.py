"""Recognizes a repeated ``add-node`` or ``remove-node``, whose default is relative to the current node count."""

from contextlib import suppress
from pathlib import Path
from typing import Literal

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.protocol.encoding import Message, PositiveCount, encode_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.nodes import NodeSetStatus
from coframe.storage.files import PRIVATE_FILE_MODE, fsync_directory, read_message_file, write_file_atomically

CHANGE_FILE_NAME = ".coframe-node-change.json"


class StartedChange(Message, frozen=True):
    """The pool directory has this record from before a command's request until the command has succeeded.

    That of a command with a relative count stays, since the command can also be killed just before its exit.
    """

    is_growth: bool
    initial_count: PositiveCount
    version: Literal[1] = 1
    final_count: PositiveCount | UnsetType = UNSET  # Set once the command has succeeded.


def start_change(pool_directory: Path, status: NodeSetStatus, is_growth: bool, is_relative: bool) -> bool:
    """Record the command. Return True if an interrupted run of it has already changed the requested node count."""
    path, node_set = pool_directory / CHANGE_FILE_NAME, status.node_set
    with suppress(FileNotFoundError):
        started = read_message_file(path, StartedChange)
        difference = len(node_set.target) - started.initial_count
        if started.final_count is not UNSET:
            is_same_command = is_relative and (started.is_growth, started.final_count) == (
                is_growth,
                len(node_set.target),
            )
            if is_same_command and node_set.is_stable and status.pending_step is None:
                raise CoframeError(
                    f"the previous command has already requested the change from {started.initial_count} to "
                    f"{started.final_count} nodes, so nothing was changed; give --nodes for a further change"
                )
        elif started.is_growth == is_growth and difference != 0 and (difference > 0) == is_growth:
            if is_relative and (status.pending_step is None or node_set.list_replaced_indices()):
                # A further change is as likely as a repetition, and its caller would stop nodes that still serve.
                count = len(node_set.target)
                raise CoframeError(
                    f"an interrupted command has already requested the change from {started.initial_count} to {count} "
                    f"nodes, so nothing was changed; give --nodes {count} to finish that command, or another --nodes "
                    "for a further change"
                )
            return True
    if is_relative and node_set.is_stable and status.pending_step is not None:
        raise CoframeError(
            f"the change to {len(node_set.target)} nodes is pending ({status.pending_step}); follow it with "
            "`coframe pool nodes --wait`, or give --nodes for a further change"
        )
    initial_count = node_set.serving_count if is_growth else max(len(node_set.nodes), len(node_set.target))
    write_file_atomically(path, encode_message(StartedChange(is_growth, initial_count)), PRIVATE_FILE_MODE)
    return False


def finish_change(pool_directory: Path, final_count: int | None = None) -> None:
    """``final_count`` is the result of a command with a relative count."""
    path = pool_directory / CHANGE_FILE_NAME
    if final_count is not None and path.exists():
        finished = replace(read_message_file(path, StartedChange), final_count=final_count)
        write_file_atomically(path, encode_message(finished), PRIVATE_FILE_MODE)
        return
    path.unlink(missing_ok=True)
    fsync_directory(pool_directory)
