"""A region's nodes exchange their sums while the last site answers its audit."""

import asyncio
import dataclasses
from contextlib import asynccontextmanager

import pytest
from msgspec.structs import replace

from coframe.node.control import ControlClient
from coframe.node.rounds import publisher
from coframe.node.rounds.reducer import Reducer
from coframe.node.rounds.result_builder import ResultBuilder
from coframe.protocol.encoding import FORMAT_VERSION
from tests.deterministic.evaluation import SimulatedSum
from tests.deterministic.loop import PROCESS
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.test_node_faults import POLICY, ROUND_TIMEOUT_S, run_round
from tests.deterministic.test_returning_publication import get_publication_s, list_plans
from tests.deterministic.test_wrong_sums import (
    ROUND_COUNT,
    create_scenario,
    create_world,
    list_named_nodes,
    run_wrong_rounds,
)
from tests.deterministic.world import World

REGIONS = "aabbc"
SITE_COUNT = 8
STRIPE_DELAY_S = 0.8  # Below the time after which the third region is asked.
# A site computes each answer for up to 0.5 s, and sends it for 1 s.
SLOW_ANSWER_POLICY = replace(POLICY, challenge_timeout_ms=6000)


def run_with_slow_stripes(monkeypatch, world: World, behavior: Behavior = Behavior.HONEST) -> set[int]:
    """Return the nodes that requested a stripe. Each answer takes a second."""
    requesters, open_reply = set(), ControlClient.open_reply
    world.answer_upload_s = 1.0

    @asynccontextmanager
    async def open_slow_reply(client, node_index, path, *arguments, **options):
        if "stripe" in path:
            requesters.add(PROCESS.get().host)
            await asyncio.sleep(STRIPE_DELAY_S)
        async with open_reply(client, node_index, path, *arguments, **options) as response:
            yield response

    monkeypatch.setattr(ControlClient, "open_reply", open_slow_reply)
    behaviors = (*[Behavior.HONEST] * (SITE_COUNT - 2), behavior, behavior)
    scenario = Scenario("", len(REGIONS), 1, FORMAT_VERSION, SLOW_ANSWER_POLICY, behaviors, (), regions=(*REGIONS,))
    report, _, violation = run_round(world, scenario, ROUND_TIMEOUT_S)
    assert violation is None
    assert report.revision is not None
    return requesters


@pytest.mark.parametrize("seed", range(3))
def test_no_stripe_is_exchanged_after_the_seal(monkeypatch, seed):
    world = World(seed, len(REGIONS))
    assert run_with_slow_stripes(monkeypatch, world) == set()
    assert get_publication_s(world) < STRIPE_DELAY_S


@pytest.mark.parametrize("seed", range(4))
def test_sum_with_a_delta_that_then_fails_its_audit_is_not_used(monkeypatch, seed):
    world = World(seed, len(REGIONS))
    run_with_slow_stripes(monkeypatch, world, Behavior.FORGER)
    assert any(event.name == "delta_removed" for event in world.trace)
    assert not any(event.name == "result_failed" for event in world.trace)


@pytest.mark.parametrize("wrong_index", range(4))
def test_only_the_wrong_node_is_named(monkeypatch, wrong_index):
    """Its export is wrong too. Otherwise its partner's right result may end the round before any wrong one exists."""
    world, export_stripe = create_world(0, REGIONS, [wrong_index]), SimulatedSum.export_stripe

    def export_wrong_stripe(partial_sum, stripe, *others, exports=()):
        error_sum = SimulatedSum()
        if PROCESS.get().host == wrong_index:
            error_sum.inject_error()
        return export_stripe(partial_sum, stripe, error_sum, *others, exports=exports)

    monkeypatch.setattr(SimulatedSum, "export_stripe", export_wrong_stripe)
    run_with_slow_stripes(monkeypatch, world)
    assert list_named_nodes(world) == [wrong_index]


@pytest.mark.parametrize("wrong_index", range(4))
def test_node_with_a_right_export_is_named_if_it_stores_a_wrong_result(monkeypatch, wrong_index):
    world = create_world(0, REGIONS, [wrong_index])
    run_with_slow_stripes(monkeypatch, world)
    assert list_named_nodes(world) == ([wrong_index] if list_plans(world, wrong_index) else [])


@pytest.mark.parametrize("wrong_index", range(4))
def test_wrong_export_alone_is_not_attributed_to_the_partner(monkeypatch, wrong_index):
    """No result tells a wrong export from its wrong import, so the report must name both possible causes."""
    world, export_stripe = create_world(0, REGIONS, []), SimulatedSum.export_stripe
    world.wrong_nodes.update(pair := {wrong_index, wrong_index ^ 1})

    def export_wrong_stripe(partial_sum, stripe, *others, exports=()):
        error_sum = SimulatedSum()
        if PROCESS.get().host == wrong_index:
            error_sum.inject_error()
        return export_stripe(partial_sum, stripe, error_sum, *others, exports=exports)

    monkeypatch.setattr(SimulatedSum, "export_stripe", export_wrong_stripe)
    run_with_slow_stripes(monkeypatch, world)
    causes = {item.fields["wrong_node"]: item.fields["cause"] for item in world.trace if item.name == "wrong_result"}
    assert causes and causes.keys() <= pair
    assert all(f"in this node or in nodes [{index ^ 1}]" in cause for index, cause in causes.items())


def test_node_whose_wrong_result_follows_the_commit_is_named():
    world = create_world(0, REGIONS, [3])
    world.answer_upload_s, world.nodes[3].record_delay_s = 1.0, 0.5
    scenario = dataclasses.replace(create_scenario(REGIONS), policy=SLOW_ANSWER_POLICY)
    assert run_wrong_rounds(world, scenario) == (None, ROUND_COUNT)
    times = {event.name: event.time_s for event in reversed(world.trace)}
    assert list_named_nodes(world) == [3]
    assert times["state_ended"] < times["wrong_result"]


def test_plan_with_an_unproven_lost_site_gets_no_result(monkeypatch):
    """Only the first director's plan names the site. The report would list it in ``omitted_sites``."""
    create_plan, compute_update, combined_plans = publisher.Plan, Reducer.compute_update, []
    lost_sites = [("site0",)]

    async def record_plan(reducer, sealed, plan):
        result = await compute_update(reducer, sealed, plan)
        combined_plans.append(plan)
        return result

    async def ignore_seals(_):
        """A node's own plan would take the exports first."""
        await asyncio.Future()

    monkeypatch.setattr(
        publisher, "Plan", lambda *fields: create_plan(*fields[:3], lost_sites.pop() if lost_sites else ())
    )
    monkeypatch.setattr(Reducer, "compute_update", record_plan)
    monkeypatch.setattr(ResultBuilder, "run", ignore_seals)
    run_with_slow_stripes(monkeypatch, World(0, len(REGIONS)))
    assert not lost_sites
    assert {plan.lost_sites for plan in combined_plans} == {()}
