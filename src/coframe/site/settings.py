"""``site.toml``: what an operator chooses for one site. ``docs/site.md`` describes each key."""

import json
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec.structs import replace

from coframe.client.network_settings import SETTINGS_FILE_NAME, NetworkSettings, PositiveNumber
from coframe.client.pool_cache import RoundTerms
from coframe.datasets import LogOptions
from coframe.protocol.config_files import load_config, read_toml
from coframe.protocol.encoding import PositiveCount
from coframe.site.disclosure_policy import (
    LIMIT_FLOORS,
    PINNED_LIMITS_FILE_NAME,
    DisclosurePolicy,
    PinnedLimits,
    load_confirmed_quorum,
    load_pinned_limits,
    pin_limits,
)
from coframe.site.settings_copy import verify_settings_files

_HEADER = "# Settings of this site; see docs/site.md. Restart `coframe site run` after a change."


class SiteSettings(msgspec.Struct, frozen=True):
    data: Path | None = None
    thread_count: Annotated[int, msgspec.Meta(ge=1, le=256)] = 1
    max_disk_gb: PositiveNumber = 10.0
    max_submissions_per_day: PositiveCount = 200  # About twice what the default schedule asks for.
    rescan_interval_h: PositiveNumber = 24.0
    fixed_frame: bool = False
    action_rotation: bool = True
    export_path: Path | None = None
    # Off by default: it costs about 8 rounds of training for each revision. It lowers the ratio by about a third,
    # and by far more under an unlike camera. Set it where a controller loads the model (journal/site-adaptation.md).
    tuned_export_path: Path | None = None
    logs: LogOptions = msgspec.field(default_factory=LogOptions)
    network: NetworkSettings = NetworkSettings()
    disclosure: DisclosurePolicy = msgspec.field(default_factory=DisclosurePolicy)
    # In version 2, `site join` writes no limit below LIMIT_FLOORS. Only an operator writes version 3.
    version: Literal[1, 2, 3] = 1


def _list_operator_limits(path: Path, table: dict[str, int], version: int, pinned: PinnedLimits) -> set[str]:
    """Return the keys of ``LIMIT_FLOORS`` that ``table`` sets, except those that an earlier ``site join`` wrote."""
    keys = {key for key in LIMIT_FLOORS if key in table}
    if version >= 3 or _HEADER.encode() not in path.read_bytes():
        return keys
    if version == 2:
        is_written_by_join = table.get("min_quorum") == pinned.min_quorum >= LIMIT_FLOORS["min_quorum"]
        return keys - {"min_quorum"} if is_written_by_join else keys
    # Release 0.1.0 wrote only min_local_steps, and pinned no copy. Without a copy, an edit cannot be recognized.
    if "min_quorum" not in table or not path.with_name(PINNED_LIMITS_FILE_NAME).exists():
        return set()
    return {key for key in keys if table[key] != getattr(pinned, key)}  # Release 0.2.0 wrote the pinned values.


def _resolve_limits(directory: Path, settings: SiteSettings) -> dict[str, int]:
    """Return the limits that the operator has not chosen. Outside a trial, none is below ``LIMIT_FLOORS``."""
    path, pinned = directory / SETTINGS_FILE_NAME, load_pinned_limits(directory)
    written_keys = read_toml(path).get("disclosure", {}) if path.exists() else {}
    table = {key: getattr(settings.disclosure, key) for key in written_keys}  # The file can have "10" or 10.0 for 10.
    operator_keys = _list_operator_limits(path, table, settings.version, pinned) if table else set()
    limits = {
        key: max(table.get(key, getattr(pinned, key)), 0 if settings.disclosure.is_trial else floor)
        for key, floor in LIMIT_FLOORS.items()
    }
    limits["min_quorum"] = max(limits["min_quorum"], load_confirmed_quorum(directory))
    return {key: value for key, value in limits.items() if key not in operator_keys}


def load_settings(directory: Path) -> SiteSettings:
    """Return the defaults if there is no file. Relative paths in the file are relative to ``directory``."""
    path = directory / SETTINGS_FILE_NAME
    settings = load_config(path, SiteSettings) if path.exists() else SiteSettings()
    verify_settings_files(directory)
    return replace(
        settings,
        disclosure=replace(settings.disclosure, **_resolve_limits(directory, settings)),
        data=settings.data and directory / settings.data,
        export_path=settings.export_path and directory / settings.export_path,
        tuned_export_path=settings.tuned_export_path and directory / settings.tuned_export_path,
    )


def pin_disclosure_policy(directory: Path, policy: DisclosurePolicy, terms: RoundTerms) -> DisclosurePolicy:
    """Pin the limits of a site that ``site join`` has not pinned them for, and return its resulting policy."""
    is_from_file = policy == load_settings(directory).disclosure
    pin_limits(directory, terms)
    return load_settings(directory).disclosure if is_from_file else policy


def make_data_path_absolute(path: Path) -> Path:
    """Resolve ``path`` up to its last ``..``, which depends on the directories before it. Later links stay links."""
    parts = path.absolute().parts
    length = max((index + 1 for index, part in enumerate(parts) if part == ".."), default=1)
    return Path(*parts[:length]).resolve().joinpath(*parts[length:])


def _format_value(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{_format_value(key)} = {_format_value(item)}" for key, item in value.items()) + " }"
    return json.dumps(value, ensure_ascii=False, default=str)


def format_initial_settings(
    data: Path | None,
    proxy: str | None,
    log_options: LogOptions,
    limits: PinnedLimits,
    min_transition_count: int | None = None,
) -> str:
    """Return a settings file that sets the given values and shows the other keys as comments."""
    defaults = SiteSettings()

    def format_key(key: str, value: object, example: object) -> str:
        line = f"{key} = {_format_value(example if value is None else value)}"
        return f"# {line}" if value is None else line

    log_keys = {
        key: value for key, value in msgspec.structs.asdict(log_options).items() if value != getattr(defaults.logs, key)
    }
    # A value below its floor would count as the operator's choice, and so apply outside a trial too.
    limit_lines = [
        format_key(key, value if (value := getattr(limits, key)) >= floor else None, floor)
        for key, floor in LIMIT_FLOORS.items()
    ]
    lines = [
        _HEADER,
        format_key("version", 2, None),
        format_key("data", data and make_data_path_absolute(data), "/srv/robot-logs"),
        *(format_key(key, None, getattr(defaults, key)) for key in ("thread_count", "max_disk_gb", "fixed_frame")),
        format_key("export_path", None, "model.safetensors"),
        "\n[logs]",
        *(format_key(key, value, None) for key, value in log_keys.items()),
        "\n[network]",
        format_key("proxy", proxy, "http://proxy.example.com:3128"),
        format_key("upload_mbit_s", None, 50),
        format_key("download_mbit_s", None, 200),
        "\n[disclosure]",
        *limit_lines,
        format_key("min_transition_count", min_transition_count, defaults.disclosure.min_transition_count),
        format_key("allow_open_deltas", None, defaults.disclosure.allow_open_deltas),
    ]
    return "\n".join(lines) + "\n"
