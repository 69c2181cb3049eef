"""Endpoints that let a site check a round without other sites' data: its own entries, readers and cosignatures."""

import asyncio
from functools import partial

from coframe.formats import get_round_format
from coframe.node.api.blob_access import authorize_secret
from coframe.node.api.calls import ANY_ROLE, SITE_ROLE, Call, Route
from coframe.node.state.ledger import RoundState
from coframe.protocol.api import DeltaReader, RosterEntry
from coframe.protocol.blobs import BlobRef
from coframe.protocol.cosignatures import Cosignature
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.entry_proofs import EntryIndex, EntryProof
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Member, Role
from coframe.protocol.report_extracts import ReportExtract, build_extract, build_open_secret
from coframe.protocol.report_proofs import ReportIndex, ReportProof
from coframe.protocol.rounds import Receipt, RoundReport
from coframe.protocol.signatures import Signed, verify_message
from coframe.storage.blobs.presence import is_proof_of_absence

COSIGNATURE_PREFIX = "cosignatures/"  # An auditor's name to its cosignature with the highest round number.


async def _get_roster_blob(call: Call) -> BlobRef:
    context, round_number = call.context, call.get_count("round_number")
    state = context.view.state if context.view.state.round_number >= round_number else await context.view.refresh()
    if not 1 <= round_number <= state.round_number:
        message = f"round {round_number} does not exist; the newest round is {state.round_number}"
        raise RefusalError(Reason.WRONG_ROUND, message)
    if round_number <= state.ended_round_number:
        report = (await context.records.get_ended_round(state, round_number)).report
        if report.skip is not None and report.skip.reason == Reason.ROUND_LOST:
            # A site would take the placeholder's empty roster for the real one, which later rounds share.
            raise RefusalError(Reason.ROUND_LOST, f"the roster of round {round_number} is lost: {report.skip.message}")
        return report.record.roster
    return state.require_record().roster


async def get_roster_entry(call: Call, member: Member) -> RosterEntry:
    context, blob = call.context, await _get_roster_blob(call)
    try:
        public_keys = (await context.records.get_roster(blob)).public_keys
    except RefusalError as error:
        if not is_proof_of_absence(error):
            raise
        raise RefusalError(Reason.ROUND_LOST, f"the round's roster is lost: {error.message}") from error

    async def build_index() -> dict[str, int]:
        # In the order of the names, a change of a site's index would tell who has joined or left.
        data_key, digest = context.runtime.keys.data_key, bytes.fromhex(blob.digest)
        with context.records.older_round_work.measure_work():
            names = sorted(public_keys, key=lambda name: data_key.derive_bytes("roster order", digest, name.encode()))
        return {name: index for index, name in enumerate(names)}

    indices = await context.roster_indices.get_result(blob, build_index)
    return RosterEntry(public_keys.get(member.name), indices.get(member.name, len(indices)), len(indices))


async def get_state_after_round(call: Call) -> RoundState:
    context, round_number, state = call.context, call.get_count("round_number"), call.context.view.state
    if state.ended_round_number < round_number:
        state = await context.view.refresh()
    if not 1 <= round_number <= state.ended_round_number:
        message = f"round {round_number} has no report; the newest ended round is {state.ended_round_number}"
        raise RefusalError(Reason.WRONG_ROUND, message)
    if round_number >= state.head.round_number:
        await context.ledger.log.require_final(state.head.number)
    return state


async def _get_report_index(call: Call) -> ReportIndex | EntryIndex:
    context, round_number, state = call.context, call.get_count("round_number"), await get_state_after_round(call)

    async def build_index() -> ReportIndex | EntryIndex:
        report = (await context.records.get_ended_round(state, round_number)).report
        with context.records.older_round_work.measure_work():
            return get_round_format(report.record.version).records.index_type(report)

    if round_number < state.ended_round_number:  # Here, a request that is cancelled leaves no task waiting.
        await context.records.older_round_work.wait_for_turn()
    return await context.report_indices.get_result(round_number, build_index)


async def get_report_proof(call: Call, member: Member) -> ReportProof | EntryProof:
    return (await _get_report_index(call)).build_proof(member.name)


async def prove_receipt(call: Call, member: Member) -> ReportProof | EntryProof:
    receipt = call.context.runtime.keys.trust_root.verify_stored_message(await call.read_message(Signed[Receipt]))
    actual, expected = (receipt.round_number, receipt.participant), (call.get_count("round_number"), member.name)
    if actual != expected:
        raise RefusalError(Reason.FORBIDDEN, f"the receipt has round and participant {actual}, expected {expected}")
    return (await _get_report_index(call)).prove_receipt(receipt)


async def get_report_extract(call: Call, member: Member) -> ReportExtract:
    index = await _get_report_index(call)
    context, round_number = call.context, call.get_count("round_number")
    await authorize_secret(context, round_number)
    if not (await context.records.get_config(index.report.record.config)).has_open_deltas:
        return build_extract(index, member.name)
    build_secret = partial(asyncio.to_thread, build_open_secret, index.report)
    return build_extract(index, member.name, await context.open_secrets.get_result(round_number, build_secret))


async def get_open_report(call: Call, member: Member) -> RoundReport:
    await call.context.membership.fetch_current_member(member)
    records, round_number = call.context.records, call.get_count("round_number")
    ended = await records.get_ended_round(await get_state_after_round(call), round_number)
    if not (await records.get_config(ended.report.record.config)).has_open_deltas:
        raise RefusalError(Reason.FORBIDDEN, f"round {round_number} has restricted deltas, so no site reads its report")
    await authorize_secret(call.context, round_number)
    return ended.open_report


async def list_readers(call: Call, _: Member) -> list[DeltaReader]:
    return [DeltaReader(item.name, item.role, item.public_key) for item in call.context.membership.list_readers()]


async def list_cosignatures(call: Call, _: Member) -> list[Signed[Cosignature]]:
    values = await call.context.runtime.metadata.get_prefix(COSIGNATURE_PREFIX)
    auditors = [reader for reader in call.context.membership.list_readers() if reader.role == Role.AUDITOR]
    stored = (values.get(COSIGNATURE_PREFIX + auditor.name) for auditor in auditors)
    return [decode_message(value, Signed[Cosignature]) for value in stored if value is not None]


async def put_cosignature(call: Call, member: Member) -> None:
    """The head is not compared with the chain: a disagreement is what the sites must get to see."""
    signed, runtime = await call.read_message(Signed[Cosignature]), call.context.runtime
    cosignature = verify_message(signed, call.public_key)
    actual = cosignature.pool, cosignature.auditor, cosignature.public_key
    if actual != (expected := (runtime.identity.pool_id, member.name, call.public_key)):
        raise RefusalError(Reason.FORBIDDEN, f"the cosignature has pool, auditor and key {actual}, expected {expected}")
    ended_round_number = (await call.context.view.refresh()).ended_round_number
    if cosignature.round_number > ended_round_number:
        message = f"the cosignature is for round {cosignature.round_number}, expected at most {ended_round_number}"
        raise RefusalError(Reason.WRONG_ROUND, message)
    key = COSIGNATURE_PREFIX + member.name
    while True:
        stored = await runtime.metadata.get(key)
        previous = decode_message(stored, Signed[Cosignature]).message if stored else cosignature
        positions = [(item.discontinuity_count or 0, item.round_number) for item in (previous, cosignature)]
        if previous.public_key == cosignature.public_key and positions[0] > positions[1]:
            return
        if await runtime.metadata.transact({key: stored}, {key: encode_message(signed)}):
            return


ROUTES = [
    Route("GET", "/v1/rounds/{round_number}/roster-entry", ANY_ROLE, get_roster_entry),
    Route("GET", "/v1/rounds/{round_number}/proof", SITE_ROLE, get_report_proof),
    Route("POST", "/v1/rounds/{round_number}/proof", SITE_ROLE, prove_receipt),
    Route("GET", "/v1/rounds/{round_number}/extract", SITE_ROLE, get_report_extract),
    Route("GET", "/v1/rounds/{round_number}/open-report", SITE_ROLE, get_open_report),
    Route("GET", "/v1/readers", ANY_ROLE, list_readers),
    Route("GET", "/v1/cosignatures", ANY_ROLE, list_cosignatures),
    Route("PUT", "/v1/cosignature", frozenset({Role.AUDITOR}), put_cosignature),
]
