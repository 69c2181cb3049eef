"""Runs ``coframe site run`` in a child process that can kill itself at a chosen fsync."""

import itertools
import multiprocessing
import os
import signal
from multiprocessing.process import BaseProcess
from pathlib import Path

from coframe.cli.site.run import run_agent


def run_site(directory: Path, fatal_fsync_index: int | None) -> None:
    fsync, indices = os.fsync, itertools.count()

    def count_fsync(descriptor: int) -> None:
        if next(indices) == fatal_fsync_index:
            os.kill(os.getpid(), signal.SIGKILL)
        fsync(descriptor)

    os.fsync = count_fsync
    run_agent(directory, data=(), round_count=None, metrics_address=None, as_json=False)


def start_site(directory: Path, fatal_fsync_index: int | None = None) -> BaseProcess:
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["coframe.cli.site.run", "h5py"])
    process = context.Process(target=run_site, args=(directory, fatal_fsync_index), daemon=True)
    process.start()
    return process
