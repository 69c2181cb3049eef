"""Combines ``site.toml`` with the manifest. Inputs and laxer limits apply only after ``coframe site apply``."""

import re
import tomllib
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import structlog
import tomli_w
from msgspec import UNSET
from msgspec.structs import asdict, replace

from coframe.client.network_settings import SETTINGS_FILE_NAME, NetworkSettings
from coframe.client.pool_cache import RoundTerms
from coframe.protocol.config_files import ConfigError, convert_config
from coframe.protocol.errors import CoframeError
from coframe.site.disclosure_policy import DisclosurePolicy, pin_limits, select_stricter_limit
from coframe.site.legacy_settings import read_legacy_pins, read_settings_copy
from coframe.site.manifest import Manifest, read_manifest, update_manifest
from coframe.site.settings import (
    SiteSettings,
    convert_settings,
    format_sources,
    read_settings_table,
    remove_unlisted_weights,
    restore_settings_file,
)

_INPUT_KEYS = ("data", "logs")
_DECLARED_KEYS = ("version", "max_submissions_per_day", "disclosure", *_INPUT_KEYS)
_PROXY_CREDENTIALS_PATTERN = re.compile(r"^(\w+://)?.*@", re.DOTALL)

Table = dict[str, Any]

logger = structlog.get_logger()


class Change(msgspec.Struct, frozen=True):
    """A key whose value in ``site.toml`` differs from the manifest's. The values are JSON."""

    key: str
    declared: str
    edited: str
    is_input: bool
    is_laxer: bool

    def __str__(self) -> str:
        return f"{self.key}: {self.declared} -> {self.edited}{' (laxer)' * self.is_laxer}"


class SettingsVersions(NamedTuple):
    manifest: Manifest  # Migrated, but not necessarily stored.
    declared: SiteSettings  # The manifest's inputs and limits, and the other keys of ``edited``.
    edited: SiteSettings  # ``site.toml``, or ``declared`` if the file is missing or empty.
    edited_declaration: str | None  # What ``site apply`` would commit. None if the file is missing or empty.


def _format_declaration(table: Table) -> str:
    return tomli_w.dumps({key: table[key] for key in _DECLARED_KEYS if key in table})


def _select_other_keys(table: Table) -> Table:
    return {key: value for key, value in table.items() if key not in _DECLARED_KEYS}


def copy_other_settings(manifest: Manifest, table: Table) -> Manifest:
    """Return ``manifest`` with the keys of ``table`` that need no ``site apply``, but no proxy credentials."""
    settings, others = convert_config(table, SiteSettings, SETTINGS_FILE_NAME), _select_other_keys(table)
    network: NetworkSettings | None = settings.network
    if "@" in (proxy := settings.network.proxy or ""):
        others["network"], network = others["network"] | {"proxy": _PROXY_CREDENTIALS_PATTERN.sub(r"\1", proxy)}, None
    return replace(manifest, network=network, thread_count=settings.thread_count, other_settings=tomli_w.dumps(others))


def build_manifest_table(directory: Path, manifest: Manifest) -> Table:
    """Return the keys that stand for a missing ``site.toml``. Raises ``ConfigError`` if they would omit a proxy."""
    declaration = tomllib.loads(manifest.declaration or "")
    if manifest.other_settings is not UNSET:
        return declaration | tomllib.loads(manifest.other_settings)
    if manifest.network is None and manifest.declaration is not None:
        raise ConfigError(
            f"{directory / SETTINGS_FILE_NAME} is missing or empty, and the manifest lacks its table [network], so the "
            "site could bypass its proxy; restore the file, or write one with that table"
        )
    network = {key: value for key, value in asdict(manifest.network or NetworkSettings()).items() if value is not None}
    return (
        declaration | ({"thread_count": manifest.thread_count} if manifest.thread_count else {}) | {"network": network}
    )


def restore_missing_settings(directory: Path, manifest: Manifest, edits: Table | None = None) -> None:
    """``edits`` replaces single keys, also within a table. Like any edit of the file, it is not committed."""
    table, edits = build_manifest_table(directory, manifest), edits or {}
    for key, value in edits.items():
        table[key] = table.get(key, {}) | value if isinstance(value, dict) else value
    restore_settings_file(directory, remove_unlisted_weights(directory, table))
    if manifest.network is None and "network" not in edits:
        logger.warning("add the credentials to `proxy`", path=str(directory / SETTINGS_FILE_NAME))


def _migrate_manifest(directory: Path, manifest: Manifest, table: Table | None) -> Manifest:
    """Declare ``table``, but keep each stricter limit with which release 0.4.0 last started."""
    copy = read_settings_copy(directory)
    if manifest.pins.limits is None:
        manifest = replace(manifest, pins=read_legacy_pins(directory, copy))
    if copy is None:
        if table is None:
            return manifest
        return replace(copy_other_settings(manifest, table), declaration=_format_declaration(table))
    table, limits = table or {}, asdict(copy.disclosure)
    if table:
        edited = asdict(convert_settings(directory, table, manifest.pins).disclosure)
        limits = {
            key: value for key, value in limits.items() if select_stricter_limit(key, value, edited[key]) != edited[key]
        }
    declaration = _format_declaration(table | {"disclosure": table.get("disclosure", {}) | limits})
    return replace(manifest, declaration=declaration, network=copy.network, thread_count=copy.thread_count)


def _complete_manifest(directory: Path, manifest: Manifest, table: Table | None) -> Manifest:
    """Take from ``table`` what has no other reading: all of it at first, and the inputs until logs have matched."""
    if manifest.declaration is None:
        manifest = _migrate_manifest(directory, manifest, table)
    elif manifest.layout is None and table is not None:
        limits = {key: value for key, value in tomllib.loads(manifest.declaration).items() if key not in _INPUT_KEYS}
        inputs = {key: table[key] for key in _INPUT_KEYS if key in table}
        manifest = replace(manifest, declaration=_format_declaration(limits | inputs))
    if manifest.declaration is not None and manifest.pins.has_joined_as_trial is UNSET:
        policy = convert_settings(directory, tomllib.loads(manifest.declaration), manifest.pins).disclosure
        manifest = replace(manifest, pins=replace(manifest.pins, has_joined_as_trial=policy.is_trial))
    return manifest


def _build_versions(directory: Path, table: Table | None) -> SettingsVersions:
    manifest = _complete_manifest(directory, read_manifest(directory), table)

    def convert_table(item: Table) -> SiteSettings:
        settings = convert_settings(directory, item, manifest.pins)
        return replace(settings, input_generation=manifest.input_generation or 0)

    if table is None:
        declared = convert_table(build_manifest_table(directory, manifest))
        return SettingsVersions(manifest, declared, declared, None)
    declared_table = _select_other_keys(table) | tomllib.loads(manifest.declaration or "")
    return SettingsVersions(manifest, convert_table(declared_table), convert_table(table), _format_declaration(table))


def read_settings_versions(directory: Path) -> SettingsVersions:
    """Raises ``ConfigError`` if ``site.toml`` is invalid. Nothing is written."""
    return _build_versions(directory, read_settings_table(directory))


def load_declared_settings(directory: Path) -> SiteSettings | None:
    """Return the manifest's settings without reading ``site.toml``, or None if it lacks the network settings."""
    versions = _build_versions(directory, None)
    return None if versions.manifest.network is None else versions.declared


def load_settings(directory: Path) -> SiteSettings:
    """Return the settings that the site follows: the manifest's inputs, and the stricter value of each limit."""
    return _merge_versions(read_settings_versions(directory))


def _merge_versions(versions: SettingsVersions) -> SiteSettings:
    _, declared, edited, _ = versions
    limits = {
        key: select_stricter_limit(key, value, getattr(edited.disclosure, key))
        for key, value in asdict(declared.disclosure).items()
    }
    max_count = min(declared.max_submissions_per_day, edited.max_submissions_per_day)
    return replace(declared, disclosure=DisclosurePolicy(**limits), max_submissions_per_day=max_count)


def list_changes(versions: SettingsVersions) -> list[Change]:
    def list_values(settings: SiteSettings) -> Table:
        return {
            "data": format_sources(settings.sources),
            **{f"logs.{key}": value for key, value in asdict(settings.logs).items()},
            "max_submissions_per_day": settings.max_submissions_per_day,
            **{f"disclosure.{key}": value for key, value in asdict(settings.disclosure).items()},
        }

    changes, edited_values = [], list_values(versions.edited)
    for key, declared in list_values(versions.declared).items():
        is_input, edited = key.startswith(_INPUT_KEYS), edited_values[key]
        old, new = (msgspec.json.encode(value).decode() for value in (declared, edited))
        if old != new:
            is_laxer = not is_input and select_stricter_limit(key.rpartition(".")[2], declared, edited) != edited
            changes.append(Change(key, old, new, is_input, is_laxer))
    return changes


def describe_unapplied_changes(directory: Path, versions: SettingsVersions) -> str | None:
    """Return how ``site.toml`` differs from the manifest, what the site does meanwhile, and the remedy."""
    path, changes = directory / SETTINGS_FILE_NAME, list_changes(versions)
    if versions.edited_declaration is None and versions.manifest.declaration is not None:
        omission = "" if versions.manifest.network else ", which lacks the proxy's credentials"
        return (
            f"{path} is missing or empty, so the site follows its manifest{omission}; `coframe site apply` writes the "
            "file again"
        )
    if not changes:
        return None
    has_input = any(change.is_input for change in changes)
    effect = "trains on neither version of its inputs" if has_input else "follows the stricter value of each limit"
    return (
        f"{path} differs from the site's manifest ({'; '.join(map(str, changes))}), so the site {effect}; "
        "run `coframe site apply` to commit the edit, or undo it"
    )


def commit_manifest(directory: Path, change: Callable[[Manifest], Manifest]) -> Manifest:
    """Like ``update_manifest``. The first call also stores the migration, which ``change`` then sees."""

    def complete_and_change(manifest: Manifest) -> Manifest:
        table = None
        with suppress(ConfigError):  # An invalid edit does not stop a running site.
            table = read_settings_table(directory)
        return change(_complete_manifest(directory, manifest, table))

    return update_manifest(directory, complete_and_change)


def commit_other_settings(directory: Path) -> None:
    """Copy the keys that need no ``site apply`` to the manifest, unless ``site.toml`` is missing or invalid."""
    table = None
    with suppress(ConfigError):
        table = read_settings_table(directory)
    commit_manifest(directory, lambda manifest: manifest if table is None else copy_other_settings(manifest, table))


def pin_disclosure_policy(directory: Path, policy: DisclosurePolicy, terms: RoundTerms) -> DisclosurePolicy:
    """Pin the default limits to ``terms`` unless they are pinned, and return what ``policy`` is afterwards."""
    is_from_file = policy == load_settings(directory).disclosure
    commit_manifest(directory, lambda manifest: replace(manifest, pins=pin_limits(manifest.pins, terms)))
    return load_settings(directory).disclosure if is_from_file else policy


class SettingsMonitor:
    """Tells a daemon of an edit or a commit of its inputs and limits. It reads both versions at its creation.

    While ``site.toml`` is missing or unreadable, its last valid content stands for it, so that the daemon keeps its
    proxy and its exports. A later commit supersedes the declared keys of that content.
    """

    def __init__(self, directory: Path) -> None:
        self._directory, self._table = directory, read_settings_table(directory)
        self._manifest_error: Exception | None = None
        self._adopt_versions(_build_versions(directory, self._table))

    def _adopt_versions(self, versions: SettingsVersions) -> None:
        self._versions, self.settings = versions, _merge_versions(versions)
        self._difference = describe_unapplied_changes(self._directory, versions)
        if self._difference is not None:
            logger.warning("the settings are not applied", cause=self._difference)

    def _read_table(self) -> Table | None:
        cause = f"{self._directory / SETTINGS_FILE_NAME} is missing or empty"
        try:
            if (table := read_settings_table(self._directory)) is not None or self._table is None:
                return table
        except (ConfigError, OSError) as error:
            cause = str(error)
        logger.warning("the site follows its manifest and its last valid settings", cause=cause)
        declaration = read_manifest(self._directory).declaration
        if self._table is None or declaration in (None, self._versions.manifest.declaration):
            return self._table
        return _select_other_keys(self._table) | tomllib.loads(declaration or "")

    @property
    def apply_count(self) -> int:
        """How often ``site apply`` had resolved the inputs of ``settings``."""
        return self._versions.manifest.apply_count

    def check_inputs(self) -> None:
        """Raise ``ConfigError`` if the manifest is unreadable, or selects other data than ``site.toml``."""
        if self._manifest_error is not None:
            raise ConfigError(f"the site's manifest is unreadable, and may have other limits: {self._manifest_error}")
        if any(change.is_input for change in list_changes(self._versions)):
            raise ConfigError(self._difference)

    def reload_settings(self) -> bool:
        """Return whether the inputs or the limits have changed. ``settings`` then has the new ones."""
        try:
            table = self._read_table()
            versions = _build_versions(self._directory, table)
        except (CoframeError, OSError) as error:
            self._manifest_error = error
            return False
        self._table, self._manifest_error = table, None
        old, new = (
            (item.manifest.declaration, item.manifest.apply_count, item.edited_declaration)
            for item in (self._versions, versions)
        )
        if old != new:
            self._adopt_versions(versions)
        return old != new
