"""Recomputes the head's update from its round's deltas. The next round's momentum and the head's weights need it."""

import asyncio

import structlog

from coframe.formats.loading import ContextLoader
from coframe.node.state.ledger import Ledger
from coframe.protocol.blobs import verify_blob
from coframe.protocol.encoding import Bytes, decode_message
from coframe.protocol.errors import IntegrityError, RefusalError
from coframe.protocol.rounds import Revision, RoundReport, select_accepted
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.fetching import CorruptBlobError
from coframe.storage.blobs.presence import has_blob, is_proof_of_absence

logger = structlog.get_logger()


async def recompute_update(blobs: BlobStore, report: RoundReport) -> Bytes:
    """Return the unverified update of ``report``. The update's hash replaces the audits."""
    loader, accepted = ContextLoader(blobs.get, asyncio.to_thread), select_accepted(report.submissions)
    loader.reads_withheld = False
    context = await loader.load_context(report.get_private_record(), report.secret)
    deltas, terms = context.create_partial_sum(), context.list_fill_terms(accepted, report.get_omitted_sites())
    for commitment in (submission.commitment.message for submission in accepted):
        await asyncio.to_thread(context.evaluate_gates, commitment, await blobs.get(commitment.payload), deltas)
    fills = context.create_partial_sum() if terms else None
    for term in terms:
        assert fills is not None
        await asyncio.to_thread(context.add_fill_term, term, await blobs.get(term.blob), fills)
    capped = [await blobs.get(item.commitment.message.payload) for item in context.list_capped_deltas(accepted)]
    (stripe,) = context.split_stripes(1)
    update, _ = await asyncio.to_thread(context.combine_stripe, stripe, [deltas], accepted, capped, fills)
    for _ in range(report.metrics.halving_count if report.metrics else 0):
        update = await asyncio.to_thread(context.rules.update_codec.halve_update, update, len(context.base_weights))
    return update


async def restore_head_update(blobs: BlobStore, ledger: Ledger, head: Revision) -> None:
    """Do nothing if an input is proven lost too. Raises ``RefusalError`` while that is unknown."""
    if head.update is None or not (results := await ledger.list_results(head.round_number, 1)) or results[0].skip:
        return
    if await has_blob(blobs, head.update, is_majority_sufficient=True):
        return
    try:
        update = await recompute_update(blobs, decode_message(await blobs.get(results[0].report), RoundReport))
        await asyncio.to_thread(verify_blob, head.update, update)
    except (IntegrityError, RefusalError) as error:
        if not isinstance(error, IntegrityError | CorruptBlobError) and not is_proof_of_absence(error, True):
            raise
        logger.warning("update_lost", revision=head.number, cause=str(error))
        return
    await blobs.put(head.update, update)
    logger.warning("update_recomputed", revision=head.number)
