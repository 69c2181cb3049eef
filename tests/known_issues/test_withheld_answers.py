import asyncio
import math
from contextlib import suppress

import pytest

from coframe.node.api import application
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import Reason, RefusalError
from tests.deterministic.evaluation import ANSWER_SIZE
from tests.deterministic.loop import PROCESS, Process
from tests.deterministic.nodes import SimulatedPool
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.sites import create_client
from tests.deterministic.test_node_faults import POLICY, ROUND_TIMEOUT_S, run_round
from tests.deterministic.world import World, poll_until
from tests.known_issues.preconditions import check_precondition

REQUEST_PROCESSING_S = 0.7  # As for request bodies in chunks of one byte.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site gets back the delay that its own requests cause")
def test_site_that_overloads_the_api_workers_has_an_offense_for_its_withheld_answer(monkeypatch):
    world, record_caller = World(0, node_count=3), application.record_caller
    world.answer_upload_s = math.inf

    def process_request_slowly(request, **options):
        record_caller(request, **options)
        if request.method == "PUT" and "/answers/" in request.path:
            process: Process = PROCESS.get()
            process.pause()
            asyncio.get_running_loop().call_later(REQUEST_PROCESSING_S, process.resume, context=world.context.copy())

    async def send_answer(pool: SimulatedPool, node_index: int) -> None:
        client = create_client(pool, "silent0")
        client.connection.select_node(node_index)
        with suppress(TimeoutError, RefusalError):
            async with asyncio.timeout(2.5):
                await client.send_answer(1, 0, bytes(ANSWER_SIZE))

    async def send_answers(pool: SimulatedPool) -> None:
        await poll_until(lambda: any(event.name == "slot_saved" for event in world.trace), math.inf)
        async with asyncio.TaskGroup() as group:
            while True:
                for host in world.nodes:
                    group.create_task(send_answer(pool, host.index))
                await asyncio.sleep(1.0)

    monkeypatch.setattr(application, "record_caller", process_request_slowly)
    scenario = Scenario("", len(world.nodes), 1, FORMAT_VERSION, POLICY, (Behavior.SILENT,), ())
    report, _, violation = run_round(world, scenario, ROUND_TIMEOUT_S, send_answers)
    check_precondition(violation is None and report is not None, f"the round did not end normally: {violation}")
    assert report.submissions[0].verdict.refusal.reason is Reason.AUDIT_TIMEOUT
