"""The metadata records of the changes of the readers, and of their newest reads."""

from collections.abc import Iterable

from coframe.node.recovery.entry_content import get_actor
from coframe.protocol.approvals import MemberChange
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.readers import ReaderChange, find_reader_action
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.metadata import MetadataStore

READER_CHANGE_PREFIX = "reader_changes/"  # By round, time and name. They are logged.
READ_TIME_PREFIX = "read_times/"  # By name, in decimal Unix milliseconds.


def build_reader_records(changes: Iterable[MemberChange], round_number: int) -> dict[str, bytes]:
    """Return the records of an administrator's ``changes``, which must commit before the next round opens."""
    records, time_ms = {}, get_unix_time_ms()
    for previous, member in changes:
        if (found := find_reader_action(previous, member)) is not None:
            action, role = found
            change = ReaderChange(member.name, role, action, round_number, time_ms, get_actor())
            records[f"{READER_CHANGE_PREFIX}{round_number:016d}-{time_ms:016d}-{member.name}"] = encode_message(change)
    return records


async def list_reader_changes(metadata: MetadataStore) -> tuple[ReaderChange, ...]:
    values = await metadata.get_prefix(READER_CHANGE_PREFIX)
    return tuple(decode_message(value, ReaderChange) for value in values.values())


async def list_read_times(metadata: MetadataStore) -> dict[str, int]:
    values = await metadata.get_prefix(READ_TIME_PREFIX)
    return {key.removeprefix(READ_TIME_PREFIX): int(value) for key, value in values.items()}
