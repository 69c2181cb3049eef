"""The correction of one node of three, from its peers' clock readings."""

import random

import pytest

from coframe.node.rounds.clock_rates import MAX_FAILURE_COUNT, ClockRates


def measure_rates(*peer_rates: float) -> ClockRates:
    rates = ClockRates(majority=2)
    for now in (100, 102):
        for node_index, rate in enumerate(peer_rates):
            rates.record_reply(node_index, int(1000 * rate * now), now, now)
    return rates


@pytest.mark.parametrize(
    ("peer_rates", "expected"), [((0, 1), 1), ((0,), 1), ((3, 3), 1), ((0.5, 0.5), 0.5), ((0, 0.5), 0.5)]
)
def test_only_a_majority_of_slower_clocks_lowers_the_factor(peer_rates, expected):
    assert measure_rates(*peer_rates).correction_factor == pytest.approx(expected, abs=0.001)


@pytest.mark.parametrize(("peer_rate", "expected"), [(2, 1), (0.5, 0.5), (0.125, 0.125), (0.01, 0.125)])
def test_the_slower_of_two_clocks_counts_up_to_a_bound(peer_rate, expected):
    assert measure_rates(peer_rate).correction_factor == pytest.approx(expected, abs=0.001)


def test_lost_or_rebooted_peer_does_not_count_as_slower():
    lost, rebooted = measure_rates(0.5, 0.25), measure_rates(0.5, 0.5)
    lost.remove_peer(0)
    assert lost.correction_factor == pytest.approx(0.25, abs=0.001)
    lost.remove_peer(1)
    rebooted.record_reply(0, 5, 104, 104)
    assert lost.correction_factor == rebooted.correction_factor == 1


def test_only_consecutive_failures_discard_a_rate():
    rates = measure_rates(0.5)
    for _ in range(MAX_FAILURE_COUNT - 1):
        rates.record_failure(0)
    rates.record_reply(0, 52_000, 104, 104)
    factors = []
    for _ in range(MAX_FAILURE_COUNT):
        rates.record_failure(0)
        factors.append(rates.correction_factor)
    assert factors == pytest.approx([0.5] * (MAX_FAILURE_COUNT - 1) + [1], abs=0.001)


def test_no_delay_of_a_request_or_reply_lowers_the_factor():
    rates, generator, now = ClockRates(majority=1), random.Random(0), 0.0
    for _ in range(10_000):
        request_s, reply_s, idle_s = (generator.choice((0, 0.001, 3)) * generator.random() for _ in range(3))
        rates.record_reply(0, int(1000 * (now + request_s + 77)), now, now + request_s + reply_s)
        now += request_s + reply_s + idle_s
        assert rates.correction_factor == 1


@pytest.mark.parametrize(("earlier_rate", "later_rate"), [(0.25, 1), (1, 0.25)])
def test_change_of_the_rate_counts_within_two_samples(earlier_rate, later_rate):
    rates, peer_time_s = ClockRates(majority=2), 0.0
    for index, rate in enumerate([earlier_rate] * 40 + [later_rate] * 2):
        peer_time_s += 2 * rate
        rates.record_reply(0, int(1000 * peer_time_s), 2 * index, 2 * index + 0.02)
    assert later_rate <= rates.correction_factor <= 1.02 * later_rate
