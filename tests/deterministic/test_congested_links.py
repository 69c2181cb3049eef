"""The real heartbeats, votes and link arbiter of five nodes, in virtual time, on links with modelled rates."""

import asyncio
import math
import time
from itertools import permutations
from types import SimpleNamespace

import pytest

from coframe.concurrency.tasks import run_until_first
from coframe.node.detection.link_congestion import MIN_BACKLOG_S
from coframe.node.health.link_arbiter import LinkArbiter
from coframe.node.rounds.peers import Peers
from coframe.storage.blobs.link_meter import LinkLoad
from coframe.storage.blobs.messages import ProbeWrite
from tests.deterministic.loop import VirtualLoop

REGIONS = "aabbc"
ROUND_TRIPS_S = {"ab": 0.07, "ac": 0.15, "bc": 0.25}
HEALTHY_RATES = {"ab": 250e6, "ac": 125e6, "bc": 62e6}  # Bytes a second.
PENDING_BYTES = 50_000_000  # From each checking node to each node of the other checking region.
MAX_EXCLUSION_S = 5.0


def get_link(first_index: int, second_index: int) -> str:
    return "".join(sorted(REGIONS[first_index] + REGIONS[second_index]))


class Pool:
    def __init__(self) -> None:
        self.rates = dict(HEALTHY_RATES)
        self.loaded_link: str | None = None
        self.pending_bytes = PENDING_BYTES
        self.idle_nodes: set[int] = set()
        self.silent_links: set[str] = set()
        self.slow_disk_regions = ""
        self.views = [
            SimpleNamespace(
                has_contact=True,
                is_stalled=False,
                is_quiet=False,
                state=SimpleNamespace(round_number=1),
                correct_clock=lambda _: None,
            )
            for _ in REGIONS
        ]
        self.nodes = [self._create_node(index) for index in range(len(REGIONS))]

    def _create_node(self, index: int) -> Peers:
        async def call(target_index, *_):
            link = get_link(index, target_index)
            await asyncio.sleep(3600 if link in self.silent_links else ROUND_TRIPS_S.get(link, 0.001))
            return self.nodes[target_index].build_heartbeat()

        settings = SimpleNamespace(node_index=index, node_count=len(REGIONS), majority=3)
        control = SimpleNamespace(call=call)
        return Peers(settings, control, self.views[index], lambda: None, list_regions=lambda: tuple(REGIONS))

    def _list_loads(self, index: int, links, is_shared: bool) -> tuple[LinkLoad, ...]:
        def get_share(other: int) -> int:
            sender_count = REGIONS.count(REGIONS[index]) if is_shared else 1
            return round(self.rates[get_link(index, other)] / sender_count / REGIONS.count(REGIONS[other]))

        others = [other for other in range(len(REGIONS)) if get_link(index, other) in links]
        return tuple(LinkLoad(other, self.pending_bytes, get_share(other), 10_000) for other in others)

    async def _run_node(self, index: int) -> None:
        async def report_loads() -> None:
            while True:
                loads = self._list_loads(index, [self.loaded_link], is_shared=True)
                loads = tuple(load for load in loads if self.idle_nodes.isdisjoint((index, load.node_index)))
                self.nodes[index].detector.congestion.record_loads(0, loads, time.monotonic())
                await asyncio.sleep(0.25)

        async def send_request(node_index: int, request, _body) -> None:
            is_queued = isinstance(request, ProbeWrite) and REGIONS[node_index] in self.slow_disk_regions
            await asyncio.sleep(MIN_BACKLOG_S if is_queued else 1)

        health = SimpleNamespace(list_link_loads=lambda: self._list_loads(index, self.rates, is_shared=False))
        blob_peers = SimpleNamespace(health=health, send_request=send_request)
        arbiter = LinkArbiter(blob_peers, self.nodes[index], self.views[index])
        await run_until_first(self.nodes[index].run(), arbiter.run(), report_loads())

    def list_excluded_regions(self) -> set[str]:
        """Return each distinct opinion of the nodes."""
        return {"".join(sorted({REGIONS[index] for index in node.get_excluded_nodes()})) for node in self.nodes}

    async def record_exclusions(self, duration_s: float) -> set[str]:
        exclusions = set()
        for _ in range(math.ceil(duration_s / 0.1)):
            await asyncio.sleep(0.1)
            exclusions |= self.list_excluded_regions()
        return exclusions - {""}


@pytest.fixture
def run_scenario(monkeypatch):
    def run(scenario) -> None:
        loop = VirtualLoop(lambda *_: 0.0)
        monkeypatch.setattr(time, "monotonic", loop.time)

        async def run_pool() -> None:
            async def start_scenario() -> None:
                await asyncio.sleep(20)
                await scenario(pool)

            pool = Pool()
            await run_until_first(start_scenario(), *map(pool._run_node, range(len(REGIONS))))

        try:
            loop.run_main(run_pool())
            if loop.violation is not None:
                raise loop.violation
        finally:
            loop.close()

    return run


@pytest.mark.parametrize(
    ("loaded_link", "slow_rates", "expected_region"),
    [
        ("ab", {"ab": 5e6, "ac": 5e6}, "a"),
        ("ab", {"ab": 2.5e6, "bc": 2.5e6}, "b"),
        ("ab", {"ab": 12.5e6}, "b"),
        ("ab", {"ab": 12.5e6, "ac": 20e6}, "a"),
        ("bc", {"bc": 5e6, "ac": 5e6}, "c"),
    ],
)
def test_pool_works_without_one_end_of_a_congested_link(run_scenario, loaded_link, slow_rates, expected_region):
    async def scenario(pool):
        pool.loaded_link, pool.rates = loaded_link, HEALTHY_RATES | slow_rates
        assert await pool.record_exclusions(MAX_EXCLUSION_S) == {expected_region}
        assert pool.list_excluded_regions() == {expected_region}
        # The idle link must not bring the region back during the round's uploads.
        pool.loaded_link, pool.pending_bytes = "abc".replace(expected_region, ""), 1000
        await asyncio.sleep(60)
        assert pool.list_excluded_regions() == {expected_region}
        for view in pool.views:
            view.state.round_number += 1
        await asyncio.sleep(2)
        assert pool.list_excluded_regions() == {""}

    run_scenario(scenario)


@pytest.mark.parametrize("rates", [{"ab": 12e6, "ac": 12e6, "bc": 12e6}, {"ab": 60e6}, HEALTHY_RATES])
def test_saturated_link_stays_in_use_unless_another_is_much_faster(run_scenario, rates):
    async def scenario(pool):
        pool.loaded_link, pool.rates = "ab", HEALTHY_RATES | rates
        assert await pool.record_exclusions(60) == set()

    run_scenario(scenario)


def test_saturation_of_the_remaining_link_does_not_bring_the_slow_region_back(run_scenario):
    async def scenario(pool):
        pool.loaded_link, pool.rates = "ab", {"ab": 5e6, "ac": 5e6, "bc": 30e6}
        await asyncio.sleep(MAX_EXCLUSION_S)
        pool.loaded_link = "bc"
        for index in (0, 1, 4):
            pool.nodes[index].record_evidence([2], {})
        assert await pool.record_exclusions(60) == {"a"}
        assert pool.list_excluded_regions() == {"a"}

    run_scenario(scenario)


def test_region_that_checks_is_not_bypassed_for_one_that_does_not(run_scenario):
    async def scenario(pool):
        for node in pool.nodes:
            node.checking_nodes = (2, 3, 4)
        pool.loaded_link, pool.rates["ab"] = "ab", 5e6
        assert await pool.record_exclusions(MAX_EXCLUSION_S) == {"a"}

    run_scenario(scenario)


def test_region_returns_within_10_s_of_the_last_upload(run_scenario):
    async def scenario(pool):
        pool.loaded_link, pool.rates["ab"] = "ab", 5e6
        assert await pool.record_exclusions(MAX_EXCLUSION_S) == {"b"}
        pool.loaded_link = None
        await asyncio.sleep(10)
        assert pool.list_excluded_regions() == {""}

    run_scenario(scenario)


def test_election_does_not_delay_a_bypass(run_scenario):
    async def scenario(pool):
        pool.loaded_link, pool.rates["ab"] = "ab", 5e6
        for view in pool.views:
            view.has_contact = False
        await asyncio.sleep(MAX_EXCLUSION_S)
        assert pool.list_excluded_regions() == {"b"}
        assert all(node.get_health_view().excluded_nodes == {2, 3} for node in pool.nodes)

    run_scenario(scenario)


def test_excluded_node_without_traffic_does_not_hide_the_congestion(run_scenario):
    async def scenario(pool):
        pool.nodes[2].record_lag(2)
        pool.loaded_link, pool.rates, pool.idle_nodes = "ab", HEALTHY_RATES | {"ab": 5e6, "bc": 5e6}, {2}
        await asyncio.sleep(MAX_EXCLUSION_S)
        assert all(node.get_excluded_nodes() == {2, 3} for node in pool.nodes)

    run_scenario(scenario)


def test_wrong_choice_is_corrected(run_scenario):
    """The arbiter measures only what it sends, and region a may be slow in the other direction."""

    async def scenario(pool):
        pool.loaded_link, pool.rates["ab"] = "ab", 5e6
        await asyncio.sleep(MAX_EXCLUSION_S)
        pool.loaded_link, pool.rates["ac"] = "ac", 5e6
        await asyncio.sleep(MAX_EXCLUSION_S)
        assert pool.list_excluded_regions() == {"a"}

    run_scenario(scenario)


def test_link_that_drops_the_heartbeats_counts_as_congested(run_scenario):
    async def scenario(pool):
        pool.silent_links, pool.rates["ac"] = {"ab"}, 2e6
        await asyncio.sleep(2 + MAX_EXCLUSION_S)
        assert pool.nodes[2].get_excluded_nodes() == pool.nodes[4].get_excluded_nodes() == {0, 1}

    run_scenario(scenario)


@pytest.mark.parametrize(("first_region", "second_region"), list(permutations("ab")))
def test_bypassed_region_works_again_when_another_is_lost(run_scenario, first_region, second_region):
    async def scenario(pool):
        pool.loaded_link, pool.rates = "ab", HEALTHY_RATES | {"ab": 5e6, f"{first_region}c": 5e6}
        await asyncio.sleep(MAX_EXCLUSION_S)
        pool.loaded_link, pool.silent_links = None, {"ab", f"{second_region}c"}
        await asyncio.sleep(MAX_EXCLUSION_S)
        assert {REGIONS[index] for index in pool.nodes[4].get_excluded_nodes()} == {second_region}

    run_scenario(scenario)


@pytest.mark.parametrize(("stalled_nodes", "expected"), [([0, 1], {"a"}), ([0, 1, 2, 3], set())])
def test_stalled_minority_is_excluded_until_it_commits_again(run_scenario, stalled_nodes, expected):
    async def scenario(pool):
        for index in stalled_nodes:
            pool.views[index].is_stalled = True
        assert await pool.record_exclusions(MAX_EXCLUSION_S) == expected
        for index in stalled_nodes:
            pool.views[index].is_stalled = False
        await asyncio.sleep(7)
        assert pool.list_excluded_regions() == {""}

    run_scenario(scenario)


def test_bypass_ends_when_the_round_trips_fall_to_those_of_one_data_centre(run_scenario, monkeypatch):
    """The regions are zones that appeared distant only during the fault."""

    async def scenario(pool):
        pool.loaded_link, pool.rates["ab"] = "ab", 5e6
        assert await pool.record_exclusions(MAX_EXCLUSION_S) == {"b"}
        pool.loaded_link = None
        for link in HEALTHY_RATES:
            monkeypatch.setitem(ROUND_TRIPS_S, link, 0.002)
        await asyncio.sleep(10)
        assert pool.list_excluded_regions() == {""}
        assert not any(node.detector.congestion.congested_links for node in pool.nodes)

    run_scenario(scenario)


@pytest.mark.parametrize(("slow_disk_regions", "expected"), [("abc", set()), ("ab", set()), ("a", {"a"}), ("b", {"b"})])
def test_backlog_of_slow_disks_excludes_no_region_in_favor_of_another_slow_one(
    run_scenario, slow_disk_regions, expected
):
    """The writes between regions a and b run at the disks' rate, and the probes from region c at the links' rates."""

    async def scenario(pool):
        pool.loaded_link, pool.rates = "ab", HEALTHY_RATES | {"ab": 2.5e6}
        pool.slow_disk_regions = slow_disk_regions
        assert await pool.record_exclusions(25) == expected

    run_scenario(scenario)


def test_no_region_is_excluded_in_favor_of_one_whose_link_is_congested_too(run_scenario):
    """The link between regions b and c carries almost nothing, so nearly any rate is three times as high."""

    async def scenario(pool):
        pool.loaded_link, pool.rates = "bc", HEALTHY_RATES | {"bc": 245, "ab": 33_000, "ac": 20_000}
        assert await pool.record_exclusions(25) == set()

    run_scenario(scenario)
