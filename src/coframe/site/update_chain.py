"""Finds the updates that lead from a site's weights to a later revision's. All functions are pure."""

from collections.abc import Collection

from coframe.protocol.blobs import BlobRef
from coframe.protocol.rounds import Revision, RoundRecord

MAX_UPDATE_COUNT = 32  # A compact update is about a fourteenth of the model, so longer chains are rarely smaller.


def find_update_chain(
    revisions: Collection[Revision], record: RoundRecord | None, held_digest: str | None, target: BlobRef
) -> list[Revision]:
    """Return the revisions whose updates, in order, turn the weights with ``held_digest`` into ``target``.

    The result is empty if ``revisions`` has no such chain, or if several updates would exceed the model's size.
    """
    by_number = {revision.number: revision for revision in revisions}
    base_weights = {number: revision.weights for number, revision in by_number.items()}
    if record is not None:
        base_weights[record.base_revision] = record.base_weights  # Converted, after an upgrade.
    chain: list[Revision] = []
    byte_count = 0
    revision = max((item for item in revisions if item.weights == target), key=lambda item: item.number, default=None)
    while revision is not None and revision.update is not None and revision.base_revision < revision.number:
        base, byte_count = base_weights.get(revision.base_revision), byte_count + revision.update.size
        if base is None or base.size != target.size or (chain and byte_count >= target.size):
            break
        chain.insert(0, revision)
        if base.digest == held_digest:
            return chain
        revision = by_number.get(revision.base_revision)
    return []
