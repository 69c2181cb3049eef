"""What maintenance checks, deletes, repairs and evicts. All functions are pure; ``maintenance.py`` executes them."""

from collections.abc import Collection, Iterable, Mapping, Set
from dataclasses import dataclass

from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.retention_window import RetentionWindow
from coframe.storage.blobs.layout import Piece, count_tolerated_losses
from coframe.storage.blobs.repair import Inventory

MIN_LOCAL_REPORT_COUNT = 2
MAX_REPORT_FRACTION = 0.05  # Of the capacity. With an archive, the reports that exceed it are evicted, oldest first.
NO_RETENTION = RetentionWindow()


@dataclass(frozen=True)
class PoolProgress:
    round_number: int
    ended_round_number: int
    is_publishing: bool
    blobs_in_use: frozenset[BlobRef]  # What the next round needs, which is never collected or evicted.
    retention_round_count: int  # The longest that any node is set to; 0 keeps all rounds.
    window: RetentionWindow = NO_RETENTION  # A node deletes only what this does not need.
    # What this needs, no retention has let expire, not even an earlier and shorter one. Its absence is a loss.
    undeleted: RetentionWindow = NO_RETENTION
    reference_error: str | None = None  # Why ``undeleted`` lacks its references, so that no margin is known.
    next_references: frozenset[BlobRef] = frozenset()  # Of the next round's fills. Only a lack of space evicts them.
    may_evict: bool = True  # A node without the archive cannot read an evicted blob.
    archive_conflict: str | None = None  # Names a node that has published another archive than this one.
    shared_round: int = 0  # Another copy of the pool may need the archived blobs of the rounds up to this one.
    sharing_advice: str | None = None  # How the operator confirms that none does.

    @property
    def is_provisional(self) -> bool:
        """Another read may give a better result without any write."""
        return not self.may_evict or self.reference_error is not None

    def list_recovered_rounds(self) -> set[int]:
        """Return the rounds whose weights a restored pool has received before it has ended them."""
        return {blob.round_number for blob in self.blobs_in_use if blob.round_number > self.round_number}


def list_new_rounds(previous: PoolProgress, progress: PoolProgress) -> list[int]:
    """Return the rounds that need their first check."""
    recovered_rounds = progress.list_recovered_rounds() - previous.list_recovered_rounds()
    rounds = [*recovered_rounds, *range(previous.ended_round_number + 1, progress.ended_round_number + 1)]
    if bool(previous.reference_error) != bool(progress.reference_error):  # The check of round 0 reports the error.
        rounds += [0, *{blob.round_number for blob in progress.undeleted.references}]
    return rounds


def list_changed_rounds(previous: PoolProgress, progress: PoolProgress, local_round_count: int | None) -> list[int]:
    """Return the rounds in which the blobs to keep have changed. ``local_round_count`` is None without an archive."""
    rounds = []
    for round_number in range(previous.ended_round_number + 1, progress.ended_round_number + 1):
        rounds += [0] if local_round_count is None else [0, round_number - local_round_count]
    counts = previous.window.expired_round, progress.window.expired_round
    rounds += range(min(counts) + 1, max(counts) + 1)
    rounds += range(progress.shared_round + 1, min(previous.shared_round, progress.window.expired_round) + 1)
    released_blobs = previous.window.references - progress.window.references
    released_blobs |= previous.undeleted.references - progress.undeleted.references
    rounds += {blob.round_number for blob in released_blobs | previous.next_references - progress.next_references}
    last_round = 0 if local_round_count is None else progress.ended_round_number
    changed_blobs = previous.blobs_in_use ^ progress.blobs_in_use
    rounds += [blob.round_number for blob in changed_blobs if blob.round_number <= last_round]
    return rounds + [  # Weights that can be rebuilt are stored only while they are in use.
        blob.round_number
        for blob in changed_blobs
        if blob.kind is BlobKind.REVISION and last_round < blob.round_number <= progress.ended_round_number
    ]


def list_excess_reports(report_bytes: Mapping[int, int], progress: PoolProgress, max_bytes: int) -> list[int]:
    """Return the rounds whose reports are to be evicted, so that the newer ones take at most ``max_bytes``."""
    rounds, total_bytes = [], 0
    for round_number in sorted(report_bytes, reverse=True):
        total_bytes += report_bytes[round_number]
        if total_bytes > max_bytes and round_number <= progress.ended_round_number - MIN_LOCAL_REPORT_COUNT:
            rounds.append(round_number)
    return rounds


def select_readable_blobs(blobs: Iterable[BlobRef], inventory: Inventory) -> set[BlobRef]:
    return {blob for blob in blobs if count_tolerated_losses(inventory.holdings[blob]) >= 0}


@dataclass(frozen=True)
class RoundPlan:
    """What a node does with the blobs that it keeps of an ended round."""

    unarchived_blobs: set[BlobRef]
    blobs_to_repair: set[BlobRef]
    blobs_to_upload: set[BlobRef]
    pieces_to_evict: list[Piece]  # Each only once the archive has its blob.


@dataclass(frozen=True)
class EndedRound:
    round_number: int
    blobs: set[BlobRef]  # The report, what it names, and what the next round needs.
    own_pieces: list[Piece]
    progress: PoolProgress
    replaceable_blobs: Set[BlobRef] = frozenset()  # Other blobs replace these, so the archive needs no copy.

    @property
    def age(self) -> int:
        return self.progress.ended_round_number - self.round_number

    @property
    def is_expired(self) -> bool:
        """The longest retention applies: one node's mistyped one must delete nothing, least of all from the archive."""
        return self.round_number <= self.progress.window.expired_round

    @property
    def submissions(self) -> set[BlobRef]:
        return {blob for blob in self.blobs if blob.kind is BlobKind.SUBMISSION}

    @property
    def needed_blobs(self) -> set[BlobRef]:
        return set(filter(self.progress.window.is_needed, self.blobs))

    def list_obsolete_pieces(self) -> list[Piece]:
        needed_blobs = self.needed_blobs | self.progress.blobs_in_use
        return [piece for piece in self.own_pieces if piece.blob not in needed_blobs]

    def select_kept_blobs(
        self, current: PoolProgress, archived_blobs: set[BlobRef], inventory: Inventory
    ) -> set[BlobRef]:
        """Return the blobs whose absence is a loss. ``current`` may be newer than ``progress``."""
        needed_blobs = set(filter(current.window.is_needed, self.needed_blobs))
        # What another node or an earlier retention has deleted is not lost.
        expired_blobs = {blob for blob in needed_blobs - archived_blobs if not current.undeleted.is_needed(blob)}
        return needed_blobs - expired_blobs | select_readable_blobs(expired_blobs, inventory)

    def plan_round(
        self,
        kept_blobs: set[BlobRef],
        archived_blobs: set[BlobRef],
        inventory: Inventory,
        *,
        restorable_blobs: Collection[BlobRef],
        is_evictable: bool,
        is_report_evictable: bool,
        pinned_blobs: Set[BlobRef] = frozenset(),
    ) -> RoundPlan:
        """``restorable_blobs`` lack a piece that this node may have lost. ``pinned_blobs`` stay on the nodes.

        The archive protects what it has. Still, a node restores its lost pieces of blobs that the nodes keep. Another
        node may have evicted its pieces early. It does not restore those, so they do not count as missing.
        """
        unarchived_blobs = kept_blobs - archived_blobs - self.replaceable_blobs
        blobs_in_use = self.progress.blobs_in_use
        readable_blobs = select_readable_blobs(kept_blobs, inventory)

        def is_local(blob: BlobRef) -> bool:
            if blob.kind is BlobKind.RECORD:
                return self.age < MIN_LOCAL_REPORT_COUNT
            return (not is_evictable or blob in pinned_blobs) and blob in restorable_blobs

        # The report goes last, since only it tells what the nodes must keep while the archive is unreachable.
        is_report_due = is_report_evictable and not unarchived_blobs
        due_pieces = [
            piece
            for piece in sorted(self.own_pieces, key=lambda piece: piece.blob.kind is BlobKind.RECORD)
            if is_evictable
            and piece.blob in kept_blobs
            and piece.blob not in blobs_in_use
            and piece.blob not in pinned_blobs
            and (is_report_due or piece.blob.kind is not BlobKind.RECORD)
        ]
        local_blobs = {blob for blob in readable_blobs if blob in blobs_in_use or is_local(blob)}
        return RoundPlan(
            unarchived_blobs, unarchived_blobs | local_blobs, unarchived_blobs & readable_blobs, due_pieces
        )
