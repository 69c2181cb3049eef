"""What a returning node costs the publication of a healthy region."""

import asyncio
from contextlib import nullcontext, suppress
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from coframe.node.rounds.accumulator import Accumulator
from coframe.node.rounds.reducer import Plan, Reducer
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import UnavailableError
from tests.known_issues.preconditions import check_precondition
from tests.node.test_catch_up import run_with_virtual_time


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="returning-node-delays-publication: any subset is a plan")
async def test_healthy_region_keeps_its_plan_if_a_returning_node_knows_only_one_of_its_nodes():
    checkers = Mock(get_region=lambda index: "aabbc"[index], regions={"b": (2, 3), "c": (4,)})
    reducer, node_indices = SimpleNamespace(_checkers=checkers, _node_index=3), (2, 3)
    request = Mock(read=AsyncMock(return_value=encode_message(Plan(1, (3,), 1))))
    with suppress(UnavailableError):
        node_indices = (await Reducer.read_plan(reducer, request)).node_indices
    assert node_indices == (2, 3)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="returning-node-delays-publication: it holds the lock")
def test_export_that_waits_for_a_hung_peer_does_not_block_the_publication():
    async def complete_during_export():
        accumulator = AsyncMock(
            _lock=asyncio.Lock(), _pause_additions=nullcontext, _contributions={}, on_share_changed=Mock()
        )
        export = asyncio.create_task(Accumulator.export_share(accumulator, (), [asyncio.Future()], Mock()))
        await asyncio.sleep(1)
        check_precondition(not export.done(), "the export has ended")
        try:
            async with asyncio.timeout(60):
                await Accumulator.complete_sum(accumulator, ())
        finally:
            export.cancel()

    run_with_virtual_time(complete_during_export())
