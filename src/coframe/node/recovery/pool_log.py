"""Appends to the pool log in the transaction of each logged write, and reads it."""

import asyncio
import secrets
from collections.abc import Callable, Collection, Mapping, Sequence

from msgspec import UNSET
from msgspec.structs import replace

from coframe.concurrency.tasks import Notifier
from coframe.concurrency.timing import TICK_S
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.recovery.entry_content import BLOCK_SIZE, EventKind, compute_snapshot_block_size, encrypt_content
from coframe.node.recovery.event_records import EVENT_PREFIX, build_event_record
from coframe.node.recovery.log_state import (
    ENTRY_PREFIX,
    LOG_STATE_KEY,
    WITNESSES_KEY,
    LogState,
    LogTail,
    PendingRevision,
    format_entry_key,
)
from coframe.node.recovery.mode import Serving
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import UnavailableError
from coframe.protocol.events import Event
from coframe.protocol.pool_log import Epoch, LogEntry
from coframe.protocol.rounds import Revision
from coframe.protocol.witnesses import WitnessChange, WitnessSet, drop_superseded_changes
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.metadata import MetadataStore

FIRST_WITNESSES = (WitnessChange(0, WitnessSet()),)


class RecoveringError(UnavailableError):
    def __init__(self) -> None:
        super().__init__(
            "the pool is read-only after a restart of its nodes, until enough sites and any awaited administrators "
            "have confirmed its state; `coframe pool status` says for whom it waits"
        )


class LostEntryError(UnavailableError):
    """A single node found the entry damaged, and emptied its record. The logged records themselves remain."""


class PoolLog:
    """``state`` is this process's copy. It may lag, so each write compares it. Without ``keys`` nothing is appended."""

    def __init__(self, metadata: MetadataStore, keys: NodeKeys | None, logged_prefixes: tuple[str, ...]) -> None:
        self._metadata = metadata
        self._logged_prefixes = logged_prefixes
        self._keys = keys
        self._state: LogState | None = None
        self.changes = Notifier()
        self._append_lock = asyncio.Lock()  # Concurrent appends of one process would only fail each other.
        self._read_lock = asyncio.Lock()
        self._entries: list[LogEntry] = []
        self._entries_hash = ""
        self._witnesses: tuple[int, tuple[WitnessChange, ...]] | None = None

    @property
    def state(self) -> LogState:
        if self._state is None:
            raise UnavailableError(f"the pool's metadata has no {LOG_STATE_KEY!r} record yet")
        return self._state

    def _adopt_state(self, state: LogState) -> None:
        if self._state is None or state.sequence > self._state.sequence:
            self._state = state
            self.changes.notify()

    async def refresh(self) -> LogState:
        """Return the stored state, by a linearizable read."""
        if (value := await self._metadata.get(LOG_STATE_KEY)) is None:
            return self.state
        self._adopt_state(state := decode_message(value, LogState))
        return state

    async def load(self) -> None:
        """Wait until the metadata store answers and holds the log."""
        while self._state is None:
            try:
                await self.refresh()
            except UnavailableError:
                await asyncio.sleep(TICK_S)

    async def run(self) -> None:
        async for _, records in self._metadata.watch(LOG_STATE_KEY):
            if (value := records.get(LOG_STATE_KEY)) is not None:
                self._adopt_state(decode_message(value, LogState))

    async def require_serving(self) -> LogState:
        state = self._state if self._state is not None and self._state.is_serving else await self.refresh()
        if not state.is_serving:
            raise RecoveringError
        return state

    async def require_known_head(self) -> None:
        """Call this before a read that says where the chain ends, which a client without state cannot check."""
        if not (await self.refresh()).is_head_known:
            raise RecoveringError

    async def limit_to_final(self, revision_number: int) -> int:
        """Return ``revision_number`` if that revision is final, or else the number of the newest final one."""
        if self._state is not None and revision_number <= self._state.final_revision:
            return revision_number
        return min(revision_number, (await self.refresh()).final_revision)

    async def require_final(self, revision_number: int) -> None:
        if await self.limit_to_final(revision_number) < revision_number:
            raise UnavailableError(f"revision {revision_number} is withheld until enough sites have stored its entry")

    async def swap_state(
        self,
        state: LogState,
        updated: LogState,
        puts: Mapping[str, bytes] | None = None,
        delete_prefixes: Collection[str] = (),
        delete_keys: Collection[str] = (),
        expected: Mapping[str, bytes | None] | None = None,
    ) -> LogState | None:
        """Write ``updated`` and the records if ``state`` is current. Return what was written, or None."""
        updated = replace(updated, sequence=state.sequence + 1)
        expected = {**(expected or {}), LOG_STATE_KEY: encode_message(state)}
        puts = {**(puts or {}), LOG_STATE_KEY: encode_message(updated)}
        if not await self._metadata.transact(expected, puts, delete_prefixes, delete_keys):
            return None
        self._adopt_state(updated)
        return updated

    def build_append(
        self,
        state: LogState,
        event: EventKind,
        records: Mapping[str, bytes],
        block_size: int = BLOCK_SIZE,
        revision: Revision | None = None,
    ) -> tuple[LogState, dict[str, bytes]]:
        """Return the state after an entry with those of ``records`` that are logged, and that entry's own record."""
        if self._keys is None:
            raise TypeError("a PoolLog without keys cannot append")
        logged = {
            key: value for key, value in records.items() if key.startswith((*self._logged_prefixes, EVENT_PREFIX))
        }
        data_key, tail = self._keys.data_key, state.tail
        if is_snapshot := event == "snapshot":
            block_size = compute_snapshot_block_size(len(logged))
        entry = LogEntry(
            pool=self._keys.trust_root.pool_id,
            epoch=state.mode.epoch,
            index=tail.index + 1,
            previous_hash=tail.entry_hash,
            is_snapshot=is_snapshot,
            key_version=data_key.version,
            ciphertext=encrypt_content(data_key, event, logged, block_size),
            revision=revision,
            discontinuities=tail.discontinuities,
        )
        updated = replace(state, tail=tail.extend(entry))
        if revision is not None:
            updated = replace(updated, pending=PendingRevision(revision.number, entry.index, get_unix_time_ms()))
        return updated, {format_entry_key(entry.index, updated.tail.entry_hash): encode_message(entry)}

    async def transact(
        self,
        expected: Mapping[str, bytes | None],
        puts: Mapping[str, bytes],
        delete_prefixes: Collection[str] = (),
        *,
        event: EventKind,
        events: Sequence[Event] = (),
        block_size: int = BLOCK_SIZE,
        revision: Revision | None = None,
        is_allowed_in_recovery: bool = False,
        is_enrollment: bool = False,
        administrator_names: Collection[str] = (),
        build_indexed_records: Callable[[int], Mapping[str, bytes]] = lambda _: {},
    ) -> bool:
        """As ``MetadataStore.transact``, with an entry. ``revision`` is the one that the write publishes.

        ``build_indexed_records`` gets the entry's index, and returns further puts.
        With ``is_enrollment``, no first witnesses are appointed until an administrator has stored the entry.
        The same holds with ``administrator_names``, whom it enrolls, and whose acknowledgment does not count for that.
        Raises ``RecoveringError`` during a recovery. With ``is_allowed_in_recovery`` it then writes without an entry,
        which suits only records that are not logged.
        """
        async with self._append_lock:
            state = self._state if self._state is not None and self._state.is_serving else await self.refresh()
            while state.is_serving:
                index = state.tail.index + 1
                records = {**puts, **build_event_record(index, events), **build_indexed_records(index)}
                updated, entry_record = self.build_append(state, event, records, block_size, revision)
                if is_enrollment or administrator_names:
                    names = tuple(sorted({*(state.unstored_administrators or ()), *administrator_names}))
                    updated = replace(updated, unstored_index=index, unstored_administrators=names or UNSET)
                if await self.swap_state(state, updated, records | entry_record, delete_prefixes, expected=expected):
                    return True
                previous, state = state, await self.refresh()
                if state == previous:
                    return False
        if not is_allowed_in_recovery:
            raise RecoveringError
        records = {**puts, **build_event_record(state.tail.index, events)}
        return await self._metadata.transact(expected, records, delete_prefixes)

    async def record_events(
        self, events: Sequence[Event], puts: Mapping[str, bytes] | None = None, delete_keys: Collection[str] = ()
    ) -> None:
        """Store ``events`` without an entry, so that they cost the sites nothing and need no serving pool."""
        records = {**(puts or {}), **build_event_record((await self.refresh()).tail.index, events)}
        await self._metadata.transact({}, records, delete_keys=delete_keys)

    async def read_logged_records(self) -> dict[str, bytes]:
        """The result is consistent if the state that was read before it is still current."""
        pages = [await self._metadata.get_prefix(prefix) for prefix in self._logged_prefixes]
        return {key: value for page in pages for key, value in page.items()}

    async def create_log(self, head_revision: int, has_rounds: bool) -> None:
        """Begin the log of a new pool, or of one that an earlier release stored, unless it has begun.

        No logged write precedes this one, so the records are stable. The revisions so far were published as final.
        """
        if await self._metadata.get(LOG_STATE_KEY) is None:
            state = LogState(0, Serving(Epoch(0, 0, secrets.token_hex(32))), LogTail(), 0, head_revision)
            state = replace(state, unlogged_revision=head_revision if has_rounds else None)
            puts = {WITNESSES_KEY: encode_message(FIRST_WITNESSES)}
            state, entry_record = self.build_append(state, "snapshot", await self.read_logged_records() | puts)
            puts |= entry_record | {LOG_STATE_KEY: encode_message(state)}
            await self._metadata.transact({LOG_STATE_KEY: None}, puts)
        await self.refresh()

    async def append_snapshot(self, state: LogState) -> None:
        """Replace all stored entries with one that has every logged record, unless ``state`` is outdated."""
        updated, entry_record = self.build_append(state, "snapshot", await self.read_logged_records())
        # A transaction cannot both delete a prefix and put a key under it, so delete by the index's leading digits.
        digits = f"{updated.tail.index:016d}"
        earlier_prefixes = [
            f"{ENTRY_PREFIX}{digits[:offset]}{lower}"
            for offset, digit in enumerate(digits)
            for lower in range(int(digit))
        ]
        await self.swap_state(state, updated, entry_record, earlier_prefixes)

    async def read_entries(self, tail: LogTail) -> Sequence[LogEntry]:
        """Return the entries from the snapshot to the head of ``tail``."""
        async with self._read_lock:
            if self._entries_hash != tail.entry_hash:
                known = [entry for entry in self._entries if entry.index >= tail.snapshot_index]
                is_extension = bool(known) and known[-1].index < tail.index
                entries = await self._fetch_entries(known[-1].index + 1, tail) if is_extension else []
                if not entries or entries[0].previous_hash != self._entries_hash:
                    known, entries = [], await self._fetch_entries(tail.snapshot_index, tail)
                self._entries, self._entries_hash = known + entries, tail.entry_hash
            return self._entries

    async def read_witnesses(self, state: LogState) -> tuple[WitnessChange, ...]:
        """Return the witness sets that count in ``state``, or in a later state."""
        if self._witnesses is None or self._witnesses[0] != state.witness_version:
            if (value := await self._metadata.get(WITNESSES_KEY)) is None:
                return FIRST_WITNESSES  # A restored pool has yet to install its log.
            self._witnesses = state.witness_version, decode_message(value, tuple[WitnessChange, ...])
        return drop_superseded_changes(self._witnesses[1], state.final_index)

    async def _fetch_entries(self, first_index: int, tail: LogTail) -> list[LogEntry]:
        """An entry's key has its hash, so any replica that has the newest one serves, without a round trip."""
        start_key, end_key = format_entry_key(first_index), format_entry_key(tail.index + 1)
        values = await self._metadata.get_local_range((start_key.encode(), end_key.encode()))
        if format_entry_key(tail.index, tail.entry_hash) not in values:
            values = await self._metadata.get_range(start_key, end_key)
        entries, entry_hash = [], tail.entry_hash
        for index in range(tail.index, max(first_index, 1) - 1, -1):
            if (value := values.get(format_entry_key(index, entry_hash))) is None:
                raise UnavailableError(f"a snapshot has replaced log entry {index}")
            if not value:
                raise LostEntryError(f"log entry {index} is damaged")
            entries.append(decode_message(value, LogEntry))
            entry_hash = entries[-1].previous_hash
        return entries[::-1]
