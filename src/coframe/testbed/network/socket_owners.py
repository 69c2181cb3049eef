"""Finds the process group that has opened a loopback connection. etcd cannot be told to bind a source address."""

import asyncio
import os
import socket
import struct
import time
from collections.abc import Callable, Mapping
from contextlib import suppress

from coframe.testbed.network.links import Endpoint

MIN_SCAN_DELAY_S = 0.005  # Connections that arrive within this time share a scan.
SCAN_DELAY_FACTOR = 4  # A scan blocks the event loop, so the next one waits this many times its duration.

# sock_diag(7): nlmsghdr and inet_diag_req_v2, and then nlmsghdr and inet_diag_msg.
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, _ALL_BITS = 4, 20, 1, 0xFFFFFFFF
_REQUEST = struct.Struct("=IHH8xBB2xI4s16s16s4xII")
_REPLY = struct.Struct("=4xH10x68xI")

Address = tuple[str, int]


def find_socket_inode(local: Address, remote: Address) -> int:
    """Return 0 if the socket's owner has closed it."""
    request = _REQUEST.pack(
        *(_REQUEST.size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, socket.AF_INET, socket.IPPROTO_TCP, _ALL_BITS),
        struct.pack("!HH", local[1], remote[1]),
        *(socket.inet_aton(local[0]), socket.inet_aton(remote[0]), _ALL_BITS, _ALL_BITS),
    )
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as channel:
        channel.send(request)
        message_type, inode = _REPLY.unpack_from(channel.recv(4096))  # An error reply repeats the request.
    return int(inode) if message_type == _SOCK_DIAG_BY_FAMILY else 0


def _map_descriptors(endpoints: Mapping[int, Endpoint]) -> dict[str, Endpoint]:
    """Return the owner of each open file of the process groups in ``endpoints``, by its name in ``/proc``."""
    owners: dict[str, Endpoint] = {}
    for process_id in filter(str.isdecimal, os.listdir("/proc")):
        with suppress(OSError):
            if (endpoint := endpoints.get(os.getpgid(int(process_id)))) is not None:
                for descriptor in os.listdir(f"/proc/{process_id}/fd"):
                    with suppress(OSError):
                        owners[os.readlink(f"/proc/{process_id}/fd/{descriptor}")] = endpoint
    return owners


class SocketOwners:
    def __init__(self, get_endpoints: Callable[[], Mapping[int, Endpoint]]) -> None:
        self._get_endpoints = get_endpoints
        self._scan: asyncio.Task[dict[str, Endpoint]] | None = None
        self._next_scan_at = 0.0

    async def find_owner(self, local: Address, remote: Address) -> Endpoint | None:
        """Return None if the socket is closed."""
        if self._scan is None or self._scan.done():
            self._scan = asyncio.create_task(self._scan_after_delay())
        owners = await asyncio.shield(self._scan)
        # After the scan, so that a socket that is still open was open during it.
        inode = find_socket_inode(local, remote)
        return owners.get(f"socket:[{inode}]", Endpoint()) if inode else None

    async def _scan_after_delay(self) -> dict[str, Endpoint]:
        await asyncio.sleep(max(MIN_SCAN_DELAY_S, self._next_scan_at - time.monotonic()))
        started_cpu_s = time.thread_time()
        # Not in a thread, which would wait for the GIL after each of its system calls.
        owners = _map_descriptors(self._get_endpoints())
        self._next_scan_at = time.monotonic() + SCAN_DELAY_FACTOR * (time.thread_time() - started_cpu_s)
        return owners
