from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from coframe.concurrency.timing import FAILOVER_S
from coframe.formats.budget import compute_round_budget, describe_shortening, fit_round_policy
from coframe.node.rounds import estimates
from coframe.node.rounds.timer import RoundTimer, compute_opening_delay_s
from coframe.node.state.ledger import Slot
from coframe.node.transfers import AnswerProgress
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import Measurements
from coframe.protocol.members import Affiliation
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.round_budget import fit_round_budget
from coframe.protocol.rounds import Commitment, Verdict
from coframe.protocol.signatures import SigningKey

POLICY = RoundPolicy(1, interval_ms=420_000, deadline_ms=100_000, extension_ms=50_000, challenge_timeout_ms=20_000)
LATEST_CLOSE_S, AUDIT_CUTOFF_S = 306.666, 405
ANSWER = describe_blob(BlobKind.SUBMISSION, 1, b"answer")


def create_slot(participant, **fields):
    commitment = Commitment(1, "0" * 64, 0, participant, "0" * 64, 1, "0" * 64)
    return Slot(SigningKey(bytes(32)).sign_message(commitment), **fields)


PINNED = create_slot("slow")
SAVED = replace(PINNED, node_index=0)


def create_config(policy, model=MODEL_PRESETS["small"]):
    return SimpleNamespace(rounds=policy, model=model)


def create_timer(config):
    return RoundTimer(config.rounds, compute_round_budget(config))


policies = st.builds(
    RoundPolicy,
    quorum=st.integers(1, 3),
    interval_ms=st.just(0) | st.integers(1000, 3_600_000),
    deadline_ms=st.integers(1, 3_600_000),
    extension_ms=st.integers(0, 600_000),
    challenge_timeout_ms=st.integers(100, 600_000),
)
configs = st.builds(create_config, policies)
fractions = st.floats(0, 1)
FAULTS = {
    "disturbance": lambda timer, now, _: timer.record_disturbance(now),
    "loss": lambda timer, now, _: timer.record_node_loss(0, now),
    "stall": lambda timer, now, size: timer.record_stall(size * now, now),
    "transfer": lambda timer, now, size: timer.record_transfers(0, {"slow": int(size * 1e7)}, now),
}
fault_lists = st.lists(st.tuples(fractions, st.sampled_from(sorted(FAULTS)), fractions), max_size=40)
seeded = settings(derandomize=True, deadline=None, max_examples=300)


def apply_faults(timer, faults, start, end):
    """Record those of ``faults`` that happen from ``start`` until before ``end``."""
    for fraction, name, size in sorted(faults):
        if start <= (now := fraction * timer.budget.total_ms / 1000) < end:
            FAULTS[name](timer, now, size)


def list_reasons(timer, now):
    return [refusal.reason for _, refusal in timer.list_timed_out(now)]


def is_overdue(timer, now):
    return now >= timer.get_closing_time(now)


@pytest.fixture
def timer():
    timer = create_timer(create_config(POLICY))
    timer.record_slot(create_slot("accepted", node_index=0, verdict=Verdict(None)), 10)
    timer.record_slot(PINNED, 80)
    return timer


@seeded
@given(configs)
def test_budget_fills_the_interval_and_lengthens_no_setting(config):
    policy, budget = config.rounds, compute_round_budget(config)
    assert policy.interval_ms in (0, budget.total_ms)
    assert 0 < budget.deadline_ms <= policy.deadline_ms
    assert 0 <= budget.extension_ms <= policy.extension_ms
    assert 0 < budget.challenge_timeout_ms <= policy.challenge_timeout_ms
    assert budget.allowance_ms >= budget.publication_ms > 0
    assert compute_round_budget(create_config(fit_round_policy(config))) == budget


@seeded
@given(policies, st.integers(0, 2 * 10**9))
def test_budget_of_any_model_fills_the_interval(policy, weight_count):
    budget = fit_round_budget(policy, weight_count)
    assert policy.interval_ms in (0, budget.total_ms)
    assert budget.deadline_ms > 0
    assert budget.allowance_ms >= budget.publication_ms >= fit_round_budget(policy).publication_ms


def test_only_a_large_model_lengthens_the_default_publication():
    policy = RoundPolicy(10)
    assert compute_round_budget(create_config(policy, MODEL_PRESETS["full"])).publication_ms == 15_000
    assert fit_round_budget(policy, 300 * 10**6).publication_ms == 33_600


def test_default_interval_keeps_the_default_deadline():
    config = create_config(RoundPolicy(10))
    assert (describe_shortening(config), compute_round_budget(config).deadline_ms) == (None, 780_000)
    long_extension = create_config(RoundPolicy(10, extension_ms=600_000))
    assert compute_round_budget(long_extension) == compute_round_budget(config)


def test_deadline_that_does_not_fit_the_interval_is_shortened():
    config = create_config(RoundPolicy(10, deadline_ms=900_000))
    assert fit_round_policy(config) == RoundPolicy(10, deadline_ms=810_000, extension_ms=0)
    assert "deadline_s = 810 instead of 900" in describe_shortening(config)


def test_deadline_is_extended_until_enough_organizations_have_an_accepted_delta():
    timer = create_timer(create_config(replace(POLICY, quorum=2)))
    shared = Verdict(None, Measurements(0, 0, 0, 0, weight=1, affiliation=Affiliation("a" * 16, 2)))
    for name in ("acme-1", "acme-2"):
        timer.record_slot(create_slot(name, node_index=0, verdict=shared), 0)
    assert timer.get_closing_time(0) == 150
    timer.record_slot(create_slot("beta", node_index=0, verdict=Verdict(None)), 0)
    assert timer.get_closing_time(0) == 100


def test_answers_share_one_timeout():
    timer, expected_s = create_timer(create_config(POLICY)), 100
    for answer_count, now in enumerate((80, 88, 95)):
        timer.record_slot(replace(SAVED, answers=(ANSWER,) * answer_count), now)
    assert (list_reasons(timer, expected_s - 0.1), list_reasons(timer, expected_s)) == ([], [Reason.AUDIT_TIMEOUT])


def test_slow_site_whose_node_dies_at_the_deadline_is_included_within_the_default_interval():
    """At 3 Mbit/s, a payload of 6.7 MB takes 18 s, and answers of 2.6 MB take 7 s."""
    timer = create_timer(create_config(RoundPolicy(1)))
    timer.record_slot(create_slot("accepted", node_index=0, verdict=Verdict(None)), 10)
    timer.record_slot(PINNED, 762)
    for now in range(762, 781):
        timer.record_transfers(0, {"slow": 0}, now)
    timer.record_node_loss(0, 780)
    for now in range(780, 804):
        if now >= 780 + FAILOVER_S:
            timer.record_transfers(1, {"slow": 0}, now)
        assert not is_overdue(timer, now)
    for answer_count, now in enumerate((803, 804, 805, 813)):
        assert list_reasons(timer, now) == []
        timer.record_slot(replace(SAVED, answers=(ANSWER,) * answer_count), now)
    assert is_overdue(timer, 813)


@seeded
@given(configs, fault_lists, fractions)
def test_no_site_and_no_fault_pushes_a_round_past_its_budget(config, faults, saved_fraction):
    timer = create_timer(config)
    latest_close, cutoff = timer.budget.latest_close_ms / 1000, timer.budget.audit_cutoff_ms / 1000
    saved_at = saved_fraction * latest_close
    timer.record_slot(PINNED, 0)
    apply_faults(timer, faults, 0, saved_at)
    timer.record_transfers(1, {"slow": 10**9}, saved_at)
    assert timer.budget.deadline_ms / 1000 <= timer.get_closing_time(saved_at) <= latest_close
    timer.record_slot(SAVED, saved_at)
    apply_faults(timer, faults, saved_at, cutoff)
    timer.record_transfers(1, {"slow": 10**9}, cutoff)
    assert [slot for slot, _ in timer.list_timed_out(cutoff)] == [SAVED]


@seeded
@given(configs, fault_lists, fractions, st.lists(st.floats(0, 0.999), min_size=3, max_size=3))
def test_site_that_answers_within_the_stated_timeout_is_never_refused(config, faults, saved_fraction, delays):
    timer = create_timer(config)
    now = saved_fraction * timer.budget.latest_close_ms / 1000
    apply_faults(timer, faults, 0, now)
    answer_timeout_s = timer.budget.challenge_timeout_ms / 1000 / EXCHANGE_COUNT
    for answer_count, delay in enumerate(delays):
        timer.record_slot(replace(SAVED, answers=(ANSWER,) * answer_count), now)
        released_at, now = now, now + delay * answer_timeout_s
        apply_faults(timer, faults, released_at, now)
        assert timer.list_timed_out(now) == []


@seeded
@given(configs, fractions, st.lists(fractions, max_size=EXCHANGE_COUNT - 1), st.booleans())
def test_without_a_fault_every_abandoned_audit_counts(config, saved_fraction, answer_fractions, is_trickling):
    timer = create_timer(config)
    saved_at, cutoff = saved_fraction * timer.budget.latest_close_ms / 1000, timer.budget.audit_cutoff_ms / 1000
    for answer_count, fraction in enumerate([0, *sorted(answer_fractions)]):
        timer.record_slot(replace(SAVED, answers=(ANSWER,) * answer_count), saved_at + fraction * (cutoff - saved_at))
    if is_trickling:
        timer.record_transfers(0, {"slow": 0}, cutoff)
    assert list_reasons(timer, cutoff) == [Reason.AUDIT_TIMEOUT]


@seeded
@given(configs, fractions, st.floats(0, 0.99))
def test_running_out_of_the_allowance_is_no_offense(config, saved_fraction, delay):
    timer = create_timer(config)
    saved_at, cutoff = saved_fraction * timer.budget.latest_close_ms / 1000, timer.budget.audit_cutoff_ms / 1000
    timer.record_slot(SAVED, saved_at)
    waited_ms = 1000 * (cutoff - saved_at) - delay * timer.budget.challenge_timeout_ms
    timer.record_transfers(0, {"slow": round(waited_ms)}, cutoff)
    assert list_reasons(timer, cutoff) == [Reason.ROUND_TIMEOUT]


def test_round_closes_at_the_deadline_although_a_site_is_offline(timer):
    assert not is_overdue(timer, 99.9)
    assert is_overdue(timer, 100)


def test_round_below_quorum_gets_the_bounded_extension():
    assert create_timer(create_config(POLICY)).get_closing_time(149) == 150


@pytest.mark.parametrize(("stall_s", "expected"), [(15, 115), (1000, LATEST_CLOSE_S)])
def test_stalled_peer_moves_the_deadline_up_to_a_limit(timer, stall_s, expected):
    timer.record_stall(stall_s, 90)
    assert not is_overdue(timer, expected - 0.1)
    assert is_overdue(timer, expected)


@pytest.mark.parametrize(("delay_ms", "expected"), [(0, True), (9_000, True), (11_000, False)])
def test_upload_gets_back_only_the_time_that_it_waited_for_the_coordinator(timer, delay_ms, expected):
    timer.record_transfers(0, {"slow": delay_ms}, 110)
    assert is_overdue(timer, 110) == expected


def test_upload_that_has_stopped_holds_nothing(timer):
    timer.record_transfers(0, {"slow": 20_000}, 100)
    assert is_overdue(timer, 102)


def test_upload_that_a_fault_interrupted_can_start_again(timer):
    for now in (80, 98):
        timer.record_transfers(0, {"slow": 0}, now)
    timer.record_node_loss(0, 98)
    assert not is_overdue(timer, 98 + FAILOVER_S - 0.1)
    for now, expected in [(117 + FAILOVER_S, False), (119 + FAILOVER_S, True)]:
        timer.record_transfers(1, {"slow": 0}, now)
        assert is_overdue(timer, now) == expected


def test_challenge_times_out_from_its_release_and_later_after_a_fault(timer):
    timer.record_slot(SAVED, 80)
    assert (list_reasons(timer, 99.9), list_reasons(timer, 100)) == ([], [Reason.AUDIT_TIMEOUT])
    timer.record_node_loss(1, 99)
    assert (list_reasons(timer, 99.9 + FAILOVER_S), list_reasons(timer, 100 + FAILOVER_S)) == (
        [],
        [Reason.AUDIT_TIMEOUT],
    )


def test_flapping_node_does_not_restart_the_timer_of_a_silent_site(timer):
    timer.record_slot(SAVED, 80)
    for now in range(80, 140):
        if now % 12 < 3:
            timer.record_node_loss(1, now)
    assert list_reasons(timer, 140) == [Reason.AUDIT_TIMEOUT]


def test_time_that_this_node_missed_does_not_count_against_a_site(timer):
    timer.record_slot(SAVED, 80)
    timer.record_disturbance(80)
    timer.record_gap(100, 180)
    assert (list_reasons(timer, 199.9), list_reasons(timer, 200)) == ([], [Reason.AUDIT_TIMEOUT])


def test_answer_in_transfer_gets_a_second_timeout_and_no_more(timer):
    timer.record_slot(SAVED, 80)
    for now, expected in [(119.9, []), (120, [Reason.AUDIT_TIMEOUT])]:
        timer.record_transfers(0, {"slow": 0}, now)
        assert list_reasons(timer, now) == expected


def test_delta_that_waits_for_its_evaluation_never_times_out(timer):
    timer.record_slot(replace(SAVED, answers=(ANSWER,) * EXCHANGE_COUNT), 80)
    assert timer.list_timed_out(10 * AUDIT_CUTOFF_S) == []


@pytest.mark.parametrize(("age_s", "expected"), [(300, 120), (420, 0), (421, 0), (5000, 0)])
def test_late_round_delays_the_next_opening_only_by_its_lateness(age_s, expected):
    assert compute_opening_delay_s(POLICY, age_s) == expected


@pytest.mark.parametrize("second_worker_index", [0, 1])
def test_delays_of_successive_requests_to_one_node_add_up(timer, second_worker_index):
    timer.record_slot(SAVED, 80)
    for started_at, worker_index in ((80, 0), (140, second_worker_index)):
        for waited_s in range(1, 61):
            timer.record_transfers(
                0, {"slow": 1000 * waited_s}, started_at + waited_s, worker_index, f"run {started_at}"
            )
    assert (list_reasons(timer, 219.9), list_reasons(timer, 220)) == ([], [Reason.AUDIT_TIMEOUT])


@pytest.mark.parametrize(
    "record_overlap",
    [
        lambda timer: timer.record_disturbance(82),
        lambda timer: timer.record_transfers(1, {"slow": 5000}, 89),
        lambda timer: timer.record_transfers(0, {"slow": 5000}, 89, worker_index=1),
    ],
    ids=["disturbance", "other_node", "other_worker"],
)
def test_overlapping_outages_are_credited_once(timer, record_overlap):
    timer.record_slot(SAVED, 80)
    record_overlap(timer)
    timer.record_transfers(0, {"slow": 10_000}, 90)
    assert (list_reasons(timer, 109.9), list_reasons(timer, 110)) == ([], [Reason.AUDIT_TIMEOUT])


def test_reports_that_arrive_together_lose_no_credit(timer):
    timer.record_slot(SAVED, 80)
    for delay_ms in (2000, 4000, 6000):
        timer.record_transfers(0, {"slow": delay_ms}, 90)
    assert (list_reasons(timer, 105.9), list_reasons(timer, 106)) == ([], [Reason.AUDIT_TIMEOUT])


def test_reports_that_arrive_out_of_order_are_credited_once(timer):
    timer.record_slot(SAVED, 80)
    for now in range(85, 100):
        timer.record_transfers(0, {"slow": 5000 - now % 2}, now)
    assert (list_reasons(timer, 104.9), list_reasons(timer, 105)) == ([], [Reason.AUDIT_TIMEOUT])


@pytest.mark.parametrize(("lost_worker_index", "expected"), [(0, True), (1, False)])
def test_lost_worker_gives_back_only_the_time_of_its_own_uploads(timer, lost_worker_index, expected):
    for now in (80, 98):
        timer.record_transfers(0, {"slow": 0}, now, worker_index=1)
    timer.record_node_loss(0, 98, lost_worker_index)
    timer.record_transfers(1, {"slow": 0}, 115)
    assert is_overdue(timer, 115) == expected


def test_delay_of_an_earlier_step_is_given_back_only_once(timer):
    timer.record_transfers(0, {"slow": 15_000}, 95)
    timer.record_slot(SAVED, 95)
    timer.record_transfers(0, {"slow": 15_000}, 112)
    assert list_reasons(timer, 115) == [Reason.AUDIT_TIMEOUT]


def test_audit_timeout_gives_the_limit_in_force_and_the_received_bytes():
    timer = create_timer(create_config(POLICY))
    for participant in ("slow", "silent"):
        timer.record_slot(create_slot(participant, node_index=0, answers=(ANSWER,)), 10)
    timer.record_transfers(0, {"slow": 0}, 55)
    timer.record_answers({"slow": AnswerProgress(1, 700_000), "silent": AnswerProgress(0, 999)})
    assert [
        refusal.message.removeprefix("challenge 2 of 3 was not answered ") for _, refusal in timer.list_timed_out(55)
    ] == [
        f"within the limit of {limit_s} s: the site had taken 45.0 s since the receipt, and {size} bytes of that "
        "answer had arrived"
        for limit_s, size in ((40, 700_000), (20, 0))
    ]


def test_announced_closing_bound_does_not_move_when_an_upload_extends_the_round(monkeypatch):
    timer, clock = create_timer(create_config(POLICY)), SimpleNamespace(get_time=lambda: now)
    state, active = (
        SimpleNamespace(phase="open", round_number=1, record=1),
        SimpleNamespace(record=1, timer=timer, clock=clock),
    )
    monkeypatch.setattr(estimates, "get_unix_time_ms", lambda: 1000 * now)
    timer.record_slot(PINNED, now := 100)
    before = estimates.estimate_round_times(state, active, None)
    timer.record_transfers(0, {"slow": 20_000}, now := 155)
    after = estimates.estimate_round_times(state, active, None)
    assert before.closes_at_ms < 155_000 < after.closes_at_ms <= after.closes_by_ms == before.closes_by_ms


@pytest.mark.parametrize(("delay_s", "is_announced"), [(0.0, False), (5.0, True)])
def test_overdue_opening_is_not_announced(delay_s, is_announced):
    times = estimates.estimate_round_times(SimpleNamespace(phase="ended", round_number=1), None, delay_s)
    assert (times.next_opening_at_ms is not None) == is_announced
