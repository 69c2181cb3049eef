"""What a site keeps of ended rounds for a pool that returns to a backup or to old disks.

Each site keeps its own payloads and answers. The replicas of the best weights also keep each round's sealed copy. No
file is fsynced, since the nodes verify all of them, and an I/O error here never fails a round.
"""

import asyncio
import os
import shutil
import time
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

import structlog

from coframe.client.connection import Request
from coframe.client.transport import PoolClient
from coframe.client.witness import Witness
from coframe.concurrency.retries import RetryPolicy, retry_operation
from coframe.protocol.api import MAX_WAIT_MS
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes, encode_message, hash_bytes
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.pool_log import Epoch
from coframe.protocol.round_copies import (
    MAX_KEPT_ROUND_COUNT,
    RECOVERY_ROUNDS_PATH,
    SealedRound,
    encode_copy,
    format_copy_target,
    format_lost_blobs_target,
)
from coframe.site.options import ROUND_SIZE_FACTOR
from coframe.site.payload_file import PAYLOAD_FILE_NAME
from coframe.site.work_directory import KEPT_ROUNDS_DIRECTORY_NAME
from coframe.storage.files import PRIVATE_DIRECTORY_MODE, PRIVATE_FILE_MODE

MAX_FETCHED_COUNT = 4  # Updates at one round's end, since the disk limit is applied only before the next round.
MAX_FAILED_ROUND_COUNT = 4  # In one pass over the rounds, since each failure can take REQUEST_TIMEOUT_S.
MAX_PROBED_ROUND_COUNT = 4  # By a revoked site, at each retry. Its newest rounds may have no saved delta.
SPARE_DISK_SHARE = 0.25  # Of what max_disk_gb leaves beside a round's files.
COPY_FILE_NAME = "copy.bin"
EPOCH_FILE_NAME = "epoch.json"  # The epoch in which the pool had every blob that this site keeps.
PENDING_COPIES_FILE_NAME = "pending-copies"  # The rounds whose download has failed or is in progress, in decimal.
MAX_SEARCH_DELAY_S = 5.0  # Between two intact rounds. Every site searches after each restart of all nodes.
REQUEST_TIMEOUT_S = 10.0
REPLICA_TIMEOUT_S = 30.0  # A site stops waiting for the other sites' copies once none has arrived for this long.
POLL_INTERVAL_S = 1.0
RETRY_POLICY = RetryPolicy(1.0, 60.0)

logger = structlog.get_logger()


async def _upload_content(pool: PoolClient, target: str, content: bytes) -> None:
    await pool.connection.run_operation(
        lambda attempt: attempt.send_request(Request("PUT", target, object, body=content))
    )


async def _fetch_missing_round(pool: PoolClient) -> int:
    """Return 0 if the pool needs no copy."""
    reply_type: type[int] = int | None  # type: ignore[assignment]
    try:
        return await pool.request("GET", RECOVERY_ROUNDS_PATH, reply_type) or 0
    except RefusalError as error:
        if error.reason is not Reason.NOT_FOUND:  # The nodes run 0.5.0.
            raise
        return 0


async def _fetch_lost_blobs(pool: PoolClient, round_number: int) -> list[BlobRef] | None:
    """Return None if the pool needs no blob of the site from that round."""
    reply_type: type[list[BlobRef]] = list[BlobRef] | None  # type: ignore[assignment]
    try:
        return await pool.request("GET", format_lost_blobs_target(round_number), reply_type)
    except RefusalError as error:
        if error.reason is not Reason.NOT_FOUND:  # The round's report is lost, or the nodes run 0.5.0.
            raise
        return None


async def _has_round_ended(pool: PoolClient, round_number: int) -> bool:
    try:
        return await pool.get_outcome(round_number, MAX_WAIT_MS) is not None
    except RefusalError as error:
        if error.reason.is_retryable:
            raise
        return True  # The pool has lost or abandoned the round.


async def _load_update(pool: PoolClient, blob: BlobRef | None, updates: Mapping[BlobRef, Bytes]) -> Bytes:
    return b"" if blob is None else updates.get(blob) or await pool.download_blob(blob)


class KeptRounds:
    def __init__(self, work_directory: Path) -> None:
        self._directory = work_directory / KEPT_ROUNDS_DIRECTORY_NAME
        self._timed_out_round, self._timed_out_at = 0, 0.0  # Of the last wait for the other sites' copies.
        self._is_searching = False  # For lost blobs. Meanwhile only the disk limits remove rounds.

    def _list_rounds(self) -> list[int]:
        return sorted(int(path.name) for path in self._directory.glob("*") if path.name.isdecimal())

    def _get_path(self, round_number: int, name: str = "") -> Path:
        return self._directory / str(round_number) / name

    def _list_copies(self) -> list[int]:
        return [number for number in self._list_rounds() if self._get_path(number, COPY_FILE_NAME).exists()]

    def _prepare_path(self, round_number: int, name: str) -> Path:
        for directory in (self._directory, self._get_path(round_number)):
            directory.mkdir(PRIVATE_DIRECTORY_MODE, exist_ok=True)
        (path := self._get_path(round_number, name)).unlink(missing_ok=True)
        return path

    def _write_file(self, round_number: int, name: str, content: Bytes) -> None:
        path = self._prepare_path(round_number, f"{name}.partial")
        try:
            with open(os.open(path, os.O_WRONLY | os.O_CREAT, PRIVATE_FILE_MODE), "wb") as file:
                file.write(content)
            path.replace(path.with_name(name))
        finally:
            path.unlink(missing_ok=True)

    def keep_payload(self, round_number: int, round_directory: Path) -> None:
        with suppress(OSError):
            source = round_directory / PAYLOAD_FILE_NAME
            try:
                os.link(source, self._prepare_path(round_number, PAYLOAD_FILE_NAME))
            except OSError:  # The file system has no hard links.
                self._write_file(round_number, PAYLOAD_FILE_NAME, source.read_bytes())

    def keep_answer(self, round_number: int, exchange_index: int, answer: Bytes) -> None:
        with suppress(OSError):
            self._write_file(round_number, f"answer-{exchange_index}.bin", answer)

    def _measure_round(self, round_number: int) -> int:
        with suppress(OSError):
            return sum(path.stat().st_size for path in self._get_path(round_number).iterdir())
        return 0

    def measure_size(self) -> int:
        return sum(map(self._measure_round, self._list_rounds()))

    def remove_rounds(self, first_round: int) -> None:
        for number in self._list_rounds():
            if number >= first_round:
                shutil.rmtree(self._get_path(number), ignore_errors=True)

    def remove_copies(self, first_round: int) -> None:
        for number in self._list_copies():
            if number >= first_round:
                with suppress(OSError):
                    self._get_path(number, COPY_FILE_NAME).unlink()

    def remove_oldest_rounds(self, round_number: int, round_size: int, max_disk_bytes: int | None) -> None:
        """Leave room for the files of round ``round_number``, within ``max_disk_bytes`` and on the file system."""
        reserved_size = ROUND_SIZE_FACTOR * round_size
        sizes = {number: self._measure_round(number) for number in self._list_rounds()}
        with suppress(OSError):
            for number in list(sizes):
                exceeds_limit = max_disk_bytes is not None and (
                    sum(sizes.values()) > SPARE_DISK_SHARE * (max_disk_bytes - reserved_size)
                )
                # A site that was offline may yet learn of a restore, so its absence makes no round old.
                is_old = number <= round_number - MAX_KEPT_ROUND_COUNT and len(sizes) >= MAX_KEPT_ROUND_COUNT
                is_old = is_old and not self._is_searching
                if not (is_old or exceeds_limit or shutil.disk_usage(self._directory).free < reserved_size):
                    return
                shutil.rmtree(self._get_path(number), ignore_errors=True)
                del sizes[number]

    async def fetch_copies(
        self, client: PoolClient, ended_round_number: int, updates: Mapping[BlobRef, Bytes] | None = None
    ) -> None:
        """Download the round's copy, and those of the rounds that the site has just missed or failed to download.

        Skipped rounds count toward no limit: any number can end while no site runs, and a recovery stops at a gap.
        ``updates`` are those that the site has just downloaded.
        """
        has_room = any(number < ended_round_number for number in await asyncio.to_thread(self._list_rounds))
        new_rounds, pending_rounds = await asyncio.to_thread(self._list_missing_copies, ended_round_number)
        await asyncio.to_thread(self._save_pending_copies, pending_rounds := pending_rounds | new_rounds)
        update_budget, failure_count = MAX_FETCHED_COUNT if has_room else 1, 0
        reply_type: type[SealedRound] = SealedRound | None  # type: ignore[assignment]
        async with PoolClient(client.credentials, client.connection.derive_options(REQUEST_TIMEOUT_S)) as pool:
            pool.connection.set_node_urls(client.connection.node_urls)
            for number in sorted(pending_rounds, reverse=True):
                try:
                    if (sealed := await pool.request("GET", format_copy_target(number), reply_type)) is not None:
                        if (update_budget := update_budget - (sealed.update is not None)) < 0:
                            pending_rounds -= {older for older in new_rounds if older <= number}
                            break
                        update = await _load_update(pool, sealed.update, updates or {})
                        await asyncio.to_thread(self._write_file, number, COPY_FILE_NAME, encode_copy(sealed, update))
                    pending_rounds.remove(number)
                except (CoframeError, OSError) as error:  # Nodes of 0.5.0 have no copies.
                    logger.debug("the copy of an ended round is not stored", round=number, cause=str(error))
                    if (failure_count := failure_count + 1) == MAX_FAILED_ROUND_COUNT:
                        break
        await asyncio.to_thread(self._save_pending_copies, pending_rounds)

    def _list_missing_copies(self, ended_round_number: int) -> tuple[set[int], set[int]]:
        """Return the rounds after the newest copy, and the pending rounds that still have no copy."""
        copies, pending_rounds = self._list_copies(), set[int]()
        window = range(max(0, ended_round_number - MAX_KEPT_ROUND_COUNT) + 1, ended_round_number + 1)
        with suppress(OSError, ValueError):
            pending_rounds = set(map(int, (self._directory / PENDING_COPIES_FILE_NAME).read_bytes().split()))
        newest = max(copies, default=0)
        return {number for number in window if number > newest}, pending_rounds.intersection(window) - set(copies)

    def _save_pending_copies(self, round_numbers: set[int]) -> None:
        path = self._directory / PENDING_COPIES_FILE_NAME
        with suppress(OSError):
            if round_numbers:
                self._directory.mkdir(PRIVATE_DIRECTORY_MODE, exist_ok=True)
                path.write_text(" ".join(map(str, sorted(round_numbers))))
            else:
                path.unlink()

    async def supply_copies(self, pool: PoolClient) -> None:
        """Upload the copies that a recovery lacks, in order, and wait while other sites upload theirs.

        Each roster has other replicas, and the sites that lack the next copy are a quorum without those that have it.
        """
        rounds, known_number, waited_s = await asyncio.to_thread(self._list_rounds), 0, 0.0
        while rounds and 0 < (number := await _fetch_missing_round(pool)) <= rounds[-1]:
            if number != known_number:
                known_number, waited_s = number, 0.0
                if await self._upload_copy(pool, number):
                    continue
            if number == self._timed_out_round and time.monotonic() - self._timed_out_at < REPLICA_TIMEOUT_S:
                return  # The supplied weights have changed ``needs``, which repeats this call.
            if waited_s >= REPLICA_TIMEOUT_S:
                self._timed_out_round, self._timed_out_at = number, time.monotonic()
                return
            await asyncio.sleep(POLL_INTERVAL_S)
            waited_s += POLL_INTERVAL_S

    async def _upload_copy(self, pool: PoolClient, round_number: int) -> bool:
        try:
            content = await asyncio.to_thread(self._get_path(round_number, COPY_FILE_NAME).read_bytes)
        except OSError:
            return False
        try:
            await _upload_content(pool, f"{RECOVERY_ROUNDS_PATH}/{round_number}", content)
        except RefusalError as error:
            if error.reason.is_retryable:
                raise
            logger.warning("the pool cannot use the site's copy of a round", round=round_number, cause=error.message)
            return False
        return True

    async def return_lost_blobs(self, client: PoolClient, witness: Witness) -> None:
        """After each recovery, upload the site's payloads and answers that the nodes lack. Runs until it is cancelled.

        No upload starts while ``client`` submits, and only one while it trains, since it could delay an audit answer.
        """
        path, checked_epoch = self._directory / EPOCH_FILE_NAME, b""
        with suppress(OSError):
            checked_epoch = await asyncio.to_thread(path.read_bytes)

        async def upload_blobs(epoch: Epoch | None) -> None:
            rounds = await asyncio.to_thread(self._list_rounds)
            async with PoolClient(client.credentials, client.connection.derive_options(REQUEST_TIMEOUT_S)) as pool:
                pool.connection.set_node_urls(client.connection.node_urls)
                unlisted_rounds = await self._return_rounds(client, pool, rounds, MAX_SEARCH_DELAY_S)
                for number in unlisted_rounds.intersection(rounds[-1:]):  # Only its report names an open round's blobs.
                    while witness.get_epoch() in (epoch, None) and not await _has_round_ended(pool, number):
                        await asyncio.sleep(POLL_INTERVAL_S)
                    await self._return_rounds(client, pool, [number], 0.0)

        while True:
            await witness.changes.wait_until(
                lambda: witness.get_epoch() is not None and encode_message(witness.get_epoch()) != checked_epoch  # noqa: B023
            )
            epoch = witness.get_epoch()
            if await asyncio.to_thread(self._list_rounds):
                self._is_searching = True
                await retry_operation(partial(upload_blobs, epoch), RETRY_POLICY, (CoframeError, OSError))
                self._is_searching = False
            checked_epoch = encode_message(epoch)
            with suppress(OSError):
                await asyncio.to_thread(path.write_bytes, checked_epoch)

    async def return_blobs_with_refused_key(self, client: PoolClient, is_search_due: bool) -> bool:
        """A revoked key sees no new epoch, so a loss in its newest round starts the search. Return if one is due."""
        rounds = await asyncio.to_thread(self._list_rounds)
        async with PoolClient(client.credentials, client.connection.derive_options(REQUEST_TIMEOUT_S)) as pool:
            pool.connection.set_node_urls(client.connection.node_urls)
            with suppress(CoframeError, OSError):
                for number in reversed(rounds[-MAX_PROBED_ROUND_COUNT:]):
                    if (blobs := await _fetch_lost_blobs(pool, number)) is not None:
                        is_search_due = is_search_due or any(await asyncio.to_thread(list, map(self.read_blob, blobs)))
                        break
                if is_search_due:
                    await self._return_rounds(client, pool, rounds, 0.0)
                return False
        return is_search_due

    async def _return_rounds(
        self, client: PoolClient, pool: PoolClient, rounds: list[int], max_delay_s: float
    ) -> set[int]:
        """Start at the newest round, whose delta the next fill needs. Raise a round's error after the older rounds.

        No intact round ends the search: one disk has all of a round that was written while another node was down.
        Return the rounds of which the pool needs nothing, or which have not ended.
        """
        errors, unlisted_rounds, delay_s, is_first = list[CoframeError](), set[int](), 0.0, True
        for number in reversed(rounds):
            try:
                blobs = await _fetch_lost_blobs(pool, number)
                if blobs is None:
                    unlisted_rounds.add(number)
                elif not blobs:
                    await asyncio.sleep(delay_s)
                delay_s = 0.0 if blobs else min(delay_s + POLL_INTERVAL_S / 2, max_delay_s)
                for blob in blobs or ():
                    # The next publication needs the first payload, so only a submission delays that.
                    while client.connection.is_uploading and not (is_first and client.connection.monitor.is_idle):
                        await asyncio.sleep(POLL_INTERVAL_S)
                    is_first = False
                    if (content := await asyncio.to_thread(self.read_blob, blob)) is not None:
                        await _upload_content(pool, f"{format_lost_blobs_target(number)}/{blob.digest}", content)
                        logger.info("returned a blob that the pool had lost", round=number, size=blob.size)
            except CoframeError as error:
                errors.append(error)
            if len(errors) == MAX_FAILED_ROUND_COUNT:
                break
        if errors:
            raise errors[0]
        return unlisted_rounds

    def read_blob(self, blob: BlobRef) -> bytes | None:
        for path in self._get_path(blob.round_number).glob("*.bin"):
            with suppress(OSError):
                if path.stat().st_size == blob.size and hash_bytes(content := path.read_bytes()) == blob.digest:
                    return content
        return None
