import asyncio
import os
import random

from yarl import URL

from coframe.client.http_session import create_session
from coframe.node.api.application import ROUTES
from coframe.node.api.bodies import BODY_IDLE_TIMEOUT_S
from coframe.node.api.connections import MAX_ANONYMOUS_CONNECTIONS
from coframe.node.rate_limits import CONCURRENT_REQUESTS
from coframe.protocol.authorization import RequestClaim, build_authorization
from coframe.protocol.encoding import decode_message, encode_message, hash_bytes
from coframe.protocol.errors import Reason
from coframe.protocol.members import Role
from coframe.protocol.rounds import Refusal
from tests.support.submissions import PAYLOAD_SIZE, build_commitment, start_api_pool

PAYLOAD = os.urandom(PAYLOAD_SIZE)


def build_header(client, method, target, body):
    claim = RequestClaim(client.credentials.identity.pool_id, method, target, hash_bytes(body))
    return build_authorization(client.credentials.key, claim)


async def send_once(session, client, method, target, body=b"", signed_body=None):
    """Return the status and the reason code, with no retry."""
    url = URL(client.credentials.identity.node_urls[0] + target, encoded=True)
    headers = {"Authorization": build_header(client, method, target, body if signed_body is None else signed_body)}
    async with session.request(method, url, data=body, headers=headers) as response:
        content = await response.read()
        return response.status, None if response.ok else decode_message(content, Refusal).reason


async def test_flooding_site_is_limited_and_a_site_at_the_same_address_is_not(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        flooder, fast_sender, site = await pool.enroll_members("flooder", "fast-sender", "site")
        record = await pool.open_round()
        async with create_session(site.credentials.identity, None) as session:
            polls = [
                asyncio.create_task(send_once(session, flooder, "GET", "/v1/round?after=1&wait_ms=25000&version=6"))
                for _ in range(CONCURRENT_REQUESTS[Role.SITE] + 1)
            ]
            done, pending = await asyncio.wait(polls, return_when=asyncio.FIRST_COMPLETED)
            assert [task.result() for task in done] == [(429, Reason.RATE_LIMITED)]
            assert (await site.submit_payload(build_commitment(site, record, PAYLOAD), PAYLOAD)).receipt is not None
            for task in pending:
                task.cancel()
            assert (await flooder.get_member()).name == "flooder"

            async def send_requests():
                return {await send_once(session, fast_sender, "GET", "/v1/member") for _ in range(100)}

            # On a busy machine, one connection stays below the limit of requests per second.
            replies = await asyncio.gather(*(send_requests() for _ in range(CONCURRENT_REQUESTS[Role.SITE] - 1)))
            assert set().union(*replies) == {(200, None), (429, Reason.RATE_LIMITED)}


async def test_idle_and_trickling_connections_do_not_block_a_site(tmp_path):
    async with start_api_pool(tmp_path, tls=False) as pool:
        trickler, site = await pool.enroll_members("trickler", "site")
        record = await pool.open_round()
        await trickler.send_commitment(build_commitment(trickler, record, PAYLOAD))
        address, target = pool.cluster.settings.address, "/v1/rounds/1/payload?offset=0"
        connections = []
        for _ in range(MAX_ANONYMOUS_CONNECTIONS + 20):
            connections.append(await asyncio.open_connection(address.host, address.api_port))
            connections[-1][1].write(b"GET /v1/ro")
        _, upload = await asyncio.open_connection(address.host, address.api_port)
        header = build_header(trickler, "PUT", target, b"")
        upload.write(
            f"PUT {target} HTTP/1.1\r\nHost: pool\r\nAuthorization: {header}\r\n"
            f"Content-Length: {PAYLOAD_SIZE}\r\n\r\nx".encode()
        )
        assert (await site.submit_payload(build_commitment(site, record, PAYLOAD), PAYLOAD)).receipt is not None
        (oldest_reader, _), (newest_reader, _) = connections[0], connections[-1]
        (oldest_reply,) = await asyncio.gather(asyncio.wait_for(oldest_reader.read(), 10), return_exceptions=True)
        assert oldest_reply == b"" or isinstance(oldest_reply, ConnectionResetError)
        assert not newest_reader.at_eof()
        # The stalled stream does not keep its own site from uploading again.
        status = await trickler.get_submission(1)
        assert status.receipt is None
        for writer in (upload, *(writer for _, writer in connections)):
            writer.close()


async def test_answer_that_waits_behind_a_trickling_one_does_not_hold_the_round_open(tmp_path):
    async with start_api_pool(tmp_path, tls=False, challenge_timeout_ms=3000) as pool:
        (site,) = await pool.enroll_members("site")
        await site.submit_payload(build_commitment(site, await pool.open_round(), PAYLOAD), PAYLOAD)
        address, target, answer = pool.cluster.settings.address, "/v1/rounds/1/answers/0", bytes(1000)
        writers = [(await asyncio.open_connection(address.host, address.api_port))[1] for _ in range(2)]
        for writer in writers:
            writer.write(
                f"PUT {target} HTTP/1.1\r\nHost: pool\r\nAuthorization: {build_header(site, 'PUT', target, answer)}\r\n"
                f"Content-Length: {len(answer)}\r\n\r\n".encode()
            )
        async with asyncio.timeout(2 * BODY_IDLE_TIMEOUT_S):
            while await site.get_outcome(1, wait_ms=1000) is None:
                for writer in writers:
                    writer.write(b"\0")
        assert (await site.get_submission(1)).verdict.refusal.reason == Reason.AUDIT_TIMEOUT
        for writer in writers:
            writer.close()


async def test_body_must_match_its_signed_hash(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        (site,) = await pool.enroll_members("site")
        body = encode_message(build_commitment(site, await pool.open_round(), PAYLOAD))
        async with create_session(site.credentials.identity, None) as session:
            target = "/v1/rounds/1/commitment"
            assert await send_once(session, site, "POST", target, body, b"other") == (401, Reason.UNAUTHENTICATED)
            assert await send_once(session, site, "POST", target, bytes(1 << 20)) == (413, Reason.REQUEST_TOO_LARGE)
            assert await send_once(session, site, "POST", target, body) == (200, None)


async def test_answer_target_that_the_regions_would_not_verify_is_refused(tmp_path):
    """With several regions, a recorded answer with such a target would excuse a forger."""
    async with start_api_pool(tmp_path) as pool:
        (site,) = await pool.enroll_members("site")
        await site.submit_payload(build_commitment(site, await pool.open_round(), PAYLOAD), PAYLOAD)
        async with create_session(site.credentials.identity, None) as session:
            target = "/v1/rounds/1/answers/0"
            for variant in ("/v1/rounds/01/answers/0", "/v1/rounds/1/%61nswers/0", f"{target}?padding={100 * '0'}"):
                assert await send_once(session, site, "PUT", variant, b"answer") == (400, Reason.MALFORMED_REQUEST)
            assert await send_once(session, site, "PUT", target, b"answer") == (200, None)


async def test_fuzzed_parameters_and_bodies_always_get_a_reason_code(tmp_path):
    generator = random.Random(1)
    values = ["0", "1", "2", "-1", "1e3", "9" * 15, "9" * 400, "%00", "%ff", "%D9%A3", "record", "submission", "a" * 64]
    bodies = [b"", b"{}", b"[]", b"null", b"[{}]", b"\xff", b"[" * 9000, b'{"version":2}', b'{"token":"\\ud800"}']
    async with start_api_pool(tmp_path) as pool:
        sites = await pool.enroll_members(*(f"site-{index}" for index in range(4)))
        await pool.open_round()
        async with create_session(pool.administrator.credentials.identity, None) as session:
            for _ in range(700):
                route = generator.choice(ROUTES)
                path = "/".join(generator.choice(values) if "{" in part else part for part in route.path.split("/"))
                if path == "/v1/admin/rounds/1/abort":
                    continue  # A valid request, which would end the round.
                name = generator.choice(["after", "offset", "start", "limit", "previous"])
                client = generator.choice(sites) if Role.SITE in route.roles else pool.administrator
                target = f"{path}?{name}={generator.choice(values)}"
                status, reason = await send_once(session, client, route.method, target, generator.choice(bodies))
                assert status < 500, (route.method, target, reason)
        assert (await pool.administrator.get_round()).phase == "open"
