"""Decides whether the next round can open, and builds its record."""

import secrets
import time
from collections.abc import Callable

import structlog

from coframe.aggregation.payload import get_payload_size
from coframe.audit.sizes import get_answer_size_limit
from coframe.concurrency.tasks import run_until_first
from coframe.node.rounds.peers import Peers
from coframe.node.runtime import NodeRuntime
from coframe.node.state.ledger import Ledger, RoundState
from coframe.node.state.records import Records
from coframe.protocol.api import PoolSettings
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.encoding import hash_message
from coframe.protocol.members import Member, Role, Roster
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import RoundRecord, hash_round_secret
from coframe.protocol.standings import is_suspended
from coframe.storage.clock import get_unix_time_ms
from coframe.storage.crash_points import CrashPoint, reach_crash_point

CAPACITY_CHECK_INTERVAL_S = 1.0

logger = structlog.get_logger()


def compute_opening_delay_ms(interval_ms: int, opened_at_ms: int, now_ms: int) -> int:
    """Return the time until the next opening. A missed one is dropped, and a wrong clock costs at most one interval."""
    return (opened_at_ms - now_ms) % interval_ms if interval_ms and opened_at_ms else 0


class Opener:
    def __init__(
        self, runtime: NodeRuntime, ledger: Ledger, records: Records, peers: Peers, notify: Callable[[], None]
    ) -> None:
        self._runtime = runtime
        self._ledger = ledger
        self._records = records
        self._peers = peers
        self._notify = notify
        self._settings: PoolSettings | None = None
        self._site_names: set[str] = set()
        self._capacity_checked_at = 0.0
        self._schedule: tuple[tuple[int, int], float] | None = None  # The round and interval, and the opening time.
        self._blocking_cause: str | None = None

    async def run(self) -> None:
        await run_until_first(self._follow_settings(), self._follow_members())

    async def _follow_settings(self) -> None:
        async for _, values in self._ledger.watch_settings():
            self._settings = values[-1] if values else self._settings
            self._notify()

    async def _follow_members(self) -> None:
        async for _, members in self._ledger.watch_members():
            self._site_names -= {member.name for member in members}
            self._site_names |= {member.name for member in members if _is_enrolled_site(member)}
            self._notify()

    async def refresh_capacity(self) -> None:
        """Update the heartbeat's ``has_capacity``."""
        if self._settings is not None and time.monotonic() - self._capacity_checked_at >= CAPACITY_CHECK_INTERVAL_S:
            config = await self._records.get_config(self._settings.config)
            self._peers.has_capacity = await self._runtime.blobs.has_capacity(
                len(self._site_names) * _get_site_bytes(config)
            )
            self._capacity_checked_at = time.monotonic()

    async def is_due(self, state: RoundState) -> bool:
        """Return whether this node's copies of the settings and members let the round after ``state`` open now."""
        if self._settings is None:
            return False
        policy = (await self._records.get_config(self._settings.config)).rounds
        sufficient_node_count = sum(heartbeat.has_capacity for heartbeat in self._peers.get_available_nodes().values())
        if self._settings.last_round is not None and state.round_number >= self._settings.last_round:
            return self._report_blocking_cause(f"the administrator allows no round after {self._settings.last_round}")
        if len(self._site_names) < policy.quorum:
            return self._report_blocking_cause(f"fewer sites than the quorum of {policy.quorum} are enrolled")
        if sufficient_node_count < self._peers.majority:
            return self._report_blocking_cause(
                f"{sufficient_node_count} nodes have capacity for a round; {self._peers.majority} are needed"
            )
        schedule_key = state.round_number, policy.interval_ms
        if self._schedule is None or self._schedule[0] != schedule_key:
            delay_ms = compute_opening_delay_ms(policy.interval_ms, state.opened_at_ms, get_unix_time_ms())
            self._schedule = schedule_key, time.monotonic() + delay_ms / 1000
        return time.monotonic() >= self._schedule[1]

    def _report_blocking_cause(self, cause: str) -> bool:
        if cause != self._blocking_cause:
            logger.info("round_not_opened", cause=cause)
        self._blocking_cause = cause
        return False

    async def open_round(self, state: RoundState) -> None:
        settings, round_number = self._settings, state.round_number + 1
        if settings is None:
            return
        if (reason := await self._ledger.get_read_only_reason()) is not None:
            self._report_blocking_cause(f"the pool is read-only: {reason}")
            return
        policy = (await self._records.get_config(settings.config)).rounds
        report = await self._records.get_latest_report(state)
        standings = report.standings if report else {}
        roster = Roster(
            {
                member.name: member.public_key
                for member in await self._ledger.list_members()
                if member.public_key is not None
                and _is_enrolled_site(member)
                and not is_suspended(member, standings.get(member.name), round_number)
            }
        )
        roster_blob = await self._records.store_message(roster)
        reach_crash_point(CrashPoint.AFTER_ROSTER_STORED)
        if settings.revert_to is not None:
            base = best = await self._records.get_revision(state, settings.revert_to)
        else:
            base = state.head
            best = await self._records.get_revision(state, report.best_revision if report else 0)
        secret = secrets.token_hex(32)
        record = RoundRecord(
            pool=self._runtime.identity.public_key,
            round_number=round_number,
            parent_revision=state.head.number,
            parent_hash=hash_message(state.head),
            base_revision=base.number,
            base_weights=base.weights,
            best_revision=best.number,
            best_weights=best.weights,
            config=settings.config,
            roster=roster_blob,
            quorum=policy.quorum,
            deadline_ms=policy.deadline_ms,
            secret_hash=hash_round_secret(secret),
        )
        is_revert = settings.revert_to is not None
        opened = RoundState("open", state.head, record, secret, get_unix_time_ms(), is_revert, state.result)
        if await self._ledger.open_round(state, opened, settings):
            reach_crash_point(CrashPoint.AFTER_ROUND_OPENED)
            self._blocking_cause = None
            logger.info("round_opened", round=round_number, roster_size=len(roster.public_keys))


def _is_enrolled_site(member: Member) -> bool:
    return member.role == Role.SITE and member.public_key is not None and not member.is_revoked


def _get_site_bytes(config: PoolConfig) -> int:
    limits = (
        get_answer_size_limit(config.model, config.recipe, config.audit, index) for index in range(EXCHANGE_COUNT)
    )
    # An honest transcript takes less than half of its worst-case limit. Larger ones use the storage reserve.
    return get_payload_size(config.model) + sum(limits) // 2
