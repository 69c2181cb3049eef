"""Checks the report from which the next round takes the standings, the gates' history and the best revision.

One node writes the report of an aborted or a lost round. It may only carry on what two regions have computed before.
"""

from contextlib import suppress

from msgspec import UNSET
from msgspec.structs import replace

from coframe.node.runtime import NodeRuntime
from coframe.node.state.ledger import RoundCarryover, RoundState
from coframe.node.state.records import Records
from coframe.protocol.administration import Anchor, CarryoverClaim, UnauthorizedChangeError
from coframe.protocol.encoding import decode_message, hash_message
from coframe.protocol.errors import RefusalError
from coframe.protocol.rounds import RoundReport
from coframe.protocol.signatures import Signed
from coframe.protocol.trust import TrustRoot
from coframe.storage.blobs.presence import has_blob


def _select_claim(trust_root: TrustRoot, anchor: Anchor, stored_claim: bytes | None) -> CarryoverClaim:
    """Return the later of the root's claim and the one that two regions have signed."""
    claim = anchor.carryover or RoundCarryover().build_claim(None)
    with suppress(RefusalError):
        signed = decode_message(stored_claim or b"", Signed[CarryoverClaim])
        if signed.message.round_number > claim.round_number:
            return trust_root.verify_stored_message(signed, trust_root.region_threshold)
    return claim


def _has_inputs_of_record(report: RoundReport, state: RoundState) -> bool:
    """Cover what the claim omits: the shares, and the history with which a revert continues."""
    history, record = report.get_reviewed_history(), report.record
    if report.revision is not None or (history.shares and hash_message(history.shares)) not in (
        UNSET,
        record.shares_hash,
    ):
        return False
    if record.before_revert is UNSET and record.shares_hash is UNSET:
        return True
    return record == state.record and replace(history, penalties={}, shares=UNSET) == record.get_history()


async def check_carryover(
    runtime: NodeRuntime,
    records: Records,
    state: RoundState,
    anchor: Anchor,
    stored_claim: bytes | None,
    is_record_endorsed: bool,
) -> None:
    """Raises ``UnauthorizedChangeError``, or the error of a read. The head of ``state`` is verified elsewhere."""
    claim, report = _select_claim(runtime.keys.trust_root, anchor, stored_claim), await records.get_latest_report(state)
    if state.ended_round_number != state.round_number or claim.round_number < state.head.round_number:
        raise UnauthorizedChangeError(f"no two regions have signed the end of round {state.head.round_number}")
    if report is None or state.result is None or state.result.report == claim.report:
        return
    actual, record = RoundCarryover.from_report(report).build_claim(None), state.record
    # The regions may have opened the round with a best revision that an earlier recovery chose.
    signed_best = record.get_best_after_skip() if record and is_record_endorsed else claim.best_revision
    if not (has_best := actual.best_revision in (claim.best_revision, signed_best)):
        weights = (await records.get_revision(state, claim.best_revision)).weights
        # A recovery that could not reach the weights has chosen a later revision. It also replaces lost ones.
        has_best = actual.best_revision > claim.best_revision and not report.get_next_history().reverts_to_best
        has_best = has_best or not await has_blob(runtime.blobs, weights, is_majority_sufficient=True)
    if actual.content_hash != claim.content_hash or not has_best or not _has_inputs_of_record(report, state):
        raise UnauthorizedChangeError(
            f"the report of round {state.round_number}, which one node wrote, differs from what the regions computed"
        )
