"""Free loopback ports for pools on one machine."""

import errno
import ipaddress
import secrets
import socket
import weakref
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from coframe.node.settings import LOOPBACK_HOST, PORTS_PER_NODE, NodeSettings, build_address
from coframe.protocol.errors import CoframeError
from coframe.protocol.nodes import NodeAddress

FIRST_PORTS = range(10_000, 65_536 - PORTS_PER_NODE, PORTS_PER_NODE)
EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
ATTEMPT_COUNT = 200


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def is_local(addresses: Sequence[NodeAddress]) -> bool:
    return all(_is_loopback(address.host) for address in addresses)


def list_first_ports() -> Sequence[int]:
    """Avoid the ephemeral ports if possible: an outgoing connection could take one while its node is down."""
    lowest, highest = map(int, EPHEMERAL_RANGE_PATH.read_text().split())
    return [port for port in FIRST_PORTS if not lowest - PORTS_PER_NODE < port <= highest] or FIRST_PORTS


def allocate_loopback_address() -> NodeAddress:
    """Return consecutive free ports, which no other call on this machine returns while this process runs."""
    first_ports = list_first_ports()
    for _ in range(ATTEMPT_COUNT):
        first_port = secrets.choice(first_ports)
        # A UDP socket reserves the block without occupying any of its TCP ports.
        reservation = socket.socket(type=socket.SOCK_DGRAM)
        with suppress(OSError):
            reservation.bind((LOOPBACK_HOST, first_port))
            for port in range(first_port, first_port + PORTS_PER_NODE):
                with socket.socket() as probe:
                    probe.bind((LOOPBACK_HOST, port))
            weakref.finalize(reservation, reservation.close)  # Keeps the socket open until the process exits.
            return build_address(LOOPBACK_HOST, first_port)
        reservation.close()
    raise CoframeError(f"found no {PORTS_PER_NODE} consecutive free ports in {ATTEMPT_COUNT} attempts")


def check_ports_are_free(settings: NodeSettings) -> None:
    """Raise ``CoframeError`` if another process listens on a port of the node."""
    address = settings.address
    endpoints = [(settings.api_bind_host, address.api_port), *((settings.bind_host, p) for p in address.internal_ports)]
    for host, port in endpoints:
        try:
            for family, _, _, _, endpoint in socket.getaddrinfo(
                host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE
            ):
                socket.create_server(endpoint, family=family).close()
        except OSError as error:
            if error.errno == errno.EADDRINUSE:
                raise CoframeError(f"node {settings.node_index} needs port {port} of {host}, which is in use") from None
