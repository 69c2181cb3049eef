"""The time budget that a configuration's rounds really have."""

from msgspec.structs import replace

from coframe.model.layout import get_parameter_count
from coframe.protocol.pool_config import PoolConfig, RoundPolicy
from coframe.protocol.round_budget import RoundBudget, fit_round_budget


def compute_round_budget(config: PoolConfig) -> RoundBudget:
    return fit_round_budget(config.rounds, get_parameter_count(config.model))


def fit_round_policy(config: PoolConfig) -> RoundPolicy:
    """Return the policy with the deadline and the extension that are in force."""
    budget = compute_round_budget(config)
    return replace(config.rounds, deadline_ms=budget.deadline_ms, extension_ms=budget.extension_ms)


def describe_shortening(config: PoolConfig) -> str | None:
    """Return a notice that names each setting that does not fit the interval, or None if all fit."""
    policy, budget = config.rounds, compute_round_budget(config)
    changes = [
        f"{name}_s = {fitted_ms / 1000:g} instead of {configured_ms / 1000:g}"
        for name in ("deadline", "extension", "challenge_timeout")
        if (fitted_ms := getattr(budget, f"{name}_ms")) != (configured_ms := getattr(policy, f"{name}_ms"))
    ]
    if not changes:
        return None
    return f"To end within interval_s = {policy.interval_ms / 1000:g}, rounds use {', '.join(changes)}."
