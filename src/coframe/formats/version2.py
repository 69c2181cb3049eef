"""Format version 2, of release 0.2.0."""

from msgspec import UNSET

from coframe.aggregation.rules import VERSION_2_COMBINING
from coframe.audit.scheme import VERSION_2_AUDIT
from coframe.formats.config_checks import check_added_settings
from coframe.formats.round_format import RoundFormat
from coframe.protocol.config_files import ConfigError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.record_rules import VERSION_2_RECORDS
from coframe.protocol.round_budget import compute_version_2_budget

_ADDED_SETTINGS = (
    *("architecture", "predictor_width", "decoder_width", "delta_encoding", "delta_access"),
    *("is_reciprocal", "frame_prior_shift", "result_sample_factor", "checked_probe_count", "review"),
)


def check_model(config: PoolConfig) -> None:
    if config.model.architecture is UNSET:
        raise ConfigError(f"model.architecture is absent, but format version {config.version} requires it")


def check_config(config: PoolConfig) -> None:
    check_model(config)
    check_added_settings(config, _ADDED_SETTINGS)


VERSION_2 = RoundFormat(
    version=2,
    check_config=check_config,
    audit=VERSION_2_AUDIT,
    combining=VERSION_2_COMBINING,
    records=VERSION_2_RECORDS,
    compute_round_budget=compute_version_2_budget,
)
