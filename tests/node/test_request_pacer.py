import asyncio

from coframe.node.rate_limits import BURST_S, PACED_REQUESTS_PER_S, RequestPacer

BURST_COUNT = BURST_S * PACED_REQUESTS_PER_S


async def test_storm_delays_only_its_own_site_and_only_while_it_lasts():
    pacer = RequestPacer()
    storm = [asyncio.create_task(pacer.wait_for_token("storm")) for _ in range(1000)]
    honest = asyncio.create_task(pacer.wait_for_token("honest"))
    await asyncio.sleep(0)
    assert honest.done()
    assert all(request.done() for request in storm[:BURST_COUNT])
    assert not any(request.done() for request in storm[10 * BURST_COUNT :])
    for request in storm:
        request.cancel()
    await asyncio.wait(storm)
    await asyncio.wait_for(pacer.wait_for_token("storm"), 60)  # The cancelled requests would have taken 250 s.
