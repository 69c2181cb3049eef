"""Canonical encoding and domain-separated hashing of messages.

A message is JSON with sorted keys, no white space and no floating-point numbers.
"""

import re
from functools import cache
from typing import Annotated, ClassVar, Literal, TypeVar

import msgspec
from blake3 import blake3

from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.releases import UPGRADE_ADVICE

FORMAT_VERSION: "RoundVersion" = 6  # Of every new pool. Each record type lists the versions that it has.
OLDEST_TRAINABLE_VERSION = 5  # A pool opens rounds of this version until its sites have upgraded.
MAX_INTEGER = (1 << 53) - 1

Digest = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]
"""A BLAKE3 hash, an Ed25519 public key or another 32-byte value, in lowercase hexadecimal."""
Count = Annotated[int, msgspec.Meta(ge=0, le=MAX_INTEGER)]
PositiveCount = Annotated[int, msgspec.Meta(ge=1, le=MAX_INTEGER)]
RoundVersion = Literal[1, 2, 3, 4, 5, 6]
"""The version of a round's configuration. A field that a later version added is UNSET, and so not encoded."""
Bytes = bytes | bytearray | memoryview

T = TypeVar("T")


class Message(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Base of all message types."""


class HashedMessage(Message, frozen=True):
    """Base of the message types that are hashed or signed."""

    hash_domain: ClassVar[str]  # Unique for each type. A change invalidates every stored hash and signature.


_ENCODER = msgspec.json.Encoder(order="sorted")
DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)
_get_decoder = cache(msgspec.json.Decoder)
_UNKNOWN_VERSION_PATTERN = re.compile(
    rb'"version"\s{0,64}:\s{0,64}([1-9][0-9]{1,17}|[%d-9])\s{0,64}[,}]' % (FORMAT_VERSION + 1)
)
_VERSION_SEARCH_SIZE = 256 << 10  # At each end of an invalid message. A sorted one ends with its own version.


def encode_message(message: object) -> bytes:
    return _ENCODER.encode(message)


def decode_message(data: Bytes, message_type: type[T]) -> T:
    """Decode and validate ``data``. Raises ``RefusalError`` with ``MALFORMED_REQUEST`` if it is invalid."""
    try:
        message: T = _get_decoder(message_type).decode(data)  # type: ignore[arg-type]
    except DECODE_ERRORS as error:
        cause = describe_decode_error(data, error)
        type_name = getattr(message_type, "__name__", message_type)  # A union has no name.
        raise RefusalError(Reason.MALFORMED_REQUEST, f"invalid {type_name}: {cause}") from error
    return message


def describe_decode_error(data: Bytes, error: Exception) -> str:
    """Name an unknown version before any other cause: a decoder stops at the first field that the version added.

    Any client can send ``data``, so it is searched and not decoded: nested lists would cost 0.3 s for each MB.
    """
    search = _UNKNOWN_VERSION_PATTERN.search
    match = search(data, 0, _VERSION_SEARCH_SIZE) or search(data, max(0, len(data) - _VERSION_SEARCH_SIZE))
    return (match and describe_unknown_version({"version": int(match[1])})) or str(error)


def describe_unknown_version(value: object) -> str | None:
    """Return an error message if ``value``, or a record inside it, has a ``version`` above ``FORMAT_VERSION``."""
    pending = [value]
    while pending:
        item = pending.pop()
        if isinstance(item, list):
            pending += item
        elif isinstance(item, dict):
            if isinstance(version := item.get("version"), int) and version > FORMAT_VERSION:
                return f"the format version is {version}, expected at most {FORMAT_VERSION} {UPGRADE_ADVICE}"
            pending += item.values()
    return None


def hash_bytes(data: Bytes, thread_count: int = 1) -> str:
    """Return the plain BLAKE3 hash that addresses a blob."""
    return blake3(memoryview(data).cast("B"), max_threads=thread_count).hexdigest()


def derive_bytes(domain: str, *parts: Bytes, length: int = 32) -> bytes:
    """Return ``length`` bytes from BLAKE3 in key-derivation mode. Each part is prefixed with its size."""
    hasher = blake3(derive_key_context=f"coframe v1 {domain}")
    for part in parts:
        hasher.update(len(part).to_bytes(8, "little"))
        hasher.update(part)
    return hasher.digest(length)


def hash_message(message: HashedMessage) -> str:
    return derive_bytes(message.hash_domain, encode_message(message)).hex()
