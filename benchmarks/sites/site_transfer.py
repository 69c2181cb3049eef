"""Measure a site's CPU time for one ``full`` upload and one revision, beside the alternatives and the floors.

The server is a separate process that discards uploads and serves blobs with sendfile, so only the client is timed.

    python benchmarks/sites/site_transfer.py [--directory /dev/shm] [--tls]
"""

import argparse
import asyncio
import multiprocessing
import socket
import ssl
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import numpy as np
import uvloop
from aiohttp import web

from coframe.admin.pki import create_authority, issue_certificate
from coframe.aggregation.huffman_update import HuffmanCodec
from coframe.aggregation.update import OuterStep
from coframe.client import attempt as attempt_module
from coframe.client.connection import Request
from coframe.client.credentials import Credentials
from coframe.client.link import MAX_CHUNK_BYTES, MAX_TLS_CHUNK_BYTES
from coframe.client.transport import PoolClient
from coframe.model.layout import get_parameter_count
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.encoding import Bytes, hash_bytes
from coframe.protocol.members import PoolIdentity
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.protocol.signatures import SigningKey
from coframe.site.payload_file import PAYLOAD_FILE_NAME, write_payload
from coframe.site.weights import WeightsFile

REPEAT_COUNT = 7


def serve_blobs(listener: socket.socket, directory: Path, context: ssl.SSLContext | None) -> None:
    async def send_blob(request: web.Request) -> web.FileResponse:
        return web.FileResponse(directory / request.match_info["digest"])

    async def discard_upload(request: web.Request) -> web.Response:
        async for _ in request.content.iter_chunks():
            pass
        return web.Response(status=204)

    application = web.Application()
    application.add_routes(
        [web.get("/v1/blobs/{kind}/{round}/{digest}/{size}", send_blob), web.put("/upload", discard_upload)]
    )
    web.run_app(application, sock=listener, ssl_context=context, print=None)


def store_blob(directory: Path, data: Bytes) -> BlobRef:
    blob = describe_blob(BlobKind.REVISION, 1, data)
    (directory / blob.digest).write_bytes(data)
    return blob


async def run_benchmark(directory: Path, port: int, ca_certificate: str | None) -> None:
    generator = np.random.default_rng(1)
    base = generator.integers(-(1 << 22), 1 << 22, get_parameter_count(MODEL_PRESETS["full"]), np.int32)
    codec = HuffmanCodec()
    update_data = codec.encode_part(base[::-1] >> 8, base, OuterStep(1 << 24, 0))
    base_blob, update = store_blob(directory, base.data.cast("B")), store_blob(directory, update_data)
    result = store_blob(directory, codec.apply_update(base, update_data).data.cast("B"))
    payload = write_payload(directory, base.data.cast("B"))
    weights_file, update_buffer = WeightsFile(directory), memoryview(bytearray(update.size))
    identity = PoolIdentity("0" * 64, (f"http{'s' if ca_certificate else ''}://127.0.0.1:{port}",), ca_certificate)
    client = PoolClient(Credentials(identity, "benchmark", SigningKey.generate()))

    async def upload_from_mapping(chunk_size: int) -> None:
        client.connection.options.link.uplink.chunk_size = attempt_module.MAX_TLS_CHUNK_BYTES = chunk_size
        request = Request("PUT", "/upload", body=payload, is_body_signed=False)
        await client.connection.run_operation(lambda attempt: attempt.send_request(request))

    async def upload_with_sendfile() -> None:
        with socket.create_connection(("127.0.0.1", port)) as connection:
            connection.sendall(b"PUT /upload HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n" % len(payload))
            with (directory / PAYLOAD_FILE_NAME).open("rb") as file:
                connection.sendfile(file)
            connection.recv(4096)

    async def apply_to_new_array() -> None:
        hash_bytes(codec.apply_update(base, await client.download_blob(update)).data.cast("B"))

    async def apply_after_download() -> None:
        await client.download_into(update, update_buffer)
        hash_bytes(codec.apply_update(base, update_buffer, out=base).data.cast("B"))

    async def hash_weights() -> None:
        hash_bytes(payload)

    product_chunk_size = MAX_TLS_CHUNK_BYTES if ca_certificate else MAX_CHUNK_BYTES
    cases: dict[str, Callable[[], Awaitable[None]]] = {
        **{
            f"upload in chunks of up to {size >> 10} KiB{' (product)' * (size == product_chunk_size)}": partial(
                upload_from_mapping, size
            )
            for size in (1 << 16, 1 << 18, 1 << 20, 1 << 22)
        },
        **({} if ca_certificate else {"upload with sendfile on a bare socket (floor)": upload_with_sendfile}),
        "revision: download all weights": lambda: weights_file.download_weights(client, result),
        "revision: update, into new buffers": apply_to_new_array,
        "revision: update, in place after the download": apply_after_download,
        "revision: update, in place while it arrives (product)": lambda: weights_file.download_update(
            client, codec, update, result
        ),
        "hash of the weights alone (floor)": hash_weights,
    }
    durations_ms: dict[str, list[float]] = {name: [] for name in cases}
    async with client:
        for _ in range(REPEAT_COUNT + 1):
            for name, run_case in cases.items():
                await weights_file.download_weights(client, base_blob)
                started_at = time.process_time()
                await run_case()
                durations_ms[name].append(1000 * (time.process_time() - started_at))
    print(f"{len(payload) / 1e6:.1f} MB of weights, {update.size / 1e6:.1f} MB update; CPU ms, median (range)")
    for name, (_, *warm) in durations_ms.items():
        print(f"{name:55} {statistics.median(warm):6.1f} ({min(warm):.1f} to {max(warm):.1f})")


def create_server_context(directory: Path) -> tuple[ssl.SSLContext, str]:
    """Return the context and the certificate of its authority."""
    authority, context = create_authority("benchmark"), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    (directory / "server.pem").write_bytes(issue_certificate(authority, "server", ["127.0.0.1"], False).encode_pem())
    context.load_cert_chain(directory / "server.pem")
    return context, authority.encode_certificate().decode()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=None, help="Where to put the temporary files.")
    parser.add_argument("--tls", action="store_true")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as directory,
        socket.create_server(("127.0.0.1", 0)) as listener,
    ):
        context, ca_certificate = create_server_context(Path(directory)) if arguments.tls else (None, None)
        server = multiprocessing.get_context("fork").Process(
            target=serve_blobs, args=(listener, Path(directory), context)
        )
        server.start()
        try:
            with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
                runner.run(run_benchmark(Path(directory), listener.getsockname()[1], ca_certificate))
        finally:
            server.kill()


if __name__ == "__main__":
    main()
