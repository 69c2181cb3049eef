"""Makes the stored members and settings an anchor, which counts once the root has signed its hash."""

from msgspec.structs import replace

from coframe.node.state.change_records import (
    ANCHOR_KEY,
    CARRYOVER_CLAIM_KEY,
    CHANGE_PREFIX,
    REQUEST_HASH_KEY,
    decode_changes,
    format_position,
)
from coframe.node.state.ledger import SETTINGS_KEY, STATE_KEY, Ledger, RoundCarryover
from coframe.node.state.records import Records
from coframe.protocol.administration import Anchor, ChangeProof, build_proof, hash_members
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.events import Event, EventKind
from coframe.protocol.rounds import ZERO_DIGEST
from coframe.storage.metadata import MetadataStore

ADOPTION_EVENT = Event(EventKind.SETTINGS_CHANGED, "adopted the stored members and settings with the root key")


async def adopt_stored_state(
    metadata: MetadataStore, ledger: Ledger, records: Records, request_hash: str
) -> ChangeProof:
    """Return the stored anchor with ``request_hash``, and its members. A repeated call returns the same."""
    while True:
        expected = {key: await metadata.get(key) for key in (REQUEST_HASH_KEY, ANCHOR_KEY)}
        if is_adopted := request_hash.encode() in (value := expected[ANCHOR_KEY] or b""):  # It may be malformed.
            anchor = decode_message(value, Anchor)
        elif expected[REQUEST_HASH_KEY] != request_hash.encode():
            # From this write on, each change of a member is stored, and so ``build_proof`` can undo it.
            puts = {REQUEST_HASH_KEY: request_hash.encode()}
            await ledger.log.transact(expected, puts, [CHANGE_PREFIX], event="settings_changed")
            continue
        else:
            position = format_position((await ledger.log.refresh()).tail.index)
            anchor = Anchor(0, ZERO_DIGEST, position=position, request_hash=request_hash)
        members = await ledger.list_members()
        proof = build_proof(anchor, members, decode_changes(await metadata.get_prefix(CHANGE_PREFIX), anchor.position))
        if is_adopted:
            return replace(proof, changes={})
        state, settings = await ledger.get_state(), await ledger.get_settings()
        report = await records.get_latest_report(state)
        carryover = RoundCarryover.from_report(report) if report else RoundCarryover()
        anchor = replace(
            anchor,
            round_number=state.round_number,
            members_hash=hash_members(proof.members),
            config=settings.config,
            last_round=settings.last_round,
            revert_to=settings.revert_to,
            is_revert_started=await ledger.is_revert_started(state, settings),
            requires_approval=bool(settings.requires_approval),
            has_open_deltas=(await records.get_config(settings.config)).has_open_deltas,
            carryover=carryover.build_claim(state.result.report if state.result else None),
        )
        expected |= {STATE_KEY: encode_message(state), SETTINGS_KEY: encode_message(settings)}
        puts = {ANCHOR_KEY: encode_message(anchor), CARRYOVER_CLAIM_KEY: b""}  # That may be of an abandoned round.
        if await ledger.log.transact(expected, puts, event="settings_changed", events=[ADOPTION_EVENT]):
            return ChangeProof(anchor, proof.members, {})
