"""Divides a round's interval among its stages. ``docs/timing.md`` explains the one rule:

deadline + extension + audit + allowance + publication <= interval
"""

from typing import NamedTuple

from coframe.protocol.pool_config import RoundPolicy

MAX_RESERVE_MS = 30_000  # For the allowance and publication, half each, unless the model needs more.
RESERVE_DIVISOR = 5  # The reserve is at most the interval divided by this, or twice that for a large model.
# For each million weights: 12 ms to send the update at 200 Mbit/s, and 100 ms to compute, check and
# store the revision. That is about 5 times the measured CPU time, so that a third region can repeat the work.
PUBLICATION_MS_PER_MILLION_WEIGHTS = 112
MIN_AUDIT_DIVISOR = 5  # The audit is not shortened below the interval divided by this.


class RoundBudget(NamedTuple):
    """Durations in milliseconds. The properties count from the round's opening."""

    deadline_ms: int
    extension_ms: int
    challenge_timeout_ms: int  # What a site has for all its answers, however late its delta was saved.
    allowance_ms: int  # For giving back the time that the coordinator cost a site.
    publication_ms: int

    @property
    def latest_close_ms(self) -> int:
        """Uploads may use only part of the allowance, so that some remains for the audit of the last delta."""
        return self.deadline_ms + self.extension_ms + 2 * self.allowance_ms // 3

    @property
    def audit_cutoff_ms(self) -> int:
        return self.deadline_ms + self.extension_ms + self.allowance_ms + self.challenge_timeout_ms

    @property
    def total_ms(self) -> int:
        return self.audit_cutoff_ms + self.publication_ms


def estimate_publication_ms(weight_count: int) -> int:
    return weight_count * PUBLICATION_MS_PER_MILLION_WEIGHTS // 10**6


def fit_round_budget(policy: RoundPolicy, weight_count: int = 0) -> RoundBudget:
    """Fit ``policy`` to its interval: shorten the extension, then the challenge timeout, then the deadline."""
    interval_ms, deadline_ms = policy.interval_ms, policy.deadline_ms
    extension_ms, timeout_ms = policy.extension_ms, policy.challenge_timeout_ms
    model_ms = estimate_publication_ms(weight_count)
    if interval_ms == 0:
        publication_ms = max(MAX_RESERVE_MS // 2, model_ms)
        return RoundBudget(deadline_ms, extension_ms, timeout_ms, publication_ms, publication_ms)
    share_ms = interval_ms // RESERVE_DIVISOR
    reserve_ms = max(min(MAX_RESERVE_MS, share_ms), 2 * min(model_ms, share_ms))
    available_ms, min_timeout_ms = interval_ms - reserve_ms, interval_ms // MIN_AUDIT_DIVISOR
    extension_ms = min(extension_ms, max(0, available_ms - deadline_ms - timeout_ms))
    timeout_ms = min(timeout_ms, max(min_timeout_ms, available_ms - deadline_ms - extension_ms))
    after_deadline_ms = extension_ms + timeout_ms
    deadline_ms, publication_ms = min(deadline_ms, available_ms - after_deadline_ms), reserve_ms // 2
    allowance_ms = interval_ms - deadline_ms - after_deadline_ms - publication_ms
    return RoundBudget(deadline_ms, extension_ms, timeout_ms, allowance_ms, publication_ms)
