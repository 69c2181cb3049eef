"""The settings of a running pool that an administrator may change, in the units that people use."""

import math
from collections.abc import Mapping
from functools import reduce
from operator import attrgetter
from typing import Any, NamedTuple

import msgspec

from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.config_files import ConfigError, convert_config
from coframe.protocol.encoding import MAX_INTEGER
from coframe.protocol.gate_config import Q16_ONE, Q24_ONE
from coframe.protocol.pool_config import PoolConfig


class Setting(NamedTuple):
    path: tuple[str, ...]  # The field of PoolConfig.
    scale: int | None = None  # The stored integer per unit in the file; None for a count.


SETTINGS: dict[str, dict[str, Setting]] = {
    "rounds": {
        "quorum": Setting(("rounds", "quorum")),
        **{
            f"{name}_s": Setting(("rounds", f"{name}_ms"), 1000)
            for name in ("interval", "deadline", "extension", "challenge_timeout")
        },
    },
    "recipe": {
        "local_steps": Setting(("recipe", "local_steps")),
        "step_size": Setting(("recipe", "step_size"), Q24_ONE),
    },
    "gates": {
        "residual_limit": Setting(("gates", "residual_limit"), Q16_ONE),
        "clip_norm": Setting(("gates", "clip_norm"), Q24_ONE),
        **{
            f"{gate}_{limit}": Setting(("gates", gate, limit), Q16_ONE)
            for gate in ("one_step", "five_step", "growth", "shrinkage")
            for limit in ("full_weight_limit", "halving_width", "limit")
        },
        "regression_limit": Setting(("gates", "regression_limit"), Q16_ONE),
        "weight_decay": Setting(("gates", "weight_decay"), Q16_ONE),
        "full_rate_revisions": Setting(("gates", "full_rate_revisions")),
    },
    "audit": {name: Setting(("audit", name)) for name in AuditPolicy.__struct_fields__},
}


def _define_table(name: str, field_types: Mapping[str, Any]) -> type[msgspec.Struct]:
    fields = [(key, field_type | msgspec.UnsetType, msgspec.UNSET) for key, field_type in field_types.items()]
    return msgspec.defstruct(name, fields)


_FILE_TYPE = _define_table(
    "PoolConfigFile",
    {
        table: _define_table(table, {key: float if setting.scale else int for key, setting in settings.items()})
        for table, settings in SETTINGS.items()
    },
)


def describe_config(config: PoolConfig) -> dict[str, dict[str, float]]:
    """Return the tables of a file that ``apply_changes`` turns back into exactly ``config``."""
    return {
        table: {
            key: _read_setting(config, setting)
            for key, setting in settings.items()
            if attrgetter(".".join(setting.path))(config) is not msgspec.UNSET
        }
        for table, settings in SETTINGS.items()
    }


def format_config(config: PoolConfig) -> str:
    return "\n\n".join(
        "\n".join([f"[{table}]", *(f"{key} = {value}" for key, value in values.items())])
        for table, values in describe_config(config).items()
    )


def list_changes(before: PoolConfig, after: PoolConfig) -> list[str]:
    old, new = describe_config(before), describe_config(after)
    return [
        f"{table}.{key} from {old[table][key]} to {value}"
        for table, values in new.items()
        for key, value in values.items()
        if value != old[table][key]
    ]


def apply_changes(config: PoolConfig, tables: dict[str, Any], source: str) -> PoolConfig:
    """Return ``config`` with the values in ``tables``. Raises ``ConfigError`` for an unknown key or a bad value."""
    for table, values in msgspec.to_builtins(convert_config(tables, _FILE_TYPE, source)).items():
        for key, value in values.items():
            setting = SETTINGS[table][key]
            is_unlimited = value == math.inf and key.endswith(("_limit", "_norm", "_width"))
            try:
                stored = MAX_INTEGER if is_unlimited else _convert_to_stored(value, setting)
                config = _write_setting(config, setting, stored)
            except ValueError as error:
                raise ConfigError(f"{source}: {table}.{key} = {value} is out of range: {error}") from error
    return config


def _convert_to_stored(value: float, setting: Setting) -> int:
    scaled = value * (setting.scale or 1)
    if not abs(scaled) <= MAX_INTEGER:  # Also true for NaN.
        raise ValueError(f"expected a finite number with a magnitude of at most {MAX_INTEGER // (setting.scale or 1)}")
    return round(scaled)


def _write_setting(config: PoolConfig, setting: Setting, stored: int) -> PoolConfig:
    fields = msgspec.to_builtins(config)
    reduce(dict.__getitem__, setting.path[:-1], fields)[setting.path[-1]] = stored
    try:
        return msgspec.convert(fields, PoolConfig)
    except msgspec.ValidationError as error:
        unit = f"in units of 1/{setting.scale}, " if setting.scale else ""
        raise ValueError(unit + str(error).partition(" - at ")[0]) from error


def _read_setting(config: PoolConfig, setting: Setting) -> float:
    stored: int = reduce(getattr, setting.path, config)  # type: ignore[assignment]
    if setting.scale is None or stored % setting.scale == 0:
        return stored // (setting.scale or 1)
    if stored == MAX_INTEGER:
        return math.inf
    shortened_values = (float(f"{stored / setting.scale:.{digit_count}g}") for digit_count in range(1, 18))
    return next(value for value in shortened_values if round(value * setting.scale) == stored)
