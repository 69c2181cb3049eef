"""A child process that evaluates submissions for a replay. The audit verifier holds the GIL too long for threads.

The parent writes requests to the child's standard input, and the child exits when that closes. A request is a
``_Request`` frame, then the assets and the base weights if the round is new, then the payload and the answers.
"""

import signal
import subprocess
import sys
from collections.abc import Sequence
from contextlib import suppress
from typing import IO

import numpy as np

from coframe.aggregation.assets import decode_assets
from coframe.aggregation.context import RoundContext
from coframe.concurrency.processes import build_module_command
from coframe.protocol.encoding import Bytes, Message, decode_message, encode_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Commitment, RoundRecord, Verdict

SIZE_BYTES = 8
PIPE_SIZE = 1 << 20


class _Request(Message, frozen=True):
    new_round: tuple[PoolConfig, RoundRecord, str] | None
    commitment: Commitment
    answer_count: int


class VerdictProcess:
    """One thread at a time may use it."""

    def __init__(self) -> None:
        command = build_module_command(__name__)
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, pipesize=PIPE_SIZE)
        self._record: RoundRecord | None = None

    def evaluate_submission(
        self, context: RoundContext, assets: Bytes, commitment: Commitment, payload: Bytes, answers: Sequence[Bytes]
    ) -> Verdict:
        """Return what ``context.evaluate_submission`` would. ``assets`` is the encoding of ``context.assets``."""
        requests, replies = self._process.stdin, self._process.stdout
        assert requests is not None and replies is not None
        is_new_round, self._record = context.record != self._record, context.record
        new_round = (context.config, context.record, context.secret) if is_new_round else None
        frames = [assets, context.base_weights.data.cast("B")] if is_new_round else []
        try:
            request = encode_message(_Request(new_round, commitment, len(answers)))
            _write_frames(requests, [request, *frames, payload, *answers])
            return decode_message(_read_frame(replies), Verdict)
        except (BrokenPipeError, EOFError) as error:
            message = (
                f"a replay process exited with code {self._process.wait()}; if memory ran out, use fewer --threads"
            )
            raise CoframeError(message) from error

    def close(self) -> None:
        self._process.kill()
        with suppress(BrokenPipeError), self._process:
            pass


def _write_frames(stream: IO[bytes], frames: Sequence[Bytes]) -> None:
    for frame in frames:
        stream.write(len(frame).to_bytes(SIZE_BYTES, "little"))
        stream.write(frame)
    stream.flush()


def _read_frame(stream: IO[bytes]) -> bytes:
    header = stream.read(SIZE_BYTES)
    frame = stream.read(size := int.from_bytes(header, "little"))
    if len(header) < SIZE_BYTES or len(frame) < size:
        raise EOFError
    return frame


def _serve_requests(requests: IO[bytes], replies: IO[bytes]) -> None:
    while True:
        request = decode_message(_read_frame(requests), _Request)
        if request.new_round is not None:
            config, record, secret = request.new_round
            assets, weights = decode_assets(_read_frame(requests)), np.frombuffer(_read_frame(requests), "<i4")
            # No verdict uses the best weights.
            context = RoundContext(config, assets, record, secret, weights, weights)
        payload, *answers = (_read_frame(requests) for _ in range(1 + request.answer_count))
        _write_frames(
            replies, [encode_message(context.evaluate_submission(request.commitment, payload, answers, None))]
        )


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent handles Ctrl-C.
    with suppress(EOFError, BrokenPipeError):
        _serve_requests(sys.stdin.buffer, sys.stdout.buffer)
