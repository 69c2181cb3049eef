"""The settings of a running pool that an administrator may change, in the units that people use."""

import json
import math
from collections.abc import Mapping, Sequence
from functools import reduce
from typing import Any, NamedTuple, cast

import msgspec

from coframe.protocol.audit_policy import AUDIT_POLICY_TYPES
from coframe.protocol.config_files import ConfigError, convert_config
from coframe.protocol.encoding import MAX_INTEGER
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, Q24_ONE
from coframe.protocol.model_config import DeltaEncoding, ModelConfig
from coframe.protocol.pool_config import (
    CONFIG_LAYOUT_VERSION,
    DEFAULT_QUORUM_PERCENT,
    DeltaAccess,
    PoolConfig,
    has_same_config_layout,
)

MAX_TIMEOUT_S = 10**9  # Nodes add a round's timeouts to the Unix time, and print the sum as a date.


class Setting(NamedTuple):
    path: tuple[str, ...]  # The field of PoolConfig.
    scale: int | None = None  # The stored integer per unit in the file; None for a count.
    choices: Any = None  # The ``Literal`` type of a setting that is text.
    optional_version: int | None = None  # From this format version on, 0 in the file stands for UNSET.
    ignored_version: int | None = None  # From this format version on, it has no effect. Saved files still have it.

    def is_ignored(self, version: int) -> bool:
        return self.ignored_version is not None and version >= self.ignored_version


SETTINGS: dict[str, dict[str, Setting]] = {
    "rounds": {
        "quorum": Setting(("rounds", "quorum")),
        "quorum_percent": Setting(("rounds", "quorum_percent"), optional_version=3),
        **{
            f"{name}_s": Setting(("rounds", f"{name}_ms"), 1000)
            for name in ("interval", "deadline", "extension", "challenge_timeout")
        },
    },
    "recipe": {
        "local_steps": Setting(("recipe", "local_steps")),
        "step_size": Setting(("recipe", "step_size"), Q24_ONE),
        "rounding_step": Setting(("recipe", "rounding_quarters"), 4),
        "delta_encoding": Setting(("recipe", "delta_encoding"), choices=DeltaEncoding),
    },
    "gates": {
        "residual_limit": Setting(("gates", "residual_limit"), Q16_ONE),
        "clip_norm": Setting(("gates", "clip_norm"), Q24_ONE),
        **{
            f"{gate}_{limit}": Setting(("gates", gate, limit), Q16_ONE)
            for gate in ("one_step", "five_step", "growth", "shrinkage", "contraction")
            for limit in ("full_weight_limit", "halving_width", "limit")
        },
        "regression_limit": Setting(("gates", "regression_limit"), Q16_ONE),
        "weight_decay": Setting(("gates", "weight_decay"), Q16_ONE),
        "momentum": Setting(("gates", "momentum"), Q16_ONE),
        "full_rate_revisions": Setting(("gates", "full_rate_revisions"), ignored_version=5),
        "no_gain_weight": Setting(("gates", "review", "no_gain_weight"), FULL_WEIGHT),
        "max_penalty": Setting(("gates", "review", "max_penalty"), Q16_ONE),
        "steady_share_limit": Setting(("gates", "steady_share_limit"), optional_version=5),
        "coalition_variance": Setting(("gates", "coalitions", "variance_limit"), Q16_ONE, ignored_version=5),
        "max_coalition_penalty": Setting(("gates", "coalitions", "max_penalty"), Q16_ONE, ignored_version=5),
    },
    "audit": {
        name: Setting(("audit", name)) for policy in AUDIT_POLICY_TYPES.values() for name in policy.__struct_fields__
    },
}
ROOT_SETTINGS = {"delta_access": Setting(("delta_access",), choices=DeltaAccess)}
_SETTINGS_BY_NAME = ROOT_SETTINGS | {
    f"{table}.{key}": setting for table, settings in SETTINGS.items() for key, setting in settings.items()
}


def _define_table(name: str, field_types: Mapping[str, Any]) -> type[msgspec.Struct]:
    fields = [(key, field_type | msgspec.UnsetType, msgspec.UNSET) for key, field_type in field_types.items()]
    return msgspec.defstruct(name, fields)


def _list_field_types(settings: Mapping[str, Setting]) -> dict[str, Any]:
    return {key: setting.choices or (float if setting.scale else int) for key, setting in settings.items()}


_FILE_TYPE = _define_table(
    "PoolConfigFile",
    {"format_version": int}
    | _list_field_types(ROOT_SETTINGS)
    | {table: _define_table(table, _list_field_types(settings)) for table, settings in SETTINGS.items()},
)


def describe_config(config: PoolConfig) -> dict[str, Any]:
    """Return the content of a file that ``apply_changes`` turns back into exactly ``config``."""

    def read_settings(settings: Mapping[str, Setting]) -> dict[str, Any]:
        values = {key: _read_setting(config, setting) for key, setting in settings.items()}
        return {key: value for key, value in values.items() if value is not None}

    tables = {table: read_settings(settings) for table, settings in SETTINGS.items()}
    return {"format_version": config.version} | read_settings(ROOT_SETTINGS) | tables


def format_config(config: PoolConfig) -> str:
    def format_entry(key: str, value: Any) -> str:
        if isinstance(value, dict):
            return "\n".join([f"[{key}]", *map(format_entry, value, value.values())])
        return f"{key} = {json.dumps(value) if isinstance(value, str) else value}"

    return "\n\n".join(format_entry(*entry) for entry in describe_config(config).items())


def _flatten_tables(content: Mapping[str, Any]) -> dict[str, Any]:
    return {key: content[key] for key in ROOT_SETTINGS if key in content} | {
        f"{table}.{key}": value for table in SETTINGS for key, value in content.get(table, {}).items()
    }


def list_setting_paths() -> set[str]:
    """Return the dotted paths of the fields of ``PoolConfig`` that a key of the file sets."""
    return {".".join(setting.path) for setting in _SETTINGS_BY_NAME.values()}


def _describe_widths(model: ModelConfig) -> dict[str, Any]:
    network = model.get_architecture()
    return {
        "model.hidden_width": model.hidden_width,
        "model.latent_width": model.get_latent_width(),
        "model.architecture.predictor_width": network.predictor_width or model.hidden_width,
        "model.architecture.decoder_width": network.decoder_width or model.hidden_width,
    }


def list_changes(before: PoolConfig, after: PoolConfig) -> list[str]:
    if before.version != after.version:  # The two versions' limits measure different things.
        return [f"format version from {before.version} to {after.version}"]
    old, new = (_flatten_tables(describe_config(config)) for config in (before, after))
    if before.model != after.model:
        old, new = _describe_widths(before.model) | old, _describe_widths(after.model) | new
    return [f"{name} from {old.get(name, 'unset')} to {value}" for name, value in new.items() if value != old.get(name)]


def apply_changes(config: PoolConfig, tables: dict[str, Any], source: str) -> PoolConfig:
    """Return ``config`` with the values in ``tables``. Raises ``ConfigError`` for an unknown key or a bad value."""
    return apply_sources(config, [(tables, source)])


def apply_sources(config: PoolConfig, sources: Sequence[tuple[dict[str, Any], str]]) -> PoolConfig:
    """Like ``apply_changes``, for pairs of tables and their source. Of two values for one key, the later applies."""
    values: dict[str, tuple[Any, str]] = {}
    for tables, source in sources:
        content = msgspec.to_builtins(convert_config(tables, _FILE_TYPE, source))
        _check_file_version(content, config, source)
        values |= {name: (value, source) for name, value in _flatten_tables(content).items()}
    if "rounds.quorum" in values and config.rounds.quorum_percent == DEFAULT_QUORUM_PERCENT:
        # A chosen quorum replaces the whole default.
        values.setdefault("rounds.quorum_percent", (0, values["rounds.quorum"][1]))
    for name, (value, source) in values.items():
        if (setting := _SETTINGS_BY_NAME[name]).is_ignored(config.version):
            continue
        if _read_setting(config, setting) is None and not setting.choices:
            remedy = "; run `coframe pool upgrade` first" if config.version < CONFIG_LAYOUT_VERSION else ""
            raise ConfigError(f"{source}: this pool of format version {config.version} has no {name}{remedy}")
        is_unlimited = value == math.inf and name.endswith(("_limit", "_norm", "_width"))
        try:
            is_timeout = name.endswith("_s") and name != "rounds.interval_s"
            if is_timeout and value > MAX_TIMEOUT_S and value != _read_setting(config, setting):
                raise ValueError(f"expected a finite number of at most {MAX_TIMEOUT_S}")
            stored = value if setting.choices else MAX_INTEGER if is_unlimited else _convert_to_stored(value, setting)
            config = _write_setting(config, setting, stored)
        except ValueError as error:
            raise ConfigError(f"{source}: {name} = {value} is out of range: {error}") from error
    return config


def list_ignored_keys(config: PoolConfig, tables: Mapping[str, Any]) -> list[str]:
    """Return the keys of ``tables`` that have no effect in the format version of ``config``."""
    names = _flatten_tables(tables).keys() & _SETTINGS_BY_NAME.keys()
    return sorted(name for name in names if _SETTINGS_BY_NAME[name].is_ignored(config.version))


def _check_file_version(content: Mapping[str, Any], config: PoolConfig, source: str) -> None:
    """A file from before an upgrade would undo it. Releases before 0.3.0 printed no ``format_version``."""
    version = content.get("format_version", config.version)
    if removed_keys := content.get("audit", {}).keys() - config.audit.__struct_fields__:
        versions = (key for key, policy in AUDIT_POLICY_TYPES.items() if removed_keys & {*policy.__struct_fields__})
        version = min(versions)
    if version < config.version and not has_same_config_layout(version, config.version):
        remedy = (
            "Save the present values with `coframe pool configure > FILE` and repeat your changes there, or delete "
            "format_version, [gates] and [audit] from the file"
        )
    elif version > config.version:
        remedy = "Run `coframe pool upgrade` first"
    else:
        return
    raise ConfigError(
        f"{source}: these settings are for format version {version}, but the pool has version {config.version}. "
        + remedy
    )


def _convert_to_stored(value: float, setting: Setting) -> int:
    scaled = value * (setting.scale or 1)
    if not abs(scaled) <= MAX_INTEGER:  # Also true for NaN.
        raise ValueError(f"expected a finite number with a magnitude of at most {MAX_INTEGER // (setting.scale or 1)}")
    return round(scaled)


def _write_setting(config: PoolConfig, setting: Setting, stored: int | str) -> PoolConfig:
    fields = msgspec.to_builtins(config)
    table = reduce(dict.__getitem__, setting.path[:-1], fields)
    table[setting.path[-1]] = stored
    if setting.optional_version and stored == 0:
        del table[setting.path[-1]]
    try:
        return msgspec.convert(fields, PoolConfig)
    except msgspec.ValidationError as error:
        unit = f"in units of 1/{setting.scale}, " if setting.scale else ""
        raise ValueError(unit + str(error).partition(" - at ")[0]) from error


def _read_setting(config: PoolConfig, setting: Setting) -> float | str | None:
    """Return None for a setting that the configuration's version does not have."""
    if setting.is_ignored(config.version):
        return None
    stored: int | str | msgspec.UnsetType = reduce(
        lambda value, name: getattr(value, name, msgspec.UNSET), setting.path, cast(Any, config)
    )
    if stored is msgspec.UNSET and setting.optional_version and config.version >= setting.optional_version:
        return 0
    if not isinstance(stored, int):
        return stored or None
    if setting.scale is None or stored % setting.scale == 0:
        return stored // (setting.scale or 1)
    if stored == MAX_INTEGER:
        return math.inf
    shortened_values = (float(f"{stored / setting.scale:.{digit_count}g}") for digit_count in range(1, 18))
    return next(value for value in shortened_values if round(value * setting.scale) == stored)
