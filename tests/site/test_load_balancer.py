"""A site has only a load balancer's address, and its open connections lead to the one node that sends wrong bytes."""

import asyncio
from contextlib import suppress

import pytest
from yarl import URL

from coframe.client.connection import Connection
from coframe.client.transport import PoolClient
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.rounds import Verdict
from tests.site.test_client import run_audited_round


class LoadBalancer:
    """Sends each new connection to node 0, and to node 1 once the client has left a node twice."""

    def __init__(self, nodes) -> None:
        self.nodes, self.departure_count = nodes, 0

    async def forward_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async def copy_bytes(source: asyncio.StreamReader, target: asyncio.StreamWriter) -> None:
            with suppress(OSError):
                while data := await source.read(1 << 16):
                    target.write(data)
                    await target.drain()
            target.close()

        url = URL(self.nodes[self.departure_count >= 2].url)
        node_reader, node_writer = await asyncio.open_connection(url.host, url.port)
        await asyncio.gather(copy_bytes(reader, node_writer), copy_bytes(node_reader, writer))


@pytest.fixture
async def credentials(credentials, nodes, monkeypatch):
    def count_departure(connection: Connection, *arguments) -> None:
        balancer.departure_count += 1
        leave_node(connection, *arguments)

    balancer, leave_node = LoadBalancer(nodes), Connection.leave_node
    monkeypatch.setattr(Connection, "leave_node", count_departure)
    monkeypatch.setattr(Connection, "count_pool_nodes", lambda _: len(nodes))  # The mock pool has no key set.
    async with await asyncio.start_server(balancer.forward_connection, "127.0.0.1") as server:
        yield credentials.with_node_urls((f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}",))


async def test_wrong_challenge_costs_no_audit(pool, nodes, create_site):
    async with create_site() as site:
        pool.open_round()
        submission = await site.prepare_submission(await site.wait_for_round())
        nodes[0].reply_damage = rb'"proofs":\["'
        await site.answer_audit(submission, await site.submit(submission))
    assert len(pool.slots[1].answers) == EXCHANGE_COUNT


async def test_wrong_proof_is_no_evidence_against_the_pool(pool, nodes, create_site):
    nodes[0].reply_damage = rb'"payload_hash":"'
    async with create_site() as site:
        entry = await run_audited_round(pool, site)
    assert (entry.verdict, entry.error_code) == (Verdict(None), None)
    assert any(target.endswith("/proof") for target in nodes[0].targets)


async def test_corrupt_download_is_repeated_on_new_connections(pool, nodes, credentials):
    nodes[0].corrupts_blobs = True
    async with PoolClient(credentials) as client:
        assert await client.download_blob(pool.add_blob(b"content")) == b"content"
