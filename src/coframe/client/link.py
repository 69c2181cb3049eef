"""A client's bandwidth caps, and the progress of its downloads."""

import asyncio
import mmap
import os
import time

MAX_CHUNK_BYTES = 1 << 20
MAX_TLS_CHUNK_BYTES = 1 << 18  # See journal/site-client.md.
MIN_CHUNK_BYTES = 1 << 10
CHUNK_DURATION_S = 0.05
BURST_DURATION_S = 0.05
UNSENT_DURATION_S = 0.5
MIN_UNSENT_BYTES = 1 << 16
MAX_UNSENT_BYTES = 1 << 19  # A failover sends these again.
_TIMESTAMP_BYTES = 8


class RateLimiter:
    """A token bucket that all transfers in one direction share."""

    def __init__(self, mbit_s: float | None) -> None:
        self.bytes_per_s = None if mbit_s is None else mbit_s * 1e6 / 8
        self.is_limited = mbit_s is not None
        self._available_at = 0.0
        self.chunk_size = MAX_CHUNK_BYTES
        if self.bytes_per_s is not None:
            self.chunk_size = max(MIN_CHUNK_BYTES, min(MAX_CHUNK_BYTES, int(self.bytes_per_s * CHUNK_DURATION_S)))

    async def wait_for_bytes(self, byte_count: int) -> None:
        """Return when the link would have carried ``byte_count`` more bytes."""
        if self.bytes_per_s is None:
            return
        now = time.monotonic()
        # The burst allowance makes up for timers that fire late, so that the mean rate reaches the limit.
        self._available_at = max(self._available_at, now - BURST_DURATION_S) + byte_count / self.bytes_per_s
        if self._available_at > now:
            await asyncio.sleep(self._available_at - now)


class Link:
    """A rate of None sets no limit."""

    def __init__(self, uplink_mbit_s: float | None = None, downlink_mbit_s: float | None = None) -> None:
        self.uplink = RateLimiter(uplink_mbit_s)
        self.downlink = RateLimiter(downlink_mbit_s)
        # A capped upload would otherwise fill the send buffer for many seconds before it notices a dead node.
        byte_count = MAX_UNSENT_BYTES if uplink_mbit_s is None else int(uplink_mbit_s * 1e6 / 8 * UNSENT_DURATION_S)
        self.max_unsent_bytes = min(max(byte_count, MIN_UNSENT_BYTES), MAX_UNSENT_BYTES)
        self._downloaded_at = memoryview(bytearray(_TIMESTAMP_BYTES)).cast("d")

    def share_download_progress(self, descriptor: int) -> None:
        """Store the time in the file ``descriptor``, which the other processes of this command map too."""
        os.ftruncate(descriptor, _TIMESTAMP_BYTES)
        self._downloaded_at = memoryview(mmap.mmap(descriptor, _TIMESTAMP_BYTES)).cast("d")

    def record_download_progress(self) -> None:
        self._downloaded_at[0] = time.monotonic()

    def has_download_advanced(self, since: float) -> bool:
        """Return whether any download has received a byte after the ``time.monotonic`` value ``since``."""
        return self._downloaded_at[0] > since
