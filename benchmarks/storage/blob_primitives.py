"""CPU time of each candidate step of the blob data path, in milliseconds for one 80 MB payload."""

import argparse
import asyncio
import multiprocessing
import os
import socket
import ssl
import statistics
import struct
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
import uvloop
from aiohttp import web
from blake3 import blake3
from blob_store import create_context, create_key_file
from pyeclib.ec_iface import ECDriver
from xxhash import xxh3_64_intdigest

from coframe.protocol.buffers import allocate_buffer
from coframe.storage.blobs.connection import Connection
from coframe.storage.blobs.erasure import encode_chunks
from coframe.storage.blobs.file_io import read_range, write_range
from coframe.storage.blobs.layout import STRIPE_SIZE

STRIPE_COUNT = 26
REPEAT_COUNT = 7
CHUNK_SIZE = STRIPE_SIZE // 2
CHUNK_COUNT = 2 * STRIPE_COUNT * REPEAT_COUNT
FRAME_HEADER = struct.pack("<QII", 0, 1, CHUNK_SIZE) + msgspec.msgpack.encode(0)


def report_step(name: str, process_stripe: Callable[[int, int], object]) -> None:
    durations_ms = []
    for repeat_index in range(REPEAT_COUNT):
        start_time = time.process_time()
        for stripe_index in range(STRIPE_COUNT):
            process_stripe(repeat_index, stripe_index)
        durations_ms.append(1000 * (time.process_time() - start_time))
    print(f"{name}: {statistics.median(durations_ms):.0f} ({min(durations_ms):.0f} to {max(durations_ms):.0f})")


def measure_files(directory: Path, stripe: memoryview) -> None:
    def write_stripe(name: str, stripe_index: int, is_direct: bool = False) -> None:
        (directory / name).touch()
        write_range(directory / name, stripe_index * STRIPE_SIZE, stripe, is_direct=is_direct)

    def read_stripe(name: str, stripe_index: int, is_direct: bool = False) -> None:
        read_range(directory / name, stripe_index * STRIPE_SIZE, stripe, is_direct=is_direct)

    report_step("buffered write, new pages", lambda repeat, index: write_stripe(f"buffered-{repeat}", index))
    report_step("buffered write, recycled file", lambda repeat, index: write_stripe(f"buffered-{repeat}", index))
    report_step("direct write", lambda repeat, index: write_stripe(f"direct-{repeat}", index, True))
    report_step("cached read", lambda repeat, index: read_stripe(f"buffered-{repeat}", index))
    report_step("direct read", lambda repeat, index: read_stripe(f"direct-{repeat}", index, True))
    report_step("buffered read, not cached", lambda repeat, index: read_stripe(f"direct-{repeat}", index))


def measure_codes(stripe: memoryview) -> None:
    report_step("BLAKE3", lambda *_: blake3(stripe).digest())
    report_step("XXH3", lambda *_: xxh3_64_intdigest(stripe))
    content = bytes(stripe)
    for count in (2, 3, 4):
        driver = ECDriver(k=count, m=count - 1, ec_type="isa_l_rs_cauchy")
        report_step(f"pyeclib {count}+{count - 1}", lambda *_, driver=driver: driver.encode(content))
        report_step(f"ISA-L {count}+{count - 1}", lambda *_, k=count: encode_chunks(stripe, k, range(2 * k - 1)))


def send_chunks(address: tuple[str, int], key_file: Path | None, is_http: bool) -> None:
    context, connection = create_context(ssl.PROTOCOL_TLS_CLIENT, key_file), socket.create_connection(address)
    with context.wrap_socket(connection, server_hostname=address[0]) if context else connection as stream:
        header = f"PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: {CHUNK_SIZE}\r\n\r\n".encode()
        frame = (header if is_http else FRAME_HEADER) + bytes(CHUNK_SIZE)
        for _ in range(CHUNK_COUNT):
            stream.sendall(frame)
            stream.recv(1000)


async def receive_with_aiohttp(listener: socket.socket, context: ssl.SSLContext | None) -> None:
    received = asyncio.Semaphore(0)

    async def handle_chunk(request: web.BaseRequest) -> web.Response:
        buffer = allocate_buffer(CHUNK_SIZE)
        async for part in request.content.iter_any():
            buffer[: len(part)] = part
            buffer = buffer[len(part) :]
        received.release()
        return web.Response()

    server = web.Server(handle_chunk, read_bufsize=1 << 20)
    await asyncio.get_running_loop().create_server(server, sock=listener, ssl=context)
    for _ in range(CHUNK_COUNT):
        await received.acquire()
    await asyncio.sleep(0.1)


async def receive_with_protocol(listener: socket.socket, context: ssl.SSLContext | None) -> None:
    connections: asyncio.Queue[Connection] = asyncio.Queue()
    loop, decoder = asyncio.get_running_loop(), msgspec.msgpack.Decoder()
    await loop.create_server(lambda: Connection(connections.put_nowait), sock=listener, ssl=context)
    connection = await connections.get()
    for _ in range(CHUNK_COUNT):
        await connection.read_frame(decoder)
        connection.write_frame(0, 0)
    await asyncio.sleep(0.1)


async def receive_with_thread(listener: socket.socket, context: ssl.SSLContext | None) -> None:
    def receive_chunks() -> None:
        connection, _ = listener.accept()
        with context.wrap_socket(connection, server_side=True) if context else connection as stream:
            for _ in range(CHUNK_COUNT):
                buffer = allocate_buffer(len(FRAME_HEADER) + CHUNK_SIZE)
                while buffer:
                    buffer = buffer[stream.recv_into(buffer) :]
                stream.sendall(b"0")

    await asyncio.to_thread(receive_chunks)


def measure_receivers(key_file: Path | None) -> None:
    for receive in (receive_with_aiohttp, receive_with_protocol, receive_with_thread):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            arguments = listener.getsockname(), key_file, receive is receive_with_aiohttp
            sender = multiprocessing.Process(target=send_chunks, args=arguments)
            sender.start()
            context, start_time = create_context(ssl.PROTOCOL_TLS_SERVER, key_file), time.process_time()
            uvloop.run(receive(listener, context))
            duration_ms = 1000 * (time.process_time() - start_time) / REPEAT_COUNT
            sender.join()
        print(f"{receive.__name__}{', TLS' if key_file else ''}: {duration_ms:.0f}")


def main(directory: Path) -> None:
    stripe = allocate_buffer(STRIPE_SIZE)
    stripe[:] = os.urandom(STRIPE_SIZE)
    measure_files(directory, stripe)
    measure_codes(stripe)
    create_key_file(directory / "key.pem", ["127.0.0.1"])
    for key_file in (None, directory / "key.pem"):
        measure_receivers(key_file)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="an existing directory on the disk to measure")
    with tempfile.TemporaryDirectory(dir=parser.parse_args().directory) as scratch:
        main(Path(scratch))
