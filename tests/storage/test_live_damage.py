import pytest

from coframe.protocol.errors import IntegrityError, UnavailableError
from coframe.storage.metadata.sqlite import SqliteStore, create_database

PAGE_SIZE = 4096


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="journal/bug-damaged-database-keeps-node-up.md")
async def test_damage_under_an_open_store_is_no_transient_error(tmp_path):
    create_database(path := tmp_path / "metadata.sqlite")
    store = SqliteStore(path)
    try:
        with path.open("r+b") as file:
            file.seek(PAGE_SIZE)
            file.write(bytes(path.stat().st_size - PAGE_SIZE))
        with pytest.raises(IntegrityError):
            await store.get("key")
    finally:
        await store.close()
