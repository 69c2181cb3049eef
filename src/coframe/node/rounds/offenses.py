"""Finds the refusals that rest on one region's word. With several regions, those change no standing."""

from collections.abc import Iterable, Mapping
from contextlib import suppress

from msgspec.structs import replace

from coframe.node.rounds.cross_check import compute_verdict_digest
from coframe.node.runtime import NodeRuntime
from coframe.node.state.ledger import Ledger, Slot
from coframe.protocol.answer_signatures import are_answers_signed, list_successive_keys
from coframe.protocol.errors import RefusalError
from coframe.protocol.members import Roster
from coframe.protocol.rounds import Submission, Verdict
from coframe.protocol.standings import TIMEOUT_REASONS
from coframe.protocol.trust import TrustRoot


def _is_attested(trust_root: TrustRoot, slot: Slot, verdict: Verdict) -> bool:
    with suppress(RefusalError):
        attestation = slot.attestation and trust_root.verify_stored_message(slot.attestation, 2)
        return attestation == compute_verdict_digest(slot, verdict)
    return False


async def _has_signed_answers(pool: str, ledger: Ledger, roster: Roster, slot: Slot) -> bool:
    keys, signatures = [roster.public_keys[slot.participant]], slot.answer_signatures or ()
    if any(item.public_key not in keys for item in signatures):
        keys = list_successive_keys(pool, keys[0], await ledger.list_stored_requests())
    return are_answers_signed(pool, slot.commitment.message.round_number, keys, slot.answers, signatures)


async def mark_unconfirmed_refusals(
    runtime: NodeRuntime, ledger: Ledger, roster: Roster, slots: Mapping[str, Slot], submissions: Iterable[Submission]
) -> list[Submission]:
    """Mark each timeout that no two regions have signed, and each refusal with an answer that its site has not."""

    async def is_confirmed(slot: Slot, verdict: Verdict) -> bool:
        if verdict.refusal is None:
            return True
        if verdict.refusal.reason in TIMEOUT_REASONS and not _is_attested(runtime.keys.trust_root, slot, verdict):
            return False
        return await _has_signed_answers(runtime.identity.pool_id, ledger, roster, slot)

    return [
        item if await is_confirmed(slots[item.participant], item.verdict) else replace(item, is_unconfirmed=True)
        for item in submissions
    ]
