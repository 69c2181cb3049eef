"""Decides who may read a blob. Every download on the public API passes through ``authorize_read``."""

from coframe.node.api.context import ApiContext
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Member, Role


async def authorize_read(context: ApiContext, member: Member, blob: BlobRef) -> None:
    """Raise ``RefusalError`` with ``FORBIDDEN`` unless ``member`` may read ``blob``."""
    state = context.view.state
    # No payload or answer belongs to round 0.
    if blob.round_number == 0 or blob in (state.head.update, state.head.weights):
        return
    if blob.round_number > state.ended_round_number:
        state = await context.view.refresh()
    if state.record is not None and blob == state.record.base_weights:
        return
    # A report holds its round's secret, and may be stored before the transaction that ends the round.
    if blob.round_number > state.ended_round_number:
        message = f"the blobs of round {blob.round_number} are unreadable until it has ended"
        raise RefusalError(Reason.FORBIDDEN, message)
    if member.role != Role.SITE:
        return
    # The caller chooses ``blob.kind``, and the store finds a working copy under any kind, so this is an allowlist.
    ended = await context.records.get_ended_round(state, blob.round_number)
    own_submission = ended.submissions.get(member.name)
    own_blobs = own_submission.list_blobs() if own_submission else []
    if blob in (ended.result.report, *ended.report.list_shared_blobs(), *own_blobs):
        return
    config = await context.records.get_config(ended.report.record.config)
    if not (blob.kind == BlobKind.SUBMISSION and config.has_open_deltas):
        raise RefusalError(
            Reason.FORBIDDEN,
            f"{blob.kind} blob {blob.digest} is not the report, a revision or the submission of {member.name!r} in "
            f"round {blob.round_number}; only administrators and auditors read other sites' payloads and answers",
        )
