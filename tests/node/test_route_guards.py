"""Limits that hold for every route of the table, including any that is added later."""

import asyncio
import time
from contextlib import suppress

import pytest

from coframe.node.api.application import ROUTES
from coframe.node.api.bodies import BODY_IDLE_TIMEOUT_S
from coframe.node.api.member_routes import UNENROLLED_KEY_HANDLERS
from coframe.node.api.refusal_pauses import REFUSAL_PAUSE_S
from coframe.node.rate_limits import CONCURRENT_REQUESTS
from coframe.protocol.members import Role
from coframe.protocol.read_tokens import create_read_token
from tests.node.api_pool import start_api_pool
from tests.node.test_api_limits import build_header

WRITE_ROUTES = [route for route in ROUTES if route.method != "GET"]
BODY = b" " * 1000 + b"{}"


def format_target(route):
    """No round 9 exists, so no request changes the pool."""
    return route.path.format(round_number=9, number=0, exchange_index=0, kind="record", digest="0" * 64, size=1)


async def send_head(pool, method, target, authorization, size=0, connection=None):
    address = pool.cluster.settings.address
    reader, writer = connection or await asyncio.open_connection(address.host, address.api_port)
    pool.stack.callback(writer.close)
    head = f"{method} {target} HTTP/1.1\r\nHost: pool\r\nAuthorization: {authorization}\r\nContent-Length: {size}\r\n"
    writer.write(head.encode() + b"\r\n")
    return reader, writer


async def start_request(pool, client, method, target, size):
    return await send_head(pool, method, target, build_header(client, method, target, BODY[:size]), size)


async def read_status(reader):
    head = await reader.readuntil(b"\r\n\r\n")
    await reader.readexactly(int(head.partition(b"Content-Length: ")[2].split()[0]))
    return int(head.split()[1])


async def start_write_requests(pool, size):
    """Open each write with a member of its own. Return the clients and the connections, by route."""
    requests = {}
    for index, route in enumerate(WRITE_ROUTES):
        (client,) = await pool.enroll_members(f"member-{index}", role=min(route.roles))
        connection = await start_request(pool, client, route.method, format_target(route), size)
        requests[route.method, route.path] = client, connection
    return requests


async def start_unenrolled_requests(pool, size):
    client = await pool.create_client("unknown")
    return {path: (client, await start_request(pool, client, "POST", path, size)) for path in UNENROLLED_KEY_HANDLERS}


async def test_no_route_waits_for_an_oversized_body(tmp_path):
    async with start_api_pool(tmp_path, tls=False) as pool:
        requests = await start_write_requests(pool, 1 << 40) | await start_unenrolled_requests(pool, 16 << 10)
        async with asyncio.timeout(BODY_IDLE_TIMEOUT_S - 5):
            statuses = {route: await read_status(reader) for route, (_, (reader, _)) in requests.items()}
        assert {statuses[path] for path in UNENROLLED_KEY_HANDLERS} == {413}
        assert all(status < 500 for status in statuses.values()), statuses


async def test_every_route_ends_a_trickling_body(tmp_path):
    async def trickle_body(reader, writer):
        reply = asyncio.create_task(read_status(reader))
        while not (await asyncio.wait([reply], timeout=2))[0]:
            writer.write(b" ")
        with suppress(asyncio.IncompleteReadError, ConnectionResetError):  # A connection without a member is closed.
            return reply.result()

    async with start_api_pool(tmp_path, tls=False) as pool:
        requests = await start_write_requests(pool, len(BODY)) | await start_unenrolled_requests(pool, len(BODY))
        async with asyncio.timeout(4 * BODY_IDLE_TIMEOUT_S):
            statuses = await asyncio.gather(*(trickle_body(*connection) for _, connection in requests.values()))
        assert dict(zip(requests, statuses, strict=True))["PUT", "/v1/admin/members"] == 503


async def test_every_write_refuses_a_key_that_is_revoked_during_its_body(tmp_path):
    async with start_api_pool(tmp_path, tls=False) as pool:
        requests = await start_write_requests(pool, len(BODY))
        replies = {route: asyncio.create_task(read_status(reader)) for route, (_, (reader, _)) in requests.items()}
        # A route that needs no body, or refuses the request for the pool's state, replies at once.
        await asyncio.wait(replies.values(), timeout=10)
        waiting = {route: request for route, request in requests.items() if not replies[route].done()}
        assert {("POST", "/v1/admin/reinstatements"), ("PUT", "/v1/admin/assets")} <= waiting.keys()
        names = [client.credentials.name for client, _ in waiting.values()]
        await pool.administrator.request("POST", "/v1/admin/revocations", object, names)
        for client, (_, writer) in waiting.values():
            while await read_status((await start_request(pool, client, "GET", "/v1/member", 0))[0]) != 401:
                await asyncio.sleep(0.05)
            writer.write(BODY)
        assert {route: await replies[route] for route in waiting} == dict.fromkeys(waiting, 401)


@pytest.mark.parametrize("role", list(Role))
async def test_every_route_applies_the_members_request_limit(tmp_path, role):
    async with start_api_pool(tmp_path, tls=False) as pool:
        (client,) = await pool.enroll_members("member", role=role)
        poll_count, target = CONCURRENT_REQUESTS[role] + 1, "/v1/round?after=1&wait_ms=25000"
        polls = [await start_request(pool, client, "GET", target, 0) for _ in range(poll_count)]
        done, pending = await asyncio.wait(
            [asyncio.create_task(read_status(reader)) for reader, _ in polls], return_when=asyncio.FIRST_COMPLETED
        )
        assert [task.result() for task in done] == [429]
        connections = [await start_request(pool, client, route.method, format_target(route), 0) for route in ROUTES]
        token = create_read_token(
            client.credentials.key, client.credentials.identity.public_key, int(time.time()) + 600
        )
        connections += [await send_head(pool, "GET", path, f"Bearer {token}") for path in ("/metrics", "/dashboard")]
        assert {await read_status(reader) for reader, _ in connections} == {429}
        for task in pending:
            task.cancel()


async def test_refusal_of_a_caller_that_is_no_member_pauses_its_connection(tmp_path):
    async with start_api_pool(tmp_path, tls=False) as pool:
        client = await pool.create_client("unknown")
        requests = [("GET", path, "Bearer invalid", 401) for path in ("/metrics", "/dashboard")]
        requests += [("POST", path, build_header(client, "POST", path, b""), 400) for path in UNENROLLED_KEY_HANDLERS]
        for method, path, authorization, expected_status in requests:
            started_at, connection = time.monotonic(), None
            for _ in range(2):
                connection = await send_head(pool, method, path, authorization, connection=connection)
                assert await read_status(connection[0]) == expected_status
            assert time.monotonic() - started_at >= 0.9 * REFUSAL_PAUSE_S, path
