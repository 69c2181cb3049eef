"""What an upgrade carries over from a pool of an older format version."""

from typing import NamedTuple

from msgspec.structs import replace

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.rules import Weights
from coframe.formats import get_round_format
from coframe.formats.version1.conversion import convert_weights, split_validation
from coframe.formats.version1.extension import extend_episodes, extend_model, extend_stem
from coframe.model.data import Episodes
from coframe.model.stem import Stem
from coframe.protocol.config_files import ConfigError
from coframe.protocol.model_config import ModelConfig
from coframe.protocol.pool_config import DEFAULT_QUORUM, DEFAULT_QUORUM_PERCENT, PoolConfig, RoundPolicy

# The interval, the deadline and the extension of releases 0.1.0 and 0.2.0.
_OLD_DEFAULT_SCHEDULES_MS = ((900_000, 720_000, 120_000), (900_000, 600_000, 60_000))


class ConvertedPool(NamedTuple):
    model: ModelConfig
    stem: Stem
    public_episodes: Episodes
    validation: Episodes  # The public episodes that the conversion did not train on.
    weights: Weights


def convert_pool(config: PoolConfig, assets: PoolAssets, weights: Weights, thread_count: int) -> ConvertedPool:
    """Return a pool of format version 1 in the model that the later versions share."""
    model = extend_model(config.model)
    episodes = extend_episodes(assets.validation, model)
    weights = convert_weights(config, assets, model, weights, thread_count)
    return ConvertedPool(model, extend_stem(assets.stem, model), episodes, split_validation(episodes)[1], weights)


def upgrade_round_policy(config: PoolConfig) -> RoundPolicy:
    """Replace a default schedule or quorum by the present one, and keep one that the administrator chose."""
    policy = config.rounds
    if (policy.interval_ms, policy.deadline_ms, policy.extension_ms) in _OLD_DEFAULT_SCHEDULES_MS:
        policy = RoundPolicy(policy.quorum, challenge_timeout_ms=policy.challenge_timeout_ms)
    return replace(policy, quorum_percent=DEFAULT_QUORUM_PERCENT) if policy.quorum == DEFAULT_QUORUM else policy


def check_upgrade(current: PoolConfig, upgraded: PoolConfig, assets: PoolAssets) -> None:
    """Raise ``ConfigError`` unless rounds of ``upgraded`` with ``assets`` can continue the chain of ``current``."""
    expected_model = current.model if current.version > 1 else extend_model(current.model)
    if upgraded.model != expected_model:
        raise ConfigError(f"model is {upgraded.model}, but an upgrade of this pool requires {expected_model}")
    probe_count = get_round_format(upgraded.version).combining.get_probe_count(expected_model)
    expected_shape = probe_count, expected_model.feature_width
    if assets.probes.shape != expected_shape:
        raise ConfigError(
            f"the assets have probes of shape {assets.probes.shape}, but format version {upgraded.version} requires "
            f"{expected_shape}"
        )
