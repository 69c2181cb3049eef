"""Puts a pool into recovery. Every start without a live quorum does this before any worker runs.

To the nodes, a start from snapshots looks like a start after a power failure, so both take this path.
"""

import secrets
from collections.abc import Mapping

from coframe.node.recovery.log_state import LOG_STATE_KEY, LogState
from coframe.node.recovery.mode import Restarted
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.pool_log import Epoch
from coframe.storage.metadata import MetadataStore


def build_recovery_records(records: Mapping[str, bytes], promised_epoch: Epoch | None = None) -> dict[str, bytes]:
    """Return what a store with ``records`` needs to begin a recovery. A pool without a log has no witness to ask."""
    if LOG_STATE_KEY not in records:
        return {}
    state = decode_message(records[LOG_STATE_KEY], LogState).skip_sequence()
    return {LOG_STATE_KEY: encode_message(state.apply_event(Restarted(secrets.token_hex(32), promised_epoch)))}


async def begin_recovery(store: MetadataStore) -> None:
    while (value := await store.get(LOG_STATE_KEY)) is not None:
        if await store.transact({LOG_STATE_KEY: value}, build_recovery_records({LOG_STATE_KEY: value})):
            return
