"""Gives a pool that was restored from a backup the part of its chain that this site holds."""

import asyncio
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import structlog

from coframe.client.connection import Request
from coframe.client.transport import PoolClient
from coframe.protocol.api import MAX_PAGE_SIZE
from coframe.protocol.blobs import verify_blob
from coframe.protocol.encoding import decode_message, hash_bytes
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Roster
from coframe.protocol.restore import HeadReport, RestoreStatus
from coframe.protocol.rounds import Revision, RoundRecord
from coframe.protocol.signatures import Signed
from coframe.protocol.tolerant_decoding import decode_tolerantly
from coframe.protocol.trust import TrustRoot
from coframe.site.checkpoint_file import send_checkpoint
from coframe.site.key_recovery import recover_key
from coframe.site.state import read_state
from coframe.site.work_directory import (
    BEST_WEIGHTS_FILE_NAME,
    REVISIONS_FILE_NAME,
    ROSTER_FILE_NAME,
    WEIGHTS_FILE_NAME,
    get_work_directory,
)

_STATUS_TYPE: Any = RestoreStatus | None

logger = structlog.get_logger()


async def report_head(pool: PoolClient, directory: Path) -> bool:
    """Send whatever the pool lacks, and then the report. Returns False if no restore is in progress."""
    status: RestoreStatus | None = await pool.request("GET", "/v1/restore", _STATUS_TYPE)
    if status is None:
        return False
    if not status.has_reported:
        await send_checkpoint(pool, directory)  # First, so that a revoked site cannot read what follows.
    state = await asyncio.to_thread(read_state, directory)
    # Older weights are offered once, because a pending revert or the best revision may need them.
    first_number = status.weights_revision + 1 if status.has_reported else 1
    revisions = await asyncio.to_thread(dict, _read_revisions(directory, first_number, pool.trust_root))
    if state.head is not None and state.head.message.number >= first_number:
        revisions[state.head.message.number] = state.head

    chain: list[Signed[Revision]] = []
    while (revision := revisions.get(status.head_revision + 1 + len(chain))) is not None:
        chain.append(revision)
    for start in range(0, len(chain), MAX_PAGE_SIZE):
        await pool.request("POST", "/v1/restore/revisions", object, chain[start : start + MAX_PAGE_SIZE])
    head_revision = status.head_revision + len(chain)
    revisions.pop(status.weights_revision, None)
    candidates = [item.message for number, item in revisions.items() if number <= head_revision]
    for name in (WEIGHTS_FILE_NAME, BEST_WEIGHTS_FILE_NAME):
        if sent_digest := await _send_weights(pool, get_work_directory(directory) / name, candidates):
            candidates = [revision for revision in candidates if revision.weights.digest != sent_digest]
    if not status.has_reported:
        await recover_key(pool, directory)  # Also if the key works: the pool then refuses older certificates.
        report = HeadReport(status.restore_id, state.head, state.record, _read_roster(directory, state.record))
        await pool.request("POST", "/v1/restore/report", object, report)
        logger.info("reported the head to the restored pool", revision=state.head and state.head.message.number)
    return True


def _read_revisions(
    directory: Path, first_number: int, trust_root: TrustRoot
) -> Iterator[tuple[int, Signed[Revision]]]:
    with suppress(FileNotFoundError), (get_work_directory(directory) / REVISIONS_FILE_NAME).open("rb") as file:
        for line in file:
            with suppress(CoframeError):  # The file is not fsynced, and other sites fill a gap.
                signed = decode_tolerantly(line, Signed[Revision])
                if signed.message.number >= first_number:
                    yield trust_root.verify_stored_message(signed).number, signed


def _read_roster(directory: Path, record: Signed[RoundRecord] | None) -> Roster | None:
    with suppress(FileNotFoundError, CoframeError):
        if record is not None:
            data = (get_work_directory(directory) / ROSTER_FILE_NAME).read_bytes()
            verify_blob(record.message.roster, data)
            return decode_message(data, Roster)
    return None


async def _send_weights(pool: PoolClient, path: Path, revisions: list[Revision]) -> str | None:
    """Upload the weights in ``path`` if they belong to one of ``revisions``. Return their hash, if they were read."""
    if not revisions or not path.exists():
        return None
    weights = await asyncio.to_thread(path.read_bytes)
    digest = await asyncio.to_thread(hash_bytes, weights)
    if numbers := [revision.number for revision in revisions if revision.weights.digest == digest]:
        request = Request("PUT", f"/v1/restore/weights/{max(numbers)}", object, body=weights)
        await pool.connection.run_operation(lambda attempt: attempt.send_request(request))
    return digest
