import pytest
from msgspec.structs import replace

from coframe.node.rounds.opener import compute_opening_delay_ms
from coframe.node.rounds.publisher import assign_participants
from coframe.node.rounds.timer import FAILOVER_GRACE_S, MAX_PEER_STALL_S, RoundTimer
from coframe.node.state.ledger import Slot
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.rounds import Commitment, Verdict
from coframe.protocol.signatures import SigningKey

POLICY = RoundPolicy(quorum=1, deadline_ms=100_000, extension_ms=50_000, challenge_timeout_ms=20_000)
ANSWER = describe_blob(BlobKind.SUBMISSION, 1, b"answer")


def create_slot(participant, **fields):
    commitment = Commitment(1, "0" * 64, 0, participant, "0" * 64, 1, "0" * 64)
    return Slot(SigningKey(bytes(32)).sign_message(commitment), **fields)


SLOTS = {"accepted": create_slot("accepted", node_index=0, verdict=Verdict(None)), "slow": create_slot("slow")}


@pytest.fixture
def timer():
    timer = RoundTimer(POLICY, opened_at=0)
    timer.record_progress("slow", 80)
    return timer


def test_round_closes_at_the_deadline_although_a_site_is_offline(timer):
    assert not timer.is_overdue(SLOTS, 99.9)
    assert timer.is_overdue(SLOTS, 100)


def test_round_below_quorum_gets_the_bounded_extension(timer):
    slots = {"slow": SLOTS["slow"]}
    assert not timer.is_overdue(slots, 149.9)
    assert timer.is_overdue(slots, 150)


def test_outage_moves_the_deadline(timer):
    timer.record_outage(30, now=60)
    assert not timer.is_overdue(SLOTS, 129.9)
    assert timer.is_overdue(SLOTS, 130)


@pytest.mark.parametrize(("stall_s", "expected_deadline"), [(15, 115), (1000, 100 + MAX_PEER_STALL_S)])
def test_stalled_peer_moves_the_deadline_up_to_a_limit(timer, stall_s, expected_deadline):
    for _ in range(stall_s):
        timer.record_peer_stall(1)
    assert not timer.is_overdue(SLOTS, expected_deadline - 0.1)
    assert timer.is_overdue(SLOTS, expected_deadline)


@pytest.mark.parametrize(("delay_ms", "expected"), [(0, True), (9_000, True), (11_000, False)])
def test_upload_gets_back_only_the_time_that_it_waited_for_the_coordinator(timer, delay_ms, expected):
    timer.record_transfers({"slow": delay_ms}, 110)
    assert timer.is_overdue(SLOTS, 110) == expected


@pytest.mark.parametrize(("failing_nodes", "expected_deadline"), [([2], 100), ([0, 2], 130)])
def test_storage_failures_move_the_deadline_only_on_a_majority(timer, failing_nodes, expected_deadline):
    for now in range(50, 80):
        for node_index in failing_nodes:
            timer.record_storage_failure(node_index, now)
        timer.check_storage(2, 1, now)
    timer.check_storage(2, 1, 95)
    assert not timer.is_overdue(SLOTS, expected_deadline - 0.1)
    assert timer.is_overdue(SLOTS, expected_deadline)


def test_upload_that_has_stopped_holds_nothing(timer):
    timer.record_transfers({"slow": 60_000}, 100)
    assert timer.is_overdue(SLOTS, 102)


def test_upload_that_a_fault_interrupted_can_start_again(timer):
    timer.record_fault(98)
    assert not timer.is_overdue(SLOTS, 98 + FAILOVER_GRACE_S - 0.1)
    for now, expected in [(117, False), (118 + FAILOVER_GRACE_S, True)]:
        timer.record_transfers({"slow": 0}, now)
        assert timer.is_overdue(SLOTS, now) == expected


def test_challenge_times_out_from_its_release_and_again_after_a_fault(timer):
    slot = create_slot("slow", node_index=0, answers=(ANSWER,))
    assert timer.list_timed_out([slot], 99.9) == []
    assert timer.list_timed_out([slot], 100) == [slot]
    timer.record_fault(95)
    assert timer.list_timed_out([slot], 114.9) == []
    assert timer.list_timed_out([slot], 115) == [slot]


def test_answer_in_transfer_gets_a_second_timeout_and_no_more(timer):
    slot = create_slot("slow", node_index=0)
    for now, expected in [(119.9, []), (120, [slot])]:
        timer.record_transfers({"slow": 0}, now)
        assert timer.list_timed_out([slot], now) == expected


def test_delta_that_waits_for_the_coordinator_never_times_out(timer):
    assert timer.list_timed_out([replace(SLOTS["slow"], node_index=0, answers=(ANSWER,) * 3)], 1e9) == []


@pytest.mark.parametrize(("now_ms", "expected"), [(1300, 600), (1900, 0), (3000, 700), (-500_000, 600)])
def test_missed_openings_are_dropped(now_ms, expected):
    assert compute_opening_delay_ms(900, 1000, now_ms) == expected


def test_plan_keeps_existing_sums_and_spreads_lost_deltas():
    plan = assign_participants(list("abcdef"), {0: ["a", "b", "refused"], 2: ["b", "c", "d"]})
    assert plan == [["a", "e"], ["b", "c", "d", "f"]]


def test_returning_node_keeps_its_deltas_so_that_the_others_share_the_subtractions():
    plan = assign_participants(list("abcd"), {0: ["a", "b"], 1: ["a", "c"], 2: ["b", "d"]})
    assert plan == [["a", "b"], ["c"], ["d"]]
