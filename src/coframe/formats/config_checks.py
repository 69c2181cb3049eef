"""Keeps a setting of a later format version out of a configuration. Every added field has the default UNSET."""

from collections.abc import Collection, Iterator

from msgspec import UNSET, Struct
from msgspec.structs import fields

from coframe.protocol.config_files import ConfigError
from coframe.protocol.pool_config import PoolConfig


def check_added_settings(config: PoolConfig, known_names: Collection[str]) -> None:
    """Raise ``ConfigError`` if an added field is set whose name is not in ``known_names``."""
    for path in _list_added_settings(config):
        if path[-1] not in known_names:
            raise ConfigError(
                f"{'.'.join(path)} is set, but format version {config.version} has no such setting; "
                "run `coframe pool upgrade` first"
            )


def _list_added_settings(message: Struct) -> Iterator[tuple[str, ...]]:
    for field in fields(message):
        value = getattr(message, field.name)
        if field.default is UNSET and value is not UNSET:
            yield (field.name,)
        if isinstance(value, Struct):
            yield from ((field.name, *path) for path in _list_added_settings(value))
