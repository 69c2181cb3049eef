"""The latency of ``GET /ready``, in virtual time."""

import asyncio
from unittest.mock import Mock

import pytest

from coframe.client.node_monitor import GRACE_PERIOD_S
from coframe.node.api.application import ALARM_CHECK_TIMEOUT_S, create_application
from coframe.protocol.errors import UnavailableError
from coframe.storage.metadata.etcd import SPACE_ALARM, EtcdStore
from tests.node.test_catch_up import run_with_virtual_time


def create_readiness_handler(call_etcd):
    context = Mock()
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
