"""The signatures of two regions on the virtual clock: wrong openers, forged metadata, and the cost of gathering."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from coframe.node.api.signature_cache import SignatureCache
from coframe.node.keys import history_checker
from coframe.node.keys.cosigning import Cosigner
from coframe.node.keys.history_checker import HistoryChecker
from coframe.node.recovery.log_state import LOG_STATE_KEY, LogState
from coframe.node.rounds import active_round
from coframe.node.rounds.record_builder import RecordBuilder
from coframe.node.state.change_records import authorize_writes
from coframe.node.state.ledger import REVISION_PREFIX, STATE_KEY, Ledger, RoundState, format_numbered_key
from coframe.protocol.administration import MEMBER_KEY_PATH
from coframe.protocol.api import KeyRotation
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.encoding import FORMAT_VERSION, decode_message, encode_message, hash_message
from coframe.protocol.members import Member
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.signatures import merge_signatures
from coframe.storage.metadata.store import Transaction
from tests.deterministic.checker import Checker
from tests.deterministic.injection import replace_attributes
from tests.deterministic.loop import PROCESS, Process
from tests.deterministic.metadata import SimulatedMetadataStore
from tests.deterministic.mutations import Edit, compile_edits
from tests.deterministic.nodes import SimulatedPool, get_key
from tests.deterministic.scenario import Behavior, Scenario
from tests.deterministic.schedule import run_scenario, start_pool
from tests.deterministic.sites import SimulatedSite, create_client
from tests.deterministic.world import SITE_HOST, World, poll_until

REGIONS = ("a", "a", "b", "b", "c")
POLICY = RoundPolicy(1, interval_ms=0, deadline_ms=14_500, extension_ms=0, challenge_timeout_ms=3000)
TIMEOUT_S = 30.0
ONE_WAY_DELAY_S = 0.1


class DistantWorld(World):
    """Only the messages between regions take long. All nodes learn of a commit at once, which hides no delay."""

    def __init__(self) -> None:
        super().__init__(0, len(REGIONS))
        self.latency_s = 0.0001

    def send_message(self, source: int, destination: Process, callback: Callable, *arguments: object) -> None:
        is_distant = SITE_HOST not in (source, destination.host) and REGIONS[source] != REGIONS[destination.host]
        send = super().send_message
        asyncio.get_running_loop().call_later(
            is_distant * ONE_WAY_DELAY_S, send, source, destination, callback, *arguments, context=self.context
        )


def run_pool(
    main: Callable[[SimulatedPool, Checker, list[SimulatedSite]], Awaitable], world=None, site_count=2, last_round=1
):
    """Return the result of ``main``."""
    results = []

    async def run_main(pool: SimulatedPool, scenario: Scenario) -> None:
        results.append(await main(pool, *await start_pool(pool, scenario, last_round)))

    behaviors = (Behavior.HONEST,) * site_count
    scenario = Scenario("", len(REGIONS), 1, FORMAT_VERSION, POLICY, behaviors, (), regions=REGIONS)
    violation = run_scenario(world or World(0, len(REGIONS)), scenario, run_main).violation
    assert violation is None, str(violation)
    return results[0]


async def wait_for_sites(sites: list[SimulatedSite], round_number: int = 1) -> None:
    assert await poll_until(lambda: all(site.finished_round_number == round_number for site in sites), TIMEOUT_S)


def revert_check(is_reverted: bool, *edits: Edit):
    return replace_attributes(compile_edits(list(edits))) if is_reverted else nullcontext()


@pytest.mark.parametrize("is_reverted", [False, True])
def test_record_that_one_region_builds_wrongly_opens_no_round(monkeypatch, is_reverted):
    build_record = RecordBuilder.build_record

    async def build_wrong_record(*arguments):
        record = await build_record(*arguments)
        return replace(record, quorum=2) if REGIONS[PROCESS.get().host] == "a" else record

    async def get_quorum(_: SimulatedPool, checker: Checker, __: object) -> int:
        assert await poll_until(lambda: checker.state.record, TIMEOUT_S)
        return checker.state.record.quorum

    monkeypatch.setattr(RecordBuilder, "build_record", build_wrong_record)
    replacements = {"if names :=": "if False and (names :=", "(proposed, name)]:": "(proposed, name)]):"}
    with revert_check(
        is_reverted, Edit(RecordBuilder, "handle_proposal", replacements | {"message(record)": "message(proposed)"})
    ):
        assert run_pool(get_quorum) == (2 if is_reverted else POLICY.quorum)


@pytest.mark.parametrize("is_reverted", [False, True])
def test_site_that_keeps_rotating_its_key_does_not_block_the_opening(is_reverted):
    async def rotate_keys(pool: SimulatedPool, checker: Checker, _: object) -> bool:
        ledger, key = Ledger(SimulatedMetadataStore(pool.etcd, 0), pool.node_keys[0]), get_key("rotating")
        await pool.enroll_sites(["rotating"])
        for index in range(100):
            previous, key = key, get_key(f"key{index}")
            body = encode_message(key.sign_message(KeyRotation(pool.trust_root.pool_id, "rotating", key.public_key)))
            with authorize_writes(SignedRequest.sign(previous, pool.trust_root.pool_id, "POST", MEMBER_KEY_PATH, body)):
                old, new = (Member("rotating", public_key=item.public_key) for item in (previous, key))
                assert await ledger.swap_members([(old, new)], is_rotation=True)
            if index == 0:  # The founding's limit is not signed.
                await ledger.put_settings(replace(await ledger.get_settings(), last_round=1), None)
            await asyncio.sleep(ONE_WAY_DELAY_S / 2)
        return checker.state.record is not None

    with revert_check(is_reverted, Edit(RecordBuilder, "handle_proposal", {"proposal.position": "None"})):
        assert run_pool(rotate_keys, DistantWorld(), last_round=0) != is_reverted


def write_state(pool: SimulatedPool, state: RoundState, puts: dict[str, bytes] | None = None) -> None:
    """Act as a host that writes to etcd directly."""
    pool.etcd.before_commit = lambda *_: None
    pool.etcd.apply_transactions([Transaction({}, {STATE_KEY: encode_message(state), **(puts or {})}, (), ())], 0)


def sign_in_region_a(pool: SimulatedPool, message):
    return merge_signatures([keys.signer.sign_message(message) for keys in pool.node_keys[:2]])


async def is_served(pool: SimulatedPool, name: str, request: Callable[..., Awaitable]) -> bool:
    task = Process("reader", SITE_HOST).start_task(request(create_client(pool, name)))
    return await poll_until(task.done, TIMEOUT_S) and bool(task.result())


@pytest.mark.parametrize("is_reverted", [False, True])
def test_record_that_one_host_writes_is_neither_signed_nor_run(monkeypatch, is_reverted):
    async def forge_record(pool: SimulatedPool, checker: Checker, sites: list[SimulatedSite]) -> tuple[bool, bool]:
        await wait_for_sites(sites)
        state = checker.state
        record = replace(state.record, round_number=2)
        write_state(pool, replace(state, phase="open", record=record).with_signatures([sign_in_region_a(pool, record)]))
        for site in sites:
            site.finished_round_number = 2
        is_signed = await is_served(pool, sites[0].name, lambda client: client.get_round(1, 10_000))
        await asyncio.sleep(TIMEOUT_S)
        return is_signed, b'"phase":"open"' not in pool.etcd.records[STATE_KEY]

    if is_reverted:
        for module in (history_checker, active_round):
            monkeypatch.setattr(module, "require_endorsed_record", lambda *_: None)
        monkeypatch.setattr(RoundState, "check_inputs", lambda _: None)
    monkeypatch.setattr(Checker, "check_record", lambda *_: None)
    monkeypatch.setattr(Checker, "check_outcome", lambda *_: None)
    assert run_pool(forge_record) == (is_reverted, is_reverted)


@pytest.mark.parametrize("is_reverted", [False, True])
@pytest.mark.parametrize("forged_number", [0, 2])
def test_revision_that_one_host_writes_is_not_signed(is_reverted, forged_number):
    async def forge_revision(pool: SimulatedPool, checker: Checker, sites: list[SimulatedSite]) -> bool:
        await wait_for_sites(sites)
        head, log_state = checker.state.head, decode_message(pool.etcd.records[LOG_STATE_KEY], LogState)
        forged = replace(head, number=forged_number, parent_hash=hash_message(head), round_number=2)
        state = replace(checker.state, head=max(head, forged, key=lambda revision: revision.number))
        puts = {
            format_numbered_key(REVISION_PREFIX, forged_number): encode_message(forged),
            LOG_STATE_KEY: encode_message(replace(log_state.skip_sequence(), final_revision=state.head.number)),
        }
        write_state(pool, state.with_signatures([sign_in_region_a(pool, forged)]), puts)
        for node_index, name in list(pool.processes):  # A worker never replaces its state with one of the same round.
            pool.kill_worker(node_index, name)
            pool.start_worker(node_index, name)
        return await is_served(pool, sites[0].name, lambda client: client.list_revisions(forged_number, 1))

    with revert_check(
        is_reverted, Edit(HistoryChecker, "check_messages", {"await self.check_revisions(revisions)": "pass"})
    ):
        assert run_pool(forge_revision) == is_reverted


def test_number_of_requests_for_signatures_does_not_grow_with_the_readers(monkeypatch):
    counts, sign_messages = Counter(), Cosigner.sign_messages

    async def count_request(cosigner, messages):
        counts[type(messages[0]).__name__] += 1
        return await sign_messages(cosigner, messages)

    async def read_chain(pool: SimulatedPool, _: Checker, sites: list[SimulatedSite]) -> None:
        await wait_for_sites(sites)
        counts.clear()
        for _ in range(50):
            assert await is_served(pool, sites[0].name, lambda client: client.list_revisions())

    monkeypatch.setattr(Cosigner, "sign_messages", count_request)
    run_pool(read_chain)
    assert 0 < counts["Revision"] <= sum(first != second for first in REGIONS for second in REGIONS)


@pytest.mark.parametrize("is_reverted", [False, True])
def test_no_round_trip_lies_between_the_commit_and_the_sites(is_reverted):
    async def measure_delay(pool: SimulatedPool, _: Checker, sites: list[SimulatedSite]) -> float:
        await wait_for_sites(sites, 2)  # The first round may end before the workers have reached each other.
        times_s = {str(event.fields.get("target", event.name)): event.time_s for event in pool.world.trace}
        return times_s["/v1/rounds/2/outcome"] - times_s["state_ended"]

    with revert_check(
        is_reverted, Edit(SignatureCache, "_wait_for_publication_head", {"signed.message ==": "None is"})
    ):
        delay_s = run_pool(measure_delay, DistantWorld(), last_round=2)
    assert (delay_s < 2 * ONE_WAY_DELAY_S) != is_reverted, delay_s
