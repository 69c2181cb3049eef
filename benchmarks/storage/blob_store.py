"""Times a burst of uploads through the blob store alone: receive, hash, replicate, write and read back.

    python benchmarks/storage/blob_store.py run DIRECTORY --node-count 3 --redundancy coded --redundancy full_copies

On separate machines, create the key file once, then start ``serve`` on each node and ``load`` on each client.
"""

import asyncio
import json
import math
import multiprocessing
import os
import shutil
import socket
import ssl
import statistics
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import numpy as np
import psutil
import typer
import uvloop
from aiohttp import web
from blake3 import blake3

from coframe.admin.pki import create_authority, issue_certificate
from coframe.admin.ports import allocate_loopback_address
from coframe.node.api.bodies import READ_BUFFER_SIZE, RequestBody
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.buffers import allocate_buffer
from coframe.storage.blobs import BlobStore, PeerNetwork, Redundancy, StorageOptions, get_submission_directory
from coframe.storage.blobs.file_io import open_descriptor, write_range
from coframe.storage.blobs.space import measure_directory_size

PAYLOAD_SIZE = 80_000_000
app = typer.Typer(add_completion=False)


def parse_addresses(addresses: list[str]) -> list[tuple[str, int]]:
    """The peer port of each ``HOST:PORT`` is the next port."""
    return [(host, int(port)) for host, port in (address.split(":") for address in addresses)]


def create_context(protocol: int, key_file: Path | None) -> ssl.SSLContext | None:
    if key_file is None:
        return None
    context = ssl.SSLContext(protocol)
    context.load_cert_chain(key_file)
    context.load_verify_locations(key_file)
    return context


@app.command()
def create_key_file(key_file: Path, hosts: list[str]) -> None:
    authority = create_authority("benchmark")
    key_file.write_bytes(
        issue_certificate(authority, "node", hosts, True).encode_pem() + authority.encode_certificate()
    )


async def serve_worker(directory: Path, network: PeerNetwork, redundancy: Redundancy) -> None:
    async with BlobStore(directory, network, StorageOptions(redundancy=redundancy)) as store, store.serve_peers():
        evaluator_slots = asyncio.Semaphore(2)

        async def handle_upload(request: web.Request) -> web.Response:
            blob = BlobRef(BlobKind.SUBMISSION, 1, request.match_info["digest"], request.content_length)
            await store.receive_upload(blob.digest, blob, 0, RequestBody(request).read_into)
            response = web.StreamResponse()
            await response.prepare(request)  # The receipt.
            async with evaluator_slots:
                await store.get(blob)
            await store.release(blob)
            return response

        application = web.Application()
        application.router.add_put("/{digest}", handle_upload)
        runner = web.AppRunner(application, access_log=None, read_bufsize=READ_BUFFER_SIZE)
        await runner.setup()
        host, peer_port = network.addresses[network.node_index]
        context = network.server_ssl_context
        await web.TCPSite(runner, host, peer_port - 1, ssl_context=context, reuse_port=True, backlog=4096).start()
        await asyncio.Event().wait()


def run_worker(directory: Path, node_index: int, addresses: list[str], redundancy: Redundancy, key_file: Path | None):
    contexts = (create_context(protocol, key_file) for protocol in (ssl.PROTOCOL_TLS_SERVER, ssl.PROTOCOL_TLS_CLIENT))
    peer_addresses = tuple((host, port + 1) for host, port in parse_addresses(addresses))
    uvloop.run(serve_worker(directory, PeerNetwork(node_index, peer_addresses, "token", None, *contexts), redundancy))


def start_workers(worker_count: int, *arguments: object) -> list[multiprocessing.Process]:
    workers = [multiprocessing.Process(target=run_worker, args=arguments, daemon=True) for _ in range(worker_count)]
    for worker in workers:
        worker.start()
    return workers


@app.command()
def serve(
    directory: Path,
    node_index: int,
    addresses: list[str],
    redundancy: Redundancy = Redundancy.CODED,
    worker_count: int = 4,
    key_file: Path | None = None,
) -> None:
    for worker in start_workers(worker_count, directory, node_index, addresses, redundancy, key_file):
        worker.join()


def send_uploads(
    addresses: list[str], indexes: range, size: int, key_file: Path | None, start_time: float, rate_mb_s: float
) -> list[tuple[float, float, float]]:
    """Return for each upload the times of its last byte, its receipt and its read-back, from ``start_time``."""
    context, targets = create_context(ssl.PROTOCOL_TLS_CLIENT, key_file), parse_addresses(addresses)
    body = memoryview(np.random.default_rng().bytes(size - 8))
    body_hasher = blake3(body)
    part_size = min(1 << 20, int(rate_mb_s * 1e5)) if rate_mb_s else size

    def send_upload(index: int) -> tuple[float, float, float]:
        suffix, (host, port) = index.to_bytes(8), targets[index % len(targets)]
        digest = body_hasher.copy().update(suffix).hexdigest()
        time.sleep(max(0, start_time - time.time()))
        connection = socket.create_connection((host, port))
        with context.wrap_socket(connection, server_hostname=host) if context else connection as stream:
            stream.sendall(f"PUT /{digest} HTTP/1.0\r\nContent-Length: {size}\r\n\r\n".encode())
            for offset in range(0, len(body), part_size):
                stream.sendall(body[offset : offset + part_size])
                if rate_mb_s:
                    time.sleep(max(0, start_time + offset / rate_mb_s / 1e6 - time.time()))
            stream.sendall(suffix)
            sent_time, reply, receipt_time = time.time(), stream.recv(1000), time.time()
            if not reply.startswith(b"HTTP/1.0 200"):
                raise RuntimeError(f"upload {index} failed: {reply!r}")
            with suppress(ssl.SSLEOFError):
                stream.recv(1)
        return sent_time - start_time, receipt_time - start_time, time.time() - start_time

    with ThreadPoolExecutor(len(indexes)) as threads:
        return list(threads.map(send_upload, indexes))


@app.command()
def load(
    addresses: list[str],
    upload_count: int = 100,
    size: int = PAYLOAD_SIZE,
    key_file: Path | None = None,
    start_time: Annotated[float, typer.Option(help="Unix time of the burst; by default in 2 s.")] = 0,
    rate_mb_s: Annotated[float, typer.Option(help="The rate of each upload; 0 for no limit.")] = 0,
    process_count: int = 4,
) -> None:
    print(json.dumps(send_burst(addresses, upload_count, size, key_file, start_time, rate_mb_s, process_count)))


def send_burst(
    addresses: list[str],
    upload_count: int,
    size: int,
    key_file: Path | None,
    start_time: float,
    rate_mb_s: float,
    process_count: int,
) -> dict[str, float]:
    start_time = start_time or time.time() + 2
    with ProcessPoolExecutor(process_count) as processes:
        shares = [range(first, upload_count, process_count) for first in range(min(process_count, upload_count))]
        futures = [processes.submit(send_uploads, addresses, s, size, key_file, start_time, rate_mb_s) for s in shares]
        sent_times, receipt_times, end_times = zip(*(row for f in futures for row in f.result()), strict=True)
    return {
        "burst_s": round(max(end_times), 2),
        "median_receipt_s": round(statistics.median(receipt_times), 2),
        "max_ack_s": round(max(np.subtract(receipt_times, sent_times)), 2),
    }


@app.command()
def measure_disk(directory: Path, file_count: int = 24) -> float:
    """Print the rate in MB/s of concurrent direct writes with fsync."""
    stripe = allocate_buffer(4 << 20)
    stripe[:] = os.urandom(len(stripe))

    def write_file(path: Path) -> None:
        with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
            os.posix_fallocate(descriptor, 0, 20 * len(stripe))
            for index in range(20):
                write_range(path, index * len(stripe), stripe, is_direct=True)
            os.fsync(descriptor)

    paths, start_time = [directory / f"disk-{index}" for index in range(file_count)], time.monotonic()
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(write_file, paths))
    rate_mb_s = file_count * 20 * len(stripe) / (time.monotonic() - start_time) / 1e6
    for path in paths:
        path.unlink()
    print(json.dumps({"disk_mb_s": round(rate_mb_s)}))
    return rate_mb_s


@app.command()
def measure_links(
    addresses: list[str],
    start_time: Annotated[float, typer.Option(help="Unix time; the same on every machine.")],
    send_mb: Annotated[float, typer.Option(help="To each other node.")],
    receive_mb: Annotated[float, typer.Option(help="In all, on a node.")] = 0,
    node_index: int | None = None,
) -> None:
    """Move the bytes of a burst over plain TCP with no other work. The slowest node's time is the roofline."""
    targets, stream_count, received_sizes = parse_addresses(addresses), 4, []

    def receive_bytes(listener: socket.socket) -> None:
        connection, _ = listener.accept()
        threading.Thread(target=receive_bytes, args=[listener], daemon=True).start()
        buffer = bytearray(1 << 20)
        while size := connection.recv_into(buffer):
            received_sizes.append(size)

    def send_bytes(address: tuple[str, int]) -> None:
        with socket.create_connection(address) as connection:
            for _ in range(math.ceil(send_mb / stream_count * 4)):
                connection.sendall(bytes(250_000))

    if node_index is not None:
        listener = socket.create_server(targets.pop(node_index), backlog=1024)
        threading.Thread(target=receive_bytes, args=[listener], daemon=True).start()
    time.sleep(max(0, start_time - time.time()))
    with ThreadPoolExecutor(stream_count * len(targets)) as threads:
        list(threads.map(send_bytes, targets * stream_count))
    while sum(received_sizes) < receive_mb * 1e6:
        time.sleep(0.05)
    print(json.dumps({"transfer_s": round(time.time() - start_time, 2)}), flush=True)
    time.sleep(2)  # The senders' last bytes exceed receive_mb by their rounding.


@app.command()
def run(
    directory: Path,
    redundancy: list[Redundancy] = [Redundancy.CODED],  # noqa: B006
    node_count: int = 3,
    down_count: int = 0,
    upload_count: int = 100,
    size: int = PAYLOAD_SIZE,
    rate_mb_s: float = 0,
    worker_count: int = 3,
    round_count: int = 3,
    tls: bool = False,
) -> None:
    """Run all nodes on this machine. The first round of each design is cold."""
    directory.mkdir(parents=True)
    key_file = directory / "key.pem" if tls else None
    if key_file:
        create_key_file(key_file, ["127.0.0.1"])
    measure_disk(directory)
    for design in redundancy:
        addresses = [f"127.0.0.1:{allocate_loopback_address().api_port}" for _ in range(node_count)]
        node_directories = [directory / design / str(index) for index in range(node_count - down_count)]
        workers = [
            worker
            for index, node_directory in enumerate(node_directories)
            for worker in start_workers(worker_count, node_directory, index, addresses, design, key_file)
        ]
        processes = [psutil.Process(worker.pid) for worker in workers]
        for round_number in range(1, round_count + 1):
            start_cpu_s = sum(sum(process.cpu_times()[:2]) for process in processes)
            result = send_burst(addresses[: len(node_directories)], upload_count, size, key_file, 0, rate_mb_s, 4)
            cpu_s = sum(sum(process.cpu_times()[:2]) for process in processes) - start_cpu_s
            piece_directories = list(map(get_submission_directory, node_directories))
            result |= {
                "cpu_s_per_upload": round(cpu_s / upload_count, 3),
                "stored_ratio": round(sum(map(measure_directory_size, piece_directories)) / upload_count / size, 2),
                "node_peak_rss_mb": sum(read_peak_rss(worker.pid) for worker in workers) // len(node_directories) >> 20,
            }
            print(json.dumps({"redundancy": design, "round": round_number} | result), flush=True)
            for piece_directory in piece_directories:
                shutil.rmtree(piece_directory)
        for worker in workers:
            worker.kill()
            worker.join()
        shutil.rmtree(directory / design)
    shutil.rmtree(directory)


def read_peak_rss(process_id: int) -> int:
    return int(Path(f"/proc/{process_id}/status").read_text().partition("VmHWM:")[2].split()[0]) << 10


if __name__ == "__main__":
    app()
