"""Holds one node's working state for the current round, and replaces it when the next round opens."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

import numpy as np
import structlog

from coframe.aggregation.assets import PoolAssets, decode_assets
from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import PartialSum
from coframe.concurrency.processes import count_available_cores
from coframe.concurrency.tasks import Notifier, TaskCache, run_until_first
from coframe.node.rounds.accumulator import Accumulator
from coframe.node.rounds.evaluator import Evaluator
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.slot_table import SlotTable
from coframe.node.rounds.timer import RoundTimer
from coframe.node.runtime import NodeRuntime
from coframe.node.settings import count_node_cores
from coframe.node.state.ledger import Ledger, RoundState
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import CoframeError, UnavailableError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import RoundRecord

RETRY_DELAY_S = 0.25
PREPARATION_TIMEOUT_S = 30.0

logger = structlog.get_logger()


@dataclass(frozen=True)
class ActiveRound:
    record: RoundRecord
    secret: str
    config: PoolConfig
    roster_size: int
    timer: RoundTimer
    table: SlotTable
    accumulator: Accumulator


class RoundFollower:
    def __init__(
        self,
        runtime: NodeRuntime,
        ledger: Ledger,
        view: RoundView,
        records: Records,
        peers: Peers,
        notify: Callable[[], None],
    ) -> None:
        self._blobs = runtime.blobs
        self._ledger = ledger
        self._view = view
        self._records = records
        self._peers = peers
        self._notify = notify
        self._thread_count = runtime.settings.evaluator_thread_count
        self._core_count = count_node_cores(runtime.settings, count_available_cores())
        self._executor = ThreadPoolExecutor(self._thread_count, "evaluator")
        self._assets: TaskCache[BlobRef, PoolAssets] = TaskCache(1)
        self._spare_sum: PartialSum | None = None
        self._changes = Notifier()
        self.active: ActiveRound | None = None

    async def wait_for_round(self, round_number: int) -> ActiveRound:
        def is_active_or_ended() -> bool:
            is_active = self.active is not None and self.active.record.round_number == round_number
            return is_active or self._view.state.ended_round_number >= round_number

        await self._changes.wait_until(is_active_or_ended, PREPARATION_TIMEOUT_S)
        if self.active is None or self.active.record.round_number != round_number:
            raise UnavailableError(f"round {round_number} is not active on this node")
        return self.active

    async def run(self) -> None:
        while True:
            await self._view.changes.wait_until(lambda: self._view.state.phase != "ended")
            await self._follow_round(self._view.state)

    async def _follow_round(self, state: RoundState) -> None:
        try:
            await run_until_first(
                self._serve_round(state),
                self._view.changes.wait_until(lambda: self._view.state.ended_round_number >= state.round_number),
            )
        finally:
            if self.active is not None and self.active.accumulator.is_idle:
                self._spare_sum = self.active.accumulator.partial_sum
            self.active = None
            self._changes.notify()

    async def _serve_round(self, state: RoundState) -> bool:
        while self.active is None:
            try:
                self.active = await self._prepare_round(state)
            except (CoframeError, OSError) as error:
                logger.warning("round_preparation_failed", round=state.round_number, error=str(error))
                await asyncio.sleep(RETRY_DELAY_S)
        self._changes.notify()
        self._notify()
        evaluator = Evaluator(
            self._ledger, self._blobs, self._peers, self.active.table, self.active.accumulator, self._core_count
        )
        await run_until_first(self.active.table.run(), evaluator.run(self._thread_count))
        return False

    async def _prepare_round(self, state: RoundState) -> ActiveRound:
        record, secret = state.require_record(), state.secret or ""
        config, roster = await self._records.get_config(record.config), await self._records.get_roster(record.roster)
        assets = await self._assets.get_result(config.assets, partial(self._load_assets, config.assets))
        base_weights = best_weights = np.frombuffer(await self._blobs.get(record.base_weights), "<i4")
        if record.best_weights != record.base_weights:
            best_weights = np.frombuffer(await self._blobs.get(record.best_weights), "<i4")
        context = await asyncio.to_thread(RoundContext, config, assets, record, secret, base_weights, best_weights)
        spare_sum, self._spare_sum = self._spare_sum, None
        partial_sum = await asyncio.to_thread(context.create_partial_sum, spare_sum)
        timer = RoundTimer(config.rounds, self._view.round_seen_at)
        return ActiveRound(
            record,
            secret,
            config,
            len(roster.public_keys),
            timer,
            SlotTable(self._ledger, record.round_number, timer, self._notify),
            Accumulator(context, partial_sum, self._blobs, self._executor, self._thread_count),
        )

    async def _load_assets(self, blob: BlobRef) -> PoolAssets:
        return decode_assets(await self._blobs.get(blob))
