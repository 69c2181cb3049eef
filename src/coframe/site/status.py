"""The data behind ``coframe site status``. It comes from the site's directory alone."""

import shutil
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import asdict

from coframe.client.credentials import load_credentials
from coframe.protocol.api import DeltaReader
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import CoframeError, Reason
from coframe.protocol.gate_config import Measurements
from coframe.protocol.rounds import Receipt
from coframe.protocol.signatures import Signed
from coframe.protocol.site_errors import SiteError, assess_scores
from coframe.site.abandonment import describe_abandonment
from coframe.site.advice import DISK_FULL_ADVICE, get_advice, summarize_entry
from coframe.site.capacity_monitor import is_pool_full
from coframe.site.declaration import describe_unapplied_changes, read_settings_versions
from coframe.site.evaluation_files import LeftOutReport, ScoreHistory, load_record
from coframe.site.evidence import load_evidence
from coframe.site.log_usage import load_log_usage
from coframe.site.notices import load_notices
from coframe.site.readers import describe_reader_changes, load_reader_history
from coframe.site.state import (
    HistoryEntry,
    PendingSubmission,
    SiteState,
    is_directory_locked,
    read_history,
    read_state,
)

MIN_FREE_BYTES = 16 << 20


@dataclass(frozen=True)
class RoundSummary:
    round: int
    result: str
    message: str
    advice: str
    warning: str | None
    receipt: Signed[Receipt] | None
    measurements: Measurements | None = None
    revision: int | None = None
    ended_at_ms: int | None = None


@dataclass(frozen=True)
class LogSummary:
    """The fields of ``LogUsage``, as the daemon last stored them."""

    transition_count: int
    used_count: int
    is_estimate: bool
    is_listed: bool
    buffered_count: int
    required_count: int
    refill_problem: str | None


@dataclass(frozen=True)
class PoolView:
    """What the pool's signed records have shown this site. None of it is about another site."""

    round: int  # The newest that the site has seen.
    quorum: int
    ended_count: int  # Of the rounds in ``SiteStatus.rounds``.
    skipped_count: int
    skip_reason: str | None  # Of the latest skipped one.


@dataclass(frozen=True)
class SiteStatus:
    name: str
    pool: str
    is_running: bool
    head_revision: int | None
    head_hash: str | None
    rounds: list[RoundSummary]
    evidence: dict[str, str]  # The description of each proof, by path.
    notices: list[str]  # What keeps the site from taking part now, each with its remedy.
    model_error: SiteError | None  # Of the newest revision that the daemon has scored.
    lacks_held_out_episodes: bool
    discontinuities: list[str]  # What each one abandoned.
    left_out: tuple[str, ...]  # What the latest scan of the logs left out, and what would add it.
    readers: tuple[DeltaReader, ...] | None  # As the daemon last saw them. None before it has run.
    reader_changes: list[str]  # Oldest first.
    logs: LogSummary | None  # None before the daemon has read the logs.
    pool_view: PoolView | None  # None before the site has seen a round.


def read_status(directory: Path, round_count: int) -> SiteStatus:
    credentials, state = load_credentials(directory), read_state(directory)
    entries = read_history(directory).entries
    rounds = [_summarize_ended_round(entry) for entry in entries]
    ended_rounds = {entry.round_number for entry in entries if not entry.is_abandoned}
    if state.pending is not None and state.pending.record.message.round_number not in ended_rounds:
        rounds.append(_summarize_pending_round(state.pending))
    head = None if state.head is None else state.head.message
    history = load_record(directory, ScoreHistory)
    readers = load_reader_history(directory)
    return SiteStatus(
        credentials.name,
        credentials.identity.pool_id,
        is_directory_locked(directory),
        None if head is None else head.number,
        None if head is None else hash_message(head),
        rounds[-round_count:],
        {str(path): evidence.description for path, evidence in load_evidence(directory).items()},
        _list_notices(directory, state),
        assess_scores(credentials.name, history.scores) if history and history.scores else None,
        history is not None and not history.scores,
        [describe_abandonment(applied) for applied in state.discontinuities or ()],
        (load_record(directory, LeftOutReport) or LeftOutReport(())).lines,
        readers.readers if readers else None,
        describe_reader_changes(readers) if readers else [],
        _summarize_logs(directory),
        _summarize_pool(state, entries[-round_count:]),
    )


def _summarize_logs(directory: Path) -> LogSummary | None:
    if (usage := load_log_usage(directory)) is None:
        return None
    fields = {key: value for key, value in asdict(usage).items() if key != "smallest_hashes"}
    return LogSummary(used_count=usage.estimate_used_count(), **fields)


def _summarize_pool(state: SiteState, entries: Sequence[HistoryEntry]) -> PoolView | None:
    if state.record is None:
        return None
    record, reasons = state.record.message, [str(entry.skip.reason) for entry in entries if entry.skip is not None]
    return PoolView(record.round_number, record.quorum, len(entries), len(reasons), reasons[-1] if reasons else None)


def _list_notices(directory: Path, state: SiteState) -> list[str]:
    notices = load_notices(directory)
    try:
        notices += filter(None, [describe_unapplied_changes(directory, read_settings_versions(directory))])
    except CoframeError as error:
        notices.append(f"The site cannot start: {error}")
    # A full disk also keeps the site from recording the failure in its history.
    free_bytes = shutil.disk_usage(directory).free
    if free_bytes < max(MIN_FREE_BYTES, state.head.message.weights.size if state.head else 0):
        notices.append(f"The disk of {directory} is full: {free_bytes:,} bytes are free. {DISK_FULL_ADVICE}")
    if is_pool_full(directory):
        notices.append(f"No round opens. {get_advice(Reason.STORAGE_FULL)}")
    return notices


def _summarize_ended_round(entry: HistoryEntry) -> RoundSummary:
    code, message, advice = summarize_entry(entry)
    return RoundSummary(
        entry.round_number,
        str(code),
        message,
        advice or ("" if entry.warning is None else get_advice(entry.warning.reason)),
        None if entry.warning is None else entry.warning.message,
        entry.receipt,
        None if entry.verdict is None else entry.verdict.measurements,
        None if entry.is_abandoned else entry.revision,
        entry.ended_at_ms,
    )


def _summarize_pending_round(pending: PendingSubmission) -> RoundSummary:
    message = "the upload is not complete" if pending.receipt is None else "the delta is saved; the round has not ended"
    warning = None if pending.warning is None else pending.warning.message
    return RoundSummary(pending.record.message.round_number, "pending", message, "", warning, pending.receipt)
