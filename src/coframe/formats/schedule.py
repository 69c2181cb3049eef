"""The time that a site needs for a round, from the model, its cores and its link. See journal/large-budgets.md."""

import math
from typing import NamedTuple

from msgspec.structs import replace

from coframe.formats import get_round_format
from coframe.formats.budget import compute_round_budget, fit_round_policy
from coframe.model.layout import get_parameter_count
from coframe.protocol.config_files import ConfigError
from coframe.protocol.pool_config import PoolConfig, RoundPolicy
from coframe.protocol.round_budget import MAX_RESERVE_MS, estimate_publication_ms

# Weights times steps, for each second of a fast core.
_TRAINING_RATE = 250e6  # With the commitment.
_ANSWERING_RATE = 1e9  # All three answers from the trace on disk, as after a restart.
_SAFETY_FACTOR = 4  # Of a default or a suggested duration, for slower cores and disks.
_PUBLICATION_DIVISOR = 4  # From the budget's estimate to the time of one region without a repetition.


class SiteResources(NamedTuple):
    """Those of the slowest site that a schedule must serve."""

    core_count: int = 8
    mbit_s: float = 100


class _Stage(NamedTuple):
    computation_s: float
    transfer_s: float

    @property
    def minimum_s(self) -> float:
        return self.computation_s + self.transfer_s

    @property
    def safe_ms(self) -> int:
        return 10_000 * math.ceil((_SAFETY_FACTOR * self.computation_s + self.transfer_s) / 10)


def estimate_payload_size(config: PoolConfig) -> int:
    """An honest compact payload takes about a third of its limit."""
    return get_round_format(config.version).get_payload_size(config) // (3 if config.recipe.has_compact_delta else 1)


def estimate_answers_size(config: PoolConfig) -> int:
    """An honest last answer takes about a third of its limit."""
    *fixed_sizes, last_limit = get_round_format(config.version).get_answer_size_limits(config)
    return sum(fixed_sizes) + last_limit // 3


def _estimate_stages(config: PoolConfig, site: SiteResources) -> tuple[_Stage, _Stage]:
    """Return the stage before the deadline, which begins with the previous update's download, and the audit."""
    weight_count, bytes_per_s = get_parameter_count(config.model), site.mbit_s * 1e6 / 8
    work = weight_count * config.recipe.local_steps / site.core_count
    codec = get_round_format(config.version).combining.update_codec
    transfer_size = codec.estimate_size(weight_count, config.gates.update_bits) + estimate_payload_size(config)
    return (
        _Stage(work / _TRAINING_RATE, transfer_size / bytes_per_s),
        _Stage(work / _ANSWERING_RATE, estimate_answers_size(config) / bytes_per_s),
    )


def derive_round_policy(config: PoolConfig, site: SiteResources) -> RoundPolicy:
    """Return the format's default policy, with the challenge timeout and the publication that ``config`` needs."""
    policy, (_, audit) = get_round_format(config.version).default_round_policy, _estimate_stages(config, site)
    policy = replace(policy, challenge_timeout_ms=max(policy.challenge_timeout_ms, audit.safe_ms))
    policy = fit_round_policy(replace(config, rounds=policy))
    return replace(policy, deadline_ms=policy.deadline_ms // 1000 * 1000)


def check_schedule(config: PoolConfig, site: SiteResources) -> None:
    """Raise ``ConfigError`` if ``site`` or the nodes cannot complete a round within its budget."""
    budget, (training, audit) = compute_round_budget(config), _estimate_stages(config, site)
    publication_ms = estimate_publication_ms(get_parameter_count(config.model))
    subject = f"a site with site_core_count = {site.core_count} and site_mbit_s = {site.mbit_s:g}"
    for name, actual_ms, required_s, task in (
        ("deadline", budget.deadline_ms, training.minimum_s, f"{subject} to download, train and upload"),
        ("challenge timeout", budget.challenge_timeout_ms, audit.minimum_s, f"{subject} to answer its audit"),
        ("publication", budget.publication_ms, publication_ms / 1000 / _PUBLICATION_DIVISOR, "the nodes"),
    ):
        if actual_ms / 1000 < required_s:
            interval_ms = training.safe_ms + audit.safe_ms + max(MAX_RESERVE_MS, 2 * publication_ms)
            raise ConfigError(
                f"the schedule leaves the {name} {actual_ms / 1000:g} s, expected at least {required_s:.3g} s for "
                f"{task}; under [rounds], interval_s = {10 * math.ceil(interval_ms / 10_000)}, deadline_s = "
                f"{training.safe_ms // 1000} and challenge_timeout_s = {audit.safe_ms // 1000} would fit"
            )
