"""Prints this machine's cumulative counters as JSON lines, with the round trips of UDP echoes to other machines.

An echo shows the queue on a link, and the offset between two clocks. Every machine that runs this answers echoes.
"""

import argparse
import asyncio
import json
import socket
import struct
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil

ROLES = ("api_worker", "core_worker", "maintenance_worker", "site_worker", "etcd")
ECHO = struct.Struct("<Hdd")  # The peer's index, the time of the request, and the peer's time or 0.
PROCESS_SCAN_INTERVAL_S = 2.0


class EchoProtocol(asyncio.DatagramProtocol):
    def __init__(self) -> None:
        self.echoes: list[tuple[int, float, float]] = []  # The peer's index, the round trip, and its clock's lead.

    def connection_made(self, transport: asyncio.DatagramTransport) -> None:
        self.transport = transport

    def datagram_received(self, data: bytes, address: tuple[str, int]) -> None:
        if len(data) == ECHO.size:
            (peer_index, sent_s, peer_s), now_s = ECHO.unpack(data), time.time()
            if peer_s:
                self.echoes.append((peer_index, round(now_s - sent_s, 4), round(peer_s - (sent_s + now_s) / 2, 4)))
            else:
                self.transport.sendto(ECHO.pack(peer_index, sent_s, now_s), address)


def find_processes() -> dict[psutil.Process, str]:
    commands = {item: " ".join((item.info["cmdline"] or ())[:4]) for item in psutil.process_iter(["cmdline"])}
    return {item: role for item, command in commands.items() for role in ROLES if role in command}


def read_machine_counters(interface: str) -> dict[str, float]:
    cpu, network = psutil.cpu_times(), psutil.net_io_counters(pernic=True)[interface]
    disks = [item for name, item in psutil.disk_io_counters(perdisk=True).items() if not name.startswith("loop")]
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    tcp = dict(zip(names, values, strict=True))
    return {
        "busy_s": cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq,
        "idle_s": cpu.idle + cpu.iowait,
        "steal_s": cpu.steal,
        "disk_busy_s": max((item.busy_time for item in disks), default=0) / 1000,
        "written_bytes": sum(item.write_bytes for item in disks),
        "sent_bytes": network.bytes_sent,
        "received_bytes": network.bytes_recv,
        "sent_segments": int(tcp["OutSegs"]),
        "retransmitted_segments": int(tcp["RetransSegs"]),
        "accepted_connections": int(tcp["PassiveOpens"]),
        "open_connections": int(tcp["CurrEstab"]),
    }


async def print_counters(arguments: argparse.Namespace) -> None:
    loop, addresses = asyncio.get_running_loop(), [socket.gethostbyname(host) for host in arguments.peers]
    transport, protocol = await loop.create_datagram_endpoint(EchoProtocol, (arguments.host, arguments.port))
    processes, process_times_s, scanned_at = {}, {}, 0.0
    while True:
        if time.monotonic() - scanned_at > PROCESS_SCAN_INTERVAL_S:
            processes, scanned_at = processes | find_processes(), time.monotonic()
        role_times_s = Counter(dict.fromkeys(ROLES, 0.0))
        for process, role in processes.items():
            with suppress(psutil.Error):
                process_times_s[process] = sum(process.cpu_times()[:2])
            role_times_s[role] += process_times_s.get(process, 0.0)
        counters = read_machine_counters(arguments.interface) | role_times_s
        fields = {name: round(value, 3) for name, value in counters.items()}
        print(json.dumps({"time_s": time.time(), "echoes": protocol.echoes} | fields), flush=True)
        protocol.echoes.clear()
        for peer_index, address in enumerate(addresses):
            transport.sendto(ECHO.pack(peer_index, time.time(), 0), (address, arguments.port))
        await asyncio.sleep(arguments.interval_s)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--host", required=True, help="this machine's address")
    parser.add_argument("--port", type=int, default=7200, help="the UDP port, equal on all machines")
    parser.add_argument("--interface", required=True, help="the network interface to count")
    parser.add_argument("--peers", nargs="+", required=True, help="the first one's clock is the reference")
    parser.add_argument("--interval-s", type=float, default=0.25)
    asyncio.run(print_counters(parser.parse_args()))
