"""Decides who may read a blob. Every download on the public API passes through ``authorize_read``.

The caller chooses the kind and the round of a reference, and the store finds a working copy under any kind. So a site
reads only what an allowlist names, and gets the same refusal for a restricted blob as for one that does not exist.
"""

import asyncio
from contextlib import suppress

from coframe.aggregation.assets import decode_assets
from coframe.node.api.context import ApiContext
from coframe.node.recovery.round_ends import wait_for_final_end
from coframe.node.state.ledger import RoundState
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.encoding import Bytes, decode_message
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.protocol.members import Member, Role
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Commitment
from coframe.protocol.signatures import Signed, verify_message

MAX_CONFIG_SIZE = 1 << 16


async def authorize_read(context: ApiContext, member: Member, blob: BlobRef) -> None:
    """Raise ``RefusalError`` with ``FORBIDDEN`` unless ``member`` may read ``blob``. Record a read of a delta."""
    if member.role == Role.VIEWER:
        raise RefusalError(Reason.FORBIDDEN, f"{member.name!r} is a viewer, which reads no blob")
    # During a recovery the caller may be a former member. `pool revoke` and `pool pause` read the configuration.
    if not context.ledger.log.state.is_serving:
        if (blob.kind, blob.round_number) == (BlobKind.RECORD, 0) and await _is_public_pool_blob(context, blob):
            return
        await context.ledger.log.require_serving()
    state = context.view.state
    if blob in (state.head.update, state.head.weights):
        return
    if blob.round_number > state.ended_round_number:
        state = await context.view.refresh()
    if state.record is not None and blob == state.record.base_weights:
        return
    # A report holds its round's secret, and may be stored before the transaction that ends the round.
    if blob.round_number > state.ended_round_number:
        message = f"the blobs of round {blob.round_number} are unreadable until it has ended"
        raise RefusalError(Reason.FORBIDDEN, message)
    # A node with stalled metadata still reaches the other nodes' blobs, and may have missed a revocation.
    if member.is_reader and (await context.membership.fetch_current_member(member)).is_reader:
        if blob.round_number > 0 and member.role is Role.AUDITOR:
            await _authorize_report(context, state, member, blob)
        if blob.round_number > 0 and await _may_be_submitted(context, state, blob):
            await context.delta_reads.require_accepted_reader(state, member, blob.round_number)
            await context.delta_reads.record_read(member, blob.round_number)
        return
    if blob.round_number == 0:
        is_readable = await _is_public_pool_blob(context, blob)
    else:
        is_readable = await _is_readable_round_blob(context, state, member, blob)
    if not is_readable:
        raise RefusalError(
            Reason.FORBIDDEN,
            f"{blob.kind} blob {blob.digest} of round {blob.round_number} is not a configuration, public assets, a "
            f"revision or a submission of {member.name!r}; only administrators and auditors read reports, rosters and "
            "other sites' submissions",
        )


async def authorize_secret(context: ApiContext, round_number: int) -> None:
    """If a rollback reopened the round, a site with its secret could search for a forgery that passes the audit."""
    is_final = round_number <= (await context.ledger.find_final_head(context.view.state)).round_number
    if not (is_final or await wait_for_final_end(context.ledger.log, context.runtime.keys, round_number)):
        message = f"the secret of round {round_number} is withheld until enough sites have stored the pool log"
        raise RefusalError(Reason.SECRET_WITHHELD, message)


async def _authorize_report(context: ApiContext, state: RoundState, member: Member, blob: BlobRef) -> None:
    is_report = blob.digest == (await context.ledger.get_result(blob.round_number)).report.digest
    if is_report and blob.round_number < await context.delta_reads.fetch_first_report_round(member):
        ended = await context.records.get_ended_round(state, blob.round_number)
        await context.delta_reads.require_readable_report(member, ended.report)


async def _may_be_submitted(context: ApiContext, state: RoundState, blob: BlobRef) -> bool:
    """Return False only for the report, weights or update of the blob's round."""
    if blob.kind is BlobKind.SUBMISSION:
        return True
    if blob == (await context.ledger.get_result(blob.round_number)).report:
        return False
    try:
        return blob not in (await context.records.get_ended_round(state, blob.round_number)).report.list_weight_blobs()
    except RefusalError as error:
        if error.reason != Reason.NOT_FOUND:
            raise
        return True


async def _is_senders_key(context: ApiContext, member: Member, commitment: Signed[Commitment]) -> bool:
    """Return False if an administrator may have given the site's name to another party since ``commitment``."""
    with suppress(RefusalError):
        verify_message(commitment, member.public_key or "")
        return True
    return await context.ledger.get_key_withdrawal_round(member.name) < commitment.message.round_number


async def _is_readable_round_blob(context: ApiContext, state: RoundState, member: Member, blob: BlobRef) -> bool:
    ended = await context.records.get_ended_round(state, blob.round_number)
    if blob in ended.report.list_weight_blobs():
        return True
    if ended.result.skip and ended.result.skip.reason is Reason.ROUND_LOST:  # Its placeholder report names no update.
        revision = await context.records.get_revision(state, ended.result.head_revision)
        if blob in (revision.update, revision.weights):
            return True
    await context.membership.fetch_current_member(member)
    own_submission = ended.submissions.get(member.name)
    if own_submission is not None and blob in own_submission.list_blobs():
        commitment = own_submission.commitment
        return not commitment.message.has_reader_list or await _is_senders_key(context, member, commitment)
    config = await context.records.get_config(ended.report.record.config)
    if not config.has_open_deltas:
        return False
    if blob not in ended.submitted_blobs:
        await authorize_secret(context, blob.round_number)
        return blob == ended.result.report and ended.open_report is ended.report
    await context.delta_reads.record_read(member, blob.round_number)
    return True


async def _is_public_pool_blob(context: ApiContext, blob: BlobRef) -> bool:
    """Decide on a blob that belongs to no round."""
    if blob in context.public_blobs:
        return True
    state = context.view.state
    config_blob = state.head.config if state.record is None else state.record.config
    try:
        if blob in (config_blob, (await context.records.get_config(config_blob)).assets):
            return True
    except RefusalError as error:
        if error.reason != Reason.NOT_FOUND:  # A restore can lose the newest round's configuration.
            raise
    if blob == (await context.ledger.get_revision(0)).weights or await _has_public_content(context, blob):
        context.public_blobs.add(blob)
        return True
    return False


async def _has_public_content(context: ApiContext, blob: BlobRef) -> bool:
    """Every configuration and all assets are public. Only the reports list those of past rounds, so this decodes."""
    if blob.kind != BlobKind.RECORD or blob in context.private_blobs:
        return False

    async def check_content() -> bool:
        is_public = await asyncio.to_thread(_is_config_or_assets, await context.runtime.blobs.get(blob))
        # A site can evict ``content_checks`` with references to no blob, but it cannot add to these sets.
        (context.public_blobs if is_public else context.private_blobs).add(blob)
        return is_public

    try:
        return await context.content_checks.get_result(blob, check_content)
    except RefusalError as error:
        if error.reason != Reason.NOT_FOUND:
            raise
        return False


def _is_config_or_assets(content: Bytes) -> bool:
    with suppress(RefusalError, IntegrityError):
        if len(content) <= MAX_CONFIG_SIZE:
            decode_message(content, PoolConfig)
            return True
    with suppress(IntegrityError):
        decode_assets(content)
        return True
    return False
