"""Recomputes the head's update from its round's deltas. The next round's momentum and the head's weights need it."""

import structlog

from coframe.node.state.ledger import Ledger
from coframe.protocol.encoding import decode_message
from coframe.protocol.errors import IntegrityError, RefusalError
from coframe.protocol.rounds import Revision, RoundReport
from coframe.replay.recomputation import Recomputer
from coframe.replay.round_replay import recompute_published_update
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.fetching import CorruptBlobError
from coframe.storage.blobs.presence import has_blob, is_proof_of_absence

logger = structlog.get_logger()


async def restore_head_update(blobs: BlobStore, ledger: Ledger, head: Revision) -> None:
    """Do nothing if an input is proven lost too. Raises ``RefusalError`` while that is unknown."""
    if head.update is None or not (results := await ledger.list_results(head.round_number, 1)) or results[0].skip:
        return
    if await has_blob(blobs, head.update, is_majority_sufficient=True):
        return
    try:
        report = decode_message(await blobs.get(results[0].report), RoundReport)
        with Recomputer(blobs.get) as recomputer:
            update = await recompute_published_update(recomputer, report)
    except (IntegrityError, RefusalError) as error:
        if not isinstance(error, IntegrityError | CorruptBlobError) and not is_proof_of_absence(error, True):
            raise
        logger.warning("update_lost", revision=head.number, cause=str(error))
        return
    await blobs.put(head.update, update)
    logger.warning("update_recomputed", revision=head.number)
