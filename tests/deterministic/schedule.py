"""Runs one schedule: two rounds under faults, and then one that must accept every timely honest site."""

import asyncio
import gc
import traceback
from collections.abc import Callable, Coroutine
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from coframe.node.state.ledger import SETTINGS_KEY
from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.rounds import select_accepted
from coframe.storage.metadata.store import Transaction
from tests.deterministic.checker import Checker
from tests.deterministic.faults import FaultInjector
from tests.deterministic.injection import inject_edges
from tests.deterministic.loop import Process, ViolationError, VirtualLoop
from tests.deterministic.nodes import SimulatedPool
from tests.deterministic.recovery.scenario import draw_recovery_scenario
from tests.deterministic.recovery.schedule import RecoverySchedule
from tests.deterministic.scenario import RECOVERY_PROFILE, Behavior, Scenario, draw_scenario, get_profile
from tests.deterministic.sites import SimulatedSite, SiteSession, abort_newest_round, create_client
from tests.deterministic.world import SITE_HOST, Event, World, poll_until

FAULTY_ROUND_COUNT = 2
MAX_FAULTY_S = 30.0  # No fault starts later.
RECOVERY_TIMEOUT_S = 30.0  # After the last fault, for the faulty rounds to end.
FINAL_ROUND_TIMEOUT_S = 30.0


class Run(NamedTuple):
    scenario: Scenario
    trace: list[Event]
    callback_count: int
    violation: ViolationError | None


def run_schedule(seed: int) -> Run:
    if get_profile(seed) == RECOVERY_PROFILE:
        scenario = draw_recovery_scenario(seed)
        return run_scenario(World(seed, scenario.node_count), scenario, lambda *items: RecoverySchedule(*items).run())
    scenario = draw_scenario(seed)
    return run_scenario(World(seed, scenario.node_count), scenario, run_rounds)


def run_scenario(world: World, scenario: Scenario, main: Callable[[SimulatedPool, Scenario], Coroutine]) -> Run:
    loop, pool = VirtualLoop(world.draw_job_duration), SimulatedPool(world, scenario)
    was_collecting = gc.isenabled()
    gc.disable()  # A finalizer would run at a time that depends on earlier runs.
    try:
        with inject_edges(world, loop, lambda *_: SiteSession(pool)):
            try:
                loop.run_main(main(pool, scenario))
                return Run(scenario, world.trace, loop.callback_count, loop.violation)
            finally:
                world.is_recording = False
                loop.close()
    finally:
        if was_collecting:
            gc.enable()


async def start_pool(pool: SimulatedPool, scenario: Scenario, last_round: int) -> tuple[Checker, list[SimulatedSite]]:
    behaviors = {f"{behavior}{index}": behavior for index, behavior in enumerate(scenario.behaviors)}
    checker = Checker(pool, behaviors)
    await pool.found_pool(behaviors, last_round)
    sites = [SimulatedSite(pool, checker, scenario, name, behavior) for name, behavior in behaviors.items()]
    for site in sites:
        Process(site.name, SITE_HOST).start_task(_supervise_site(site))
    return checker, sites


async def run_rounds(pool: SimulatedPool, scenario: Scenario) -> None:
    checker, sites = await start_pool(pool, scenario, FAULTY_ROUND_COUNT)
    checker.checks_names = True
    administrator, client = Process("admin", SITE_HOST), create_client(pool, "admin")
    injector = FaultInjector(pool, scenario.faults, lambda: administrator.start_task(abort_newest_round(client)))

    def have_sites_finished(round_number: int) -> bool:
        return all(site.finished_round_number >= round_number for site in sites)

    async def require_progress(round_number: int, timeout_s: float) -> None:
        if not await poll_until(partial(have_sites_finished, round_number), timeout_s):
            message = f"after {timeout_s:g} s without a fault, not every site has finished round {round_number}"
            checker.report_violation("progress", message)
            await asyncio.Event().wait()

    await poll_until(partial(have_sites_finished, FAULTY_ROUND_COUNT), MAX_FAULTY_S)
    await injector.end_faults()
    await require_progress(FAULTY_ROUND_COUNT, RECOVERY_TIMEOUT_S)
    _allow_round(pool, final_number := FAULTY_ROUND_COUNT + 1)
    await require_progress(final_number, FINAL_ROUND_TIMEOUT_S)
    accepted = {item.participant for item in select_accepted(checker.reports[final_number].submissions)}
    timely = {site.name for site in sites if site.behavior in (Behavior.HONEST, Behavior.DUPLICATOR)}
    if not timely <= accepted:
        checker.report_violation("progress", f"the round after the faults did not accept {sorted(timely - accepted)}")


def _allow_round(pool: SimulatedPool, round_number: int) -> None:
    settings = replace(decode_message(pool.etcd.records[SETTINGS_KEY], PoolSettings), last_round=round_number)
    pool.etcd.apply_transactions([Transaction({}, {SETTINGS_KEY: encode_message(settings)}, (), ())], 0)


async def _supervise_site(site: SimulatedSite) -> None:
    try:
        await site.run()
    except Exception:
        asyncio.get_running_loop().report_violation("crash", f"a site failed: {traceback.format_exc()}")
