"""Per-member limits on requests and on memory. Members are told apart by key, never by address."""

import asyncio
import math
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Iterator
from contextlib import AsyncExitStack, asynccontextmanager, contextmanager, nullcontext

from coframe.protocol.errors import Reason, RefusalError, UnavailableError
from coframe.protocol.members import Member, Role

# Each limit holds for one member on one API worker. A site needs about 10 requests a round, 2 of them at a time.
REQUESTS_PER_S = {Role.SITE: 50, Role.VIEWER: 50, Role.AUDITOR: 1000, Role.ADMINISTRATOR: 1000}
CONCURRENT_REQUESTS = {Role.SITE: 16, Role.VIEWER: 16, Role.AUDITOR: 128, Role.ADMINISTRATOR: 128}
BURST_S = 4
PACED_REQUESTS_PER_S = 4  # Commitments and status requests. A site needs one a round, and one for each retry.
ERROR_REPORTS_PER_S = 0.2  # A site needs one for each revision.
ERROR_REPORT_BURST = 16
# By the largest size of a download: how many may be in memory. Between regions each waits for round trips there.
CONCURRENT_DOWNLOADS = {2 << 20: 32, 8 << 20: 16, 16 << 20: 6, math.inf: 2}
MAX_UNQUEUED_UPLOAD_SIZE = 64 << 10
MIN_UPLOAD_BYTES_PER_S = 100_000
UPLOAD_GRACE_PERIOD_S = 30.0


class TokenBucket:
    def __init__(self, rate_per_s: float, capacity: float) -> None:
        self._rate_per_s = rate_per_s
        self._capacity = self._token_count = capacity
        self._updated_at = time.monotonic()

    def consume_token(self, subject: str) -> None:
        now = time.monotonic()
        self._token_count = min(self._capacity, self._token_count + (now - self._updated_at) * self._rate_per_s)
        self._updated_at = now
        if self._token_count < 1:
            message = f"{subject} exceed the limit of {self._rate_per_s:g} a second, in bursts of {self._capacity:g}"
            raise RefusalError(Reason.RATE_LIMITED, message)
        self._token_count -= 1


def create_error_report_buckets() -> dict[str, TokenBucket]:
    return defaultdict(lambda: TokenBucket(ERROR_REPORTS_PER_S, ERROR_REPORT_BURST))


class RequestPacer:
    """Delays a site's requests beyond a rate. Unlike a refusal, a delay slows a client that retries at once."""

    def __init__(self) -> None:
        self._refilled_at: dict[str, float] = {}  # When each site has all its tokens again.

    async def wait_for_token(self, name: str) -> None:
        now = time.monotonic()
        self._refilled_at[name] = max(now, self._refilled_at.get(name, now)) + 1 / PACED_REQUESTS_PER_S
        if (delay_s := self._refilled_at[name] - now - BURST_S) > 0:
            try:
                await asyncio.sleep(delay_s)
            except asyncio.CancelledError:
                self._refilled_at[name] -= 1 / PACED_REQUESTS_PER_S
                raise


class MemberLimits:
    def __init__(self) -> None:
        self._buckets: dict[Role, dict[str, TokenBucket]] = defaultdict(dict)
        self._active_counts: Counter[str] = Counter()

    @contextmanager
    def admit_request(self, member: Member) -> Iterator[None]:
        buckets, limit = self._buckets[member.role], CONCURRENT_REQUESTS[member.role]
        if member.name not in buckets:
            buckets[member.name] = TokenBucket(REQUESTS_PER_S[member.role], BURST_S * REQUESTS_PER_S[member.role])
        buckets[member.name].consume_token(f"the requests of {member.name!r}")
        if self._active_counts[member.name] >= limit:
            raise RefusalError(Reason.RATE_LIMITED, f"{member.name!r} already has {limit} requests open, the limit")
        self._active_counts[member.name] += 1
        try:
            yield
        finally:
            self._active_counts[member.name] -= 1


class DownloadQueue:
    """Bounds the payloads and answers in memory. They are stored in shards, so a download holds the whole blob.

    Each role has its own queues, and a site has one download in them at a time, so no site can starve the others.
    """

    def __init__(self) -> None:
        self._site_locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._permits = {
            (role, size): asyncio.Semaphore(count) for role in Role for size, count in CONCURRENT_DOWNLOADS.items()
        }

    @asynccontextmanager
    async def acquire_permit(self, member: Member, size: int) -> AsyncIterator[None]:
        async with AsyncExitStack() as stack:
            if member.role == Role.SITE:
                await stack.enter_async_context(self._site_locks[member.name])
            max_size = min(limit for limit in CONCURRENT_DOWNLOADS if size <= limit)
            await stack.enter_async_context(self._permits[member.role, max_size])
            yield


class UploadPermits:
    """Bounds the memory of the uploads to a recovery, in which every site offers the same data at once.

    One large upload may be as slow as any request body. A second has a timeout, so the first cannot block all sites.
    Callers that are no unrevoked members have permits of their own, since no revocation can stop them.
    """

    def __init__(self) -> None:
        self._untimed: dict[bool, asyncio.Semaphore] = defaultdict(asyncio.Semaphore)
        self._timed: dict[bool, asyncio.Semaphore] = defaultdict(asyncio.Semaphore)
        self._uploading_keys: set[str] = set()

    @asynccontextmanager
    async def admit_upload(self, public_key: str, size: int, is_member: bool) -> AsyncIterator[None]:
        if public_key in self._uploading_keys:
            raise RefusalError(Reason.RATE_LIMITED, f"key {public_key} has another upload in progress")
        permit, timeout_s = None, None
        if size > MAX_UNQUEUED_UPLOAD_SIZE:
            permit = self._untimed[is_member]
            if permit.locked():
                permit, timeout_s = self._timed[is_member], UPLOAD_GRACE_PERIOD_S + size / MIN_UPLOAD_BYTES_PER_S
        self._uploading_keys.add(public_key)
        try:
            async with permit or nullcontext(), asyncio.timeout(timeout_s):
                yield
        except TimeoutError:
            raise UnavailableError(f"the upload of {size} bytes timed out") from None
        finally:
            self._uploading_keys.remove(public_key)
