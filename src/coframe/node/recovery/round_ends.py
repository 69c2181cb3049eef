"""Whether a rollback could still reopen an ended round."""

from coframe.concurrency.timing import FAILOVER_S
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.recovery.entry_content import decrypt_content
from coframe.node.recovery.pool_log import PoolLog
from coframe.node.state.ledger import STATE_KEY, RoundState
from coframe.protocol.encoding import decode_message


async def wait_for_final_end(log: PoolLog, keys: NodeKeys, round_number: int) -> bool:
    """Return whether the end of the round is final within ``FAILOVER_S``, or no site is a witness."""
    state = await log.refresh()
    if not any(change.witnesses.names for change in await log.read_witnesses(state)):
        return True
    if not state.is_serving:
        return False
    end_index = state.tail.snapshot_index - 1  # An upper bound, since a snapshot replaces entries that are not final.
    for entry in await log.read_entries(state.tail):
        if entry.index > state.final_index:
            records = decrypt_content(keys.get_data_key(entry.key_version), entry.ciphertext).records
            if STATE_KEY in records:
                if decode_message(records[STATE_KEY].encode(), RoundState).round_number > round_number:
                    break
                end_index = entry.index

    def is_final() -> bool:
        return log.state.mode == state.mode and log.state.final_index >= end_index

    return await log.changes.wait_until(is_final, FAILOVER_S)
