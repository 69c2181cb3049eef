"""Kills a process and all its descendants before one of their ``fsync`` and ``fdatasync`` calls.

Such a call follows each rename of stored data, so the kills cover the states before and after it.
"""

import asyncio
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil

from coframe.concurrency.processes import build_parent_death_hook
from tests.release.previous_release import REPOSITORY
from tests.support.waiting import wait_until

PROGRAM_TIMEOUT_S = 400


async def kill_at_step(directory: Path, step: int, program: str, *arguments: object) -> bool:
    """Run the Python ``program`` up to its durable step ``step``, from 1. Return False if it has fewer steps."""
    library_path, count_path = directory / "durable_steps.so", directory / "step_count"
    if not library_path.exists():
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, Path(__file__).with_suffix(".c")], check=True)
    count_path.write_bytes(bytes(4))
    variables = {"LD_PRELOAD": library_path, "DURABLE_STEP_FILE": count_path, "DURABLE_STEP_LIMIT": step}
    process = psutil.Popen(
        [sys.executable, "-c", program, *map(str, arguments)],
        env=os.environ | {name: str(value) for name, value in variables.items()},
        cwd=REPOSITORY,
        preexec_fn=build_parent_death_hook(),
    )

    async def has_stopped() -> bool:
        return process.poll() is not None or int.from_bytes(count_path.read_bytes(), sys.byteorder) >= step

    await wait_until(has_stopped, PROGRAM_TIMEOUT_S)
    if process.poll() is not None:
        assert process.returncode == 0
        return False
    processes = [process]
    for parent in processes:  # A suspended parent starts no child, and does not notice the end of one.
        with suppress(psutil.NoSuchProcess):
            parent.suspend()
            processes += parent.children()
    for victim in reversed(processes):
        with suppress(psutil.NoSuchProcess):
            victim.kill()
    await asyncio.to_thread(psutil.wait_procs, processes, 5)
    return True
