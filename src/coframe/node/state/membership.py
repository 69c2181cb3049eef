"""Enrollment, invitations, key rotation and the lookup of a member by its key."""

from collections.abc import Sequence

from msgspec.structs import replace

from coframe.aggregation.partial_sum import MAX_CONTRIBUTION_COUNT
from coframe.concurrency.tasks import Notifier
from coframe.node.rate_limits import TokenBucket
from coframe.node.state.ledger import MEMBERS_PER_TRANSACTION, Ledger
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Member, Role

UNKNOWN_CALLER_LOOKUPS_PER_S = 100
INVITATION_TIMEOUT_S = 1.0


class Membership:
    """One process's copy of the member records. A revocation takes effect as soon as the watch delivers it."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._by_name: dict[str, Member] = {}
        self._names_by_key: dict[str, str] = {}
        self._names_by_invitation: dict[str, str] = {}
        self._changes = Notifier()
        self._lookup_budget = TokenBucket(UNKNOWN_CALLER_LOOKUPS_PER_S, 4 * UNKNOWN_CALLER_LOOKUPS_PER_S)

    async def run(self) -> None:
        async for _, members in self._ledger.watch_members():
            for member in members:
                self._by_name[member.name] = member
                if member.public_key is not None:
                    self._names_by_key[member.public_key] = member.name
                if member.invitation_hash is not None:
                    self._names_by_invitation[member.invitation_hash] = member.name
            self._changes.notify()

    async def authenticate_key(self, public_key: str) -> Member:
        member = self._by_name.get(self._names_by_key.get(public_key, ""))
        if member is None or member.is_revoked or member.public_key != public_key:
            # The copy may lag behind an enrollment on another node, so only the store can justify a refusal.
            self._lookup_budget.consume_token("requests with unknown or revoked keys")
            member = await self._ledger.find_member(public_key)
        if member is None:
            raise RefusalError(Reason.UNAUTHENTICATED, f"key {public_key} is not enrolled in this pool")
        if member.is_revoked or member.public_key != public_key:
            raise RefusalError(Reason.UNAUTHENTICATED, f"key {public_key} of {member.name!r} was revoked or replaced")
        return member

    async def redeem_invitation(self, token: str, public_key: str) -> Member:
        """Bind ``public_key`` to the invited member. Repeating the call with the same key is harmless."""
        invitation_hash = hash_bytes(bytes.fromhex(token))
        if invitation_hash not in self._names_by_invitation:
            self._lookup_budget.consume_token("requests with unknown invitations")
            await self._changes.wait_until(lambda: invitation_hash in self._names_by_invitation, INVITATION_TIMEOUT_S)
        while True:
            member = await self._ledger.get_member(self._names_by_invitation.get(invitation_hash, ""))
            if member is None or member.invitation_hash != invitation_hash or member.is_revoked:
                raise RefusalError(Reason.UNAUTHENTICATED, "the invitation is unknown, or was replaced or revoked")
            if member.public_key == public_key:
                return member
            if member.public_key is not None:
                raise RefusalError(Reason.UNAUTHENTICATED, f"the invitation of {member.name!r} was already used")
            await self._replace_key(member, public_key)

    async def rotate_key(self, caller: Member, public_key: str) -> Member:
        while True:
            member = await self._ledger.get_member(caller.name)
            if member is not None and member.public_key == public_key:
                return member
            if member is None or member.is_revoked or member.public_key != caller.public_key:
                raise RefusalError(Reason.UNAUTHENTICATED, f"the key of {caller.name!r} was revoked or replaced")
            await self._replace_key(member, public_key)

    async def _replace_key(self, member: Member, public_key: str) -> None:
        is_swapped = await self._ledger.swap_members([(member, replace(member, public_key=public_key))])
        if not is_swapped and await self._ledger.get_member(member.name) == member:
            await self._ledger.check_keys_unused([public_key])

    async def put_members(self, members: Sequence[Member]) -> None:
        """Create or replace ``members``. The whole list is checked before any record changes."""
        requested = {member.name: member for member in members}
        if len(requested) != len(members):
            message = f"the list has {len(members)} members but only {len(requested)} distinct names"
            raise RefusalError(Reason.MALFORMED_REQUEST, message)
        while True:
            current = {member.name: member for member in await self._ledger.list_members()}
            changes = [(current.get(name), member) for name, member in requested.items() if current.get(name) != member]
            if not changes:
                return
            if not any(map(_is_active_administrator, (current | requested).values())):
                raise RefusalError(Reason.CONFLICT, "the change would leave the pool without an administrator key")
            site_count = sum(
                member.role == Role.SITE and not member.is_revoked for member in (current | requested).values()
            )
            if site_count > MAX_CONTRIBUTION_COUNT:
                message = f"the pool would have {site_count} sites; the limit is {MAX_CONTRIBUTION_COUNT}"
                raise RefusalError(Reason.CONFLICT, message)
            await self._ledger.check_keys_unused(
                member.public_key
                for previous, member in changes
                if member.public_key is not None and (previous is None or previous.public_key != member.public_key)
            )
            changes.sort(key=lambda change: not _is_active_administrator(change[1]))
            for start in range(0, len(changes), MEMBERS_PER_TRANSACTION):
                if not await self._ledger.swap_members(changes[start : start + MEMBERS_PER_TRANSACTION]):
                    break
            else:
                return


def _is_active_administrator(member: Member) -> bool:
    return member.role == Role.ADMINISTRATOR and member.public_key is not None and not member.is_revoked
