"""An uploaded log is decoded one authenticated entry at a time."""

import pytest
from msgspec.structs import replace

from coframe.node.api import log_uploads
from coframe.node.api.log_uploads import decode_entries, split_segment
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.errors import Reason
from coframe.protocol.pool_log import Epoch, LogEntry, LogHead, LogSegment
from coframe.protocol.rounds import ZERO_DIGEST
from tests.node.pool_keys import POOL_KEY
from tests.release.vectors import GENESIS
from tests.support.submissions import expect_refusal


def build_segment(entry_count: int) -> LogSegment:
    entries = [LogEntry(ZERO_DIGEST, Epoch(0, 0, ZERO_DIGEST), 1, ZERO_DIGEST, True, 0, b"snapshot", GENESIS)]
    for index in range(2, entry_count + 1):
        entries.append(replace(entries[-1], index=index, previous_hash=hash_message(entries[-1])))
    head = LogHead(ZERO_DIGEST, entries[-1].epoch, entry_count, hash_message(entries[-1]), 0)
    return LogSegment(POOL_KEY.sign_message(head), tuple(entries))


def decode_segment(body: bytes) -> LogSegment:
    head, entries = split_segment(memoryview(body))
    return LogSegment(head, decode_entries(entries, head.message))


@pytest.mark.parametrize("window_size", [1, 7, 1000, 1 << 20])
@pytest.mark.parametrize("segment", [replace(build_segment(1), entries=()), build_segment(1), build_segment(5)])
def test_segment_is_decoded_wherever_the_search_windows_end(monkeypatch, window_size, segment):
    monkeypatch.setattr(log_uploads, "SEARCH_WINDOW_SIZE", window_size)
    assert decode_segment(encode_message(segment)) == segment


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        (b'{"entries":[', b"", "not a LogSegment"),
        (b'{"entries":[', b'{"entries":[[],', "no log entry"),
        (b'"index":2,', b'"index":2, ', "log entry 2 has hash"),
    ],
)
def test_bytes_that_the_head_does_not_cover_are_refused(old, new, message):
    with expect_refusal(Reason.MALFORMED_REQUEST, message):
        decode_segment(encode_message(build_segment(3)).replace(old, new))
