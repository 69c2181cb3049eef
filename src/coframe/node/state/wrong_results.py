"""The newest result of each node that two other regions have outvoted. It only steers work and raises alerts."""

from collections.abc import AsyncIterator, Iterable

from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.wrong_results import WrongResult
from coframe.storage.metadata import MetadataStore

WRONG_RESULT_PREFIX = "wrong_results/"  # By node index.


def _decode_results(values: Iterable[bytes | None]) -> list[WrongResult]:
    return [decode_message(value, WrongResult) for value in values if value is not None]


async def record_wrong_result(metadata: MetadataStore, result: WrongResult) -> None:
    """Store ``result``, unless its node has a record of the same round or a later one."""
    key = f"{WRONG_RESULT_PREFIX}{result.node_index}"
    while True:
        stored = await metadata.get(key)
        if any(item.round_number >= result.round_number for item in _decode_results([stored])):
            return
        if await metadata.transact({key: stored}, {key: encode_message(result)}):
            return


async def list_wrong_results(metadata: MetadataStore) -> list[WrongResult]:
    return _decode_results((await metadata.get_prefix(WRONG_RESULT_PREFIX)).values())


async def watch_wrong_results(metadata: MetadataStore) -> AsyncIterator[list[WrongResult]]:
    async for _, values in metadata.watch(WRONG_RESULT_PREFIX):
        yield _decode_results(values.values())
