"""A loopback HTTP server in front of a ``MockPool``. It can be killed, paused, cut off or made slow."""

import asyncio
import contextlib
import re
import socket
from collections import defaultdict
from collections.abc import Awaitable, Callable

from aiohttp import web
from msgspec.structs import replace

from coframe.protocol.api import JoinRequest, NextRound, PoolSettings, RosterEntry, RoundStatus
from coframe.protocol.authorization import verify_authorization
from coframe.protocol.encoding import decode_message, encode_message, hash_bytes, hash_message
from coframe.protocol.error_reports import ErrorReport
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Member
from coframe.protocol.nodes import hash_node_urls
from coframe.protocol.pool_log import (
    LOG_SYNC_PATH,
    LOG_UPLOAD_PATH,
    RECOVERY_REVISIONS_PATH,
    RECOVERY_WEIGHTS_PATH,
    LogSegment,
    WitnessReport,
)
from coframe.protocol.readers import READER_HISTORY_PATH
from coframe.protocol.releases import RELEASE, RELEASE_HEADER
from coframe.protocol.round_copies import RECOVERY_ROUNDS_PATH, format_copy_target, format_lost_blobs_target
from coframe.protocol.rounds import Commitment, Receipt, Refusal, Revision
from coframe.protocol.signatures import Signed
from coframe.protocol.stalls import PROGRESS_PATH, PoolProgress
from coframe.protocol.trust import TRUST_PATH
from coframe.storage.clock import get_unix_time_ms
from tests.site.mock_pool import MockPool, Slot, wait_until

CHUNK_BYTES = 1 << 16


def build_reply(message: object, status: int = 200) -> web.Response:
    return web.Response(body=encode_message(message), status=status, content_type="application/json")


class MockNode:
    def __init__(self, pool: MockPool) -> None:
        self.pool = pool
        self.url = ""
        self.release = RELEASE
        self.is_paused = False  # Answers nothing.
        self.is_cut_off = False  # Reports that it is not ready, and answers nothing else.
        self.is_busy = False  # Reports that it is ready, and answers nothing else.
        self.round_trip_s = 0.0  # Delays the probes by which a site measures its distance.
        self.reply_headers: dict[str, str] = {}
        self.corrupts_blobs = False
        self.reply_damage: bytes | None = None  # A pattern. The digit that follows each match in a reply is changed.
        self.proxy_status: int | None = None  # Of an HTML page that replaces the reply to each PUT.
        self.revision_count_limit: int | None = None
        self.uploads: dict[int, bytearray] = defaultdict(bytearray)
        self.targets: list[str] = []
        self.paths_by_connection: defaultdict[object, list[str]] = defaultdict(list)  # Background requests included.
        self.node_urls: list[str] | None = None  # None imitates a node without that endpoint.
        self.error_reports: list[Signed[ErrorReport]] | None = []  # None imitates a node without that endpoint.
        # Awaited with the name of each point in a request, such as commitment, upload, saved, answer or outcome.
        self.on_point: Callable[[str, web.Request], Awaitable[None]] | None = None

    async def start(self) -> None:
        application = web.Application(middlewares=[self._authenticate], client_max_size=1 << 28)
        application.on_response_prepare.append(self._add_headers)
        application.add_routes(
            [
                web.get("/ready", self._get_readiness),
                web.get("/health", self._get_health),
                web.post("/v1/join", self._join_pool),
                web.get("/v1/member", self._get_member),
                web.get(TRUST_PATH, self._get_trust_chain),
                web.put(TRUST_PATH, self._get_trust_chain),
                web.get("/v1/readers", self._list_readers),
                web.get(READER_HISTORY_PATH, self._get_reader_history),
                web.put("/v1/error-report", self._receive_error_report),
                web.get(PROGRESS_PATH, self._get_progress),
                web.get("/v1/rounds/{round}/roster-entry", self._get_roster_entry),
                web.get("/v1/rounds/{round}/proof", self._get_proof),
                web.post("/v1/rounds/{round}/proof", self._get_proof),
                web.post(LOG_SYNC_PATH, self._synchronize_log),
                web.post(LOG_UPLOAD_PATH, self._receive_log),
                web.post(RECOVERY_REVISIONS_PATH, self._receive_revisions),
                web.put(RECOVERY_WEIGHTS_PATH + "/{digest}", self._receive_weights),
                web.get(RECOVERY_ROUNDS_PATH, self._get_null),
                web.get(format_copy_target("{round}"), self._get_null),
                web.get(format_lost_blobs_target("{round}"), self._get_null),
                web.get("/v1/round", self._get_round),
                web.get("/v1/head", self._get_head),
                web.get("/v1/node-urls", self._get_node_urls),
                web.get("/v1/time", self._get_time),
                web.get("/v1/admin/settings", self._get_settings),
                web.get("/v1/next-round", self._get_next_round),
                web.get("/v1/revisions", self._list_revisions),
                web.post("/v1/rounds/{round}/commitment", self._pin_commitment),
                web.put("/v1/rounds/{round}/payload", self._receive_payload),
                web.put("/v1/rounds/{round}/answers/{index}", self._receive_answer),
                web.get("/v1/rounds/{round}/submission", self._get_submission),
                web.get("/v1/rounds/{round}/outcome", self._get_outcome),
                web.get("/v1/blobs/{kind}/{round}/{digest}/{size}", self._send_blob),
            ]
        )
        self._runner = web.AppRunner(application, handler_cancellation=True, shutdown_timeout=0.01)
        await self._runner.setup()
        # Bound but not listening: the port stays reserved, and refuses connections while the node is stopped.
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        self._reservation.bind(("127.0.0.1", 0))
        await self._start_listener()
        self.url = f"http://127.0.0.1:{self._reservation.getsockname()[1]}"

    async def _start_listener(self) -> None:
        self._site = web.TCPSite(self._runner, *self._reservation.getsockname(), reuse_port=True)
        await self._site.start()

    async def close(self) -> None:
        await self._runner.cleanup()
        self._reservation.close()

    async def inject_fault(self, fault: str) -> None:
        """``fault`` is kill, reset, pause, cut_off or busy."""
        if fault in ("kill", "reset"):
            if fault == "kill":
                await self._site.stop()
            for connection in self._runner.server.connections:
                if connection.transport is not None:
                    connection.transport.abort()
        self.is_paused, self.is_cut_off, self.is_busy = fault == "pause", fault == "cut_off", fault == "busy"

    async def refuse_connections(self, duration_s: float) -> None:
        """Stop listening and close idle connections, but leave open requests unanswered, as a reboot does."""
        await self._site.stop()
        for connection in self._runner.server.connections:
            if connection._waiter is not None and connection.transport is not None:
                connection.transport.abort()
        await asyncio.sleep(duration_s)
        await self._start_listener()

    def count_downloads(self, digests: set[str]) -> int:
        return sum(target.startswith("/v1/blobs/") and target.split("/")[5] in digests for target in self.targets)

    async def _add_headers(self, _: web.Request, response: web.StreamResponse) -> None:
        response.headers.update({RELEASE_HEADER: self.release, **self.reply_headers})

    async def _pass_point(self, name: str, request: web.Request) -> None:
        if self.on_point is not None:
            await self.on_point(name, request)
        await wait_until(lambda: not (self.is_paused or self.is_cut_off or self.is_busy))

    @web.middleware
    async def _authenticate(self, request: web.Request, handler: Callable) -> web.StreamResponse:
        self.paths_by_connection[request.protocol].append(request.path)
        if request.path in ("/ready", "/health", LOG_SYNC_PATH):  # A site sends these in the background.
            return await handler(request)
        self.targets.append(request.raw_path)
        await self._pass_point("request", request)
        if self.proxy_status is not None and request.method == "PUT":
            await request.read()
            return web.Response(status=self.proxy_status, text="<html></html>")
        try:
            header = request.headers["Authorization"]
            _, body_hash = verify_authorization(header, self.pool.key.public_key, request.method, request.raw_path)
            assert body_hash is None or body_hash == hash_bytes(await request.read())
            response = await handler(request)
            if self.reply_damage is not None and isinstance(response, web.Response) and response.body:
                pattern = b"(" + self.reply_damage + b")(.)"
                response.body = re.sub(pattern, lambda match: match[1] + b"%d" % (match[2] == b"0"), response.body)
            return response
        except RefusalError as error:
            return build_reply(Refusal(error.reason, error.message), 409)

    async def _get_trust_chain(self, _: web.Request) -> web.Response:
        return build_reply(self.pool.trust_chain)

    async def _get_health(self, _: web.Request) -> web.Response:
        await asyncio.sleep(self.round_trip_s)
        return web.Response(text="alive\n")

    async def _get_readiness(self, _: web.Request) -> web.Response:
        await wait_until(lambda: not self.is_paused)
        return web.Response(status=503 if self.is_cut_off else 200)

    async def _receive_error_report(self, request: web.Request) -> web.Response:
        if self.error_reports is None:
            return build_reply(Refusal(Reason.NOT_FOUND, "there is no endpoint"), 404)
        self.error_reports.append(decode_message(await request.read(), Signed[ErrorReport]))
        return build_reply(None)

    async def _join_pool(self, request: web.Request) -> web.Response:
        decode_message(await request.read(), JoinRequest)
        await self._pass_point("join", request)
        return await self._get_member(request)

    async def _get_member(self, request: web.Request) -> web.Response:
        (name,) = self.pool.roster.public_keys
        return build_reply(Member(name, public_key=request.headers["Authorization"].split()[1]))

    async def _refuse_endpoint(self, _: web.Request) -> web.Response:
        return build_reply(Refusal(Reason.NOT_FOUND, "there is no endpoint"), 404)

    async def _get_next_round(self, _: web.Request) -> web.Response:
        config = self.pool.next_config or self.pool.config
        return build_reply(NextRound(self.pool.add_blob(encode_message(config)), config.rounds.quorum))

    async def _get_settings(self, _: web.Request) -> web.Response:
        return build_reply(PoolSettings(self.pool.add_blob(encode_message(self.pool.config))))

    async def _get_time(self, _: web.Request) -> web.Response:
        return build_reply(get_unix_time_ms())

    async def _get_null(self, _: web.Request) -> web.Response:
        return build_reply(None)

    async def _list_readers(self, _: web.Request) -> web.Response:
        return build_reply([])

    async def _get_reader_history(self, _: web.Request) -> web.Response:
        return build_reply(self.pool.reader_history)

    async def _get_progress(self, _: web.Request) -> web.Response:
        return build_reply(PoolProgress(self.pool.has_capacity))

    async def _get_roster_entry(self, _: web.Request) -> web.Response:
        public_keys = self.pool.roster.public_keys
        return build_reply(RosterEntry(next(iter(public_keys.values()), None), 0, len(public_keys)))

    async def _get_proof(self, request: web.Request) -> web.Response:
        index = self.pool.indices[int(request.match_info["round"])]
        if request.method == "POST":
            proof = index.prove_receipt(decode_message(await request.read(), Signed[Receipt]).message)
        else:
            proof = index.build_proof(next(iter(self.pool.roster.public_keys)))
        return build_reply(replace(proof, **self.pool.proof_changes))

    async def _wait_for_change(self, request: web.Request, condition: Callable[[], bool]) -> None:
        with contextlib.suppress(TimeoutError):
            await wait_until(condition, int(request.query["wait_ms"]) / 1000)

    async def _synchronize_log(self, request: web.Request) -> web.Response:
        log, report = self.pool.log, decode_message(await request.read(), WitnessReport)
        await wait_until(lambda: not (self.is_paused or self.is_cut_off or self.is_busy))
        if log.refuses_key:
            return build_reply(Refusal(Reason.UNAUTHENTICATED, "the key is not enrolled"), 401)
        log.reports.append(report)
        await self._wait_for_change(request, lambda: log.has_news(report))
        return build_reply(log.build_update(report))

    async def _receive_log(self, request: web.Request) -> web.Response:
        self.pool.log.adopt_segment(decode_message(await request.read(), LogSegment))
        return build_reply(None)

    async def _receive_revisions(self, request: web.Request) -> web.Response:
        self.pool.log.supplied_revisions += decode_message(await request.read(), list[Signed[Revision]])
        return build_reply(None)

    async def _receive_weights(self, request: web.Request) -> web.Response:
        self.pool.blobs[request.match_info["digest"]] = await request.read()
        return build_reply(None)

    async def _get_round(self, request: web.Request) -> web.Response:
        pool = self.pool
        await self._wait_for_change(request, lambda: len(pool.records) > int(request.query["after"]))
        await self._pass_point("round", request)
        record = pool.key.sign_message(pool.records[-1]) if pool.records else None
        is_open = bool(pool.records) and len(pool.records) not in pool.results
        return build_reply(RoundStatus(record, "open" if is_open else "ended", 60_000))

    async def _get_node_urls(self, request: web.Request) -> web.Response:
        if self.node_urls is None:
            return await self._refuse_endpoint(request)
        await wait_until(lambda: hash_node_urls(self.node_urls or ()) != request.query["known"])
        return build_reply(self.node_urls)

    async def _get_head(self, _: web.Request) -> web.Response:
        return build_reply(self.pool.key.sign_message(self.pool.revisions[-1]))

    async def _list_revisions(self, request: web.Request) -> web.Response:
        page = self.pool.revisions[: self.revision_count_limit][int(request.query["start"]) :]
        return build_reply([self.pool.key.sign_message(revision) for revision in page[: int(request.query["limit"])]])

    async def _pin_commitment(self, request: web.Request) -> web.Response:
        number = int(request.match_info["round"])
        commitment = decode_message(await request.read(), Signed[Commitment])
        self.pool.received_commitments[number].add(hash_message(commitment.message))
        slot = self.pool.slots.setdefault(number, Slot(commitment))
        if slot.commitment != commitment:
            raise RefusalError(Reason.CONFLICTING_COMMITMENT, f"round {number} has another commitment")
        if number in self.pool.results and slot.payload is None:
            raise RefusalError(Reason.LATE, f"round {number} has ended")
        await self._pass_point("commitment", request)
        return build_reply(self.pool.get_status(number, len(self.uploads[number])))

    async def _receive_payload(self, request: web.Request) -> web.Response:
        number = int(request.match_info["round"])
        upload, slot = self.uploads[number], self.pool.slots[number]
        if int(request.query["offset"]) != len(upload):
            raise RefusalError(Reason.OFFSET_MISMATCH, f"the node has {len(upload)} bytes")
        self.uploads[number] = upload = bytearray(upload)  # An earlier stream may still append to the old buffer.
        async for chunk in request.content.iter_chunked(CHUNK_BYTES):
            upload += chunk
            await self._pass_point("upload", request)
        if hash_bytes(upload) != slot.commitment.message.payload_hash:
            raise RefusalError(Reason.PAYLOAD_HASH_MISMATCH, f"the payload has hash {hash_bytes(upload)}")
        slot.payload = bytes(upload)
        await self._pass_point("saved", request)
        return build_reply(self.pool.get_status(number))

    async def _receive_answer(self, request: web.Request) -> web.Response:
        number, index = int(request.match_info["round"]), int(request.match_info["index"])
        answer = await request.read()
        self.pool.received_answers[number, index].add(answer)
        await self._pass_point(f"answer_{index}", request)
        if index == len(self.pool.slots[number].answers):
            self.pool.slots[number].answers.append(answer)
        return build_reply(self.pool.get_status(number))

    async def _get_submission(self, request: web.Request) -> web.Response:
        if (round_number := int(request.match_info["round"])) not in self.pool.slots:
            return build_reply(Refusal(Reason.NOT_FOUND, f"the site has no commitment in round {round_number}"), 404)
        return build_reply(self.pool.get_status(int(request.match_info["round"])))

    async def _get_outcome(self, request: web.Request) -> web.Response:
        number = int(request.match_info["round"])
        await self._wait_for_change(request, lambda: number in self.pool.results)
        await self._pass_point("outcome", request)
        return build_reply(self.pool.get_outcome(number)) if number in self.pool.results else web.Response(status=204)

    async def _send_blob(self, request: web.Request) -> web.StreamResponse:
        start = request.http_range.start or 0
        if request.match_info["digest"] not in self.pool.blobs:
            raise RefusalError(Reason.NOT_FOUND, "no such blob")
        data = self.pool.blobs[request.match_info["digest"]][start:]
        if self.corrupts_blobs:
            data = data[:-1] + bytes([data[-1] ^ 1])
        response = web.StreamResponse(status=206 if start else 200)
        response.content_length = len(data)
        await response.prepare(request)
        for offset in range(0, len(data), CHUNK_BYTES):
            if offset:
                await asyncio.sleep(0.001)
                await self._pass_point(f"download_{request.match_info['kind']}", request)
            await response.write(data[offset : offset + CHUNK_BYTES])
        return response
