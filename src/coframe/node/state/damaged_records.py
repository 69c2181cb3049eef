"""The record that stops openings while a single node has metadata that it cannot rebuild."""

from collections.abc import Sequence

from coframe.storage.metadata import MetadataStore

DAMAGE_KEY = "damaged_records"  # Their keys, for display.
MAX_LISTED_KEY_COUNT = 5


async def record_damage(store: MetadataStore, keys: Sequence[str]) -> None:
    """An empty ``keys`` lets rounds open again."""
    value = ", ".join(map(ascii, keys[:MAX_LISTED_KEY_COUNT])).encode()
    await store.transact({}, {DAMAGE_KEY: value} if keys else {}, delete_keys=() if keys else [DAMAGE_KEY])


async def describe_damage(store: MetadataStore, hides_sites: bool = False) -> str | None:
    """``hides_sites`` omits the keys, since those of members and slots contain the names of sites."""
    if (value := await store.get(DAMAGE_KEY)) is None:
        return None
    subject = "some metadata records" if hides_sites else f"the metadata records {value.decode()}"
    return (
        f"{subject} are damaged and have no second copy; check the disk, and run `coframe pool restore` with a backup"
    )
