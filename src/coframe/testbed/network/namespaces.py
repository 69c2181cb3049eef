"""Network namespaces, each with a TUN device as its only route to the others. The machine's network is not changed.

Namespace 0 is the runner's, and each region has another. Namespace N has the addresses 10.93.N.0/24.
"""

import ctypes
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import NamedTuple

from coframe.protocol.errors import CoframeError

RUNNER_HOST = "10.93.0.100"
MAX_PACKET_BYTES = 32 << 10  # With segmentation offload. A loss drops a whole packet.
_CLONE_NEWNET = 0x40000000
_TUNSETIFF, _TUNSETOFFLOAD = 0x400454CA, 0x400454D0
_TUN_FLAGS = 0x0001 | 0x1000 | 0x4000  # IFF_TUN, IFF_NO_PI and IFF_VNET_HDR.
_TUN_OFFLOADS = 0x01 | 0x02  # TUN_F_CSUM and TUN_F_TSO4.
_OWN_NAMESPACE_PATH = "/proc/thread-self/ns/net"
_LIBC = ctypes.CDLL(None, use_errno=True)


class Namespace(NamedTuple):
    descriptor: int
    device_descriptor: int


def get_namespace_index(regions: Sequence[str], region: str) -> int:
    return 1 + sorted(set(regions)).index(region)


def get_node_host(regions: Sequence[str], node_index: int) -> str:
    return f"10.93.{get_namespace_index(regions, regions[node_index])}.{node_index + 1}"


def _check_result(result: int) -> None:
    if result:
        raise OSError(error_number := ctypes.get_errno(), os.strerror(error_number))


def set_namespace(descriptor: int) -> None:
    """Applies to the calling thread, and to the threads and processes that it starts."""
    _check_result(_LIBC.setns(descriptor, _CLONE_NEWNET))


@contextmanager
def enter_namespace(descriptor: int | None) -> Iterator[None]:
    """With None, enter a new namespace."""
    with open(_OWN_NAMESPACE_PATH, "rb") as previous:
        _check_result(_LIBC.unshare(_CLONE_NEWNET) if descriptor is None else _LIBC.setns(descriptor, _CLONE_NEWNET))
        try:
            yield
        finally:
            set_namespace(previous.fileno())


def _create_namespace(hosts: Sequence[str], stack: ExitStack) -> Namespace:
    with enter_namespace(None):
        stack.callback(os.close, descriptor := os.open(_OWN_NAMESPACE_PATH, os.O_RDONLY))
        stack.callback(os.close, device := os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
        fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", b"wan", _TUN_FLAGS))
        fcntl.ioctl(device, _TUNSETOFFLOAD, _TUN_OFFLOADS)
        commands = ["link set lo up", f"link set wan txqueuelen 10000 gso_max_size {MAX_PACKET_BYTES} up"]
        commands += [f"address add {host}/16 dev wan" for host in hosts]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands).encode(), check=True, capture_output=True)
    return Namespace(descriptor, device)


@contextmanager
def create_namespaces(regions: Sequence[str]) -> Iterator[list[Namespace]]:
    """``regions`` has each node's region. A namespace ends with its last process and descriptor."""
    hosts: list[list[str]] = [[RUNNER_HOST], *([] for _ in set(regions))]
    for node_index, region in enumerate(regions):
        hosts[get_namespace_index(regions, region)].append(get_node_host(regions, node_index))
    with ExitStack() as stack:
        try:
            namespaces = [_create_namespace(item, stack) for item in hosts]
        except (OSError, subprocess.CalledProcessError) as error:
            raise CoframeError(
                "loss_percent and real_tcp need network namespaces, and so root (CAP_SYS_ADMIN and CAP_NET_ADMIN), "
                f"/dev/net/tun and the `ip` command: {error}. Delay and rate alone need none of them."
            ) from None
        yield namespaces
