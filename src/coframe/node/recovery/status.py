"""For whom the pool waits, and what the administrator can do about it."""

from collections.abc import Collection

from msgspec.structs import replace

from coframe.node.recovery.finality import list_candidates
from coframe.node.recovery.inputs import BLOCKED_STEP_KEY, STORAGE_FULL_KEY
from coframe.node.recovery.log_state import LogState
from coframe.node.recovery.mode import AdoptingLog, AwaitingWitnesses, Serving, awaits_later_era
from coframe.node.recovery.promises import PromiseCounter, read_promise_counter
from coframe.node.recovery.replies import list_serving_ids, read_replies
from coframe.node.state.ledger import Ledger
from coframe.node.state.records import Records
from coframe.protocol.members import Role
from coframe.protocol.recovery import RecoveryStatus
from coframe.protocol.witnesses import MissingPromises, choose_witnesses, get_witness_name, needs_retired_witness
from coframe.replay.names import MAX_LISTED_NAMES, format_names
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.metadata import MetadataStore

FINALITY_GRACE_PERIOD_MS = 5000  # A shorter wait for acknowledgments is part of every publication.
EXPIRED_CONTACT_ADVICE = (
    "The nodes' disks are restored or have had no contact with the sites for over an hour, and may predate a "
    "discontinuity, so each administrator must run `coframe pool reconcile`"
)


async def read_recovery_status(
    metadata: MetadataStore, ledger: Ledger, records: Records, state: LogState
) -> RecoveryStatus:
    mode = state.mode
    status = RecoveryStatus("serving" if state.is_serving else "recovering")
    if not isinstance(mode, AdoptingLog) and (plan := mode.plan) is not None:
        status = replace(
            status,
            backup_revision=plan.stored_revision,
            backup_round=plan.stored_round,
            head_revision=plan.head_revision,
            weights_revision=plan.weights_revision,
            round_number=plan.round_number,
            lost_round_count=plan.lost_round_count,
            lacks_revisions=plan.lacks_headers,
            has_fork=plan.has_fork and not state.is_serving,
        )
    if not isinstance(mode, Serving):
        key = STORAGE_FULL_KEY if isinstance(mode, AwaitingWitnesses) else BLOCKED_STEP_KEY
        status = replace(status, is_storage_full=await metadata.get(key) == mode.epoch.nonce.encode())
    if isinstance(mode, AwaitingWitnesses):
        return await _add_missing_promises(metadata, ledger, state, mode, status)
    return await _add_missing_acknowledgments(metadata, ledger, records, state, status) if state.is_serving else status


def _add_missing(status: RecoveryStatus, missing: MissingPromises | None, counter: PromiseCounter) -> RecoveryStatus:
    if missing is None:
        return status
    # A revoked administrator has no daemon, so it is no retired site.
    enrolled = (item for item in counter.members if not item.is_revoked or item.role is Role.ADMINISTRATOR)
    enrolled_ids = {counter.enrollments.get_current_id(item.name) for item in enrolled}
    pending_names = tuple(sorted(set(map(get_witness_name, missing.witness_ids))))
    administrator_names = {member.name for member in counter.members if member.role is Role.ADMINISTRATOR}
    awaited_ids = set(missing.witness_ids)
    groups = {
        tuple(map(get_witness_name, pending_ids))
        for change in counter.changes
        for group in change.witnesses.list_groups()
        if len(pending_ids := sorted(awaited_ids.intersection(group))) > 1
    }
    return replace(
        status,
        pending_groups=tuple(sorted(groups)),
        missing_site_count=missing.site_count,
        pending_sites=pending_names,
        retired_sites=tuple(sorted(set(map(get_witness_name, set(missing.witness_ids) - enrolled_ids)))),
        needs_administrator=missing.needs_administrator,
        has_pending_administrator=not administrator_names.isdisjoint(pending_names),
    )


def _list_other_sites(counter: PromiseCounter, present_ids: Collection[str]) -> tuple[str, ...]:
    return tuple(sorted(counter.enrollments.collect_active_ids(counter.members).difference(present_ids)))


async def _add_missing_promises(
    metadata: MetadataStore, ledger: Ledger, state: LogState, mode: AwaitingWitnesses, status: RecoveryStatus
) -> RecoveryStatus:
    counter, replies = await read_promise_counter(metadata, ledger, state), await read_replies(metadata, mode.epoch)
    missing, plan = counter.find_missing_replies(replies, mode.plan), mode.plan
    if missing is not None:
        awaits_all_members = any(not change.witnesses.names for change in counter.changes)
        administrator_names = {member.name for member in counter.members if member.role is Role.ADMINISTRATOR}
        awaits_administrator = not administrator_names.isdisjoint(map(get_witness_name, missing.witness_ids))
        is_expired = counter.is_contact_expired or awaits_administrator or missing.needs_administrator
        is_contact_expired = is_expired and not awaits_all_members
        status = replace(status, awaits_all_members=awaits_all_members, is_contact_expired=is_contact_expired)
    elif plan.lacks_headers or awaits_later_era(
        mode.epoch, (state.tail.epoch or mode.epoch).era, counter.has_witnesses
    ):
        # Any site may hold the headers, or the log of that era.
        missing = MissingPromises(1, _list_other_sites(counter, replies), False)
    elif plan.missing_confirmation_count:
        sender_ids = [counter.enrollments.get_current_id(name) for name in plan.head_senders or ()]
        missing = MissingPromises(plan.missing_confirmation_count, _list_other_sites(counter, sender_ids), False)
    if plan.missing_confirmation_count:
        status = replace(status, unconfirmed_senders=plan.head_senders or ())
    return _add_missing(status, missing, counter)


async def _add_missing_acknowledgments(
    metadata: MetadataStore, ledger: Ledger, records: Records, state: LogState, status: RecoveryStatus
) -> RecoveryStatus:
    waiting, changes = replace(status, state="awaiting_acknowledgments"), await ledger.log.read_witnesses(state)
    is_withheld = state.pending is not None and get_unix_time_ms() > state.pending.time_ms + FINALITY_GRACE_PERIOD_MS
    if is_withheld or not state.is_head_known:  # In the second case, the sites that have promised are storing it.
        status = waiting
    if not (is_withheld or state.awaits_first_sites or len(changes) > 1):
        return status
    counter, replies = (
        await read_promise_counter(metadata, ledger, state),
        await read_replies(metadata, state.mode.epoch),
    )
    if state.awaits_first_sites:
        absent_ids = _list_other_sites(counter, list_serving_ids(replies))
        missing = MissingPromises(len(absent_ids), absent_ids, False)
        return _add_missing(replace(waiting, awaits_all_members=True), missing, counter) if absent_ids else status
    if not is_withheld and not needs_retired_witness(changes, counter.enrollments.collect_active_ids(counter.members)):
        return status
    sets = [change.witnesses for change in changes if change.witnesses.names]
    if not sets and state.unstored_index:
        return replace(waiting, needs_administrator=True)
    if not sets:
        candidates = await list_candidates(ledger, records, await ledger.get_state(), counter.members)
        sets = [choose_witnesses(*candidates, counter.enrollments.counts)]
    index = state.pending.index if state.pending is not None and is_withheld else changes[-1].index
    stored_ids = {witness_id for witness_id, reply in replies.items() if reply.index >= index}
    for witnesses in sets:
        if missing_count := witnesses.count_missing_writes(stored_ids):
            absent_ids = tuple(witness_id for group in witnesses.list_absent_groups(stored_ids) for witness_id in group)
            return _add_missing(waiting, MissingPromises(missing_count, absent_ids, False), counter)
    return status


def _describe_pending_sites(status: RecoveryStatus, hides_sites: bool) -> str:
    kind = "members" if status.has_pending_administrator else "sites"
    count = f"{'at least ' * bool(status.pending_groups)}{status.missing_site_count}"
    if hides_sites:
        sites = f"{count} more of its {kind}, whose names an administrator can see"
    else:
        sites = f"{count} more of these {kind}: {format_names(status.pending_sites) or 'none is left'}"
    if not status.pending_groups:
        return sites
    rule = "only with all its sites" if status.state == "recovering" else "once, with any of its sites"
    groups = "; ".join(map(format_names, status.pending_groups[:MAX_LISTED_NAMES]))
    return f"{sites}. An organization counts {rule}" + ("" if hides_sites else f" ({groups})")


def describe_recovery(status: RecoveryStatus, hides_sites: bool = False) -> str | None:
    """Return for whom the pool waits and what to do, or None if it is serving."""
    if status.state == "serving":
        return None
    if status.is_storage_full:
        return (
            "The pool is read-only, since its nodes lack the disk space for the weights and records to restore. "
            "Enlarge their disks or raise capacity_bytes, and restart all of them."
        )
    if status.has_fork:
        return (
            f"The pool is read-only, since a site holds another revision {status.head_revision} than its nodes. Start "
            "them from the disks or the backup that has the site's revision, or keep theirs with `coframe pool "
            "reconcile --abandon-sites`."
        )
    if not status.missing_site_count:
        if status.is_contact_expired:
            return f"The pool is read-only. {EXPIRED_CONTACT_ADVICE}."
        if status.needs_administrator and status.state != "recovering":
            return (
                "The new revision is withheld until an administrator has stored the sites' enrollment and any "
                "discontinuity: run `coframe pool reconcile` with the original, writable directory. An administrator "
                "who was enrolled since counts only once no earlier one is left, and then needs --abandon-sites."
            )
        if status.needs_administrator:
            return "The pool is read-only until an administrator confirms its state: run `coframe pool reconcile`."
        return "The pool is read-only while its nodes recover. If this lasts, see `log_step_failed` in their logs."
    sites = _describe_pending_sites(status, hides_sites)
    if status.unconfirmed_senders:
        senders = "some sites" if hides_sites else format_names(status.unconfirmed_senders)
        return (
            f"The pool is read-only, since only {senders} sent revision "
            f"{status.head_revision}, which a stolen disk of a release before 0.5.0 could sign. It waits for {sites}. "
            "If the revision is genuine, start the nodes from the disks that have it, or keep it with `coframe pool "
            "reconcile --abandon-sites`. Otherwise run `coframe pool revoke` for each sender."
        )
    if status.state == "recovering":
        cause = f"The pool is read-only, since its nodes may have started from old disks. It waits for {sites}"
        loss = "gives up whatever only they have stored"
    elif status.awaits_all_members:
        cause = f"No round opens while a site may hold a later revision of the earlier release. It waits for {sites}"
        loss = "gives up whatever only they have stored"
    else:
        cause = f"No round opens, and any new revision is withheld, until the pool's log is stored by {sites}"
        loss = "replaces them as witnesses and keeps every revision"
    remedy = f"Have {'any site among ' * status.has_pending_administrator}them start `coframe site run`"
    if status.state == "recovering" and not status.pending_sites:
        remedy = "Start the nodes from their newest disks, or start any site that was enrolled later"
    if status.state == "recovering" and status.awaits_all_members:
        remedy += (
            "; one that has yet to join must run `coframe site join` (0.6.0 or later), and an administrator "
            "`coframe pool reconcile`"
        )
    if status.is_contact_expired and (status.needs_administrator or status.has_pending_administrator):
        remedy += f". {EXPIRED_CONTACT_ADVICE}"
    if status.has_pending_administrator:
        remedy += ". Revoking an administrator does not end the wait"
    if status.retired_sites:
        names = "some of them" if hides_sites else format_names(status.retired_sites)
        remedy += (
            f". For {names}, that is the daemon with the revoked or replaced key, which can do nothing else with it"
        )
    last_resort = f"Only if they are gone for good, run `coframe pool reconcile --abandon-sites`, which {loss}."
    return f"{cause}. {remedy}. {last_resort}"
