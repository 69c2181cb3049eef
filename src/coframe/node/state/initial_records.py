"""The metadata records of a restored pool, which the supervisor loads before any worker runs."""

from contextlib import suppress
from typing import Literal

from coframe.protocol.encoding import Message
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata import MetadataStore

BATCH_SIZE = 1000


class InitialRecords(Message, frozen=True):
    records: dict[str, str]  # The values are UTF-8.
    final_key: str  # Written last; the store is complete once it has this key.
    version: Literal[1] = 1


async def import_records(store: MetadataStore, initial: InitialRecords) -> None:
    """Return once the store is complete. Any number of nodes may call this at once, or again later."""
    keys = sorted(initial.records, key=lambda key: key == initial.final_key)
    while True:
        with suppress(UnavailableError):
            for start in range(0, len(keys), BATCH_SIZE):
                puts = {key: initial.records[key].encode() for key in keys[start : start + BATCH_SIZE]}
                if not await store.transact({initial.final_key: None}, puts):
                    break
            return
