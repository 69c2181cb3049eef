"""Measures the links and disks of a pool's machines with plain TCP and direct writes, and prints the rates as JSON.

Run the same command on every machine, in any order, with its own --host. The first node prints the result.

    python benchmarks/rounds/machine_limits.py --host a --nodes a b c --clients x y --directory /var/lib/coframe

``docs/sizing.md`` derives the roofline of a round from these rates.
"""

import argparse
import json
import os
import socket
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from coframe.protocol.buffers import allocate_buffer
from coframe.storage.blobs.file_io import open_descriptor, write_range
from coframe.storage.blobs.layout import STRIPE_SIZE, get_fault_tolerance

PHASES = ("pair", "ingress", "egress", "coded_intake")
WARM_UP_S, MEASURED_S, PAUSE_S = 1.5, 3.0, 1.0
CONNECT_TIMEOUT_S = 600.0
STREAMS_PER_PAIR = 2
DISK_FILE_COUNT, STRIPES_PER_FILE = 8, 64
# The first byte of a connection says what the receiver does with the other bytes.
COUNT, DISCARD, FORWARD = b"c", b"d", b"f"


def connect_to(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_S
    while True:
        try:
            return socket.create_connection((host, port))
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def start_thread(function: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


def measure_disk(directory: Path) -> float:
    """Return the MB/s of concurrent direct writes, fsync included."""
    stripe = allocate_buffer(STRIPE_SIZE)
    stripe[:] = os.urandom(STRIPE_SIZE)

    def write_file(path: Path) -> None:
        path.touch()
        for index in range(STRIPES_PER_FILE):
            write_range(path, index * STRIPE_SIZE, stripe, is_direct=True)
        with open_descriptor(path, os.O_WRONLY) as descriptor:
            os.fsync(descriptor)

    with tempfile.TemporaryDirectory(dir=directory) as parent, ThreadPoolExecutor(DISK_FILE_COUNT) as executor:
        started_at = time.monotonic()
        list(executor.map(write_file, (Path(parent, str(index)) for index in range(DISK_FILE_COUNT))))
        return DISK_FILE_COUNT * STRIPES_PER_FILE * STRIPE_SIZE / 1e6 / (time.monotonic() - started_at)


class Machine:
    def __init__(self, host: str, nodes: list[str], clients: list[str], port: int) -> None:
        self._host, self._nodes, self._clients, self._port = host, nodes, clients, port
        self._chunk = bytes(STRIPE_SIZE // (get_fault_tolerance(len(nodes)) + 1))
        self._received_sizes: list[int] = []
        self._connections: list[socket.socket] = []
        start_thread(self._accept_streams, socket.create_server(("", port), backlog=1024))

    def measure_phase(self, phase: str) -> float:
        """Send this machine's part of the traffic of ``phase``, and return the MB/s that it receives."""
        mode, targets = self._plan_streams(phase)
        for target in targets:
            start_thread(self._send_stream, self._open_stream(target, mode))
        time.sleep(WARM_UP_S)
        self._received_sizes.clear()
        time.sleep(MEASURED_S)
        rate = sum(self._received_sizes) / 1e6 / MEASURED_S
        time.sleep(PAUSE_S / 4)  # The other machines' windows may end a little later.
        while self._connections:
            with suppress(OSError):
                self._connections.pop().shutdown(socket.SHUT_RDWR)
        time.sleep(PAUSE_S)
        return rate

    def _plan_streams(self, phase: str) -> tuple[bytes, list[str]]:
        is_node = self._host in self._nodes
        if phase == "pair":
            return COUNT, [self._nodes[self._nodes.index(self._host) - 1]] if is_node else []
        if phase == "egress":
            return COUNT, self._clients * STREAMS_PER_PAIR if is_node else []
        return COUNT if phase == "ingress" else FORWARD, [] if is_node else self._nodes * STREAMS_PER_PAIR

    def _open_stream(self, host: str, mode: bytes) -> socket.socket:
        connection = connect_to(host, self._port)
        connection.sendall(mode)
        self._connections.append(connection)
        return connection

    def _send_stream(self, connection: socket.socket) -> None:
        with connection, suppress(OSError):
            while True:
                connection.sendall(self._chunk)

    def _accept_streams(self, listener: socket.socket) -> None:
        while True:
            start_thread(self._receive_stream, listener.accept()[0])

    def _receive_stream(self, connection: socket.socket) -> None:
        """With ``FORWARD``, each peer gets one chunk of each stripe, as in an erasure-coded upload."""
        with connection, suppress(OSError):
            mode, buffer, unsent_size = connection.recv(1), bytearray(1 << 20), 0
            self._connections.append(connection)
            peers = [self._open_stream(node, DISCARD) for node in self._nodes if mode == FORWARD and node != self._host]
            while size := connection.recv_into(buffer):
                if mode != DISCARD:
                    self._received_sizes.append(size)
                unsent_size += size
                if unsent_size >= STRIPE_SIZE:
                    unsent_size -= STRIPE_SIZE
                    for peer in peers:
                        peer.sendall(self._chunk)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--host", required=True, help="this machine, as it appears in --nodes or --clients")
    parser.add_argument("--nodes", nargs="+", required=True)
    parser.add_argument("--clients", nargs="+", required=True)
    parser.add_argument("--directory", type=Path, required=True, help="on the disk of the node's data")
    parser.add_argument("--port", type=int, default=7200, help="the first node also listens on the next port")
    arguments = parser.parse_args()
    host, nodes, clients = arguments.host, arguments.nodes, arguments.clients
    machine = Machine(host, nodes, clients, arguments.port)
    if host == nodes[0]:
        listener = socket.create_server(("", arguments.port + 1), backlog=1024)
        channels = [listener.accept()[0].makefile("rw") for _ in [*nodes[1:], *clients]]
    else:
        channels = [connect_to(nodes[0], arguments.port + 1).makefile("rw")]

    def gather_rates(rate: float) -> dict[str, int]:
        """Return when every machine has called this. The first node gets the rates of all."""
        rates = {host: round(rate)}
        if host == nodes[0]:
            for channel in channels:
                rates |= json.loads(channel.readline())
        for channel in channels:
            print(json.dumps(rates), file=channel, flush=True)
        return rates if host == nodes[0] else json.loads(channels[0].readline())

    disk_rates = gather_rates(measure_disk(arguments.directory) if host in nodes else 0)
    result = {"disk_mb_s": [disk_rates[node] for node in nodes]}
    for phase in PHASES:
        rates = gather_rates(machine.measure_phase(phase))
        result[f"{phase}_mb_s"] = [rates[name] for name in (clients if phase == "egress" else nodes)]
    if host == nodes[0]:
        print(json.dumps(result))


if __name__ == "__main__":
    main()
