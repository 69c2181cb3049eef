"""Measure this machine's limits, and derive the shortest possible burst from them."""

import argparse
import json
import math
import mmap
import os
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from statistics import mean

import numpy as np
from blake3 import blake3
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from coframe.aggregation.validation import HORIZON
from coframe.audit.columns import COLUMN_WORDS
from coframe.audit.layout import build_trace_layout
from coframe.audit.seed_trees import SHARE_COUNT
from coframe.formats import get_round_format
from coframe.model.kernels import PackedMatrix, multiply_matrices
from coframe.model.layout import get_parameter_count, list_layers
from coframe.model.step_table import BATCH_SIZE
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import PoolConfig
from coframe.simulation.genesis import create_open_config

BLOCK_SIZE = 4 << 20
BUFFER_SIZE = 80 << 20
DISK_THREAD_COUNT = 8
FORMAT_VERSION = 3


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


def compute_audit_times(limits: Limits, config: PoolConfig) -> tuple[float, float]:
    """Return the seconds of all cores for one audit, on the site and on the node.

    Both sides expand every share of the opened columns' masks. The site also reads each step's activations once for
    the mixtures, and replays each opened strip up to its step. The node reads the strips of the weights and the delta.
    The third seed opens half of the draws, and a drawn step is on average in the middle of the run.
    """
    layout = build_trace_layout(config.model, config.version)
    bounds = get_round_format(config.version).audit.compute_bounds(config.model, config.recipe, config.audit)
    tensors = [layout.tensors[name] for name in layout.activation_names]
    activation_bytes = config.recipe.local_steps * sum(2 * tensor.width * tensor.row_count for tensor in tensors)
    strip_cells = bounds.weight_strip_count / 2 * mean(matmul.strip_length for matmul in layout.matmuls.values())
    masks_s = bounds.column_count / 2 * SHARE_COUNT * 4 * COLUMN_WORDS / limits.hashing
    replay_s = strip_cells * BATCH_SIZE * config.recipe.local_steps / 2 / limits.multiply_accumulate
    memory_read = 2 * limits.memory_copy
    return masks_s + activation_bytes / memory_read + replay_s, masks_s + 5 * strip_cells / memory_read


def compute_burst_floor(
    limits: Limits, site_count: int, uploaded_bytes: int, stored_bytes: int, local_steps: int, node_count: int = 3
) -> dict[str, float]:
    """Return the seconds that this machine's disk and cores each need for a burst of ``full`` deltas.

    For each delta, the cores move its bytes from the site and the peers' pieces between nodes, encrypt and decrypt
    them, hash them, answer and verify the audit, multiply for the gates, and read and write the sum. Each node then
    applies, hashes, validates and stores the revision. ``cores_s`` is the sum of ``sites_s`` and ``nodes_s``. If each
    node is a machine like this one, divide ``nodes_s`` and ``disk_s`` by ``node_count``.
    """
    config = create_open_config(MODEL_PRESETS["full"], Recipe(local_steps=local_steps), format_version=FORMAT_VERSION)
    model, gates, weight_bytes = config.model, config.gates, 4 * get_parameter_count(config.model)
    encoder, predictor, decoder = (
        sum(math.prod(layer.shape) for layer in list_layers(model, part))
        for part in ("encoder", "predictor", "decoder")
    )
    probes = get_round_format(config.version).combining.get_probe_count(model) * encoder
    validation = gates.validation_count * (encoder + predictor + 2 * decoder)
    validation += gates.rollout_count * ((HORIZON - 1) * predictor + decoder)
    answering_s, verifying_s = compute_audit_times(limits, config)
    endpoint_s = 1 / (2 * limits.loopback) + 1 / limits.encryption  # To send, or to receive, one byte.
    site_s = uploaded_bytes * endpoint_s + answering_s
    delta_s = (
        (uploaded_bytes + 2 * stored_bytes * (node_count - 1) / node_count) * endpoint_s
        + uploaded_bytes / limits.hashing
        + verifying_s
        + weight_bytes / limits.memory_copy
        + (probes + validation) / limits.multiply_accumulate
    )
    revision_s = weight_bytes * (1 / limits.memory_copy + 1 / limits.hashing)
    revision_s += (probes + gates.result_sample_factor * validation) / limits.multiply_accumulate
    sites_s, nodes_s = site_count * site_s, site_count * delta_s + node_count * revision_s
    return {
        "disk_s": (site_count * stored_bytes + node_count * weight_bytes) / limits.disk_write,
        "sites_s": sites_s,
        "nodes_s": nodes_s,
        "cores_s": sites_s + nodes_s,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, nargs="?", default=Path(), help="on the disk that the nodes use")
    parser.add_argument("--sites", type=int, default=50)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--steps", type=int, default=40)
    parser.add_argument("--uploaded-bytes", type=int, default=8_100_000, help="uploaded_bytes_per_delta of a summary")
    arguments = parser.parse_args()
    stored_bytes = arguments.uploaded_bytes * arguments.nodes // (arguments.nodes // 2 + 1)
    limits = measure_limits(arguments.directory)
    sizes = arguments.sites, arguments.uploaded_bytes, stored_bytes, arguments.steps, arguments.nodes
    print(json.dumps({"limits": asdict(limits), "floor": compute_burst_floor(limits, *sizes)}))


if __name__ == "__main__":
    main()
