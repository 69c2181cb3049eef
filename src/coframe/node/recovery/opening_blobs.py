"""Lets a recovery rebuild the newest round's roster and the open round's change proof, which older disks lack.

Both list every member, so the opening's entry has only what distinguishes them from what such disks and the log have.
"""

from collections.abc import Mapping
from contextlib import suppress
from typing import TypeVar

from msgspec import UNSET
from msgspec.structs import replace

from coframe.node.state.change_records import decode_changes
from coframe.node.state.ledger import MEMBER_PREFIX, OPENING_KEY, RoundState
from coframe.node.state.records import Records
from coframe.protocol.administration import ChangeProof, build_proof
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.encoding import Count, Message, decode_message, encode_message
from coframe.protocol.errors import RefusalError
from coframe.protocol.members import Member, MemberName, Roster
from coframe.protocol.rounds import RoundRecord
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.presence import find_blob, has_blob

MAX_OPENING_SIZE = 1 << 20  # A snapshot of the log has the record too, and must fit one transaction.

ValueT = TypeVar("ValueT")


class Opening(Message, frozen=True):
    round_number: Count
    base_roster: BlobRef | None  # That of the previous round. None stands for an empty one.
    roster_changes: Roster  # With only the keys and affiliations that differ from the base's.
    removed_names: tuple[MemberName, ...]
    unaffiliated_names: tuple[MemberName, ...]
    proof: ChangeProof | None  # Without its members.


def _select_changed(base: Mapping[str, ValueT], values: Mapping[str, ValueT]) -> dict[str, ValueT]:
    return {name: value for name, value in values.items() if base.get(name) != value}


def _apply_changed(
    base: Mapping[str, ValueT], changed: Mapping[str, ValueT], removed: tuple[str, ...]
) -> dict[str, ValueT]:
    return {name: base[name] for name in base.keys() - set(removed)} | dict(changed)


async def build_opening_record(
    records: Records, record: RoundRecord, roster: Roster, proof: bytes | None, base_roster: BlobRef | None
) -> dict[str, bytes]:
    """Return nothing if the opening of ``record`` writes no blob."""
    if record.roster == base_roster and proof is None:
        return {}
    base, base_blob = Roster({}), None
    if base_roster is not None:
        with suppress(RefusalError):  # An unreadable roster must not block the opening.
            base, base_blob = await records.get_roster(base_roster), base_roster
    base_affiliations, affiliations = base.affiliations or {}, roster.affiliations or {}
    opening = Opening(
        record.round_number,
        base_blob,
        replace(
            roster,
            public_keys=_select_changed(base.public_keys, roster.public_keys),
            affiliations=_select_changed(base_affiliations, affiliations) or UNSET,
        ),
        tuple(sorted(base.public_keys.keys() - roster.public_keys.keys())),
        tuple(sorted(base_affiliations.keys() - affiliations.keys())),
        None if proof is None else replace(decode_message(proof, ChangeProof), members=()),
    )
    return {OPENING_KEY: value} if len(value := encode_message(opening)) <= MAX_OPENING_SIZE else {}


async def _rebuild_roster(blobs: BlobStore, opening: Opening) -> bytes | None:
    base, changes = Roster({}), opening.roster_changes
    if opening.base_roster is not None:
        if (data := await find_blob(blobs, opening.base_roster, is_majority_sufficient=True)) is None:
            return None
        base = decode_message(data, Roster)
    public_keys = _apply_changed(base.public_keys, changes.public_keys, opening.removed_names)
    affiliations = _apply_changed(base.affiliations or {}, changes.affiliations or {}, opening.unaffiliated_names)
    return encode_message(replace(changes, public_keys=public_keys, affiliations=affiliations or UNSET))


def _rebuild_proof(proof: ChangeProof, logged: Mapping[str, bytes]) -> bytes:
    """Undo every change since the proof's anchor, those after the opening included."""
    members = [decode_message(value, Member) for key, value in logged.items() if key.startswith(MEMBER_PREFIX)]
    changes = proof.changes | decode_changes(logged, proof.anchor.position)
    return replace(build_proof(proof.anchor, members, changes), changes=proof.changes).encode()


async def restore_opening_blobs(blobs: BlobStore, state: RoundState, logged: Mapping[str, bytes]) -> None:
    """Store the roster and the proof of the round of ``state`` if the nodes lack them, and ``logged`` gives them.

    An earlier round's opening gives the roster too, since an opening with the same roster writes no record.
    """
    if (record := state.record) is None or OPENING_KEY not in logged:
        return
    opening = decode_message(logged[OPENING_KEY], Opening)

    async def store_match(blob: BlobRef, data: bytes | None) -> None:
        if data is not None and describe_blob(BlobKind.RECORD, 0, data) == blob:
            await blobs.put(blob, data)

    if not await has_blob(blobs, record.roster, is_majority_sufficient=True):
        await store_match(record.roster, await _rebuild_roster(blobs, opening))
    if state.phase == "ended" or opening.round_number != record.round_number:
        return
    if record.changes and opening.proof and not await has_blob(blobs, record.changes, is_majority_sufficient=True):
        await store_match(record.changes, _rebuild_proof(opening.proof, logged))
