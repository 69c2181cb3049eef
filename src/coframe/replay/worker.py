"""A child process that reads, evaluates and sums its share of a round's submissions. No payload passes the parent.

The parent writes length-prefixed frames to the child's standard input, and the child exits when that closes.
"""

import asyncio
import os
import signal
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import IO, Any

import structlog
import uvloop

from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.client.link import Link
from coframe.concurrency.processes import build_module_command
from coframe.concurrency.tasks import map_concurrently
from coframe.formats.loading import BlobReader, ContextLoader
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobRef
from coframe.protocol.challenges import RoundSecret
from coframe.protocol.encoding import Bytes, Message, decode_message, encode_message
from coframe.protocol.errors import CoframeError, IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.rounds import RoundRecord, Submission, Verdict
from coframe.replay.history_checks import is_blob_missing, locate_errors
from coframe.replay.sources import BlobSource, open_source, share_download_cap

SIZE_BYTES = 8
PIPE_SIZE = 1 << 20
BLOBS_PER_SUBMISSION = 1 + EXCHANGE_COUNT


class _Setup(Message, frozen=True):
    source: BlobSource
    worker_index: int
    progress_descriptor: int


class _StartRound(Message, frozen=True, tag=True):
    """Followed by one frame for each of ``blobs``."""

    record: RoundRecord
    secret: RoundSecret
    blobs: tuple[BlobRef, ...]
    download_count: int  # The limit of this worker's open requests.
    worker_count: int  # Those that evaluate this round.


class _Evaluate(Message, frozen=True, tag=True):
    """Answered with an ``_Evaluation``, in any order."""

    submission: Submission


class _ExportSum(Message, frozen=True, tag=True):
    """Answered with the export of the whole partial sum."""


class _Evaluation(Message, frozen=True):
    participant: str
    verdict: Verdict | None  # None if a blob could not be read.
    error: str = ""
    reason: Reason | None = None  # UNAVAILABLE or NOT_FOUND, if the error is either.

    def require_verdict(self) -> Verdict:
        if self.verdict is None:
            raise IntegrityError(self.error) from (RefusalError(self.reason, self.error) if self.reason else None)
        return self.verdict


_REQUEST_TYPE: Any = _StartRound | _Evaluate | _ExportSum


async def read_submission(read_blob: BlobReader, submission: Submission) -> tuple[Bytes, list[Bytes]]:
    """Return the payload and the answers. They are read at once, since a node needs round trips for each."""
    with locate_errors(f"site {submission.participant!r}"):
        payload, *answers = await map_concurrently(read_blob, submission.list_blobs(), BLOBS_PER_SUBMISSION)
    return payload, answers


class ReplayWorker:
    """The parent's handle. Its methods block, and one thread at a time may use it."""

    def __init__(self, source: BlobSource, worker_index: int, progress_descriptor: int) -> None:
        """All workers of a replay record their downloads' progress in the file ``progress_descriptor``."""
        self._process = subprocess.Popen(
            build_module_command(__name__),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            pipesize=PIPE_SIZE,
            pass_fds=[progress_descriptor],
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        )
        assert self._process.stdin is not None and self._process.stdout is not None
        self._requests, self._replies = self._process.stdin, self._process.stdout
        _write_frames(self._requests, [encode_message(_Setup(source, worker_index, progress_descriptor))])

    def evaluate_submissions(
        self,
        context: RoundContext,
        blobs: Mapping[BlobRef, Bytes],
        queue: Iterator[Submission],
        window_size: int,
        download_count: int,
        worker_count: int,
    ) -> tuple[dict[str, Verdict], bytes]:
        """Take from ``queue`` until it is empty. Return the verdicts by site, and the export of their partial sum.

        ``blobs`` holds the round's configuration, assets and base weights. The child holds up to ``window_size``
        submissions and reads up to ``download_count`` blobs at a time, so that its downloads overlap its evaluations.
        An error for a missing blob is raised after all replies are read, so the worker can evaluate another round.
        """
        replies: list[_Evaluation] = []
        try:
            start = _StartRound(context.record, context.secret, tuple(blobs), download_count, worker_count)
            _write_frames(self._requests, [encode_message(start), *blobs.values()])
            sent_count = 0
            for sent_count, submission in enumerate(queue, 1):
                _write_frames(self._requests, [encode_message(_Evaluate(submission))])
                if sent_count >= window_size:
                    replies.append(self._read_evaluation())
                    if replies[-1].verdict is None:
                        break
            while len(replies) < sent_count:
                replies.append(self._read_evaluation())
            _write_frames(self._requests, [encode_message(_ExportSum())])
            export = _read_frame(self._replies)
        except (BrokenPipeError, EOFError) as error:
            exit_code = self._process.wait()
            message = f"a replay process exited with code {exit_code}; if memory ran out, use fewer --threads"
            raise CoframeError(message) from error
        return {reply.participant: reply.require_verdict() for reply in replies}, export

    def _read_evaluation(self) -> _Evaluation:
        reply = decode_message(_read_frame(self._replies), _Evaluation)
        if reply.reason == Reason.UNAVAILABLE:
            raise UnavailableError(reply.error)
        if reply.reason != Reason.NOT_FOUND:
            reply.require_verdict()
        return reply

    def kill(self) -> None:
        """Make a call that is blocked in another thread fail."""
        self._process.kill()

    def close(self) -> None:
        with suppress(BrokenPipeError), self._process:
            self.kill()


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


class _Evaluator:
    """The child's state. It evaluates on one thread, because more would compete for the GIL."""

    def __init__(self, read_blob: BlobReader, replies: IO[bytes]) -> None:
        self._read_blob = read_blob
        self._replies = replies
        self._run_in_thread: Any = partial(asyncio.get_running_loop().run_in_executor, ThreadPoolExecutor(1))
        self._round_blobs: Mapping[BlobRef, Bytes] = {}
        self._loader = ContextLoader(self._get_round_blob, self._run_in_thread)
        self._partial_sum = PartialSum(0)

    async def _get_round_blob(self, blob: BlobRef) -> Bytes:
        return self._round_blobs[blob]

    async def _download_blob(self, blob: BlobRef) -> Bytes:
        async with self._download_permits:
            return await self._read_blob(blob)

    async def start_round(
        self, record: RoundRecord, secret: RoundSecret, blobs: Mapping[BlobRef, Bytes], download_count: int
    ) -> None:
        self._round_blobs, self._download_permits = blobs, asyncio.Semaphore(download_count)
        self._context = await self._loader.load_context(record, secret, is_for_verdicts=True)
        self._partial_sum = self._context.create_partial_sum(self._partial_sum)

    async def send_verdict(self, submission: Submission) -> None:
        try:
            arguments = submission.commitment.message, *await read_submission(self._download_blob, submission)
            verdict = await self._run_in_thread(self._context.evaluate_submission, *arguments, self._partial_sum)
            reply = _Evaluation(submission.participant, verdict)
        except UnavailableError as error:
            reply = _Evaluation(submission.participant, None, error.message, Reason.UNAVAILABLE)
        except (IntegrityError, OSError) as error:
            reply = _Evaluation(
                submission.participant, None, str(error), Reason.NOT_FOUND if is_blob_missing(error) else None
            )
        _write_frames(self._replies, [encode_message(reply)])

    def send_sum(self) -> None:
        _write_frames(self._replies, [self._partial_sum.export_stripe(self._context.split_stripes(1)[0])])


async def _serve_requests(requests: IO[bytes], replies: IO[bytes]) -> None:
    async def read_frame() -> bytes:
        try:
            return await asyncio.to_thread(_read_frame, requests)
        except EOFError:
            os._exit(0)

    def exit_on_error(task: asyncio.Task[None]) -> None:
        # An orderly exit would wait for the thread that reads the next request, and the parent for this reply.
        tasks.discard(task)
        if not task.cancelled() and task.exception() is not None:
            task.print_stack(file=sys.stderr)
            os._exit(1)

    tasks: set[asyncio.Task[None]] = set()
    setup, link = decode_message(await read_frame(), _Setup), Link()
    link.share_download_progress(setup.progress_descriptor)
    async with open_source(setup.source, setup.worker_index, link) as read_blob:
        evaluator = _Evaluator(read_blob, replies)
        while True:
            match decode_message(await read_frame(), _REQUEST_TYPE):
                case _StartRound(record, secret, blobs, download_count, worker_count):
                    share_download_cap(setup.source, link, worker_count)
                    contents = {blob: await read_frame() for blob in blobs}
                    await evaluator.start_round(record, secret, contents, download_count)
                case _Evaluate(submission):
                    tasks.add(task := asyncio.create_task(evaluator.send_verdict(submission)))
                    task.add_done_callback(exit_on_error)
                case _ExportSum():
                    evaluator.send_sum()


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent handles Ctrl-C.
    structlog.configure(logger_factory=structlog.PrintLoggerFactory(sys.stderr))  # Standard output carries the replies.
    uvloop.run(_serve_requests(sys.stdin.buffer, sys.stdout.buffer))
