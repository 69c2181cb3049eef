"""Format version 2, of release 0.2.0."""

from msgspec import UNSET

from coframe.aggregation.rules import VERSION_2_COMBINING
from coframe.aggregation.version3.config import ADDED_GATE_FIELDS
from coframe.audit.scheme import VERSION_2_AUDIT
from coframe.formats.round_format import RoundFormat
from coframe.protocol.config_files import ConfigError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.record_rules import VERSION_2_RECORDS
from coframe.protocol.round_budget import compute_version_2_budget


def check_model(config: PoolConfig) -> None:
    if config.model.architecture is UNSET:
        raise ConfigError(f"model.architecture is absent, but format version {config.version} requires it")


def check_config(config: PoolConfig) -> None:
    check_model(config)
    added = {f"gates.{name}": getattr(config.gates, name) for name in ADDED_GATE_FIELDS}
    for name, value in (added | {"withheld": config.withheld}).items():
        if value is not UNSET:
            raise ConfigError(f"{name} is set, but format version 2 has no such setting; run `coframe pool upgrade`")


VERSION_2 = RoundFormat(
    version=2,
    check_config=check_config,
    audit=VERSION_2_AUDIT,
    combining=VERSION_2_COMBINING,
    records=VERSION_2_RECORDS,
    compute_round_budget=compute_version_2_budget,
)
