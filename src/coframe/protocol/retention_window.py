"""The one rule for which of the blobs that reports name a pool still needs. It is pure.

Collection, repair, recoding, archiving, the failure margin, backups and restores all ask ``RetentionWindow.is_needed``.
"""

from dataclasses import dataclass

from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.rounds import RoundReport


@dataclass(frozen=True)
class RetentionWindow:
    """The rounds after ``expired_round`` must replay, and the next round must publish. The default needs every blob."""

    expired_round: int = 0
    references: frozenset[BlobRef] = frozenset()  # Payloads of expired rounds that a later round reads as fills.

    def is_needed(self, blob: BlobRef) -> bool:
        return blob.kind is not BlobKind.SUBMISSION or blob.round_number > self.expired_round or blob in self.references


def list_next_references(report: RoundReport) -> list[BlobRef]:
    """Return the payloads and updates from which the rounds after that of ``report`` may compute fills."""
    shares = report.get_next_history().shares
    return shares.list_blobs(shares.sites) if shares else []


def build_retention_window(first_report: RoundReport) -> RetentionWindow:
    """Return the window that starts with the round of ``first_report``.

    A site's reference only moves to later rounds, so that report names every earlier payload that the window reads.
    """
    expired_round = first_report.record.round_number - 1
    blobs = *first_report.list_fill_blobs(), *list_next_references(first_report)
    is_needed = RetentionWindow(expired_round).is_needed
    return RetentionWindow(expired_round, frozenset(blob for blob in blobs if not is_needed(blob)))
