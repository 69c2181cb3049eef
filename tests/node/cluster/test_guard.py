"""The start decision, and the reader of etcd's log that it rests on."""

from itertools import permutations, product

import google_crc32c
import pytest
from msgspec.structs import replace

from coframe.node.etcd import write_ahead_log as wal
from coframe.node.etcd.guard import Action, MemberStatus, VoterView, choose_action, find_reason_to_stop
from coframe.node.etcd.protobuf import encode_fields
from coframe.node.etcd.write_ahead_log import LogPosition, encode_segment
from coframe.node.settings import build_address
from coframe.protocol.errors import IntegrityError
from coframe.protocol.nodes import NodeSet

LOGS = [None, (0, LogPosition(2, 9)), (0, LogPosition(3, 5)), (0, LogPosition(3, 6)), (1, LogPosition(2, 4))]
"""Epochs and positions, from stale to up to date."""
ADDRESSES = tuple(build_address(f"node-{index}.example", 7400) for index in range(7))
RUNNING = MemberStatus("running", "")
SERVING = replace(RUNNING, has_quorum=True)


def build_waiting_status(index: int, stored_log=LOGS[1], **fields) -> MemberStatus:
    epoch, position = stored_log or (0, None)
    return MemberStatus("waiting", f"run-{index}", log_position=position, log_epoch=epoch, last_epoch=epoch, **fields)


def list_actions(statuses, node_set: NodeSet | None = None) -> list[Action]:
    node_set = node_set or NodeSet.build_initial(ADDRESSES[: len(statuses)])
    waiting_indices = [index for index, status in enumerate(statuses) if status and status.state == "waiting"]
    return [choose_action(index, node_set, statuses).action for index in waiting_indices]


@pytest.mark.parametrize("node_count", [3, 5])
def test_exactly_one_node_founds_and_it_has_the_most_recent_log(node_count):
    for logs in product(LOGS, repeat=node_count):
        actions = list_actions([build_waiting_status(index, item) for index, item in enumerate(logs)])
        founder_logs = [item for item, action in zip(logs, actions, strict=True) if action is not Action.WAIT]
        has_majority = logs.count(None) <= node_count // 2
        assert founder_logs == ([max(logs, key=LOGS.index)] if has_majority else [])


@pytest.mark.parametrize(
    "other",
    [None, MemberStatus("joining", ""), RUNNING],
    ids=["unreachable", "joining", "running"],
)
def test_no_node_founds_while_a_log_is_unknown(other):
    for statuses in permutations([build_waiting_status(0), build_waiting_status(1), other]):
        assert set(list_actions(statuses)) == {Action.WAIT}


def test_the_override_needs_a_majority_and_every_waiting_node():
    first, second = (build_waiting_status(index, trusts_disk=True) for index in range(2))
    assert list_actions([first, second, None]) == [Action.FOUND, Action.WAIT]
    assert list_actions([first, build_waiting_status(1), None]) == [Action.WAIT] * 2
    assert list_actions([first, None, None]) == [Action.WAIT]


def list_survivor_actions(voter_indices: str, states: str) -> list[Action]:
    """Each letter of ``states`` is a node: ``s`` has survived, ``r`` has restarted and ``-`` is unreachable."""
    view = VoterView(0, tuple(ADDRESSES[int(index)].etcd_peer_url for index in voter_indices))
    fields = {"s": {"voters": view}, "r": {}}
    return list_actions(
        [None if state == "-" else build_waiting_status(index, **fields[state]) for index, state in enumerate(states)]
    )


@pytest.mark.parametrize(
    ("voter_indices", "states", "is_founded"),
    [
        ("01", "sr-", True),
        ("012", "sr-", False),  # Nodes 1 and 2 were a quorum.
        ("01", "rr-", False),
        ("01", "s-r", False),  # Node 1 would remain a survivor of the replaced cluster.
        ("0123", "ssr--", True),
        ("01234", "ssr--", False),
        ("0123", "srr--", False),
        ("0123", "ss--r", False),
        ("012345", "sssr---", True),
    ],
)
def test_a_majority_founds_only_if_every_quorum_includes_a_survivor(voter_indices, states, is_founded):
    assert (Action.FOUND in list_survivor_actions(voter_indices, states)) == is_founded


@pytest.mark.xfail(strict=True, reason="restart-beside-absent-node: the restarted node may have lost a committed write")
def test_a_second_crash_before_the_removal_of_the_first_voter_needs_no_operator():
    assert Action.FOUND in list_survivor_actions("012", "sr-")


def test_a_fresh_copy_of_a_node_never_founds_a_second_cluster():
    fresh = [build_waiting_status(index, None) for index in range(3)]
    assert list_actions(fresh) == [Action.WAIT] * 3
    assert list_actions([*fresh[:2], build_waiting_status(2)]) == [Action.WAIT] * 3
    assert list_actions([*fresh[:2], None]) == [Action.WAIT] * 2
    founder = MemberStatus("joining", "run-2", founder_run_ids=("run-0", "earlier run", "run-2"))
    assert list_actions([*fresh[:2], founder]) == [Action.COFOUND, Action.WAIT]
    founder = replace(founder, state="running", has_quorum=True)
    assert list_actions([*fresh[:2], founder]) == [Action.COFOUND, Action.REJOIN]


def test_a_new_node_joins_only_once_a_majority_has_stored_its_address():
    node_set = NodeSet(2, ADDRESSES[:5], 3, ADDRESSES[:5], 0)
    informed, new = replace(SERVING, node_set=node_set), build_waiting_status(3, None, node_set=node_set)
    assert list_actions([informed, SERVING, SERVING, new, None], node_set) == [Action.WAIT]
    assert list_actions([informed, informed, SERVING, new, None], node_set) == [Action.REJOIN]


@pytest.mark.parametrize(
    ("others", "should_stop"),
    [
        ([build_waiting_status(1), build_waiting_status(2)], True),
        ([build_waiting_status(1), RUNNING], False),
        ([build_waiting_status(1), None], False),
        ([build_waiting_status(1, trusts_disk=True), None], True),
        ([SERVING, SERVING], False),
        ([replace(SERVING, last_epoch=1), None], True),
        ([replace(RUNNING, last_epoch=1), build_waiting_status(2)], True),  # The two members cannot elect each other.
        ([MemberStatus("joining", "", last_epoch=1), None], False),
    ],
)
def test_a_member_without_a_quorum_stops_only_for_a_recovery(others, should_stop):
    assert (find_reason_to_stop(0, NodeSet.build_initial(ADDRESSES[:3]), [RUNNING, *others]) is not None) == should_stop


def build_entry(term: int, index: int, data: bytes = b"data") -> wal.Record:
    return wal.ENTRY_RECORD, encode_fields(0, term, index, data)


def build_state(commit_index: int) -> wal.Record:
    return wal.STATE_RECORD, encode_fields(1, 1, commit_index)


def build_snapshot(term: int, index: int) -> wal.Record:
    return wal.SNAPSHOT_RECORD, encode_fields(index, term)


def read_log_position(directory) -> LogPosition | None:
    position = wal.read_log(directory).last_position
    return None if position == wal.EMPTY_POSITION else position


def encode_segments(*segments: list[wal.Record]) -> list[bytes]:
    encoded, crc = [], 0
    for records in segments:
        encoded.append(encode_segment(records, crc))
        crc = google_crc32c.extend(crc, b"".join(data for _, data in records))
    return encoded


def write_segments(directory, *segments: bytes) -> None:
    (directory / wal.WAL_PATH).mkdir(parents=True, exist_ok=True)
    for index, segment in enumerate(segments):
        (directory / wal.WAL_PATH / f"{index:016x}-{0:016x}.wal").write_bytes(segment)


@pytest.mark.parametrize(
    ("segments", "expected"),
    [
        pytest.param([], None, id="no_log"),
        pytest.param([[build_snapshot(0, 0)]], None, id="no_entry"),
        pytest.param([[build_entry(2, 300), build_entry(2, 301), build_entry(3, 300)]], (3, 300), id="overwritten"),
        pytest.param([[build_entry(2, 7)], [build_state(7)]], (2, 7), id="new_segment"),
        pytest.param([[build_entry(2, 7), build_snapshot(2, 5), build_state(7)]], (2, 7), id="own_snapshot"),
        pytest.param([[build_entry(2, 7), build_snapshot(4, 90), build_state(90)]], (4, 90), id="received_snapshot"),
        pytest.param([[build_entry(2, 91), build_snapshot(4, 90), build_state(90)]], (4, 90), id="superseded_entry"),
        pytest.param([[build_entry(2, 7), build_state(7), build_snapshot(4, 90)]], (2, 7), id="uncommitted_snapshot"),
    ],
)
def test_log_position(tmp_path, segments, expected):
    write_segments(tmp_path, *(segment + bytes(4096) for segment in encode_segments(*segments)))
    assert read_log_position(tmp_path) == expected


def test_a_later_change_of_the_members_is_found(tmp_path):
    change = wal.ENTRY_RECORD, encode_fields(1, 2, 8, b"change")
    write_segments(tmp_path, encode_segment([build_entry(2, 7), change, build_entry(2, 9)]))
    assert [wal.read_log(tmp_path).may_change_members(index) for index in (6, 7, 8)] == [True, True, False]
    write_segments(tmp_path, encode_segment([build_entry(2, 7), build_snapshot(4, 90), build_state(90)]))
    assert [wal.read_log(tmp_path).may_change_members(index) for index in (7, 90)] == [True, False]


def test_a_torn_write_ends_the_log_and_other_damage_is_an_error(tmp_path):
    segment = encode_segment([build_entry(2, 7), build_entry(2, 8, 2000 * b"x"), build_entry(2, 9)])
    for torn_segment in (segment[:512] + bytes(512) + segment[1024:], segment[:700]):
        write_segments(tmp_path, torn_segment)
        assert read_log_position(tmp_path) == (2, 7)
    write_segments(tmp_path, segment[:700] + b"y" + segment[701:])
    with pytest.raises(IntegrityError, match="has CRC"):
        read_log_position(tmp_path)
