"""Which revisions' weights are kept for ever, and from which blobs the others are rebuilt. All functions are pure.

A *snapshot* is a revision whose weights are kept. Any other revision's weights are its base revision's plus its update.
"""

from collections.abc import Container, Mapping, Sequence

from coframe.protocol.blobs import BlobRef
from coframe.protocol.rounds import Revision

SNAPSHOT_INTERVAL = 32  # See journal/snapshots.md.
FIRST_REBUILT_VERSION = 5  # What an earlier release stored stays as it is.


def get_interval_start(revision_number: int) -> int:
    """Return the lowest revision number that ``list_update_chain`` reads for ``revision_number``."""
    return revision_number - revision_number % SNAPSHOT_INTERVAL


def is_snapshot(revision: Revision, base_weights: BlobRef) -> bool:
    """``base_weights`` are those of the base revision, which have another size after a change of the model.

    A revert across the start of an interval gives a snapshot too, so a chain has fewer updates than the interval.
    """
    return (
        revision.update is None
        or revision.version < FIRST_REBUILT_VERSION
        or not get_interval_start(revision.number) <= revision.base_revision < revision.number
        or revision.weights.size != base_weights.size
    )


def will_be_snapshot(number: int, round_number: int, base_revision: int, base_weights: BlobRef) -> bool:
    """Decide for a new revision, from what its round's record has. Converted base weights belong to that round."""
    return base_revision < get_interval_start(number) or base_weights.round_number == round_number


def list_update_chain(revisions: Mapping[int, Revision], revision: Revision) -> list[Revision]:
    """Return a snapshot, and then each revision whose update leads from it to ``revision``."""
    chain = [revision]
    while (base := revisions.get(chain[0].base_revision)) is not None and not is_snapshot(chain[0], base.weights):
        chain.insert(0, base)
    return chain


def list_source_blobs(chain: Sequence[Revision], lost_rounds: Container[int]) -> list[BlobRef]:
    """Return the blobs that replace the weights of the last revision of ``chain``, or none if those must be kept.

    The report of a round in ``lost_rounds`` names no update, so nothing keeps that blob.
    """
    if len(chain) == 1 or any(revision.round_number in lost_rounds for revision in chain):
        return []
    return [chain[0].weights, *(revision.update for revision in chain[1:] if revision.update is not None)]
