"""The metadata records that authorize the members and the settings. ``protocol/administration.py`` verifies them."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager
from contextvars import ContextVar

from msgspec.structs import replace

from coframe.protocol.administration import ORDERED_PATHS, Anchor, Change, advance_request_hash
from coframe.protocol.approvals import MemberChange, Proposal, SettingsChange
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.pool_config import PoolConfig

AUTHORITY_PREFIX = "authority/"
ANCHOR_KEY = "authority/anchor"
REQUEST_HASH_KEY = "authority/request_hash"  # Changes are stored exactly while it exists and is not empty.
CARRYOVER_CLAIM_KEY = "authority/carryover"  # Of the newest round whose end the regions have computed.
CHANGE_PREFIX = "authority/changes/"  # By position: the index of the log entry. An opening deletes those that it used.
HELD_SUFFIX = "+"  # A change during a recovery has no entry, and sorts between the previous change and the next entry.

_CHANGE: ContextVar[Change | None] = ContextVar("authorizing_change", default=None)


@contextmanager
def _set_change(change: Change | None) -> Iterator[None]:
    token = _CHANGE.set(change)
    try:
        yield
    finally:
        _CHANGE.reset(token)


def authorize_writes(request: SignedRequest) -> AbstractContextManager[None]:
    """Store ``request`` with this task's writes of members and settings."""
    return _set_change(Change(request))


def attach_proposal(proposal: Proposal) -> AbstractContextManager[None]:
    """Also store the ``proposal`` that the current request approves."""
    return _set_change((change := _CHANGE.get()) and replace(change, proposal=proposal))


def get_current_request() -> SignedRequest | None:
    return change.request if (change := _CHANGE.get()) else None


def build_change(
    request_hash: bytes | None,
    members: Sequence[MemberChange] = (),
    settings: SettingsChange | None = None,
    previous_config: PoolConfig | None = None,
) -> Change | None:
    """Return None if the pool stores no changes. ``request_hash`` is the value of ``REQUEST_HASH_KEY``."""
    if not request_hash or (change := _CHANGE.get()) is None:
        return None
    after = change.request.parameters.get("after")
    if change.request.path in ORDERED_PATHS and after != request_hash.decode():
        message = f"the parameter after is {after!a}, expected the request hash {request_hash.decode()}"
        raise RefusalError(Reason.STALE_POSITION, message)
    if settings is not None and change.proposal is not None:
        settings = change.proposal.settings
    members = tuple((previous, member) for previous, member in members if previous != member)
    return replace(change, members=members, settings=settings, previous_config=previous_config)


def build_change_records(position: str, request_hash: bytes, change: Change) -> dict[str, bytes]:
    next_hash = advance_request_hash(request_hash.decode(), change.request).encode()
    return {CHANGE_PREFIX + position: encode_message(change), REQUEST_HASH_KEY: next_hash}


def format_position(entry_index: int) -> str:
    return f"{entry_index:016d}"


def build_indexed_records(request_hash: bytes | None, change: Change | None, entry_index: int) -> dict[str, bytes]:
    return build_change_records(format_position(entry_index), request_hash, change) if change and request_hash else {}


def _find_last_position(records: Mapping[str, bytes]) -> str:
    """``records`` has those under ``AUTHORITY_PREFIX``."""
    positions = [key.removeprefix(CHANGE_PREFIX) for key in records if key.startswith(CHANGE_PREFIX)]
    return max([*positions, decode_message(value, Anchor).position if (value := records.get(ANCHOR_KEY)) else ""])


def build_held_change_records(records: Mapping[str, bytes], change: Change) -> dict[str, bytes]:
    """Return what authorizes a change that a recovery applies to the logged ``records``."""
    if not (request_hash := records.get(REQUEST_HASH_KEY)):
        return {}
    return build_change_records(_find_last_position(records) + HELD_SUFFIX, request_hash, change)


def decode_changes(records: Mapping[str, bytes | None], after_position: str = "") -> dict[str, Change]:
    return {
        key.removeprefix(CHANGE_PREFIX): decode_message(value, Change)
        for key, value in records.items()
        if value is not None and key.startswith(CHANGE_PREFIX) and key > CHANGE_PREFIX + after_position
    }
