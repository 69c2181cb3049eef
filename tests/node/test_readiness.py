"""When ``GET /ready`` fails, and its latency in virtual time."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from coframe.client.node_monitor import GRACE_PERIOD_S
from coframe.node.api import routing, transfer_monitor
from coframe.node.api.application import ALARM_CHECK_TIMEOUT_S, create_application
from coframe.node.rounds.progress import Routing
from coframe.protocol.errors import Reason, UnavailableError
from coframe.storage.metadata.etcd import SPACE_ALARM, EtcdStore
from tests.node.test_catch_up import run_with_virtual_time
from tests.support.api_node import start_api_node
from tests.support.waiting import wait_until


def create_readiness_handler(call_etcd):
    context = Mock()
    context.transfers.should_shed_sites = False
    context.runtime.metadata = EtcdStore(Mock(call_once=call_etcd))
    routes = create_application(context, Mock(), ()).router.routes()
    return next(route.handler for route in routes if route.resource.canonical == "/ready")


def test_node_with_a_stalled_etcd_answers_within_the_grace_period_of_a_site():
    async def call_stalled_etcd(method, request, timeout_s):
        await asyncio.sleep(timeout_s)
        raise UnavailableError(f"etcd call {method} timed out")

    async def probe_node():
        async with asyncio.timeout(GRACE_PERIOD_S):
            assert (await create_readiness_handler(call_stalled_etcd)(Mock())).status == 200

    run_with_virtual_time(probe_node())


def test_alarm_that_arrives_after_the_reply_is_reported_to_the_next_probe():
    async def call_slow_etcd(method, request, timeout_s):
        await asyncio.sleep(1.5 * ALARM_CHECK_TIMEOUT_S)
        return {"dbSize": 1, "errors": [f"alarm:{SPACE_ALARM}"]}

    async def probe_node():
        handle_readiness = create_readiness_handler(call_slow_etcd)
        await handle_readiness(Mock())
        with pytest.raises(UnavailableError, match="quota"):
            await handle_readiness(Mock())

    run_with_virtual_time(probe_node())


async def test_node_without_a_certified_key_is_not_ready(tmp_path, monkeypatch):
    async with start_api_node(tmp_path / "pool") as node:
        assert (await node.client.get("/ready")).status == 200
        # The key follower assigns the attribute whenever it reads the keys.
        no_signer = property(lambda _: None, lambda *_: None)
        monkeypatch.setattr(type(node.context.runtime.keys), "_signer", no_signer, raising=False)
        await node.context.runtime.key_store.refresh_keys()
        status, refusal = await node.send_request(node.administrator_key, "GET", "/ready")
        assert (status, refusal.reason) == (503, Reason.NODE_BUSY) and "not certified" in refusal.message


@pytest.mark.parametrize(
    ("reply", "expected_status"),
    [(Routing(), 503), (Routing((0,), health=Mock()), 503), (Routing(health=Mock()), 200)],
    ids=["silent core worker", "excluded", "needed"],
)
async def test_node_with_a_hung_volume_is_ready_only_if_it_is_needed(tmp_path, monkeypatch, reply, expected_status):
    monkeypatch.setattr(routing, "fetch_routing", fetch_routing := AsyncMock(return_value=reply))
    monkeypatch.setattr(routing, "has_distant_regions", lambda _: False)
    monkeypatch.setattr(transfer_monitor._HangDetector, "detect_hang", detect_hang := Mock(return_value=True))
    router = routing.Router(None, Mock(node_count=3, node_index=0, api_worker_count=1), Mock(), Mock())

    async def have_both_run():
        return fetch_routing.await_count > 1 and detect_hang.call_count > 2

    async with start_api_node(tmp_path / "pool") as node, asyncio.TaskGroup() as group:
        transfers = node.context.transfers
        transfers._is_avoided, transfers._sender = lambda: router.is_avoided, Mock()
        tasks = [group.create_task(item) for item in (router.run(), transfers.run(node.context.view, lambda: 0))]
        await wait_until(have_both_run)
        assert (await node.client.get("/ready")).status == expected_status
        for task in tasks:
            task.cancel()
