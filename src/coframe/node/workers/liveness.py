"""Detects a worker whose event loop has stopped, from the heartbeats that the worker writes to a pipe."""

import os
from contextlib import suppress
from typing import NoReturn, Self

import psutil

from coframe.concurrency.ticks import wait_for_tick
from coframe.concurrency.timing import FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S

HEARTBEAT_DESCRIPTOR_VARIABLE = "COFRAME_WORKER_HEARTBEAT_DESCRIPTOR"
SILENCE_TIMEOUT_S = 1.5 * FAILURE_TIMEOUT_S
LONG_SILENCE_TIMEOUT_S = 10 * SILENCE_TIMEOUT_S  # For a worker whose restart discards a round's or a repair's work.
# A worker that computes, or waits for a core or the disk, may only be starved. Its silence counts this much less.
BUSY_TIMEOUT_FACTOR = 20
BUSY_STATUSES = (psutil.STATUS_RUNNING, psutil.STATUS_DISK_SLEEP)
PIPE_READ_SIZE = 1 << 16


async def send_heartbeats() -> NoReturn:
    """Run in the worker's event loop."""
    descriptor = os.environ.get(HEARTBEAT_DESCRIPTOR_VARIABLE)
    while True:
        if descriptor is not None:
            with suppress(OSError):  # The pipe is full while the supervisor is paused.
                os.write(int(descriptor), b"\0")
        await wait_for_tick(HEARTBEAT_INTERVAL_S)


class HeartbeatPipe:
    """The supervisor's side. The worker inherits ``write_descriptor``."""

    def __enter__(self) -> Self:
        self._read_descriptor, self.write_descriptor = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        return self

    def __exit__(self, *_exception: object) -> None:
        os.close(self._read_descriptor)
        os.close(self.write_descriptor)

    def _read_heartbeats(self) -> bool:
        with suppress(BlockingIOError):
            return bool(os.read(self._read_descriptor, PIPE_READ_SIZE))
        return False

    async def wait_for_silence(self, process_id: int, timeout_s: float) -> None:
        """Polls are counted instead of the elapsed time, so a pause of the whole node is no silence."""
        silence_s = cpu_time_s = 0.0
        while silence_s < timeout_s:
            await wait_for_tick(HEARTBEAT_INTERVAL_S)
            if self._read_heartbeats():
                silence_s = 0.0
                continue
            with suppress(psutil.Error, OSError):
                process, previous_cpu_time_s = psutil.Process(process_id), cpu_time_s
                cpu_time_s = sum(process.cpu_times()[:2])  # The main thread sleeps while another one holds the GIL.
                is_busy = process.status() in BUSY_STATUSES or cpu_time_s > previous_cpu_time_s
                silence_s += HEARTBEAT_INTERVAL_S / (BUSY_TIMEOUT_FACTOR if is_busy else 1)
