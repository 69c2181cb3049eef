"""Divides a round's interval among its stages. ``docs/timing.md`` explains the one rule:

deadline + extension + audit + allowance + publication <= interval
"""

from typing import NamedTuple

from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.pool_config import RoundPolicy

MAX_RESERVE_MS = 30_000  # For the allowance and publication, half each.
VERSION_2_MAX_RESERVE_MS = 60_000
RESERVE_DIVISOR = 5  # The reserve is at most the interval divided by this.
MIN_AUDIT_DIVISOR = 5  # The audit is not shortened below the interval divided by this.


class RoundBudget(NamedTuple):
    """Durations in milliseconds. The properties count from the round's opening."""

    deadline_ms: int
    extension_ms: int
    challenge_timeout_ms: int  # What a site has for its answers, however late its delta was saved.
    is_timeout_shared: bool  # Otherwise each answer has a whole challenge timeout.
    allowance_ms: int  # For giving back the time that the coordinator cost a site.
    publication_ms: int

    @property
    def timeout_count(self) -> int:
        return 1 if self.is_timeout_shared else EXCHANGE_COUNT

    @property
    def latest_close_ms(self) -> int:
        """Uploads may use only part of the allowance, so that some remains for the audit of the last delta."""
        return self.deadline_ms + self.extension_ms + 2 * self.allowance_ms // 3

    @property
    def audit_cutoff_ms(self) -> int:
        return self.deadline_ms + self.extension_ms + self.allowance_ms + self.timeout_count * self.challenge_timeout_ms

    @property
    def total_ms(self) -> int:
        return self.audit_cutoff_ms + self.publication_ms


def compute_version_3_budget(policy: RoundPolicy) -> RoundBudget:
    """The answers share one timeout, and the extension gets only what the other parts leave."""
    return _fit_budget(policy, True, MAX_RESERVE_MS, min_extension_ms=0)


def compute_version_2_budget(policy: RoundPolicy) -> RoundBudget:
    min_extension_ms = policy.interval_ms // (MIN_AUDIT_DIVISOR * EXCHANGE_COUNT)
    return _fit_budget(policy, False, VERSION_2_MAX_RESERVE_MS, min_extension_ms)


def _fit_budget(policy: RoundPolicy, is_shared: bool, max_reserve_ms: int, min_extension_ms: int) -> RoundBudget:
    """Fit ``policy`` to its interval: shorten the extension, then the challenge timeout, then the deadline."""
    interval_ms, deadline_ms = policy.interval_ms, policy.deadline_ms
    extension_ms, timeout_ms = policy.extension_ms, policy.challenge_timeout_ms
    if interval_ms == 0:
        return RoundBudget(deadline_ms, extension_ms, timeout_ms, is_shared, max_reserve_ms // 2, max_reserve_ms // 2)
    reserve_ms, timeout_count = min(max_reserve_ms, interval_ms // RESERVE_DIVISOR), 1 if is_shared else EXCHANGE_COUNT
    available_ms, min_timeout_ms = interval_ms - reserve_ms, interval_ms // (MIN_AUDIT_DIVISOR * timeout_count)
    extension_ms = min(extension_ms, max(min_extension_ms, available_ms - deadline_ms - timeout_count * timeout_ms))
    timeout_ms = min(timeout_ms, max(min_timeout_ms, (available_ms - deadline_ms - extension_ms) // timeout_count))
    after_deadline_ms = extension_ms + timeout_count * timeout_ms
    deadline_ms, publication_ms = min(deadline_ms, available_ms - after_deadline_ms), reserve_ms // 2
    allowance_ms = interval_ms - deadline_ms - after_deadline_ms - publication_ms
    return RoundBudget(deadline_ms, extension_ms, timeout_ms, is_shared, allowance_ms, publication_ms)
