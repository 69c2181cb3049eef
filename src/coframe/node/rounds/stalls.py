"""Finds a round that is due and has not opened or ended, with the cause that this node last met.

The schedule alone decides whether a round is overdue, so a transition that hangs without an error is reported too.
See journal/stalled-rounds.md.
"""

import time
from typing import NamedTuple

from coframe.concurrency.timing import FAILOVER_S
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.rounds.active_round import ActiveRound, RoundFollower
from coframe.node.rounds.controller import Controller
from coframe.node.rounds.crash_loop import measure_crash_loop
from coframe.node.rounds.opener import Opener
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.publisher import Publisher
from coframe.node.state.ledger import Ledger
from coframe.node.state.round_view import RoundView
from coframe.protocol.regions import describe_missing_regions
from coframe.protocol.stalls import Stall

STALL_GRACE_S = 2 * FAILOVER_S  # A shorter delay is part of a failover.
UNKNOWN_CAUSE = "no attempt has failed or finished. Check the nodes' disks and links, and restart a node that hangs"
WORKER_REMEDY = "Fix what `worker_exited` or `worker_silent` in the logs names"
ABORT_REMEDY = "Repair the disk, link or node that the nodes' logs name, or run `coframe pool abort`"


class StallCause(NamedTuple):
    text: str
    detail: str | None = None
    remedy: str | None = None


class StallFinder(NamedTuple):
    keys: NodeKeys
    ledger: Ledger
    view: RoundView
    peers: Peers
    follower: RoundFollower
    opener: Opener
    publisher: Publisher
    controller: Controller

    async def find_stall(self) -> Stall | None:
        opening_overdue_s = await self.opener.measure_overdue_time(measure_crash_loop())
        if self._has_outdated_view():
            return None
        state, active = self.view.state, self.follower.active
        if state.phase == "ended":
            if (overdue_s := min(opening_overdue_s, self._measure_state_age())) < STALL_GRACE_S:
                return None
            return Stall(state.round_number + 1, "open", int(overdue_s), *self._find_opening_cause())
        active = active if active is not None and active.record == state.record else None
        if (overdue_s := self._measure_overdue_end(active)) < STALL_GRACE_S:
            return None
        return Stall(state.round_number, "end", int(overdue_s), *self._find_ending_cause(active))

    def _measure_state_age(self) -> float:
        """A worker in a crash loop has seen each state only briefly. The schedule then bounds the overdue time."""
        return max(self.view.state_age_s, measure_crash_loop())

    def _has_outdated_view(self) -> bool:
        """Return whether the other nodes may run rounds that this one does not see."""
        available = self.peers.get_available_nodes()
        if (own := available.get(self.peers.node_index)) is None:
            return self.view.is_stalled  # Otherwise it lacks only the other nodes' heartbeats.
        return own.is_stalled and sum(not item.is_stalled for item in available.values()) >= self.peers.majority

    def _measure_overdue_end(self, active: ActiveRound | None) -> float:
        """Return the seconds since the round had to end. A resumed outage does not count: it moves the schedule."""
        view, now = self.view, time.monotonic()
        if active is None:
            return min(view.round_age_s - view.state.require_record().deadline_ms / 1000, self._measure_state_age())
        budget = active.timer.budget
        if self.peers.node_index not in self.peers.get_available_nodes():  # Its own clock stands still.
            return min(view.round_age_s - budget.total_ms / 1000, now - active.clock.running_at)
        delays_s = [
            active.clock.get_time() - budget.total_ms / 1000,
            min(view.round_age_s - budget.deadline_ms / 1000, now - active.clock.running_at),
            min(view.round_age_s - budget.total_ms / 1000, measure_crash_loop()),
        ]
        if (sealed_at := self.controller.get_sealing_time()) is not None:
            delays_s.append(now - sealed_at - budget.publication_ms / 1000)
        if view.state.phase == "closed" and self.describe_missing_regions():
            delays_s.append(view.state_age_s)
        return max(delays_s)

    def describe_missing_regions(self) -> str | None:
        if self.keys.trust_root.region_threshold == 1:
            return None
        signing_nodes = [index for index, item in self.peers.get_available_nodes().items() if item.has_certified_key]
        return describe_missing_regions(self.keys.list_regions(), signing_nodes)

    def _find_common_cause(self) -> StallCause | None:
        if not self.ledger.log.state.is_serving:
            return StallCause("the pool is read-only until its recovery ends")
        if len(self.peers.get_available_nodes()) < self.peers.majority:
            cause = f"node {self.peers.node_index} reaches no majority of working nodes"
            return StallCause(cause, remedy="Restart the nodes that are unreachable, or restore their links")
        if regions_cause := self.describe_missing_regions():
            return StallCause(regions_cause)
        return None

    def _find_crash_loop(self) -> StallCause | None:
        cause = f"the core worker of node {self.peers.node_index} restarts repeatedly"
        return StallCause(cause, remedy=WORKER_REMEDY) if measure_crash_loop() else None

    def _find_last_error(self, remedy: str) -> StallCause:
        if (error := self.controller.last_error) is None:
            return StallCause(UNKNOWN_CAUSE)
        return StallCause(f"the last attempt of node {self.peers.node_index} failed", error, remedy)

    def _find_opening_cause(self) -> StallCause:
        if cause := self._find_common_cause():
            return cause
        if self.opener.unmet_condition is not None:
            return StallCause(self.opener.unmet_condition)
        if self.opener.damage is not None:
            return StallCause("a metadata record is damaged")
        return self._find_crash_loop() or self._find_last_error("Fix what `transition_failed` in its log names")

    def _find_ending_cause(self, active: ActiveRound | None) -> StallCause:
        if cause := self._find_common_cause() or self._find_crash_loop():
            return cause
        if active is None:
            remedy = "Fix what `round_preparation_failed` in the nodes' logs names, or run `coframe pool abort`"
            return StallCause("its inputs are not loaded", remedy=remedy)
        if time.monotonic() - active.clock.running_at > FAILOVER_S:
            text = "its clock stands still, since no majority of the nodes can store what the sites send"
            return StallCause(text, remedy=ABORT_REMEDY)
        if self.publisher.director is not None and (error := self.publisher.director.last_error) is not None:
            return StallCause("the nodes fail to compute or store its result", error, ABORT_REMEDY)
        if self.publisher.director is not None and self.publisher.director.is_disputed:
            return StallCause("the nodes have computed different results. Start a third region, or abort the round")
        if self.controller.last_error is None and (pending_count := len(active.table.pending)):
            return StallCause(f"the nodes have no verdict for {pending_count} of its deltas", remedy=ABORT_REMEDY)
        return self._find_last_error(ABORT_REMEDY)
