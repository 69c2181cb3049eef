"""The upload of a payload or an audit answer, over any number of connections and nodes."""

from coframe.client.attempt import Attempt
from coframe.client.requests import Request, UploadHook
from coframe.protocol.api import SubmissionStatus
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import Reason, RefusalError

# After this many refusals, one request carries the whole content: a node may list bytes that it does not serve.
MAX_OFFSET_MISMATCH_COUNT = 3


class Upload:
    def __init__(
        self, target: str, content: Bytes, content_hash: str | None = None, before_chunk: UploadHook | None = None
    ) -> None:
        """Each request signs ``content_hash``. A payload needs none, because its commitment has the hash."""
        self._target = target
        self._content = memoryview(content).cast("B")
        self._content_hash = content_hash
        self._before_chunk = before_chunk
        self._max_offset = self._mismatch_count = 0

    async def send_remainder(self, attempt: Attempt, offset: int, is_pipelined: bool = False) -> SubmissionStatus:
        """Send the content from ``offset``, up to which the nodes say that they have it."""
        offset, before_chunk = min(offset, len(self._content)), self._before_chunk
        if offset > self._max_offset:
            self._max_offset, attempt.has_advanced = offset, True
        if self._mismatch_count >= MAX_OFFSET_MISMATCH_COUNT:
            offset = self._mismatch_count = 0
        request = Request(
            "PUT",
            f"{self._target}?offset={offset}" + ("&pipelined=1" if is_pipelined else ""),
            SubmissionStatus,
            body=self._content[offset:],
            is_body_signed=self._content_hash is not None,
            before_chunk=None if before_chunk is None else lambda sent_size: before_chunk(offset + sent_size),
            body_hash=self._content_hash,
        )
        try:
            status: SubmissionStatus = await attempt.send_request(request)
        except RefusalError as error:
            self._mismatch_count += error.reason is Reason.OFFSET_MISMATCH
            raise
        return status
