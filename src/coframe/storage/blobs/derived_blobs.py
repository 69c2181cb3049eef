"""Blobs that need no copy, because they can be computed from other blobs."""

from typing import NamedTuple, Protocol

from coframe.protocol.blobs import BlobRef


class Derivation(NamedTuple):
    blob: BlobRef
    sources: list[BlobRef]  # The reports of their rounds name all of them, and none of them is derived.


class BlobRebuilder(Protocol):
    """Its methods raise ``RefusalError`` if they cannot tell."""

    async def find_derivation(self, round_number: int) -> Derivation | None:
        """Return the derived blob of an ended round, if it has one."""

    async def rebuild_blob(self, blob: BlobRef) -> memoryview | None:
        """Return the verified content, or None if ``blob`` is not derived."""
