"""Whose promises a recovery needs, and which replies count as one."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from coframe.node.recovery.inputs import read_held_revocations
from coframe.node.recovery.log_state import LogState
from coframe.node.recovery.mode import RecoveryPlan
from coframe.node.recovery.replies import WitnessReply
from coframe.node.recovery.silence import get_contact_ms, is_contact_expired
from coframe.node.state.enrollments import Enrollments
from coframe.node.state.ledger import Ledger
from coframe.protocol.members import Member, Role
from coframe.protocol.witnesses import MissingPromises, WitnessChange, find_missing_promises
from coframe.storage.metadata import MetadataStore


@dataclass(frozen=True)
class PromiseCounter:
    """Describes the installed log, and so holds for one sequence number of the log state."""

    changes: Sequence[WitnessChange]
    final_index: int
    members: Sequence[Member]
    enrollments: Enrollments
    held_revocations: frozenset[str] = frozenset()
    contact_ms: int | None = None  # None never expires.
    restoring_key: str | None = None  # With it, ``contact_ms`` is the time at which that administrator answered.

    @property
    def has_witnesses(self) -> bool:
        return bool(self.changes[-1].witnesses.names)

    @property
    def is_contact_expired(self) -> bool:
        return self.contact_ms is not None and is_contact_expired(self.contact_ms)

    def find_missing_replies(
        self, replies: Mapping[str, WitnessReply], plan: RecoveryPlan | None = None
    ) -> MissingPromises | None:
        """With ``plan``, a promise counts only once its witness has supplied the needs.

        Only the promising key says whose a promise is, since an earlier log may have given it to another enrollment.
        """
        get_id, invited = self.enrollments.get_current_id, [item for item in self.members if item.public_key is None]
        ids_by_key = {member.public_key: get_id(member.name) for member in self.members if member.public_key}
        ids_by_key |= self.enrollments.replaced_ids
        supplying_keys = {
            reply.promising_key for reply in replies.values() if plan is None or plan.needs in (None, reply.supplied)
        }
        promised_ids = {witness_id for key, witness_id in ids_by_key.items() if key in supplying_keys}
        # Neither an administrator nor a member that asks to join has anything to supply.
        keys = {reply.promising_key for reply in replies.values()} - {None}
        administrators = [item for item in self.members if item.role is Role.ADMINISTRATOR and item.public_key in keys]
        joining = [member for member in invited if member.invitation_hash in keys]
        promised_ids |= {get_id(member.name) for member in administrators + joining}
        enrolled_ids = [get_id(member.name) for member in self._list_possible_holders()]
        has_administrator = any(member.is_active_administrator for member in administrators)
        missing = find_missing_promises(self.changes, self.final_index, promised_ids, has_administrator, enrolled_ids)
        if not self.is_contact_expired:
            if self.restoring_key is None:
                return missing
            restorers = [item for item in self.members if item.public_key == self.restoring_key]
            promised_ids |= {get_id(member.name) for member in restorers}
            has_administrator |= any(member.is_active_administrator for member in restorers)
        # Any administrator may have made a discontinuity that these disks and their witnesses predate.
        absent_ids = {get_id(item.name) for item in self._list_possible_holders() if item.role is Role.ADMINISTRATOR}
        absent_ids -= promised_ids
        if has_administrator and not absent_ids:
            return missing
        known = missing or MissingPromises(0, (), False)
        site_count = known.site_count + len(absent_ids.difference(known.witness_ids))
        return MissingPromises(site_count, tuple(sorted(absent_ids.union(known.witness_ids))), not has_administrator)

    def _list_possible_holders(self) -> list[Member]:
        """Return the sites that a later entry may have appointed, and the administrators who may have enrolled more.

        A member that was revoked during this recovery is among them. A sole administrator is awaited as such.
        """
        members = [item for item in self.members if not item.is_revoked or item.name in self.held_revocations]
        administrators = [member for member in members if member.role is Role.ADMINISTRATOR]
        sites = [member for member in members if member.role is Role.SITE]
        return sites + administrators * (len(administrators) > 1)


async def read_promise_counter(metadata: MetadataStore, ledger: Ledger, state: LogState) -> PromiseCounter:
    changes, members = await ledger.log.read_witnesses(state), await ledger.list_members()
    enrollments, held_revocations = await ledger.enrollments.read_enrollments(), await read_held_revocations(metadata)
    contact_ms = get_contact_ms(state, await ledger.get_state())
    restoring_key = state.restoring_key or None
    return PromiseCounter(changes, state.final_index, members, enrollments, held_revocations, contact_ms, restoring_key)
