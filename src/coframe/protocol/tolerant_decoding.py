"""Decodes what a node of a later release sent, which may have fields that this release does not know.

The decoded message keeps those fields, so it encodes to the received bytes, and its hash and signature still verify.
"""

from contextlib import suppress
from functools import cache
from typing import Any, TypeVar, cast

import msgspec
from msgspec import inspect
from msgspec.structs import asdict

from coframe.protocol.config_files import list_alternatives
from coframe.protocol.encoding import DECODE_ERRORS, Bytes, decode_message, encode_message
from coframe.protocol.errors import RefusalError

T = TypeVar("T")


def decode_tolerantly(data: Bytes, message_type: type[T]) -> T:
    """Like ``decode_message``, except that an unknown field is no error."""
    try:
        return decode_message(data, message_type)
    except RefusalError:
        with suppress(*DECODE_ERRORS):
            received = msgspec.json.decode(data)
            known = _remove_unknown_fields(received, inspect.type_info(message_type))
            return cast(T, _restore_unknown_fields(decode_message(encode_message(known), message_type), received))
        raise


def _remove_unknown_fields(value: Any, info: inspect.Type) -> Any:
    for option in list_alternatives(info):
        if isinstance(value, list) and isinstance(option, inspect.CollectionType):
            return [_remove_unknown_fields(item, option.item_type) for item in value]
        if isinstance(value, dict) and isinstance(option, inspect.DictType):
            return {key: _remove_unknown_fields(item, option.value_type) for key, item in value.items()}
        if isinstance(value, dict) and isinstance(option, inspect.StructType):
            fields = [field for field in option.fields if field.name in value]
            return {field.name: _remove_unknown_fields(value[field.name], field.type) for field in fields}
    return value


def _restore_unknown_fields(decoded: Any, received: Any) -> Any:
    if isinstance(decoded, list | tuple):
        return type(decoded)(map(_restore_unknown_fields, decoded, received))
    if isinstance(decoded, dict):
        return dict(zip(decoded, map(_restore_unknown_fields, decoded.values(), received.values()), strict=True))
    if not isinstance(decoded, msgspec.Struct):
        return decoded
    fields = asdict(decoded)
    unknown_keys = tuple(sorted(received.keys() - fields.keys()))
    fields |= {name: _restore_unknown_fields(fields[name], received[name]) for name in received.keys() & fields.keys()}
    if not unknown_keys:
        return type(decoded)(**fields)
    unknown = {f"unknown_{index}": received[key] for index, key in enumerate(unknown_keys)}
    return _extend_type(type(decoded), unknown_keys)(**fields, **unknown)


@cache
def _extend_type(base: type[msgspec.Struct], keys: tuple[str, ...]) -> type[msgspec.Struct]:
    """Return a subclass of ``base`` with the further fields ``keys``.

    An instance equals the instance of ``base`` that has the same known fields, such as the receipt that a site expects.
    """

    def convert_to_base(message: msgspec.Struct) -> msgspec.Struct:
        return base(**{name: getattr(message, name) for name in base.__struct_fields__})

    def is_equal(message: msgspec.Struct, other: object) -> bool:
        if type(other) is base:
            return convert_to_base(message) == other
        return isinstance(other, base) and encode_message(message) == encode_message(other)

    methods = {
        "__eq__": is_equal,
        "__ne__": lambda message, other: not is_equal(message, other),
        "__hash__": lambda message: hash(convert_to_base(message)),
    }
    fields = [(f"unknown_{index}", Any, msgspec.field(name=key)) for index, key in enumerate(keys)]
    return msgspec.defstruct(base.__name__, fields, bases=(base,), namespace=methods, kw_only=True)
