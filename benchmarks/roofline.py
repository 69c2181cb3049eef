"""Measure this machine's limits, and derive the shortest possible burst from them.

Usage: python benchmarks/roofline.py [DIRECTORY]
"""

import json
import math
import mmap
import os
import socket
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

import numpy as np
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from coframe.aggregation.assets import PROBE_COUNT
from coframe.aggregation.validation import HORIZON
from coframe.model.kernels import PackedMatrix, multiply_matrices
from coframe.model.layout import get_parameter_count, list_layers
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.simulation.calibration import create_open_gates

BLOCK_SIZE = 4 << 20
BUFFER_SIZE = 80 << 20
DISK_THREAD_COUNT = 8
REVISION_COPY_COUNT = 3


@dataclass(frozen=True)
class Limits:
    """Each rate is the total of all usable cores working at once, in bytes or multiply-accumulates a second."""

    core_count: int
    disk_write: float
    loopback: float
    encryption: float
    hashing: float
    memory_copy: float
    multiply_accumulate: float


def measure_rate(thread_count: int, prepare) -> float:
    """``prepare(index)`` returns a function, which does the work and returns its amount."""
    with ThreadPoolExecutor(thread_count) as executor:
        functions = list(executor.map(prepare, range(thread_count)))
        started_at = time.perf_counter()
        return sum(executor.map(lambda function: function(), functions)) / (time.perf_counter() - started_at)


def prepare_disk_write(directory: Path, index: int, file_count: int):
    block = mmap.mmap(-1, BLOCK_SIZE)
    block.write(os.urandom(BLOCK_SIZE))

    def write_files() -> int:
        for file_index in range(file_count):
            descriptor = os.open(directory / f"{index}-{file_index}", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
            os.posix_fallocate(descriptor, 0, BUFFER_SIZE)
            for _ in range(BUFFER_SIZE // BLOCK_SIZE):
                os.write(descriptor, block)
            os.fsync(descriptor)
            os.close(descriptor)
        return file_count * BUFFER_SIZE

    return write_files


def prepare_loopback(_: int):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        sender = socket.create_connection(listener.getsockname())
        receiver, _address = listener.accept()
    source, target = np.ones(BUFFER_SIZE, np.uint8), np.ones(1 << 20, np.uint8)

    def transfer_bytes() -> int:
        with sender, receiver, ThreadPoolExecutor(1) as executor:
            executor.submit(lambda: [sender.sendall(source) for _ in range(8)])
            remaining = 8 * BUFFER_SIZE
            while remaining:
                remaining -= receiver.recv_into(target)
        return 8 * BUFFER_SIZE

    return transfer_bytes


def prepare_encryption(_: int):
    cipher = Cipher(algorithms.AES(bytes(32)), modes.GCM(bytes(12))).encryptor()
    source, target = bytes(BLOCK_SIZE), bytearray(BLOCK_SIZE + 16)
    return lambda: sum(cipher.update_into(source, target) for _ in range(200))


def prepare_hashing(_: int):
    data = np.ones(BUFFER_SIZE, np.uint8)
    return lambda: sum(BUFFER_SIZE for _ in range(10) if blake3(data).digest())


def prepare_memory_copy(_: int):
    source, target = np.ones(BUFFER_SIZE, np.uint8), np.ones(BUFFER_SIZE, np.uint8)
    return lambda: sum(BUFFER_SIZE for _ in range(10) if np.copyto(target, source) is None)


def prepare_multiplication(_: int):
    left, right = np.ones((512, 3072), np.int16), PackedMatrix.from_matrix(np.ones((3072, 512), np.int16))
    return lambda: sum(multiply_matrices(left, right).size * 3072 for _ in range(100))


def measure_limits(directory: Path, disk_bytes: float = 4e9) -> Limits:
    """``disk_bytes`` should be what the workload writes, because a virtual disk slows down once its cache is full."""
    file_count = max(1, round(disk_bytes / BUFFER_SIZE / DISK_THREAD_COUNT))
    core_count = len(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory(dir=directory) as scratch:
        disk_write = measure_rate(DISK_THREAD_COUNT, lambda index: prepare_disk_write(Path(scratch), index, file_count))
    preparations = (prepare_loopback, prepare_encryption, prepare_hashing, prepare_memory_copy, prepare_multiplication)
    return Limits(core_count, disk_write, *(measure_rate(core_count, prepare) for prepare in preparations))


def compute_burst_floor(limits: Limits, site_count: int, uploaded_bytes: int, stored_bytes: int) -> dict[str, float]:
    """Return the seconds that the disk and the cores each need for a burst of ``full`` deltas on three local nodes.

    For each delta, the cores move its bytes from the site and two thirds of the stored bytes between nodes, encrypt and
    decrypt them, hash them, multiply for the gates, and read and write the sum. Each node then applies, hashes,
    validates and stores the revision. The audit's computation is left out, for both the site and the node.
    """
    model = MODEL_PRESETS["full"]
    gates, weight_bytes = create_open_gates(model, Recipe()), 4 * get_parameter_count(model)
    encoder, predictor, decoder = (
        sum(math.prod(layer.shape) for layer in list_layers(model, part))
        for part in ("encoder", "predictor", "decoder")
    )
    validation = gates.validation_count * (encoder + predictor + 2 * decoder)
    validation += gates.rollout_count * ((HORIZON - 1) * predictor + decoder)
    delta_s = (
        (uploaded_bytes + stored_bytes * 2 / 3) * (1 / limits.loopback + 2 / limits.encryption)
        + uploaded_bytes / limits.hashing
        + weight_bytes / limits.memory_copy
        + (gates.checked_probe_count * encoder + validation) / limits.multiply_accumulate
    )
    revision_s = weight_bytes * (1 / limits.memory_copy + 1 / limits.hashing)
    revision_s += (PROBE_COUNT * encoder + gates.result_sample_factor * validation) / limits.multiply_accumulate
    return {
        "disk_s": (site_count * stored_bytes + REVISION_COPY_COUNT * weight_bytes) / limits.disk_write,
        "cores_s": site_count * delta_s + REVISION_COPY_COUNT * revision_s,
    }


if __name__ == "__main__":
    print(json.dumps(asdict(measure_limits(Path(sys.argv[1] if len(sys.argv) > 1 else ".")))))
