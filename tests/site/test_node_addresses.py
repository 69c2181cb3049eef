"""A running client uses every list of addresses that it confirms, without waiting for a round."""

import asyncio
import errno
from unittest.mock import Mock

import pytest

from coframe.client import node_addresses
from coframe.client.credentials import load_credentials, save_credentials
from coframe.client.transport import PoolClient
from tests.site.mock_pool import wait_until


@pytest.fixture
async def client(credentials, nodes, tmp_path):
    save_credentials(tmp_path, credentials)
    for node in nodes:
        node.node_urls = list(credentials.identity.node_urls)
    async with PoolClient(credentials) as client:
        poller = asyncio.create_task(node_addresses.follow_node_urls(client, tmp_path))
        yield client
        poller.cancel()
        await asyncio.wait([poller])


async def test_client_adopts_a_shorter_list_while_a_request_is_on_a_removed_node(client, nodes, tmp_path):
    async def block_head_request(_, request):
        if request.path == "/v1/head":
            await asyncio.Event().wait()

    nodes[2].on_point = block_head_request
    client.connection.select_node(2)
    request = asyncio.create_task(client.get_head())
    await wait_until(lambda: "/v1/head" in nodes[2].targets)
    for node in nodes:
        node.node_urls = [nodes[0].url]
    await wait_until(lambda: load_credentials(tmp_path).identity.node_urls == (nodes[0].url,))
    assert client.connection.node_urls == (nodes[0].url,)
    await nodes[2].inject_fault("kill")
    await request
    assert "/v1/head" in nodes[0].targets


async def test_client_adopts_a_list_that_it_cannot_save(client, nodes, monkeypatch):
    save_node_urls = Mock(side_effect=OSError(errno.ENOSPC, "No space left on device"))
    monkeypatch.setattr(node_addresses, "save_node_urls", save_node_urls)
    urls = (nodes[0].url, nodes[1].url, "http://127.0.0.1:1")
    for node in nodes:
        node.node_urls = list(urls)
    await wait_until(lambda: save_node_urls.called)
    assert client.connection.node_urls == urls
