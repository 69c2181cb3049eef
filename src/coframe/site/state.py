"""What a site keeps on disk between runs. ``docs/formats/site-state.md`` specifies the files."""

import asyncio
import shutil
import threading
from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, Final, Literal

import msgspec
import structlog
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.client.credentials import CREDENTIALS_FILE_NAME, load_credentials
from coframe.protocol.encoding import Count, Message, PositiveCount, encode_message
from coframe.protocol.errors import CoframeError, IntegrityError, RefusalError
from coframe.protocol.members import Roster
from coframe.protocol.pool_log import Discontinuity, Epoch
from coframe.protocol.rounds import Commitment, Receipt, Refusal, Revision, RoundRecord, Verdict
from coframe.protocol.signatures import Signed, list_signers
from coframe.protocol.tolerant_decoding import decode_tolerantly
from coframe.site.legacy_state import decode_legacy_state
from coframe.site.work_directory import (
    HISTORY_FILE_NAME,
    REVISIONS_FILE_NAME,
    ROSTER_FILE_NAME,
    WorkDirectoryBuilder,
    format_round_directory_name,
    get_work_directory,
    is_message_file,
)
from coframe.storage.files import (
    PRIVATE_DIRECTORY_MODE,
    PRIVATE_FILE_MODE,
    create_directory,
    lock_file,
    read_message_file,
    write_file_atomically,
)
from coframe.storage.record_file import CorruptFileError, read_record, write_record

STATE_FILE_NAME = "state.json"
STATE_COPY_FILE_NAME = "state-copy.json"  # In the directory of the pending round.
SITE_LOCK_FILE_NAME = ".coframe-site.lock"
CORRUPT_HISTORY_FILE_NAME = f"{HISTORY_FILE_NAME}.corrupt"
MAX_HISTORY_LENGTH = 1000
DISCLOSURE_LIMIT_CODE = "disclosure_limit"
LOCAL_ERROR_CODE = "local_error"
UNCHECKED_CODE = "outcome_unavailable"
LOCK_TIMEOUT_S = 0.2
FIRST_LOG_VERSION: Final = 5
_REMEDY = (
    "move it away once the pool's current round has ended and the site's last delta is 24 hours old, as that resets "
    "max_submissions_per_day"
)

logger = structlog.get_logger()


class PendingSubmission(Message, frozen=True):
    """A commitment that may have been sent, and whose round the site has not finished."""

    record: Signed[RoundRecord]
    commitment: Signed[Commitment]
    receipt: Signed[Receipt] | None = None
    warning: Refusal | None = None  # What the gates predicted on public data.
    transition_count: Count | UnsetType = UNSET  # The distinct transitions that the examples were drawn from.
    receipt_epoch: Epoch | UnsetType = UNSET  # The pool last confirmed the receipt in this epoch or a later one.


class AppliedDiscontinuity(Message, frozen=True):
    discontinuity: Discontinuity
    abandoned_head: Signed[Revision] | None  # None if the pool kept every revision that the site had adopted.


class SiteState(Message, frozen=True):
    head: Signed[Revision] | None = None  # The newest verified revision.
    record: Signed[RoundRecord] | None = None  # The newest verified round record.
    last_committed_round: Count = 0  # The site never signs another commitment for this or an earlier round.
    commitment_times_ms: tuple[Count, ...] = ()  # Unix times of the commitments of the last 24 hours.
    pending: PendingSubmission | None = None
    version: Literal[1] = 1
    # A node's Unix time at the newest commitment. It counts only in place of a time that is in the future.
    node_commitment_time_ms: Count | UnsetType = UNSET
    unchecked: tuple[PendingSubmission, ...] | UnsetType = UNSET  # Of ended rounds whose outcome was unavailable.
    record_epoch: Epoch | UnsetType = UNSET  # The pool served ``record`` in this epoch or a later one.
    discontinuities: tuple[AppliedDiscontinuity, ...] | UnsetType = UNSET

    @property
    def has_had_log(self) -> bool:
        return self.head is not None and self.head.message.number > 0 and self.head.message.version >= FIRST_LOG_VERSION


class HistoryEntry(Message, frozen=True):
    """How one round ended for this site."""

    round_number: PositiveCount
    ended_at_ms: Count
    revision: Count | None  # None if the round was skipped.
    skip: Refusal | None
    receipt: Signed[Receipt] | None
    verdict: Verdict | None
    warning: Refusal | None = None
    error_code: str | None = None  # Why there is no verdict: a reason code, or a code of the site's own.
    error_message: str | None = None
    is_abandoned: Literal[True] | UnsetType = UNSET  # The pool no longer has the round, and can reuse its number.


class History(Message, frozen=True):
    entries: tuple[HistoryEntry, ...] = ()
    version: Literal[1] = 1


def read_state(directory: Path) -> SiteState:
    """Raises ``IntegrityError`` with the file's path if it is corrupt, unless the pending round has an intact copy."""
    path, copy_path = directory / STATE_FILE_NAME, _get_state_copy_path(directory)
    try:
        content = read_record(path, msgspec.Raw, copy_path=copy_path, decode_legacy=decode_legacy_state, remedy=_REMEDY)
        state = decode_tolerantly(bytes(content), SiteState)
    except FileNotFoundError:
        return SiteState()
    except RefusalError as error:
        raise CorruptFileError(path, error.message, _REMEDY) from error
    _check_pool_key(directory, path, state.record)
    messages: list[Signed[Any] | None] = [state.head, state.record]
    for submission in filter(None, (state.pending, *(state.unchecked or ()))):
        messages += [submission.record, submission.receipt]
    if defect := _find_forgery(directory, messages):
        raise CorruptFileError(path, defect, _REMEDY)
    return state


def _get_state_copy_path(directory: Path) -> Path:
    """Only the newest round's copy is valid: an older ``last_committed_round`` would permit a second commitment."""
    suffixes = (path.name.removeprefix("round-") for path in get_work_directory(directory).glob("round-*"))
    round_number = max((int(suffix) for suffix in suffixes if suffix.isdecimal()), default=0)
    return get_work_directory(directory) / format_round_directory_name(round_number) / STATE_COPY_FILE_NAME


def _has_intact_signature(signed: Signed[Any], pool_id: str) -> bool:
    """Return whether the key that ``signed`` names has signed it, whether or not that key is the pool's."""
    try:
        list_signers(signed, pool_id)
    except RefusalError:
        return False
    return True


def _check_pool_key(directory: Path, path: Path, record: Signed[RoundRecord] | None) -> None:
    """A record whose signature matches is intact, so the operator must not be told to delete it."""
    if record is None or not (credentials_path := directory / CREDENTIALS_FILE_NAME).exists():
        return
    actual, expected = load_credentials(directory).identity.pool_id, record.message.pool
    if actual != expected and _has_intact_signature(record, expected):
        raise IntegrityError(
            f"{credentials_path} is damaged or belongs to another pool: its public_key is {actual}, but {path} is "
            f"signed by {expected}; restore {CREDENTIALS_FILE_NAME}, or use another site directory for another pool"
        )


def read_history(directory: Path) -> History:
    """Raises ``IntegrityError`` with the file's path if it is damaged."""
    work_directory = get_work_directory(directory)
    is_unmigrated = not work_directory.exists() and is_message_file(directory / HISTORY_FILE_NAME, History)
    path = (directory if is_unmigrated else work_directory) / HISTORY_FILE_NAME
    try:
        history = read_message_file(path, History, decode_tolerantly)
    except FileNotFoundError:
        return History()
    receipts = [entry.receipt for entry in history.entries]
    if defect := _find_missing_key(path, history) or _find_forgery(directory, receipts):
        raise IntegrityError(f"{path} is damaged: {defect}; a running site replaces it when a round ends")
    return history


def _find_missing_key(path: Path, message: History) -> str | None:
    """Tolerant decoding takes a damaged key for a later release's, and gives the field its default."""
    if type(message) is History:  # It has no unknown key.
        return None
    stored_keys = msgspec.json.decode(path.read_bytes())
    keys = msgspec.to_builtins(History())
    return next((f"it lacks the key {key!r}" for key in keys if key not in stored_keys), None)


def _find_forgery(directory: Path, messages: Iterable[Signed[Any] | None]) -> str | None:
    """A stored message is evidence against the pool only if the pool signed it."""
    if not (directory / CREDENTIALS_FILE_NAME).exists():  # A simulated site keeps its credentials in memory.
        return None
    trust_root = load_credentials(directory).trust_root
    for signed in filter(None, messages):
        try:
            trust_root.verify_stored_message(signed)
        except RefusalError:
            is_chain_lost = (signed.trust_version or (0, 0)) > trust_root.trust_version  # The pool will send it again.
            if is_chain_lost and _has_intact_signature(signed, trust_root.pool_id):
                continue
            name = type(signed.message).__name__
            return f"a {name} is not signed by the pool's key in {directory / CREDENTIALS_FILE_NAME}"
    return None


def _create_work_directory(directory: Path, state: SiteState) -> None:
    builder = WorkDirectoryBuilder(directory)
    if state.head is not None and state.record is not None:  # Release 0.1.0 has run in ``directory``.
        builder.move_message_file(HISTORY_FILE_NAME, History)
        builder.move_message_file(ROSTER_FILE_NAME, Roster)
        builder.move_revisions()
        builder.move_weights([state.head.message.weights, state.record.message.base_weights])
    if state.pending is not None:
        builder.move_pending_round(state.pending.record.message.round_number)
    builder.commit()


class DirectoryLockedError(CoframeError):
    """Another process is using the site directory."""


def is_directory_locked(directory: Path) -> bool:
    with suppress(TimeoutError), lock_file(directory, 0, is_shared=True):
        return False
    return True


class SiteStore:
    """Exclusive access to a site directory: two writers could sign two commitments for one round."""

    def __init__(self, directory: Path) -> None:
        create_directory(directory, PRIVATE_DIRECTORY_MODE)
        self.directory = directory
        self.work_directory = get_work_directory(directory)
        self._write_lock = threading.Lock()
        self._history_lock = threading.Lock()
        self._locks, self._is_open = ExitStack(), True
        try:
            # Earlier releases lock only the directory, but over NFS only a regular file's lock reaches other machines.
            for path, holder in (
                (directory, "another process"),
                (directory / SITE_LOCK_FILE_NAME, "a process on another machine"),
            ):
                try:
                    self._locks.enter_context(lock_file(path, LOCK_TIMEOUT_S))
                except TimeoutError:
                    raise DirectoryLockedError(f"{holder} is using the site directory {directory}") from None
            self.state = read_state(directory)
            if not self.work_directory.exists():
                _create_work_directory(directory, self.state)
        except BaseException:
            self.close()
            raise
        state_pattern = f".{STATE_FILE_NAME}.{'[0-9a-f]' * 16}.tmp"
        for temporary_path in (*directory.glob(state_pattern), *self.work_directory.glob(".*.tmp")):
            temporary_path.unlink(missing_ok=True)

    def close(self) -> None:
        with self._write_lock:
            self._is_open = False
            self._locks.close()

    async def update_state(self, **changes: Any) -> None:
        """Change fields of ``state`` at once, and return when the change is durable."""
        self.state = replace(self.state, **changes)
        await asyncio.to_thread(self._write_state)

    def _write_state(self) -> None:
        # Reading ``state`` under the lock keeps a delayed thread from overwriting a newer state.
        with self._write_lock:
            if self._is_open:
                state = self.state
                write_record(self.directory / STATE_FILE_NAME, state, is_inline=True)
                if state.pending is not None:
                    directory = self.get_round_directory(state.pending.record.message.round_number)
                    with suppress(OSError):  # On a full disk, the site does without the copy.
                        write_record(directory / STATE_COPY_FILE_NAME, state, is_inline=True)

    def append_history(self, entry: HistoryEntry) -> None:
        """Add ``entry`` unless its round has a final one already, and drop the oldest entries."""

        def add_entry(entries: list[HistoryEntry]) -> list[HistoryEntry]:
            for index, known in enumerate(entries):
                if known.round_number == entry.round_number and not known.is_abandoned:
                    entries[index] = entry if known.error_code == UNCHECKED_CODE else known
                    return entries
            return [*entries, entry]

        self._update_history(add_entry)

    def abandon_history(self, is_abandoned: Callable[[HistoryEntry], bool]) -> None:
        self._update_history(
            lambda entries: [replace(entry, is_abandoned=True) if is_abandoned(entry) else entry for entry in entries]
        )

    def _update_history(self, change: Callable[[list[HistoryEntry]], list[HistoryEntry]]) -> None:
        path = self.work_directory / HISTORY_FILE_NAME
        with self._history_lock:
            try:
                entries = read_history(self.directory).entries
            except IntegrityError:
                # No promise depends on the history, so it must not keep the site from finishing a round.
                path.replace(path.with_name(CORRUPT_HISTORY_FILE_NAME))
                entries = ()
            if (updated := tuple(change(list(entries)))[-MAX_HISTORY_LENGTH:]) != entries:
                write_file_atomically(path, encode_message(History(updated)), PRIVATE_FILE_MODE)

    def append_revisions(self, revisions: Sequence[Signed[Revision]]) -> None:
        """Keep ``revisions`` for a pool that is restored from a backup. The site itself needs only its head."""
        with (self.work_directory / REVISIONS_FILE_NAME).open("ab") as file:
            # The leading newline ends a line that a crash may have torn.
            file.write(b"".join(b"\n" + encode_message(revision) for revision in revisions))

    def get_round_directory(self, round_number: int) -> Path:
        return self.work_directory / format_round_directory_name(round_number)

    def remove_round_directories(self) -> None:
        """Delete every payload and trace except those of the pending submission."""
        pending = self.state.pending
        kept = None if pending is None else self.get_round_directory(pending.record.message.round_number)
        for path in self.work_directory.glob("round-*"):
            if path != kept and path.name.removeprefix("round-").isdecimal():
                shutil.rmtree(path)
