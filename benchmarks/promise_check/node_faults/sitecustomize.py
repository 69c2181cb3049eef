"""Makes a running node return wrong bytes or errors. Python imports this module in each process of the node.

A fault is active while the node's crash point directory has a file with its name.
"""

import errno
import os
import random
import re
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from coframe.storage.tls import TlsTransport

FAULT_DIRECTORY = Path(os.environ["COFRAME_CRASH_POINT_DIRECTORY"])
FAULT_PROBABILITY = 0.5  # For each system call or buffer, so that an operation can also fail after it has begun.
MIN_BULK_SIZE = 12 << 10  # Smaller buffers are mostly protocol messages.

HEXADECIMAL_STRING = re.compile(rb'"[0-9a-f]{64,}"')


def inject_fault(name: str) -> bool:
    """Return whether this operation must fail. The file's size counts the injections."""
    if not (path := FAULT_DIRECTORY / name).exists() or random.random() >= FAULT_PROBABILITY:
        return False
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    except FileNotFoundError:
        return False
    os.write(descriptor, b".")
    os.close(descriptor)
    return True


def flip_bit(buffer: Any, size: int) -> Any:
    """Change the second half of the first ``size`` bytes, which holds no header of the buffer."""
    memoryview(buffer).cast("B")[random.randrange(size // 2, size)] ^= 1 << random.randrange(8)
    return buffer


def corrupt_buffers(buffers: Iterable[Any], name: str) -> list[Any]:
    views = [memoryview(buffer).cast("B") for buffer in buffers if len(buffer)]
    return [
        flip_bit(bytearray(view), len(view)) if len(view) >= MIN_BULK_SIZE and inject_fault(name) else view
        for view in views
    ]


def corrupt_message(buffer: memoryview) -> memoryview:
    """Change one digit of a hash, a key or a signature in a JSON message, which stays valid JSON."""
    if len(buffer) >= MIN_BULK_SIZE or not (FAULT_DIRECTORY / "wrong-messages").exists():
        return buffer
    if not (matches := list(HEXADECIMAL_STRING.finditer(buffer))) or not inject_fault("wrong-messages"):
        return buffer
    data, offset = bytearray(buffer), random.choice(matches).start() + 1
    data[offset] = ord("1" if data[offset] == ord("0") else "0")
    return memoryview(data)


def add_errors(function: Callable[..., Any], name: str) -> Callable[..., Any]:
    def call_or_raise(*arguments: Any) -> Any:
        if inject_fault(name):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return function(*arguments)

    return call_or_raise


def install_faults() -> None:
    preadv, pwritev = os.preadv, os.pwritev
    writelines, decrypt_into = TlsTransport.writelines, TlsTransport._decrypt_into

    def read_wrong_bytes(descriptor: int, buffers: list[Any], offset: int) -> int:
        if (size := preadv(descriptor, buffers, offset)) and inject_fault("wrong-reads"):
            flip_bit(buffers[0], min(size, len(buffers[0])))
        return size

    def write_wrong_bytes(descriptor: int, buffers: list[Any], offset: int) -> int:
        return pwritev(descriptor, corrupt_buffers(buffers, "wrong-writes"), offset)

    def send_wrong_bytes(transport: TlsTransport, buffers: Iterable[Any]) -> None:
        writelines(transport, map(corrupt_message, map(memoryview, corrupt_buffers(buffers, "wrong-sends"))))

    def receive_wrong_bytes(transport: TlsTransport, target: memoryview) -> int:
        if (size := decrypt_into(transport, target)) >= MIN_BULK_SIZE and inject_fault("wrong-receives"):
            flip_bit(target, size)
        return size

    vars(os).update(
        preadv=add_errors(read_wrong_bytes, "read-errors"),
        pwritev=add_errors(write_wrong_bytes, "write-errors"),
        fsync=add_errors(os.fsync, "write-errors"),
    )
    for name, method in (("writelines", send_wrong_bytes), ("_decrypt_into", receive_wrong_bytes)):
        setattr(TlsTransport, name, method)


install_faults()
