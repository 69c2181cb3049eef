"""``site.toml``: what an operator chooses for one site. ``docs/site.md`` describes each key."""

from collections.abc import Iterable, Sequence
from itertools import permutations
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
import tomli_w
from msgspec.structs import force_setattr, replace

from coframe.client.network_settings import SETTINGS_FILE_NAME, NetworkSettings, PositiveNumber
from coframe.concurrency.resources import count_available_cores
from coframe.datasets import LogOptions
from coframe.datasets.options import SamplingWeights
from coframe.datasets.store import parse_source
from coframe.protocol.config_files import ConfigError, convert_config, read_toml
from coframe.protocol.encoding import Count, PositiveCount
from coframe.site.disclosure_policy import LIMIT_FLOORS, DisclosurePolicy, LimitPins, PinnedLimits
from coframe.storage.files import PRIVATE_FILE_MODE, write_file_atomically

WEIGHTS_PER_THREAD = 1 << 25  # A slow core trains 500 steps of this many in about 150 s.
_HEADER_START = "# Settings of this site; see docs/site.md."  # `site join` of every release writes it.
_HEADER = f"{_HEADER_START} After an edit, run `coframe site apply` and restart `coframe site run`."
_MAX_DEFAULT_DECODER_THREAD_COUNT = 8


class SiteSettings(msgspec.Struct, frozen=True):
    data: Any = None  # A Path, a tuple of several, or None. msgspec has no union of a custom type and an array.
    thread_count: Annotated[int, msgspec.Meta(ge=1, le=256)] | None = None  # See `select_thread_count`.
    max_disk_gb: PositiveNumber = 10.0
    max_submissions_per_day: PositiveCount = 200  # About twice what the default schedule asks for.
    rescan_interval_h: PositiveNumber = 24.0
    fixed_frame: bool = False
    action_rotation: bool = True
    camera_adapter: bool = True
    export_path: Path | None = None
    export_revision: Count | Literal["newest", "improving"] = "newest"  # Also the start of the tuned export.
    # Off by default: it costs about 8 rounds of training for each revision. It lowers the ratio by about a third,
    # and by far more under an unlike camera. Set it where a controller loads the model (journal/site-adaptation.md).
    tuned_export_path: Path | None = None
    logs: LogOptions = msgspec.field(default_factory=LogOptions)
    sampling: SamplingWeights = msgspec.field(default_factory=SamplingWeights)
    network: NetworkSettings = NetworkSettings()
    disclosure: DisclosurePolicy = msgspec.field(default_factory=DisclosurePolicy)
    # In version 2, `site join` writes no limit below LIMIT_FLOORS. Only an operator writes version 3.
    version: Literal[1, 2, 3] = 1
    input_generation: Count = 0  # The manifest's, and no key of the file. The stored input transform is bound to it.

    def __post_init__(self) -> None:
        values = self.data if isinstance(self.data, list | tuple) else [] if self.data is None else [self.data]
        if not all(isinstance(value, str | Path) for value in values) or self.data == []:
            raise ValueError(f"Expected a path, a URL or a list of them in `data`, got {self.data!r}")
        try:
            sources = tuple(value if isinstance(value, Path) else parse_source(value) for value in values)
        except ValueError as error:
            raise ValueError(f"`data`: {error}") from error
        force_setattr(self, "data", sources[0] if len(sources) == 1 else sources or None)

    @property
    def sources(self) -> tuple[Path, ...]:
        return () if self.data is None else self.data if isinstance(self.data, tuple) else (self.data,)

    def count_decoder_threads(self) -> int:
        return self.thread_count or min(count_available_cores(), _MAX_DEFAULT_DECODER_THREAD_COUNT)

    def select_thread_count(self, weight_count: int = 0) -> int:
        """Return ``thread_count``, or by default enough threads to train ``weight_count`` weights within a round."""
        return self.thread_count or max(1, min(count_available_cores(), weight_count // WEIGHTS_PER_THREAD))


def _list_operator_limits(table: dict[str, int], version: int, pinned: PinnedLimits | None) -> set[str]:
    """Return the keys of ``LIMIT_FLOORS`` that ``table`` sets, except those that ``site join`` wrote."""
    keys = {key for key in LIMIT_FLOORS if key in table}
    if version >= 3:
        return keys
    if version == 2:
        min_quorum = (pinned or PinnedLimits()).min_quorum
        return keys - {"min_quorum"} if table.get("min_quorum") == min_quorum >= LIMIT_FLOORS["min_quorum"] else keys
    # Release 0.1.0 wrote only min_local_steps, and pinned no copy. Without a copy, an edit cannot be recognized.
    if "min_quorum" not in table or pinned is None:
        return set()
    return {key for key in keys if table[key] != getattr(pinned, key)}  # Release 0.2.0 wrote the pinned values.


def _resolve_limits(settings: SiteSettings, written_keys: Iterable[str], pins: LimitPins) -> dict[str, int]:
    """Return the limits that the operator has not chosen. Only a trial since its join has any below the floors."""
    table = {key: getattr(settings.disclosure, key) for key in written_keys}  # The file can have "10" or 10.0 for 10.
    operator_keys, pinned = _list_operator_limits(table, settings.version, pins.limits), pins.limits or PinnedLimits()
    has_floors = not settings.disclosure.is_trial or pins.has_joined_as_trial is False
    limits = {
        key: max(table.get(key, getattr(pinned, key)), floor if has_floors else 0)
        for key, floor in LIMIT_FLOORS.items()
    }
    limits["min_quorum"] = max(limits["min_quorum"], pins.confirmed_quorum)
    return {key: value for key, value in limits.items() if key not in operator_keys}


def read_settings_table(directory: Path) -> dict[str, Any] | None:
    """Return the validated keys of ``site.toml``, or None if it is missing or has none."""
    path = directory / SETTINGS_FILE_NAME
    if not path.exists() or not (table := read_toml(path)):
        return None
    settings = convert_config(table, SiteSettings, str(path))
    if "input_generation" in table:
        raise ConfigError(f"{path}: unknown key `input_generation`")
    sources = [str(_locate_source(directory, source)) for source in settings.sources]
    for name in _resolve_weights(directory, settings.sampling).source_weights.keys() - sources:
        raise ConfigError(f"{path}: `sampling.source_weights` has {name!r}, expected one of `data`: {sources}")
    return table if _HEADER_START.encode() in path.read_bytes() else table | {"version": 3}


def _locate_source(directory: Path, source: Path) -> Path:
    return source if source.is_absolute() else directory / source


def _resolve_weights(directory: Path, weights: SamplingWeights) -> SamplingWeights:
    """Spell each source as ``convert_settings`` does."""
    try:
        items = weights.source_weights.items()
        return replace(weights, source_weights={str(_locate_source(directory, parse_source(k))): v for k, v in items})
    except ValueError as error:
        raise ConfigError(f"{directory / SETTINGS_FILE_NAME}: `sampling.source_weights`: {error}") from error


def remove_unlisted_weights(directory: Path, table: dict[str, Any]) -> dict[str, Any]:
    """Return ``table`` without the ``sampling.source_weights`` of sources that its ``data`` lacks."""
    if not (weights := table.get("sampling", {}).get("source_weights")):
        return table
    sources = {_locate_source(directory, source) for source in SiteSettings(table.get("data")).sources}
    weights = {
        name: value for name, value in weights.items() if _locate_source(directory, parse_source(name)) in sources
    }
    return table | {"sampling": table["sampling"] | {"source_weights": weights}}


def convert_settings(directory: Path, table: dict[str, Any], pins: LimitPins) -> SiteSettings:
    """Relative paths in ``table`` are relative to ``directory``. ``pins`` has the limits that it omits."""
    settings = convert_config(table, SiteSettings, str(directory / SETTINGS_FILE_NAME))
    return replace(
        settings,
        disclosure=replace(settings.disclosure, **_resolve_limits(settings, table.get("disclosure", ()), pins)),
        data=tuple(_locate_source(directory, source) for source in settings.sources),
        sampling=_resolve_weights(directory, settings.sampling),
        export_path=settings.export_path and directory / settings.export_path,
        tuned_export_path=settings.tuned_export_path and directory / settings.tuned_export_path,
    )


def write_settings_file(directory: Path, text: str) -> None:
    write_file_atomically(directory / SETTINGS_FILE_NAME, text.encode(), PRIVATE_FILE_MODE)


def restore_settings_file(directory: Path, table: dict[str, Any]) -> None:
    """Write a missing ``site.toml`` from the manifest's keys."""
    write_settings_file(directory, f"{_HEADER}\n{tomli_w.dumps(table)}")


def has_same_sources(first: SiteSettings, second: SiteSettings) -> bool:
    first_paths, second_paths = ([path.resolve() for path in item.sources] for item in (first, second))
    return bool(first_paths) and first_paths == second_paths


def check_sources(sources: Sequence[Path]) -> None:
    for first, second in permutations(sources, 2):
        if second.resolve().is_relative_to(first.resolve()):
            raise ConfigError(f"`data` has {first} and {second}, expected sources of which none contains another")


def format_sources(sources: Sequence[Path]) -> str | list[str] | None:
    """Return the value of ``data``."""
    return str(sources[0]) if len(sources) == 1 else list(map(str, sources)) or None


def make_data_path_absolute(path: Path) -> Path:
    """Resolve ``path`` up to its last ``..``, which depends on the directories before it. Later links stay links."""
    parts = path.absolute().parts
    length = max((index + 1 for index, part in enumerate(parts) if part == ".."), default=1)
    return type(path)(*parts[:length]).resolve().joinpath(*parts[length:])


def format_initial_settings(
    data: Path | Sequence[Path] | None,
    proxy: str | None,
    log_options: LogOptions,
    limits: PinnedLimits,
    min_transition_count: int | None = None,
) -> str:
    """Return a settings file that sets the given values and shows the other keys as comments."""
    defaults = SiteSettings()

    def format_key(key: str, value: object, example: object) -> str:
        line = tomli_w.dumps({key: example if value is None else value}).rstrip()
        return f"# {line}" if value is None else line

    log_keys = {
        key: value for key, value in msgspec.structs.asdict(log_options).items() if value != getattr(defaults.logs, key)
    }
    # A value below its floor would count as the operator's choice, and so apply outside a trial too.
    limit_lines = [
        format_key(key, value if (value := getattr(limits, key)) >= floor else None, floor)
        for key, floor in LIMIT_FLOORS.items()
    ]
    if min_transition_count is not None and DisclosurePolicy(min_transition_count=min_transition_count).is_trial:
        limit_lines += [
            f"# While the site is a trial, {key} is the pool's {value} unless it is set."
            for key, floor in LIMIT_FLOORS.items()
            if (value := getattr(limits, key)) < floor
        ]
    lines = [
        _HEADER,
        format_key("version", 2, None),
        format_key(
            "data",
            format_sources([*map(make_data_path_absolute, SiteSettings(data or None).sources)]),
            "/srv/robot-logs",
        ),
        format_key("thread_count", None, defaults.select_thread_count()),
        *(format_key(key, None, getattr(defaults, key)) for key in ("max_disk_gb", "fixed_frame")),
        format_key("export_path", None, "model.safetensors"),
        f"\n{tomli_w.dumps({'logs': log_keys}).rstrip()}",
        "\n[network]",
        format_key("proxy", proxy, "http://proxy.example.com:3128"),
        format_key("upload_mbit_s", None, 50),
        format_key("download_mbit_s", None, 200),
        "\n[disclosure]",
        *limit_lines,
        format_key("min_transition_count", min_transition_count, defaults.disclosure.min_transition_count),
        format_key("allow_open_deltas", None, defaults.disclosure.allow_open_deltas),
        '# readers = ["admin", "Audit Partners"]',
    ]
    return "\n".join(lines) + "\n"
