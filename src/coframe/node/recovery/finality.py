"""What a serving pool does with its log: it makes entries final, appoints the witnesses and writes snapshots."""

import math
import secrets
import time
from collections.abc import Iterable

import structlog
from msgspec import UNSET
from msgspec.structs import replace

from coframe.node.recovery import silence
from coframe.node.recovery.entry_content import compute_round_block_size
from coframe.node.recovery.log_state import WITNESSES_KEY, LogState
from coframe.node.recovery.mode import SitesAppointed
from coframe.node.recovery.replies import REWRITE_INTERVAL_S, ReplyTable, list_serving_ids
from coframe.node.state.enrollments import Enrollments
from coframe.node.state.ledger import Ledger, RoundState
from coframe.node.state.records import Records
from coframe.protocol.encoding import encode_message
from coframe.protocol.members import Member
from coframe.protocol.organizations import count_organizations
from coframe.protocol.standings import select_roster_sites
from coframe.protocol.witnesses import WitnessChange, compute_final_index, needs_retired_witness, propose_witnesses
from coframe.storage.clock import get_unix_time_ms

ONLINE_PERIOD_MS = 3000 * REWRITE_INTERVAL_S
MIN_COMPACTED_SIZE = 256 << 10  # A snapshot follows once the later entries exceed both this and the last snapshot.

logger = structlog.get_logger()


async def list_candidates(
    ledger: Ledger, records: Records, round_state: RoundState, members: Iterable[Member]
) -> tuple[list[str], int, dict[str, str]]:
    """Return the next round's roster, its quorum and each site's organization."""
    sites = select_roster_sites(members, await records.get_standings(round_state), round_state.round_number + 1)
    config = await records.get_config((await ledger.get_settings()).config)
    organizations = {site.name: site.organization_key for site in sites}
    return list(organizations), config.rounds.compute_quorum(count_organizations(sites)), organizations


async def awaits_retired_witness(ledger: Ledger, sites: Iterable[Member]) -> bool:
    """Return whether a revision could become final only with a revoked or replaced site. The answer may be stale."""
    changes, enrollments = (
        await ledger.log.read_witnesses(ledger.log.state),
        await ledger.enrollments.read_local_enrollments(),
    )
    return needs_retired_witness(changes, enrollments.collect_active_ids(sites))


def needs_snapshot(state: LogState) -> bool:
    """A snapshot waits for a pending revision, whose entry the sites need to begin their download."""
    return state.pending is None and state.tail.later_size > max(MIN_COMPACTED_SIZE, state.tail.snapshot_size)


class Finality:
    """Every node runs this. Each step is one conditional write, and does nothing if ``state`` is outdated."""

    def __init__(self, ledger: Ledger, records: Records, replies: ReplyTable) -> None:
        self._ledger = ledger
        self._log = ledger.log
        self._records = records
        self._replies = replies
        self._members: tuple[bytes | None, list[Member], Enrollments] | None = None  # With their membership version.
        self._contact_written_at = -math.inf  # Monotonic, so nodes whose clocks differ do not write in turn for ever.

    @property
    def member_count(self) -> int:
        return len(self._members[1]) if self._members else 0

    async def finalize_entries(self, state: LogState) -> None:
        if state.final_index == state.tail.index:
            return
        indices = {name: reply.index for name, reply in self._replies.select_replies(state.mode.epoch).items()}
        final_index = compute_final_index(await self._log.read_witnesses(state), state.final_index, indices)
        if final_index > state.final_index:
            # A reply can reach this process before the entry that it acknowledges.
            updated = state.advance_final_index(min(final_index, state.tail.index))
            if await self._log.swap_state(state, updated) is None:
                await self._log.refresh()

    async def renew_contact(self, state: LogState) -> None:
        """Set ``contact_ms`` while the online witnesses can make entries final."""
        now_ms, interval_ms = get_unix_time_ms(), silence.CONTACT_INTERVAL_MS
        if (
            min(abs(now_ms - (state.contact_ms or 0)), 1000 * (time.monotonic() - self._contact_written_at))
            < interval_ms
        ):
            return
        replies = self._replies.select_replies(state.mode.epoch)
        online_ids = {name for name, reply in replies.items() if reply.polled_at_ms > now_ms - silence.MAX_POLL_AGE_MS}
        sets = [change.witnesses for change in await self._log.read_witnesses(state) if change.witnesses.names]
        if sets and not any(witnesses.count_missing_writes(online_ids) for witnesses in sets):
            if await self._log.swap_state(state, replace(state, contact_ms=now_ms)) is None:
                await self._log.refresh()
            else:
                self._contact_written_at = time.monotonic()

    async def appoint_witnesses(self, state: LogState, round_state: RoundState) -> None:
        """Make the next round's roster the witness set, once enough of its sites are online."""
        changes, version = await self._log.read_witnesses(state), await self._ledger.get_membership_version()
        if self._members is None or self._members[0] != version:
            self._members = (
                version,
                await self._ledger.list_members(),
                await self._ledger.enrollments.read_enrollments(),
            )
        _, members, enrollments = self._members
        names, quorum, organizations = await list_candidates(self._ledger, self._records, round_state, members)
        replies, oldest_ms = self._replies.select_replies(state.mode.epoch), get_unix_time_ms() - ONLINE_PERIOD_MS
        if state.unstored_index is not UNSET and not changes[-1].witnesses.names:
            return  # A recovery from earlier disks awaits only the sites that an administrator's log names.
        if state.awaits_first_sites and not enrollments.collect_active_ids(members) <= list_serving_ids(replies):
            return  # Any one site may hold a later revision of the earlier release.
        online_ids = [witness_id for witness_id, reply in replies.items() if reply.polled_at_ms > max(oldest_ms, 0)]
        witnesses = propose_witnesses(changes, names, quorum, online_ids, organizations, enrollments.counts)
        if witnesses is None:
            return
        updated = replace(state, witness_version=state.sequence + 1)
        if not changes[-1].witnesses.names:
            updated = replace(updated.apply_event(SitesAppointed(secrets.token_hex(32))), contact_ms=get_unix_time_ms())
        puts = {WITNESSES_KEY: encode_message((*changes, WitnessChange(state.tail.index + 1, witnesses)))}
        block_size = compute_round_block_size(len(changes[-1].witnesses.names) + len(names))
        updated, entry_record = self._log.build_append(updated, "witnesses_changed", puts, block_size)
        if await self._log.swap_state(state, updated, puts | entry_record) is None:
            await self._log.refresh()
        else:
            quorums = {"write_quorum": witnesses.write_quorum, "read_quorum": witnesses.read_quorum}
            logger.info("witnesses_appointed", site_count=len(names), **quorums)
