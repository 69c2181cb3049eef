"""Proofs of one site's entry in a version 3 report. They show nothing of any other site.

The leaves are sorted by commitment hash, which nobody can guess and which changes in every round. So neither a leaf's
index nor its neighbors say who else took part.
"""

from bisect import bisect_left
from functools import cached_property
from typing import Literal

from msgspec import UNSET, UnsetType

from coframe.protocol.encoding import Count, Digest, HashedMessage, Message, hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.hash_tree import HashTree, InclusionProof
from coframe.protocol.members import Standing
from coframe.protocol.report_proofs import AcceptedIndex, require_adjacent_leaves, require_inclusion
from coframe.protocol.rounds import Receipt, ReportSummary, RoundReport, Submission


class SiteEntry(HashedMessage, frozen=True):
    """What a report says about one site that saved a delta."""

    hash_domain = "SiteEntry"

    submission: Submission
    penalty: Count  # Q16, in this round.
    next_penalty: Count
    standing: Standing | None  # After this round.
    has_late_audit: Literal[True] | UnsetType = UNSET  # Version 6. The site is in the report's ``late_audits``.


class EntryLeaf(HashedMessage, frozen=True):
    hash_domain = "EntryLeaf"

    commitment_hash: Digest
    entry_hash: Digest  # Of a ``SiteEntry``.


class ProvenLeaf(Message, frozen=True):
    leaf: EntryLeaf
    inclusion: InclusionProof  # In ``ReportSummary.submissions_root``.


class EntryProof(Message, frozen=True):
    leaves: tuple[ProvenLeaf, ...]  # The site's leaf, or else the leaves on both sides of its commitment hash.
    entry: SiteEntry | None
    acceptance: InclusionProof | None  # Of its commitment in ``Revision.accepted_hash``; None unless it is accepted.

    def verify_submission(self, summary: ReportSummary, receipt: Receipt) -> Submission | None:
        """Return the submission that ``receipt`` promises, or None if the report has none.

        Raises ``IntegrityError`` if the proof establishes neither.
        """
        for proven in self.leaves:
            require_inclusion(proven.leaf, proven.inclusion, summary)
            if proven.leaf.commitment_hash == receipt.commitment_hash:
                if self.entry is None or _build_leaf(self.entry) != proven.leaf:
                    raise IntegrityError(f"the proof's entry does not hash to {proven.leaf.entry_hash}")
                return self.entry.submission
        indices = {proven.leaf.commitment_hash: proven.inclusion.leaf_index for proven in self.leaves}
        require_adjacent_leaves(indices, receipt.commitment_hash, summary.submission_count)
        return None


def build_site_entry(report: RoundReport, submission: Submission) -> SiteEntry:
    name = submission.participant
    penalties = (
        report.get_private_record().get_history().penalties.get(name, 0),
        report.get_next_history().penalties.get(name, 0),
    )
    has_late_audit = name in (report.late_audits or ())
    return SiteEntry(submission, *penalties, report.standings.get(name), True if has_late_audit else UNSET)


def _build_leaf(entry: SiteEntry) -> EntryLeaf:
    return EntryLeaf(hash_message(entry.submission.commitment.message), hash_message(entry))


class EntryIndex(AcceptedIndex):
    """The hash trees of one version 3 report. Each is built on first use."""

    @cached_property
    def _leaves(self) -> list[EntryLeaf]:
        leaves = (_build_leaf(build_site_entry(self.report, submission)) for submission in self.report.submissions)
        return sorted(leaves, key=lambda leaf: leaf.commitment_hash)

    @cached_property
    def _tree(self) -> HashTree:
        return HashTree(map(hash_message, self._leaves))

    def build_summary(self) -> ReportSummary:
        return self.summarize_tree(self._tree)

    def build_proof(self, participant: str) -> EntryProof:
        """Prove the entry of ``participant``. The proof is empty if it has none."""
        if (submission := self.submissions.get(participant)) is None:
            return EntryProof((), None, None)
        leaves = self._prove_leaves([self._find_index(hash_message(submission.commitment.message))])
        return EntryProof(leaves, build_site_entry(self.report, submission), self.prove_acceptance(submission))

    def prove_receipt(self, receipt: Receipt) -> EntryProof:
        """Prove the entry that ``receipt`` promises, or its absence."""
        submission = self.submissions.get(receipt.participant)
        if submission is not None and submission.matches_receipt(receipt):
            return self.build_proof(receipt.participant)
        neighbors = self.list_neighbors(self._find_index(receipt.commitment_hash))
        return EntryProof(self._prove_leaves(neighbors), None, None)

    def _find_index(self, commitment_hash: str) -> int:
        return bisect_left(self._leaves, commitment_hash, key=lambda leaf: leaf.commitment_hash)

    def _prove_leaves(self, indices: list[int]) -> tuple[ProvenLeaf, ...]:
        return tuple(ProvenLeaf(self._leaves[index], self._tree.prove_inclusion(index)) for index in indices)
