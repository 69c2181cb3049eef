"""The records with which a new metadata store starts. The supervisor loads them before any worker uses it."""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Literal

from coframe.protocol.encoding import Message
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata import MetadataStore

MAX_BATCH_RECORD_COUNT = 1000
MAX_BATCH_BYTES = 1 << 20


class InitialRecords(Message, frozen=True):
    records: dict[str, str]  # The values are UTF-8.
    final_key: str  # Written last; the store is complete once it has this key.
    version: Literal[1] = 1


def split_batches(records: Mapping[str, bytes], final_key: str) -> Iterator[dict[str, bytes]]:
    batch: dict[str, bytes] = {}
    byte_count = 0
    for key in sorted(records, key=lambda key: key == final_key):
        if len(batch) == MAX_BATCH_RECORD_COUNT or (batch and byte_count + len(records[key]) > MAX_BATCH_BYTES):
            yield batch
            batch, byte_count = {}, 0
        batch[key] = records[key]
        byte_count += len(records[key])
    yield batch


async def import_records(store: MetadataStore, records: Mapping[str, bytes], final_key: str) -> None:
    """Return once the store has ``final_key``, which is written last. Any number of nodes may call this."""
    for batch in split_batches(records, final_key):
        while True:
            with suppress(UnavailableError):
                if not await store.transact({final_key: None}, batch):
                    return
                break
