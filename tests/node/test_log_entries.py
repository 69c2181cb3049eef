"""The nodes' side of the pool log, on one SQLite database."""

import asyncio
import random
from contextlib import AsyncExitStack
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace
from yarl import URL

from coframe.admin.events import download_events, read_event_records
from coframe.client.attempt import MAX_REPLY_BYTES
from coframe.node.api.log_routes import select_entries
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.recovery import event_records
from coframe.node.recovery.chain_plan import ChainPlanner
from coframe.node.recovery.entry_content import decrypt_content
from coframe.node.recovery.event_records import EVENT_PREFIX, PAGE_INDEX_COUNT, build_event_record, read_event_page
from coframe.node.recovery.finality import Finality, needs_snapshot
from coframe.node.recovery.inputs import HeldChange, adopt_segment, hold_change
from coframe.node.recovery.log_state import ENTRY_PREFIX, REPLY_PREFIX
from coframe.node.recovery.mode import RepliesCounted
from coframe.node.recovery.pool_log import RecoveringError
from coframe.node.recovery.procedure import Recovery, SupersededError
from coframe.node.recovery.promises import read_promise_counter
from coframe.node.recovery.replies import ReplyRecorder, ReplyTable, WitnessReply
from coframe.node.recovery.restore import build_restore_records, continue_earlier_recovery
from coframe.node.recovery.start import begin_recovery
from coframe.node.settings import build_address
from coframe.node.state.ledger import KEY_WITHDRAWAL_PREFIX, RESULT_PREFIX, Ledger, RoundCarryover, RoundState
from coframe.node.state.membership import Membership
from coframe.node.state.node_set import HELD_NODE_REQUEST_KEY, fetch_node_set, request_node_set
from coframe.node.state.reader_records import list_reader_changes
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.errors import IntegrityError, Reason
from coframe.protocol.events import Event, EventKind
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.members import Member, Role, Standing
from coframe.protocol.nodes import NodeSet
from coframe.protocol.pool_log import MAX_SEGMENT_SIZE, LogHead, LogSegment, WitnessReport, check_segment
from coframe.protocol.rounds import RoundResult
from coframe.protocol.signatures import SigningKey
from coframe.protocol.witnesses import MissingPromises, format_witness_id
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.metadata.sqlite import SqliteStore, create_database
from coframe.storage.record_file import CorruptFileError, write_record
from tests.node.pool_keys import NODE_KEYS
from tests.release.vectors import ADMINISTRATOR, GENESIS, RECORD_2
from tests.support.submissions import expect_refusal

SITE = Member("north-dock", public_key="3" * 64)
POOL_ID = NODE_KEYS.trust_root.pool_id
NODES = tuple(build_address(f"node-{index}.example", 7400) for index in range(3))


@pytest.fixture
async def create_store(tmp_path):
    async def create_store(name, records=None):
        create_database(tmp_path / name)
        stack.push_async_callback((store := SqliteStore(tmp_path / name)).close)
        if records is not None:
            await store.transact({}, records)
        return store

    async with AsyncExitStack() as stack:
        yield create_store


@pytest.fixture
async def store(create_store):
    await Ledger(store := await create_store("current"), NODE_KEYS).initialize(GENESIS, ADMINISTRATOR, None)
    return store


@pytest.fixture
def ledger(store):
    return Ledger(store, NODE_KEYS)


async def read_segment(ledger) -> LogSegment:
    tail = (await ledger.log.refresh()).tail
    head = NODE_KEYS.signer.sign_message(LogHead(POOL_ID, tail.epoch, tail.index, tail.entry_hash, 0))
    check_segment(segment := LogSegment(head, tuple(await ledger.log.read_entries(tail))), POOL_ID)
    return segment


async def replay_log(ledger) -> dict[str, bytes]:
    contents = [decrypt_content(NODE_KEYS.data_key, entry.ciphertext) for entry in (await read_segment(ledger)).entries]
    records = {key: value.encode() for content in contents for key, value in content.records.items()}
    return {key: value for key, value in records.items() if not key.startswith(EVENT_PREFIX)}


async def run_round(ledger, carryover=None, quorum=1):
    previous, version = await ledger.get_state(), await ledger.get_opening_version()
    record = replace(RECORD_2, round_number=previous.round_number + 1, quorum=quorum)
    opened = RoundState("open", previous.head, record, result=previous.result)
    assert await ledger.open_round(previous, opened, await ledger.get_settings(), version)
    result = RoundResult(record.round_number, GENESIS.config, 0, hash_message(GENESIS), None)
    assert await ledger.end_round(opened, result, None, carryover or RoundCarryover())


async def resume_pool(store):
    """Make the steps of a recovery whose promises have arrived."""
    ledger = Ledger(store, NODE_KEYS)
    runtime = SimpleNamespace(metadata=store, keys=NODE_KEYS, settings=Mock(nodes=NODES), blobs=AsyncMock())
    records = AsyncMock(read_message=AsyncMock(return_value=Mock(best_revision=0)))
    recovery = Recovery(runtime, ledger, records, ReplyTable(store))
    await recovery.install_log(await ledger.log.refresh())
    state = await ledger.log.swap_state(ledger.log.state, ledger.log.state.apply_event(RepliesCounted(0, True, True)))
    await recovery.start_epoch(state, state.mode)
    assert ledger.log.state.is_serving
    return ledger


async def test_replay_of_concurrent_writers_gives_the_stored_records(store, ledger):
    async def enroll_site(index):
        await Membership(Ledger(store, NODE_KEYS)).put_members([Member(f"site-{index}", public_key=f"{index:064x}")])

    await asyncio.gather(*map(enroll_site, range(12)))
    await ledger.put_settings(replace(await ledger.get_settings(), revert_to=0), None)
    await run_round(ledger)
    assert len((await read_segment(ledger)).entries) == 1 + 12 + 1 + 2
    assert await replay_log(ledger) == await ledger.log.read_logged_records()


async def test_failed_write_appends_nothing(store, ledger):
    records = await store.get_prefix("")
    assert not await ledger.swap_members([(SITE, replace(SITE, is_revoked=True))])
    assert await store.get_prefix("") == records


async def test_entries_show_neither_a_member_nor_the_kind_of_its_change(ledger):
    generator, membership = random.Random(1), Membership(ledger)
    long_name = "".join(chr(generator.randrange(0x20000, 0x2A000)) for _ in range(128))
    for member in (SITE, Member(long_name, public_key="5" * 64, invitation_hash=generator.randbytes(32).hex())):
        await membership.put_members([member])
        await membership.rotate_key(member, generator.randbytes(32).hex())
        await membership.revoke_members([member.name])
        await membership.reinstate_members([member.name])
    entries = (await read_segment(ledger)).entries[1:]
    assert len(entries) == 8 and len({len(entry.ciphertext) for entry in entries}) == 1
    assert not any(SITE.name.encode() in entry.ciphertext + encode_message(entry) for entry in entries)


async def test_only_the_pool_decrypts_an_intact_entry(ledger):
    (entry,) = (await read_segment(ledger)).entries
    ciphertext, other_key = entry.ciphertext, NodeKeys(SigningKey.generate()).data_key
    changed = [ciphertext[:-1], ciphertext[:-1] + bytes([ciphertext[-1] ^ 1]), b"\xff" + ciphertext]
    for data_key, data in [(other_key, ciphertext), *((NODE_KEYS.data_key, item) for item in changed)]:
        with pytest.raises(IntegrityError):
            decrypt_content(data_key, data)


def test_recovering_pool_accepts_any_log_that_a_witness_can_download():
    assert MAX_SEGMENT_SIZE >= MAX_REPLY_BYTES


@pytest.mark.parametrize(("site_count", "offender_count"), [(6, 6), (400, 200)])
async def test_size_of_an_outcome_does_not_show_the_offenders(ledger, site_count, offender_count):
    generator = random.Random(1)
    names = [f"site-{generator.randbytes(4).hex()}" for _ in range(offender_count)]
    standings = {name: Standing(1, 0, (number := generator.randrange(9000)), number + 4) for name in names}
    history = GateHistory({name: generator.randrange(1, 1 << 16) for name in names})
    for carryover in (RoundCarryover(), RoundCarryover(2, standings, history)):
        await run_round(ledger, carryover, quorum=site_count // 2)
    _, _, first_outcome, _, second_outcome = (await read_segment(ledger)).entries
    assert len(first_outcome.ciphertext) == len(second_outcome.ciphertext)


async def test_snapshot_replaces_the_entries_and_links_to_them(store, ledger):
    await Membership(ledger).put_members([SITE])
    first = await read_segment(ledger)
    while not needs_snapshot(ledger.log.state):
        await run_round(ledger)
    last, outdated = await read_segment(ledger), ledger.log.state
    await ledger.log.append_snapshot(ledger.log.state)
    await run_round(ledger)
    await ledger.log.append_snapshot(outdated)
    entries = (await read_segment(ledger)).entries
    assert [entry.is_snapshot for entry in entries] == [True, False, False]
    assert len(await store.list_keys(ENTRY_PREFIX)) == 3 and entries[0].previous_hash == last.head.message.entry_hash
    assert await replay_log(ledger) == await ledger.log.read_logged_records()
    assert select_entries(entries, WitnessReport(None, first.head)) == entries


async def test_recovering_pool_appends_nothing(store, ledger):
    await Membership(ledger).put_members([SITE])  # The ledger's copy of the mode is now ``Serving``.
    await begin_recovery(store)
    with pytest.raises(RecoveringError):
        await Membership(ledger).revoke_members([SITE.name])
    assert await ledger.log.transact({}, {"keys/trust": b"1"}, event="keys_changed", is_allowed_in_recovery=True)
    assert (await ledger.get_member(SITE.name), ledger.log.state.tail.index) == (SITE, 2)


async def test_revocation_during_a_recovery_applies_at_once_and_to_the_adopted_log(create_store, store, ledger):
    await Membership(ledger).put_members([SITE])
    old = Ledger(old_store := await create_store("old", await store.get_prefix("")))  # It has no data key yet.
    await Membership(ledger).rotate_key(SITE, "4" * 64)
    change = HeldChange(ADMINISTRATOR.public_key, (SITE.name,))
    assert not await hold_change(old.log, change)
    await begin_recovery(old_store)
    assert await hold_change(old.log, change) and (await old.get_member(SITE.name)).is_revoked
    await adopt_segment(old_store, old.log, await read_segment(ledger))
    resumed = await resume_pool(old_store)
    assert await resumed.get_member(SITE.name) == replace(SITE, public_key="4" * 64, is_revoked=True)
    assert await replay_log(resumed) == await resumed.log.read_logged_records()


@pytest.mark.parametrize("is_logged", [True, False], ids=["rollback", "restart with a log of 0.5.0"])
async def test_key_withdrawal_outlives_a_recovery(create_store, store, ledger, is_logged):
    await Membership(ledger).put_members([SITE])
    await run_round(ledger)
    old_store = await create_store("old", await store.get_prefix(""))
    await begin_recovery(old_store)
    if is_logged:
        await Membership(ledger).revoke_members([SITE.name])
        await adopt_segment(old_store, Ledger(old_store).log, await read_segment(ledger))
    else:
        await old_store.transact({}, {KEY_WITHDRAWAL_PREFIX + SITE.name: b"1"})
    resumed = await resume_pool(old_store)
    assert await resumed.is_key_withdrawn(SITE.name, 1)
    assert await replay_log(resumed) == await resumed.log.read_logged_records()


async def test_outdated_plan_is_superseded_before_it_uses_a_later_carryover(store, ledger, monkeypatch):
    async def get_later_carryover(_):
        await begin_recovery(store)
        return RoundCarryover(1, best_revision=7)

    await run_round(ledger)
    await store.transact({}, {}, delete_prefixes=[RESULT_PREFIX])
    await begin_recovery(store)
    monkeypatch.setattr(ChainPlanner, "_is_stored", AsyncMock(return_value=False))
    monkeypatch.setattr(Ledger, "get_carryover", get_later_carryover)
    with pytest.raises(SupersededError):
        await resume_pool(store)


async def test_removal_of_nodes_outlives_a_rollback(create_store, store, ledger):
    old_store = await create_store("old", await store.get_prefix(""))
    node_set = NodeSet.build_initial(NODES)
    await request_node_set(ledger.log, node_set, node_set.request_target(node_set.nodes[:1]))
    await begin_recovery(old_store)
    await adopt_segment(old_store, Ledger(old_store).log, await read_segment(ledger))
    await resume_pool(old_store)
    assert await fetch_node_set(old_store) == await fetch_node_set(store)


@pytest.mark.parametrize("is_restore", [False, True])
async def test_logged_removal_yields_to_a_restore_and_to_a_request_during_the_recovery(
    create_store, store, ledger, is_restore
):
    old_store = await create_store("old", await store.get_prefix(""))
    node_set = NodeSet.build_initial(NODES)
    await request_node_set(ledger.log, node_set, replace(node_set, generation=7, target=NODES[:1]))
    await begin_recovery(old_store)
    if is_restore:
        await old_store.transact({}, build_restore_records(await read_segment(ledger), 0))
    else:  # Release 0.5.0 took such a request.
        with pytest.raises(RecoveringError):
            await request_node_set(Ledger(old_store).log, node_set, node_set.request_target(NODES))
        await old_store.transact({}, {HELD_NODE_REQUEST_KEY: encode_message(node_set.request_target(NODES))})
        await adopt_segment(old_store, Ledger(old_store).log, await read_segment(ledger))
    for _ in range(2):  # The second recovery has only the log that the first one wrote.
        await resume_pool(old_store)
        assert (await fetch_node_set(old_store) or node_set).target == NODES
        await begin_recovery(old_store)


async def test_adopted_log_replaces_an_abandoned_suffix(create_store, store, ledger):
    await Membership(ledger).put_members([SITE])
    other_store = await create_store("other", await store.get_prefix(""))
    await Membership(ledger).put_members([Member(f"abandoned-{index}") for index in range(2)])
    await Membership(ledger).put_members([Member("abandoned", public_key="4" * 64)])
    await begin_recovery(other_store)
    other = await resume_pool(other_store)
    await Membership(other).revoke_members([SITE.name])
    abandoned = await read_segment(ledger)
    await adopt_segment(store, ledger.log, await read_segment(other))
    await adopt_segment(store, ledger.log, abandoned)
    resumed = await resume_pool(store)
    assert await resumed.list_members() == [ADMINISTRATOR, replace(SITE, is_revoked=True)]
    assert resumed.log.state.rewrite_count == 1 and resumed.log.state.mode.epoch > other.log.state.mode.epoch
    assert await replay_log(resumed) == await resumed.log.read_logged_records()


async def list_event_kinds(store):
    return [event.kind for events in (await read_event_page(store, 0, 0)).records.values() for event in events]


@pytest.mark.parametrize(
    ("has_snapshot", "expected"),
    [(False, ["member_enrolled", "member_revoked"]), (True, ["events_lost", "member_revoked"])],
)
async def test_old_disk_gets_the_events_back_or_marks_their_loss(create_store, store, ledger, has_snapshot, expected):
    old_store = await create_store("old", await store.get_prefix(""))
    await Membership(ledger).put_members([replace(SITE, role=Role.AUDITOR)])
    if has_snapshot:
        await ledger.log.append_snapshot(await ledger.log.refresh())
    await Membership(ledger).revoke_members([SITE.name])
    assert await list_event_kinds(store) == ["member_enrolled", "member_revoked"]
    await adopt_segment(old_store, Ledger(old_store, NODE_KEYS).log, await read_segment(ledger))
    await resume_pool(old_store)
    assert await list_event_kinds(old_store) == expected
    assert [change.action for change in await list_reader_changes(old_store)] == ["added", "removed"]


async def test_pages_have_each_event_once_even_beyond_the_logs_head(store):
    indices = [0, PAGE_INDEX_COUNT - 1, PAGE_INDEX_COUNT, 2 * PAGE_INDEX_COUNT, 9 * PAGE_INDEX_COUNT]
    for index in indices:
        await store.transact({}, build_event_record(index, [Event(EventKind.DELTAS_READ, "", round_number=index)]))
    pages = [await read_event_page(store, 0, 2 * PAGE_INDEX_COUNT)]
    while pages[-1].next_start is not None:
        pages.append(await read_event_page(store, pages[-1].next_start, 2 * PAGE_INDEX_COUNT))
    assert [events[0].round_number for page in pages for events in page.records.values()] == indices


@pytest.mark.parametrize(("limit_name", "limit"), [("MAX_PAGE_RECORD_COUNT", 4), ("MAX_PAGE_BYTES", 700)])
async def test_reads_within_one_log_entry_are_downloaded_in_bounded_pages(
    store, monkeypatch, tmp_path, limit_name, limit
):
    monkeypatch.setattr(event_records, limit_name, limit)
    for number, index in enumerate([1] * 21 + [PAGE_INDEX_COUNT]):
        await store.transact({}, build_event_record(index, [Event(EventKind.DELTAS_READ, "", round_number=number)]))

    async def read_page(_method, target, _reply_type):
        query = URL(target).query
        page = await read_event_page(store, int(query["start"]), PAGE_INDEX_COUNT, query.get("after"))
        assert len(page.records) <= 5
        return page

    with (path := tmp_path / "events.json").open("w+b") as file:
        await download_events(SimpleNamespace(request=read_page), file)
        assert [key for key, _ in read_event_records(file, path)] == await store.list_keys(EVENT_PREFIX)
        file.truncate(len(b"".join(path.read_bytes().splitlines(keepends=True)[:-1])))
        with pytest.raises(CorruptFileError, match="ends before its last page"):
            list(read_event_records(file, path))


def test_event_file_of_release_0_5_0_is_read(tmp_path):
    records = {"events/1": [Event(EventKind.DELTAS_READ, "")]}
    write_record(path := tmp_path / "events.json", {"records": records})
    with path.open("rb") as file:
        assert dict(read_event_records(file, path)) == records


async def test_restart_with_a_lost_entry_keeps_the_records_and_writes_a_snapshot(store, ledger):
    await Membership(ledger).put_members([SITE])
    await store.transact({}, {(await store.list_keys(ENTRY_PREFIX))[-1]: b""})  # As the repair of a damaged one does.
    await begin_recovery(store)
    resumed = await resume_pool(store)
    assert await resumed.list_members() == [ADMINISTRATOR, SITE] and (await resumed.get_settings()).last_round is None
    assert await replay_log(resumed) == await resumed.log.read_logged_records()


@pytest.mark.parametrize("is_read_only", [False, True])
async def test_pool_of_an_earlier_release_gets_a_log_or_continues_its_recovery(
    create_store, store, ledger, is_read_only
):
    await Membership(ledger).put_members([SITE])
    records = {key: value for key, value in (await store.get_prefix("")).items() if not key.startswith(("log/", "wit"))}
    earlier = await create_store("earlier", records | ({"read_only": b"restored"} if is_read_only else {}))
    for _ in range(2):  # Each start repeats it.
        await continue_earlier_recovery(earlier)
        await (migrated := Ledger(earlier, NODE_KEYS)).initialize(GENESIS, ADMINISTRATOR, None)
    state = migrated.log.state
    assert (state.is_serving, state.tail.index) == ((False, 0) if is_read_only else (True, 1))
    missing = (await read_promise_counter(earlier, migrated, state)).find_missing_replies({})
    assert missing == MissingPromises(1, (SITE.name,), needs_administrator=True)


@pytest.mark.parametrize(
    ("other_reply", "is_appointed"),
    [({}, True), (None, False), ({"promising_key": "4" * 64}, False)],
    ids=["compared", "absent", "only promised"],
)
async def test_upgraded_pool_appoints_its_sites_once_each_has_compared_its_head(ledger, other_reply, is_appointed):
    await Membership(ledger).put_members([SITE, Member("other", public_key="4" * 64)])
    upgraded = replace(ledger.log.state.mark_stored(ledger.log.state.tail.index), unlogged_revision=0)
    state = await ledger.log.swap_state(ledger.log.state, upgraded)
    reply = WitnessReply(state.mode.epoch.nonce, polled_at_ms=get_unix_time_ms())
    replies = {SITE.name: reply} | ({} if other_reply is None else {"other": replace(reply, **other_reply)})
    records = AsyncMock(get_standings=AsyncMock(return_value={}))
    records.get_config.return_value = Mock(rounds=Mock(compute_quorum=lambda _: 1))
    finality = Finality(ledger, records, Mock(select_replies=lambda _: replies))
    await finality.appoint_witnesses(state, await ledger.get_state())
    assert ledger.log.state.awaits_first_sites != is_appointed


async def test_reissue_begins_an_enrollment_and_a_rotation_does_not(ledger):
    membership, keys = Membership(ledger), [SITE.public_key, "4" * 64, "5" * 64]
    await membership.put_members([SITE])
    await membership.rotate_key(SITE, keys[1])
    assert [await ledger.find_witness_id(SITE.name, key) for key in keys[:2]] == [None, SITE.name]
    await membership.put_members([replace(SITE, public_key=keys[2])])
    expected_ids = [None, SITE.name, format_witness_id(SITE.name, 1)]
    assert [await ledger.find_witness_id(SITE.name, key) for key in keys] == expected_ids
    assert (await membership.authenticate_key(keys[1], admits_revoked=True)).is_revoked
    for key, admits_revoked in ((keys[0], True), (keys[1], False)):
        with expect_refusal(Reason.UNAUTHENTICATED):
            await membership.authenticate_key(key, admits_revoked)
    assert await replay_log(ledger) == await ledger.log.read_logged_records()


async def test_concurrent_acknowledgments_share_transactions_and_final_ones_need_none(store, monkeypatch):
    batch_sizes, transact, recorder = [], store.transact, ReplyRecorder(store)

    async def record_batch(expected, puts):
        batch_sizes.append(len(puts))
        return await transact(expected, puts)

    monkeypatch.setattr(store, "transact", record_batch)
    for index, final_index in ((7, 6), (8, 8)):
        reply = WitnessReply("a" * 64, index, polled_at_ms=1)
        await asyncio.gather(*(recorder.record_reply(f"site-{site}", reply, final_index) for site in range(1500)))
    assert batch_sizes == [1000, 500] and len(await store.list_keys(REPLY_PREFIX)) == 1500


async def test_acknowledgment_does_not_wait_for_the_transaction_in_flight(store, monkeypatch):
    """Between regions, each transaction delays a revision's finality by up to two round trips."""
    transact, recorder, is_sent = store.transact, ReplyRecorder(store), asyncio.Event()

    async def block_first_transaction(expected, puts):
        if not is_sent.is_set():
            is_sent.set()
            await asyncio.wait([second])
        return await transact(expected, puts)

    async def record_second_reply():
        await is_sent.wait()
        await recorder.record_reply("second", reply, 6)

    monkeypatch.setattr(store, "transact", block_first_transaction)
    reply, second = WitnessReply("a" * 64, 7), asyncio.create_task(record_second_reply())
    async with asyncio.timeout(10):
        await recorder.record_reply("first", reply, 6)
    assert await store.list_keys(REPLY_PREFIX) == [REPLY_PREFIX + "first", REPLY_PREFIX + "second"]
