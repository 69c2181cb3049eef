"""Ends a sealed round with the result that the checking regions have signed."""

from contextlib import suppress
from typing import Any

import structlog

from coframe.concurrency.tasks import run_until_first
from coframe.node.control import ControlClient
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.rounds.active_round import ActiveRound
from coframe.node.rounds.checking_regions import CheckerSelection
from coframe.node.rounds.director import ResultDirector
from coframe.node.rounds.ending import SignedEnding, commit_ending, end_aborted_round
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.reducer import Plan
from coframe.node.rounds.stage_times import StageTimes
from coframe.node.state.blocked_publications import record_blocked_publication
from coframe.node.state.ledger import Ledger, RoundState
from coframe.node.state.records import Records
from coframe.protocol.errors import RefusalError
from coframe.protocol.rounds import Refusal, select_accepted
from coframe.protocol.signatures import Signed
from coframe.storage.metadata import MetadataStore

logger = structlog.get_logger()


class Publisher:
    def __init__(
        self,
        metadata: MetadataStore,
        ledger: Ledger,
        records: Records,
        keys: NodeKeys,
        control: ControlClient,
        peers: Peers,
        checkers: CheckerSelection,
    ) -> None:
        self._metadata, self._ledger, self._records, self._keys = metadata, ledger, records, keys
        self._control, self._peers, self._checkers = control, peers, checkers
        self.director: ResultDirector | None = None  # Of the attempt in progress.

    async def end_round(self, state: RoundState, active: ActiveRound) -> RoundState | None:
        """Publish or skip the closed round. Return the new state, or None if another attempt won."""
        times = StageTimes()
        try:
            signed = await times.measure_stage("agreement_s", self._collect_result(active))
        finally:
            self.director = None
        result, revision = signed.result.message, signed.get_revision()
        messages: list[Signed[Any] | None] = [signed.result, signed.revision, signed.claim]
        commit = commit_ending(self._ledger, state, signed.remove_signatures(), messages)
        if (ended := await times.measure_stage("commit_s", commit)) is not None:
            logger.info(
                "round_ended",
                round=state.round_number,
                head_revision=(revision or state.head).number,
                accepted_count=active.table.accepted_count,
                skip=result.skip and result.skip.message,
                **times.summarize(),
            )
        return ended

    async def finish_abort(self, state: RoundState, abort: Refusal) -> RoundState | None:
        """The API worker that began the abort may have died."""
        return await end_aborted_round(self._ledger, self._records, state, abort)

    async def _collect_result(self, active: ActiveRound) -> SignedEnding:
        round_number, lost_sites = active.record.round_number, tuple[str, ...]()
        # This fails while a saved delta has no verdict, so that the director's timeouts count from the seal.
        await active.table.read_sealed_submissions()
        while True:
            plan = Plan(round_number, (), self._keys.data_key.version, lost_sites)
            director = ResultDirector(self._control, self._peers, self._checkers, self._keys, active, plan)
            self.director = director
            result: SignedEnding | tuple[str, ...] = await run_until_first(
                director.collect_result(), self._wait_for_other_lost_sites(director, active, plan)
            )
            if isinstance(result, SignedEnding):
                break
            lost_sites = result
        # A node that finishes after the round's end no longer finds its refused attempts, and is not wrong.
        if (wrong := director.list_wrong_nodes()) and (
            await self._ledger.get_state()
        ).ended_round_number < round_number:
            for node_index in sorted(wrong):
                director.report_wrong_node(node_index, "result")
        return result

    async def _wait_for_other_lost_sites(
        self, director: ResultDirector, active: ActiveRound, plan: Plan
    ) -> tuple[str, ...]:
        """A lost reference delta fails every attempt. The round publishes without it instead of waiting."""
        while True:
            await director.failures.wait_for_change(None)
            accepted = select_accepted(await active.table.read_sealed_submissions())
            if (lost := tuple(await active.fills.find_lost_sites(accepted))) != plan.lost_sites:
                return lost
            if active.fills.has_unreadable_blob:
                with suppress(RefusalError):  # The record is only for display.
                    await record_blocked_publication(self._metadata, plan.round_number)
