"""A node's side of the peer protocol."""

import asyncio
import hmac
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import assert_never

import msgspec
import structlog

from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.rounds import Refusal
from coframe.storage.blobs import messages
from coframe.storage.blobs.arrival_rates import ArrivalRates
from coframe.storage.blobs.connection import Connection
from coframe.storage.blobs.directory import PieceDirectory
from coframe.storage.blobs.file_io import run_bulk_write, run_disk_task
from coframe.storage.blobs.layout import Piece, count_stripes
from coframe.storage.blobs.messages import Reply, Request
from coframe.storage.blobs.options import PeerNetwork
from coframe.storage.blobs.status import read_maintenance_status
from coframe.storage.tls import wrap_server_protocol

HELLO_TIMEOUT_S = 10.0
MAX_HELLO_SIZE = 1024
EMPTY_BODY = memoryview(b"")
_HELLO_DECODER = msgspec.msgpack.Decoder(messages.Hello)
_REQUEST_DECODER: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)

RequestSender = Callable[[int, Request], Awaitable[tuple[Reply, memoryview]]]

logger = structlog.get_logger()


async def handle_request(directory: PieceDirectory, request: Request, body: memoryview) -> tuple[Reply, memoryview]:
    """Serve a request of a peer or of this node itself."""
    if isinstance(request, messages.Ping):
        return Reply(), EMPTY_BODY
    run_task = run_bulk_write if isinstance(request, messages.WriteChunk) else run_disk_task
    try:
        result = await run_task(_execute_request, directory, request, body)
    except RefusalError as error:
        return Reply(refusal=Refusal(error.reason, error.message)), EMPTY_BODY
    except Exception as error:  # Such as a lack of memory or of threads. Without a reply, the sender would wait.
        logger.exception("blob_request_failed", request=type(request).__name__)
        return Reply(refusal=Refusal(Reason.UNAVAILABLE, f"the request failed: {error!r}")), EMPTY_BODY
    return (Reply(), result) if isinstance(result, memoryview) else (result or Reply(), EMPTY_BODY)


def _execute_request(directory: PieceDirectory, request: Request, body: memoryview) -> Reply | memoryview | None:
    if isinstance(request, messages.WriteChunk | messages.ReadChunk):
        stripe_count = count_stripes(request.piece.blob)
        if request.stripe_index >= stripe_count:
            message = f"stripe_index is {request.stripe_index}, expected less than {stripe_count}"
            raise RefusalError(Reason.MALFORMED_REQUEST, message)
    match request:
        case messages.BeginPiece(piece, transfer_id, may_use_reserve):
            if directory.confirm_piece(piece):
                return Reply(pieces=(piece,))
            directory.begin_piece(piece, transfer_id, may_use_reserve)
        case messages.WriteChunk(piece, transfer_id, stripe_index, checksum, may_use_reserve):
            _check_chunk(piece, directory.node_index, stripe_index, body, checksum)
            directory.write_chunk(piece, transfer_id, stripe_index, body, may_use_reserve)
        case messages.CommitPiece(piece, transfer_id, checksums):
            if len(checksums) != count_stripes(piece.blob):
                message = f"commit has {len(checksums)} checksums, expected {count_stripes(piece.blob)}"
                raise RefusalError(Reason.MALFORMED_REQUEST, message)
            directory.commit_piece(piece, transfer_id, checksums)
        case messages.StorePiece(begin, checksum, prefix):
            piece = begin.piece
            if (stripe_count := count_stripes(piece.blob)) != 1:
                raise RefusalError(Reason.MALFORMED_REQUEST, f"the piece has {stripe_count} stripes, expected 1")
            if not directory.confirm_piece(piece):
                if prefix is not None:
                    body = directory.working_copies.complete_mirror(prefix.upload_key, piece.blob, prefix.size, body)
                _check_chunk(piece, directory.node_index, 0, body, checksum)
                directory.store_chunk(piece, begin.transfer_id, body, checksum, begin.may_use_reserve)
        case messages.DiscardPartialPiece(piece, transfer_id):
            directory.discard_partial_piece(piece, transfer_id)
        case messages.FindPieces(blob, verify):
            if verify:
                pieces, read_error = directory.find_intact_pieces(blob)
                return Reply(pieces=pieces, read_error=read_error)
            return Reply(pieces=tuple(Piece(blob, code) for code in directory.list_codes(blob)))
        case messages.ListPieces(round_number):
            return Reply(pieces=tuple(directory.list_pieces(round_number)))
        case messages.ReadChunk(piece, stripe_index):
            return directory.read_chunk(piece, stripe_index)
        case messages.MirrorSegment(upload_key, blob, segment):
            if not segment.has_content(body):
                raise RefusalError(Reason.UNAVAILABLE, f"the segment does not match its checksum {segment.checksum}")
            directory.working_copies.store_mirrored_range(upload_key, blob, segment.start, body)
        case messages.ListSegments(upload_key):
            return Reply(segments=tuple(directory.working_copies.list_segments(upload_key, includes_mirror=True)))
        case messages.ReadSegment(upload_key, segment):
            return directory.working_copies.read_segment(upload_key, segment)
        case messages.DiscardUpload(upload_key):
            directory.working_copies.discard_upload(upload_key, includes_mirror=True)
        case messages.ProbeWrite():
            directory.probe_write(body)
        case messages.GetStatus():
            available_bytes = max(
                0, directory.space.measure_free_bytes(use_estimate=False) - directory.space.reserved_bytes
            )
            return Reply(status=messages.StorageStatus(available_bytes, read_maintenance_status(directory.path)))
        case messages.Ping():
            pass
        case _:
            assert_never(request)
    return None


def _check_chunk(piece: Piece, node_index: int, stripe_index: int, chunk: memoryview, checksum: int | None) -> None:
    if len(chunk) != (expected_size := piece.get_chunk_size(stripe_index)):
        raise RefusalError(Reason.MALFORMED_REQUEST, f"chunk has {len(chunk)} bytes, expected {expected_size}")
    if checksum is not None and checksum != piece.compute_checksum(node_index, stripe_index, chunk):
        raise RefusalError(Reason.UNAVAILABLE, f"chunk {stripe_index} does not match its checksum {checksum}")


@asynccontextmanager
async def serve_peer_port(
    directory: PieceDirectory,
    network: PeerNetwork,
    on_request: Callable[[int], None],
    rates: ArrivalRates,
    send_request: RequestSender,
) -> AsyncIterator[None]:
    """Serve this node's peer port, together with any other process of the node that does so.

    ``on_request`` receives the index of each request's sender.
    """
    tasks: dict[asyncio.Task[None], Connection] = {}

    def start_connection(connection: Connection) -> None:
        task = asyncio.create_task(_serve_connection(directory, network, connection, on_request, rates, send_request))
        tasks[task] = connection
        task.add_done_callback(tasks.pop)

    host, port = network.all_addresses[network.node_index]
    server = await asyncio.get_running_loop().create_server(
        wrap_server_protocol(lambda: Connection(start_connection), network.server_ssl_context),
        host if network.listen_host is None else network.listen_host,
        port,
        reuse_port=True,
        backlog=1024,
    )
    try:
        yield
    finally:
        server.close()
        for connection in list(tasks.values()):
            connection.close()
        await asyncio.gather(*tasks)


async def _serve_connection(
    directory: PieceDirectory,
    network: PeerNetwork,
    connection: Connection,
    on_request: Callable[[int], None],
    rates: ArrivalRates,
    send_request: RequestSender,
) -> None:
    tasks: set[asyncio.Task[None]] = set()

    async def answer_request(request_id: int, request: Request, body: memoryview) -> None:
        if isinstance(request, messages.StorePiece) and (source_index := request.source_index) is not None:
            with suppress(RefusalError, KeyError):  # The latter for an unknown node. A missing body is refused.
                _, body = await send_request(source_index, messages.ReadChunk(request.begin.piece, 0))
        with suppress(OSError):
            if isinstance(request, messages.ListPieces) and request.generation != network.generation:
                message = f"the node set has generation {network.generation}, expected {request.generation}"
                connection.write_frame(request_id, Reply(refusal=Refusal(Reason.UNAVAILABLE, message)))
            else:
                connection.write_frame(request_id, *await handle_request(directory, request, body))

    try:
        with suppress(OSError):
            async with asyncio.timeout(HELLO_TIMEOUT_S):
                _, hello, _ = await connection.read_frame(_HELLO_DECODER, MAX_HELLO_SIZE)
            is_node = hmac.compare_digest(hello.token.encode(), network.token.encode())
            connection.on_arrival = partial(rates.record_arrival, hello.sender_index)
            while is_node and hello.node_index == network.node_index:
                task = asyncio.create_task(answer_request(*await connection.read_frame(_REQUEST_DECODER)))
                on_request(hello.sender_index)
                tasks.add(task)
                task.add_done_callback(tasks.discard)
    finally:
        connection.close()
        await asyncio.gather(*tasks)
