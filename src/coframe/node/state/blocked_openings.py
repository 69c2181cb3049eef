"""Tells the status why a node opens no round: the members or the settings lack their signed requests."""

from coframe.node.state.ledger import SETTINGS_KEY, STATE_KEY, RoundState
from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import Count, Message, decode_message, encode_message
from coframe.storage.metadata import MetadataStore

BLOCKED_OPENING_KEY = "blocked_opening"


class BlockedOpening(Message, frozen=True):
    round_number: Count  # The newest round that had opened.
    settings: PoolSettings
    cause: str


def describe_unauthorized_state(cause: str) -> str:
    return (
        f"No round opens, because {cause}. Unless this follows a recovery or an interrupted command, a host has "
        "written to etcd. Correct the members and the settings, and run `coframe pool adopt`."
    )


async def record_blocked_opening(store: MetadataStore, state: RoundState, settings: PoolSettings, cause: str) -> bool:
    """Return False if ``state`` or ``settings`` are outdated, which explains the failure."""
    value = encode_message(BlockedOpening(state.round_number, settings, cause))
    expected: dict[str, bytes | None] = {STATE_KEY: encode_message(state), SETTINGS_KEY: encode_message(settings)}
    return await store.get(BLOCKED_OPENING_KEY) == value or await store.transact(expected, {BLOCKED_OPENING_KEY: value})


async def describe_blocked_opening(
    store: MetadataStore, state: RoundState, settings: PoolSettings, hides_sites: bool
) -> str | None:
    if state.phase != "ended" or (value := await store.get(BLOCKED_OPENING_KEY)) is None:
        return None
    blocked = decode_message(value, BlockedOpening)
    is_current = (blocked.round_number, blocked.settings) == (state.round_number, settings)
    cause = "the members or the settings lack their signed requests" if hides_sites else blocked.cause
    return describe_unauthorized_state(cause) if is_current else None
