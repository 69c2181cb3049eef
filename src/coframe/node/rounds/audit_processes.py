"""Child processes that verify audits. In threads, the verifier's use of the GIL limits a node to three cores.

A child reports only that an audit has passed. After any other outcome the caller verifies the audit itself, so a
failing child can cost time but never changes a verdict.
"""

import ctypes
import math
import mmap
import os
import queue
import subprocess
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import accumulate, pairwise
from multiprocessing.connection import Connection, Pipe

import numpy as np

from coframe.aggregation.delta_audit import DeltaAudit
from coframe.alignment.frames import fold_layers
from coframe.concurrency.processes import build_module_command
from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.formats import get_round_format
from coframe.model.formats import Int32Array
from coframe.model.layout import get_parameter_count, split_layers
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import RefusalError

BLOB_ALIGNMENT = 64
VERIFICATION_TIMEOUT_S = 5 * FAILURE_TIMEOUT_S
_MFD_CLOEXEC = 1


def count_audit_processes(evaluator_thread_count: int) -> int:
    """An audit is about two fifths of an evaluation. Each process holds 190 MB with the full preset."""
    return math.ceil(3 * evaluator_thread_count / 8)


class AuditProcesses:
    """All methods block. Each child verifies one audit at a time."""

    def __init__(self, process_count: int) -> None:
        self._weights_descriptor = _create_memory_file("base-weights")
        self._children = [_Child(self._weights_descriptor) for _ in range(process_count)]
        self._idle_children: queue.SimpleQueue[_Child] = queue.SimpleQueue()
        for child in self._children:
            self._idle_children.put(child)

    def start_round(self, base_weights: Int32Array) -> None:
        _write_fully(self._weights_descriptor, 0, base_weights.view(np.uint8).data)
        for child in self._children:
            child.start_process()

    def run_audit(self, audit: DeltaAudit, blobs: Sequence[Bytes], verify_here: Callable[[], None]) -> None:
        """An ``AuditRunner``. ``blobs`` are the payload, whose frame the caller has checked, and the answers."""
        child = self._idle_children.get()
        try:
            has_passed = child.has_passed(audit, blobs)
        finally:
            self._idle_children.put(child)
        if not has_passed:
            verify_here()


class _Child:
    """The process exits when its connection closes, so it does not outlive the node."""

    def __init__(self, weights_descriptor: int) -> None:
        self._blobs_descriptor = _create_memory_file("submission")
        self._descriptors = weights_descriptor, self._blobs_descriptor
        self._process: subprocess.Popen[bytes] | None = None

    def start_process(self) -> None:
        if self._process is None or self._process.poll() is not None:
            # A socket of its own, because stray output of the process must not read as a reply.
            self._connection, child_connection = Pipe()
            with child_connection:
                descriptors = child_connection.fileno(), *self._descriptors
                command = build_module_command(__name__, *map(str, descriptors))
                self._process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=descriptors)

    def has_passed(self, audit: DeltaAudit, blobs: Sequence[Bytes]) -> bool:
        try:
            return self.verify_audit(audit, blobs)
        except (OSError, EOFError):
            self._replace_process()
            return False

    def _replace_process(self) -> None:
        """A late reply of the old process must not read as the reply to the next request."""
        if self._process is not None:
            self._connection.close()
            self._process.kill()
            self._process.wait()
        with suppress(OSError):  # The next request fails on the closed connection, and tries again.
            self.start_process()

    def verify_audit(self, audit: DeltaAudit, blobs: Sequence[Bytes]) -> bool:
        sizes = [len(blob) for blob in blobs]
        for span, blob in zip(_list_spans(sizes), blobs, strict=True):
            _write_fully(self._blobs_descriptor, span.start, memoryview(blob))
        self._connection.send((audit, sizes))
        if not self._connection.poll(VERIFICATION_TIMEOUT_S):
            raise TimeoutError(f"the audit process did not reply within {VERIFICATION_TIMEOUT_S:g} s")
        return self._connection.recv() is True


def _create_memory_file(name: str) -> int:
    """A Python that was built for glibc before 2.27, as conda's is, has no ``os.memfd_create``."""
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


def _list_spans(sizes: Sequence[int]) -> list[slice]:
    bounds = accumulate((size + -size % BLOB_ALIGNMENT for size in sizes), initial=0)
    return [slice(start, start + size) for (start, _), size in zip(pairwise(bounds), sizes, strict=True)]


def _write_fully(descriptor: int, offset: int, data: memoryview) -> None:
    position = 0
    while position < len(data):
        position += os.pwrite(descriptor, data[position:], offset + position)


class _SharedMemory:
    """A read-only mapping of a file that only grows."""

    def __init__(self, descriptor: int) -> None:
        self._descriptor = descriptor
        self._view = memoryview(b"")

    def get_view(self) -> memoryview:
        if len(self._view) != os.fstat(self._descriptor).st_size:
            self._view = memoryview(mmap.mmap(self._descriptor, 0, prot=mmap.PROT_READ))
        return self._view


def _serve_requests(
    connection: "Connection[bool, tuple[DeltaAudit, list[int]]]",
    weights_memory: _SharedMemory,
    blobs_memory: _SharedMemory,
) -> None:
    while True:
        audit, sizes = connection.recv()
        model, has_passed = audit.config.model, False
        payload, *answers = (blobs_memory.get_view()[span] for span in _list_spans(sizes))
        base_layers = split_layers(model, np.frombuffer(weights_memory.get_view(), "<i4", get_parameter_count(model)))
        with suppress(RefusalError):
            parsed = get_round_format(audit.config.version).combining.parse_payload(model, payload, audit.config.recipe)
            audit.verify_answers(fold_layers(model, base_layers, parsed.frame), parsed, answers)
            has_passed = True
            del parsed  # Frees its buffer for the next request.
        connection.send(has_passed)


if __name__ == "__main__":
    with suppress(EOFError, ConnectionError, KeyboardInterrupt):
        _serve_requests(Connection(int(sys.argv[1])), _SharedMemory(int(sys.argv[2])), _SharedMemory(int(sys.argv[3])))
