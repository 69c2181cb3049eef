"""A site's replay. It reads no other site's delta, unless a round has open deltas."""

from pathlib import Path

from msgspec.structs import replace

from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Receipt, RoundReport, Submission
from coframe.replay.history_checks import is_blob_missing, require_equal
from coframe.replay.pool_history import PoolHistory, ProgressCallback, is_round_aborted
from coframe.replay.recomputation import Recomputer
from coframe.replay.round_replay import recompute_header, recompute_verdicts
from coframe.replay.verification import ReplaySummary, recompute_all_deltas, replay_live_history
from coframe.site.reports import describe_dropped_delta, find_submission
from coframe.site.state import read_history, read_state
from coframe.site.transport import PoolClient


class SiteReplay:
    """Checks a history against the receipts and the head in a site's directory. Create it before fetching that."""

    def __init__(self, client: PoolClient, directory: Path) -> None:
        self._client = client
        state = read_state(directory)
        self._head = state.head.message if state.head else None
        receipts = [entry.receipt for entry in (*read_history(directory).entries, state.pending) if entry]
        self._receipts: dict[int, Receipt] = {item.message.round_number: item.message for item in receipts if item}
        self._round_count = self._unread_count = self._deleted_count = 0

    async def replay_history(
        self, recomputer: Recomputer, history: PoolHistory, is_complete: bool, on_progress: ProgressCallback | None
    ) -> ReplaySummary:
        """``is_complete`` says that the pool presented ``history`` as reaching its newest round."""
        self._round_count = len(history.results)
        summary = await replay_live_history(self._client, recomputer, history, on_progress, self._check_round)
        if (head := self._head) is not None and (is_complete or head.round_number <= summary.last_round):
            actual_hash = summary.revision_hashes[head.number] if head.number <= summary.head_revision else "missing"
            require_equal(f"revision {head.number}, which the site holds,", actual_hash, hash_message(head))
        unchecked = list(summary.unchecked)
        if self._unread_count:
            unchecked.append(
                f"the verdicts on {self._unread_count} deltas of other sites, the similarity between deltas, and that "
                "each update is their weighted sum; only administrators and auditors read those deltas"
            )
        if self._deleted_count:
            unchecked.append(f"the verdicts on {self._deleted_count} of the site's deltas, which the pool has deleted")
        return replace(summary, unchecked=tuple(unchecked))

    async def _check_round(self, recomputer: Recomputer, report: RoundReport) -> None:
        receipt = self._receipts.get(report.record.round_number)
        if receipt is not None and find_submission(report, receipt) is None:
            raise IntegrityError(describe_dropped_delta(receipt))
        config = await recomputer.read_message(report.record.config, PoolConfig)
        if config.has_open_deltas:
            await recompute_all_deltas(self._round_count, recomputer, report)
        elif not is_round_aborted(report):
            for submission in report.submissions:
                if submission.participant == self._client.credentials.name:
                    await self._recompute_own_verdict(recomputer, report, submission)
                else:
                    self._unread_count += 1
            await recompute_header(recomputer, report)

    async def _recompute_own_verdict(self, recomputer: Recomputer, report: RoundReport, submission: Submission) -> None:
        computation = await recomputer.start_round(report)
        try:
            await recompute_verdicts(recomputer, computation, [submission])
        except IntegrityError as error:
            if not is_blob_missing(error):
                raise
            self._deleted_count += 1
