"""What the signed records of a round contain in each format version."""

import dataclasses
import secrets
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import Protocol, TypeVar

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.protocol.blobs import BlobRef
from coframe.protocol.data_keys import DataKey
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.entry_proofs import EntryIndex, EntryProof
from coframe.protocol.hash_tree import HashTree
from coframe.protocol.members import Affiliations, Roster, Standing
from coframe.protocol.report_proofs import ReportIndex, ReportProof
from coframe.protocol.rounds import (
    Commitment,
    PreRevertState,
    ReportSummary,
    Revision,
    RoundRecord,
    RoundReport,
    RoundResult,
    Submission,
)
from coframe.protocol.site_shares import SiteShares
from coframe.protocol.standings import (
    VERSION_3_FORGERY_REASONS,
    update_standings,
    update_standings_with_late_audits,
    update_standings_with_timeouts,
)

# A restricted blob is padded to a multiple of this many bytes times its number of sites plus PADDING_SITE_MARGIN.
# Its size is public, and would otherwise tell the total length of the names, and so which site is absent.
ROSTER_PADDING_BYTES = 128
REPORT_PADDING_BYTES = 256
PADDING_SITE_MARGIN = 16

SaltedT = TypeVar("SaltedT", Roster, RoundReport)


class StandingsRule(Protocol):
    def __call__(
        self,
        standings: Mapping[str, Standing],
        round_number: int,
        submissions: Sequence[Submission],
        summary: ReportSummary | UnsetType = UNSET,
    ) -> dict[str, Standing]:
        """``summary`` gives the round's counts if ``submissions`` holds only some of its saved deltas."""


@dataclasses.dataclass(frozen=True, kw_only=True)
class RecordRules:
    """The part of a ``RoundFormat`` that builds and reads records, reports and results."""

    update_standings: StandingsRule
    combine_commitment_hashes: Callable[[Sequence[str]], str]  # From the sorted hashes to ``Revision.accepted_hash``.
    index_type: type[ReportIndex] | type[EntryIndex]
    proof_type: type[ReportProof] | type[EntryProof]
    has_review: bool  # Whether a report has the review and the refused attempts.
    has_summary: bool  # Whether a result has the roots and counts that a proof needs.
    hides_sites: bool  # Whether the record holds no name, and the roster and the report are salted and padded.
    records_reverts: bool = False  # Whether a record marks a revert and has ages, and a revision has ``age``.

    def build_roster(
        self, public_keys: dict[str, str], data_key: DataKey, affiliations: Affiliations | None = None
    ) -> Roster:
        """The same keys give the same roster, so it is stored and copied only when it changes."""
        roster = Roster(public_keys, affiliations=affiliations or UNSET)
        if not self.hides_sites:
            return roster
        salt = data_key.derive_bytes("roster salt", encode_message(roster)).hex()
        return _add_salt(replace(roster, version=3), salt, len(public_keys), ROSTER_PADDING_BYTES)

    def redact_record(self, record: RoundRecord) -> RoundRecord:
        """Return the record to sign, from one with the round's penalties and shares."""
        if shares := record.get_history().shares:
            record = replace(record, shares_hash=hash_message(shares))
        return replace(record.with_penalties({}), affiliations=UNSET) if self.hides_sites else record

    def record_revert(
        self, record: RoundRecord, parent: Revision, best: Revision, before_revert: PreRevertState | UnsetType
    ) -> RoundRecord:
        """Return ``record`` with its ages and its revert, whose target is ``best``.

        ``before_revert`` is UNSET in an ordinary round.
        """
        if not self.records_reverts:
            return replace(record, is_revert=UNSET, base_age=UNSET, best_age=UNSET, before_revert=UNSET)
        age = (parent if before_revert is UNSET else best).get_age()
        return replace(
            record,
            is_revert=UNSET if before_revert is UNSET else True,
            base_age=UNSET if age == parent.number else age,
            best_age=best.age,
            before_revert=before_revert,
        )

    def complete_report(
        self,
        report: RoundReport,
        penalties: dict[str, int],
        shares: SiteShares | UnsetType = UNSET,
        salt: str | None = None,
    ) -> RoundReport:
        """Return the report to store. ``penalties`` and ``shares`` applied in its round. The default salt is random."""
        if not self.has_review:
            return replace(report, refused_attempts=UNSET, review=UNSET)
        if not self.hides_sites:
            return report
        report = replace(report, penalties=penalties, shares=shares)
        return _add_salt(report, salt or secrets.token_hex(32), len(report.submissions), REPORT_PADDING_BYTES)

    def hash_accepted_commitments(self, commitments: Iterable[Commitment]) -> str:
        return self.combine_commitment_hashes(sorted(map(hash_message, commitments)))

    def build_revision(
        self, record: RoundRecord, accepted: Iterable[Submission], update: BlobRef, weights: BlobRef
    ) -> Revision:
        """Return the header that the round of ``record`` publishes."""
        return Revision(
            number=record.parent_revision + 1,
            parent_hash=record.parent_hash,
            round_number=record.round_number,
            config=record.config,
            accepted_hash=self.hash_accepted_commitments(entry.commitment.message for entry in accepted),
            base_revision=record.base_revision,
            weights=weights,
            update=update,
            version=record.version,
            age=UNSET if record.base_age is UNSET else record.base_age + 1,
        )

    def build_result(self, report: RoundReport, report_blob: BlobRef, head: Revision) -> RoundResult:
        """Return the result of the round of ``report``. ``head`` is the newest revision after that round."""
        record = report.record
        result = RoundResult(record.round_number, report_blob, head.number, hash_message(head), report.skip)
        if not self.has_summary:
            return result
        return replace(result, version=record.version, summary=self.index_type(report).build_summary())


def _compute_root(leaves: Sequence[str]) -> str:
    return HashTree(leaves).root


def _add_salt(message: SaltedT, salt: str, site_count: int, bytes_per_site: int) -> SaltedT:
    block_size = bytes_per_site * (site_count + PADDING_SITE_MARGIN)
    return replace(message, salt=salt + "0" * (-len(encode_message(replace(message, salt=salt))) % block_size))


VERSION_2_RECORDS = RecordRules(
    update_standings=update_standings,
    combine_commitment_hashes=_compute_root,
    index_type=ReportIndex,
    proof_type=ReportProof,
    has_review=True,
    has_summary=True,
    hides_sites=False,
)
VERSION_3_RECORDS = RecordRules(
    update_standings=partial(update_standings, forgery_reasons=VERSION_3_FORGERY_REASONS),
    combine_commitment_hashes=_compute_root,
    index_type=EntryIndex,
    proof_type=EntryProof,
    has_review=True,
    has_summary=True,
    hides_sites=True,
)
VERSION_4_RECORDS = dataclasses.replace(
    VERSION_3_RECORDS, update_standings=update_standings_with_timeouts, records_reverts=True
)
VERSION_6_RECORDS = dataclasses.replace(VERSION_4_RECORDS, update_standings=update_standings_with_late_audits)
