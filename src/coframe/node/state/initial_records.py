"""The records with which a founded or restored pool's first metadata store starts."""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Literal

from coframe.node.node_directory import NodeDirectory
from coframe.protocol.encoding import Message, encode_message
from coframe.protocol.errors import UnavailableError
from coframe.storage.files import (
    PRIVATE_DIRECTORY_MODE,
    PRIVATE_FILE_MODE,
    create_directory,
    read_message_file,
    write_file_atomically,
)
from coframe.storage.metadata import MetadataStore

MAX_BATCH_RECORD_COUNT = 1000
MAX_BATCH_BYTES = 1 << 20


class InitialRecords(Message, frozen=True):
    records: dict[str, str]  # The values are UTF-8.
    final_key: str = ""  # Unused; releases before 0.5.0 wrote it.
    version: Literal[1] = 1


def write_initial_records(directory: NodeDirectory, initial: InitialRecords) -> None:
    create_directory(directory.data_directory, PRIVATE_DIRECTORY_MODE)
    write_file_atomically(directory.initial_records_path, encode_message(initial), PRIVATE_FILE_MODE)


def read_initial_records(directory: NodeDirectory) -> dict[str, bytes]:
    records = read_message_file(directory.initial_records_path, InitialRecords).records
    return {key: value.encode() for key, value in records.items()}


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
