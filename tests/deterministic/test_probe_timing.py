"""The real prober on node 0 of three, in virtual time: node 1's link has recovered, and node 2's has become slow."""

import asyncio
from types import SimpleNamespace

import pytest

from coframe.concurrency.tasks import run_until_first
from tests.deterministic.loop import START_TIME_S, VirtualLoop
from tests.node.probed_peers import create_prober

FAST_BYTES_PER_S, SLOW_BYTES_PER_S = 1e9, 1e5
MAX_DETECTION_S = 5.0  # A third of the default budget for the publication.


def measure_detection_time(passed_probe_count: int, queueing_delay_s: float) -> float:
    """Return the seconds until node 0 suspects only node 2, whose requests also wait for ``queueing_delay_s``."""
    loop = VirtualLoop(lambda *_: 0.0)

    async def send_request(node_index, _request, body=b""):
        await asyncio.sleep(
            queueing_delay_s + len(body) / SLOW_BYTES_PER_S if node_index == 2 else len(body) / FAST_BYTES_PER_S
        )

    async def wait_for_detection():
        while peers.detector.probed_nodes != {2}:
            await asyncio.sleep(0.01)

    prober, peers = create_prober(
        SimpleNamespace(
            node_index=0, node_count=3, fault_tolerance=1, list_live_nodes=lambda: [0, 1, 2], send_request=send_request
        )
    )
    peers.record_evidence([1], {})
    prober._pass_counts[1] = passed_probe_count
    try:
        loop.run_main(run_until_first(prober.run(), wait_for_detection(), asyncio.sleep(60)))
        if loop.violation is not None:
            raise loop.violation
        return loop.time() - START_TIME_S
    finally:
        loop.close()


@pytest.mark.parametrize("passed_probe_count", range(4))
def test_recovery_probe_does_not_wait_for_a_reference_that_has_become_slow(passed_probe_count):
    assert measure_detection_time(passed_probe_count, queueing_delay_s=0) <= MAX_DETECTION_S


def test_saturated_link_replaces_a_recovered_one_within_a_third_of_the_publication_budget():
    assert measure_detection_time(0, queueing_delay_s=3) <= MAX_DETECTION_S


@pytest.mark.parametrize("queueing_delay_s", [0.5, 0.9, 1.5])
def test_queue_below_the_probe_timeout_delays_no_detection(queueing_delay_s):
    assert measure_detection_time(0, queueing_delay_s) <= MAX_DETECTION_S
