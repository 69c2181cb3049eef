"""Network addresses as they are given on the command line."""

import re
from collections.abc import Sequence

from msgspec.structs import replace

from coframe.admin.ports import is_local
from coframe.node.settings import ALL_INTERFACES, PORTS_PER_NODE, NodeOptions, build_address
from coframe.protocol.config_files import ConfigError
from coframe.protocol.nodes import NodeAddress, is_valid_host

DEFAULT_FIRST_PORT = 7400
MAX_FIRST_PORT = 65536 - PORTS_PER_NODE

_HOST_PATTERN = re.compile(r"(?:\[(?P<ipv6>[0-9a-f:.]+)\]|(?P<name>[a-z0-9][a-z0-9._-]*))(?::(?P<port>[0-9]{1,5}))?")


def parse_address(text: str, default_port: int = 0) -> tuple[str, int]:
    """Return the host and the port. Without ``default_port``, ``text`` must have a port."""
    match = _HOST_PATTERN.fullmatch(text.strip().lower())
    if match is None or not 0 < (port := int(match["port"] or default_port)) <= MAX_FIRST_PORT:
        raise ConfigError(
            f"invalid host {text!r}, expected NAME:PORT or [IPV6]:PORT, with no scheme "
            f"and a port from 1 to {MAX_FIRST_PORT}"
        )
    return match["ipv6"] or match["name"], port


def parse_hosts(hosts: Sequence[str]) -> list[NodeAddress]:
    addresses: list[NodeAddress] = []
    for text in hosts:
        host, port = parse_address(text, DEFAULT_FIRST_PORT)
        if not is_valid_host(host):
            raise ConfigError(
                f"invalid host {text!r}, expected an IP address, or DNS labels with single dots between them"
            )
        if any(other.host == host and abs(other.api_port - port) < PORTS_PER_NODE for other in addresses):
            raise ConfigError(f"the ports of {text!r} overlap another node's; a node uses {PORTS_PER_NODE} ports")
        addresses.append(build_address(host, port))
    return addresses


def choose_listen_hosts(options: NodeOptions, addresses: Sequence[NodeAddress]) -> NodeOptions:
    """On separate machines, listen on all interfaces: a machine's own name may resolve to a loopback or NAT address."""
    if is_local(addresses):
        return options
    return replace(
        options,
        listen_host=options.listen_host or ALL_INTERFACES,
        api_listen_host=options.api_listen_host or ALL_INTERFACES,
    )
