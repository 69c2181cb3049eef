"""Neither an unexpected error nor another process's lock stops a member's work."""

import asyncio
from unittest.mock import Mock

from coframe.client import witness as witness_module
from coframe.client.credentials import Credentials
from coframe.client.transport import PoolClient
from coframe.client.trust_store import TRUST_FILE_NAME, TRUST_LOCK_FILE_NAME, TrustStore
from coframe.client.witness import Witness
from coframe.concurrency.retries import RetryPolicy
from coframe.concurrency.tasks import start_task
from coframe.storage.files import lock_file
from tests.release.vectors import IDENTITY, KEY


async def test_witness_continues_after_an_unexpected_error(monkeypatch):
    exchanges = asyncio.Queue()

    async def fail_exchange(*_):
        exchanges.put_nowait(None)
        raise MemoryError

    monkeypatch.setattr(Witness, "_exchange_report", fail_exchange)
    monkeypatch.setattr(witness_module, "ERROR_RETRY_POLICY", RetryPolicy(0.01))
    async with PoolClient(Credentials(IDENTITY, "north", KEY)) as client, Witness(client), asyncio.timeout(30):
        for _ in range(3):
            await exchanges.get()


def test_newer_chain_is_adopted_while_another_process_holds_the_lock(tmp_path):
    store = TrustStore(IDENTITY, tmp_path, lambda: None)
    store.trust_root = previous = Mock()
    with lock_file(tmp_path / TRUST_LOCK_FILE_NAME):
        store.adopt_chain(None)
    assert store.trust_root is previous.adopt_chain.return_value
    assert not (tmp_path / TRUST_FILE_NAME).exists()


async def test_unexpected_error_of_a_task_without_a_waiter_is_reported():
    async def raise_error(error):
        raise error

    contexts, unexpected = [], KeyError("a bug")
    asyncio.get_running_loop().set_exception_handler(lambda _, context: contexts.append(context))
    await asyncio.wait([start_task(raise_error(error)) for error in (TimeoutError(), unexpected)])
    assert [context["exception"] for context in contexts] == [unexpected]
