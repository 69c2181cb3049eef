"""A typed client for the pool's HTTP API. It verifies the pool's signature on everything that it returns."""

import asyncio
import contextlib
import os
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any, Self, TypeVar

import structlog

from coframe.client.attempt import Attempt
from coframe.client.chain_exchange import CHAIN_REPLY_TYPE, verify_node_signature
from coframe.client.connection import Connection, ListSigned
from coframe.client.credentials import Credentials
from coframe.client.request_order import REQUEST_HASH_REQUEST, send_in_order
from coframe.client.requests import ClientOptions, Exchange, Request, UploadHook
from coframe.client.reverse_download import BlobPrefix, ReverseDownload
from coframe.client.uploads import Upload
from coframe.concurrency.tasks import run_until_first
from coframe.protocol.administration import JOIN_PATH, MAX_CHANGED_MEMBER_COUNT, ORDERED_PATHS
from coframe.protocol.api import (
    MAX_PAGE_SIZE,
    DeltaReader,
    JoinRequest,
    PoolSettings,
    RosterEntry,
    RoundOutcome,
    RoundStatus,
    SubmissionStatus,
    format_blob_target,
)
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.cosignatures import Cosignature
from coframe.protocol.encoding import FORMAT_VERSION, Bytes, decode_message, encode_message, hash_bytes, hash_message
from coframe.protocol.entry_proofs import EntryProof
from coframe.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.members import Member
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_log import WitnessLog
from coframe.protocol.report_extracts import ReportExtract
from coframe.protocol.report_proofs import ReportProof
from coframe.protocol.rounds import Commitment, Receipt, Revision, RoundReport, RoundResult
from coframe.protocol.signatures import Signed
from coframe.protocol.trust import TRUST_PATH, TrustChain, TrustRoot
from coframe.storage.files import PRIVATE_FILE_MODE, fsync_directory, fsync_files

__all__ = ["ClientOptions", "Exchange", "PoolClient", "UploadHook"]

SLOW_DOWNLOAD_S = 5.0

logger = structlog.get_logger()

T = TypeVar("T")


def _format_log_query(log: WitnessLog) -> str:
    if log.head is None:
        return "" if log.is_abstaining else "?log_index=0"
    epoch, index = log.head.message.position
    return f"?log_index={index}&log_era={epoch.era}&log_number={epoch.number}&log_nonce={epoch.nonce}"


class PoolClient:
    """Use as ``async with PoolClient(credentials) as client``.

    Every method retries and fails over on retryable errors, and raises ``RefusalError`` for any other refusal.
    """

    def __init__(self, credentials: Credentials, options: ClientOptions | None = None) -> None:
        self.credentials = credentials
        self.connection = Connection(credentials, options or ClientOptions())

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self.connection.close()

    async def request(self, method: str, target: str, reply_type: type[T], message: object = None) -> T:
        """Send ``message`` as JSON to any endpoint and decode the reply. Signatures in it are not verified."""
        reply: T
        if method != "GET" and target.partition("?")[0] in ORDERED_PATHS:
            reply = await send_in_order(
                self._send_request, Request(method, target, reply_type, message), self.trust_root
            )
        else:
            reply = await self._send_request(Request(method, target, reply_type, message))
        return reply

    async def request_signed(
        self, method: str, target: str, reply_type: type[T], list_signed: ListSigned[T], message: object = None
    ) -> T:
        """Like ``request``, but use another node unless the pool has signed the reply's parts ``list_signed``."""
        request = Request(method, target, reply_type, message)
        reply: T = await self.connection.run_operation(lambda attempt: attempt.send_request(request), list_signed)
        return reply

    @property
    def trust_root(self) -> TrustRoot:
        """Each signed reply brings it up to date."""
        return self.credentials.trust_root

    async def fetch_trust_chain(self) -> TrustChain | None:
        """Return a node's chain without verifying it."""
        chain: TrustChain | None = await self.request("GET", TRUST_PATH, CHAIN_REPLY_TYPE)
        return chain

    async def update_trust_root(self) -> TrustRoot:
        self.credentials.trust_store.adopt_chain(await self.fetch_trust_chain())
        return self.trust_root

    async def join_pool(self, token: str, is_key_seed: bool = False, log: WitnessLog | None = None) -> Member:
        """``log`` is what the member has stored. A recovery that has no earlier one takes the request as a promise."""
        request = JoinRequest.sign(token, self.credentials.key.public_key) if is_key_seed else JoinRequest(token)
        return await self.request("POST", JOIN_PATH + _format_log_query(log or WitnessLog()), Member, request)

    async def get_member(self) -> Member:
        return await self.request("GET", "/v1/member", Member)

    async def get_round(self, after: int = 0, wait_ms: int = 0) -> RoundStatus:
        """Return the newest round, after waiting up to ``wait_ms`` for one whose number exceeds ``after``."""
        target = f"/v1/round?after={after}&wait_ms={wait_ms}&version={FORMAT_VERSION}"
        return await self.request_signed("GET", target, RoundStatus, lambda status: [status.record])

    async def send_commitment(self, commitment: Signed[Commitment]) -> SubmissionStatus:
        return await self._request_status(lambda attempt: attempt.send_request(_build_commitment_request(commitment)))

    async def submit_payload(
        self, commitment: Signed[Commitment], payload: Bytes, before_chunk: UploadHook | None = None
    ) -> SubmissionStatus:
        """Send the commitment and whatever part of ``payload`` the nodes lack. The returned status has a receipt."""
        upload = Upload(f"/v1/rounds/{commitment.message.round_number}/payload", payload, None, before_chunk)

        # Between regions, the first attempt sends the payload while the node pins the commitment.
        is_next_pipelined = self.connection.monitor.distances.is_measured.is_set()

        async def upload_remainder(attempt: Attempt) -> SubmissionStatus:
            nonlocal is_next_pipelined
            is_pipelined, is_next_pipelined = is_next_pipelined, False
            attempt.is_queued = True
            status: SubmissionStatus = await attempt.send_request(_build_commitment_request(commitment, is_pipelined))
            attempt.is_queued = False
            if status.receipt is None:
                if self.connection.should_avoid_node(attempt.node_index):  # The watchdog would abandon the upload.
                    raise RefusalError(Reason.NODE_BUSY, "the pool reports that the node is slow or lost")
                # A pipelined pin may have lost to another commitment of this site. A plain one names that conflict.
                try:
                    status = await upload.send_remainder(attempt, status.upload_offset, is_pipelined)
                except RefusalError as error:
                    if error.reason is not Reason.PAYLOAD_HASH_MISMATCH:
                        raise
                    if is_pipelined:
                        return await upload_remainder(attempt)
                    if await asyncio.to_thread(hash_bytes, payload) != commitment.message.payload_hash:
                        raise
                    raise RefusalError(Reason.NODE_BUSY, f"the node damaged the payload: {error.message}") from error
                if is_pipelined and status.commitment_hash != hash_message(commitment.message):
                    return await upload_remainder(attempt)
            if status.receipt is None:
                raise UnavailableError("the node received the payload but returned no receipt")
            return status

        return await self._request_status(upload_remainder)

    async def send_answer(self, round_number: int, exchange_index: int, answer: Bytes) -> SubmissionStatus:
        """After a failure, the rest of the answer is sent only while its challenge is open."""
        upload = Upload(f"/v1/rounds/{round_number}/answers/{exchange_index}", answer, hash_bytes(answer))
        is_retry = was_refused = False

        async def send_while_open(attempt: Attempt) -> SubmissionStatus:
            nonlocal is_retry, was_refused
            offset = 0
            if is_retry and not was_refused:
                status: SubmissionStatus = await attempt.send_request(_build_status_request(round_number, True))
                if status.receipt and (status.challenge is None or status.challenge.exchange_index > exchange_index):
                    return status
                offset = status.answer_offset or 0
            is_retry = True
            try:
                return await upload.send_remainder(attempt, offset)
            except RefusalError as error:  # The next node must judge the same answer, and not only report its status.
                was_refused |= not error.reason.is_retryable and error.reason is not Reason.UNAUTHENTICATED
                raise

        return await self._request_status(send_while_open)

    async def get_submission(self, round_number: int) -> SubmissionStatus:
        return await self._request_status(lambda attempt: attempt.send_request(_build_status_request(round_number)))

    async def get_outcome(self, round_number: int, wait_ms: int = 0) -> RoundOutcome | None:
        """Return None if the round has not ended within ``wait_ms``."""

        def list_signed(outcome: RoundOutcome | None) -> list[Signed[Any] | None]:
            if outcome is None:
                return []
            return [outcome.result, outcome.revision, outcome.submission.receipt if outcome.submission else None]

        target = f"/v1/rounds/{round_number}/outcome?wait_ms={wait_ms}"
        return await self.request_signed("GET", target, RoundOutcome, list_signed)

    async def get_roster_entry(self, round_number: int) -> RosterEntry:
        return await self.request("GET", f"/v1/rounds/{round_number}/roster-entry", RosterEntry)

    async def get_report_proof(
        self, round_number: int, proof_type: type[ReportProof | EntryProof]
    ) -> ReportProof | EntryProof:
        """``proof_type`` is that of the round's ``RecordRules``."""
        return await self.request("GET", f"/v1/rounds/{round_number}/proof", proof_type)

    async def prove_receipt(
        self, receipt: Signed[Receipt], proof_type: type[ReportProof | EntryProof]
    ) -> ReportProof | EntryProof:
        return await self.request("POST", f"/v1/rounds/{receipt.message.round_number}/proof", proof_type, receipt)

    async def get_report_extract(self, round_number: int) -> ReportExtract:
        return await self.request("GET", f"/v1/rounds/{round_number}/extract", ReportExtract)

    async def get_open_report(self, round_number: int) -> RoundReport:
        return await self.request("GET", f"/v1/rounds/{round_number}/open-report", RoundReport)

    async def list_readers(self) -> list[DeltaReader]:
        return await self.request("GET", "/v1/readers", list[DeltaReader])

    async def list_cosignatures(self) -> list[Signed[Cosignature]]:
        """Return each auditor's newest cosignature. The auditors' signatures are not verified."""
        return await self.request("GET", "/v1/cosignatures", list[Signed[Cosignature]])

    async def put_cosignature(self, cosignature: Signed[Cosignature]) -> None:
        await self.request("PUT", "/v1/cosignature", object, cosignature)

    async def get_head(self) -> Signed[Revision]:
        return await self.request_signed("GET", "/v1/head", Signed[Revision], lambda head: [head])

    async def list_revisions(self, start: int = 0, limit: int | None = None) -> list[Signed[Revision]]:
        """Return up to ``limit`` revisions from number ``start``; None fetches every page."""
        return await self._list_pages("/v1/revisions", list[Signed[Revision]], lambda item: item.number, start, limit)

    async def list_results(self, start: int = 1, limit: int | None = None) -> list[Signed[RoundResult]]:
        """Return up to ``limit`` results from round ``start``; None fetches every page."""
        page_type = list[Signed[RoundResult]]
        return await self._list_pages("/v1/results", page_type, lambda item: item.round_number, start, limit)

    async def get_settings(self) -> PoolSettings:
        return await self.request("GET", "/v1/admin/settings", PoolSettings)

    async def put_settings(self, settings: PoolSettings) -> None:
        await self.request("PUT", "/v1/admin/settings", object, settings)

    async def list_members(self) -> list[Member]:
        return await self.request("GET", "/v1/admin/members", list[Member])

    async def put_members(self, members: Sequence[Member]) -> None:
        for batch in await self.split_members(members):
            await self.request("PUT", "/v1/admin/members", object, list(batch))

    async def split_members(self, items: Sequence[T]) -> list[Sequence[T]]:
        """Return ``items`` in parts that one request each may change."""
        size = MAX_CHANGED_MEMBER_COUNT
        if len(items) <= size or await self._send_request(REQUEST_HASH_REQUEST) is None:
            return [items]
        return [items[start : start + size] for start in range(0, len(items), size)]

    async def put_config(self, config: PoolConfig) -> BlobRef:
        return await self._put_record("/v1/admin/config", encode_message(config))

    async def put_assets(self, data: Bytes) -> BlobRef:
        return await self._put_record("/v1/admin/assets", data)

    async def _put_record(self, target: str, data: Bytes) -> BlobRef:
        """The caller signs settings with the reference, so one node must not choose it."""
        actual = await self._send_request(Request("PUT", target, BlobRef, body=data))
        if actual != (expected := describe_blob(BlobKind.RECORD, 0, data)):
            raise IntegrityError(f"the node stored the upload as {actual}, expected {expected}")
        return expected

    async def download_message(self, blob: BlobRef, message_type: type[T]) -> T:
        return decode_message(await self.download_blob(blob), message_type)

    async def download_blob(self, blob: BlobRef) -> bytearray:
        content = bytearray(blob.size)
        await self.download_into(blob, memoryview(content))
        return content

    async def download_into(self, blob: BlobRef, buffer: memoryview) -> None:
        """Fill the first ``blob.size`` bytes of ``buffer``. Its content is undefined after an error."""

        def write_chunk(offset: int, chunk: bytes) -> None:
            buffer[offset : offset + len(chunk)] = chunk

        await self._download_intact_copy(blob, write_chunk)

    async def download_file(self, blob: BlobRef, path: Path, is_durable: bool = False) -> None:
        """Create the owner-only file ``path``, which appears only once its content is verified."""
        partial_path = path.with_name(f"{path.name}.{os.urandom(4).hex()}.partial")
        try:
            with open(os.open(partial_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, PRIVATE_FILE_MODE), "wb") as file:

                def write_chunk(offset: int, chunk: bytes) -> None:
                    file.seek(offset)
                    file.write(chunk)

                await self._download_intact_copy(blob, write_chunk)
            if is_durable:
                await asyncio.to_thread(fsync_files, [partial_path])
            partial_path.replace(path)
            if is_durable:
                await asyncio.to_thread(fsync_directory, path.parent)
        finally:
            partial_path.unlink(missing_ok=True)

    async def _download_intact_copy(self, blob: BlobRef, write_chunk: Callable[[int, bytes], None]) -> None:
        for _ in range(max(len(self.connection.node_urls), self.connection.count_majority_attempts() - 1)):
            with contextlib.suppress(IntegrityError):
                return await self.download_chunks(blob, write_chunk)
        return await self.download_chunks(blob, write_chunk)

    async def download_chunks(
        self, blob: BlobRef, write_chunk: Callable[[int, bytes], None], is_update: bool = False
    ) -> None:
        """Pass each chunk and its offset to ``write_chunk`` once, in order, resuming on any node after a failure.

        The chunks are unverified until this returns. After a hash mismatch, it leaves the node and raises.
        """
        prefix, started_at = BlobPrefix(blob, write_chunk), time.monotonic()
        suffix = ReverseDownload(self.connection, prefix)

        def receive_chunk(chunk: bytes) -> None:
            prefix.append_chunk(chunk)
            suffix.check_completion()

        async def download_remainder(attempt: Attempt) -> None:
            if prefix.size < blob.size:
                request = Request("GET", format_blob_target(blob), range_start=prefix.size, receive_chunk=receive_chunk)
                try:
                    await attempt.send_download(request)
                finally:
                    attempt.has_advanced = prefix.size > request.range_start
            prefix.verify_hash()

        try:
            if is_update and len(self.connection.monitor.distances.tiers) > 1:
                await run_until_first(self.connection.run_operation(download_remainder), suffix.wait_for_completion())
                for chunk in suffix.list_missing_chunks():
                    prefix.append_chunk(chunk)
                prefix.verify_hash()
            else:
                await self.connection.run_operation(download_remainder)
        except IntegrityError:
            self.connection.leave_node(self.connection.node_index)
            raise
        if (duration_s := time.monotonic() - started_at) >= SLOW_DOWNLOAD_S:
            logger.info("slow download", kind=str(blob.kind), bytes=blob.size, duration_s=round(duration_s))

    async def _send_request(self, request: Request) -> Any:
        return await self.connection.run_operation(lambda attempt: attempt.send_request(request))

    async def _list_pages(
        self, path: str, page_type: Any, get_number: Callable[[Any], int], start: int, limit: int | None
    ) -> list[Any]:
        items: list[Any] = []
        while limit is None or len(items) < limit:
            page_size = MAX_PAGE_SIZE if limit is None else min(MAX_PAGE_SIZE, limit - len(items))
            page = await self.request_signed("GET", f"{path}?start={start}&limit={page_size}", page_type, list)
            items += page
            if len(page) < page_size:
                break
            start = get_number(page[-1].message) + 1
        return items

    async def _request_status(self, operation: Callable[[Attempt], Awaitable[SubmissionStatus]]) -> SubmissionStatus:
        """A refusal here costs the site its delta, or gives it an offense."""
        return await self.connection.run_operation(operation, lambda status: [status.receipt], confirms_refusals=True)

    async def verify_signatures(self, *messages: Signed[Any] | None) -> None:
        """Raise ``IntegrityError`` and leave the node, unless enough keys that are valid now signed ``messages``."""
        try:
            for signed in filter(None, messages):
                verify_node_signature(self.credentials.trust_store, signed)
        except IntegrityError:
            self.connection.leave_node(self.connection.node_index)
            raise


def _build_commitment_request(commitment: Signed[Commitment], is_pipelined: bool = False) -> Request:
    target = f"/v1/rounds/{commitment.message.round_number}/commitment" + ("?pipelined=1" if is_pipelined else "")
    return Request("POST", target, SubmissionStatus, commitment)


def _build_status_request(round_number: int, includes_answer_offset: bool = False) -> Request:
    query = "?answer_offset=1" if includes_answer_offset else ""
    return Request("GET", f"/v1/rounds/{round_number}/submission{query}", SubmissionStatus)
