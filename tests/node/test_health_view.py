"""The health view, and the estimate of each link's round trip."""

import pytest

from coframe.node.detection.round_trips import CONFIRMATION_COUNT, WINDOW_S, RoundTripEstimator
from coframe.protocol.health import HealthView, NodeState


def test_round_trip_is_symmetric_and_survives_the_loss_of_one_end():
    view = HealthView(0, (NodeState.HEALTHY,) * 3, round_trips_ms=((0, 80, 150), (70, 0, 250), ()))
    assert view.get_round_trip_s(1) == view.get_round_trip_s(0, 1) == 0.07
    assert view.get_round_trip_s(1, 2) == 0.25
    assert view.get_round_trip_s(0) == view.get_round_trip_s(6) == 0


def test_view_lists_nodes_by_state_and_region():
    view = HealthView(0, (NodeState.HEALTHY, NodeState.DEGRADED, NodeState.UNREACHABLE), ("a", "a"))
    assert (view.list_healthy_nodes(), view.list_available_nodes()) == ([0], [0, 1])
    assert (view.list_region_nodes("a"), view.list_region_nodes("node-2")) == ([0, 1], [2])


@pytest.mark.parametrize(
    ("durations_s", "expected_ms"),
    [
        ([0.3, 0.1], 0),
        ([0.3, 0.1, 0.11, 1.5, 1.5], 100),
        ([0.1, 0.1, 0.1, 0.095], 100),
        ([0.1, 0.1, 0.1, 0.05], 50),
        ([0.1, 0.1, 0.1, 0.004], 0),
        ([1.9, 1.9, 1.9], 500),
    ],
)
def test_estimate_ignores_handshakes_queues_and_small_changes(durations_s, expected_ms):
    estimator = RoundTripEstimator()
    for now, duration_s in enumerate(durations_s):
        estimator.record_sample(duration_s, now)
    assert estimator.round_trip_ms == expected_ms


@pytest.mark.parametrize(
    ("durations_ms", "expected"),
    [([270, 225, 90, 130, 37, 60, 22, 45, 24, 4], {0}), ([290, 71, 95, 70, 73, 140, 72, 75], {0, 70})],
)
def test_busy_machine_never_appears_distant(durations_ms, expected):
    estimator, estimates_ms = RoundTripEstimator(CONFIRMATION_COUNT), set()
    for now, duration_ms in enumerate(durations_ms):
        estimator.record_sample(duration_ms / 1000, now)
        estimates_ms.add(estimator.round_trip_ms)
    assert estimator.is_measured and estimates_ms == expected


def test_estimate_follows_a_longer_route_within_two_windows():
    estimator = RoundTripEstimator()
    for now in range(2 * int(WINDOW_S) + 1):
        estimator.record_sample(0.07 if now < 10 else 0.2, now)
    assert estimator.round_trip_ms == 200
