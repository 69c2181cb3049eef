"""The pool log's messages, and the rules by which a witness stores them. ``docs/formats/pool-log.md`` specifies both.

``witnesses`` has the quorum rules. Callers verify the signatures; these functions verify the hash chain.
"""

from typing import Literal

from msgspec.structs import replace

from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Count, Digest, HashedMessage, Message, PositiveCount, hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.rounds import ZERO_DIGEST, Revision
from coframe.protocol.signatures import Signed

LOG_SYNC_PATH = "/v1/log/sync"
LOG_UPLOAD_PATH = "/v1/log/entries"
DISCONTINUITIES_PATH = "/v1/discontinuities"
RECOVERY_REVISIONS_PATH = "/v1/recovery/revisions"
RECOVERY_WEIGHTS_PATH = "/v1/recovery/weights"
MAX_SEGMENT_SIZE = 64 << 20  # Encoded. It is a client's limit for a reply, so any stored log can be sent back.


class Epoch(Message, frozen=True, order=True):
    """One run of the nodes between two recoveries. The fields are compared in order."""

    era: Count  # A discontinuity increments it, so an abandoned log never outranks the log that replaced it.
    number: Count
    nonce: Digest  # Random, so that two starts from one snapshot have different epochs.


class EpochClaim(HashedMessage, frozen=True):
    """Signed by a node, so that a witness cannot claim to have promised an epoch that never existed."""

    hash_domain = "EpochClaim"

    pool: Digest
    epoch: Epoch
    version: Literal[5] = 5


class Discontinuity(HashedMessage, frozen=True):
    """Signed by the root key: the pool continues without its witnesses, and abandons whatever only they stored."""

    hash_domain = "Discontinuity"

    pool: Digest
    epoch: Epoch  # The first one after the discontinuity.
    index: Count  # Of the newest entry that is kept.
    entry_hash: Digest
    revision: Count  # The newest revision that is kept.
    revision_hash: Digest
    round_number: Count  # The newest round that is known to have opened.
    time_ms: Count  # Unix time on the administrator's machine; for display only.
    version: Literal[5] = 5


class LogEntry(HashedMessage, frozen=True):
    """Indices start at 1, with a snapshot. Each epoch starts with an entry of its own."""

    hash_domain = "LogEntry"

    pool: Digest
    epoch: Epoch
    index: PositiveCount
    previous_hash: Digest  # ZERO_DIGEST at index 1.
    is_snapshot: bool  # The ciphertext holds every logged record, so the earlier entries are not needed.
    key_version: Count  # Of the data key.
    ciphertext: bytes
    revision: Revision | None = None  # The one that this entry publishes. A site downloads it before it is final.
    discontinuities: tuple[Signed[Discontinuity], ...] = ()  # All so far, since a witness can miss any entry.
    version: Literal[5] = 5


class LogHead(HashedMessage, frozen=True):
    """Signed by the node that serves a segment. The hash chain extends the signature to every earlier entry."""

    hash_domain = "LogHead"

    pool: Digest
    epoch: Epoch  # Of the newest entry.
    index: PositiveCount
    entry_hash: Digest
    final_index: Count
    version: Literal[5] = 5

    @property
    def position(self) -> tuple[Epoch, int]:
        """A recovery adopts the log with the highest position."""
        return self.epoch, self.index


class LogSegment(Message, frozen=True):
    """Consecutive entries that end at ``head``. It has none if only ``final_index`` has advanced."""

    head: Signed[LogHead]
    entries: tuple[LogEntry, ...]


class RecoveryNeeds(Message, frozen=True):
    """What the adopted log names and the nodes lack."""

    first_revision: Count | None  # The headers from this number on.
    weights: tuple[BlobRef, ...]


class WitnessReport(Message, frozen=True):
    """What a witness has on its disk. It is at once a request for entries, an acknowledgment and a promise."""

    promise: Signed[EpochClaim] | None
    head: Signed[LogHead] | None
    is_abstaining: bool = False  # The witness has lost a log, or is a copy, so its report must not count.
    supplied: RecoveryNeeds | None = None  # The witness has sent what it holds of these, in the promised epoch.


class LogUpdate(Message, frozen=True):
    """A node's reply to a ``WitnessReport``."""

    claim: Signed[EpochClaim]  # The node's epoch.
    segment: LogSegment | None = None  # None during a recovery, and if the witness is up to date.
    is_recovering: bool = False
    is_log_requested: bool = False  # The witness's log is later than the nodes', so it must upload it.
    needs: RecoveryNeeds | None = None


class WitnessLog(Message, frozen=True):
    """The durable state of a witness. ``entries`` starts with a snapshot and ends at ``head``."""

    promise: Signed[EpochClaim] | None = None
    head: Signed[LogHead] | None = None
    entries: tuple[LogEntry, ...] = ()
    final_index: Count = 0  # Can exceed the head's: a recovered pool may not know yet what was final.
    is_abstaining: bool = False

    def get_entry(self, index: int) -> LogEntry | None:
        offset = index - self.entries[0].index if self.entries else -1
        return self.entries[offset] if 0 <= offset < len(self.entries) else None

    def get_discontinuities(self) -> tuple[Signed[Discontinuity], ...]:
        return self.entries[-1].discontinuities if self.entries else ()

    def build_report(self) -> WitnessReport:
        return WitnessReport(self.promise, self.head, self.is_abstaining)


class LogConflictError(IntegrityError):
    """A segment replaces a final entry without a discontinuity, or an entry of its own epoch."""


def choose_next_epoch(highest: Epoch, nonce: str, is_discontinuity: bool = False) -> Epoch:
    return Epoch(highest.era + is_discontinuity, highest.number + 1, nonce)


def has_promised(report: WitnessReport, epoch: Epoch) -> bool:
    """Return whether ``report`` is a promise for the recovery of ``epoch``."""
    return report.promise is not None and report.promise.message.epoch == epoch and not report.is_abstaining


def get_acknowledged_index(report: WitnessReport, epoch: Epoch) -> int:
    """Return the index up to which ``report`` counts toward finality in ``epoch``.

    A log that ends in an earlier epoch counts for nothing: a recovery could still prefer another log to it.
    """
    if report.head is None or report.head.message.epoch != epoch or not has_promised(report, epoch):
        return 0
    return report.head.message.index


def check_segment(segment: LogSegment, pool_id: str) -> None:
    """Raise ``IntegrityError`` unless the entries form the hash chain that the head names."""
    head = segment.head.message
    if head.pool != pool_id:
        raise IntegrityError(f"the log's head is of pool {head.pool}, expected {pool_id}")
    if head.final_index > head.index:
        raise IntegrityError(f"the log's final index is {head.final_index}, expected at most {head.index}")
    if segment.entries and (epoch := segment.entries[-1].epoch) != head.epoch:
        raise IntegrityError(f"the newest log entry has {epoch}, expected {head.epoch}")
    expected_index, expected_hash = head.index, head.entry_hash
    for entry in reversed(segment.entries):
        if (entry.index, entry_hash := hash_message(entry)) != (expected_index, expected_hash):
            raise IntegrityError(
                f"log entry {entry.index} has hash {entry_hash}, expected entry {expected_index} with {expected_hash}"
            )
        expected_index, expected_hash = entry.index - 1, entry.previous_hash


def apply_update(log: WitnessLog, update: LogUpdate) -> WitnessLog:
    """Return what the witness must store before it reports again. It is ``log`` itself if nothing changes.

    The witness promises a higher epoch, and ignores a lower one. ``update.segment`` has passed ``check_segment``.
    """
    epoch = update.claim.message.epoch
    if log.promise is None or epoch > log.promise.message.epoch:
        log = replace(log, promise=update.claim)
    elif epoch < log.promise.message.epoch:
        return log
    if update.segment is None or update.segment.head.message.epoch != epoch:
        return log
    updated = _append_segment(log, update.segment)
    # Nodes from old disks accept only recent keys, so the claim's signature must be no older than the head's.
    return log if updated is log else replace(updated, promise=update.claim)


def _append_segment(log: WitnessLog, segment: LogSegment) -> WitnessLog:
    head, entries = segment.head.message, segment.entries
    known = None if log.head is None else log.head.message
    if known is not None and head.position <= known.position:
        if _get_entry_hash(log, head.index) not in (None, head.entry_hash):
            raise LogConflictError(f"the pool signed two different log entries {head.index} in one epoch")
        if head.position < known.position or head.final_index <= known.final_index:
            return log
        entries = log.entries
    elif entries and entries[0].previous_hash == _get_entry_hash(log, entries[0].index - 1):
        entries = (*(entry for entry in log.entries if entry.index < entries[0].index), *entries)
    if not entries or not entries[0].is_snapshot:
        return log  # The node answered an earlier report.
    updated = WitnessLog(log.promise, segment.head, entries, head.final_index)
    if known is not None and known.epoch == head.epoch and _differs_at(log, updated, known.index):
        raise LogConflictError(f"the pool signed two different log entries {known.index} in one epoch")
    if not list_new_discontinuities(log, updated):
        if head.index < log.final_index or _differs_at(log, updated, log.final_index):
            raise LogConflictError(f"the pool replaced the final log entry {log.final_index} without a discontinuity")
        updated = replace(updated, final_index=max(log.final_index, head.final_index))
    return _compact_log(updated)


def list_new_discontinuities(log: WitnessLog, updated: WitnessLog) -> list[Signed[Discontinuity]]:
    """Return those of ``updated`` that ``log`` lacks. The caller must verify them before it stores ``updated``."""
    known = [signed.message for signed in log.get_discontinuities()]
    return [signed for signed in updated.get_discontinuities() if signed.message not in known]


def _get_entry_hash(log: WitnessLog, index: int) -> str | None:
    if (successor := log.get_entry(index + 1)) is not None:
        return successor.previous_hash
    if log.head is not None and log.head.message.index == index:
        return log.head.message.entry_hash
    return ZERO_DIGEST if index == 0 else None


def _differs_at(log: WitnessLog, other: WitnessLog, index: int) -> bool:
    hashes = {_get_entry_hash(log, index), _get_entry_hash(other, index)}
    return None not in hashes and len(hashes) > 1


def _compact_log(log: WitnessLog) -> WitnessLog:
    """Drop the entries before the newest snapshot. A node replaces an abandoned snapshot with one of its own."""
    offset = max(offset for offset, entry in enumerate(log.entries) if entry.is_snapshot)
    return replace(log, entries=log.entries[offset:])
