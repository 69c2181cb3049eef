"""A node whose etcd member stalls, as in an fsync on a saturated disk, against a node that is cut off."""

import asyncio
import os
import time
from contextvars import Context
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace

from coframe.client.attempt import MAX_IDLE_S
from coframe.client.credentials import Credentials
from coframe.client.node_monitor import NodeMonitor
from coframe.client.transport import ClientOptions, PoolClient
from coframe.node.state import round_view
from coframe.node.state.round_view import CONTACT_TIMEOUT_S, RoundView
from coframe.storage.metadata import MAX_STALL_S
from coframe.storage.metadata.gateway import OPERATION_TIMEOUT_S
from tests.support.submissions import PAYLOAD_SIZE, build_commitment, start_api_pool


def find_etcd_process(cluster, node_index):
    return next(
        child for child in psutil.Process(cluster.get_process_id(node_index)).children() if child.name() == "etcd"
    )


@pytest.mark.parametrize("idle_timeout_s", [MAX_IDLE_S, OPERATION_TIMEOUT_S], ids=["default", "shorter than the stall"])
async def test_upload_sends_no_byte_twice_while_etcd_stalls(tmp_path, idle_timeout_s):
    """The site knows one node, since it would rightly leave one that CPU load has slowed.

    ``tests/deterministic/test_stalled_metadata.py`` shows that a site that knows all nodes stays too.
    """
    async with start_api_pool(tmp_path, node_count=3) as pool:
        (site,) = await pool.enroll_members("site")
        payload, exchanges, stalls = os.urandom(PAYLOAD_SIZE), [], []
        commitment = build_commitment(site, await pool.open_round(), payload)
        node_index, identity = site.connection.node_index, site.credentials.identity
        etcd = find_etcd_process(pool.cluster, node_index)
        identity = replace(identity, node_urls=(identity.node_urls[node_index],))
        credentials = Credentials(identity, "site", site.credentials.key)
        async with PoolClient(credentials, ClientOptions(observer=exchanges.append)) as client:
            client.connection.idle_timeout_s = idle_timeout_s
            await client.update_trust_root()  # The receipt would otherwise make the client fetch the trust chain.

            async def wait_for_readiness():
                await asyncio.sleep(OPERATION_TIMEOUT_S)  # By then only the pings keep the node ready.
                while not await client.connection.monitor._send_probe(0):
                    await asyncio.sleep(0.1)

            async def end_stall():
                try:
                    async with asyncio.timeout(MAX_STALL_S):
                        await asyncio.gather(
                            wait_for_readiness(), asyncio.sleep(OPERATION_TIMEOUT_S + CONTACT_TIMEOUT_S)
                        )
                finally:
                    etcd.resume()

            async def stall_etcd(_offset):
                if not stalls:
                    exchanges.clear()
                    etcd.suspend()
                    # With this request's transport_observer, the watchdog would count probe replies as interim replies.
                    stalls.append(asyncio.create_task(end_stall(), context=Context()))

            status = await client.submit_payload(commitment, payload, stall_etcd)
            await stalls[0]
    assert status.receipt is not None
    assert [(item.method, item.error, item.sent_bytes) for item in exchanges] == [("PUT", None, PAYLOAD_SIZE)]


async def test_node_without_a_majority_is_not_treated_as_slow(tmp_path):
    async with start_api_pool(tmp_path, node_count=3) as pool:
        monitor = NodeMonitor(pool.administrator.credentials.identity)
        find_etcd_process(pool.cluster, 0).suspend()
        pool.cluster.pause_node(1)
        pool.cluster.pause_node(2)
        deadline = time.monotonic() + MAX_STALL_S / 2
        try:
            while await monitor._send_probe(0):
                assert time.monotonic() < deadline
                await asyncio.sleep(0.1)
        finally:
            await monitor.close()


@pytest.mark.parametrize("iteration_count", range(8))
async def test_probes_continue_if_a_ping_and_the_read_end_together(monkeypatch, iteration_count):
    monkeypatch.setattr(round_view, "PROBE_INTERVAL_S", 0)
    monkeypatch.setattr(round_view, "PING_INTERVAL_S", 0)
    state, reads, is_pinged = SimpleNamespace(position=0), asyncio.Queue(), asyncio.Event()

    async def get_state():
        reads.put_nowait(None)
        await is_pinged.wait()
        is_pinged.clear()
        return state

    async def ping_majority():
        is_pinged.set()
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        return True

    probes = asyncio.create_task(RoundView(SimpleNamespace(get_state=get_state), state)._probe_store(ping_majority))
    try:
        async with asyncio.timeout(CONTACT_TIMEOUT_S):
            for _ in range(3):
                await reads.get()
    finally:
        probes.cancel()


@pytest.mark.parametrize("stops_core_worker", [False, True])
async def test_site_gets_back_the_time_that_a_stalled_follower_cost_it(tmp_path, stops_core_worker):
    deadline_s, stall_s = 10, 14
    async with start_api_pool(tmp_path, node_count=3, deadline_ms=1000 * deadline_s) as pool:
        (site,) = await pool.enroll_members("site")
        # Node 0 closes the round. It must notice neither a stall of its own nor an election.
        site.connection.node_index = node_index = 1 if await pool.cluster.find_etcd_leader() == 2 else 2
        payload = os.urandom(PAYLOAD_SIZE)
        commitment = build_commitment(site, await pool.open_round(), payload)
        etcd = find_etcd_process(pool.cluster, node_index)
        etcd.suspend()
        asyncio.get_running_loop().call_later(stall_s, etcd.resume)
        if stops_core_worker:
            [core] = [
                child for child in etcd.parent().children() if "coframe.node.workers.core_worker" in child.cmdline()
            ]
            core.suspend()
            asyncio.get_running_loop().call_later(stall_s, core.resume)
        assert (await site.submit_payload(commitment, payload)).receipt is not None
