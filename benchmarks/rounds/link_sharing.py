"""Measure what bulk transfers between nodes cost small requests, such as Raft's, on one saturated link. Needs root.

    python -m benchmarks.rounds.link_sharing --mbit-s 100 --round-trip-ms 250 --connection-count 18

Bodies of a payload's size arrive at 1.5 times the link's rate in each direction, and wait for a permit.
"""

import argparse
import asyncio
import itertools
import random
import socket
import tempfile
import time
from pathlib import Path

import msgspec

from coframe.storage.blobs.connection import Connection
from coframe.testbed.network.controller import EmulatedNetwork
from coframe.testbed.summary import compute_quantile
from coframe.testbed.workload import Link, PoolSpec, RunSpec, Workload

BODY = memoryview(bytes(4_700_000))
PING_BODY, PING_INTERVAL_S = BODY[:2000], 0.05
PORT = 7000
DECODER = msgspec.msgpack.Decoder(int)


class Client:
    def __init__(self, connection: Connection) -> None:
        self.replies: dict[int, asyncio.Future[None]] = {}
        self.connection, self._request_ids = connection, itertools.count()
        self._reader = asyncio.create_task(self._read_replies())

    async def send_request(self, body: memoryview) -> None:
        self.replies[request_id := next(self._request_ids)] = asyncio.Future()
        self.connection.write_frame(request_id, 0, body)
        await asyncio.shield(self.replies[request_id])

    async def _read_replies(self) -> None:
        while True:
            self.replies.pop((await self.connection.read_frame(DECODER))[0]).set_result(None)


async def serve_requests(connection: Connection) -> None:
    while True:
        connection.write_frame((await connection.read_frame(DECODER))[0], 0)


async def time_request(client: Client, body: memoryview, durations_s: list[float]) -> None:
    started_at = time.monotonic()
    try:
        await client.send_request(body)
    finally:
        durations_s.append(time.monotonic() - started_at)


async def measure_link(arguments: argparse.Namespace) -> None:
    link = Link(between=("a", "b"), round_trip_ms=arguments.round_trip_ms, mbit_s=arguments.mbit_s)
    run = RunSpec(participant_count=1, real_tcp=True)
    network = EmulatedNetwork(Workload(pool=PoolSpec(regions=("a", "b", "c")), run=run, link=(link,)))
    loop, generator = asyncio.get_running_loop(), random.Random(arguments.seed)
    tasks, latencies_s, body_times_s = [], [], []

    def create_server_connection() -> Connection:
        return Connection(lambda connection: tasks.append(asyncio.create_task(serve_requests(connection))))

    async def connect_client(source_index: int) -> Client:
        with network.enter_region("ab"[source_index]):
            connection = socket.socket()
        connection.setblocking(False)
        await loop.sock_connect(connection, (network.addresses[1 - source_index].host, PORT))
        return Client((await loop.create_connection(Connection, sock=connection))[1])

    async def send_bodies(clients: list[Client]) -> None:
        permits = asyncio.Semaphore(arguments.connection_count)
        while True:
            await asyncio.sleep(generator.expovariate(1.5 * arguments.mbit_s * 1e6 / 8 / len(BODY)))
            await permits.acquire()
            client = min(generator.sample(clients, 3), key=lambda client: len(client.replies))
            tasks.append(task := asyncio.create_task(time_request(client, BODY, body_times_s)))
            task.add_done_callback(lambda _: permits.release())

    with tempfile.TemporaryDirectory() as directory:
        async with network.serve(Path(directory, "network.log")):
            for index, region in enumerate("ab"):
                with network.enter_region(region):
                    await loop.create_server(create_server_connection, network.addresses[index].host, PORT)
            ping_client = await connect_client(0)
            groups = [await asyncio.gather(*map(connect_client, [i] * arguments.connection_count)) for i in (0, 1)]
            tasks += [asyncio.create_task(send_bodies(clients)) for clients in groups]
            for _ in range(round(arguments.duration_s / PING_INTERVAL_S)):
                tasks.append(asyncio.create_task(time_request(ping_client, PING_BODY, latencies_s)))
                await asyncio.sleep(PING_INTERVAL_S)
            byte_count = sum(client.connection.count_acknowledged_bytes() for clients in groups for client in clients)
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
    utilization = 8e-6 * byte_count / 2 / arguments.duration_s / arguments.mbit_s
    small, bulk = (
        ", ".join(f"{compute_quantile(values, fraction):.2f}" for fraction in (0.5, 0.9, 1))
        for values in (latencies_s, body_times_s)
    )
    print(f"utilization {utilization:.2f}; median, 90th percentile and maximum: small {small} s, bulk {bulk} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--mbit-s", type=float, default=100)
    parser.add_argument("--round-trip-ms", type=float, default=250)
    parser.add_argument("--connection-count", type=int, default=18, help="in each direction")
    parser.add_argument("--duration-s", type=float, default=25)
    parser.add_argument("--seed", type=int, default=1)
    asyncio.run(measure_link(parser.parse_args()))


if __name__ == "__main__":
    main()
