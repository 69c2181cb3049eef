import asyncio

import pytest

from coframe.node.etcd.log_padding import IDLE_TIMEOUT_S, MIN_DATABASE_BYTES, TARGET_ENTRY_COUNT, pad_log
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata.gateway import OPERATION_TIMEOUT_S, EtcdGateway
from tests.node.test_catch_up import run_with_virtual_time


class InterruptedGateway(EtcdGateway):
    """Once the log has ``outage_index`` entries, the requests of the next ``outage_s`` fail after ``error_delay_s``."""

    def __init__(self, outage_index, outage_s, error_delay_s, latency_s=0.01):
        self.entry_count, self._latency_s = 0, latency_s
        self._outage_index, self._outage_s, self._error_delay_s = outage_index, outage_s, error_delay_s
        self._outage_ends_at = None

    async def call_once(self, method, request, timeout_s=OPERATION_TIMEOUT_S):
        await asyncio.sleep(self._latency_s)
        now = asyncio.get_running_loop().time()
        if self._outage_ends_at is None and self.entry_count >= self._outage_index:
            self._outage_ends_at = now + self._outage_s
        if self._outage_ends_at is not None and now < self._outage_ends_at:
            await asyncio.sleep(self._error_delay_s)
            raise UnavailableError("etcdserver: no leader")
        self.entry_count += method == "kv/txn"
        return {"dbSize": MIN_DATABASE_BYTES, "raftIndex": self.entry_count}


@pytest.mark.parametrize("outage_index", [0, TARGET_ENTRY_COUNT // 2])
@pytest.mark.parametrize("error_delay_s", [0, OPERATION_TIMEOUT_S], ids=["refused", "dropped"])
def test_padding_continues_after_an_election(outage_index, error_delay_s):
    gateway = InterruptedGateway(outage_index, 1, error_delay_s)
    run_with_virtual_time(pad_log(gateway))
    assert gateway.entry_count == TARGET_ENTRY_COUNT


@pytest.mark.parametrize("error_delay_s", [0, OPERATION_TIMEOUT_S], ids=["refused", "dropped"])
def test_lasting_outage_ends_the_padding_without_an_error(error_delay_s):
    gateway = InterruptedGateway(100, IDLE_TIMEOUT_S + 1, error_delay_s)
    run_with_virtual_time(pad_log(gateway))
    assert gateway.entry_count == 100


def test_slow_member_gets_every_entry_once():
    gateway = InterruptedGateway(0, 0, 0, latency_s=2)
    run_with_virtual_time(pad_log(gateway))
    assert gateway.entry_count == TARGET_ENTRY_COUNT
