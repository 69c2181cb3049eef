"""Compares the metadata with what shares no file, checksum or log with it: a node's reports, and a site's messages.

A report is stored only after its round has closed. Metadata in which it has not would issue revision numbers again.
"""

import asyncio
import re
from collections.abc import Mapping
from contextlib import suppress
from typing import NoReturn

import structlog
from msgspec import UNSET

from coframe.node.node_directory import NodeDirectory
from coframe.node.state.ledger import READ_ONLY_KEY, STATE_KEY, Ledger, RoundState
from coframe.protocol.blobs import BlobKind
from coframe.protocol.encoding import decode_message, hash_bytes
from coframe.protocol.errors import CoframeError, Reason, RefusalError, UnavailableError
from coframe.protocol.rollback import is_record_ahead
from coframe.protocol.rounds import Refusal, Revision, RoundRecord, RoundReport
from coframe.storage.blobs.directory import PIECES_DIRECTORY_NAME
from coframe.storage.metadata import MetadataStore

# The start of a RollbackError's message, and so of the reason for which it has made the pool read-only.
_REASON_PATTERN = re.compile(rb"node ([0-9]+) holds the report of round ")
_SITE_REASON_PATTERN = re.compile(rb"a site holds a signed round [0-9]+ .*? revoke the site (.+)", re.DOTALL)
REVOCATION_POLL_INTERVAL_S = 2.0

log = structlog.get_logger()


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


def _is_restoring(reason: bytes | None) -> bool:
    return reason is not None and not (_REASON_PATTERN.match(reason) or _SITE_REASON_PATTERN.match(reason))


def check_rollback(records: Mapping[str, bytes], node_index: int, report_round: int, remedy: str) -> None:
    """Raise ``RollbackError`` unless ``report_round`` has closed. ``records`` must be read after the report was."""
    closed_round = 0
    if STATE_KEY in records:
        state = decode_message(records[STATE_KEY], RoundState)
        closed_round = state.round_number - (state.phase == "open")
    # During a restore, the reports of the lost rounds precede the round state.
    if report_round > closed_round and not _is_restoring(records.get(READ_ONLY_KEY)):
        raise RollbackError(node_index, report_round, closed_round, remedy)


async def check_store_rollback(store: MetadataStore, node_index: int, report_round: int, remedy: str) -> None:
    # In this order: one transaction ends the restore and advances the round state.
    values = {key: await store.get(key) for key in (READ_ONLY_KEY, STATE_KEY)}
    check_rollback({key: value for key, value in values.items() if value is not None}, node_index, report_round, remedy)


async def _stop_pool(store: MetadataStore, reason: str) -> None:
    """Let no round open, and have the one in progress end without a revision."""
    await store.transact({READ_ONLY_KEY: None}, {READ_ONLY_KEY: reason.encode()})
    ledger = Ledger(store)
    while await store.get(STATE_KEY) and (state := await ledger.get_state()).phase != "ended" and state.abort is UNSET:
        message = f"the pool's metadata has gone back, so round {state.round_number} must publish no revision"
        await ledger.close_round(state, Refusal(Reason.ROUND_ABORTED, message))


async def stop_pool_on_rollback(store: MetadataStore, node_index: int, report_round: int, remedy: str) -> None:
    """As ``check_store_rollback``, but the running pool also publishes nothing until this node passes the check."""
    try:
        await check_store_rollback(store, node_index, report_round, remedy)
    except RollbackError as error:
        await _stop_pool(store, str(error))
        raise
    reason = await store.get(READ_ONLY_KEY) or b""
    if (match := _REASON_PATTERN.match(reason)) and int(match[1]) == node_index:
        await store.transact({READ_ONLY_KEY: reason}, {}, delete_keys=[READ_ONLY_KEY])


async def stop_pool_on_proof(store: MetadataStore, site: str, record: RoundRecord, head: Revision | None) -> bool:
    """Return whether the metadata lacks ``record`` or ``head``, which must have the pool's signature.

    A node signs either only after its commit, so a current pool's state is never behind them.
    """
    if _is_restoring(await store.get(READ_ONLY_KEY)):  # Before the state: one transaction ends a restore and moves it.
        return False
    state = await Ledger(store).get_state()
    if not (is_record_ahead(record, state.record) or (head is not None and head.number > state.head.number)):
        return False
    reason = (
        f"a site holds a signed round {record.round_number} or revision that the metadata lacks, so the nodes have "
        "started from old disks, and would issue revision numbers again. Restore a backup from before that start. "
        f"If a restore has given up that round, revoke the site {site}"
    )
    log.error("pool_rolled_back", reason=reason)
    await _stop_pool(store, reason)
    return True


async def resume_after_revocation(store: MetadataStore) -> None:
    """A site can hide a message during a restore and show it afterward, so the administrator can overrule it."""
    reason = await store.get(READ_ONLY_KEY) or b""
    if match := _SITE_REASON_PATTERN.match(reason):
        member = await Ledger(store).get_member(match[1].decode())
        if member is not None and member.is_revoked:
            await store.transact({READ_ONLY_KEY: reason}, {}, delete_keys=[READ_ONLY_KEY])


async def follow_revocations(store: MetadataStore) -> NoReturn:
    while True:
        await asyncio.sleep(REVOCATION_POLL_INTERVAL_S)
        with suppress(UnavailableError):
            await resume_after_revocation(store)
