"""Proofs that give a site its part of a round report in O(log n) bytes, for n submissions.

``ReportProof`` is that of version 2, whose leaves are sorted by name. ``entry_proofs.py`` has that of version 3.
"""

from bisect import bisect_left
from collections.abc import Mapping
from functools import cached_property

from coframe.protocol.encoding import HashedMessage, Message, hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.hash_tree import HashTree, InclusionProof, is_included
from coframe.protocol.rounds import Receipt, ReportSummary, RoundReport, Submission, select_accepted


class ProvenEntry(Message, frozen=True):
    submission: Submission
    inclusion: InclusionProof  # In ``ReportSummary.submissions_root``.


class ReportProof(Message, frozen=True):
    entries: tuple[ProvenEntry, ...]  # The site's entry, or else the entries on both sides of its sort position.
    acceptance: InclusionProof | None  # Of its commitment in ``Revision.accepted_hash``; None unless it is accepted.

    def verify_submission(self, summary: ReportSummary, receipt: Receipt) -> Submission | None:
        """Return the submission that ``receipt`` promises, or None if the report has none.

        Raises ``IntegrityError`` if the proof establishes neither.
        """
        for entry in self.entries:
            require_inclusion(entry.submission, entry.inclusion, summary)
            if entry.submission.participant == receipt.participant:
                return entry.submission if entry.submission.matches_receipt(receipt) else None
        indices = {entry.submission.participant: entry.inclusion.leaf_index for entry in self.entries}
        require_adjacent_leaves(indices, receipt.participant, summary.submission_count)
        return None


def require_inclusion(leaf: HashedMessage, inclusion: InclusionProof, summary: ReportSummary) -> None:
    """Raise ``IntegrityError`` unless ``leaf`` is in the tree of the report's submissions."""
    if not is_included(hash_message(leaf), inclusion, summary.submission_count, root := summary.submissions_root):
        raise IntegrityError(f"entry {inclusion.leaf_index} of the proof does not hash to root {root}")


def require_adjacent_leaves(indices: Mapping[str, int], absent_key: str, leaf_count: int) -> None:
    """Raise ``IntegrityError`` unless the leaf ``indices``, by sort key, leave no room for ``absent_key``."""
    previous_index = max((index for key, index in indices.items() if key < absent_key), default=-1)
    next_index = min((index for key, index in indices.items() if key > absent_key), default=leaf_count)
    if next_index != previous_index + 1:
        raise IntegrityError(f"the proof has neither the entry of {absent_key!r} nor both adjacent entries")


class AcceptedIndex:
    """The part of a report's index that is the same in every version."""

    def __init__(self, report: RoundReport) -> None:
        self.report = report

    @cached_property
    def submissions(self) -> dict[str, Submission]:
        return {submission.participant: submission for submission in self.report.submissions}

    @cached_property
    def accepted_hashes(self) -> list[str]:
        return sorted(hash_message(entry.commitment.message) for entry in select_accepted(self.report.submissions))

    @cached_property
    def _accepted_tree(self) -> HashTree:
        return HashTree(self.accepted_hashes)

    def prove_acceptance(self, submission: Submission) -> InclusionProof | None:
        if not submission.is_accepted:
            return None
        commitment_hash = hash_message(submission.commitment.message)
        return self._accepted_tree.prove_inclusion(bisect_left(self.accepted_hashes, commitment_hash))

    def list_neighbors(self, index: int) -> list[int]:
        """Return the leaf indices on both sides of the insertion point ``index``."""
        return [neighbor for neighbor in (index - 1, index) if 0 <= neighbor < len(self.report.submissions)]

    def summarize_tree(self, tree: HashTree) -> ReportSummary:
        return ReportSummary(tree.root, len(self.report.submissions), len(select_accepted(self.report.submissions)))


class ReportIndex(AcceptedIndex):
    """The hash trees of one version 2 report. Each is built on first use."""

    @cached_property
    def _tree(self) -> HashTree:
        return HashTree(map(hash_message, self.report.submissions))

    def build_summary(self) -> ReportSummary:
        return self.summarize_tree(self._tree)

    def build_proof(self, participant: str) -> ReportProof:
        """Prove the entry of ``participant``. The proof is empty if it has none."""
        if (submission := self.submissions.get(participant)) is None:
            return ReportProof((), None)
        return ReportProof(self._prove_entries([self._find_index(participant)]), self.prove_acceptance(submission))

    def prove_receipt(self, receipt: Receipt) -> ReportProof:
        """Prove the entry that ``receipt`` promises, or its absence. Only the latter shows two other sites' entries."""
        if receipt.participant in self.submissions:
            return self.build_proof(receipt.participant)
        return ReportProof(self._prove_entries(self.list_neighbors(self._find_index(receipt.participant))), None)

    def _find_index(self, participant: str) -> int:
        return bisect_left(self.report.submissions, participant, key=lambda entry: entry.participant)

    def _prove_entries(self, indices: list[int]) -> tuple[ProvenEntry, ...]:
        return tuple(
            ProvenEntry(self.report.submissions[index], self._tree.prove_inclusion(index)) for index in indices
        )
