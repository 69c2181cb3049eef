"""Enrollment, invitations, key rotation and the lookup of a member by its key."""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from coframe.aggregation.partial_sum import MAX_CONTRIBUTION_COUNT
from coframe.concurrency.tasks import Notifier
from coframe.node.rate_limits import TokenBucket
from coframe.node.state.ledger import MEMBER_PREFIX, MEMBERS_PER_TRANSACTION, Ledger
from coframe.protocol.administration import MEMBER_KEY_PATH
from coframe.protocol.api import KeyRotation
from coframe.protocol.approvals import MemberChange
from coframe.protocol.authorization import SignedRequest
from coframe.protocol.encoding import decode_message, encode_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import (
    MAX_ORGANIZATION_SITE_COUNT,
    Member,
    Role,
    find_name_defect,
    has_enrollment,
    hash_replaced_members,
)
from coframe.protocol.signatures import Signed
from coframe.storage.metadata.write_conditions import WriteCondition

UNKNOWN_CALLER_LOOKUPS_PER_S = 100
INVITATION_TIMEOUT_S = 1.0
WATCH_TIMEOUT_S = 0.2
MAX_WRITE_COUNT = 5000  # Of one member's record, plus one for each round, for a rotation. Each key is stored for ever.
MAX_STORED_CHANGE_COUNT = 2000  # For a rotation. A snapshot of the pool log has all of them.
MAX_STORED_ROTATION_COUNT = 8  # Of one member, so that it cannot use up ``MAX_STORED_CHANGE_COUNT``.
MAX_SINGLE_READ_COUNT = 16  # For more members, one read of all records is cheaper.

ChangeCheck = Callable[[Sequence[MemberChange]], Awaitable[None]]
"""Gets a request's changes before any is written, and raises to refuse them."""


class Membership:
    """One process's copy of the member records. A revocation takes effect as soon as the watch delivers it."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._by_name: dict[str, Member] = {}
        self._names_by_key: dict[str, str] = {}
        self._names_by_invitation: dict[str, str] = {}
        self._witness_ids: dict[str, tuple[str, str, str | None]] = {}  # By name, with an epoch's nonce and a key.
        self._changes = Notifier()
        self.change_count = 0  # Increases with each change of this copy.
        self.reader_write_count = 0
        self._checked_outage_count, self._check_lock = 0, asyncio.Lock()
        self._lookup_budget = TokenBucket(UNKNOWN_CALLER_LOOKUPS_PER_S, 4 * UNKNOWN_CALLER_LOOKUPS_PER_S)

    async def run(self) -> None:
        async for _, members in self._ledger.watch_members():
            for member in members:
                self._by_name[member.name] = member
                self.reader_write_count += member.is_reader
                if member.public_key is not None:
                    self._names_by_key[member.public_key] = member.name
                if member.invitation_hash is not None:
                    self._names_by_invitation[member.invitation_hash] = member.name
            self.change_count += 1
            self._changes.notify()

    async def wait_for_stored_members(self) -> None:
        """Return once this copy has each member's record from the start of the call, or a later one."""

        def list_differences(members: Iterable[Member]) -> list[Member]:
            return [member for member in members if self._by_name.get(member.name) != member]

        def is_current() -> bool:
            return not list_differences(pending)

        pending = list_differences(await self._ledger.list_members())
        while not await self._changes.wait_until(is_current, WATCH_TIMEOUT_S):
            names = {member.name for member in list_differences(pending)}  # The copy may be newer than the read.
            pending = list_differences(member for member in await self._ledger.list_members() if member.name in names)

    def count_members(self) -> int:
        return len(self._by_name)

    def list_members(self) -> list[Member]:
        """Return this process's copy, sorted by name."""
        return [self._by_name[name] for name in sorted(self._by_name)]

    def list_readers(self) -> list[Member]:
        """Return the members that may read every site's payloads and answers, sorted by name."""
        readers = [member for member in self._by_name.values() if member.is_reader]
        return sorted(readers, key=lambda member: member.name)

    async def authenticate_key(self, public_key: str, admits_revoked: bool = False, outage_count: int = 0) -> Member:
        """``outage_count`` is the ``RoundView``'s. After an outage, reads can succeed before the watch has resumed."""
        if self._checked_outage_count < outage_count:
            async with self._check_lock:
                if self._checked_outage_count < outage_count:
                    await self.wait_for_stored_members()
                    self._checked_outage_count = outage_count
        member = self._by_name.get(self._names_by_key.get(public_key, ""))
        if member is None or member.is_revoked or member.public_key != public_key:
            # The copy may lag behind an enrollment on another node, so only the store can justify a refusal.
            self._lookup_budget.consume_token("requests with unknown or revoked keys")
            member = await self._ledger.find_member(public_key)
            if admits_revoked and (member is None or member.public_key != public_key):
                member = await self._ledger.enrollments.find_previous_holder(public_key) or member
        return _require_key(member, public_key, admits_revoked)

    async def find_witness_id(self, member: Member, epoch_nonce: str | None) -> str | None:
        """A key's enrollment is fixed while the pool serves one epoch. ``epoch_nonce`` is None during a recovery."""
        public_key = member.public_key or ""
        nonce, known_key, witness_id = self._witness_ids.get(member.name, ("", "", None))
        if (nonce, known_key) != (epoch_nonce, public_key):
            witness_id = await self._ledger.find_witness_id(member.name, public_key)
            if epoch_nonce is not None and witness_id is not None:
                self._witness_ids[member.name] = epoch_nonce, public_key, witness_id
        return witness_id

    def get_invited_name(self, invitation_hash: str) -> str | None:
        """Return the member that has yet to redeem the invitation, by this process's copy."""
        member = self._by_name.get(self._names_by_invitation.get(invitation_hash, ""))
        is_invited = member is not None and (member.invitation_hash, member.public_key) == (invitation_hash, None)
        return member.name if member is not None and is_invited else None

    async def fetch_current_member(self, caller: Member) -> Member:
        """Authenticate ``caller`` again by a linearizable read, which needs a quorum."""
        return _require_key(await self._ledger.get_member(caller.name), caller.public_key, admits_revoked=False)

    async def redeem_invitation(self, invitation_hash: str, public_key: str) -> Member:
        """Bind ``public_key`` to the invited member. Repeating the call with the same key is harmless."""
        invited = self._by_name.get(self._names_by_invitation.get(invitation_hash, ""))
        if invited is None or invited.public_key is not None:
            self._lookup_budget.consume_token("requests with unknown or used invitations")
            await self._changes.wait_until(lambda: invitation_hash in self._names_by_invitation, INVITATION_TIMEOUT_S)
        while True:
            member = await self._ledger.get_member(self._names_by_invitation.get(invitation_hash, ""))
            if member is None or member.invitation_hash != invitation_hash or member.is_revoked:
                raise RefusalError(Reason.UNAUTHENTICATED, "the invitation is unknown, or was replaced or revoked")
            if member.public_key == public_key:
                return member
            if member.public_key is not None:
                raise RefusalError(Reason.UNAUTHENTICATED, f"the invitation of {member.name!r} was already used")
            await self._swap_member(member, replace(member, public_key=public_key))

    async def rotate_key(self, caller: Member, public_key: str) -> Member:
        while True:
            member = await self._ledger.get_member(caller.name)
            if member is not None and member.public_key == public_key:
                return member
            if member is None or member.is_revoked or member.public_key != caller.public_key:
                raise RefusalError(Reason.UNAUTHENTICATED, f"the key of {caller.name!r} was revoked or replaced")
            round_number = (await self._ledger.get_state()).round_number
            if (write_count := await self._ledger.get_member_generation(member.name)) >= MAX_WRITE_COUNT + round_number:
                raise RefusalError(
                    Reason.CONFLICT,
                    f"the record of {member.name!r} has changed {write_count} times; the limit for a key rotation is "
                    f"{MAX_WRITE_COUNT} and one more in each round",
                )
            _check_stored_requests(await self._ledger.list_stored_requests(), member.name)
            await self._swap_member(member, replace(member, public_key=public_key), is_rotation=True)

    async def _swap_member(self, member: Member, updated: Member, is_rotation: bool = False) -> None:
        is_swapped = await self._ledger.swap_members([(member, updated)], is_rotation, is_own_key=True)
        is_new_key = updated.public_key != member.public_key
        if not is_swapped and is_new_key and await self._ledger.get_member(member.name) == member:
            # The ledger's message names the key's owner, which a site must not learn.
            try:
                await self._ledger.check_keys_unused(filter(None, [updated.public_key]))
            except RefusalError as error:
                if error.reason != Reason.CONFLICT:
                    raise
                raise RefusalError(Reason.CONFLICT, f"public key {updated.public_key} was already registered") from None

    async def put_members(
        self, members: Sequence[Member], previous_hash: str | None = None, check_changes: ChangeCheck | None = None
    ) -> None:
        """Create or replace ``members``. ``previous_hash`` is ``hash_replaced_members`` of what the caller saw."""
        if (name_count := len({member.name for member in members})) != len(members):
            message = f"the list has {len(members)} members but only {name_count} distinct names"
            raise RefusalError(Reason.MALFORMED_REQUEST, message)

        def list_updates(current: dict[str, Member]) -> list[Member]:
            pending = members
            if previous_hash is not None:
                # An earlier copy of the request may have enrolled some, and they may have joined or been revoked since.
                pending = [item for item in members if not has_enrollment(current.get(item.name), item)]
                if pending and hash_replaced_members(current, pending) != previous_hash:
                    message = (
                        "a listed member has changed since the caller read it, so the request's invitations may be "
                        "invalid; `coframe pool enroll --reissue` writes new ones"
                    )
                    raise RefusalError(Reason.CONFLICT, message)
            for item in pending:
                if item.name not in current and (defect := find_name_defect(item.name)) is not None:
                    raise RefusalError(Reason.MALFORMED_REQUEST, defect)
            return list(pending)

        await self._update_members(list_updates, check_changes)

    async def revoke_members(self, names: Sequence[str]) -> None:
        """Revoke whichever key each member holds when the write commits."""
        current = {member.name: member for member in await self._ledger.list_members()}
        members = require_members(current, names)
        if administrators := [member.name for member in members if member.role == Role.ADMINISTRATOR]:
            await self._update_members(
                lambda current: [replace(item, is_revoked=True) for item in require_members(current, administrators)]
            )

        async def revoke_member(member: Member | None) -> None:
            while member is not None and not member.is_revoked:
                await self._ledger.swap_members([(member, replace(member, is_revoked=True))])
                member = await self._ledger.get_member(member.name)

        async def revoke_batch(batch: Sequence[Member]) -> None:
            """Sites that keep rotating their keys could fail a shared transaction every time, so halve a failed one."""
            if len(batch) == 1:
                await revoke_member(batch[0])
            elif not await self._ledger.swap_members([(item, replace(item, is_revoked=True)) for item in batch]):
                await revoke_batch(batch[: len(batch) // 2])
                await revoke_batch(batch[len(batch) // 2 :])

        others = {item.name: item for item in members if item.role != Role.ADMINISTRATOR and not item.is_revoked}
        pending = [others[name] for name in sorted(others)]
        for start in range(0, len(pending), MEMBERS_PER_TRANSACTION):
            await revoke_batch(pending[start : start + MEMBERS_PER_TRANSACTION])

    async def reinstate_members(self, names: Sequence[str], check_changes: ChangeCheck | None = None) -> None:
        """Lift each member's revocation, and any suspension for a round that has ended."""
        ended_round_number = (await self._ledger.get_state()).ended_round_number
        await self._update_members(
            lambda current: [
                replace(member, is_revoked=False, reinstated_round=ended_round_number)
                for member in require_members(current, names)
            ],
            check_changes,
        )

    async def assign_organizations(
        self, organizations: Mapping[str, str], check_changes: ChangeCheck | None = None
    ) -> None:
        """Move each named member to its organization. Its key and invitation stay valid."""
        await self._update_members(
            lambda current: [
                replace(member, organization=organizations[member.name])
                for member in require_members(current, list(organizations))
            ],
            check_changes,
        )

    async def apply_changes(self, changes: Sequence[MemberChange]) -> None:
        """Write those of ``changes`` that an earlier call has not, unless a record has changed in another way."""

        def list_updates(current: dict[str, Member]) -> list[Member]:
            pending = []
            for previous, member in changes:
                if (stored := current.get(member.name)) == previous:
                    pending.append(member)
                elif not _is_change_applied(previous, member, stored):
                    raise RefusalError(
                        Reason.CONFLICT, f"{member.name!r} has changed since the proposal; propose it again"
                    )
            return pending

        await self._update_members(list_updates)

    async def _update_members(
        self, list_updates: Callable[[dict[str, Member]], Sequence[Member]], check_changes: ChangeCheck | None = None
    ) -> None:
        """Write what ``list_updates`` derives from the current records. All updates are checked before any write."""
        current = {member.name: member for member in await self._ledger.list_members()}
        while True:
            requested = {member.name: member for member in list_updates(current)}
            changes = [(current.get(name), member) for name, member in requested.items() if current.get(name) != member]
            if not changes:
                return
            administrator = next(
                (item for item in (current | requested).values() if item.is_active_administrator), None
            )
            if administrator is None:
                raise RefusalError(Reason.CONFLICT, "the change would leave the pool without an administrator key")
            _check_site_counts((current | requested).values())
            await self._ledger.check_keys_unused(
                member.public_key
                for previous, member in changes
                if member.public_key is not None and (previous is None or previous.public_key != member.public_key)
            )
            if check_changes is not None:
                await check_changes(changes)
            changes.sort(key=lambda change: not change[1].is_active_administrator)
            for start in range(0, len(changes), MEMBERS_PER_TRANSACTION):
                batch = _include_administrator(changes[start : start + MEMBERS_PER_TRANSACTION], administrator)
                has_site = any(member.role is Role.SITE and not member.is_revoked for _, member in batch)
                if not await self._ledger.swap_members(batch, is_enrollment=has_site):
                    break
            else:
                return
            if len(changes) > MAX_SINGLE_READ_COUNT:
                current = {member.name: member for member in await self._ledger.list_members()}
                continue
            # A member that keeps rotating its key would change again during each read of all records.
            for name in dict.fromkeys([administrator.name, *(member.name for _, member in changes)]):
                if (member := await self._ledger.get_member(name)) is not None:
                    current[name] = member


def build_caller_condition(caller: Member, admits_revoked: bool = False) -> WriteCondition:
    """Return the condition that ends a request's writes once its key is revoked or replaced, or has another role."""

    def check_record(value: bytes | None) -> None:
        if admits_revoked and caller.is_revoked:  # It may stand for an earlier enrollment, which has no record.
            return
        member = None if value is None else decode_message(value, Member)
        if (role := _require_key(member, caller.public_key, admits_revoked).role) != caller.role:
            raise RefusalError(Reason.FORBIDDEN, f"the role of {caller.name!r} changed from {caller.role} to {role}")

    return WriteCondition(MEMBER_PREFIX + caller.name, encode_message(caller), check_record)


def _require_key(member: Member | None, public_key: str | None, admits_revoked: bool) -> Member:
    if member is None:
        raise RefusalError(Reason.UNAUTHENTICATED, f"key {public_key} is not enrolled in this pool")
    is_admitted = not member.is_revoked or (admits_revoked and member.role is Role.SITE)
    if not is_admitted or member.public_key != public_key:
        raise RefusalError(Reason.UNAUTHENTICATED, f"key {public_key} of {member.name!r} was revoked or replaced")
    return member


def _check_stored_requests(requests: Sequence[SignedRequest], name: str) -> None:
    """Raise ``RefusalError`` if the member ``name`` may add no rotation to the ``requests`` that await an opening."""
    rotations = (item.decode_body(Signed[KeyRotation]).message for item in requests if item.path == MEMBER_KEY_PATH)
    for subject, count, limit in (
        ("changes", len(requests), MAX_STORED_CHANGE_COUNT),
        (f"key rotations of {name!r}", sum(item.name == name for item in rotations), MAX_STORED_ROTATION_COUNT),
    ):
        if count >= limit:
            message = f"{count} {subject} wait for the next opening, the limit; repeat the rotation in the next round"
            raise RefusalError(Reason.CONFLICT, message)


def _is_change_applied(previous: Member | None, member: Member, stored: Member | None) -> bool:
    """Only a new invitation identifies a write after later ones, such as the member's join."""
    is_new_invitation = member.invitation_hash not in (None, previous and previous.invitation_hash)
    return stored == member or (is_new_invitation and has_enrollment(stored, member))


def _check_site_counts(members: Collection[Member]) -> None:
    counts = Counter(item.organization_key for item in members if item.role == Role.SITE and not item.is_revoked)
    if counts.total() > MAX_CONTRIBUTION_COUNT:
        message = f"the pool would have {counts.total()} sites; the limit is {MAX_CONTRIBUTION_COUNT}"
        raise RefusalError(Reason.CONFLICT, message)
    for organization, count in counts.most_common(1):
        if count > MAX_ORGANIZATION_SITE_COUNT:
            message = f"{organization!r} would have {count} sites; the limit is {MAX_ORGANIZATION_SITE_COUNT}"
            raise RefusalError(Reason.CONFLICT, message)


def _include_administrator(
    changes: list[tuple[Member | None, Member]], administrator: Member
) -> list[tuple[Member | None, Member]]:
    """Make the removal of an administrator conditional on one that remains, which another request may remove."""
    is_removal = any(old and old.is_active_administrator and not new.is_active_administrator for old, new in changes)
    if is_removal and all(member.name != administrator.name for _, member in changes):
        return [*changes, (administrator, administrator)]
    return changes


def require_members(members: dict[str, Member], names: Sequence[str]) -> list[Member]:
    for name in names:
        if name not in members:
            raise RefusalError(Reason.NOT_FOUND, f"no member is named {name!r}")
    return [members[name] for name in names]
