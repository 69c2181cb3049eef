"""A site's replay. It reads only its own extract of each report, unless a round has open deltas."""

from collections.abc import Awaitable, Callable, Sequence
from copy import deepcopy
from functools import partial
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation.shares import assume_steady_weight
from coframe.client.absent_blobs import is_absent_from_majority
from coframe.client.transport import PoolClient
from coframe.formats import get_round_format
from coframe.protocol.encoding import hash_message
from coframe.protocol.entry_proofs import EntryProof, SiteEntry
from coframe.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.report_extracts import ReportExtract
from coframe.protocol.rounds import Receipt, RoundResult, Submission
from coframe.protocol.standings import apply_late_audits, list_charged_submissions
from coframe.replay.discontinuities import check_discontinuities, is_abandoned
from coframe.replay.history_checks import (
    check_chain,
    check_previous_update,
    check_record,
    is_blob_missing,
    locate_errors,
    require_equal,
)
from coframe.replay.open_reports import fetch_open_report
from coframe.replay.pool_history import PoolHistory, ProgressCallback, is_recomputable, is_round_aborted, is_round_lost
from coframe.replay.recomputation import Recomputer
from coframe.replay.round_replay import recompute_header, recompute_open_round, recompute_verdicts
from coframe.replay.verification import ReplaySummary, check_base_weights, start_useful_workers, summarize_history
from coframe.site.reports import describe_dropped_delta, find_quorum_defect
from coframe.site.state import CORRUPT_HISTORY_FILE_NAME, read_history, read_state
from coframe.site.work_directory import get_work_directory


class SiteReplay:
    """Checks a history against the receipts and the head in a site's directory. Create it before fetching that."""

    def __init__(self, client: PoolClient, directory: Path) -> None:
        self._client, self._name = client, client.credentials.name
        state = read_state(directory)
        self._head = state.head.message if state.head else None
        self._record = state.record.message if state.record else None
        self._applied_discontinuities = [item.discontinuity for item in state.discontinuities or ()]
        entries = [entry for entry in read_history(directory).entries if not entry.is_abandoned]
        receipts = [entry.receipt for entry in (*entries, state.pending) if entry]
        self._ended_rounds = {entry.round_number: entry.revision or 0 for entry in entries if entry.receipt is not None}
        self._corrupt_history_path = get_work_directory(directory) / CORRUPT_HISTORY_FILE_NAME
        self._omissions: list[str] = []
        self._receipts: dict[int, Receipt] = {item.message.round_number: item.message for item in receipts if item}
        self._previous: ReportExtract | None = None
        self._submission_count = self._accepted_count = self._unread_count = self._deleted_count = 0
        self._redacted_count = self._deleted_round_count = self._withheld_count = 0
        self._has_timed_out = False

    def copy(self) -> "SiteReplay":
        """Return a replay of the same stored state. Reading it again could give receipts after the history's end."""
        return deepcopy(self, {id(self._client): self._client})

    async def replay_history(
        self, recomputer: Recomputer, history: PoolHistory, is_complete: bool, on_progress: ProgressCallback | None
    ) -> ReplaySummary:
        """``is_complete`` says that the pool presented ``history`` as reaching its newest round."""
        check_chain(history)
        check_discontinuities(history)
        self._omit_abandoned_state(history)
        if is_complete:
            await self._check_newest_rounds(history)
        recomputer.omit_withheld_episodes()
        recomputer.limit_downloads_for_site()
        self._previous = await self._fetch_previous_extract(history)
        head_round = history.revisions[-1].message.round_number
        for index, result in enumerate(signed.message for signed in history.results):
            with locate_errors(f"round {result.round_number}"):
                try:
                    is_lost = is_round_lost(result)
                    self._previous = None if is_lost else await self._check_round(recomputer, history, result)
                except RefusalError as error:
                    if error.reason != Reason.SECRET_WITHHELD or result.round_number <= head_round:
                        raise
                    self._omissions.append(f"skipped rounds from {result.round_number} on, which too few sites store")
                    break
            if on_progress is not None:
                on_progress(index + 1, len(history.results))
        summary = summarize_history(history, self._submission_count, self._accepted_count, self._list_unchecked())
        if (head := self._head) is not None and (is_complete or head.round_number <= summary.last_round):
            actual_hash = summary.revision_hashes[head.number] if head.number <= summary.head_revision else "missing"
            require_equal(f"revision {head.number}, which the site holds,", actual_hash, hash_message(head))
        return summary

    def _omit_abandoned_state(self, history: PoolHistory) -> None:
        """A site that has not run since a discontinuity still has the head and the receipts that it abandoned."""
        later = [item for item in history.list_discontinuities() if item not in self._applied_discontinuities]
        if (head := self._head) is not None and is_abandoned(later, head.number, 0):
            self._omissions.append(f"the site's revision {head.number} ({hash_message(head)[:16]}), which is abandoned")
            self._head = None
        if self._record is not None and is_abandoned(later, 0, self._record.round_number):
            self._record = None
        numbers = [item for item in self._receipts if is_abandoned(later, self._ended_rounds.get(item, 0), item)]
        if numbers:
            self._omissions.append(f"the site's receipts of the abandoned rounds {', '.join(map(str, numbers))}")
        for number in numbers:
            del self._receipts[number]
            self._ended_rounds.pop(number, None)

    async def _check_newest_rounds(self, history: PoolHistory) -> None:
        """Raise ``IntegrityError`` if the pool lacks a round that the site has a receipt or the signed record of."""
        if (last_ended_round := max(self._ended_rounds, default=0)) > history.last_round:
            raise IntegrityError(
                f"the site has a receipt of round {last_ended_round}, which had ended, but the pool's history "
                f"ends with round {history.last_round}"
            )
        if (stored := self._record) is None or stored.round_number <= history.last_round:
            return
        signed = (await self._client.get_round()).record
        if signed is None or (
            signed.message.round_number <= stored.round_number and hash_message(signed.message) != hash_message(stored)
        ):
            raise IntegrityError(
                f"the site has the signed record of round {stored.round_number}, but the pool does not have that "
                f"round; its history ends with round {history.last_round}"
            )
        if stored.round_number in self._receipts:
            self._omissions.append(f"the site's receipt of round {stored.round_number}, which has not ended")

    async def _fetch_previous_extract(self, history: PoolHistory) -> ReportExtract | None:
        """Return the extract of the round before ``history``, from which the penalty and the standing carry over."""
        if history.first_round == 1:
            return None
        results = await self._client.list_results(history.first_round - 1, 1)
        if not results or is_round_lost(results[0].message):
            return None
        try:
            return await self._client.get_report_extract(history.first_round - 1)
        except RefusalError as error:
            if error.reason not in (Reason.NOT_FOUND, Reason.SECRET_WITHHELD):
                raise
            action = "has deleted" if error.reason == Reason.NOT_FOUND else "withholds"
        self._omissions.append(f"what round {history.first_round} carries over from a round that the pool {action}")
        return None

    def _list_unchecked(self) -> list[str]:
        unchecked = list(self._omissions)
        if self._corrupt_history_path.exists():
            unchecked.append(f"the receipts in the damaged file {self._corrupt_history_path}")
        if self._submission_count:
            subject = "the validation of each result"
            if self._unread_count:
                subject = (
                    f"the verdicts on {self._unread_count} deltas of other sites, the penalties from comparing them, "
                    f"that each update is their weighted sum, and {subject}"
                )
            unchecked.append(f"{subject}; only administrators and auditors read the data for that")
        if self._deleted_count:
            unchecked.append(f"the verdicts on {self._deleted_count} of the site's deltas, which the pool has deleted")
        if self._withheld_count:
            unchecked.append(f"the verdicts on {self._withheld_count} deltas that only the site's earlier key may read")
        if self._deleted_round_count:
            unchecked.append(f"the open deltas of {self._deleted_round_count} rounds, which the pool has deleted")
        if self._redacted_count:
            unchecked.append(
                f"that the pool signed the other sites' verdicts and penalties in {self._redacted_count} redacted "
                "reports; only administrators and auditors read the signed ones"
            )
        return unchecked

    async def _check_round(self, recomputer: Recomputer, history: PoolHistory, result: RoundResult) -> ReportExtract:
        extract = await self._client.get_report_extract(result.round_number)
        record, entry = extract.record, extract.entry
        config = await recomputer.read_message(record.config, PoolConfig)
        check_record(history, result, record, extract.secret, config)
        if self._previous is not None:  # The previous round is known not to be lost.
            parent = history.revisions[record.parent_revision].message
            check_previous_update(record, parent if parent.round_number == record.round_number - 1 else None)
        submission_count = self._check_counts(result, extract)
        receipt = self._receipts.get(result.round_number)
        if receipt is not None and (entry is None or not entry.submission.matches_receipt(receipt)):
            raise IntegrityError(describe_dropped_delta(receipt))
        if entry is not None:
            await self._check_entry(result, extract, entry)
        if is_round_aborted(result):
            self._omissions.append(f"the verdicts of round {result.round_number}, which an administrator aborted")
            return extract
        await check_base_weights(recomputer, history, record, config)
        if not (config.has_open_deltas and await self._recompute_all_verdicts(recomputer, history, result, extract)):
            self._unread_count += submission_count - (entry is not None)
            if entry is not None and not is_recomputable(entry.submission):
                self._omissions.append(
                    f"the site's delta of round {result.round_number}, which the nodes failed to evaluate"
                )
            elif entry is not None:
                await self._recompute_own_verdict(recomputer, extract, entry)
        if result.skip is None:
            revision = history.revisions[result.head_revision].message
            await recompute_header(recomputer, record, extract.accepted_hashes, revision)
        return extract

    async def _recompute_all_verdicts(
        self, recomputer: Recomputer, history: PoolHistory, result: RoundResult, extract: ReportExtract
    ) -> bool:
        """Recompute a round with open deltas. Return False if the pool has deleted one of its blobs."""
        report, is_redacted = await fetch_open_report(self._client, recomputer, history, result, extract)
        start_useful_workers(len(history.results), recomputer, report)
        if not await self._recompute_unless_deleted(
            partial(recompute_open_round, recomputer, report, extract.secret), report.submissions
        ):
            self._deleted_round_count += 1
            return False
        self._redacted_count += is_redacted
        if count := sum(not is_recomputable(submission) for submission in report.submissions):
            self._omissions.append(f"{count} deltas of round {result.round_number}, which the nodes failed to evaluate")
        return True

    async def _recompute_unless_deleted(
        self, recompute: Callable[[], Awaitable[object]], submissions: Sequence[Submission]
    ) -> bool:
        """Return False if the pool has deleted a blob of ``submissions``."""
        if self._has_timed_out and await self._is_payload_absent(submissions):
            return False
        try:
            await recompute()
        except IntegrityError as error:
            if not is_blob_missing(error):
                raise
            return False
        except UnavailableError:  # While a node is down, no node replies `not_found`.
            if not await self._is_payload_absent(submissions):
                raise
            self._has_timed_out = True
            return False
        return True

    async def _is_payload_absent(self, submissions: Sequence[Submission]) -> bool:
        """Retention deletes whole rounds, so the first payload stands for all."""
        first = next(filter(is_recomputable, submissions), None)
        return first is not None and await is_absent_from_majority(self._client, first.commitment.message.payload)

    def _check_counts(self, result: RoundResult, extract: ReportExtract) -> int:
        """Return the number of saved deltas. A version 1 result does not state it, so the accepted ones count."""
        accepted_count = submission_count = len(extract.accepted_hashes)
        if list(extract.accepted_hashes) != sorted(set(extract.accepted_hashes)):
            raise IntegrityError("an accepted commitment is listed twice, or the list is not sorted")
        if result.summary is not UNSET:
            require_equal("the signed accepted count", result.summary.accepted_count, accepted_count)
            submission_count = result.summary.submission_count
        defect = find_quorum_defect(accepted_count, extract.record)
        if result.skip is None and defect is not None:
            raise IntegrityError(defect)
        # From version 5, enough deltas may come from too few organizations, which no site may know.
        is_below_quorum = result.skip is not None and result.skip.reason == Reason.BELOW_QUORUM
        if is_below_quorum and defect is None and extract.record.version < 5:
            raise IntegrityError(f"the round is reported as below its quorum, but {accepted_count} deltas are accepted")
        self._submission_count += submission_count
        self._accepted_count += accepted_count
        return submission_count

    async def _check_entry(self, result: RoundResult, extract: ReportExtract, entry: SiteEntry) -> None:
        """Check that the signed result covers ``entry``, and what the entry carries over from the previous round."""
        submission, rules = entry.submission, get_round_format(extract.record.version).records
        commitment_hash = hash_message(commitment := submission.commitment.message)
        require_equal("the entry's site", submission.participant, self._name)
        if extract.is_record_complete or rules.hides_sites:
            require_equal("the round record's hash", hash_message(extract.record), commitment.round_record_hash)
        is_listed = commitment_hash in extract.accepted_hashes
        require_equal("whether the site's commitment is among the accepted", is_listed, submission.is_accepted)
        if result.summary is not UNSET:
            proof = await self._client.get_report_proof(result.round_number, rules.proof_type)
            receipt = Receipt(result.round_number, self._name, commitment_hash)
            require_equal("the site's entry", submission, proof.verify_submission(result.summary, receipt))
            if isinstance(proof, EntryProof):
                require_equal("the site's entry", entry, proof.entry)
        if self._previous is not None and (previous := self._previous.entry) is not None:
            require_equal("the site's penalty", entry.penalty, previous.next_penalty)
            standings = {self._name: previous.standing} if previous.standing else {}
            standings = apply_late_audits(standings, [self._name] if entry.has_late_audit else [])
            charged = list_charged_submissions(extract.record, result.skip, [submission])
            expected = rules.update_standings(standings, result.round_number, charged, result.summary)
            require_equal("the site's standing", entry.standing, expected.get(self._name))

    async def _recompute_own_verdict(self, recomputer: Recomputer, extract: ReportExtract, entry: SiteEntry) -> None:
        """Like its penalty, the site's steady weight and affiliation follow from other sites, so they are given."""
        config, measured = (
            await recomputer.read_message(extract.record.config, PoolConfig),
            entry.submission.verdict.measurements,
        )
        shares = (
            assume_steady_weight(config, measured.steady_weight)
            if measured and measured.steady_weight and extract.record.shares_hash
            else UNSET
        )
        record = extract.record.with_penalties({self._name: entry.penalty} if entry.penalty else {}, shares)
        if measured and measured.affiliation:
            record = replace(record, affiliations={self._name: measured.affiliation})
        computation = await recomputer.start_round(record, extract.secret, is_for_verdicts=True)
        recompute = partial(recompute_verdicts, recomputer, computation, [entry.submission])
        try:
            self._deleted_count += not await self._recompute_unless_deleted(recompute, [entry.submission])
        except IntegrityError as error:  # After a reissue of the site's key, its name may have another owner.
            if not (entry.submission.commitment.message.has_reader_list and is_blob_missing(error, Reason.FORBIDDEN)):
                raise
            self._withheld_count += 1
