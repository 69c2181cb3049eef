"""Limits that hold for every route of the table, including any that is added later."""

import asyncio
import dataclasses
import shutil
import time
from contextlib import asynccontextmanager, suppress
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp.test_utils import TestServer
from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin.backup import Backup, write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.node_certificates import update_node_certificates
from coframe.admin.restored_pool import restore_pool
from coframe.admin.root_key import get_root_key_path
from coframe.node import rate_limits
from coframe.node.api import application
from coframe.node.api.application import ROUTES
from coframe.node.api.bodies import BODY_IDLE_TIMEOUT_S
from coframe.node.api.calls import ANY_ROLE
from coframe.node.api.member_routes import UNENROLLED_KEY_HANDLERS
from coframe.node.api.recovery_routes import MAX_HEADER_UPLOAD_COUNT
from coframe.node.api.refusal_pauses import REFUSAL_PAUSE_S
from coframe.node.rate_limits import BURST_S, CONCURRENT_REQUESTS, REQUESTS_PER_S, MemberLimits
from coframe.node.recovery.inputs import HELD_PREFIX
from coframe.node.recovery.log_state import RECOVERY_PREFIX
from coframe.node.runtime import open_metadata
from coframe.node.state.ledger import ATTEMPT_PREFIX, REVISION_PREFIX, SLOT_PREFIX
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.encoding import FORMAT_VERSION, decode_message, encode_message, hash_bytes, hash_message
from coframe.protocol.errors import Reason
from coframe.protocol.members import Member, Role
from coframe.protocol.pool_log import (
    LOG_SYNC_PATH,
    LOG_UPLOAD_PATH,
    RECOVERY_REVISIONS_PATH,
    RECOVERY_WEIGHTS_PATH,
    WitnessReport,
)
from coframe.protocol.read_tokens import create_read_token
from coframe.protocol.round_copies import (
    RECOVERY_ROUNDS_PATH,
    SealedRound,
    encode_copy,
    format_copy_target,
    format_lost_blobs_target,
)
from coframe.protocol.rounds import Revision
from coframe.protocol.signatures import Signed, SigningKey
from tests.node.node_keys import load_node_keys
from tests.node.test_api_limits import build_header
from tests.support.submissions import PAYLOAD_SIZE, build_commitment, expect_refusal, start_api_pool
from tests.support.waiting import wait_until

BODY = b" " * 1000 + b"{}"
PAYLOAD = bytes(PAYLOAD_SIZE)
PAYLOAD_PATH, ANSWER_PATH = "/v1/rounds/{round_number}/payload", "/v1/rounds/{round_number}/answers/{exchange_index}"
WEIGHTS_PATH = RECOVERY_WEIGHTS_PATH + "/{digest}"
BODILESS_PATHS = {  # They reply at once. The last two read a body only in the states "missing_round" and "lost_blob".
    "/v1/admin/rounds/{round_number}/abort",
    "/v1/recovery/rounds/{round_number}",
    "/v1/rounds/{round_number}/lost-blobs/{digest}",
}
WRITE_ROUTES = [route for route in ROUTES if route.method != "GET"]
RESTORE_ROUTES = [route for route in WRITE_ROUTES if route.admits_revoked and "lost-blobs" not in route.path]
in_each_state = pytest.mark.parametrize("state", ["open_round", "restore", "missing_round", "lost_blob"])


def format_target(route, round_number=9):
    """No round 9 exists, so by default no request changes the pool."""
    return route.path.format(
        round_number=round_number, number=1, exchange_index=0, kind="record", digest="0" * 64, size=1
    )


async def send_head(pool, method, target, authorization, size=0, connection=None):
    address = pool.cluster.settings.address
    reader, writer = connection or await asyncio.open_connection(address.host, address.api_port)
    pool.callback(writer.close)
    head = f"{method} {target} HTTP/1.1\r\nHost: pool\r\nAuthorization: {authorization}\r\nContent-Length: {size}\r\n"
    writer.write(head.encode() + b"\r\n")
    return reader, writer


async def start_request(pool, client, method, target, size):
    return await send_head(pool, method, target, build_header(client, method, target, BODY[:size]), size)


async def read_status(reader):
    head = await reader.readuntil(b"\r\n\r\n")
    await reader.readexactly(int(head.partition(b"Content-Length: ")[2].split()[0]))
    return int(head.split()[1])


@dataclasses.dataclass
class Write:
    """A request of a member of its own, whose body the pool is in the state to read."""

    client: object
    method: str
    target: str
    body: bytes = BODY

    async def send_head(self, pool, size=None):
        header = build_header(self.client, self.method, self.target, self.body)
        reader, self.writer = await send_head(pool, self.method, self.target, header, size or len(self.body))
        self.reply = asyncio.create_task(read_status(reader))


async def enroll_writers(pool, routes):
    writes = {}
    for index, route in enumerate(routes):
        role = Role.SITE if Role.SITE in route.roles else min(route.roles)  # That restore revokes the other roles.
        (client,) = await pool.enroll_members(f"member-{index}", role=role)
        round_number = 1 if route.path in (PAYLOAD_PATH, ANSWER_PATH) else 9
        writes[route.path] = Write(client, route.method, format_target(route, round_number))
    assert len(writes) == len(routes)
    return writes


async def prepare_open_round(pool, _directory):
    writes = await enroll_writers(pool, [route for route in WRITE_ROUTES if route not in RESTORE_ROUTES])
    record, uploader, prover = await pool.open_round(), writes[PAYLOAD_PATH].client, writes[ANSWER_PATH].client
    await prover.submit_payload(build_commitment(prover, record, PAYLOAD), PAYLOAD)
    await uploader.send_commitment(build_commitment(uploader, record, PAYLOAD))
    writes[PAYLOAD_PATH].body = PAYLOAD
    return writes


async def prepare_restore(pool, directory):
    """The pool is restored from a backup without a log. It has the header of revision 1, and lacks its weights."""
    writes = await enroll_writers(pool, RESTORE_ROUTES)
    key = load_node_keys(pool.cluster.get_node_directory(0).path).signer
    genesis = (await pool.administrator.get_head()).message
    manifest, _ = await write_backup(pool.administrator, directory / "backup")
    await pool.witness.close()  # It would supply the log.
    await pool.cluster.stop()
    backup = Backup(directory / "backup", replace(manifest, log=UNSET))
    restore_pool(backup, directory / "pool", directory / "restored")
    pool.cluster = await pool.enter_async_context(LocalCluster(directory / "restored"))
    weights = describe_blob(BlobKind.REVISION, 1, BODY)
    first = replace(genesis, number=1, round_number=1, parent_hash=hash_message(genesis), weights=weights)
    second = replace(first, number=2, round_number=2, parent_hash=hash_message(first), base_revision=1)
    await writes[RECOVERY_REVISIONS_PATH].client.request(
        "POST", RECOVERY_REVISIONS_PATH, object, [key.sign_message(first)]
    )
    async with asyncio.timeout(60):  # After each new input, sites get 503 until the node has installed the log again.
        while await read_member_status(pool, writes[RECOVERY_REVISIONS_PATH].client) == 503:
            await asyncio.sleep(0.05)
    writes[RECOVERY_REVISIONS_PATH].body = encode_message([key.sign_message(second)])
    writes[WEIGHTS_PATH].target = WEIGHTS_PATH.format(digest=weights.digest)
    writes[LOG_SYNC_PATH].body = encode_message(WitnessReport(None, None))
    writes[LOG_UPLOAD_PATH].body = encode_message(manifest.log)
    return writes


async def run_aborted_round(pool, site):
    await site.submit_payload(build_commitment(site, await pool.open_round(), PAYLOAD), PAYLOAD)
    await pool.run_command("abort")
    await pool.wait_for_outcome(pool.administrator, 1)


async def prepare_missing_round(pool, directory):
    """The pool is restored from a backup from before round 1, and waits for the site that has that round's copy."""
    (site,) = await pool.enroll_members("site")
    await write_backup(pool.administrator, directory / "backup")
    await run_aborted_round(pool, site)
    sealed = await site.request("GET", format_copy_target(1), SealedRound)
    await pool.run_command("status")  # The restore takes the log with round 1 from the administrator's directory.
    await pool.witness.close()
    await pool.cluster.stop()
    restore_pool(Backup(directory / "backup"), directory / "pool", directory / "restored")
    pool.cluster = await pool.enter_async_context(LocalCluster(directory / "restored"))

    async def is_round_missing():
        await update_node_certificates(pool.administrator, get_root_key_path(directory / "restored/admin"))
        return pool.administrator.trust_root.chain.trust_version > trust_version and await site.request(
            "GET", RECOVERY_ROUNDS_PATH, object
        )

    trust_version = pool.administrator.trust_root.chain.trust_version
    await wait_until(is_round_missing)
    return {(target := f"{RECOVERY_ROUNDS_PATH}/1"): Write(site, "PUT", target, bytes(encode_copy(sealed, b"")))}


async def prepare_lost_blob(pool, directory):
    (site,) = await pool.enroll_members("site")
    await run_aborted_round(pool, site)
    for path in list_payload_files(pool):  # The node may be deleting the working copy, a directory, too.
        shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink(missing_ok=True)
    target = f"{format_lost_blobs_target(1)}/{hash_bytes(PAYLOAD)}"
    return {target: Write(site, "PUT", target, PAYLOAD)}


def list_payload_files(pool):
    return list(pool.cluster.get_node_directory(0).blobs_directory.rglob(f"*{hash_bytes(PAYLOAD)}*"))


STATE_PREPARATIONS = {
    "open_round": prepare_open_round,
    "restore": prepare_restore,
    "missing_round": prepare_missing_round,
    "lost_blob": prepare_lost_blob,
}


@asynccontextmanager
async def start_pool_for_writes(directory, state, **policy):
    """Yield the pool and its ``Write`` objects by path. The states together cover ``WRITE_ROUTES``."""
    async with start_api_pool(directory, tls=False, **policy) as pool:
        yield pool, await STATE_PREPARATIONS[state](pool, directory)


async def add_unenrolled_writes(pool, writes):
    client = await pool.create_client("unknown")
    return writes | {path: Write(client, "POST", path) for path in UNENROLLED_KEY_HANDLERS}


async def start_writes(pool, writes, size=None):
    """Send each head. Return the writes that have a body."""
    for path, write in writes.items():
        await write.send_head(pool, 16 << 10 if size and path in UNENROLLED_KEY_HANDLERS else size)
    for path in BODILESS_PATHS & writes.keys():
        assert await asyncio.wait_for(writes[path].reply, BODY_IDLE_TIMEOUT_S - 5) < 500
    return {path: write for path, write in writes.items() if path not in BODILESS_PATHS}


async def read_member_status(pool, client):
    return await read_status((await start_request(pool, client, "GET", "/v1/member", 0))[0])


async def read_upload_records(pool):
    """Return the metadata that the submissions and the uploads of a restore write, and the payload's files."""
    records = {str(path): b"" for path in list_payload_files(pool)}
    async with open_metadata(pool.cluster.get_node_directory(0)) as store:
        for prefix in (SLOT_PREFIX, ATTEMPT_PREFIX, REVISION_PREFIX, RECOVERY_PREFIX):
            records |= await store.get_prefix(prefix)
    return {key: value for key, value in records.items() if not key.startswith(HELD_PREFIX)}


@in_each_state
async def test_no_route_waits_for_an_oversized_body(tmp_path, state):
    async with start_pool_for_writes(tmp_path, state) as (pool, writes):
        writes = await start_writes(pool, await add_unenrolled_writes(pool, writes), 1 << 40)
        async with asyncio.timeout(BODY_IDLE_TIMEOUT_S - 5):
            assert {path: await write.reply for path, write in writes.items()} == dict.fromkeys(writes, 413)


@in_each_state
async def test_every_route_ends_a_trickling_body(tmp_path, state):
    """A payload ends with its round's deadline, and an answer with the round's end."""

    async def trickle_body(write):
        sent_size = 0
        while not (await asyncio.wait([write.reply], timeout=2))[0]:
            write.writer.write(write.body[sent_size : sent_size + 1])
            sent_size += 1
        assert 0 < sent_size < len(write.body), write.target
        with suppress(asyncio.IncompleteReadError, ConnectionResetError):  # A connection without a member is closed.
            return write.reply.result()

    policy = {"deadline_ms": 30_000, "challenge_timeout_ms": 20_000}
    async with start_pool_for_writes(tmp_path, state, **policy) as (pool, writes):
        expected = {
            path: 409 if path in (PAYLOAD_PATH, ANSWER_PATH) else 503 for path in writes.keys() - BODILESS_PATHS
        }
        writes = await start_writes(pool, await add_unenrolled_writes(pool, writes))
        tasks = {path: asyncio.create_task(trickle_body(write)) for path, write in writes.items()}
        await asyncio.wait(tasks.values(), timeout=4 * BODY_IDLE_TIMEOUT_S)
        assert [path for path, task in tasks.items() if not task.done()] == []
        statuses = {path: task.result() for path, task in tasks.items()}
        assert {path: statuses[path] for path in expected} == expected


async def finish_writes_after(pool, writes, change_members):
    """Call ``change_members`` during the bodies. Return the statuses, and whether the upload records changed."""
    writes = await start_writes(pool, writes)
    for write in writes.values():  # The node has one API worker, which has then authenticated the earlier request.
        assert await read_member_status(pool, write.client) == 200
    if change_members is not None:
        await change_members(pool, [write.client for write in writes.values()])
        for write in writes.values():
            while await read_member_status(pool, write.client) != 401:
                await asyncio.sleep(0.05)
    records = await read_upload_records(pool)
    assert [path for path, write in writes.items() if write.reply.done()] == []
    for write in writes.values():
        write.writer.write(write.body)
    return {path: await write.reply for path, write in writes.items()}, await read_upload_records(pool) != records


async def revoke_members(pool, clients):
    names = [client.credentials.name for client in clients]
    await pool.administrator.request("POST", "/v1/admin/revocations", object, names)


async def replace_keys(pool, clients):
    names = {client.credentials.name for client in clients}
    members = [member for member in await pool.administrator.list_members() if member.name in names]
    await pool.administrator.put_members(
        [replace(member, public_key=SigningKey.generate().public_key) for member in members]
    )


@pytest.mark.parametrize("state", ["open_round"])
async def test_every_write_refuses_a_key_that_is_revoked_during_its_body(tmp_path, state):
    """The uploads of a recovery have the next test."""
    async with start_pool_for_writes(tmp_path, state) as (pool, writes):
        statuses, has_changed = await finish_writes_after(pool, writes, revoke_members)
        assert (statuses, has_changed) == (dict.fromkeys(statuses, 401), False)


@pytest.mark.parametrize("state", ["restore", "missing_round", "lost_blob"])
async def test_recovery_takes_the_uploads_of_a_site_that_is_revoked_during_their_bodies(tmp_path, state):
    """A revoked site may hold the newest revision, or the only copy of a delta."""
    async with start_pool_for_writes(tmp_path, state) as (pool, writes):
        assert await finish_writes_after(pool, writes, revoke_members) == (
            dict.fromkeys(writes.keys() - BODILESS_PATHS, 200),
            True,
        )


@pytest.mark.parametrize("state", ["open_round"])
async def test_every_write_refuses_a_key_that_is_replaced_during_its_body(tmp_path, state):
    """A recovering pool replaces no key."""
    async with start_pool_for_writes(tmp_path, state) as (pool, writes):
        statuses, has_changed = await finish_writes_after(pool, writes, replace_keys)
        assert (statuses, has_changed) == (dict.fromkeys(statuses, 401), False)


@in_each_state
async def test_uploads_of_these_tests_succeed_with_an_unchanged_key(tmp_path, state):
    async with start_pool_for_writes(tmp_path, state) as (pool, writes):
        uploads = {path: writes[path] for path in (PAYLOAD_PATH, ANSWER_PATH)} if state == "open_round" else writes
        assert await finish_writes_after(pool, uploads, None) == (
            dict.fromkeys(uploads.keys() - BODILESS_PATHS, 200),
            True,
        )


async def test_one_key_stores_a_limited_number_of_header_pages(tmp_path):
    """Another member can continue, after which the first one's repeated request succeeds."""
    async with start_pool_for_writes(tmp_path, "restore") as (_, writes):
        key = load_node_keys(tmp_path / "pool/node-0").signer
        (signed,) = decode_message(writes[RECOVERY_REVISIONS_PATH].body, list[Signed[Revision]])
        head = replace(signed.message, version=FORMAT_VERSION)
        pages = [[key.sign_message(replace(head, number=3 + index))] for index in range(MAX_HEADER_UPLOAD_COUNT + 1)]
        first, second = (
            partial(writes[path].client.request, "POST", RECOVERY_REVISIONS_PATH, object)
            for path in (LOG_SYNC_PATH, LOG_UPLOAD_PATH)
        )
        for page in pages[:-1]:
            await first(page)
        with expect_refusal(Reason.UPLOAD_LIMIT):
            await first(pages[-1])
        await second(pages[-1])
        await first(pages[-1])


@pytest.mark.parametrize("role", list(Role))
async def test_every_route_applies_the_members_rate_limit(monkeypatch, role):
    """The real application and limits, with a manual clock and handlers that do nothing."""
    key, clock, context = SigningKey.generate(), SimpleNamespace(now=0.0), Mock(limits=MemberLimits())
    identity = SimpleNamespace(pool_id=SigningKey.generate().public_key)
    client = SimpleNamespace(credentials=SimpleNamespace(identity=identity, key=key))
    context.runtime.identity, context.suspensions.require_continuity = identity, AsyncMock()
    context.membership.authenticate_key = AsyncMock(return_value=Member("member", role, key.public_key))
    routes = [dataclasses.replace(route, roles=ANY_ROLE, handler=AsyncMock(return_value=True)) for route in ROUTES]
    monkeypatch.setattr(application, "ROUTES", routes)
    monkeypatch.setattr(rate_limits, "time", SimpleNamespace(monotonic=lambda: clock.now))

    async def send_request(route):
        reader, writer = connection = await asyncio.open_connection(server.host, server.port)
        header = build_header(client, route.method, format_target(route), b"")
        await send_head(Mock(), route.method, format_target(route), header, connection=connection)
        try:
            return await read_status(reader)
        finally:
            writer.close()

    async with TestServer(application.create_application(context, Mock(), ())) as server:
        for _ in range(BURST_S * REQUESTS_PER_S[role]):
            with context.limits.admit_request(Member("member", role)):
                pass
        for route in routes:
            clock.now += 1.001 / REQUESTS_PER_S[role]
            statuses = [await send_request(route) for _ in range(2)]
            assert (statuses, route.handler.await_count) == ([200, 429], 1), route.path


@pytest.mark.parametrize("role", list(Role))
async def test_every_route_applies_the_members_request_limit(tmp_path, role):
    async with start_api_pool(tmp_path, tls=False) as pool:
        (client,) = await pool.enroll_members("member", role=role)
        poll_count, target = CONCURRENT_REQUESTS[role] + 1, "/v1/round?after=1&wait_ms=25000&version=6"
        polls = [await start_request(pool, client, "GET", target, 0) for _ in range(poll_count)]
        done, pending = await asyncio.wait(
            [asyncio.create_task(read_status(reader)) for reader, _ in polls], return_when=asyncio.FIRST_COMPLETED
        )
        assert [task.result() for task in done] == [429]
        connections = [await start_request(pool, client, route.method, format_target(route), 0) for route in ROUTES]
        token = create_read_token(client.credentials.key, client.credentials.identity.pool_id, int(time.time()) + 600)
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
