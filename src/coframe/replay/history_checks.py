"""The checks of a replay that need no model: signatures, hash links, secrets and standings."""

from collections.abc import Iterator
from contextlib import contextmanager

from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation.shares import select_shares
from coframe.formats import get_round_format
from coframe.formats.base_weights import is_best_replaced, needs_conversion
from coframe.protocol.challenges import RoundSecret, derive_challenge_key, derive_gate_seed
from coframe.protocol.encoding import Message, hash_message
from coframe.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.members import Roster
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import (
    ZERO_DIGEST,
    Commitment,
    Revision,
    RoundRecord,
    RoundReport,
    RoundResult,
    build_pre_revert_state,
    hash_round_secret,
)
from coframe.protocol.signatures import Signed, verify_message
from coframe.protocol.standings import apply_late_audits, list_charged_submissions
from coframe.replay.pool_history import PoolHistory, is_round_aborted, is_round_lost


@contextmanager
def locate_errors(location: str) -> Iterator[None]:
    """Raise each failed check as an ``IntegrityError`` that starts with ``location``."""
    try:
        yield
    except UnavailableError:
        raise
    except (IntegrityError, RefusalError) as error:
        raise IntegrityError(f"{location}: {error}") from error


def is_blob_missing(error: BaseException | None, reason: Reason = Reason.NOT_FOUND) -> bool:
    """Return whether ``error`` comes from a blob that the pool does not have, or refuses for another ``reason``."""
    if isinstance(error, RefusalError):
        return error.reason == reason
    return error is not None and is_blob_missing(error.__cause__, reason)


def require_equal(subject: str, actual: object, expected: object) -> None:
    """Raise ``IntegrityError`` unless the values are equal. For two messages it names the first differing field."""
    if actual == expected:
        return
    if isinstance(actual, Message) and type(actual) is type(expected):
        for name in actual.__struct_fields__:
            require_equal(f"{subject}: {name}", getattr(actual, name), getattr(expected, name))
    raise IntegrityError(f"{subject} is {actual}, expected {expected}")


def check_chain(history: PoolHistory) -> None:
    """Check the pool's signatures, the parent links, and that each published revision has exactly one round."""
    if not history.revisions:
        raise IntegrityError("the history has no genesis revision")
    with locate_errors("the pool's keys"):
        trust_root = history.build_trust_root()
    parent_hash = ZERO_DIGEST
    for number, signed_revision in enumerate(history.revisions):
        with locate_errors(f"revision {number}"):
            revision = trust_root.verify_message(signed_revision)
            require_equal("the number", revision.number, number)
            require_equal("the parent hash", revision.parent_hash, parent_hash)
        parent_hash = hash_message(revision)

    first_round = history.first_round
    head = sum(revision.message.round_number < first_round for revision in history.revisions[1:])
    for round_number, signed_result in enumerate(history.results, first_round):
        with locate_errors(f"round {round_number}"):
            result = trust_root.verify_message(signed_result)
            require_equal("the result's round number", result.round_number, round_number)
            if result.skip is None or (is_round_lost(result) and result.head_revision > head):
                head += 1
                require_equal(f"the round of revision {head}", _get_revision(history, head).round_number, round_number)
            require_equal("the head revision", result.head_revision, head)
            require_equal("the head hash", result.head_hash, hash_message(_get_revision(history, head)))
    require_equal("the newest revision in the history", len(history.revisions) - 1, head)


def check_record(
    history: PoolHistory, result: RoundResult, record: RoundRecord, secret: RoundSecret, config: PoolConfig
) -> None:
    """Check that ``record`` agrees with its signed result, with the chain and with its configuration."""
    parent = _get_revision(history, result.head_revision - (result.skip is None))
    require_equal("the pool", record.pool, history.pool)
    require_equal("the report's round number", record.round_number, result.round_number)
    require_equal("the parent revision", record.parent_revision, parent.number)
    require_equal("the parent hash", record.parent_hash, hash_message(parent))
    for name, number, weights in (
        ("base", record.base_revision, record.base_weights),
        ("best", record.best_revision, record.best_weights),
    ):
        if number > parent.number:
            raise IntegrityError(f"the {name} revision is {number}, expected at most the parent, {parent.number}")
        if not needs_conversion(revision := _get_revision(history, number), config):  # The caller checks a conversion.
            require_equal(f"the {name} weights blob", weights, revision.weights)
    best = _get_revision(history, record.best_revision)
    if is_best_replaced(_get_revision(history, record.base_revision), best, config):
        require_equal("the best revision after a conversion", record.best_revision, record.base_revision)
    if record.best_revision == record.base_revision:
        require_equal("the best weights blob", record.best_weights, record.base_weights)
    if config.rounds.quorum_percent is UNSET or record.quorum < config.rounds.quorum:  # Else it needs the roster.
        require_equal("the quorum", record.quorum, config.rounds.quorum)
    require_equal("the record's version", record.version, config.version)
    if isinstance(secret, str):
        require_equal("the hash of the round secret", hash_round_secret(secret), record.secret_hash)
        require_equal("the challenge key", record.challenge_key, derive_challenge_key(record.version, secret))
    else:
        require_equal("the challenge key", record.challenge_key, secret.challenge_key)
        derive_gate_seed(record, secret)
    _check_revert(record, parent, best)


def _check_revert(record: RoundRecord, parent: Revision, best: Revision) -> None:
    """Check the base and the ages against ``is_revert``, which needs no earlier report."""
    rules, history = get_round_format(record.version).records, record.get_history()
    if record.is_revert and rules.records_reverts:
        require_equal("the best revision in an administrator's revert", best.number, record.base_revision)
        if parent.round_number == record.round_number - 1:  # After a skipped round, the revert may be a continued one.
            initial = GateHistory(history.penalties)
            require_equal("the history of the gates in an administrator's revert", history, initial)
        require_equal("the previous update in an administrator's revert", record.previous_update, UNSET)
    before_revert = record.before_revert if record.is_revert else UNSET
    require_equal("the round record", record, rules.record_revert(record, parent, best, before_revert))
    if rules.records_reverts and not record.is_revert:
        expected_base = best.number if history.reverts_to_best else parent.number
        require_equal("the base revision without an administrator's revert", record.base_revision, expected_base)


def may_serve_revert(record: RoundRecord) -> bool:
    """Before format version 4, a record does not say so, and any round whose base is its best revision may."""
    if get_round_format(record.version).records.records_reverts:
        return bool(record.is_revert)
    return record.best_revision == record.base_revision


def check_previous_update(record: RoundRecord, published: Revision | None) -> None:
    """``published`` is the revision of the previous round, if any. An administrator's revert drops the momentum."""
    if record.previous_update is not UNSET or not may_serve_revert(record):
        expected = get_round_format(record.version).combining.select_previous_update(published, record)
        require_equal("the previous update", record.previous_update, expected)


def check_report(history: PoolHistory, result: RoundResult, report: RoundReport, config: PoolConfig) -> None:
    check_record(history, result, report.record, report.secret, config)
    require_equal("the report's skip", report.skip, result.skip)
    published = None if result.skip else _get_revision(history, result.head_revision)
    require_equal("the report's revision", report.revision, published)
    participants = [submission.commitment.message.participant for submission in report.submissions]
    if participants != sorted(set(participants)):
        raise IntegrityError("the report lists a site twice, or its sites are not sorted")
    require_equal("the report's version", report.version, config.version)
    if is_round_aborted(report):  # Otherwise the review is recomputed.
        expected = report.get_private_record().get_history()
        require_equal("the history of the gates after an abort", report.get_reviewed_history(), expected)
        require_equal("the best revision after an abort", report.best_revision, report.record.get_best_after_skip())
    rules, head = get_round_format(config.version).records, _get_revision(history, result.head_revision)
    require_equal("the round record", report.record, rules.redact_record(report.record))
    require_equal("the hash of the shares", report.record.shares_hash, report.shares and hash_message(report.shares))
    require_equal("the result", result, rules.build_result(report, result.report, head))


def check_succession(
    history: PoolHistory, report: RoundReport, previous: RoundReport | None, config: PoolConfig, roster: Roster
) -> None:
    """Check what a round carries over. ``previous`` is None for the first round of the history."""
    record = report.record
    if previous is None and record.round_number > 1:
        return
    # A revert, whose target may be the parent, also resets the best revision to that target.
    if record.base_revision != record.parent_revision:
        require_equal("the best revision after a revert", record.best_revision, record.base_revision)
    if not may_serve_revert(record):
        best = _get_revision(history, previous.best_revision if previous else 0)
        is_replaced = is_best_replaced(_get_revision(history, record.base_revision), best, config)
        if not (is_replaced and record.best_revision == record.base_revision):
            require_equal("the best revision", record.best_revision, best.number)
    _check_gate_history(report.get_private_record(), previous, config, roster)
    check_previous_update(record, previous.revision if previous else None)
    standings = get_round_format(record.version).records.update_standings(
        apply_late_audits(previous.standings if previous else {}, report.late_audits or ()),
        record.round_number,
        list_charged_submissions(record, report.skip, report.submissions),
    )
    for name in sorted(standings.keys() | report.standings.keys()):
        require_equal(f"the standing of site {name!r}", report.standings.get(name), standings.get(name))


def _check_gate_history(record: RoundRecord, previous: RoundReport | None, config: PoolConfig, roster: Roster) -> None:
    actual, expected = record.get_history(), previous.get_next_history() if previous else GateHistory()
    rules = get_round_format(record.version).combining
    expected = replace(expected, shares=rules.select_roster_shares(select_shares(config, expected), roster))
    if record.is_revert:
        require_equal("the state before the revert", record.before_revert, build_pre_revert_state(previous))
        if previous is not None:
            expected = previous.get_revert_history(record.base_revision, bool(previous.record.is_revert))
        require_equal("the history of the gates in an administrator's revert", actual, expected)
        return
    if may_serve_revert(record) and actual == GateHistory(expected.penalties):
        return  # An administrator's revert keeps only the penalties.
    require_equal("the history of the gates", actual, expected)
    if previous is not None and actual.reverts_to_best:
        require_equal("the base revision after a regression", record.base_revision, previous.best_revision)


def check_commitments(report: RoundReport, roster: Roster) -> None:
    for submission in report.submissions:
        with locate_errors(f"site {submission.participant!r}"):
            _check_commitment(submission.commitment, report.record, roster)


def _check_commitment(signed: Signed[Commitment], record: RoundRecord, roster: Roster) -> None:
    public_key = roster.public_keys.get(signed.message.participant)
    if public_key is None:
        raise IntegrityError("the site is not on the round's roster")
    commitment = verify_message(signed, public_key)
    require_equal("the commitment's round", commitment.round_number, record.round_number)
    require_equal("the commitment's parent revision", commitment.parent_revision, record.parent_revision)
    require_equal("the commitment's round record hash", commitment.round_record_hash, hash_message(record))


def _get_revision(history: PoolHistory, number: int) -> Revision:
    if number >= len(history.revisions):
        raise IntegrityError(f"revision {number} is missing: the history ends at {len(history.revisions) - 1}")
    return history.revisions[number].message
