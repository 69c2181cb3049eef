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
from coframe.protocol.encoding import decode_message, encode_message, hash_bytes
from coframe.protocol.errors import CoframeError, Reason, RefusalError, UnavailableError
from coframe.protocol.rollback import is_record_ahead
from coframe.protocol.rounds import Refusal, Revision, RoundRecord, RoundReport
from coframe.storage.blobs.directory import PIECES_DIRECTORY_NAME
from coframe.storage.metadata import MetadataStore

# The start of a RollbackError's message, and so of the reason for which it has made the pool read-only.
_REASON_PATTERN = re.compile(rb"node ([0-9]+) holds the report of round ")
_SITE_REASON_PATTERN = re.compile(rb"a site holds a signed round [0-9]+ .*? revoke the site (.+)", re.DOTALL)
TRUSTED_DISKS_REASON = "it was recovered with `--trust-disk`; run `coframe pool reconcile`"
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
    pool = directory.load_pool_record().identity.pool_id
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
    reason = records.get(READ_ONLY_KEY)
    if report_round > closed_round and (reason == TRUSTED_DISKS_REASON.encode() or not _is_restoring(reason)):
        raise RollbackError(node_index, report_round, closed_round, remedy)


async def _stop_pool(store: MetadataStore, stored_state: bytes | None, reason: str) -> bool:
    """Let no round open, and abort the one in progress. Return False if ``stored_state`` is not the round state.

    A damaged member misses writes and then reads an old state, but every member evaluates the comparison by itself.
    """
    await store.transact({READ_ONLY_KEY: None, STATE_KEY: stored_state}, {READ_ONLY_KEY: reason.encode()})
    ledger = Ledger(store)
    while await store.get(READ_ONLY_KEY) is not None:
        state = await ledger.get_state() if await store.get(STATE_KEY) else None
        if state is None or state.phase == "ended" or state.abort is not UNSET:
            return True
        message = f"the pool's metadata has gone back, so round {state.round_number} must publish no revision"
        await ledger.close_round(state, Refusal(Reason.ROUND_ABORTED, message))
    return False


async def stop_pool_on_rollback(store: MetadataStore, node_index: int, report_round: int, remedy: str) -> None:
    """As ``check_rollback``, but the running pool also publishes nothing until this node passes the check."""
    while True:
        # In this order: one transaction ends the restore and advances the round state.
        records = {key: value for key in (READ_ONLY_KEY, STATE_KEY) if (value := await store.get(key)) is not None}
        try:
            check_rollback(records, node_index, report_round, remedy)
            break
        except RollbackError as error:
            if await _stop_pool(store, records.get(STATE_KEY), str(error)):
                raise
    reason = await store.get(READ_ONLY_KEY) or b""
    if (match := _REASON_PATTERN.match(reason)) and int(match[1]) == node_index:
        await store.transact({READ_ONLY_KEY: reason}, {}, delete_keys=[READ_ONLY_KEY])


def is_state_behind(state: RoundState, record: RoundRecord | None, head: Revision | None) -> bool:
    if head is not None and head.number > state.head.number:
        return True
    # A restored state has no secret. Sites can hold two records of its round, if a rollback preceded the restore.
    if record is None or (state.secret is None and record.round_number == state.round_number):
        return False
    return is_record_ahead(record, state.record)


async def stop_pool_on_proof(
    store: MetadataStore, site: str, record: RoundRecord | None, head: Revision | None
) -> bool:
    """Return whether the metadata lacks ``record`` or ``head``, which must have the pool's signature.

    A node signs either only after its commit, so a current pool's state is never behind them.
    """
    round_number = max((item.round_number for item in (record, head) if item), default=0)
    reason = (
        f"a site holds a signed round {round_number} or revision that the metadata lacks, so the nodes have "
        "started from old disks, and would issue revision numbers again. Restore a backup from before that start. "
        f"If a restore has given up that round, revoke the site {site}"
    )
    # The reason before the state: one transaction ends a restore and moves the state.
    while not _is_restoring(await store.get(READ_ONLY_KEY)):
        if not is_state_behind(state := await Ledger(store).get_state(), record, head):
            break
        if await _stop_pool(store, encode_message(state), reason):
            log.error("pool_rolled_back", reason=reason)
            return True
    return False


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
