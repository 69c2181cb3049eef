"""Compares the metadata with the reports among a node's blobs, which share no file, checksum or log with it.

A report is stored only after its round has closed. Metadata in which it has not would issue revision numbers again.
"""

import re
from collections.abc import Mapping
from contextlib import suppress

from coframe.node.node_directory import NodeDirectory
from coframe.node.state.ledger import READ_ONLY_KEY, STATE_KEY, RoundState
from coframe.protocol.blobs import BlobKind
from coframe.protocol.encoding import decode_message, hash_bytes
from coframe.protocol.errors import CoframeError, RefusalError
from coframe.protocol.rounds import RoundReport
from coframe.storage.blobs.directory import PIECES_DIRECTORY_NAME
from coframe.storage.metadata import MetadataStore

# The start of a RollbackError's message, and so of the reason for which it has made the pool read-only.
_REASON_PATTERN = re.compile(rb"node ([0-9]+) holds the report of round ")


class RollbackError(CoframeError):
    def __init__(self, node_index: int, report_round: int, closed_round: int, remedy: str) -> None:
        super().__init__(
            f"node {node_index} holds the report of round {report_round}, but the metadata ends with round "
            f"{closed_round}; it is damaged or from an old disk, and would issue revision numbers again. {remedy}"
        )


def find_newest_report_round(directory: NodeDirectory) -> int:
    """Return 0 if the node has no report. Only an intact one of this pool counts, so no damage can stop the pool."""
    if directory.initial_records_path.exists():  # The blobs are a backup's, whose records are yet to be imported.
        return 0
    pool = directory.load_pool_record().identity.public_key
    root = directory.blobs_directory / PIECES_DIRECTORY_NAME / BlobKind.RECORD
    with suppress(OSError):
        for number in sorted((int(path.name) for path in root.glob("[1-9]*") if path.name.isdecimal()), reverse=True):
            for path in (root / str(number)).glob("*.k1"):
                with suppress(OSError, RefusalError):
                    if path.name.startswith(hash_bytes(content := path.read_bytes())):
                        record = decode_message(content, RoundReport).record
                        if (record.pool, record.round_number) == (pool, number):
                            return number
    return 0


def check_rollback(records: Mapping[str, bytes], node_index: int, report_round: int, remedy: str) -> None:
    """Raise ``RollbackError`` unless ``report_round`` has closed. ``records`` must be read after the report was."""
    closed_round = 0
    if STATE_KEY in records:
        state = decode_message(records[STATE_KEY], RoundState)
        closed_round = state.round_number - (state.phase == "open")
    # During a restore, the reports of the lost rounds precede the round state.
    is_restoring = READ_ONLY_KEY in records and not _REASON_PATTERN.match(records[READ_ONLY_KEY])
    if report_round > closed_round and not is_restoring:
        raise RollbackError(node_index, report_round, closed_round, remedy)


async def check_store_rollback(store: MetadataStore, node_index: int, report_round: int, remedy: str) -> None:
    # In this order: one transaction ends the restore and advances the round state.
    values = {key: await store.get(key) for key in (READ_ONLY_KEY, STATE_KEY)}
    check_rollback({key: value for key, value in values.items() if value is not None}, node_index, report_round, remedy)


async def stop_pool_on_rollback(store: MetadataStore, node_index: int, report_round: int, remedy: str) -> None:
    """As ``check_store_rollback``, but the running pool also opens no round until this node passes the check."""
    try:
        await check_store_rollback(store, node_index, report_round, remedy)
    except RollbackError as error:
        await store.transact({READ_ONLY_KEY: None}, {READ_ONLY_KEY: str(error).encode()})
        raise
    reason = await store.get(READ_ONLY_KEY) or b""
    if (match := _REASON_PATTERN.match(reason)) and int(match[1]) == node_index:
        await store.transact({READ_ONLY_KEY: reason}, {}, delete_keys=[READ_ONLY_KEY])
