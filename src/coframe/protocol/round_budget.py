"""Divides a round's interval among its stages. ``docs/timing.md`` explains the one rule:

deadline + extension + EXCHANGE_COUNT * challenge timeout + allowance + publication <= interval
"""

from typing import NamedTuple

from msgspec.structs import replace

from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.pool_config import RoundPolicy

MAX_RESERVE_MS = 60_000  # For the allowance and publication, half each.
RESERVE_DIVISOR = 5  # The reserve is at most the interval divided by this.
MIN_SHARE_DIVISOR = 15  # Neither the extension nor the challenge timeout is shortened below this part of the interval.


class RoundBudget(NamedTuple):
    """Durations in milliseconds. The properties count from the round's opening."""

    deadline_ms: int
    extension_ms: int
    challenge_timeout_ms: int  # What a site has for each answer, however late its delta was saved.
    allowance_ms: int  # For giving back the time that the coordinator cost a site.
    publication_ms: int

    @property
    def latest_close_ms(self) -> int:
        """Uploads may use only part of the allowance, so that some remains for the audit of the last delta."""
        return self.deadline_ms + self.extension_ms + 2 * self.allowance_ms // 3

    @property
    def audit_cutoff_ms(self) -> int:
        return self.deadline_ms + self.extension_ms + self.allowance_ms + EXCHANGE_COUNT * self.challenge_timeout_ms

    @property
    def total_ms(self) -> int:
        return self.audit_cutoff_ms + self.publication_ms


def compute_round_budget(policy: RoundPolicy) -> RoundBudget:
    """Fit ``policy`` to its interval: shorten the extension, then the challenge timeout, then the deadline."""
    interval_ms, deadline_ms = policy.interval_ms, policy.deadline_ms
    extension_ms, timeout_ms = policy.extension_ms, policy.challenge_timeout_ms
    if interval_ms == 0:
        return RoundBudget(deadline_ms, extension_ms, timeout_ms, MAX_RESERVE_MS // 2, MAX_RESERVE_MS // 2)
    reserve_ms = min(MAX_RESERVE_MS, interval_ms // RESERVE_DIVISOR)
    available_ms, min_share_ms = interval_ms - reserve_ms, interval_ms // MIN_SHARE_DIVISOR
    extension_ms = min(extension_ms, max(min_share_ms, available_ms - deadline_ms - EXCHANGE_COUNT * timeout_ms))
    timeout_ms = min(timeout_ms, max(min_share_ms, (available_ms - deadline_ms - extension_ms) // EXCHANGE_COUNT))
    after_deadline_ms = extension_ms + EXCHANGE_COUNT * timeout_ms
    deadline_ms, publication_ms = min(deadline_ms, available_ms - after_deadline_ms), reserve_ms // 2
    allowance_ms = interval_ms - deadline_ms - after_deadline_ms - publication_ms
    return RoundBudget(deadline_ms, extension_ms, timeout_ms, allowance_ms, publication_ms)


def fit_round_policy(policy: RoundPolicy) -> RoundPolicy:
    """Return ``policy`` with the deadline and the extension that its rounds really have."""
    budget = compute_round_budget(policy)
    return replace(policy, deadline_ms=budget.deadline_ms, extension_ms=budget.extension_ms)


def describe_shortening(policy: RoundPolicy) -> str | None:
    """Return a notice that names each setting that does not fit the interval, or None if all fit."""
    budget = compute_round_budget(policy)
    changes = [
        f"{name}_s = {fitted_ms / 1000:g} instead of {configured_ms / 1000:g}"
        for name in ("deadline", "extension", "challenge_timeout")
        if (fitted_ms := getattr(budget, f"{name}_ms")) != (configured_ms := getattr(policy, f"{name}_ms"))
    ]
    if not changes:
        return None
    return f"To end within interval_s = {policy.interval_ms / 1000:g}, rounds use {', '.join(changes)}."
