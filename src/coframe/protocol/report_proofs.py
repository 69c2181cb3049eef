"""Proofs that give a site its part of a round report in O(log n) bytes, for n submissions."""

from bisect import bisect_left
from functools import cached_property

from msgspec import UNSET
from msgspec.structs import replace

from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Message, hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.hash_tree import HashTree, InclusionProof, is_included
from coframe.protocol.rounds import ReportSummary, Revision, RoundReport, RoundResult, Submission


class ProvenEntry(Message, frozen=True):
    submission: Submission
    inclusion: InclusionProof  # In ``ReportSummary.submissions_root``.


class ReportProof(Message, frozen=True):
    entries: tuple[ProvenEntry, ...]  # The site's entry, or else the entries on both sides of its sort position.
    acceptance: InclusionProof | None  # Of its commitment in ``Revision.accepted_hash``; None unless it is accepted.


class ReportIndex:
    """The hash trees of one report. Each is built on first use."""

    def __init__(self, report: RoundReport) -> None:
        self._submissions = report.submissions

    @cached_property
    def _submission_tree(self) -> HashTree:
        return HashTree(map(hash_message, self._submissions))

    @cached_property
    def _accepted_hashes(self) -> list[str]:
        return sorted(hash_message(entry.commitment.message) for entry in self._submissions if entry.is_accepted)

    @cached_property
    def _accepted_tree(self) -> HashTree:
        return HashTree(self._accepted_hashes)

    def build_summary(self) -> ReportSummary:
        accepted_count = sum(entry.is_accepted for entry in self._submissions)
        return ReportSummary(self._submission_tree.root, len(self._submissions), accepted_count)

    def build_proof(self, participant: str) -> ReportProof:
        submissions, acceptance = self._submissions, None
        index = bisect_left(submissions, participant, key=lambda entry: entry.participant)
        if index < len(submissions) and submissions[index].participant == participant:
            indices = [index]
            if submissions[index].is_accepted:
                commitment_hash = hash_message(submissions[index].commitment.message)
                acceptance = self._accepted_tree.prove_inclusion(bisect_left(self._accepted_hashes, commitment_hash))
        else:
            indices = [neighbor for neighbor in (index - 1, index) if 0 <= neighbor < len(submissions)]
        entries = [ProvenEntry(submissions[index], self._submission_tree.prove_inclusion(index)) for index in indices]
        return ReportProof(tuple(entries), acceptance)


def build_round_result(report: RoundReport, report_blob: BlobRef, head: Revision) -> RoundResult:
    """Return the result of the round of ``report``. ``head`` is the newest revision after that round."""
    result = RoundResult(report.record.round_number, report_blob, head.number, hash_message(head), report.skip)
    if report.record.version == 1:
        return result
    return replace(result, version=report.record.version, summary=ReportIndex(report).build_summary())


def verify_report_proof(proof: ReportProof, result: RoundResult, participant: str) -> Submission | None:
    """Return the entry of ``participant``, or None if the report has none.

    Raises ``IntegrityError`` if ``proof`` establishes neither.
    """
    summary, subject = result.summary, f"the report proof of round {result.round_number}"
    if summary is UNSET:
        raise IntegrityError(f"{subject} cannot be verified: the result has version {result.version} and no summary")
    previous_index, next_index = -1, summary.submission_count
    for entry in proof.entries:
        leaf, leaf_index = hash_message(entry.submission), entry.inclusion.leaf_index
        if not is_included(leaf, entry.inclusion, summary.submission_count, summary.submissions_root):
            raise IntegrityError(f"{subject}: entry {leaf_index} does not hash to root {summary.submissions_root}")
        if entry.submission.participant == participant:
            return entry.submission
        if entry.submission.participant < participant:
            previous_index = leaf_index
        else:
            next_index = leaf_index
    if next_index != previous_index + 1:
        raise IntegrityError(f"{subject} has neither the entry of {participant!r} nor both adjacent entries")
    return None
