"""The record that stops openings while a single node has metadata that it cannot rebuild."""

from collections.abc import Sequence

from coframe.storage.metadata import MetadataStore

DAMAGE_KEY = "damaged_records"  # Their keys, for display.
MAX_LISTED_KEY_COUNT = 5


async def record_damage(store: MetadataStore, keys: Sequence[str]) -> None:
    """An empty ``keys`` lets rounds open again."""
    value = ", ".join(map(ascii, keys[:MAX_LISTED_KEY_COUNT])).encode()
    await store.transact({}, {DAMAGE_KEY: value} if keys else {}, delete_keys=() if keys else [DAMAGE_KEY])


async def describe_damage(store: MetadataStore) -> str | None:
    if (value := await store.get(DAMAGE_KEY)) is None:
        return None
    return (
        f"the metadata records {value.decode()} are damaged and have no second copy; check the disk, and run "
        "`coframe pool restore` with a backup"
    )
