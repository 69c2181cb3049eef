"""``site.toml``: what an operator chooses for one site. ``docs/site.md`` describes each key."""

import json
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec.structs import replace

from coframe.protocol.config_files import load_config, read_toml
from coframe.protocol.encoding import PositiveCount
from coframe.protocol.pool_config import PoolConfig
from coframe.site.disclosure_policy import DisclosurePolicy, PinnedLimits, load_pinned_limits, pin_limits
from coframe.site.logs import LogOptions
from coframe.site.network_settings import SETTINGS_FILE_NAME, NetworkSettings, PositiveNumber

PINNED_KEYS = ("min_local_steps", "min_quorum")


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
    version: Literal[1] = 1


def load_settings(directory: Path) -> SiteSettings:
    """Return the defaults if there is no file. Relative paths in the file are relative to ``directory``."""
    path = directory / SETTINGS_FILE_NAME
    settings = load_config(path, SiteSettings) if path.exists() else SiteSettings()
    given_keys, pinned = read_toml(path).get("disclosure", {}) if path.exists() else {}, load_pinned_limits(directory)
    if not settings.disclosure.is_trial:
        pinned = replace(pinned, min_local_steps=PinnedLimits().min_local_steps)
    limits = {key: getattr(pinned, key) for key in PINNED_KEYS if key not in given_keys}
    return replace(
        settings,
        disclosure=replace(settings.disclosure, **limits),
        data=settings.data and directory / settings.data,
        export_path=settings.export_path and directory / settings.export_path,
        tuned_export_path=settings.tuned_export_path and directory / settings.tuned_export_path,
    )


def pin_disclosure_policy(directory: Path, policy: DisclosurePolicy, config: PoolConfig) -> DisclosurePolicy:
    """Pin the limits of a site that ``site join`` has not pinned them for, and return its resulting policy."""
    is_from_file = policy == load_settings(directory).disclosure
    pin_limits(directory, config)
    return load_settings(directory).disclosure if is_from_file else policy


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
    # A lower value would apply outside a trial too if it were written here.
    min_local_steps = limits.min_local_steps if limits.min_local_steps == PinnedLimits().min_local_steps else None
    lines = [
        "# Settings of this site; see docs/site.md. Restart `coframe site run` after a change.",
        format_key("version", defaults.version, None),
        format_key("data", data and data.absolute(), "/srv/robot-logs"),
        *(format_key(key, None, getattr(defaults, key)) for key in ("thread_count", "max_disk_gb", "fixed_frame")),
        format_key("export_path", None, "model.safetensors"),
        "\n[logs]",
        *(format_key(key, value, None) for key, value in log_keys.items()),
        "\n[network]",
        format_key("proxy", proxy, "http://proxy.example.com:3128"),
        format_key("upload_mbit_s", None, 50),
        format_key("download_mbit_s", None, 200),
        "\n[disclosure]",
        format_key("min_local_steps", min_local_steps, PinnedLimits().min_local_steps),
        format_key("min_quorum", limits.min_quorum, None),
        format_key("min_transition_count", min_transition_count, defaults.disclosure.min_transition_count),
        format_key("allow_open_deltas", None, defaults.disclosure.allow_open_deltas),
    ]
    return "\n".join(lines) + "\n"
