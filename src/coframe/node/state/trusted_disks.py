"""The records with which a recovery under ``--trust-disk`` starts. Only the sites can show that its log is current."""

import secrets
from collections.abc import Mapping

from msgspec.structs import replace

from coframe.node.node_directory import PoolRecord
from coframe.node.state.ledger import READ_ONLY_KEY, RESTORE_KEY, SETTINGS_KEY, STATE_KEY, RoundState
from coframe.node.state.reconciliation import REPORT_PREFIX, RestoreState
from coframe.node.state.rollback_check import TRUSTED_DISKS_REASON
from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import decode_message, encode_message


def require_reconciliation(records: Mapping[str, bytes], pool: PoolRecord) -> dict[str, bytes]:
    """Return ``records`` in the read-only state that ``pool reconcile`` ends."""
    restore_id = secrets.token_hex(32)
    if RESTORE_KEY in records:  # That reconciliation may have finished on the other disks, so every site reports again.
        state = replace(decode_message(records[RESTORE_KEY], RestoreState), restore_id=restore_id, is_final=False)
        kept = {key: value for key, value in records.items() if not key.startswith(REPORT_PREFIX)}
        return kept | {RESTORE_KEY: encode_message(state)}
    round_state, settings = (
        RoundState("ended", pool.genesis),
        PoolSettings(pool.genesis.config, pool.initial_last_round),
    )
    if STATE_KEY in records:
        round_state = decode_message(records[STATE_KEY], RoundState)
        settings = decode_message(records[SETTINGS_KEY], PoolSettings)
    head = round_state.head
    state = RestoreState(restore_id, round_state.round_number, head, head, backup_settings=settings)
    return {**records, RESTORE_KEY: encode_message(state), READ_ONLY_KEY: TRUSTED_DISKS_REASON.encode()}
