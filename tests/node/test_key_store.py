"""A node's key files, when a write fails."""

import asyncio
import errno
from pathlib import Path

from coframe.admin.pool_directory import create_pool
from coframe.admin.root_key import RootKeyFile
from coframe.node.keys import key_store
from coframe.node.keys.key_files import read_trust_chain
from coframe.node.node_directory import NodeDirectory
from coframe.protocol.key_changes import KeySetChange, build_next_chain
from coframe.storage.metadata.sqlite import SqliteStore, create_database
from tests.support.definitions import create_short_definition


async def test_key_files_are_written_once_a_full_disk_has_space(tmp_path: Path, monkeypatch):
    create_pool(tmp_path / "pool", create_short_definition(1), 1)
    directory, root_key = NodeDirectory(tmp_path / "pool/node-0"), RootKeyFile(tmp_path / "pool/admin/root-key.json")
    chain = build_next_chain(root_key.record.chain, root_key.get_first_keys(), KeySetChange())
    save_trust_chain, attempt_count, is_written = key_store.save_trust_chain, 0, asyncio.Event()
    loop = asyncio.get_running_loop()

    def save_after_failures(directory, saved):
        nonlocal attempt_count
        if saved == chain and (attempt_count := attempt_count + 1) <= 10:  # More than the change itself causes.
            raise OSError(errno.ENOSPC, "No space left on device")
        save_trust_chain(directory, saved)
        if saved == chain:
            loop.call_soon_threadsafe(is_written.set)

    monkeypatch.setattr(key_store, "save_trust_chain", save_after_failures)
    monkeypatch.setattr(key_store, "RETRY_DELAY_S", 0.01)
    create_database(tmp_path / "metadata.sqlite")
    metadata = SqliteStore(tmp_path / "metadata.sqlite")
    try:
        async with key_store.open_key_store(directory, 0, metadata) as store, asyncio.timeout(20):
            await store.adopt_chain(chain, is_confirmed=False)
            await is_written.wait()
    finally:
        await metadata.close()
    assert read_trust_chain(directory) == chain
