"""Decodes an uploaded pool log, which any key may send to a recovering pool.

msgspec holds the interpreter lock for a whole message, which for 64 MiB takes over a second. So the head is decoded and
verified first, and then each entry on its own, once its bytes have the hash that its successor names. That needs the
canonical encoding, whose sorted keys put the head last.
"""

import re
from collections.abc import Iterator

from coframe.protocol.encoding import decode_message, derive_bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.pool_log import LogEntry, LogHead
from coframe.protocol.signatures import Signed

SEGMENT_PREFIX = b'{"entries":['
HEAD_SEPARATOR = b'],"head":'
ENTRY_PREFIX = b'{"ciphertext":"'  # No other object in an entry has this key, and no string has an unescaped quote.
MAX_HEAD_SIZE = 16 << 10
SEARCH_WINDOW_SIZE = 256 << 10
_ENTRY_PATTERN = re.compile(re.escape(ENTRY_PREFIX))


def split_segment(body: memoryview) -> tuple[Signed[LogHead], memoryview]:
    """Return the unverified head of an encoded ``LogSegment``, and the bytes of its entries."""
    suffix = bytes(body[-MAX_HEAD_SIZE:])
    _, separator, head = suffix.rpartition(HEAD_SEPARATOR)
    if not separator or body[: len(SEGMENT_PREFIX)] != SEGMENT_PREFIX or not head.endswith(b"}"):
        message = "the body is not a LogSegment with sorted keys and without white space"
        raise RefusalError(Reason.MALFORMED_REQUEST, message)
    return decode_message(head[:-1], Signed[LogHead]), body[len(SEGMENT_PREFIX) : -len(separator + head)]


def _find_entry_offsets(data: memoryview) -> Iterator[int]:
    """Yield the offset of each entry, the newest first."""
    for start in reversed(range(0, len(data), SEARCH_WINDOW_SIZE)):
        matches = _ENTRY_PATTERN.finditer(data, start, start + SEARCH_WINDOW_SIZE + len(ENTRY_PREFIX) - 1)
        yield from reversed([match.start() for match in matches])


def decode_entries(data: memoryview, head: LogHead) -> tuple[LogEntry, ...]:
    """Return the entries in ``data``, which must lead to the verified ``head``. Call this in a thread."""
    entries: list[LogEntry] = []
    end, expected_hash = len(data), head.entry_hash
    for offset in _find_entry_offsets(data):
        if (entry_hash := derive_bytes(LogEntry.hash_domain, data[offset:end]).hex()) != expected_hash:
            message = f"log entry {head.index - len(entries)} has hash {entry_hash}, expected {expected_hash}"
            raise RefusalError(Reason.MALFORMED_REQUEST, message)
        entries.append(decode_message(data[offset:end], LogEntry))
        end, expected_hash = offset - 1, entries[-1].previous_hash
    if end > 0:
        raise RefusalError(Reason.MALFORMED_REQUEST, f"the first {end} bytes of the entries are no log entry")
    return tuple(reversed(entries))
