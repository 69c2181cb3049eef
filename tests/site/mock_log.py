"""The pool log of a ``MockPool``. Tests start and end its recoveries."""

from coframe.protocol.encoding import hash_message
from coframe.protocol.pool_log import (
    Discontinuity,
    Epoch,
    EpochClaim,
    LogEntry,
    LogHead,
    LogSegment,
    LogUpdate,
    RecoveryNeeds,
    WitnessReport,
    choose_next_epoch,
)
from coframe.protocol.rounds import ZERO_DIGEST, Revision
from coframe.protocol.signatures import Signed, SigningKey

SNAPSHOT_INTERVAL = 8


class MockLog:
    def __init__(self, key: SigningKey) -> None:
        self.key = key
        self.epoch = Epoch(0, 0, ZERO_DIGEST)
        self.entries: list[LogEntry] = []
        self.discontinuities: tuple[Signed[Discontinuity], ...] = ()
        self.final_index: int | None = None  # None makes each entry final at once.
        self.is_recovering = False
        self.refuses_key = False  # Until it has adopted a log.
        self.needs: RecoveryNeeds | None = None
        self.reports: list[WitnessReport] = []
        self.supplied_revisions: list[Signed[Revision]] = []
        self.append_entry()

    def append_entry(self, revision: Revision | None = None, content: bytes = b"") -> None:
        index = self.entries[-1].index + 1 if self.entries else 1
        previous_hash = hash_message(self.entries[-1]) if self.entries else ZERO_DIGEST
        is_snapshot = index % SNAPSHOT_INTERVAL == 1
        fields = (self.epoch, index, previous_hash, is_snapshot, 0, content, revision, self.discontinuities)
        self.entries.append(LogEntry(self.key.public_key, *fields))

    def begin_recovery(self, kept_index: int | None = None) -> None:
        """Start from a disk that has the entries up to ``kept_index``."""
        self.entries = [entry for entry in self.entries if kept_index is None or entry.index <= kept_index]
        self.epoch, self.is_recovering = choose_next_epoch(self.epoch, ZERO_DIGEST), True

    def finish_recovery(self) -> None:
        self.is_recovering, self.needs = False, None
        self.append_entry()

    def force_discontinuity(
        self, kept_index: int, head: Revision, round_number: int, key: SigningKey | None = None
    ) -> None:
        self.begin_recovery(kept_index)
        self.epoch = choose_next_epoch(self.epoch, ZERO_DIGEST, is_discontinuity=True)
        kept = (kept_index, hash_message(self.entries[-1]), head.number, hash_message(head), round_number)
        self.discontinuities += (
            (key or self.key).sign_message(Discontinuity(self.key.public_key, self.epoch, *kept, 0)),
        )
        self.finish_recovery()

    def adopt_segment(self, segment: LogSegment) -> None:
        self.refuses_key = False
        if segment.head.message.position > self.build_head().position:
            self.entries = list(segment.entries)

    def build_head(self) -> LogHead:
        newest = self.entries[-1]
        return LogHead(
            self.key.public_key, newest.epoch, newest.index, hash_message(newest), self.final_index or newest.index
        )

    def has_news(self, report: WitnessReport) -> bool:
        update = self.build_update(report)
        is_promised = report.promise == update.claim
        return not is_promised or bool(update.segment or update.is_log_requested or update.needs != report.supplied)

    def build_update(self, report: WitnessReport) -> LogUpdate:
        claim, head = self.key.sign_message(EpochClaim(self.key.public_key, self.epoch)), self.build_head()
        known = None if report.head is None else report.head.message
        if self.is_recovering:
            return LogUpdate(claim, None, True, known is not None and known.position > head.position, self.needs)
        if known == head:
            return LogUpdate(claim)
        offsets = [offset for offset, entry in enumerate(self.entries) if entry.is_snapshot]
        offsets += [
            offset for offset, entry in enumerate(self.entries) if known and entry.previous_hash == known.entry_hash
        ]
        return LogUpdate(claim, LogSegment(self.key.sign_message(head), tuple(self.entries[max(offsets) :])))
