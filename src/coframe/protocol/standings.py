"""Suspension for failed and abandoned audits. Without it a forger gets a new challenge in every round."""

from collections.abc import Callable, Collection, Iterable, Mapping

from coframe.protocol.errors import Reason
from coframe.protocol.members import Member, Standing
from coframe.protocol.rounds import Submission

FIRST_SUSPENSION_ROUNDS = 4
MAX_SUSPENSION_DOUBLINGS = 14  # 65,536 rounds: about two years.
# A forger can check its own answer and withhold it, so each excused abandonment is a free draw. One is excused if it
# follows the last offense by more than this many rounds. The interval doubles with each abandonment, up to 8 days.
EXCUSAL_INTERVAL_ROUNDS = 96
MAX_EXCUSAL_DOUBLINGS = 3

AbandonmentRule = Callable[[Standing, int], tuple[bool, int]]
"""From a standing and the rounds since its last offense: whether an abandonment is excused, and how many count."""


def excuse_rare_abandonment(standing: Standing, elapsed_rounds: int) -> tuple[bool, int]:
    interval = EXCUSAL_INTERVAL_ROUNDS << min(max(standing.abandoned_count - 1, 0), MAX_EXCUSAL_DOUBLINGS)
    return standing == Standing() or elapsed_rounds > interval, standing.abandoned_count


def update_standings(
    standings: Mapping[str, Standing],
    round_number: int,
    submissions: Iterable[Submission],
    forgery_reasons: Collection[Reason] = (Reason.AUDIT_FAILED,),
    excuse_abandonment: AbandonmentRule = excuse_rare_abandonment,
) -> dict[str, Standing]:
    """Return the standings after the verdicts of round ``round_number``."""
    updated = dict(standings)
    for submission in submissions:
        refusal, participant = submission.verdict.refusal, submission.commitment.message.participant
        if refusal is not None and refusal.reason in (*forgery_reasons, Reason.AUDIT_TIMEOUT):
            standing, is_abandoned = standings.get(participant, Standing()), refusal.reason == Reason.AUDIT_TIMEOUT
            updated[participant] = _record_offense(standing, round_number, is_abandoned, excuse_abandonment)
    return updated


def _record_offense(
    standing: Standing, round_number: int, is_abandoned: bool, excuse_abandonment: AbandonmentRule
) -> Standing:
    is_excusable, abandoned_count = excuse_abandonment(standing, round_number - standing.last_offense_round)
    abandoned_count += is_abandoned
    if is_abandoned and is_excusable:
        return Standing(standing.suspension_count, abandoned_count, round_number, standing.suspended_until_round)
    duration = FIRST_SUSPENSION_ROUNDS << min(standing.suspension_count, MAX_SUSPENSION_DOUBLINGS)
    return Standing(standing.suspension_count + 1, abandoned_count, round_number, round_number + duration)


def is_suspended(member: Member, standing: Standing | None, round_number: int) -> bool:
    if standing is None or member.reinstated_round >= standing.last_offense_round:
        return False
    return round_number <= standing.suspended_until_round
