"""Sites use the nearest healthy node, and spread over the nodes that are equally near."""

import asyncio
import math
from collections import Counter

import pytest

from coframe.client.node_order import group_nodes, order_nodes
from coframe.client.transport import PoolClient
from coframe.protocol.routing import CHECKING_NODES_HEADER
from tests.site.mock_pool import wait_until
from tests.site.test_client import run_audited_round

CHECKING_NODES = (0, 1, 2, 3)


@pytest.mark.parametrize(
    ("round_trips_ms", "preferred_nodes", "expected"),
    [
        ((71, 72, 1, 3, 250), (), ((2, 3), (0, 1), (4,))),
        ((150, 151, 250, 252, 1), (), ((4,), (0, 1), (2, 3))),
        ((150, 151, 250, 252, 1), CHECKING_NODES, ((0, 1), (2, 3), (4,))),
        ((110, 112, 180, 181, 100), (), ((0, 1, 4), (2, 3))),
        ((math.inf, 2, math.inf, math.inf, 150), CHECKING_NODES, ((1,), (4,), (0, 2, 3))),
    ],
)
def test_nodes_are_grouped_by_preference_and_then_by_distance(round_trips_ms, preferred_nodes, expected):
    assert group_nodes([value / 1000 for value in round_trips_ms], preferred_nodes) == expected


@pytest.mark.parametrize("rank_step", [1, 2, 3])
def test_one_regions_sites_spread_evenly_over_each_tier(rank_step):
    orders = [order_nodes(((2, 3), (0, 1), (4,)), rank_step * index) for index in range(100)]
    assert all(sorted(order[:2]) == [2, 3] and sorted(order[2:4]) == [0, 1] and order[4] == 4 for order in orders)
    for position in (0, 2):
        assert min(Counter(order[position] for order in orders).values()) >= 47


def set_distances(nodes, round_trips_s):
    for node, round_trip_s in zip(nodes, round_trips_s, strict=True):
        node.round_trip_s, node.reply_headers = round_trip_s, {CHECKING_NODES_HEADER: "0,1"}


async def test_site_downloads_from_the_nearest_node_and_uploads_to_the_nearest_checking_one(pool, nodes, create_site):
    set_distances(nodes, (0.8, 0.3, 0))
    async with create_site(rank=0) as site:
        assert (await run_audited_round(pool, site)).revision == 1
        await wait_until(lambda: "/v1/time" in nodes[2].targets)
    assert [any("/payload" in target for target in node.targets) for node in nodes] == [False, True, False]
    assert nodes[2].count_downloads({pool.revisions[0].weights.digest, pool.revisions[1].update.digest}) == 2


async def test_waiting_upload_moves_to_a_nearer_node_that_has_begun_to_check(pool, nodes, create_site):
    async def queue_upload(point, _request):
        if point == "commitment":
            for node in nodes:
                node.reply_headers = {CHECKING_NODES_HEADER: "1,2"}
            await asyncio.Event().wait()

    set_distances(nodes, (0.8, 0.3, 0))
    nodes[1].on_point = queue_upload
    async with create_site(rank=0) as site:
        site.pool.connection.idle_timeout_s = 3600
        assert (await run_audited_round(pool, site)).revision == 1
    assert [any("/payload" in target for target in node.targets) for node in nodes] == [False, False, True]


async def test_client_moves_to_the_next_nearest_node_and_later_returns(nodes, credentials, monkeypatch):
    set_distances(nodes, (1.0, 0.3, 0))
    async with PoolClient(credentials) as client:
        await client.get_round()
        await client.connection.monitor.distances.is_measured.wait()
        nodes[2].proxy_status = 502
        await client.request("PUT", "/v1/trust", object)
        assert client.connection.node_index == 1
        monkeypatch.setattr("coframe.client.connection.RETURN_DELAY_S", 0)
        await client.get_round()
        assert client.connection.node_index == 2


async def test_download_uses_the_nearest_node_again_after_an_upload_has_left_it(nodes, credentials):
    set_distances(nodes, (1.0, 0.3, 0))
    async with PoolClient(credentials) as client:
        await client.get_round()
        await (connection := client.connection).monitor.distances.is_measured.wait()
        connection.monitor.distances.record_checking_nodes([0, 1, 2])
        connection.set_uploading(True)
        connection.leave_node(2)
        assert connection.node_index == 1
        connection.set_uploading(False)
        assert connection.node_index == 2


async def test_client_of_one_data_centre_measures_nothing(nodes, credentials):
    async with PoolClient(credentials) as client:
        client.connection.select_node(1)
        await client.get_round()
        await client.connection.monitor.distances.wait_for_first_pass()
        assert not client.connection.monitor.distances.is_measured.is_set()
        assert client.connection.node_index == 1


async def test_client_forgets_the_distances_once_the_pool_names_no_checking_nodes(nodes, credentials):
    set_distances(nodes, (0.3, 0, 0))
    async with PoolClient(credentials) as client:
        client.connection.select_node(0)
        await client.get_round()
        await client.connection.monitor.distances.is_measured.wait()
        for node in nodes:
            node.reply_headers = {}
        await client.get_round()
        assert client.connection.node_index != 0
        await client.get_round()
        assert client.connection.node_index == 0
