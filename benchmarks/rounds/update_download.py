"""Time the sites' download of one update over real TCP, with the links of the nodes and the regions. Needs root.

    python -m benchmarks.rounds.update_download --lost-region a --seeds 1 2 3

The sites run the real client, and the nodes only `UpdateSender`, without TLS. The shared links are those of
time-split.toml, scaled by the number of sites. Each run with the second stream follows one without it.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import random
import subprocess
import time
from collections import Counter, deque
from collections.abc import Callable
from pathlib import Path
from statistics import fmean

import uvloop
from aiohttp import web
from msgspec.structs import replace

from coframe.client.credentials import Credentials
from coframe.client.link import Link
from coframe.client.transport import ClientOptions, Exchange, PoolClient
from coframe.client.warm_connections import keep_connections_warm
from coframe.node.api.update_sender import UpdateSender
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.members import PoolIdentity
from coframe.protocol.releases import RELEASE, RELEASE_HEADER
from coframe.protocol.routing import AVOID_NODES_HEADER, CHECKING_NODES_HEADER, format_node_indices
from coframe.protocol.signatures import SigningKey
from coframe.storage.congestion import MIN_LONG_SITE_PATH_S, select_congestion_control
from coframe.testbed.network.links import DirectedLink, LinkTable
from coframe.testbed.network.namespaces import create_namespaces, enter_namespace, get_node_host, set_namespace
from coframe.testbed.population import SiteProfile, draw_population
from coframe.testbed.site_worker import create_latency_middleware
from coframe.testbed.workload import load_workload

WORKLOAD = load_workload(Path(__file__).parents[1] / "workloads" / "regions" / "time-split.toml")
NODE_REGIONS = list(WORKLOAD.pool.list_regions())
REGIONS = sorted(set(NODE_REGIONS))
HOSTS = [f"{index}" for index in range(len(NODE_REGIONS))] + REGIONS  # Each has a namespace, in this order.
UPDATE = random.Random(0).randbytes(5_600_000)
NODE_MBIT_S, QUEUE_S, API_WORKER_COUNT, PORT = 2500, 0.05, 2, 8000
SETUP_S, PROBE_COUNT, PROBE_INTERVAL_S = 6.0, 60, 0.025


def get_region(namespace_index: int) -> str:
    return [*NODE_REGIONS, *REGIONS][namespace_index - 1]


async def route_packets(
    devices: list[int], scale: float, last_node_mbit_s: float, counts: "multiprocessing.Array"
) -> None:
    """A packet passes its node's link, if a node sent it, and then the link between the regions."""
    loop, links, node_links = asyncio.get_running_loop(), LinkTable(REGIONS), {}
    links.apply_settings(replace(link, mbit_s=link.mbit_s * scale) for link in WORKLOAD.links)
    for index in range(1, 1 + len(NODE_REGIONS)):
        node_links[index] = DirectedLink()
        mbit_s = last_node_mbit_s if index == len(NODE_REGIONS) else NODE_MBIT_S
        node_links[index].apply_settings(replace(WORKLOAD.links[0], round_trip_ms=1, mbit_s=mbit_s * scale))
    queues: dict[DirectedLink, deque] = {}

    def forward_packet(path: list[DirectedLink], packet: bytes) -> None:
        if not path:
            os.write(devices[packet[28]], packet)
        elif path[0].idle_at - (now := time.monotonic()) <= QUEUE_S:
            queue = queues.setdefault(path[0], deque())
            queue.append((path[0].schedule_bytes(len(packet), now), path[1:], packet))
            counts[0], counts[1] = sum(link.byte_count for link in node_links.values()), links.count_bytes()
            if len(queue) == 1:
                deliver_packets(queue)

    def deliver_packets(queue: deque) -> None:
        while queue and (remaining_s := queue[0][0] - time.monotonic()) <= 0:
            forward_packet(*queue.popleft()[1:])
        if queue:
            loop.call_later(max(0.001, remaining_s), deliver_packets, queue)

    def read_packets(index: int) -> None:
        for _ in range(16):
            try:
                packet = os.read(devices[index], 1 << 16)
            except BlockingIOError:
                return
            if packet[10] == 0x45 and 0 < packet[28] < len(devices):
                path = node_links.get(index), links.find_link(get_region(index), get_region(packet[28]))
                forward_packet([link for link in path if link], packet)

    for index in range(1, len(devices)):
        loop.add_reader(devices[index], read_packets, index)
    await asyncio.Future()


async def serve_node(lost_nodes: list[int]) -> None:
    senders = [UpdateSender() for _ in range(API_WORKER_COUNT)]

    async def handle_request(request: web.Request) -> web.StreamResponse:
        if request.path.startswith("/v1/blobs/"):
            return await random.choice(senders).send_range(request, memoryview(UPDATE), None)
        if request.path.startswith("/v1/reversed-updates/"):
            return await random.choice(senders).send_reversed(request, memoryview(UPDATE))
        return web.Response(text="0")

    async def prepare_response(request: web.Request, response: web.StreamResponse) -> None:
        select_congestion_control(request.transport, MIN_LONG_SITE_PATH_S)
        response.headers.update({RELEASE_HEADER: RELEASE, CHECKING_NODES_HEADER: "0,1,2,3"})
        response.headers[AVOID_NODES_HEADER] = format_node_indices(lost_nodes)

    application = web.Application()
    application.router.add_get("/{path:.*}", handle_request)
    application.on_response_prepare.append(prepare_response)
    await (runner := web.AppRunner(application, access_log=None, handler_cancellation=True)).setup()
    await web.TCPSite(runner, port=PORT, backlog=1024).start()

    async def echo_lines(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async for line in reader:
            writer.write(line)

    await (await asyncio.start_server(echo_lines, port=PORT + 1)).serve_forever()


async def probe_last_node(start_at: float, round_trips_s: multiprocessing.Queue) -> None:
    """Like Raft, send small messages on one connection while the sites acknowledge the log's entry."""
    await asyncio.sleep(start_at - 2 - time.monotonic())
    reader, writer = await asyncio.open_connection(get_node_host(HOSTS, len(NODE_REGIONS) - 1), PORT + 1)
    for index in range(-PROBE_COUNT, PROBE_COUNT):
        sent_at = start_at + index * PROBE_INTERVAL_S
        asyncio.get_running_loop().call_later(sent_at - time.monotonic(), writer.write, b"%1000f\n" % sent_at)
    samples_s = [-float(await reader.readline()) + time.monotonic() for _ in range(2 * PROBE_COUNT)]
    round_trips_s.put([round(fmean(part), 2) for part in (samples_s[:PROBE_COUNT], samples_s[PROBE_COUNT:])])


async def run_sites(sites: list[SiteProfile], start_at: float, is_update: bool, results: multiprocessing.Queue) -> None:
    urls = tuple(f"http://{get_node_host(HOSTS, index)}:{PORT}" for index in range(len(NODE_REGIONS)))
    blob = describe_blob(BlobKind.REVISION, 1, UPDATE)

    async def run_site(site: SiteProfile) -> None:
        credentials = Credentials(PoolIdentity("0" * 64, urls, None), site.name, SigningKey(os.urandom(32)))
        middlewares = [create_latency_middleware(site.round_trip_ms)]
        exchanges: list[Exchange] = []
        options = ClientOptions(
            link=Link(None, site.downlink_mbit_s), observer=exchanges.append, middlewares=middlewares
        )
        async with PoolClient(credentials, options) as client:
            await asyncio.sleep(0.5 + random.random())
            await client.request("GET", "/v1/time", int)
            await client.connection.monitor.distances.wait_for_first_pass()
            await client.request("GET", "/v1/time", int)
            client.connection.select_node(site.index)
            warming = asyncio.create_task(keep_connections_warm(client.connection))
            await asyncio.sleep(start_at - 0.5 - time.monotonic())
            await client.request("GET", "/v1/time", int)
            await asyncio.sleep(start_at - time.monotonic())
            await client.download_chunks(blob, lambda *_: None, is_update)
            sizes = [item.received_bytes for item in exchanges if "reversed" in item.target]
            results.put((site.region, time.monotonic() - start_at, sizes))
            warming.cancel()

    await asyncio.gather(*map(run_site, sites))


def measure_run(arguments: argparse.Namespace, seed: int, has_second_stream: bool) -> dict[str, object]:
    sites = draw_population(replace(WORKLOAD, seed=seed))[: arguments.sites]
    start_at, processes = time.monotonic() + SETUP_S, []
    results, counts = multiprocessing.Queue(), multiprocessing.RawArray("q", 2)
    lost_nodes = [index for index, region in enumerate(NODE_REGIONS) if region == arguments.lost_region]

    def start_process(descriptor: int, function: Callable, *function_arguments: object) -> None:
        def run_function() -> None:
            set_namespace(descriptor)
            uvloop.run(function(*function_arguments))

        processes.append(multiprocessing.Process(target=run_function, daemon=True))
        processes[-1].start()

    with create_namespaces(HOSTS) as namespaces:
        for namespace in namespaces:
            with enter_namespace(namespace.descriptor):
                subprocess.run(["ip", "link", "set", "wan", "mtu", str(arguments.mtu)], check=True)
        devices, scale = [item.device_descriptor for item in namespaces], len(sites) / WORKLOAD.run.participant_count
        start_process(namespaces[0].descriptor, route_packets, devices, scale, arguments.last_node_mbit_s, counts)
        for namespace in namespaces[1 : 1 + len(NODE_REGIONS)]:
            start_process(namespace.descriptor, serve_node, lost_nodes)
        for region, namespace in zip(REGIONS, namespaces[-len(REGIONS) :], strict=True):
            own_sites = [site for site in sites if site.region == region]
            start_process(namespace.descriptor, run_sites, own_sites, start_at, has_second_stream, results)
        start_process(namespaces[3].descriptor, probe_last_node, start_at, probes := multiprocessing.Queue())
        ends, round_trips_s = [results.get(timeout=60) for _ in sites], probes.get(timeout=60)
        for process in processes:
            process.kill()
    times_s, total_bytes = sorted(time_s for _, time_s, _ in ends), len(sites) * len(UPDATE)
    own_times_s = sorted(len(UPDATE) * 8e-6 / site.downlink_mbit_s for site in sites)
    return {
        "seed": seed,
        "has_second_stream": has_second_stream,
        **{f"p{percent}_s": round(times_s[len(sites) * percent // 100 - 1], 2) for percent in (50, 90, 95)},
        "own_p95_s": round(own_times_s[len(sites) * 95 // 100 - 1], 2),
        "median_s": {
            name: round(sorted(item for region, item, _ in ends if region == name)[len(sites) // 6], 2)
            for name in REGIONS
        },
        "round_trips_before_and_during_s": round_trips_s,
        "second_request_counts": Counter(region for region, _, sizes in ends if sizes),
        "second_stream_fraction": round(sum(sum(sizes) for *_, sizes in ends) / total_bytes, 3),
        "sent_fraction": round(counts[0] / total_bytes, 3),
        "cross_region_fraction": round(counts[1] / total_bytes, 3),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=100)
    parser.add_argument("--lost-region", choices=REGIONS)
    parser.add_argument("--last-node-mbit-s", type=float, default=NODE_MBIT_S)
    parser.add_argument("--mtu", type=int, default=16000)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        for has_second_stream in (False, True):
            print(json.dumps(measure_run(arguments, seed, has_second_stream)), flush=True)


if __name__ == "__main__":
    main()
