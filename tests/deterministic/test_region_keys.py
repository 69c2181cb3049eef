"""One host, with the keys of its region and write access to etcd, learns only the challenges of the first draw."""

import asyncio
from collections.abc import Awaitable, Callable
from itertools import combinations

import pytest
from msgspec.structs import replace

from coframe.node.rounds.region_prover import REGION_PROOFS_PATH, RegionProofRequest, RegionProofs
from coframe.node.state.ledger import Slot, build_slot_record
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import UnavailableError
from coframe.protocol.rounds import RoundRecord
from coframe.protocol.sealing import KeySetSecrets, RegionKey, assign_later_regions
from tests.deterministic.control import SimulatedControlClient
from tests.deterministic.loop import Process
from tests.deterministic.metadata import SimulatedMetadataStore
from tests.deterministic.nodes import CORE_WORKER, SimulatedPool, get_key
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.schedule import run_scenario, start_pool
from tests.deterministic.test_signatures import POLICY
from tests.deterministic.world import World, poll_until

REGIONS = tuple("aabbc")
OTHER_NODES = (2, 3, 4)
FIRST_ANSWER, SECOND_ANSWER = (describe_blob(BlobKind.SUBMISSION, 1, content) for content in (b"first", b"second"))


def run_as_host(attack: Callable[[SimulatedPool, RoundRecord, Slot], Awaitable[None]]) -> None:
    """Run ``attack`` on node 0, once a site has saved its delta. That site sends no answer."""

    async def run_pool(pool: SimulatedPool, scenario: Scenario) -> None:
        checker, _ = await start_pool(pool, scenario, 1)
        assert await poll_until(lambda: (slot := checker._slots[1].get("silent0")) and slot.is_saved, 60)
        pool.etcd.before_commit = lambda *_: None  # The checker would report the host's writes.
        await Process("host", 0).start_task(attack(pool, checker.state.record, checker._slots[1]["silent0"]))

    policy = replace(POLICY, challenge_timeout_ms=60_000)
    scenario = Scenario("", len(REGIONS), 1, FORMAT_VERSION, policy, (Behavior.SILENT,), (), regions=REGIONS)
    if (violation := run_scenario(World(0, len(REGIONS)), scenario, run_pool).violation) is not None:
        raise violation


async def list_answering_nodes(pool: SimulatedPool, record: RoundRecord, slot: Slot) -> list[int]:
    """Return the nodes of other regions that prove the next challenge of ``slot`` under the key that node 0 lacks."""
    (missing_key,) = set(record.region_keys) - pool.node_keys[0].region_secrets.keys()
    control = SimulatedControlClient(pool.world, pool.listeners[CORE_WORKER])
    request = RegionProofRequest(slot.commitment.message, slot.answers, (missing_key,))

    async def has_proof(node_index: int) -> bool:
        try:
            return missing_key in await control.call(node_index, REGION_PROOFS_PATH, RegionProofs, request)
        except UnavailableError:
            return False

    return [index for index in OTHER_NODES if await has_proof(index)]


async def write_slot(pool: SimulatedPool, slot: Slot) -> None:
    await SimulatedMetadataStore(pool.etcd, 0).transact({}, build_slot_record(slot))
    await asyncio.sleep(1)


def test_no_region_has_every_key_of_the_open_round_and_any_two_do():
    async def compare_keys(pool: SimulatedPool, record: RoundRecord, _: Slot) -> None:
        await pool.rotate_node_key(4, 0)  # The round's keys are no longer the newest.
        known: dict[str, set[str]] = {}
        for region, keys in zip(REGIONS, pool.node_keys, strict=True):
            known.setdefault(region, set()).update(keys.region_secrets)
        assert len(record.region_keys) == 3 and not any(set(record.region_keys) <= keys for keys in known.values())
        assert all(set(record.region_keys) <= first | second for first, second in combinations(known.values(), 2))

    run_as_host(compare_keys)


@pytest.mark.parametrize("is_renamed", [False, True])
def test_later_regions_get_earlier_keys_but_never_all(is_renamed):
    """Two nodes are added in regions d and e, or nodes 1 and 2 move there. Every later key set keeps the deal."""
    keys = tuple(RegionKey(region, region * 64, region * 64) for region in "abc")
    known = {region: set("abc") - {region} for region in "abc"}
    former = {"d": {"c"}, "e": {"b"}} if is_renamed else {"d": set(), "e": set()}
    known |= {region: {name for old in previous for name in known[old]} for region, previous in former.items()}
    for former_regions in (former, {"d": {"d"}, "e": {"e"}, "0": set()}):
        keys = assign_later_regions(keys, {region: {region} for region in "abc"} | former_regions)
        for region in known:
            (dealt,) = KeySetSecrets((), {}, region_keys=(keys,)).select_region(region, set(known)).region_keys
            known[region] |= {key.region for key in dealt if key.secret}
    assert {len(names) for names in known.values()} == {2}
    assert all(len(set.union(*majority)) == 3 for majority in combinations(known.values(), 3))


def test_other_regions_prove_no_challenge_before_its_input_is_recorded():
    async def request_early(pool: SimulatedPool, record: RoundRecord, slot: Slot) -> None:
        assert await list_answering_nodes(pool, record, slot) == list(OTHER_NODES)
        assert await list_answering_nodes(pool, record, replace(slot, answers=(FIRST_ANSWER,))) == []

    run_as_host(request_early)


@pytest.mark.parametrize("replaced_part", ["answer", "commitment"])
def test_rewritten_slot_gets_no_second_draw_from_any_node(replaced_part):
    async def rewrite_slot(pool: SimulatedPool, record: RoundRecord, slot: Slot) -> None:
        await write_slot(pool, first := replace(slot, answers=(FIRST_ANSWER,)))
        assert await list_answering_nodes(pool, record, first) == list(OTHER_NODES)
        second = replace(first, answers=(SECOND_ANSWER, SECOND_ANSWER))
        if replaced_part == "commitment":
            commitment = get_key("silent0").sign_message(replace(slot.commitment.message, trace_root="1" * 64))
            second = replace(first, commitment=commitment, answers=(FIRST_ANSWER, FIRST_ANSWER))
        await write_slot(pool, second)
        assert await list_answering_nodes(pool, record, replace(second, answers=second.answers[:1])) == []

    run_as_host(rewrite_slot)
