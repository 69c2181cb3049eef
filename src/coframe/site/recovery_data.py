"""Gives a recovering pool the revision headers, the weights and the ended rounds that its disks lack."""

import asyncio
from contextlib import suppress
from pathlib import Path

from coframe.client.connection import Request
from coframe.client.transport import PoolClient
from coframe.protocol.api import MAX_PAGE_SIZE
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import CoframeError
from coframe.protocol.pool_log import RECOVERY_REVISIONS_PATH, RECOVERY_WEIGHTS_PATH, RecoveryNeeds
from coframe.protocol.rounds import Revision
from coframe.protocol.signatures import Signed
from coframe.protocol.tolerant_decoding import decode_tolerantly
from coframe.site.kept_rounds import KeptRounds
from coframe.site.state import SiteStore
from coframe.site.work_directory import (
    BEST_WEIGHTS_FILE_NAME,
    REVISIONS_FILE_NAME,
    UNCONVERTED_WEIGHTS_FILE_NAME,
    WEIGHTS_FILE_NAME,
)


async def supply_recovery_data(store: SiteStore, kept: KeptRounds, pool: PoolClient, needs: RecoveryNeeds) -> None:
    if needs.first_revision is not None:
        revisions = await asyncio.to_thread(_read_revisions, store, pool, needs.first_revision)
        for start in range(0, len(revisions), MAX_PAGE_SIZE):
            await pool.request("POST", RECOVERY_REVISIONS_PATH, object, revisions[start : start + MAX_PAGE_SIZE])
    digests = {blob.digest for blob in needs.weights}
    for name in (WEIGHTS_FILE_NAME, UNCONVERTED_WEIGHTS_FILE_NAME, BEST_WEIGHTS_FILE_NAME):
        if digests:
            digests -= {await _send_weights(pool, store.work_directory / name, digests)}
    await kept.supply_copies(pool)


def _read_revisions(store: SiteStore, pool: PoolClient, first_number: int) -> list[Signed[Revision]]:
    """Return the site's chain from ``first_number`` on. A later line replaces a header that was abandoned."""
    if (head := store.state.head) is None:
        return []
    revisions = {}
    with suppress(FileNotFoundError), (store.work_directory / REVISIONS_FILE_NAME).open("rb") as file:
        for line in file:
            with suppress(CoframeError):  # The file is not fsynced, and other sites fill a gap.
                if (signed := decode_tolerantly(line, Signed[Revision])).message.number >= first_number:
                    revisions[pool.trust_root.verify_stored_message(signed).number] = signed
    revisions[head.message.number] = head
    return [revisions[number] for number in sorted(revisions) if first_number <= number <= head.message.number]


async def _send_weights(pool: PoolClient, path: Path, digests: set[str]) -> str | None:
    """Upload the weights in ``path`` if their hash is in ``digests``. Return that hash."""
    try:
        weights = await asyncio.to_thread(path.read_bytes)
    except OSError:  # Other sites have copies, and the pool must not wait for this one.
        return None
    if (digest := await asyncio.to_thread(hash_bytes, weights)) in digests:
        request = Request("PUT", f"{RECOVERY_WEIGHTS_PATH}/{digest}", object, body=weights)
        await pool.connection.run_operation(lambda attempt: attempt.send_request(request))
    return digest
