"""The members and settings with which a round opens. With several regions, they must follow from signed requests."""

import asyncio
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from coframe.node.keys.history_checker import HistoryChecker
from coframe.node.recovery.chain_plan import lacks_next_inputs
from coframe.node.recovery.inputs import MAX_BATCH_RECORD_COUNT
from coframe.node.rounds.carryover_check import check_carryover
from coframe.node.runtime import NodeRuntime
from coframe.node.state.archives import ArchiveMarkers
from coframe.node.state.change_records import (
    ANCHOR_KEY,
    AUTHORITY_PREFIX,
    CARRYOVER_CLAIM_KEY,
    CHANGE_PREFIX,
    HELD_SUFFIX,
    REQUEST_HASH_KEY,
    decode_changes,
)
from coframe.node.state.ledger import SETTINGS_KEY, Ledger, RoundState, advance_settings
from coframe.node.state.records import Records
from coframe.node.state.seen_changes import SeenChange, hash_change
from coframe.protocol.administration import (
    Anchor,
    Change,
    PoolFacts,
    UnauthorizedChangeError,
    apply_proof,
    build_proof,
)
from coframe.protocol.api import PoolSettings
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.encoding import decode_message, encode_message, hash_message
from coframe.protocol.errors import RefusalError, UnavailableError
from coframe.protocol.members import Member
from coframe.protocol.rounds import ZERO_DIGEST
from coframe.protocol.trust import TrustChain
from coframe.storage.blobs.presence import has_blob


@dataclass(frozen=True)
class OpeningInputs:
    settings: PoolSettings
    members: Sequence[Member]
    conditions: Mapping[str, bytes | None]  # Of the transaction that opens the round.
    puts: Mapping[str, bytes] = field(default_factory=dict)
    anchor: Anchor | None = None
    proof: bytes | None = None  # The blob ``RoundRecord.changes``.


def select_root_keys(
    chain: TrustChain | None, requests: Sequence[SignedRequest], valid_signatures: Collection[str]
) -> set[str]:
    """An earlier root's key may be stolen, so each of its ``requests`` needs one of ``valid_signatures``."""
    if chain is None:
        return set()
    excluded_keys = {request.public_key for request in requests if request.signature not in valid_signatures}
    return (chain.list_root_keys() - excluded_keys) | {keys.signing_key for keys in chain.root.keys}


class InputReader:
    def __init__(self, runtime: NodeRuntime, ledger: Ledger, records: Records, checker: HistoryChecker) -> None:
        self._runtime, self._ledger, self._records, self._checker = runtime, ledger, records, checker
        self._seen_changes: dict[str, SeenChange] | None = None

    async def _load_seen_changes(self) -> dict[str, SeenChange]:
        if self._seen_changes is None:
            stored = await self._runtime.seen_changes.read_changes()
            self._seen_changes = stored if self._seen_changes is None else self._seen_changes
        return self._seen_changes

    async def run(self) -> None:
        """Remember new changes, and delete those that an opening has used."""
        metadata, log, keys = self._runtime.metadata, self._ledger.log, set[str]()
        written = dict(seen_changes := await self._load_seen_changes())
        async for is_snapshot, records in metadata.watch(AUTHORITY_PREFIX):
            keys = set() if is_snapshot else keys.difference(records)
            keys.update(key for key, value in records.items() if value and key.startswith(CHANGE_PREFIX))
            with suppress(RefusalError):  # The opening reports a malformed record, and the next one deletes the rest.
                for position, change in decode_changes(records).items():
                    # A recovery may replace any change that is not final.
                    if change.is_administrative and log.state.is_serving and not position.endswith(HELD_SUFFIX):
                        seen = SeenChange(log.state.mode.epoch, hash_change(change))
                        if seen_changes.setdefault(position, seen).epoch != seen.epoch:
                            seen_changes[position] = seen
                if records.get(REQUEST_HASH_KEY) == b"":
                    seen_changes.clear()
                if seen_changes != written:
                    await self._runtime.seen_changes.write_changes(written := dict(seen_changes))
                if records.get(REQUEST_HASH_KEY) == b"":
                    await self._delete_changes({REQUEST_HASH_KEY: b""}, sorted(keys))
                elif value := records.get(ANCHOR_KEY):
                    last_key = CHANGE_PREFIX + decode_message(value, Anchor).position
                    await self._delete_changes({ANCHOR_KEY: value}, sorted(key for key in keys if key <= last_key))

    async def _delete_changes(self, expected: Mapping[str, bytes | None], keys: Sequence[str]) -> None:
        for start in range(0, len(keys), MAX_BATCH_RECORD_COUNT):
            await self._runtime.metadata.transact(
                expected, {}, delete_keys=keys[start : start + MAX_BATCH_RECORD_COUNT]
            )

    async def read_inputs(
        self, state: RoundState, settings: PoolSettings, position: str | None = None
    ) -> OpeningInputs:
        """Raises ``UnauthorizedChangeError``. ``position`` omits the members' later changes of their own keys."""
        seen_changes, trust_root = dict(await self._load_seen_changes()), self._runtime.keys.trust_root
        members = await self._ledger.list_members()  # First, so that ``build_proof`` gets each of their changes.
        stored = await self._runtime.metadata.get_prefix(AUTHORITY_PREFIX)
        conditions = {ANCHOR_KEY: stored.get(ANCHOR_KEY)}
        if trust_root.region_threshold == 1:
            puts = {REQUEST_HASH_KEY: b""} if stored.get(REQUEST_HASH_KEY) else {}
            return OpeningInputs(settings, members, conditions, puts)
        try:
            anchor = decode_message(stored[ANCHOR_KEY], Anchor) if ANCHOR_KEY in stored else None
            changes = decode_changes(stored, anchor.position if anchor else "")
        except RefusalError as error:
            raise UnauthorizedChangeError("a stored change or the anchor is malformed") from error
        if anchor is None or anchor.round_number != state.round_number:
            if trust_root.checkpoint is None:  # The root has raised the threshold, and has yet to adopt the state.
                return OpeningInputs(settings, members, conditions)
            raise UnauthorizedChangeError(f"the pool has no anchor of round {state.round_number}")
        is_adopted = await self._check_anchor(state, anchor)
        await self._check_seen_changes(seen_changes, anchor, changes)
        await check_carryover(
            self._runtime, self._records, state, anchor, stored.get(CARRYOVER_CLAIM_KEY), not is_adopted
        )
        proof = build_proof(anchor, members, changes)
        if position is not None:
            if any(change.is_administrative for key, change in changes.items() if key > position):
                raise UnavailableError(f"an administrator has made a change after position {position!a}")
            proof = replace(proof, changes={key: change for key, change in changes.items() if key <= position})
        requests = [change.request for change in proof.changes.values()]
        root_keys = select_root_keys(trust_root.chain, requests, self._runtime.keys.root_request_signatures)
        genesis_config, round_number = self._runtime.genesis.config, state.round_number + 1
        facts = PoolFacts(
            trust_root.pool_id, root_keys, genesis_config, state.head.round_number, round_number, state.head.version
        )
        authorized = await asyncio.to_thread(apply_proof, proof, facts)
        effective = await self._check_settings(state, settings, authorized.settings)
        puts = {ANCHOR_KEY: encode_message(authorized.anchor)}
        if effective != settings:
            puts[SETTINGS_KEY] = encode_message(advance_settings(settings, effective))
        encoded = proof.encode() if proof.changes or is_adopted else None
        return OpeningInputs(effective, authorized.members, conditions, puts, authorized.anchor, encoded)

    async def _check_anchor(self, state: RoundState, anchor: Anchor) -> bool:
        """Return True if the root vouches for ``anchor``, and False if the regions that opened the last round do."""
        anchor_hash, record = hash_message(anchor), state.record
        if record is not None and record.anchor_hash == anchor_hash and record.secret_hash != ZERO_DIGEST:
            await self._checker.check_record(record)
            return False
        if anchor_hash not in self._runtime.keys.trust_root.anchor_hashes[-1:]:
            raise UnauthorizedChangeError("neither two regions nor the root have signed the stored anchor")
        return True

    async def _check_seen_changes(
        self, seen_changes: Mapping[str, SeenChange], anchor: Anchor, changes: Mapping[str, Change]
    ) -> None:
        for position, seen in seen_changes.items():
            if position <= anchor.position or seen.epoch != self._ledger.log.state.mode.epoch:
                (await self._load_seen_changes()).pop(position, None)
            elif position not in changes or hash_change(changes[position]) != seen.change_hash:
                raise UnauthorizedChangeError(f"the change at position {position!a} was deleted or replaced")

    async def _check_settings(self, state: RoundState, stored: PoolSettings, authorized: PoolSettings) -> PoolSettings:
        """Return ``stored`` with the revert that the round serves."""
        if (stored.config, stored.requires_approval) != (authorized.config, authorized.requires_approval):
            raise UnauthorizedChangeError("no signed request has set the stored configuration or approval requirement")
        if authorized.last_round is not None and state.round_number >= authorized.last_round:
            raise UnauthorizedChangeError(f"no signed request allows a round after round {authorized.last_round}")
        if stored.revert_to == authorized.revert_to:
            return stored
        # A recovery reverts to the nearest ancestor whose weights remain, also for a lost input. Any other is ignored.
        head_number = state.head.number
        number = head_number if authorized.revert_to is None else min(authorized.revert_to, head_number)
        report, is_revert = await self._records.get_latest_report(state), authorized.revert_to is not None
        if (
            not is_revert
            and report
            and await lacks_next_inputs(self._runtime.blobs, self._ledger, report, is_majority_sufficient=True)
        ):
            number, is_revert = report.best_revision if report.get_next_history().reverts_to_best else number, True
        revision = await self._records.get_revision(state, number)
        while stored.revert_to is not None and revision.number > stored.revert_to:
            if await has_blob(self._runtime.blobs, revision.weights, is_majority_sufficient=True):
                break
            runtime = self._runtime
            markers = ArchiveMarkers(runtime.metadata, self._ledger.log, runtime.blobs, runtime.identity.pool_id)
            await markers.require_pool_archive()
            await self._checker.check_revisions([revision])
            revision = await self._records.get_revision(state, revision.base_revision)
        return replace(stored, revert_to=revision.number if is_revert or revision.number != head_number else None)
