"""The pool's small replicated records, and every transaction on them.

Each write is conditional, and False means that the caller must read again: either another writer won, or an earlier
attempt of the same write committed after it timed out. No compared value ever recurs, so a late copy of a write fails:
rounds and slots only advance, and settings and members have a generation.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from functools import partial
from operator import attrgetter
from typing import Any, Literal, TypeVar

from msgspec import UNSET, UnsetType, field
from msgspec.structs import replace

from coframe.node.keys.node_keys import NodeKeys
from coframe.node.recovery.entry_content import (
    BLOCK_SIZE,
    ROUND_BLOCK_SIZE,
    SIGNED_CHANGE_BLOCK_SIZE,
    compute_round_block_size,
)
from coframe.node.recovery.event_records import build_event_record
from coframe.node.recovery.log_state import WITNESSES_KEY
from coframe.node.recovery.pool_log import PoolLog
from coframe.node.state.archives import POOL_MARKER_KEY
from coframe.node.state.change_records import (
    ANCHOR_KEY,
    AUTHORITY_PREFIX,
    CARRYOVER_CLAIM_KEY,
    CHANGE_PREFIX,
    REQUEST_HASH_KEY,
    build_change,
    build_indexed_records,
    decode_changes,
)
from coframe.node.state.completed_requests import COMPLETED_REQUEST_PREFIX
from coframe.node.state.enrollments import ENROLLMENTS_PREFIX, EnrollmentRecords
from coframe.node.state.late_audit_records import LATE_AUDIT_PREFIX, LateAudit, select_passed_sites
from coframe.node.state.node_set import NODE_REQUEST_KEY
from coframe.node.state.reader_records import READER_CHANGE_PREFIX, build_reader_records
from coframe.protocol.administration import CarryoverClaim, build_first_anchor
from coframe.protocol.answer_signatures import AnswerSignature
from coframe.protocol.api import Phase, PoolSettings
from coframe.protocol.approvals import SettingsChange
from coframe.protocol.attestations import VerdictDigest
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import (
    Count,
    Digest,
    HashedMessage,
    Message,
    RoundVersion,
    decode_message,
    encode_message,
    hash_bytes,
    hash_message,
)
from coframe.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.events import Event, EventKind, describe_member_change, describe_own_key_change
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.members import Member, Role, Standing
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.readers import find_reader_action
from coframe.protocol.rounds import (
    Commitment,
    Refusal,
    RefusedAttempt,
    Revision,
    RoundRecord,
    RoundReport,
    RoundResult,
    Submission,
    Verdict,
    hash_round_secret,
)
from coframe.protocol.signatures import Signature, Signed, attach_signatures, get_signatures
from coframe.protocol.trust import TrustRoot
from coframe.storage.metadata import MetadataStore, ValuePrefix, compute_prefix_range

STATE_KEY = "round"  # This key and the next are watched as prefixes, so no other key may start with them.
SETTINGS_KEY = "settings"
REVERT_ROUND_KEY = "revert_round"  # The newest round that had opened at the latest request for a revert, in decimal.
MEMBERSHIP_VERSION_KEY = "membership_version"  # Changes with each member write that an opening must not miss.
JOIN_VERSION_KEY = "join_version"  # Changes with each join. An opening omits those that commit after its read.
MEMBER_PREFIX = "members/"
MEMBER_KEY_PREFIX = "member_keys/"  # Public key to member name. A key never passes to another member.
MEMBER_GENERATION_PREFIX = "member_generations/"  # The number of writes to a member's record, in decimal.
KEY_WITHDRAWAL_PREFIX = "key_withdrawals/"  # The newest round in which an administrator withdrew a site's key.
SLOT_PREFIX = "slots/"
INLINE_ANSWER_PREFIX = f"{SLOT_PREFIX}answers/"  # By digest: small answers whose blobs may not be durable.
ATTEMPT_PREFIX = "attempts/"  # By the round whose report will list them.
ROUND_TIME_PREFIX = "elapsed/"  # A recent round time in decimal milliseconds.
REVISION_PREFIX = "revisions/"
RESULT_PREFIX = "results/"
CONFIG_PREFIX = "configs/"  # By digest, each configuration that the settings have named. A recovery needs its content.
CARRYOVER_KEY = "carryover"
OPENING_KEY = "opening"  # What a recovery needs to rebuild the blobs of the newest opening that wrote any.
INTERRUPTED_AUDITS_KEY = "interrupted_audits"  # A round, and the sites that had no verdict in it at a recovery.
LOGGED_TRUST_VERSION_KEY = "key_log/version"  # Of the newest trust chain that has a log entry.
# The records that the pool log carries. Every write to one of them goes through ``PoolLog.transact``, except a round's
# close. A recovery derives the revisions and results from the logged round states.
LOGGED_PREFIXES = (
    STATE_KEY,
    SETTINGS_KEY,
    REVERT_ROUND_KEY,
    MEMBER_PREFIX,
    KEY_WITHDRAWAL_PREFIX,
    ENROLLMENTS_PREFIX,
    CONFIG_PREFIX,
    CARRYOVER_KEY,
    OPENING_KEY,
    WITNESSES_KEY,
    POOL_MARKER_KEY,
    READER_CHANGE_PREFIX,
    AUTHORITY_PREFIX,
    NODE_REQUEST_KEY,
)
MEMBERS_PER_TRANSACTION = 500  # Up to seven operations each.

PHASES: tuple[Phase, ...] = ("open", "closed", "ended")
MessageT = TypeVar("MessageT", bound=Message)


class RoundState(Message, frozen=True):
    """The one key that every transition compares and swaps.

    A delta can be pinned and saved only while the round is open. A closed round still takes answers and verdicts, and
    is sealed once every saved delta has a verdict: nothing can change after that.
    """

    phase: Phase
    head: Revision
    record: RoundRecord | None = None  # None before the first round.
    secret: Digest | None = None  # Must not leave the nodes before the round has ended.
    opened_at_ms: Count = 0  # Unix time; only the opening schedule uses it.
    is_revert: bool = False
    result: RoundResult | None = None  # Of the newest round that has ended.
    version: Literal[1] = 1
    abort: Refusal | UnsetType = UNSET  # Once it is set, the round can only end with this skip.
    # By the hash of ``head``, ``record`` or ``result``, and by key: the signatures of the nodes that computed it.
    signatures: dict[Digest, dict[Digest, Signature]] | UnsetType = UNSET

    def with_signatures(self, signed: Iterable[Signed[Any] | None]) -> "RoundState":
        """Add the signatures in ``signed``, and drop those of messages that this state does not have."""
        added = {hash_message(item.message): get_signatures(item) for item in signed if item and item.signer}
        digests = {hash_message(message) for message in (self.head, self.record, self.result) if message is not None}
        kept = {digest: value for digest, value in ((self.signatures or {}) | added).items() if digest in digests}
        return replace(self, signatures=kept or UNSET)

    def find_signed(self, message: HashedMessage) -> Signed[Any] | None:
        """Return ``message`` with its stored signatures, which are not verified."""
        signatures = (self.signatures or {}).get(hash_message(message))
        return attach_signatures(message, signatures) if signatures else None

    def is_signed(self, trust_root: TrustRoot, message: HashedMessage) -> bool:
        """Return whether the threshold of regions has signed ``message``, with keys that may be revoked by now."""
        if (signed := self.find_signed(message)) is None:
            return False
        try:
            trust_root.verify_stored_message(signed, trust_root.region_threshold)
        except RefusalError:
            return False
        return True

    @property
    def round_number(self) -> int:
        return self.record.round_number if self.record else 0

    def require_record(self) -> RoundRecord:
        if self.record is None:
            raise RefusalError(Reason.WRONG_ROUND, "no round has opened yet")
        return self.record

    def check_inputs(self) -> None:
        """Raise ``IntegrityError`` if a host has replaced what the signed record of the round in progress names."""
        if self.phase != "ended" and (record := self.require_record()).anchor_hash is not UNSET:
            report_hash = self.result.report.digest if self.result else UNSET
            actual = report_hash, hash_message(self.head), hash_round_secret(self.secret or "")
            if actual != (record.previous_report_hash, record.parent_hash, record.secret_hash):
                raise IntegrityError(f"round {record.round_number} opened with another report, head or secret")

    @property
    def ended_round_number(self) -> int:
        return self.result.round_number if self.result else 0

    @property
    def next_report_round(self) -> int:
        """The round whose report lists what is recorded now. A closed round's report no longer changes."""
        return self.round_number + (self.phase != "open")

    @property
    def position(self) -> tuple[int, int, bool]:
        """Increases with every transition."""
        return self.round_number, PHASES.index(self.phase), self.abort is not UNSET


class RoundCarryover(Message, frozen=True):
    """What the next round takes from the newest report. It outlives the loss of that report."""

    round_number: Count = 0
    standings: dict[str, Standing] = field(default_factory=dict)
    history: GateHistory = GateHistory()
    best_revision: Count = 0
    format_version: RoundVersion | None = None

    @classmethod
    def from_report(cls, report: RoundReport) -> "RoundCarryover":
        history = replace(report.get_next_history(), shares=UNSET)  # They are large, and name blobs of lost rounds.
        return cls(report.record.round_number, report.standings, history, report.best_revision, report.version)

    def build_claim(self, report: BlobRef | None) -> CarryoverClaim:
        content_hash = hash_bytes(encode_message((self.standings, self.history)))
        return CarryoverClaim(self.round_number, report, content_hash, self.best_revision)


class Slot(Message, frozen=True):
    """One participant's submission in the current round."""

    commitment: Signed[Commitment]
    node_index: Count | None = None  # The node that received the payload; None until the payload is saved.
    answers: tuple[BlobRef, ...] = ()
    verdict: Verdict | None = None
    decided_at_ms: Count = 0
    version: Literal[1] = 1
    attestation: Signed[VerdictDigest] | UnsetType = UNSET  # Of the two regions that computed ``verdict``.
    answer_signatures: tuple[AnswerSignature, ...] | UnsetType = UNSET  # With several regions, one for each answer.

    @property
    def participant(self) -> str:
        return self.commitment.message.participant

    @property
    def is_saved(self) -> bool:
        return self.node_index is not None

    @property
    def is_pending(self) -> bool:
        return self.is_saved and self.verdict is None

    @property
    def is_answered(self) -> bool:
        return len(self.answers) == EXCHANGE_COUNT

    @property
    def progress(self) -> int:
        """Increases with every write to the slot, but for a verdict that omits answers which full disks refused."""
        return self.is_saved + len(self.answers) + (self.verdict is not None)

    @property
    def is_accepted(self) -> bool:
        return self.verdict is not None and self.verdict.refusal is None


def list_submissions(slots: Iterable[Slot]) -> tuple[Submission, ...]:
    """Return the slots that have a verdict, sorted by participant."""
    return tuple(
        Submission(slot.commitment, slot.answers, slot.verdict, slot.decided_at_ms)
        for slot in sorted(slots, key=lambda slot: slot.participant)
        if slot.verdict is not None
    )


def format_numbered_key(prefix: str, number: int) -> str:
    return f"{prefix}{number:016d}"


def _format_slot_key(round_number: int, participant: str) -> str:
    return f"{format_numbered_key(SLOT_PREFIX, round_number)}/{participant}"


def build_slot_record(slot: Slot) -> dict[str, bytes]:
    return {_format_slot_key(slot.commitment.message.round_number, slot.participant): encode_message(slot)}


def _build_state_conditions(state: RoundState) -> dict[str, bytes | None]:
    """Return small conditions that hold only while ``state``, which has committed, is current.

    etcd logs every compared value, and the record can be large. The fields that sort before it include the phase and
    the abort, and the absence of the next result bounds the round. Release 0.2.0 writes the same keys.
    """
    encoded = encode_message(replace(state, record=None, result=None))
    next_result_key = format_numbered_key(RESULT_PREFIX, state.round_number + (state.phase == "ended"))
    return {STATE_KEY: ValuePrefix(encoded[: encoded.index(b',"record":')]), next_result_key: None}


def _admits_administrator(previous: Member | None, member: Member) -> bool:
    if member.role is not Role.ADMINISTRATOR or member.is_revoked:
        return False
    fields = attrgetter("role", "is_revoked", "public_key", "invitation_hash")
    return previous is None or fields(previous) != fields(member)


def withdraws_site_key(previous: Member | None, member: Member) -> bool:
    if previous is None or not previous.is_active_site:
        return False
    return not member.is_active_site or member.public_key != previous.public_key


def advance_settings(current: PoolSettings, settings: PoolSettings) -> PoolSettings:
    return replace(settings, generation=1 if current.generation is UNSET else current.generation + 1)


class Ledger:
    def __init__(self, metadata: MetadataStore, keys: NodeKeys | None = None) -> None:
        """Logged writes need ``keys``."""
        self._metadata, self._keys = metadata, keys
        self.log = PoolLog(metadata, keys, LOGGED_PREFIXES)
        self.enrollments = EnrollmentRecords(metadata)

    async def _get_message(self, key: str, message_type: type[MessageT]) -> MessageT | None:
        value = await self._metadata.get(key)
        return None if value is None else decode_message(value, message_type)

    async def _require_message(self, key: str, message_type: type[MessageT]) -> MessageT:
        message = await self._get_message(key, message_type)
        if message is None:
            raise UnavailableError(f"the pool's metadata has no {key!r} record yet")
        return message

    async def _list_numbered(self, prefix: str, start: int, limit: int, message_type: type[MessageT]) -> list[MessageT]:
        start_key, end_key = format_numbered_key(prefix, start), format_numbered_key(prefix, start + limit)
        values = await self._metadata.get_range(start_key, end_key)
        return [decode_message(values[key], message_type) for key in sorted(values)]

    async def _watch_messages(
        self, prefix: str, message_type: type[MessageT]
    ) -> AsyncIterator[tuple[bool, list[MessageT]]]:
        async for is_snapshot, values in self._metadata.watch(prefix):
            yield is_snapshot, [decode_message(value, message_type) for value in values.values() if value is not None]

    async def initialize(self, genesis: Revision, administrator: Member, last_round: int | None) -> None:
        """Write the first records and the first log entry, unless they exist."""
        puts = {
            STATE_KEY: encode_message(RoundState("ended", genesis)),
            SETTINGS_KEY: encode_message(PoolSettings(genesis.config, last_round)),
            format_numbered_key(REVISION_PREFIX, 0): encode_message(genesis),
            MEMBER_PREFIX + administrator.name: encode_message(administrator),
            f"{MEMBER_KEY_PREFIX}{administrator.public_key}": administrator.name.encode(),
        }
        anchor, trust_root = build_first_anchor(administrator), self._keys and self._keys.trust_root
        if trust_root and trust_root.region_threshold > 1 and hash_message(anchor) in trust_root.anchor_hashes:
            puts |= {ANCHOR_KEY: encode_message(anchor), REQUEST_HASH_KEY: anchor.request_hash.encode()}
        await self._metadata.transact({STATE_KEY: None}, puts)
        state = await self.get_state()
        await self.log.create_log(state.head.number, has_rounds=state.record is not None)

    # Rounds.

    async def get_state(self) -> RoundState:
        return await self._require_message(STATE_KEY, RoundState)

    def watch_state(self) -> AsyncIterator[tuple[bool, list[RoundState]]]:
        return self._watch_messages(STATE_KEY, RoundState)

    async def _require_signatures(self, state: RoundState, *messages: HashedMessage | None) -> dict[str, bytes | None]:
        """Return the conditions under which ``messages`` have enough signatures in ``state``.

        Once the root has raised the threshold it reads the history for its checkpoint, which must miss no later write.
        """
        if self._keys is None:
            return {}
        if (trust_root := self._keys.trust_root).region_threshold > 1:
            for message in filter(None, messages):
                if not state.is_signed(trust_root, message):
                    raise UnavailableError(f"the {message.hash_domain} lacks the signatures of two regions")
            return {}
        logged = await self._metadata.get(LOGGED_TRUST_VERSION_KEY) if trust_root.chain else None
        if logged is not None and decode_message(logged, tuple[int, int]) > trust_root.trust_version:
            raise UnavailableError("this process has not adopted the pool's newest key set yet")
        return {LOGGED_TRUST_VERSION_KEY: logged}

    async def open_round(
        self,
        previous: RoundState,
        opened: RoundState,
        settings: PoolSettings,
        opening_version: bytes | None,
        conditions: Mapping[str, bytes | None] | None = None,
        puts: Mapping[str, bytes] | None = None,
    ) -> bool:
        """``opening_version`` must have been read before the members from which the roster was built."""
        expected = {
            **(conditions or {}),
            STATE_KEY: encode_message(previous),
            SETTINGS_KEY: encode_message(settings),
            MEMBERSHIP_VERSION_KEY: opening_version,
            **await self._require_signatures(opened, opened.require_record()),
        }
        puts = {**(puts or {}), STATE_KEY: encode_message(opened)}
        return await self.log.transact(expected, puts, event="round_opened", block_size=ROUND_BLOCK_SIZE)

    async def close_round(self, state: RoundState, abort: Refusal | UnsetType = UNSET) -> RoundState | None:
        """``abort`` also applies to a closed round, and then fails the write of any publication in progress."""
        closed = replace(state, phase="closed", abort=abort)
        expected, puts = {STATE_KEY: encode_message(state)}, {STATE_KEY: encode_message(closed)}
        if abort is not UNSET:
            event = Event(EventKind.ROUND_ABORTED, abort.message, round_number=state.round_number)
            puts |= build_event_record((await self.log.refresh()).tail.index, [event])
        return closed if await self._metadata.transact(expected, puts) else None

    async def end_round(
        self,
        state: RoundState,
        result: RoundResult,
        revision: Revision | None,
        carryover: RoundCarryover,
        signed: Sequence[Signed[Any] | None] = (),
    ) -> RoundState | None:
        """Create the revision, if there is one, record the result and delete the slots, all atomically.

        ``signed`` has ``result``, ``revision`` and the carryover's claim with the computing nodes' signatures.
        """
        ended = replace(state, phase="ended", head=revision or state.head, result=result).with_signatures(signed)
        expected: dict[str, Message | None] = {STATE_KEY: state}
        puts: dict[str, Message] = {
            STATE_KEY: ended,
            CARRYOVER_KEY: carryover,
            format_numbered_key(RESULT_PREFIX, result.round_number): result,
        }
        if claim := next((item for item in signed if item and isinstance(item.message, CarryoverClaim)), None):
            puts[CARRYOVER_CLAIM_KEY] = claim
        if revision is not None:
            revision_key = format_numbered_key(REVISION_PREFIX, revision.number)
            expected[revision_key], puts[revision_key] = None, revision
            if state.is_revert and await self.is_revert_started(state, settings := await self.get_settings()):
                completed = advance_settings(settings, replace(settings, revert_to=None))
                expected[SETTINGS_KEY], puts[SETTINGS_KEY] = settings, completed
        prefixes = [SLOT_PREFIX, ROUND_TIME_PREFIX, format_numbered_key(ATTEMPT_PREFIX, result.round_number)]
        # Sites know both numbers, and the larger one approximates the roster's size.
        quorum = state.record.quorum if state.record else 0
        site_count = max(2 * quorum, result.summary.submission_count if result.summary else 0)
        conditions = {key: None if value is None else encode_message(value) for key, value in expected.items()}
        if state.abort is UNSET:  # An abort computes nothing.
            conditions |= await self._require_signatures(ended, result, revision)
        is_committed = await self.log.transact(
            conditions,
            {key: encode_message(value) for key, value in puts.items()},
            prefixes,
            event="round_ended",
            block_size=compute_round_block_size(site_count),
            revision=revision,
        )
        return ended if is_committed else None

    async def get_carryover(self) -> RoundCarryover | None:
        """Return None until a round has ended in a pool with a log."""
        return await self._get_message(CARRYOVER_KEY, RoundCarryover)

    async def is_revert_started(self, state: RoundState, settings: PoolSettings) -> bool:
        """Return whether the round in progress serves the pending revert, and not an earlier one to the same target."""
        if state.phase == "ended" or not state.is_revert or state.require_record().base_revision != settings.revert_to:
            return False
        return int(await self._metadata.get(REVERT_ROUND_KEY) or 0) < state.round_number

    async def get_round_time(self, round_number: int) -> int:
        return int(await self._metadata.get(format_numbered_key(ROUND_TIME_PREFIX, round_number)) or 0)

    async def put_round_time(self, round_number: int, time_ms: int) -> None:
        """A late copy stores an earlier time, which only lengthens the round after a restart of all nodes."""
        puts = {format_numbered_key(ROUND_TIME_PREFIX, round_number): b"%d" % time_ms}
        await self._metadata.transact({format_numbered_key(RESULT_PREFIX, round_number): None}, puts)

    # Attempts that were refused before a receipt.

    async def record_attempt(self, state: RoundState, attempt: RefusedAttempt) -> bool:
        """Keep a site's newest attempt at the open round, and its newest at any earlier one.

        An attempt after a round's close belongs to the next report, so a closed round's attempts never change.
        """
        report_round = state.next_report_round
        age = "current" if attempt.round_number == report_round else "earlier"
        key = f"{format_numbered_key(ATTEMPT_PREFIX, report_round)}/{attempt.participant}/{age}"
        return await self._metadata.transact(_build_state_conditions(state), {key: encode_message(attempt)})

    async def get_earlier_attempt(self, state: RoundState, participant: str) -> RefusedAttempt | None:
        """Return the site's attempt at a closed round that ``record_attempt`` would replace in ``state``."""
        prefix = format_numbered_key(ATTEMPT_PREFIX, state.next_report_round)
        return await self._get_message(f"{prefix}/{participant}/earlier", RefusedAttempt)

    async def list_attempts(self, report_round: int | None = None) -> list[RefusedAttempt]:
        """Return the attempts that wait for the report of ``report_round``, or with None for any report."""
        prefix = ATTEMPT_PREFIX if report_round is None else format_numbered_key(ATTEMPT_PREFIX, report_round)
        if report_round is not None and await self._is_locally_closed(report_round):
            values = await self._metadata.get_local_range(compute_prefix_range(prefix))
        else:
            values = await self._metadata.get_prefix(prefix)
        attempts = [decode_message(value, RefusedAttempt) for value in values.values()]
        return sorted(attempts, key=lambda attempt: (attempt.participant, attempt.round_number))

    async def _is_locally_closed(self, round_number: int) -> bool:
        """A replica that has the round's close has all of its attempts."""
        value = await self._metadata.get_local(STATE_KEY)
        state = None if value is None else decode_message(value, RoundState)
        return state is not None and (state.round_number, state.phase) == (round_number, "closed")

    # Late audits.

    async def get_late_audit(self, participant: str) -> bytes | None:
        return await self._metadata.get(LATE_AUDIT_PREFIX + participant)

    async def swap_late_audit(
        self, state: RoundState, participant: str, previous: bytes | None, audit: LateAudit
    ) -> bool:
        """It fails unless ``state`` is current, so an audit whose charge has become final replaces no later one."""
        key = LATE_AUDIT_PREFIX + participant
        expected = _build_state_conditions(state) | {key: previous}
        return await self._metadata.transact(expected, {key: encode_message(audit)})

    async def list_late_audits(
        self, report_round: int, standings: Mapping[str, Standing], submissions: Sequence[Submission]
    ) -> tuple[str, ...]:
        """Return ``RoundReport.late_audits``. The caller must know that round ``report_round`` has closed."""
        if self._keys is None or not any(standing.timeout_round for standing in standings.values()):
            return ()
        if await self._is_locally_closed(report_round):
            records = await self._metadata.get_local_range(compute_prefix_range(LATE_AUDIT_PREFIX))
        else:
            records = await self._metadata.get_prefix(LATE_AUDIT_PREFIX)
        arguments = self._keys.trust_root, records, standings, report_round, submissions
        return await asyncio.to_thread(select_passed_sites, *arguments)

    # Slots.

    async def get_slot(self, round_number: int, participant: str) -> Slot | None:
        return await self._get_message(_format_slot_key(round_number, participant), Slot)

    async def get_local_slot(self, round_number: int, participant: str) -> Slot | None:
        """The result may be stale."""
        value = await self._metadata.get_local(_format_slot_key(round_number, participant))
        return None if value is None else decode_message(value, Slot)

    async def list_slots(self, round_number: int) -> list[Slot]:
        values = await self._metadata.get_prefix(_format_slot_key(round_number, ""))
        return [decode_message(value, Slot) for value in values.values()]

    async def list_participants(self, round_number: int) -> list[str]:
        """Return the sites that have a slot."""
        prefix = _format_slot_key(round_number, "")
        return [key.removeprefix(prefix) for key in await self._metadata.list_keys(prefix)]

    async def list_closed_slots(self, round_number: int, omitted_sites: Collection[str]) -> list[Slot] | None:
        """Return the other sites' slots from this node's replica, or None unless the round is closed there.

        Such a replica has every saved slot, but it may lack a later answer or verdict.
        """
        if not await self._is_locally_closed(round_number):
            return None
        prefix = _format_slot_key(round_number, "")
        names = [key.removeprefix(prefix) for key in await self._metadata.list_local_keys(prefix)]
        slots = [await self.get_local_slot(round_number, name) for name in names if name not in omitted_sites]
        # The round's end deletes its slots.
        return list(filter(None, slots)) if await self._is_locally_closed(round_number) else None

    def watch_slots(self, round_number: int) -> AsyncIterator[tuple[bool, list[Slot]]]:
        return self._watch_messages(_format_slot_key(round_number, ""), Slot)

    async def swap_slot(
        self,
        previous: Slot | None,
        slot: Slot,
        open_state: RoundState | None = None,
        inline_answer: bytes | None = None,
    ) -> bool:
        """Replace ``previous`` with ``slot``. Pinning and saving also pass the ``open_state`` that they require.

        ``inline_answer`` is the content of the newest answer of ``slot``.
        A slot with a verdict is never replaced: a node may have added its delta to a sum, or told the site.
        """
        if previous is not None and previous.verdict is not None:
            return False
        key = _format_slot_key(slot.commitment.message.round_number, slot.participant)
        expected = {} if open_state is None else _build_state_conditions(open_state)
        expected[key] = None if previous is None else encode_message(previous)
        puts = {} if inline_answer is None else {INLINE_ANSWER_PREFIX + slot.answers[-1].digest: inline_answer}
        return await self._metadata.transact(expected, {key: encode_message(slot), **puts})

    async def get_inline_answer(self, answer: BlobRef) -> bytes | None:
        return await self._metadata.get(INLINE_ANSWER_PREFIX + answer.digest)

    # The chain.

    async def list_revisions(self, start: int, limit: int) -> list[Revision]:
        return await self._list_numbered(REVISION_PREFIX, start, limit, Revision)

    async def list_results(self, start: int, limit: int) -> list[RoundResult]:
        """Return the results of the rounds from ``start`` up to but excluding ``start + limit``."""
        return await self._list_numbered(RESULT_PREFIX, start, limit, RoundResult)

    async def get_revision(self, number: int) -> Revision:
        return await self._require_message(format_numbered_key(REVISION_PREFIX, number), Revision)

    async def find_final_head(self, state: RoundState) -> Revision:
        """Return the newest revision up to the head of ``state`` that the nodes may sign."""
        number = await self.log.limit_to_final(state.head.number)
        return state.head if number == state.head.number else await self.get_revision(number)

    async def get_result(self, round_number: int) -> RoundResult:
        return await self._require_message(format_numbered_key(RESULT_PREFIX, round_number), RoundResult)

    # Administration.

    async def get_settings(self) -> PoolSettings:
        return await self._require_message(SETTINGS_KEY, PoolSettings)

    def watch_settings(self) -> AsyncIterator[tuple[bool, list[PoolSettings]]]:
        return self._watch_messages(SETTINGS_KEY, PoolSettings)

    async def is_request_completed(self, request_id: str | None) -> bool:
        return request_id is not None and await self._metadata.get(COMPLETED_REQUEST_PREFIX + request_id) is not None

    async def put_settings(
        self,
        settings: PoolSettings,
        previous_hash: str | None,
        is_revert: bool = False,
        request_id: str | None = None,
        config: PoolConfig | None = None,
        review_change: Callable[[PoolSettings], Awaitable[list[Event]]] | None = None,
        read_config: Callable[[BlobRef], Awaitable[PoolConfig]] | None = None,
    ) -> None:
        """Replace the settings, if they still have ``previous_hash``. None replaces whatever they are.

        Equal settings are written too. The new generation cancels any earlier write that has yet to commit.
        ``is_revert`` makes an unchanged ``revert_to`` a new request, which no round that has opened completes.
        ``request_id`` is stored in the same transaction, so a later copy of the request succeeds without a write.
        ``config`` is the content of ``settings.config``.
        ``review_change`` gets the settings that the write replaces, and returns its events or raises.
        """
        while True:
            current, request_hash = await self.get_settings(), await self._metadata.get(REQUEST_HASH_KEY)
            if await self.is_request_completed(request_id):  # After the read: a later commit fails the comparison.
                return
            if previous_hash not in (None, current_hash := hash_message(current)):
                if replace(settings, generation=current.generation) == current and not is_revert:
                    return  # An earlier copy of this request committed.
                message = f"the settings have hash {current_hash}, but the request expects {previous_hash!a}"
                raise RefusalError(Reason.CONFLICT, message)
            expected: dict[str, bytes | None] = {SETTINGS_KEY: encode_message(current), REQUEST_HASH_KEY: request_hash}
            puts = {SETTINGS_KEY: encode_message(advance_settings(current, settings))}
            if config is not None and settings.config != current.config:
                puts[CONFIG_PREFIX + settings.config.digest] = encode_message(config)
            if request_id is not None:
                puts[COMPLETED_REQUEST_PREFIX + request_id] = b"1"
            if settings.revert_to is not None and (is_revert or settings.revert_to != current.revert_to):
                state = await self.get_state()
                expected |= _build_state_conditions(state)
                puts[REVERT_ROUND_KEY] = b"%d" % state.round_number
            events = await review_change(current) if review_change else []
            change = None
            if config is not None and read_config is not None:
                previous_config = None if current.config == settings.config else await read_config(current.config)
                change = build_change(request_hash, (), SettingsChange(current, settings, config), previous_config)
            if await self.log.transact(
                expected,
                puts,
                event="settings_changed",
                events=events,
                block_size=ROUND_BLOCK_SIZE,
                build_indexed_records=partial(build_indexed_records, request_hash, change),
            ):
                return

    async def get_member(self, name: str) -> Member | None:
        return await self._get_message(MEMBER_PREFIX + name, Member)

    async def get_opening_version(self) -> bytes | None:
        """Return a value that changes with each member write, except a join or a member's own key rotation."""
        return await self._metadata.get(MEMBERSHIP_VERSION_KEY)

    async def get_membership_version(self, is_local: bool = False) -> bytes:
        """Return a value that changes with each member write, except a member's own key rotation."""
        read = self._metadata.get_local if is_local else self._metadata.get
        versions = await asyncio.gather(read(MEMBERSHIP_VERSION_KEY), read(JOIN_VERSION_KEY))
        return b"/".join(version or b"" for version in versions)

    async def is_key_withdrawn(self, name: str, round_number: int) -> bool:
        """Return whether an administrator revoked or replaced the key of site ``name`` during ``round_number``."""
        return await self._metadata.get(KEY_WITHDRAWAL_PREFIX + name) == b"%d" % round_number

    async def list_interrupted_audits(self, round_number: int) -> tuple[str, ...]:
        """Return the sites whose answers in ``round_number`` a start from older disks may have lost."""
        value = await self._metadata.get(INTERRUPTED_AUDITS_KEY)
        stored_round, names = (0, ()) if value is None else decode_message(value, tuple[int, tuple[str, ...]])
        return names if stored_round == round_number else ()

    async def get_key_withdrawal_round(self, name: str) -> int:
        """Return the newest round for which ``is_key_withdrawn`` holds, or 0."""
        return int(await self._metadata.get(KEY_WITHDRAWAL_PREFIX + name) or 0)

    async def get_request_hash(self) -> str | None:
        """Return None if the pool stores no signed requests."""
        return (await self._metadata.get(REQUEST_HASH_KEY) or b"").decode() or None

    async def list_stored_requests(self) -> list[SignedRequest]:
        """Return the requests behind the changes that no opening has used, oldest first."""
        changes = decode_changes(await self._metadata.get_prefix(CHANGE_PREFIX))
        return [changes[position].request for position in sorted(changes)]

    async def get_member_generation(self, name: str) -> int:
        return int(await self._metadata.get(MEMBER_GENERATION_PREFIX + name) or 0)

    async def find_member(self, public_key: str) -> Member | None:
        """Return the member that holds or once held ``public_key``."""
        name = await self._metadata.get(MEMBER_KEY_PREFIX + public_key)
        return None if name is None else await self.get_member(name.decode())

    async def find_witness_id(self, name: str, public_key: str) -> str | None:
        """Return the witness ID of the authenticated ``public_key``, or None if a rotation has replaced that key."""
        current_id = await self.enrollments.get_current_id(name)
        member = await self.get_member(name)  # If it still has the key, no reissue lies between the two reads.
        is_current = member is not None and member.public_key == public_key
        return current_id if is_current else await self.enrollments.get_replaced_id(public_key)

    async def list_members(self) -> list[Member]:
        values = await self._metadata.get_prefix(MEMBER_PREFIX)
        return [decode_message(values[key], Member) for key in sorted(values)]

    def watch_members(self) -> AsyncIterator[tuple[bool, list[Member]]]:
        return self._watch_messages(MEMBER_PREFIX, Member)

    async def swap_members(
        self,
        changes: Sequence[tuple[Member | None, Member]],
        is_rotation: bool = False,
        is_own_key: bool = False,
        is_enrollment: bool = False,
    ) -> bool:
        """Apply up to ``MEMBERS_PER_TRANSACTION`` pairs of a previous and a new record.

        ``is_rotation`` marks a member's change of its own key, which it can repeat at will. Such a write excuses no
        unanswered audit. ``is_own_key`` marks that or a join, neither of which fails an opening in progress.
        """
        request_hash = await self._metadata.get(REQUEST_HASH_KEY)
        build_records = partial(build_indexed_records, request_hash, build_change(request_hash, changes))
        expected: dict[str, bytes | None] = {REQUEST_HASH_KEY: request_hash}
        puts: dict[str, bytes] = {}
        keys = [MEMBER_GENERATION_PREFIX + member.name for _, member in changes]
        generations = await self._metadata.get_range(min(keys), max(keys) + "\0") if keys else {}
        for key, (previous, member) in zip(keys, changes, strict=True):
            expected[key], puts[key] = generations.get(key), b"%d" % (int(generations.get(key, 0)) + 1)
            expected[MEMBER_PREFIX + member.name] = None if previous is None else encode_message(previous)
            puts[MEMBER_PREFIX + member.name] = encode_message(member)
            if member.public_key is not None and (previous is None or previous.public_key != member.public_key):
                index_key = MEMBER_KEY_PREFIX + member.public_key
                expected[index_key], puts[index_key] = None, member.name.encode()
        if not is_rotation:
            puts[JOIN_VERSION_KEY if is_own_key else MEMBERSHIP_VERSION_KEY] = hash_bytes(
                b"".join(key.encode() + b"=" + puts[key] for key in keys)
            ).encode()
            withdrawn_names = [member.name for previous, member in changes if withdraws_site_key(previous, member)]
            changes_readers = not is_own_key and any(find_reader_action(*change) for change in changes)
            if withdrawn_names or changes_readers:
                state = await self.get_state()
                expected |= _build_state_conditions(state)
                puts |= {KEY_WITHDRAWAL_PREFIX + name: b"%d" % state.round_number for name in withdrawn_names}
                puts |= build_reader_records(changes, state.round_number)
        if is_own_key:
            events = [describe_own_key_change(*change) for change in changes]
        else:
            puts |= await self.enrollments.build_reissue_records(changes)
            events = [event for change in changes for event in describe_member_change(*change)]
        admitted_names = [member.name for previous, member in changes if _admits_administrator(previous, member)]
        return await self.log.transact(
            expected,
            puts,
            event="members_changed",
            events=events,
            block_size=SIGNED_CHANGE_BLOCK_SIZE if request_hash else BLOCK_SIZE,
            is_enrollment=is_enrollment,
            administrator_names=[] if is_own_key else admitted_names,
            build_indexed_records=build_records,
        )

    async def check_keys_unused(self, public_keys: Iterable[str]) -> None:
        if not (public_keys := list(public_keys)):
            return
        # Every key that was ever used is stored, so read only the range that holds these.
        start_key, end_key = min(public_keys), max(public_keys) + "\0"
        owners = await self._metadata.get_range(MEMBER_KEY_PREFIX + start_key, MEMBER_KEY_PREFIX + end_key)
        for public_key in public_keys:
            if MEMBER_KEY_PREFIX + public_key in owners:
                owner = owners[MEMBER_KEY_PREFIX + public_key].decode()
                raise RefusalError(Reason.CONFLICT, f"public key {public_key} was already registered for {owner!r}")
            owners[MEMBER_KEY_PREFIX + public_key] = b"another member in this request"
