"""For whom the pool waits, and what the administrator can do about it."""

from msgspec.structs import replace

from coframe.node.recovery.finality import list_candidates
from coframe.node.recovery.log_state import LogState
from coframe.node.recovery.mode import AdoptingLog, AwaitingWitnesses
from coframe.node.recovery.procedure import find_missing_replies, read_awaited_witnesses
from coframe.node.recovery.replies import read_replies
from coframe.node.state.ledger import Ledger
from coframe.node.state.records import Records
from coframe.protocol.recovery import RecoveryStatus
from coframe.protocol.witnesses import MissingPromises, choose_witnesses
from coframe.replay.explanation import format_names
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.metadata import MetadataStore

FINALITY_GRACE_PERIOD_MS = 5000  # A shorter wait for acknowledgments is part of every publication.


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
            has_fork=plan.has_fork and not state.is_serving,
        )
    missing = None
    if isinstance(mode, AwaitingWitnesses):
        missing = await _find_missing_promises(metadata, ledger, state, mode)
    elif state.is_serving and state.pending and get_unix_time_ms() > state.pending.time_ms + FINALITY_GRACE_PERIOD_MS:
        status = replace(status, state="awaiting_acknowledgments")
        missing = await _find_missing_acknowledgments(metadata, ledger, records, state, state.pending.index)
    elif state.is_serving and not state.is_head_known:
        status = replace(status, state="awaiting_acknowledgments")  # The sites that have promised are storing it.
    if missing is None:
        return status
    return replace(
        status,
        missing_site_count=missing.site_count,
        pending_sites=missing.site_names,
        needs_administrator=missing.needs_administrator,
    )


async def _find_missing_promises(
    metadata: MetadataStore, ledger: Ledger, state: LogState, mode: AwaitingWitnesses
) -> MissingPromises | None:
    changes, members = await read_awaited_witnesses(metadata, ledger.log, state), await ledger.list_members()
    replies = await read_replies(metadata, mode.epoch)
    missing = find_missing_replies(changes, state.final_index, members, replies, mode.plan)
    if missing is None and (mode.plan.lacks_headers or mode.epoch.era > (state.tail.epoch or mode.epoch).era):
        names = tuple(member.name for member in members if member.is_active_site and member.name not in replies)
        return MissingPromises(1, names, False)  # Any site may hold the headers, or the log of that era.
    return missing


async def _find_missing_acknowledgments(
    metadata: MetadataStore, ledger: Ledger, records: Records, state: LogState, index: int
) -> MissingPromises | None:
    sets = [change.witnesses for change in await ledger.log.read_witnesses(state) if change.witnesses.names]
    if not sets:
        round_state, members = await ledger.get_state(), await ledger.list_members()
        sets = [choose_witnesses(*await list_candidates(ledger, records, round_state, members))]
    stored_names = {
        name for name, reply in (await read_replies(metadata, state.mode.epoch)).items() if reply.index >= index
    }
    for witnesses in sets:
        if missing_count := witnesses.count_missing_writes(stored_names):
            names = sorted(name for group in witnesses.list_absent_groups(stored_names) for name in group)
            return MissingPromises(missing_count, tuple(names), False)
    return None


def describe_recovery(status: RecoveryStatus) -> str | None:
    """Return for whom the pool waits and what to do, or None if it is serving."""
    if status.state == "serving":
        return None
    if status.has_fork:
        return (
            f"The pool is read-only, since a site holds another revision {status.head_revision} than its nodes. Start "
            "them from the disks or the backup that has the site's revision, or keep theirs with `coframe pool "
            "reconcile --abandon-sites`."
        )
    if not status.missing_site_count:
        if status.needs_administrator:
            return "The pool is read-only until an administrator confirms its state: run `coframe pool reconcile`."
        return "The pool is read-only while its nodes recover. If this lasts, see `log_step_failed` in their logs."
    sites = f"{status.missing_site_count} more of these sites: {format_names(status.pending_sites) or 'none is left'}"
    if status.state == "recovering":
        cause = f"The pool is read-only, since its nodes may have started from old disks. It waits for {sites}"
    else:
        cause = f"The newest revision is withheld, and no round opens, until it is stored by {sites}"
    return (
        f"{cause}. Have them start `coframe site run`. If they are gone for good, run `coframe pool reconcile "
        "--abandon-sites`, which gives up whatever only they have stored."
    )
