"""The node that checks nothing gets a round's update before the sites request it, and only once."""

import asyncio

import pytest

from coframe.node.rounds import update_prefetch
from coframe.node.rounds.update_prefetch import UpdatePrefetcher
from coframe.protocol.blobs import BlobKind
from coframe.protocol.encoding import FORMAT_VERSION
from tests.deterministic.blobs import SimulatedBlobStore, SimulatedDisks
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.test_node_faults import POLICY, ROUND_TIMEOUT_S, run_round
from tests.deterministic.world import World

FETCH_DELAY_S = 1.5  # Of a revision's blob from another node.
STANDBY_INDEX = 4


@pytest.fixture
def run_slow_round(monkeypatch):
    """The function returns the times of the commit, and of the standby's fetches and first write of the update."""
    get_blob, store_blob = SimulatedBlobStore.get, SimulatedDisks.store_blob

    async def get_slowly(store, blob, keeps_copy=True):
        if blob.kind is BlobKind.REVISION and blob.round_number and blob not in store._host.disk:
            store._world.record_event("revision_fetched", node=store._host.index, blob=blob)
            await asyncio.sleep(FETCH_DELAY_S)
        return await get_blob(store, blob, keeps_copy)

    def record_write(disks, host, blob, data):
        if blob.round_number:
            disks.world.record_event("blob_written", node=host.index, blob=blob)
        store_blob(disks, host, blob, data)

    def run_slow_round(seed: int) -> tuple[float, list[float], float]:
        world = World(seed, 5)
        for node in world.nodes:
            node.record_delay_s = 0.2  # It stands for the validation and the report, which follow the update.
        scenario = Scenario("", 5, 1, FORMAT_VERSION, POLICY, (Behavior.HONEST,) * 4, (), 0.1, regions=(*"aabbc",))
        report, _, violation = run_round(world, scenario, ROUND_TIMEOUT_S, extra_s=FETCH_DELAY_S / 2)
        assert violation is None
        fields = {"node": STANDBY_INDEX, "blob": report.revision.update}
        events = [event for event in world.trace if event.fields == fields]
        return (
            next(event.time_s for event in world.trace if event.name == "state_ended"),
            [event.time_s for event in events if event.name == "revision_fetched"],
            next((event.time_s for event in events if event.name == "blob_written"), float("inf")),
        )

    monkeypatch.setattr(update_prefetch, "has_distant_regions", lambda _view: True)
    monkeypatch.setattr(SimulatedBlobStore, "get", get_slowly)
    monkeypatch.setattr(SimulatedDisks, "store_blob", record_write)
    return run_slow_round


@pytest.mark.parametrize("seed", range(3))
def test_standby_has_the_update_before_the_commit_without_a_fetch(run_slow_round, seed):
    committed_at, fetch_times, stored_at = run_slow_round(seed)
    assert stored_at < committed_at
    assert not fetch_times


@pytest.mark.parametrize("offer", [None, b"wrong update"])
def test_silent_or_wrong_source_delays_neither_the_commit_nor_the_fetch(run_slow_round, monkeypatch, offer):
    offer_update = UpdatePrefetcher.offer_update
    monkeypatch.setattr(
        UpdatePrefetcher, "offer_update", lambda self, number, _: offer and offer_update(self, number, offer)
    )
    committed_at, fetch_times, stored_at = run_slow_round(0)
    assert len(fetch_times) == 1
    assert committed_at < min(stored_at, fetch_times[0] + FETCH_DELAY_S / 2)
