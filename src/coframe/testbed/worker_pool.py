"""Starts and stops the processes that host simulated sites."""

import asyncio
import contextlib
import os
import shutil
import tempfile
from collections.abc import AsyncIterator, Sequence
from enum import StrEnum
from functools import partial
from pathlib import Path

import msgspec

from coframe.audit.commitment import estimate_training_memory, get_trace_size
from coframe.audit.memory_trace import estimate_complete_memory_trace_size, estimate_memory_trace_size
from coframe.concurrency.processes import (
    build_module_command,
    describe_log_tail,
    raise_open_file_limit,
)
from coframe.concurrency.resources import count_available_cores, get_available_memory
from coframe.model.layout import get_parameter_count
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.errors import CoframeError
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.testbed.network.controller import EmulatedNetwork
from coframe.testbed.network.links import Endpoint
from coframe.testbed.network.namespaces import set_namespace
from coframe.testbed.options import SimulationOptions
from coframe.testbed.population import SiteProfile, partition_sites_by_region
from coframe.testbed.workload import Workload

UPLOAD_UNITS_PER_SITE = 16
MEMORY_DIRECTORY = Path("/dev/shm")
NODE_BYTES, WORKER_BYTES = 1500 << 20, 150 << 20
NODE_BYTES_PER_PARAMETER = 24  # It replaces NODE_BYTES for a large model.
SITE_BASE_BYTES, SITE_BYTES_PER_PARAMETER = 20 << 20, 2  # Episodes; the payload, and a responder's openings.


class Stage(StrEnum):
    """The barrier's counters. The runner sets the first four, and each site adds to the others."""

    FIRST_ROUND = "first_round"
    OPENED = "opened"
    OBSERVED = "observed"
    RELEASED = "released"
    CREATED = "created"
    PREPARED = "prepared"
    UPLOADED = "uploaded"
    ANSWERED = "answered"
    HELD = "held"
    FINISHED = "finished"

    def format_key(self, round_number: int) -> str:
        return f"{self}-{round_number}"


class WorkerSpec(msgspec.Struct, frozen=True):
    name: str
    workload: Workload
    sites: list[SiteProfile]
    credentials_directory: str
    site_directory: str
    barrier_url: str
    thread_count: int
    trace_memory_budget: int  # For each site.


def compute_spare_memory(workload: Workload, options: SimulationOptions, site_count: int, worker_count: int) -> int:
    """Return the available bytes that the workers, the sites and any local nodes do not need."""
    model = MODEL_PRESETS[workload.pool.preset]
    node_count = workload.pool.node_count if options.credentials_directory is None else 0
    site_bytes = SITE_BASE_BYTES + SITE_BYTES_PER_PARAMETER * get_parameter_count(model)
    node_bytes = max(NODE_BYTES, NODE_BYTES_PER_PARAMETER * get_parameter_count(model))
    used_bytes = node_count * node_bytes + worker_count * (WORKER_BYTES + estimate_training_memory(model))
    return max(0, int(0.95 * get_available_memory()) - used_bytes - site_count * site_bytes)


def count_workers(workload: Workload, options: SimulationOptions, site_count: int) -> int:
    """Return one worker for each core, or as many as the memory lets train at once."""
    worker_bytes = WORKER_BYTES + estimate_training_memory(MODEL_PRESETS[workload.pool.preset])
    affordable_count = compute_spare_memory(workload, options, site_count, 0) // worker_bytes
    return max(1, min(count_available_cores(), affordable_count))


def compute_trace_memory_budget(workload: Workload, site_count: int, spare_bytes: int) -> int:
    """Return the bytes of each site's trace in memory, or 0 if the sites must answer from their directories."""
    model, recipe = MODEL_PRESETS[workload.pool.preset], Recipe(local_steps=workload.pool.local_steps)
    budget = min(spare_bytes // max(1, site_count), estimate_complete_memory_trace_size(model, recipe))
    return budget if budget >= estimate_memory_trace_size(model, recipe) else 0


def select_scratch_directory(workload: Workload, site_count: int, spare_bytes: int, output_directory: Path) -> Path:
    """Prefer memory: real sites have their own disks, so their writes must not compete with the nodes' writes."""
    model = MODEL_PRESETS[workload.pool.preset]
    trace_bytes = get_trace_size(model, Recipe(local_steps=workload.pool.local_steps), AuditPolicy())
    weights_bytes = 4 * get_parameter_count(model)
    required_bytes = site_count * (2 * weights_bytes + trace_bytes)  # With an exact payload.
    if workload.shares_weights:  # The copies of three revisions replace each site's own, and the one in its trace.
        required_bytes += (3 - 2 * site_count) * weights_bytes
    if os.access(MEMORY_DIRECTORY, os.W_OK) and required_bytes <= min(
        shutil.disk_usage(MEMORY_DIRECTORY).free, spare_bytes
    ):
        return MEMORY_DIRECTORY
    return output_directory


class WorkerPool:
    def __init__(self) -> None:
        self.log_paths: dict[asyncio.subprocess.Process, Path] = {}

    async def wait_for_exit(self) -> None:
        """Return when all workers have completed the run. Raises ``CoframeError`` as soon as one fails."""

        async def check_exit_code(process: asyncio.subprocess.Process) -> None:
            if exit_code := await process.wait():
                log_tail = describe_log_tail(self.log_paths[process])
                raise CoframeError(f"a site worker exited with code {exit_code}; {log_tail}")

        await asyncio.gather(*map(check_exit_code, self.log_paths))


@contextlib.asynccontextmanager
async def start_workers(
    workload: Workload,
    sites: Sequence[SiteProfile],
    options: SimulationOptions,
    credentials_directory: Path,
    barrier_url: str,
    network: EmulatedNetwork | None,
) -> AsyncIterator[WorkerPool]:
    """Spread ``sites`` over worker processes."""
    # A process_count below the cores leaves the others to the nodes, unless the memory is the reason for it.
    core_count = (
        count_available_cores() if workload.shares_weights else options.process_count or count_available_cores()
    )
    output_directory = options.output_directory
    parts = partition_sites_by_region(sites, options.process_count or count_workers(workload, options, len(sites)))
    thread_count = 1 if workload.pool.preset == "small" else max(1, core_count // max(1, len(parts)))
    spare_bytes = compute_spare_memory(workload, options, len(sites), len(parts))
    budget = compute_trace_memory_budget(workload, len(sites), spare_bytes)
    spare_bytes -= budget * len(sites)
    scratch_directory = options.scratch_directory or select_scratch_directory(
        workload, len(sites), spare_bytes, output_directory
    )
    scratch_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / "logs").mkdir(parents=True, exist_ok=True)
    raise_open_file_limit()  # Each site holds sockets, a directory lock and mapped files.
    pool = WorkerPool()
    with tempfile.TemporaryDirectory(prefix="coframe-sites-", dir=scratch_directory) as site_directory:
        try:
            for index, part in enumerate(parts):
                name = f"sites-{options.shard_index}-{index}"
                spec = WorkerSpec(
                    name, workload, part, str(credentials_directory), site_directory, barrier_url, thread_count, budget
                )
                await _start_worker(pool, spec, output_directory / "logs" / f"{name}.log", network)
            yield pool
        finally:
            for process in pool.log_paths:
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
            await asyncio.gather(*(process.wait() for process in pool.log_paths))


async def _start_worker(pool: WorkerPool, spec: WorkerSpec, log_path: Path, network: EmulatedNetwork | None) -> None:
    namespace = network.find_namespace(spec.sites[0].region) if network else None
    with log_path.open("ab") as log:
        process = await asyncio.create_subprocess_exec(
            *build_module_command("coframe.testbed.site_worker"),
            stdin=asyncio.subprocess.PIPE,
            stdout=log,
            stderr=log,
            env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
            process_group=0,  # Ctrl-C reaches only the runner, which then stops everything in order.
            preexec_fn=None if namespace is None else partial(set_namespace, namespace),
        )
    if network is not None and spec.sites[0].region is not None:
        network.record_process_group(process.pid, Endpoint(spec.sites[0].region))
    pool.log_paths[process] = log_path
    assert process.stdin is not None
    process.stdin.write(msgspec.json.encode(spec) + b"\n")
