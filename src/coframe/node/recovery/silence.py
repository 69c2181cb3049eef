"""The time rule that keeps disks from before a discontinuity from resuming the abandoned chain.

Such disks and the abandoned sites know of no later entry. So a discontinuity waits until the ``contact_ms`` of all
earlier disks has expired, and disks with an expired one wait for the administrators, whose log has the discontinuity.
Both only refuse, so a wrong clock makes nothing unsafe that is safe without it. See journal/silence-period.md.
"""

from msgspec import UNSET

from coframe.node.recovery.log_state import LogState
from coframe.node.recovery.replies import REWRITE_INTERVAL_S
from coframe.node.state.ledger import RoundState
from coframe.protocol.errors import Reason, RefusalError
from coframe.storage.clock import format_time, get_unix_time_ms

CONTACT_LIFETIME_MS = 3_600_000
MAX_CLOCK_OFFSET_MS = 300_000  # Between the nodes that accept a discontinuity and those that start from earlier disks.
CONTACT_INTERVAL_MS = 240_000  # Below ``REWRITE_INTERVAL_S``, so that each poll of a sole site renews ``contact_ms``.
MAX_POLL_AGE_MS = 2000 * REWRITE_INTERVAL_S


def is_contact_expired(contact_ms: int) -> bool:
    return abs(get_unix_time_ms() - contact_ms) > CONTACT_LIFETIME_MS


def get_contact_ms(state: LogState, round_state: RoundState) -> int:
    """Release 0.5.0 and a restore store no contact. The newest opening precedes their start, and so is as safe."""
    return round_state.opened_at_ms if state.contact_ms is UNSET else state.contact_ms


def may_predate_discontinuity(state: LogState, round_state: RoundState) -> bool:
    """Return whether the record of ``round_state`` may be of an abandoned chain."""
    is_unconfirmed = not state.is_serving and round_state.record is not None
    return is_unconfirmed and (bool(state.restoring_key) or is_contact_expired(get_contact_ms(state, round_state)))


def require_silence(state: LogState) -> None:
    """Raise ``RefusalError`` while other disks of these nodes could resume without an administrator.

    Disks that are newer than those of ``state`` can have had contact until the nodes last started.
    """
    times = [time_ms for time_ms in (state.contact_ms, state.restarted_at_ms) if time_ms is not UNSET]
    if times and get_unix_time_ms() < (allowed_at_ms := max(times) + CONTACT_LIFETIME_MS + MAX_CLOCK_OFFSET_MS):
        raise RefusalError(
            Reason.CONFLICT,
            f"the sites can be abandoned only from {format_time(allowed_at_ms / 1000)} on: until then, other disks or "
            "snapshots of the nodes could resume with those sites and fork the chain. Repeat the command then. If no "
            "such disk will start before that time, or this is a trial restore, add --no-other-disks",
        )
