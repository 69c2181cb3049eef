"""The one record that every append, finality update and change of the mode compares and swaps."""

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.node.recovery.mode import AwaitingWitnesses, ModeEvent, PoolMode, Restarted, Serving, advance_mode
from coframe.protocol.encoding import Count, Digest, Message, hash_message
from coframe.protocol.pool_log import Discontinuity, Epoch, LogEntry, RecoveryNeeds
from coframe.protocol.rounds import ZERO_DIGEST
from coframe.protocol.signatures import Signed
from coframe.storage.clock import get_unix_time_ms

LOG_STATE_KEY = "log/state"
ENTRY_PREFIX = "log/entries/"  # By index and hash. Only those that the head's hash chain reaches belong to the log.
REPLY_PREFIX = "log/replies/"
RECOVERY_PREFIX = "recovery/"  # The inputs of the recovery in progress. Its last transaction deletes them.
WITNESSES_KEY = "witnesses"  # The ``WitnessChange`` records that may still count.


class LogTail(Message, frozen=True):
    """What an append needs to know of the stored entries. The default describes a pool without a log."""

    epoch: Epoch | None = None
    index: Count = 0
    entry_hash: Digest = ZERO_DIGEST
    discontinuities: tuple[Signed[Discontinuity], ...] = ()
    snapshot_index: Count = 0
    snapshot_size: Count = 0
    later_size: Count = 0  # Of the entries after the snapshot.
    is_adopted: bool = False  # The stored records may not be those of this log. An append resets it.
    head_signers: tuple[Digest, ...] | UnsetType = UNSET  # The keys that signed the head, while ``is_adopted``.

    def extend(self, entry: LogEntry) -> "LogTail":
        size = len(entry.ciphertext)
        tail = replace(self, epoch=entry.epoch, index=entry.index, entry_hash=hash_message(entry))
        tail = replace(tail, discontinuities=entry.discontinuities, is_adopted=False, head_signers=UNSET)
        if entry.is_snapshot:
            return replace(tail, snapshot_index=entry.index, snapshot_size=size, later_size=0)
        return replace(tail, later_size=self.later_size + size)

    def keeps_revision(self, number: int) -> bool:
        """Return whether the newest discontinuity names revision ``number``, which only a later one can replace."""
        return bool(self.discontinuities) and self.discontinuities[-1].message.revision == number

    def is_behind(self, position: tuple[Epoch, int]) -> bool:
        return self.epoch is None or (self.epoch, self.index) < position


class PendingRevision(Message, frozen=True):
    """The head revision while it is not final. No round opens on it, so there is at most one."""

    number: Count
    index: Count  # It is final once this entry is.
    time_ms: Count  # Unix time of its commit; for the status only.
    is_recovered: bool = False  # It may have been final before the last recovery, so clients may have seen it.


class LogState(Message, frozen=True):
    sequence: Count  # Increases with every write, so no value recurs.
    mode: PoolMode
    tail: LogTail
    final_index: Count
    final_revision: Count  # The newest revision that the nodes may sign.
    pending: PendingRevision | None = None
    witness_version: Count = 0  # Increases whenever the record ``WITNESSES_KEY`` may have changed.
    rewrite_count: Count = 0  # Of the recoveries that replaced records which a running worker may have cached.
    unlogged_revision: Count | None = None  # The head that a release without a log had published.
    # The newest entry that may enroll a site or have a discontinuity, until it is final or an administrator stores it.
    unstored_index: Count | UnsetType = UNSET
    unstored_administrators: tuple[str, ...] | UnsetType = UNSET  # Their enrollment is not stored yet.
    # Unix times for the rule of ``silence``.
    contact_ms: Count | UnsetType = UNSET  # When the pool last served, with W of its witnesses online.
    restarted_at_ms: Count | UnsetType = UNSET  # When the newest recovery began.
    restoring_key: Digest | UnsetType = UNSET  # Until a restored pool resumes. ``contact_ms`` then excuses only it.

    @property
    def is_serving(self) -> bool:
        return isinstance(self.mode, Serving)

    @property
    def is_head_known(self) -> bool:
        """Whether no client can have seen a later revision than ``final_revision``."""
        return self.is_serving and not (self.pending is not None and self.pending.is_recovered)

    @property
    def awaits_first_sites(self) -> bool:
        """Whether a site has yet to compare its head with the one that an earlier release stored."""
        return self.unlogged_revision is not None and self.mode.epoch.era == 0

    def has_resumed_in(self, round_number: int) -> bool:
        """Return whether the pool is serving, and its newest recovery ended with that round as the newest."""
        return (
            isinstance(mode := self.mode, Serving) and mode.plan is not None and mode.plan.round_number == round_number
        )

    def get_needs(self) -> RecoveryNeeds | None:
        """No witness vouches for the disks of an earlier release.

        So until the first appointment, each site is asked for its revisions from the head's number on.
        """
        if isinstance(self.mode, AwaitingWitnesses):
            return self.mode.plan.needs
        is_unconfirmed = self.is_serving and self.awaits_first_sites and self.unlogged_revision == self.final_revision
        return RecoveryNeeds(self.final_revision, ()) if is_unconfirmed else None

    def apply_event(self, event: ModeEvent) -> "LogState":
        restarted_at_ms = get_unix_time_ms() if isinstance(event, Restarted) else self.restarted_at_ms
        return replace(self, mode=advance_mode(self.mode, event), restarted_at_ms=restarted_at_ms)

    def advance_final_index(self, final_index: int) -> "LogState":
        updated = replace(self.mark_stored(final_index), final_index=final_index)
        if self.pending is None or final_index < self.pending.index:
            return updated
        return replace(updated, final_revision=self.pending.number, pending=None)

    def mark_stored(self, index: int) -> "LogState":
        """A pending head that the root key has kept becomes final once its discontinuity is stored."""
        if not self.unstored_index or index < self.unstored_index:
            return self
        updated = replace(self, unstored_index=UNSET, unstored_administrators=UNSET)
        if self.is_serving and self.pending is not None and self.tail.keeps_revision(self.pending.number):
            return replace(updated, final_revision=self.pending.number, pending=None)
        return updated

    def skip_sequence(self) -> "LogState":
        """Outrank the copies in workers that outlive a return to older disks. No safety rests on the clock."""
        return replace(self, sequence=max(self.sequence + 1, 1000 * get_unix_time_ms()))


def format_entry_key(index: int, entry_hash: str = "") -> str:
    return f"{ENTRY_PREFIX}{index:016d}-{entry_hash}"
