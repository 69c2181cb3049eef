"""Runs the pool's pretrained encoder in a child process, under a memory limit and a timeout.

The administrator chooses the graph. Its tensor sizes can depend on the frames, and an operator cannot be interrupted.
"""

import os
import resource
import signal
import socket
import subprocess
import sys
import threading
import weakref
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coframe.concurrency.processes import build_module_command
from coframe.concurrency.resources import get_available_memory
from coframe.model.frame_encoder import EncoderError, FrameEncoder
from coframe.model.stem import Stem

ENCODER_TIMEOUT_S = 300  # For loading, and for each batch.
MIN_MEMORY_LIMIT = 2 << 30
_BATCH_FRAME_COUNT = 32


def _compute_memory_limit() -> int:
    return max(MIN_MEMORY_LIMIT, get_available_memory() // 2)


def _stop_process(process: subprocess.Popen[bytes], control: socket.socket) -> None:
    process.kill()
    process.wait()
    control.close()


class _EncoderProcess:
    """Each request has its own socket pair, so that several threads share one copy of the model."""

    def __init__(self) -> None:
        self._memory_limit = _compute_memory_limit()
        self._control, child_end = socket.socketpair()
        with child_end:
            self._process = subprocess.Popen(
                build_module_command(__name__, str(self._memory_limit), str(ENCODER_TIMEOUT_S)),
                stdin=child_end.fileno(),
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},  # Each of its threads would count toward the limit.
            )
        self.stop = weakref.finalize(self, _stop_process, self._process, self._control)

    @property
    def is_running(self) -> bool:
        return self._process.poll() is None

    def send_request(self, *arguments: object) -> Any:
        """Raises ``EncoderError``. After a timeout or a crash, the process has exited."""
        limits = f"a site allows it {self._memory_limit >> 20:,} MiB of memory, and {ENCODER_TIMEOUT_S} s for a batch"
        own_end, child_end = socket.socketpair()
        with Connection(own_end.detach()) as connection:
            try:
                with child_end:
                    socket.send_fds(self._control, [b"\0"], [child_end.fileno()])
                connection.send(arguments)
                is_ready = connection.poll(ENCODER_TIMEOUT_S)
                reply = connection.recv() if is_ready else None
            except (EOFError, OSError) as error:
                self._process.kill()
                if (status := self._process.wait()) != -signal.SIGALRM:
                    raise EncoderError(f"the encoder's process exited with status {status}; {limits}") from error
                is_ready = False
        if not is_ready:
            self._process.kill()
            self._process.wait()
            raise EncoderError(f"the encoder timed out; {limits}")
        if isinstance(reply, EncoderError):
            raise EncoderError(f"{reply}; {limits}" if "alloc" in str(reply) else str(reply))
        return reply


class IsolatedEncoder(FrameEncoder):
    """The process starts on first use and again after a failure. It ends with this object or with its parent."""

    def __init__(self, content: bytes, frame_size: tuple[int, int]) -> None:
        super().__init__(content)
        self._frame_size, self._lock, self._provider = frame_size, threading.Lock(), ""
        self._process: _EncoderProcess | None = None

    def _ensure_process(self) -> _EncoderProcess:
        with self._lock:
            if self._process is None or not self._process.is_running:
                process = _EncoderProcess()
                try:
                    self._provider = process.send_request(self.content)
                except EncoderError:  # Its traceback would keep the process running.
                    process.stop()
                    raise
                self._process = process
            return self._process

    def load(self) -> str:
        """Also embeds one frame, so that a model that always exceeds a limit is refused here."""
        self.embed_frames(np.zeros((1, *self._frame_size, 3), np.uint8), 1)
        return self._provider

    def embed_frames(self, frames: NDArray[np.uint8], max_side: int) -> NDArray[np.float32]:
        batches = (frames[start : start + _BATCH_FRAME_COUNT] for start in range(0, len(frames), _BATCH_FRAME_COUNT))
        return np.concatenate([self._ensure_process().send_request(batch, max_side) for batch in batches])


def isolate_encoder(stem: Stem, previous: Stem | None = None) -> Stem:
    """Return a stem that computes the same features, and whose encoder, if it has one, is an ``IsolatedEncoder``.

    It shares the process of ``previous``, an earlier result, if that has the same encoder.
    """
    if (encoder := stem.encoder) is None:
        return stem
    known = None if previous is None else previous.encoder
    if known is not None and (known.frame_size, known.model.content) == (encoder.frame_size, encoder.model.content):
        return replace(stem, encoder=encoder._replace(model=known.model))
    return replace(stem, encoder=encoder._replace(model=IsolatedEncoder(encoder.model.content, encoder.frame_size)))


def _answer_request(descriptor: int, function: Callable[..., object]) -> None:
    with Connection(descriptor) as connection, suppress(EOFError, OSError):
        try:
            reply = function(*connection.recv())
        except EncoderError as error:
            reply = error
        except MemoryError:
            reply = EncoderError("the encoder cannot allocate memory")
        connection.send(reply)


def _serve_requests(memory_limit: int, timeout_s: int) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent handles Ctrl-C.
    inherited_limit, hard_limit = resource.getrlimit(resource.RLIMIT_DATA)
    if inherited_limit == resource.RLIM_INFINITY or memory_limit < inherited_limit:
        resource.setrlimit(resource.RLIMIT_DATA, (memory_limit, hard_limit))
    with suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")  # The kernel then kills this process before the site's.
    control, encoder = socket.socket(fileno=sys.stdin.fileno()), FrameEncoder(b"")

    def load_model(content: bytes) -> str:
        encoder.content = content
        signal.alarm(timeout_s)  # Loading can run operators, and this process does not see its parent's exit meanwhile.
        try:
            return encoder.load()
        finally:
            signal.alarm(0)

    for descriptor in socket.recv_fds(control, 1, 1)[1]:
        _answer_request(descriptor, load_model)
    while descriptors := socket.recv_fds(control, 1, 1)[1]:
        threading.Thread(target=_answer_request, args=(descriptors[0], encoder.embed_frames), daemon=True).start()
    os._exit(0)


if __name__ == "__main__":
    _serve_requests(*map(int, sys.argv[1:]))
