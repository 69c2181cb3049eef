"""When the current round is expected to close and the next one to open, for the pool's status."""

from coframe.node.rounds.active_round import ActiveRound
from coframe.node.rounds.progress import RoundTimes
from coframe.node.state.ledger import RoundState
from coframe.storage.clock import get_unix_time_ms


def estimate_round_times(state: RoundState, active: ActiveRound | None, opening_delay_s: float | None) -> RoundTimes:
    closing_s = latest_closing_s = None
    if state.phase == "open" and active is not None and active.record == state.record:
        now = active.clock.get_time()
        closing_s = active.timer.get_closing_time(now) - now
        latest_closing_s = active.timer.budget.latest_close_ms / 1000 - now
    if opening_delay_s is not None and closing_s is not None:
        opening_delay_s = max(opening_delay_s, closing_s)
    opening_delay_s = opening_delay_s or None  # An opening that is due already may be blocked.
    closes_at_ms, closes_by_ms, next_opening_at_ms = map(_convert_delay, (closing_s, latest_closing_s, opening_delay_s))
    return RoundTimes(state.round_number, closes_at_ms, closes_by_ms, next_opening_at_ms)


def _convert_delay(delay_s: float | None) -> int | None:
    return None if delay_s is None else get_unix_time_ms() + round(1000 * delay_s)
