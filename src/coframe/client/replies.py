"""Turns the body of a node's reply into a message. The node may run another release."""

from collections.abc import Mapping
from http import HTTPStatus
from typing import Any

from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.releases import RELEASE_HEADER, describe_mismatch, is_supported_release, parse_release
from coframe.protocol.rounds import Refusal
from coframe.protocol.tolerant_decoding import decode_tolerantly

_RETRYABLE_STATUSES = (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.INSUFFICIENT_STORAGE)
_MISSING_ENDPOINT_PREFIX = "there is no endpoint"


def decode_reply(status: int, headers: Mapping[str, str], content: Bytes, reply_type: Any) -> Any:
    """Return a ``Refusal`` for an error status. Raises ``RefusalError`` if ``content`` is not the expected message."""
    node_release = parse_release(headers.get(RELEASE_HEADER))
    if node_release is not None and not is_supported_release(node_release):
        return Refusal(Reason.CONFLICT, "this machine cannot use the pool yet" + describe_mismatch(node_release))
    try:
        reply = decode_tolerantly(content, reply_type if 200 <= status < 300 else Refusal)
    except RefusalError as error:
        if node_release is None:  # The sender may be a proxy.
            raise
        raise RefusalError(error.reason, error.message + describe_mismatch(node_release)) from error
    if not isinstance(reply, Refusal):
        return reply
    if reply.reason not in list(Reason) and status in _RETRYABLE_STATUSES:
        return Refusal(Reason.NODE_BUSY, f"{reply.reason}: {reply.message}")
    if reply.reason == Reason.MALFORMED_REQUEST or reply.message.startswith(_MISSING_ENDPOINT_PREFIX):
        return Refusal(reply.reason, reply.message + describe_mismatch(node_release))
    return reply
