"""Slow links and partitions in the kernel. Unlike the simulator's relay, they do not depend on one process's CPU share.

Each node gets a network namespace on one bridge. This needs root, and must itself run under ``unshare --net --mount``.
"""

import itertools
import random
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from .processes import LocalPool, Program, print_step

FAULT_DURATION_S = 36
SLOW_QUEUE = "root tbf rate 800kbit burst 16k latency 400ms"
NODE_SUBNET = "192.0.2.0/29"  # Reserved for documentation; the namespaces have no route out.
CLIENT_HOST = "192.0.2.254"

LINK_FAULTS = {
    "slow_link": (
        f"tc qdisc {{verb}} dev {{name}} {SLOW_QUEUE}",
        f"tc -n {{name}} qdisc {{verb}} dev eth0 {SLOW_QUEUE}",
    ),
    "partition": (f"ip -n {{name}} route {{verb}} {NODE_SUBNET} via {CLIENT_HOST}",),  # It forwards no packet.
}
"""Commands that inject a fault with the verb ``add``, and end it with ``delete``."""


def run_tool(command: str) -> None:
    subprocess.run(command.split(), check=True)


class NamespacePool(LocalPool):
    def __init__(self, directory: Path, node_count: int) -> None:
        if (interfaces := [name for _, name in socket.if_nameindex()]) != ["lo"]:
            raise RuntimeError(f"found the interfaces {interfaces}; run this command under `unshare --net --mount`")
        super().__init__(directory)
        run_tool("mount -t tmpfs tmpfs /run")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("0")
        run_tool("ip link set lo up")
        run_tool("ip link add name br0 up type bridge")
        run_tool(f"ip address add {CLIENT_HOST}/24 dev br0")
        for index in range(node_count):
            name = f"node-{index}"
            run_tool(f"ip netns add {name}")
            run_tool(f"ip link add name {name} up master br0 type veth peer name eth0 netns {name}")
            run_tool(f"ip -n {name} address add {self.get_host(index)}/24 dev eth0")
            for interface in ("lo", "eth0"):
                run_tool(f"ip -n {name} link set {interface} up")

    def get_host(self, index: int) -> str:
        return f"192.0.2.{index + 1}"

    def get_node_program(self, index: int) -> Program:
        return ("ip", "netns", "exec", f"node-{index}", *super().get_node_program(index))


def find_etcd_leader(pool: LocalPool, node_count: int) -> int:
    """Return the node that logged its leadership last."""

    def get_election_time(index: int) -> str:
        lines = (pool.directory / f"node-{index}.log").read_text().splitlines()
        return max((line.partition('"timestamp"')[2] for line in lines if '"is_leader": true' in line), default="")

    return max(range(node_count), key=get_election_time)


def switch_fault(pool: LocalPool, index: int, fault: str, verb: str) -> None:
    """``verb`` is ``add`` or ``delete``."""
    if fault in LINK_FAULTS:
        for command in LINK_FAULTS[fault]:
            run_tool(command.format(verb=verb, name=f"node-{index}"))
    elif fault == "pause":
        pool.send_signal(f"node-{index}", signal.SIGSTOP if verb == "add" else signal.SIGCONT)
    elif verb == "add":
        pool.lose_disks([index])
    else:
        pool.start_nodes([index])


def inject_fault_pairs(pool: LocalPool, node_count: int, generator: random.Random) -> Iterator[str]:
    """Two different faults overlap on two nodes. The second one hits etcd's leader."""
    if node_count < 5:
        raise ValueError(f"node_count is {node_count}, expected at least 5: two nodes must be a minority")
    pairs = list(itertools.permutations([*LINK_FAULTS, "pause", "lost_disk"], 2))
    for first_fault, second_fault in generator.sample(pairs, len(pairs)):
        leader = find_etcd_leader(pool, node_count)
        faults = {generator.choice([item for item in range(node_count) if item != leader]): first_fault}
        faults[leader] = second_fault
        print_step(f"{faults=}")
        for verb, duration_s in (("add", FAULT_DURATION_S / 2), ("delete", generator.uniform(2, 4))):
            for index, fault in faults.items():
                switch_fault(pool, index, fault, verb)
                time.sleep(generator.uniform(0, 4))
            time.sleep(duration_s)
        pool.wait_until_ready(range(node_count))
        pool.wait_until_repaired(node_count)
        yield "all nodes are ready"


def degrade_links(pool: LocalPool, node_count: int, generator: random.Random) -> Iterator[str]:
    """The largest minority, with etcd's leader or node 0 in it, gets slow links or cannot send to any other node."""
    for has_etcd_leader, fault in itertools.product((True, False, True), LINK_FAULTS):
        first = find_etcd_leader(pool, node_count) if has_etcd_leader else 0
        indexes = [first, *generator.sample([item for item in range(node_count) if item != first], node_count // 2 - 1)]
        print_step(f"{fault} on nodes {indexes}; {has_etcd_leader=}")
        for verb, duration_s in (("add", FAULT_DURATION_S), ("delete", generator.uniform(4, 8))):
            for index in indexes:
                switch_fault(pool, index, fault, verb)
            time.sleep(duration_s)
        pool.wait_until_ready(range(node_count))
        yield "all nodes are ready"
