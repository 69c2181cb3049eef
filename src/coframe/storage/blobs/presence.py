"""The one lookup that decides whether the pool has a blob. An error or a timeout never proves that it is absent."""

from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.blobs.fetching import AbsentFromMajorityError, LostPiecesError
from coframe.storage.blobs.store import BlobStore


def is_proof_of_absence(error: RefusalError, is_majority_sufficient: bool = False) -> bool:
    """Return whether every node and the archive have answered a failed read, and cannot rebuild the blob.

    ``is_majority_sufficient`` is for a blob that the nodes may never have received, as after a restore. A majority
    without any piece then proves its absence, so that a node that is down does not block the recovery.
    """
    is_absent = error.reason is Reason.NOT_FOUND or isinstance(error, LostPiecesError)
    return is_absent or (is_majority_sufficient and isinstance(error, AbsentFromMajorityError))


async def find_blob(blobs: BlobStore, blob: BlobRef, is_majority_sufficient: bool = False) -> memoryview | None:
    """Return the verified content if ``blob`` is present, and None if it is absent.

    Raises ``RefusalError`` if that is unknown, so that no caller can take it for either answer.
    """
    try:
        return await blobs.get(blob)
    except RefusalError as error:
        if not is_proof_of_absence(error, is_majority_sufficient):
            raise
        return None


async def has_blob(blobs: BlobStore, blob: BlobRef, is_majority_sufficient: bool = False) -> bool:
    """Raises ``RefusalError`` if the answer is unknown."""
    return await find_blob(blobs, blob, is_majority_sufficient) is not None
