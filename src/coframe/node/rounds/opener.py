"""Decides whether the next round can open, and opens it with the signatures of two regions."""

import asyncio
import logging
import secrets
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

import structlog
from msgspec.structs import replace

from coframe.concurrency.tasks import run_until_first
from coframe.concurrency.timing import HEARTBEAT_INTERVAL_S, REPORT_LIFETIME_S
from coframe.formats import get_round_format
from coframe.formats.budget import describe_shortening
from coframe.model.layout import get_parameter_count
from coframe.node.control import ControlClient
from coframe.node.keys.cosigning import list_cosigners, merge_regions, request_from_any
from coframe.node.recovery.finality import awaits_retired_witness
from coframe.node.recovery.opening_blobs import build_opening_record
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.record_builder import PROPOSAL_PATH, Proposal, RecordBuilder, describe_roster
from coframe.node.rounds.timer import compute_opening_delay_s
from coframe.node.runtime import NodeRuntime
from coframe.node.state.blocked_openings import describe_unauthorized_state, record_blocked_opening
from coframe.node.state.damaged_records import describe_damage
from coframe.node.state.ledger import Ledger, RoundState
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.protocol.administration import UnauthorizedChangeError
from coframe.protocol.api import PoolSettings
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.members import Member
from coframe.protocol.organizations import count_organizations
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import RoundRecord
from coframe.protocol.signatures import Signed
from coframe.storage.blobs.options import StorageOptions
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.crash_points import CrashPoint, reach_crash_point

FIRST_SITES_CAUSE = "too few upgraded sites are running to confirm the revision that the earlier release stored"
RETIRED_WITNESS_CAUSE = "no revision can become final until revoked or reissued sites have stored their replacement"
WITHHELD_REVISION_CAUSE = "the newest revision is withheld until enough sites have stored the pool's log"
SMALL_POOL_REMEDY = "Enroll more with `coframe pool enroll`, or lower rounds.quorum with `coframe pool configure`"
FULL_POOL_REMEDY = "Add disk space, or set storage.archive_url or storage.retention_round_count in each node.toml"

logger = structlog.get_logger()


class Opener:
    def __init__(
        self,
        runtime: NodeRuntime,
        ledger: Ledger,
        view: RoundView,
        records: Records,
        builder: RecordBuilder,
        control: ControlClient,
        peers: Peers,
        notify: Callable[[], None],
    ) -> None:
        self._runtime = runtime
        self._ledger = ledger
        self._view = view
        self._records = records
        self._builder = builder
        self._control = control
        self._peers = peers
        self._notify = notify
        self._settings: PoolSettings | None = None
        self._sites: dict[str, Member] = {}
        self._organization_count = 0
        self._blocking_cause: str | None = None
        self._allowed_at = time.monotonic()  # When the schedule, or a new pool's members, last changed.
        self.unmet_condition: str | None = None  # Why ``is_due`` last returned False, unless for the schedule.
        self.damage: str | None = None  # As ``open_round`` last found it.

    async def run(self) -> None:
        await run_until_first(
            self._follow_settings(),
            self._follow_members(),
            self._follow_capacity(),
            self._follow_finality(),
            self._builder.inputs.run(),
        )

    async def _follow_settings(self) -> None:
        async for _, values in self._ledger.watch_settings():
            old, new = self._settings, values[-1] if values else self._settings
            if old is not None and new is not None and (old.last_round, old.config) != (new.last_round, new.config):
                self._allowed_at = time.monotonic()
            self._settings = new
            self._notify()

    async def _follow_members(self) -> None:
        async for _, members in self._ledger.watch_members():
            current = self._sites | {member.name: member for member in members}
            self._sites = {name: member for name, member in current.items() if member.is_active_site}
            self._organization_count = count_organizations(self._sites.values())
            if self._view.state.round_number == 0:
                self._allowed_at = time.monotonic()
            self._notify()

    async def _follow_finality(self) -> None:
        log = self._ledger.log
        while True:
            await log.changes.wait_until(lambda: log.state.pending is not None)
            await log.changes.wait_until(lambda: log.state.pending is None)
            self._notify()

    async def _follow_capacity(self) -> None:
        """Update the heartbeat's ``has_capacity``. No transition waits for this, since it asks every node's disk."""
        while True:
            try:
                if self._settings is not None:
                    config = await self._records.get_config(self._settings.config)
                    byte_count = len(self._sites) * get_site_bytes(config)
                    local_bytes = get_local_bytes(config, self._runtime.settings.storage)
                    self._peers.record_capacity(await self._runtime.blobs.has_capacity(byte_count, local_bytes))
            except (CoframeError, OSError) as error:
                logger.warning("capacity_check_failed", error=str(error))
            await asyncio.sleep(REPORT_LIFETIME_S if self._peers.has_capacity else HEARTBEAT_INTERVAL_S)

    async def get_opening_delay(self) -> float | None:
        """Return the seconds until the next scheduled opening, or None if it has no time yet."""
        settings, state = self._settings, self._view.state
        if settings is None or (settings.last_round is not None and state.round_number >= settings.last_round):
            return None
        policy = (await self._records.get_config(settings.config)).rounds
        if policy.interval_ms == 0 and state.phase != "ended":
            return None
        return compute_opening_delay_s(policy, self._view.round_age_s) if state.opened_at_ms else 0.0

    async def measure_overdue_time(self, crash_loop_s: float = 0.0) -> float:
        """Return the seconds since the schedule has allowed the next opening. A new pool first awaits its quorum."""
        if (settings := self._settings) is None or await self.get_opening_delay() != 0:
            return 0.0
        policy, view = (await self._records.get_config(settings.config)).rounds, self._view
        if view.state.round_number == 0 and self._organization_count < policy.quorum:
            return 0.0
        allowed_s = max(time.monotonic() - self._allowed_at, crash_loop_s)
        return min(allowed_s, view.round_age_s - policy.interval_ms / 1000) if view.state.opened_at_ms else allowed_s

    async def is_due(self) -> bool:
        """Return whether this node's copies of the settings and members let the next round open now."""
        if (settings := self._settings) is None:
            return False
        if (delay_s := await self.get_opening_delay()) is None:
            return self._report_blocking_cause(f"the administrator allows no round after {settings.last_round}")
        if self._ledger.log.state.final_revision < self._view.state.head.number:
            self.unmet_condition = WITHHELD_REVISION_CAUSE
            return False  # The record would name a revision that a recovery could still abandon.
        config = await self._records.get_config(settings.config)
        if not (round_format := get_round_format(config.version)).is_trainable:
            return self._report_blocking_cause(round_format.describe_required_upgrade(), is_error=True)
        if self._ledger.log.state.awaits_first_sites:
            return self._report_blocking_cause(FIRST_SITES_CAUSE)
        if self._organization_count < (quorum := config.rounds.quorum):
            cause = f"fewer organizations than the quorum of {quorum} have a site. {SMALL_POOL_REMEDY}"
            return self._report_blocking_cause(cause)
        if delay_s == 0 and await awaits_retired_witness(self._ledger, self._sites.values()):
            return self._report_blocking_cause(RETIRED_WITNESS_CAUSE)
        available = self._peers.get_available_nodes()
        if (node_count := sum(heartbeat.has_capacity for heartbeat in available.values())) < self._peers.majority:
            is_full = self._peers.is_full
            cause = f"{node_count} nodes have capacity for a round; {self._peers.majority} are needed"
            return self._report_blocking_cause(f"{cause}. {FULL_POOL_REMEDY}" if is_full else cause, is_full)
        self.unmet_condition = None
        return delay_s == 0

    def _report_blocking_cause(self, cause: str, is_error: bool = False) -> bool:
        self.unmet_condition = cause
        self._log_blocking_cause(cause, is_error)
        return False

    def _log_blocking_cause(self, cause: str, is_error: bool) -> None:
        if cause != self._blocking_cause:
            logger.log(logging.ERROR if is_error else logging.INFO, "round_not_opened", cause=cause)
        self._blocking_cause = cause

    async def open_round(self, state: RoundState) -> RoundState | None:
        """Return the new state, or None if this attempt did not open the round."""
        settings, round_number = self._settings, state.round_number + 1
        if settings is None:
            return None
        self.damage = await describe_damage(self._runtime.metadata)
        if self.damage is not None:
            self._log_blocking_cause(self.damage, is_error=True)
            return None
        config, report = await self._records.get_config(settings.config), await self._records.get_latest_report(state)
        opening_version = await self._ledger.get_opening_version()
        try:
            inputs = await self._builder.inputs.read_inputs(state, settings)
        except UnauthorizedChangeError as error:
            if await record_blocked_opening(self._runtime.metadata, state, settings, str(error)):
                self._log_blocking_cause(describe_unauthorized_state(str(error)), is_error=True)
            raise
        roster = await self._builder.build_roster(state, settings, inputs.members)
        secret = secrets.token_hex(32)
        record = await self._builder.build_record(state, inputs, roster, secret)
        signed = await self._gather_signatures(
            Proposal(record, secret, inputs.anchor.position if inputs.anchor else "")
        )
        # Nothing deletes these blobs, so an attempt that gets no second signature must not store them.
        writes: list[Awaitable[object]] = [self._records.store_bytes(inputs.proof)] if inputs.proof else []
        # The disks from which a recovery has started may lack the previous round's roster.
        if (
            report is None
            or report.record.roster != describe_roster(roster)
            or self._ledger.log.state.has_resumed_in(state.round_number)
        ):
            writes.append(self._records.store_message(roster))
        await asyncio.gather(*writes)
        reach_crash_point(CrashPoint.AFTER_ROSTER_STORED)
        is_revert = inputs.settings.revert_to is not None
        opened = RoundState("open", state.head, record, secret, get_unix_time_ms(), is_revert, state.result)
        opened = replace(opened, signatures=state.signatures).with_signatures([signed])
        base_roster = report.record.roster if report else None
        puts = await build_opening_record(self._records, record, roster, inputs.proof, base_roster)
        if not await self._ledger.open_round(
            state, opened, settings, opening_version, inputs.conditions, {**inputs.puts, **puts}
        ):
            return None
        reach_crash_point(CrashPoint.AFTER_ROUND_OPENED)
        self._blocking_cause = None
        logger.info("round_opened", round=round_number, roster_size=len(roster.public_keys))
        if (notice := describe_shortening(config)) is not None:
            logger.info("round_policy_shortened", round=round_number, notice=notice)
        return opened

    async def _gather_signatures(self, proposal: Proposal) -> Signed[RoundRecord] | None:
        """Return None in a pool of one region, whose API workers sign what is stored."""
        keys = self._runtime.keys
        if keys.trust_root.region_threshold == 1:
            return None

        async def wait_for_loss(node_index: int) -> NoReturn:
            while node_index in self._peers.get_available_nodes():  # A slow node may be its region's only one.
                await self._peers.changes.wait_for_change(HEARTBEAT_INTERVAL_S)
            raise UnavailableError(f"node {node_index} is unavailable")

        async def request_signature(node_index: int) -> Signed[RoundRecord]:
            call = self._control.call(node_index, PROPOSAL_PATH, Signed[RoundRecord], proposal)
            reply = await run_until_first(call, wait_for_loss(node_index))
            return merge_regions(keys.trust_root, [keys.signer.sign_message(proposal.record), reply])

        cosigners = list_cosigners(keys.trust_root, self._peers.node_index, self._peers.get_available_nodes())
        return await request_from_any(cosigners, request_signature)


def get_local_bytes(config: PoolConfig, storage: StorageOptions) -> int:
    """Return what a node needs beside its share of the submissions: one upload's working copy, and then the revision.

    A node deletes complete working copies when it needs their space. If the round halves its update, the node stores a
    second revision, and keeps the first until the round has ended. No site can take a quarter of the reserve from them.
    """
    round_format, weight_count = get_round_format(config.version), get_parameter_count(config.model)
    update_bytes = round_format.combining.update_codec.estimate_size(weight_count, config.gates.update_bits)
    revision_bytes = 2 * (4 * weight_count + update_bytes) - storage.effective_reserved_bytes // 4
    return max(round_format.get_payload_size(config), revision_bytes)


def get_site_bytes(config: PoolConfig) -> int:
    round_format = get_round_format(config.version)
    # An honest transcript takes less than half of its worst-case limit. Larger ones use the storage reserve.
    return round_format.get_payload_size(config) + sum(round_format.get_answer_size_limits(config)) // 2
