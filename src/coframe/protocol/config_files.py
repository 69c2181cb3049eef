"""The one loader for TOML files that people write: workloads, and node, pool and site settings."""

import difflib
import json
import os
import re
import tomllib
from collections.abc import Iterable
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from coframe.protocol.encoding import describe_unknown_version
from coframe.protocol.errors import CoframeError

MAX_CONFIG_BYTES = 1 << 20

T = TypeVar("T")


class ConfigError(CoframeError):
    """A file that a person wrote is unreadable or invalid."""


def read_text_file(path: Path, max_bytes: int) -> str:
    """Return the text of a UTF-8 file, without its byte order mark."""
    try:
        with path.open("rb") as file:
            data = file.read(max_bytes + 1)
        if len(data) > max_bytes:
            raise ConfigError(f"{path}: the file is larger than the limit of {max_bytes} bytes")
        return data.decode("utf-8-sig")
    except OSError as error:
        raise ConfigError(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        line_number = data.count(b"\n", 0, error.start) + 1
        raise ConfigError(f"{path}: line {line_number} is not UTF-8 text; save the file as UTF-8") from error


def read_toml(path: Path) -> dict[str, Any]:
    text = read_text_file(path, MAX_CONFIG_BYTES)
    try:
        return tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        # Quoting the line shows what an editor hides, such as a no-break space.
        position = re.search(r"at line (\d+), column \d+\)$", str(error))
        line = text.split("\n")[int(position[1]) - 1].strip() if position else ""
        raise ConfigError(f"{path}: invalid TOML: {error}" + (f": {line[:120]!a}" if line else "")) from error


def load_config(path: Path, config_type: type[T]) -> T:
    """Read ``path`` into a msgspec Struct or a dataclass. Raises ``ConfigError`` with the path and the cause."""
    return convert_config(read_toml(path), config_type, str(path))


def convert_config(table: dict[str, Any], config_type: type[T], source: str) -> T:
    """Validate ``table`` as ``load_config`` does. ``source`` starts each error message."""
    problems: list[str] = []
    normalized = _normalize_value(table, inspect.type_info(config_type), "", problems)
    if problems:
        raise ConfigError(f"{source}: {describe_unknown_version(table) or '; '.join(problems)}")
    try:
        # strict=False accepts a quoted number and a whole number that is written as 10.0.
        return msgspec.convert(normalized, config_type, strict=False, dec_hook=_decode_path)
    except msgspec.ValidationError as error:
        raise ConfigError(f"{source}: {describe_unknown_version(table) or str(error).replace('`$.', '`')}") from error


def _decode_path(_: type[Path], value: Any) -> Path:
    """``Path`` is the only type in a configuration that msgspec does not know."""
    if not isinstance(value, str) or "\0" in value:
        raise ValueError(f"Expected a path, got {value!r}")
    return Path(os.path.expanduser(value))  # Path.expanduser raises RuntimeError for an unknown user.


def suggest_nearest(name: str, known_names: Iterable[str]) -> str:
    """Return a clause that suggests the known name nearest to ``name``, or else lists the first known names."""
    by_folded_name = {known.casefold(): known for known in known_names}
    for match in difflib.get_close_matches(name.casefold(), by_folded_name, n=1, cutoff=0.5):
        return f"did you mean {by_folded_name[match]!r}?"
    names = sorted(by_folded_name.values())
    return f"expected one of: {', '.join(names[:20])}{', ...' if len(names) > 20 else ''}"


def list_alternatives(info: inspect.Type) -> list[inspect.Type]:
    if isinstance(info, inspect.Metadata):
        return list_alternatives(info.type)
    if isinstance(info, inspect.UnionType):
        return [alternative for member in info.types for alternative in list_alternatives(member)]
    return [info]


def _get_field_types(info: inspect.Type, table: dict[str, Any]) -> dict[str, inspect.Type] | None:
    """Return the known keys of ``table``, or None if ``info`` has no fixed keys or ``table`` has another tag."""
    if not isinstance(info, inspect.StructType | inspect.DataclassType):
        return None
    field_types = {field.encode_name: field.type for field in info.fields}
    if isinstance(info, inspect.StructType) and info.tag_field is not None:
        if table.get(info.tag_field) != info.tag:
            return None
        field_types[info.tag_field] = inspect.AnyType()
    return field_types


def _describe_unknown_key(key: str, field_types: dict[str, inspect.Type], prefix: str) -> str:
    for name, field_type in field_types.items():
        if any(key in (_get_field_types(nested, {}) or ()) for nested in list_alternatives(field_type)):
            return f"unknown key {prefix + key!r}, did you mean {key!r} in the table [{prefix}{name}]?"
    return f"unknown key {prefix + key!r}, {suggest_nearest(key, field_types)}"


def _list_choices(info: inspect.Type) -> list[str]:
    if isinstance(info, inspect.EnumType):
        return [item.value for item in info.cls if isinstance(item.value, str)]
    return [item for item in info.values if isinstance(item, str)] if isinstance(info, inspect.LiteralType) else []


def _normalize_text(text: str, alternatives: list[inspect.Type], key: str, problems: list[str]) -> object:
    """Ignore the letter case of a choice, and read one text as a list of one."""
    choices = [choice for alternative in alternatives for choice in _list_choices(alternative)]
    if matches := [choice for choice in choices if choice.casefold() == text.strip().casefold()]:
        return matches[0]
    types = [item for item in alternatives if not isinstance(item, inspect.NoneType)]
    if choices and all(map(_list_choices, types)):
        problems.append(f"unknown value {text!r} of {key}, {suggest_nearest(text, choices)}")
    elif text and types and all(isinstance(item, inspect.VarTupleType | inspect.ListType) for item in types):
        if "," not in text:
            return [text]
        items = json.dumps([item.strip() for item in text.split(",")], ensure_ascii=False)
        problems.append(f"{key} is {text!r}, expected a list such as {items}")
    return text


def _normalize_value(value: object, info: inspect.Type, prefix: str, problems: list[str]) -> object:
    """Return ``value`` as msgspec expects it. Each unknown key or choice in it is appended to ``problems``."""
    alternatives, name = list_alternatives(info), prefix.removesuffix(".")
    if isinstance(value, str):
        return _normalize_text(value, alternatives, name, problems)
    for alternative in alternatives:
        if isinstance(value, list) and isinstance(alternative, inspect.CollectionType):
            item_type = alternative.item_type
            return [_normalize_value(item, item_type, f"{name}[{i}].", problems) for i, item in enumerate(value)]
        if isinstance(value, dict) and isinstance(alternative, inspect.DictType):
            item_type = alternative.value_type
            return {key: _normalize_value(item, item_type, f"{prefix}{key}.", problems) for key, item in value.items()}
        if isinstance(value, dict) and (field_types := _get_field_types(alternative, value)) is not None:
            problems += [_describe_unknown_key(key, field_types, prefix) for key in value if key not in field_types]
            return {
                key: _normalize_value(item, field_types[key], f"{prefix}{key}.", problems)
                for key, item in value.items()
                if key in field_types
            }
    return value
