"""Makes the late copy of an administrator's request harmless, once any copy of it has completed."""

from collections.abc import Awaitable, Callable
from contextlib import suppress

from coframe.storage.metadata import MetadataStore
from coframe.storage.metadata.write_conditions import WriteCondition, require_for_writes

COMPLETED_REQUEST_PREFIX = "completed_requests/"


class _CompletedError(Exception):
    """Another copy of the request has completed."""


def _check_incomplete(value: bytes | None) -> None:
    if value is not None:
        raise _CompletedError


async def apply_once(metadata: MetadataStore, request_id: str, change: Callable[[], Awaitable[None]]) -> None:
    """Run the idempotent ``change``. None of its transactions commits after any call with this ID has returned."""
    key = COMPLETED_REQUEST_PREFIX + request_id
    with suppress(_CompletedError), require_for_writes(WriteCondition(key, None, _check_incomplete)):
        _check_incomplete(await metadata.get(key))
        await change()
        await metadata.transact({key: None}, {key: b"1"})
