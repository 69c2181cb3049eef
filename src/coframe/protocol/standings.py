"""Suspension for failed and abandoned audits. Without it a forger gets a new challenge in every round."""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence

from msgspec import UNSET, UnsetType
from msgspec.structs import astuple, replace

from coframe.protocol.errors import IntegrityError, Reason
from coframe.protocol.members import Member, Standing
from coframe.protocol.rounds import Refusal, ReportSummary, RoundRecord, Submission, select_accepted

FIRST_SUSPENSION_ROUNDS = 4
MAX_SUSPENSION_DOUBLINGS = 14  # 65,536 rounds: about two years.
# A forger can check its own answer and withhold it, so each excused abandonment is a free draw. One is excused if it
# follows the last offense by more than this many rounds. The interval doubles with each abandonment, up to 8 days.
EXCUSAL_INTERVAL_ROUNDS = 96
MAX_EXCUSAL_DOUBLINGS = 3
# A site can also cause the delay that ends its audit in ``round_timeout``. Versions 4 and 5 excuse this many of those,
# and one more for each EXCUSAL_INTERVAL_ROUNDS. Version 6 has late audits instead.
ROUND_TIMEOUT_ALLOWANCE = 16
VERSION_3_FORGERY_REASONS = (Reason.AUDIT_FAILED, Reason.PROBE_MISMATCH)
TIMEOUT_REASONS = (Reason.AUDIT_TIMEOUT, Reason.ROUND_TIMEOUT)

AbandonmentRule = Callable[[Standing, int], tuple[bool, int]]
"""From a standing and the rounds since its last offense: whether an abandonment is excused, and how many count."""


def list_charged_submissions(
    record: RoundRecord, skip: Refusal | None, submissions: Sequence[Submission]
) -> Sequence[Submission]:
    """One node writes the report of an aborted round, so with several regions its verdicts change no standing."""
    is_aborted = skip is not None and skip.reason is Reason.ROUND_ABORTED
    return () if is_aborted and record.anchor_hash is not UNSET else submissions


def excuse_rare_abandonment(standing: Standing, elapsed_rounds: int) -> tuple[bool, int]:
    interval = EXCUSAL_INTERVAL_ROUNDS << min(max(standing.abandoned_count - 1, 0), MAX_EXCUSAL_DOUBLINGS)
    is_first_offense = replace(standing, timeouts_expire_round=UNSET) == Standing()
    return is_first_offense or elapsed_rounds > interval, standing.abandoned_count


def update_standings(
    standings: Mapping[str, Standing],
    round_number: int,
    submissions: Sequence[Submission],
    summary: ReportSummary | UnsetType = UNSET,
    *,
    forgery_reasons: Collection[Reason] = (Reason.AUDIT_FAILED,),
    excuse_abandonment: AbandonmentRule = excuse_rare_abandonment,
) -> dict[str, Standing]:
    """Return the standings after the verdicts of round ``round_number``. They do not depend on ``summary``."""
    updated = dict(standings)
    for submission in submissions:
        refusal, participant = submission.verdict.refusal, submission.commitment.message.participant
        if refusal and refusal.reason in (*forgery_reasons, Reason.AUDIT_TIMEOUT) and not submission.is_unconfirmed:
            standing, is_abandoned = standings.get(participant, Standing()), refusal.reason == Reason.AUDIT_TIMEOUT
            updated[participant] = _record_offense(standing, round_number, is_abandoned, excuse_abandonment)
    return updated


def update_standings_with_timeouts(
    standings: Mapping[str, Standing],
    round_number: int,
    submissions: Sequence[Submission],
    summary: ReportSummary | UnsetType = UNSET,
) -> dict[str, Standing]:
    """Also charge each ``round_timeout`` to its site's allowance, if the round accepted at least half of its deltas."""
    updated = update_standings(standings, round_number, submissions, forgery_reasons=VERSION_3_FORGERY_REASONS)
    if summary is UNSET:
        accepted_count, saved_count = len(select_accepted(submissions)), len(submissions)
    else:
        accepted_count, saved_count = summary.accepted_count, summary.submission_count
    if 2 * accepted_count < saved_count:  # Nothing shows that the nodes could complete the audits.
        return updated
    for submission in submissions:
        refusal = submission.verdict.refusal
        if refusal is not None and refusal.reason == Reason.ROUND_TIMEOUT and not submission.is_unconfirmed:
            standing = standings.get(submission.participant, Standing())
            updated[submission.participant] = _record_round_timeout(standing, round_number)
    return updated


def update_standings_with_late_audits(
    standings: Mapping[str, Standing],
    round_number: int,
    submissions: Sequence[Submission],
    summary: ReportSummary | UnsetType = UNSET,
) -> dict[str, Standing]:
    """A timeout leaves its audit owed. ``audit_timeout`` is charged at once, and ``round_timeout`` with the site's next
    delta, unless a late audit has passed before. Then the site has shown that it withheld no failing answer.
    """
    updated = dict(standings)
    for submission in submissions:
        name, reason = submission.participant, submission.verdict.refusal and submission.verdict.refusal.reason
        owing = standings.get(name, Standing())
        standing = replace(owing, timeout_round=UNSET, previous=UNSET)
        if owing.timeout_round and owing.previous is UNSET:
            standing = _record_offense(standing, round_number, True, excuse_rare_abandonment)
        if reason in VERSION_3_FORGERY_REASONS and not submission.is_unconfirmed:
            standing = _record_offense(standing, round_number, False, excuse_rare_abandonment)
        elif reason is Reason.AUDIT_TIMEOUT and not submission.is_unconfirmed:
            charged = _record_offense(standing, round_number, True, excuse_rare_abandonment)
            standing = replace(charged, timeout_round=round_number, previous=astuple(standing)[:4])
        elif reason is Reason.ROUND_TIMEOUT and not submission.is_unconfirmed:
            standing = replace(standing, timeout_round=round_number)
        if standing != owing:
            updated[name] = standing
    return updated


def apply_late_audits(standings: Mapping[str, Standing], names: Iterable[str]) -> dict[str, Standing]:
    """Return ``standings`` without the owed audit, and its charge, of each site in ``names``."""
    updated = dict(standings)
    for name in names:
        if (owing := updated.pop(name, Standing())).timeout_round is UNSET:
            raise IntegrityError(f"site {name!r} has a late audit, but its standing has no timeout_round")
        if any(fields := owing.previous or astuple(owing)[:4]):
            updated[name] = Standing(*fields)
    return updated


def _record_round_timeout(standing: Standing, round_number: int) -> Standing:
    """A token bucket, which only time refills. If it is empty, the verdict counts as ``audit_timeout`` does."""
    expire_round = max(standing.timeouts_expire_round or 0, round_number) + EXCUSAL_INTERVAL_ROUNDS
    if expire_round - round_number <= ROUND_TIMEOUT_ALLOWANCE * EXCUSAL_INTERVAL_ROUNDS:
        return replace(standing, timeouts_expire_round=expire_round)
    return _record_offense(standing, round_number, True, excuse_rare_abandonment)


def _record_offense(
    standing: Standing, round_number: int, is_abandoned: bool, excuse_abandonment: AbandonmentRule
) -> Standing:
    is_excusable, abandoned_count = excuse_abandonment(standing, round_number - standing.last_offense_round)
    standing = replace(standing, abandoned_count=abandoned_count + is_abandoned, last_offense_round=round_number)
    if is_abandoned and is_excusable:
        return standing
    duration = FIRST_SUSPENSION_ROUNDS << min(standing.suspension_count, MAX_SUSPENSION_DOUBLINGS)
    return replace(
        standing, suspension_count=standing.suspension_count + 1, suspended_until_round=round_number + duration
    )


def is_suspended(member: Member, standing: Standing | None, round_number: int) -> bool:
    if standing is None or member.reinstated_round >= standing.last_offense_round:
        return False
    return round_number <= standing.suspended_until_round


def select_roster_sites(
    members: Iterable[Member], standings: Mapping[str, Standing], round_number: int
) -> list[Member]:
    return [
        member
        for member in members
        if member.is_active_site and not is_suspended(member, standings.get(member.name), round_number)
    ]
