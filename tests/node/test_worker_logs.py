import asyncio
import json
import signal
import subprocess
import sys

from coframe.storage.metadata.sqlite import SqliteStore


def test_error_that_a_library_logs_is_a_json_line():
    program = (
        "import logging; from coframe.node.workers.worker import configure_process; configure_process('info'); "
        "logging.getLogger('aiohttp.server').error('Error handling %s', 'request', exc_info=OSError('reset'))"
    )
    [line] = subprocess.run([sys.executable, "-c", program], capture_output=True, check=True).stderr.splitlines()
    event = json.loads(line)
    assert (event["level"], event["message"], event["exception"]) == (
        "error",
        "Error handling request",
        "OSError: reset",
    )


TRUNCATION_PROGRAM = """
import asyncio, faulthandler, os, pathlib, resource, sys
from coframe.node.workers.worker import configure_process
from coframe.storage.metadata.sqlite import SqliteStore, create_database

async def read_after_truncation(path):
    create_database(path)
    store = SqliteStore(path)
    await store.transact({}, {"key": b"value"})
    os.truncate(f"{path}-shm", 0)
    await store.get("key")

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
faulthandler.disable()  # The environment may set PYTHONFAULTHANDLER.
configure_process("info")
asyncio.run(read_after_truncation(pathlib.Path(sys.argv[1])))
"""


async def test_sigbus_from_a_truncated_wal_index_is_logged_and_loses_no_commit(tmp_path):
    path = tmp_path / "metadata.sqlite"
    command = [sys.executable, "-c", TRUNCATION_PROGRAM, path]
    process = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    assert process.returncode == -signal.SIGBUS
    assert "Fatal Python error: Bus error" in process.stderr
    assert "storage/metadata/sqlite.py" in process.stderr
    store = SqliteStore(path)
    try:
        await store.check_database()
        assert await store.get("key") == b"value"
    finally:
        await store.close()
