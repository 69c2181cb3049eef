"""HTTP bodies: messages as JSON, and large buffers in pieces that keep the event loop responsive."""

import asyncio
from collections.abc import Callable, Iterable, Iterator

from aiohttp import ClientResponse, web

from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import Bytes, encode_message

WRITE_SIZE = 256 << 10
SLOW_READER_GRACE_S = 5.0


def build_reply(message: object, status: int = 200) -> web.Response:
    return web.Response(body=encode_message(message), status=status, content_type="application/json")


def split_buffer(view: memoryview) -> Iterator[memoryview]:
    return (view[offset : offset + WRITE_SIZE] for offset in range(0, len(view), WRITE_SIZE))


async def send_buffer(
    request: web.Request,
    data: Bytes,
    headers: dict[str, str] | None = None,
    status: int = 200,
    min_bytes_per_s: int | None = None,
) -> web.StreamResponse:
    view = memoryview(data)
    return await send_chunks(request, split_buffer(view), len(view), headers, status, min_bytes_per_s)


async def send_chunks(
    request: web.Request,
    chunks: Iterable[Bytes],
    size: int,
    headers: dict[str, str] | None,
    status: int,
    min_bytes_per_s: int | None,
) -> web.StreamResponse:
    """A reader below ``min_bytes_per_s`` is disconnected, which releases the transport's references to ``chunks``."""
    response = web.StreamResponse(status=status, headers=headers)
    response.content_length = size
    started_at = asyncio.get_running_loop().time()
    try:
        await response.prepare(request)
        for count, chunk in enumerate(chunks, 1):
            end = count * WRITE_SIZE
            deadline = started_at + SLOW_READER_GRACE_S + end / min_bytes_per_s if min_bytes_per_s else None
            async with asyncio.timeout_at(deadline):
                await response.write(chunk)
    except (TimeoutError, ConnectionError):  # A site resets the connection once its other stream has the rest.
        if request.transport is not None:
            request.transport.abort()
    return response


async def receive_buffer(response: ClientResponse, on_chunk: Callable[[], None] = lambda: None) -> Bytes:
    return await receive_into(response, allocate_buffer(response.content_length or 0), on_chunk)


async def receive_into(
    response: ClientResponse, buffer: memoryview, on_chunk: Callable[[], None] = lambda: None
) -> Bytes:
    """``buffer`` has the length of the body."""
    offset = 0
    async for chunk, _ in response.content.iter_chunks():
        buffer[offset : offset + len(chunk)] = chunk
        offset += len(chunk)
        on_chunk()
    return buffer
