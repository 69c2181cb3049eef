"""Which of the nodes' addresses the sites know. A site that knows no running node cannot learn another."""

from collections.abc import Sequence

from coframe.protocol.encoding import decode_message, encode_message
from coframe.storage.metadata import MetadataStore

KNOWN_ADDRESSES_PREFIX = "known_addresses/"  # A site's name to the URLs that it last confirmed.


async def record_known_urls(metadata: MetadataStore, name: str, urls: Sequence[str]) -> None:
    key, value = KNOWN_ADDRESSES_PREFIX + name, encode_message(urls)
    if (stored := await metadata.get(key)) != value:
        await metadata.transact({key: stored}, {key: value})


async def read_known_urls(metadata: MetadataStore) -> dict[str, list[str]]:
    values = await metadata.get_prefix(KNOWN_ADDRESSES_PREFIX)
    return {key.removeprefix(KNOWN_ADDRESSES_PREFIX): decode_message(value, list[str]) for key, value in values.items()}
