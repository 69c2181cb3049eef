"""Times a site's submission while anonymous connections load a local node that has a fraction of one core.

    python -m benchmarks.cases.anonymous_connections MODE [BUSY_PROCESS_COUNT]

The node shares the first allowed core with the busy processes. MODE is ``none``, ``persistent`` (each connection
repeats a malformed join) or ``reconnecting`` (one join for each connection). Exits with 1 if the site takes over 30 s.
See journal/bugs/anonymous-connections-stall-starved-node.md.
"""

import asyncio
import multiprocessing
import os
import ssl
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from coframe.protocol.authorization import RequestClaim, build_authorization
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.signatures import SigningKey
from tests.support.submissions import PAYLOAD_SIZE, build_commitment, start_api_pool

CONNECTION_COUNT, WARMUP_S, LIMIT_S, TIMEOUT_S = 1500, 9, 30, 60
SOURCE_HOST = os.environ.get("SOURCE_HOST", "127.0.0.2")  # The site connects from 127.0.0.1.
BODY = (b"[" + b"[[[[[[[[]]]]]]]," * 120 + b"0]").ljust(2 << 10)  # The limit of a join's size.


async def send_joins(identity, port, is_reconnecting, reply_count) -> None:
    context = ssl.create_default_context(cadata=identity.ca_certificate)
    header = build_authorization(
        SigningKey.generate(), RequestClaim(identity.pool_id, "POST", "/v1/join", hash_bytes(BODY))
    )
    head = f"POST /v1/join HTTP/1.1\r\nHost: pool\r\nAuthorization: {header}\r\nContent-Length: {len(BODY)}\r\n\r\n"

    async def run_connection() -> None:
        while True:
            with suppress(OSError, asyncio.IncompleteReadError):
                reader, writer = await asyncio.open_connection(
                    "127.0.0.1", port, ssl=context, local_addr=(SOURCE_HOST, 0)
                )
                try:
                    while True:
                        writer.write(head.encode() + BODY)
                        reply = await reader.readuntil(b"\r\n\r\n")
                        await reader.readexactly(int(reply.split(b"Content-Length: ")[1].split()[0]))
                        reply_count.value += 1
                        if is_reconnecting:
                            break
                finally:
                    writer.transport.abort()

    await asyncio.gather(*(run_connection() for _ in range(CONNECTION_COUNT)))


def run_sender(*arguments) -> None:
    asyncio.run(send_joins(*arguments))


def occupy_core(core: int) -> None:
    os.sched_setaffinity(0, {core})
    while True:
        pass


def list_group_processes(group_id: int) -> list[int]:
    process_ids = []
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(ProcessLookupError):
            process_ids += [int(path.name)] * (os.getpgid(int(path.name)) == group_id)
    return process_ids


def read_cpu_time_s(process_ids: list[int]) -> float:
    fields = [Path(f"/proc/{item}/stat").read_text().rpartition(")")[2].split() for item in process_ids]
    return sum(int(item[11]) + int(item[12]) for item in fields) / os.sysconf("SC_CLK_TCK")


async def measure_submission(directory: Path, mode: str, busy_count: int) -> float:
    node_core, *other_cores = sorted(os.sched_getaffinity(0))
    spawner, payload = multiprocessing.get_context("spawn"), os.urandom(PAYLOAD_SIZE)
    async with start_api_pool(directory) as pool:
        (enrolled,) = await pool.enroll_members("site")
        record, reply_count = await pool.open_round(), spawner.RawValue("q")
        node_ids = list_group_processes(pool.cluster.get_process_id(0))
        for thread in (path for item in node_ids for path in Path(f"/proc/{item}/task").iterdir()):
            os.sched_setaffinity(int(thread.name), {node_core})
        os.sched_setaffinity(0, other_cores)
        processes = [spawner.Process(target=occupy_core, args=(node_core,)) for _ in range(busy_count)]
        if mode != "none":
            port = pool.cluster.settings.address.api_port
            arguments = pool.credentials.identity, port, mode == "reconnecting", reply_count
            processes.append(spawner.Process(target=run_sender, args=arguments))
        for process in processes:
            process.start()
            pool.callback(process.kill)
        while mode != "none" and not reply_count.value:
            await asyncio.sleep(0.1)
        loaded_at, cpu_time_s = time.monotonic(), read_cpu_time_s(node_ids)
        await asyncio.sleep(WARMUP_S)
        site = await pool.create_client("site", enrolled.credentials.key)  # It has no connection yet.
        started_at = time.monotonic()
        with suppress(TimeoutError):
            async with asyncio.timeout(TIMEOUT_S):
                status = await site.submit_payload(build_commitment(site, record, payload), payload)
                while status.challenge is not None:
                    status = await site.send_answer(1, status.challenge.exchange_index, bytes(1000))
        duration_s, loaded_s = time.monotonic() - started_at, time.monotonic() - loaded_at
        print(
            f"{mode}, {busy_count} busy processes: the site took {duration_s:.1f} s. The node used "
            f"{(read_cpu_time_s(node_ids) - cpu_time_s) / loaded_s:.2f} cores, and refused "
            f"{reply_count.value / loaded_s:.0f} joins a second."
        )
    return duration_s


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        count = int(sys.argv[2]) if len(sys.argv) > 2 else 0
        sys.exit(asyncio.run(measure_submission(Path(name), sys.argv[1], count)) > LIMIT_S)
