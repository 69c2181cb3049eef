"""Gives each node a network namespace on one bridge, so that the kernel injects the faults of its link."""

import os
import socket
import subprocess
import sys
from pathlib import Path

from .processes import MAX_NODE_COUNT, LocalPool, Program

UNSHARE_COMMAND = ("unshare", "--map-root-user", "--net", "--pid", "--kill-child", "--mount-proc")
CLIENT_HOST = "192.0.2.254"  # Reserved for documentation; the namespaces have no route out.
API_PORT = 7400
SLOW_QUEUE = "root tbf rate 800kbit burst 16k latency 400ms"
LOSS_FILTER = "protocol ip prio 1 u32 match u16 0 0x1f at 10 action mirred egress redirect dev sink"
"""Drops each packet whose IP checksum is a multiple of 32, or 3%: the interface ``sink`` is down."""


def run_tool(command: str) -> None:
    subprocess.run(command.split(), check=True)


def enter_namespaces() -> None:
    """Execute this command again under ``unshare``. It then uses no port of the machine, and leaves no process."""
    if os.getpid() != 1:
        os.execvp(UNSHARE_COMMAND[0], [*UNSHARE_COMMAND, sys.executable, *sys.orig_argv[1:]])
    if (interfaces := [name for _, name in socket.if_nameindex()]) != ["lo"]:
        raise RuntimeError(f"found the interfaces {interfaces}, expected only lo in a new network namespace")
    run_tool("ip link set lo up")


def get_host(index: int) -> str:
    return f"192.0.2.{index + 1}"


def list_link_commands(fault: str, index: int, targets: list[int]) -> list[str]:
    """Return commands that start ``fault`` on node ``index`` with the verb ``add``, and end it with ``delete``."""
    name = f"node-{index}"
    if fault == "partition":  # The targets still reach each other and the sites.
        others = (other for other in range(MAX_NODE_COUNT) if other not in targets)
        return [f"ip -n {name} route {{verb}} {get_host(other)} via {CLIENT_HOST}" for other in others]
    template = {
        "slow-link": "tc {} qdisc {{verb}} dev {} " + SLOW_QUEUE,
        "lossy-link": "tc {} filter {{verb}} dev {} ingress " + LOSS_FILTER,
    }[fault]
    return [template.format("", name), template.format(f"-n {name}", "eth0")]


class NamespacePool(LocalPool):
    """Requires ``enter_namespaces``."""

    def __init__(self, directory: Path, node_count: int) -> None:
        super().__init__(directory, node_count)
        self.api_ports = [API_PORT] * MAX_NODE_COUNT
        run_tool("mount -t tmpfs tmpfs /run")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("0")
        run_tool("ip link add name br0 up type bridge")
        run_tool("ip link add name sink type bridge")
        run_tool(f"ip address add {CLIENT_HOST}/24 dev br0")
        for index in range(MAX_NODE_COUNT):
            name = f"node-{index}"
            run_tool(f"ip netns add {name}")
            run_tool(f"ip link add name {name} up master br0 type veth peer name eth0 netns {name}")
            run_tool(f"ip -n {name} address add {get_host(index)}/24 dev eth0")
            run_tool(f"ip -n {name} link add name sink type bridge")
            run_tool(f"tc qdisc add dev {name} ingress")
            run_tool(f"tc -n {name} qdisc add dev eth0 ingress")
            for interface in ("lo", "eth0"):
                run_tool(f"ip -n {name} link set {interface} up")

    def get_node_program(self, index: int) -> Program:
        search_path = "PYTHONPATH=" + os.pathsep.join([str(Path(__file__).parent / "node_faults"), *sys.path[1:]])
        return ("ip", "netns", "exec", f"node-{index}", "env", search_path, *super().get_node_program(index))

    def list_node_urls(self) -> list[str] | None:
        return [f"https://{get_host(index)}:{self.api_ports[index]}" for index in range(self.node_count)]
