"""A member's part in the pool log: it stores each entry, acknowledges it, and answers each recovery."""

import asyncio
import dataclasses
import os
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from enum import Enum, auto
from functools import partial
from pathlib import Path
from typing import Any, Self

import structlog
from msgspec.structs import replace

from coframe.client.credentials import Credentials
from coframe.client.log_file import LOG_FILE_NAMES, LogFile
from coframe.client.original_directory import is_original, resolve_original
from coframe.client.transport import PoolClient
from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.concurrency.tasks import Notifier
from coframe.protocol.api import MAX_WAIT_MS
from coframe.protocol.errors import CoframeError, IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.members import Role
from coframe.protocol.pool_log import (
    LOG_SYNC_PATH,
    LOG_UPLOAD_PATH,
    Epoch,
    LogConflictError,
    LogSegment,
    LogUpdate,
    RecoveryNeeds,
    WitnessLog,
    apply_update,
    check_segment,
    list_new_discontinuities,
)
from coframe.protocol.signatures import Signed
from coframe.protocol.trust import TRUST_PATH

MIN_POLL_INTERVAL_S = 0.1  # Between two requests that bring nothing new.
RETRY_TIMEOUT_S = 5.0
ERROR_RETRY_POLICY = RetryPolicy(0.5, 15.0)

Supplier = Callable[[PoolClient, RecoveryNeeds], Awaitable[None]]

logger = structlog.get_logger()


class Durability(Enum):
    """Who has the changes that the pool has acknowledged so far."""

    NODES = auto()  # A recovering pool holds a revocation or a pause outside its log.
    THIS_WITNESS = auto()
    FINAL = auto()


def _list_signed(update: LogUpdate) -> list[Signed[Any] | None]:
    return [update.claim, None if update.segment is None else update.segment.head]


class Witness:
    """``async with Witness(client, file)`` follows the log in the background. Without a file, nothing is durable.

    It has its own connection, since each failure would move the uploads of ``client`` to another node.
    """

    def __init__(self, client: PoolClient, file: LogFile | None = None, supply_data: Supplier | None = None) -> None:
        self.log = WitnessLog() if file is None else file.read_log()  # Only ever what is durable.
        self.on_conflict: Callable[[LogConflictError, LogSegment], None] | None = None  # Gets each refused segment.
        self.list_credentials: Callable[[], list[Credentials]] = list  # As ``credentials.list_credentials``.
        self.may_vouch: Callable[[], bool] = lambda: True  # Otherwise a report is no acknowledgment and no promise.
        self.changes = Notifier()
        self.supply_lock = asyncio.Lock()  # Held while headers or weights are uploaded.
        self.is_recovering = False  # As of the newest reply.
        self._client, self._file, self._supply_data = client, file, supply_data
        monitor = client.connection.monitor
        options = dataclasses.replace(
            client.connection.options, retry_timeout_s=RETRY_TIMEOUT_S, observer=None, monitor=monitor
        )
        self._pool = PoolClient(client.credentials, options)
        self._supplied: tuple[Epoch, RecoveryNeeds] | None = None
        self._refused_keys: set[str] = set()
        self._store_lock = asyncio.Lock()
        self._task: asyncio.Task[None] | None = None

    async def __aenter__(self) -> Self:
        self.start()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def start(self) -> None:
        if self._task is None or self._task.cancelling():
            self._task = asyncio.create_task(self._follow_log())

    def stop(self) -> None:
        if self._task is not None:
            self._task.cancel()

    async def close(self) -> None:
        self.stop()
        if self._task is not None:
            await asyncio.wait([self._task])
        await self._pool.close()

    def get_epoch(self) -> Epoch | None:
        """Return the epoch of the newest entry. It changes when the pool has resumed, and not while it recovers."""
        return None if self.log.head is None else self.log.head.message.epoch

    async def synchronize_log(self) -> None:
        """Return once a node has received the witness's report and has nothing to add."""
        while await self._exchange_report(0):
            pass

    async def wait_for_finality(self, timeout_s: float) -> Durability:
        """Store the pool's present log, and wait up to ``timeout_s`` until it is final."""
        deadline = time.monotonic() + timeout_s
        await self.synchronize_log()
        if self.is_recovering or self.log.head is None:
            return Durability.NODES
        epoch, index = self.log.head.message.position
        while 0 < self.log.final_index < index and time.monotonic() < deadline:  # At 0, no site is a witness yet.
            await asyncio.sleep(MIN_POLL_INTERVAL_S)
            await self.synchronize_log()
        if self.log.final_index < index:
            return Durability.THIS_WITNESS
        return Durability.FINAL if self.get_epoch() == epoch else Durability.NODES  # A recovery can replace the entry.

    async def fetch_current_log(self) -> None:
        """Like ``synchronize_log``, but wait through an outage, and keep the stored log if the pool's is refused."""
        with suppress(RefusalError, LogConflictError):
            await retry_operation(self.synchronize_log, RetryPolicy(MIN_POLL_INTERVAL_S), UnavailableError)

    async def _follow_log(self) -> None:
        async def poll_log() -> None:
            started_at = time.monotonic()
            try:
                has_changed = await self._exchange_report(MAX_WAIT_MS)
            except RefusalError as error:
                if error.reason != Reason.UNAUTHENTICATED or not await self._adopt_other_key():
                    raise
                return
            self._refused_keys.clear()
            if not has_changed:
                await asyncio.sleep(started_at + MIN_POLL_INTERVAL_S - time.monotonic())

        def leave_node(error: Exception, failure_count: int) -> None:
            is_refused = getattr(error, "reason", None) in (Reason.UNAUTHENTICATED, Reason.NOT_FOUND)
            if not isinstance(error, CoframeError | OSError):
                logger.error("the pool log is not stored; retrying", cause=repr(error))
            elif not is_refused and failure_count == 1:
                logger.warning("the pool log is not stored", cause=str(error))
            self._pool.connection.leave_node(self._pool.connection.node_index)

        # In an outage the client has waited between its attempts, and the pool may be about to recover.
        poll_through_outage = partial(retry_operation, poll_log, RetryPolicy(MIN_POLL_INTERVAL_S), UnavailableError)
        while True:  # No error ends it: the pool can wait for this witness while the site trains on.
            await retry_operation(poll_through_outage, ERROR_RETRY_POLICY, Exception, leave_node)

    async def _adopt_other_key(self) -> bool:
        """Continue with another key of the member. Return whether to try it at once, since it has yet to be refused.

        The site itself repairs its key only with its next request, which may wait for this witness.
        """
        previous, candidates = self._pool, []
        with suppress(CoframeError, OSError):
            candidates = self.list_credentials()
        self._refused_keys.add(previous.credentials.key.public_key)
        untried = [item for item in candidates if item.key.public_key not in self._refused_keys]
        if not untried:
            self._refused_keys.clear()
        credentials = next(iter(untried or candidates), previous.credentials)
        if credentials.key.public_key != previous.credentials.key.public_key:
            self._pool = PoolClient(credentials, previous.connection.options)
            await previous.close()
        return bool(untried)

    async def _exchange_report(self, wait_ms: int) -> bool:
        """Send one report and act on the reply. Return whether the next report will differ."""
        self._pool.connection.set_node_urls(self._client.connection.node_urls)
        log, supplied = self.log, self._supplied
        update = await self._send_report(wait_ms)
        await self._store_update(update)
        self.is_recovering = update.is_recovering
        if update.is_log_requested:
            await self._upload_log()
            await asyncio.sleep(MIN_POLL_INTERVAL_S)  # The node may not have seen the upload yet.
        elif update.needs is not None and (request := (update.claim.message.epoch, update.needs)) != supplied:
            if self._supply_data is not None:
                async with self.supply_lock:
                    await self._supply_data(self._pool, update.needs)
            self._supplied = request
        return update.is_log_requested or self.log.build_report() != log.build_report() or self._supplied != supplied

    async def _send_report(self, wait_ms: int) -> LogUpdate:
        report = self.log.build_report()
        if not self.may_vouch():
            report = replace(report, is_abstaining=True)
        if self._supplied is not None and report.promise and report.promise.message.epoch == self._supplied[0]:
            report = replace(report, supplied=self._supplied[1])
        target = f"{LOG_SYNC_PATH}?wait_ms={wait_ms}"
        send_request = partial(self._pool.request_signed, "POST", target, LogUpdate, _list_signed, report)
        try:
            return await send_request()
        except RefusalError as error:
            if error.reason is Reason.INVALID_SIGNATURE and (chain := self._pool.trust_root.chain) is not None:
                # A pool that was rolled back learns the nodes' later keys from it. A refusal names no trust version.
                with suppress(RefusalError):
                    await self._pool.request("PUT", TRUST_PATH, object, chain)
            elif error.reason is Reason.UNAUTHENTICATED and report.head is not None:
                await self._upload_log()  # It learns the witness's key from this.
            else:
                raise
        return await send_request()

    async def _upload_log(self) -> None:
        if (log := self.log).head is not None:
            await self._pool.request("POST", LOG_UPLOAD_PATH, object, LogSegment(log.head, log.entries))

    async def _store_update(self, update: LogUpdate) -> None:
        pool_id = self._pool.credentials.identity.pool_id
        if (claimed_id := update.claim.message.pool) != pool_id:
            raise IntegrityError(f"the node's epoch is of pool {claimed_id}, expected {pool_id}")
        if update.segment is not None:
            check_segment(update.segment, pool_id)

        def apply_change(log: WitnessLog) -> WitnessLog:
            updated = apply_update(log, update)
            for discontinuity in list_new_discontinuities(log, updated):
                self._pool.trust_root.verify_root_message(discontinuity, admits_earlier_roots=True)
            return updated

        async with self._store_lock:
            try:
                if (updated := apply_change(self.log)) is not self.log and self._file is not None:
                    updated = await asyncio.to_thread(self._file.update_log, self.log, apply_change)
            except LogConflictError as error:
                if self.on_conflict is not None and update.segment is not None:
                    self.on_conflict(error, update.segment)
                raise
            self.log = updated
        self.changes.notify()


def create_witness(client: PoolClient, directory: Path) -> Witness:
    """Return an administrator's witness. That of a copy, or of a read-only directory, still offers a later log."""
    has_claim = resolve_original(directory, client.credentials.identity)
    file = LogFile(directory, Role.ADMINISTRATOR)
    if os.access(directory, os.W_OK):
        witness = Witness(client, file)
        # A restore can take the claim while the witness runs.
        witness.may_vouch = lambda: has_claim and is_original(directory, client.credentials.identity)
        return witness
    stored = file.read_log()
    witness = Witness(client)
    witness.log, witness.may_vouch = stored, lambda: has_claim and witness.log.entries == stored.entries
    return witness


async def store_log(client: PoolClient, directory: Path, role: Role, finality_timeout_s: float = 0.0) -> Durability:
    """Durably store the entries of every change that ``client`` has made, so that it can give them to a recovery."""
    if role not in LOG_FILE_NAMES:  # An auditor keeps no log.
        return Durability.NODES
    file = LogFile(directory, role)
    if role is Role.ADMINISTRATOR and not os.access(directory, os.W_OK):
        raise PermissionError(f"{file.path} is read-only")
    witness = create_witness(client, directory) if role is Role.ADMINISTRATOR else Witness(client, file)
    try:
        return await witness.wait_for_finality(finality_timeout_s)
    except RefusalError as error:
        if error.reason != Reason.NOT_FOUND:  # A pool of an earlier release has no log before `coframe pool upgrade`.
            raise
        return Durability.NODES
    finally:
        await witness.close()
