"""Compares the verdicts that the regions have computed, and records one as soon as two regions agree on it.

A node signs the digest of its verdict, and sends this *attestation* to the slot's evaluator in the other checking
region. Whichever node then has both writes the slot, with both signatures. An attestation also asks its recipient to
evaluate the delta, so a node whose verdict stays unconfirmed or is contradicted only has to send it to more nodes.
"""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from typing import Any

import structlog
from msgspec import UNSET, UnsetType

from coframe.concurrency.tasks import Notifier
from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S, HEARTBEAT_INTERVAL_S, REPORT_LIFETIME_S
from coframe.node.control import ControlClient
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.rounds.checking_regions import CheckerSelection, select_evaluator
from coframe.node.rounds.peers import Peers
from coframe.node.rounds.slot_table import SlotTable
from coframe.node.state.ledger import Slot
from coframe.protocol.attestations import VerdictDigest
from coframe.protocol.encoding import Count, Message, hash_message
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.rounds import Submission, Verdict
from coframe.protocol.signatures import Signed, merge_signatures
from coframe.protocol.wrong_results import WrongResult

ATTESTATIONS_PATH = "/attestations"
MAX_REQUEST_COUNT = 4  # To one node at a time. Further attestations wait, and then share a request.
MAX_HEDGED_COUNT = 16  # Verdicts that are only overdue. More would add to the overload that may have delayed them.
HEDGING_FACTOR = 4  # A verdict is overdue after this many times the usual duration of an evaluation.
EARLY_HEDGING_FACTOR = 5  # Each further evaluation fetches the blobs again.
RETRY_DELAY_S = 2 * HEARTBEAT_INTERVAL_S
# No node can recompute these refusals. They have no measurements, so they only leave a delta out.
OBSERVED_REASONS = (
    Reason.AUDIT_TIMEOUT,
    Reason.ROUND_TIMEOUT,
    Reason.KEY_WITHDRAWN,
    Reason.ROUND_ABORTED,
    Reason.EVALUATION_FAILED,
)

logger = structlog.get_logger()


class Attestations(Message, frozen=True):
    round_number: Count
    node_index: Count  # The sender.
    items: list[Signed[VerdictDigest]]


def compute_verdict_digest(slot: Slot, verdict: Verdict) -> VerdictDigest:
    submission = Submission(slot.commitment, slot.answers, verdict, 0)
    return VerdictDigest(slot.commitment.message.round_number, slot.participant, hash_message(submission))


def is_observed_refusal(verdict: Verdict) -> bool:
    return verdict == Verdict(verdict.refusal) and bool(verdict.refusal and verdict.refusal.reason in OBSERVED_REASONS)


@dataclass
class _Result:
    """This node's verdict for a slot that has none yet."""

    verdict: Verdict
    digest: VerdictDigest
    computed_at: float
    repeat_at: float  # A contradicted verdict is then computed again, since no third region may be available.
    repeat_delay_s: float
    sent_at: dict[int, float] = field(default_factory=dict)  # By recipient.
    matched_at: float = math.inf
    hedged_at: float | None = None
    is_recording: bool = False


class CrossCheck:
    """One node's part for one round. In a pool of one region two nodes must agree, and a single node decides alone."""

    def __init__(
        self, keys: NodeKeys, control: ControlClient, peers: Peers, checkers: CheckerSelection, table: SlotTable
    ) -> None:
        self._keys, self._control, self._peers, self._checkers, self._table = keys, control, peers, checkers, table
        self._node_index = peers.node_index
        self._results: dict[str, _Result] = {}  # Oldest first.
        self._own_digests: defaultdict[str, set[VerdictDigest]] = defaultdict(set)
        self._received: defaultdict[str, dict[int, Signed[VerdictDigest]]] = defaultdict(dict)  # Then by sender.
        self._outboxes: defaultdict[int, list[_Result]] = defaultdict(list)
        self._request_counts: defaultdict[int, int] = defaultdict(int)
        self._tasks: set[asyncio.Task[None]] = set()
        self._changes = Notifier()
        self._duration_s = 0.0  # A moving average over this node's evaluations.
        self._is_running = True
        self.is_near_close = False
        self.request_evaluation: Callable[[str], None] = lambda _: None
        table.listeners.append(self._observe_slot)

    @property
    def hedging_delay_s(self) -> float:
        return max(FAILURE_TIMEOUT_S, HEDGING_FACTOR * self._duration_s)

    @property
    def overdue_delay_s(self) -> float:
        """The time after which further nodes evaluate a delta. A backlog that moves does not delay a distant close."""
        advanced_at = max(self._table.advanced_at.values(), default=-math.inf)
        is_urgent = self.is_near_close or time.monotonic() - advanced_at >= self.hedging_delay_s
        return self.hedging_delay_s * (1 if is_urgent else EARLY_HEDGING_FACTOR)

    def needs_evaluation(self, participant: str) -> bool:
        """Return whether a verdict of this node would add anything to what it knows."""
        if (result := self._results.get(participant)) is not None:
            return self._is_contradicted(result) and time.monotonic() >= result.repeat_at
        if participant in self._table.unverified:
            return participant not in self._own_digests
        return participant in self._table.pending

    def is_disputed(self, participant: str) -> bool:
        return (result := self._results.get(participant)) is not None and self._is_contradicted(result)

    def count_disputes(self) -> int:
        """Return the number of deltas for which another node has a different verdict, and no third has decided."""
        overdue_before = time.monotonic() - self.hedging_delay_s
        return sum(self._is_contradicted(item) and item.computed_at < overdue_before for item in self._results.values())

    def was_requested(self, participant: str) -> bool:
        return participant in self._received

    def submit_verdict(self, slot: Slot, verdict: Verdict, duration_s: float) -> None:
        """This node has computed ``verdict`` in ``duration_s``. The slot may have got its verdict meanwhile."""
        self._duration_s = (3 * self._duration_s + duration_s) / 4 if self._duration_s else duration_s
        participant, digest, now = slot.participant, compute_verdict_digest(slot, verdict), time.monotonic()
        self._own_digests[participant].add(digest)
        if participant not in self._table.pending:
            self._check_recorded_verdict(self._table.slots[participant])
            return
        if (result := self._results.get(participant)) is None or result.digest != digest:
            result = self._results[participant] = _Result(verdict, digest, now, now, self.hedging_delay_s / 2)
        else:
            nodes = sorted(self._received.get(participant, ()))
            logger.warning("verdicts_differ", round=digest.round_number, participant=participant, other_nodes=nodes)
        result.repeat_delay_s *= 2
        result.repeat_at = now + result.repeat_delay_s
        self._advance_result(result)
        self._changes.notify()

    def receive_attestations(self, attestations: Attestations) -> None:
        """Raises ``RefusalError`` for a key that this node does not know as the sender's. The sender tries again."""
        sender = attestations.node_index
        for signed in attestations.items:
            if not self._has_current_key(sender, signed) or signed.message.round_number != self._table.round_number:
                message = f"an attestation lacks the certified key of node {sender}, or is of another round"
                raise RefusalError(Reason.INVALID_SIGNATURE, message)
            participant = self._keys.trust_root.verify_message(signed).participant
            self._received[participant][sender] = signed
            if (result := self._results.get(participant)) is not None:
                self._advance_result(result)
            elif (slot := self._table.slots.get(participant)) is not None and slot.verdict is not None:
                self._check_recorded_verdict(slot)
            elif slot is not None:
                self.request_evaluation(participant)

    async def run(self) -> None:
        try:
            while True:
                await self._changes.wait_until(lambda: self._results)
                await self._checkers.changes.wait_for_change(HEARTBEAT_INTERVAL_S)
                self._hedge_overdue_results()
                for participant, result in list(self._results.items()):
                    self._advance_result(result)
                    if self.needs_evaluation(participant):
                        self.request_evaluation(participant)
        finally:
            self._is_running = False
            for task in self._tasks:
                task.cancel()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        if not self._is_running:
            coroutine.close()
            return
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)

    def _has_current_key(self, node_index: int, signed: Signed[VerdictDigest]) -> bool:
        return self._keys.trust_root.is_node_key(node_index, signed.signer or "")

    def _is_independent(self, node_index: int) -> bool:
        if self._checkers.region_count == 1:
            return node_index != self._node_index
        return self._checkers.get_region(node_index) != self._checkers.get_region(self._node_index)

    def _is_contradicted(self, result: _Result) -> bool:
        return any(item.message != result.digest for item in self._received.get(result.digest.participant, {}).values())

    # Before the slot has a verdict.

    def _advance_result(self, result: _Result) -> None:
        if result.is_recording:
            return
        if not self._checkers.is_cross_checked:
            self._start_recording(result, UNSET)
            return
        if not self._keys.is_certified:
            return
        now = time.monotonic()
        for sender, signed in self._received.get(result.digest.participant, {}).items():
            if (
                signed.message == result.digest
                and self._is_independent(sender)
                and self._has_current_key(sender, signed)
            ):
                result.matched_at = min(result.matched_at, now)
                # If two attestations have crossed, both nodes could write, and the one with the lower index does.
                is_writer = sender not in result.sent_at or self._node_index < sender
                if is_writer or now - result.matched_at >= REPORT_LIFETIME_S:
                    self._start_recording(result, self._build_attestation(result, signed))
                return
        for recipient in self._list_recipients(result, now):
            # The recipient may have restarted, or one of the two keys may have been rotated.
            if now - result.sent_at.get(recipient, -math.inf) >= 2 * self.hedging_delay_s:
                self._queue_attestation(recipient, result)

    def _build_attestation(self, result: _Result, other: Signed[VerdictDigest]) -> Signed[VerdictDigest] | UnsetType:
        """The nodes of one region trust each other's writes, so their slots need no signature."""
        if self._checkers.region_count == 1:
            return UNSET
        return merge_signatures([self._keys.signer.sign_message(result.digest), other])

    def _hedge_overdue_results(self) -> None:
        """The other evaluator works on the oldest delta, so a third region takes the newest ones that are overdue."""
        now, delay_s = time.monotonic(), self.overdue_delay_s
        unhedged = [result for result in self._results.values() if result.hedged_at is None]
        free_count = max(0, MAX_HEDGED_COUNT - (len(self._results) - len(unhedged)))
        for result in [item for item in reversed(unhedged) if item.computed_at < now - delay_s][:free_count]:
            result.hedged_at = now

    def _list_recipients(self, result: _Result, now: float) -> list[int]:
        slot = self._table.slots[result.digest.participant]
        escalated_at = result.computed_at + self.hedging_delay_s if result.hedged_at is None else result.hedged_at
        is_escalated = result.hedged_at is not None or self._is_contradicted(result)
        if self._checkers.region_count == 1 and (not is_escalated or now - escalated_at < self.hedging_delay_s):
            nodes = self._checkers.rank_confirming_nodes(slot)[: 1 + is_escalated]
            nodes = list(dict.fromkeys([*self._received.get(slot.participant, ()), *nodes]))
        elif not is_escalated:
            spare_nodes = self._checkers.list_spare_evaluators(slot)
            nodes = spare_nodes if self._node_index in spare_nodes else self._checkers.list_evaluators(slot)
        elif now - escalated_at < self.hedging_delay_s:
            regions = list(self._checkers.ranked_regions.values())[: self._checkers.region_count + 1]
            nodes = [*self._received.get(slot.participant, ()), *(select_evaluator(slot, item) for item in regions)]
        else:
            nodes = list(self._peers.get_available_nodes())
        return [index for index in nodes if self._is_independent(index)]

    def _queue_attestation(self, recipient: int, result: _Result) -> None:
        result.sent_at[recipient] = time.monotonic()
        self._outboxes[recipient].append(result)
        if self._request_counts[recipient] < MAX_REQUEST_COUNT:
            self._request_counts[recipient] += 1
            self._start_task(self._send_attestations(recipient))

    async def _send_attestations(self, recipient: int) -> None:
        while results := self._outboxes.pop(recipient, []):
            try:
                items = [self._keys.signer.sign_message(result.digest) for result in results]
                request = Attestations(self._table.round_number, self._node_index, items)
                async with asyncio.timeout(FAILOVER_S):
                    await self._control.call(recipient, ATTESTATIONS_PATH, bool, request)
            except (CoframeError, TimeoutError) as error:
                logger.debug("attestations_not_sent", recipient=recipient, error=str(error))
                for result in results:
                    result.sent_at.pop(recipient, None)
        self._request_counts[recipient] -= 1

    def _start_recording(self, result: _Result, attestation: Signed[VerdictDigest] | UnsetType) -> None:
        async def record_result() -> None:
            try:
                slot = self._table.slots[result.digest.participant]
                await self._table.record_verdict(slot, result.verdict, attestation)
            except RefusalError:
                await asyncio.sleep(RETRY_DELAY_S)
            finally:
                result.is_recording = False

        result.is_recording = True
        self._start_task(record_result())

    # After it.

    def _observe_slot(self, slot: Slot) -> None:
        if slot.verdict is not None:
            self._results.pop(slot.participant, None)
            self._check_recorded_verdict(slot)

    def _check_recorded_verdict(self, slot: Slot) -> None:
        """Let the node use the verdict if it has computed it or two regions have. Name each node that differs."""
        participant, verdict = slot.participant, slot.verdict
        received = self._received.pop(participant, {})
        if verdict is None or not self._checkers.is_cross_checked or is_observed_refusal(verdict):
            self._table.mark_verified(participant)
            return
        digest, own_digests = compute_verdict_digest(slot, verdict), self._own_digests.get(participant, set())
        wrong_nodes = [index for index, signed in received.items() if signed.message != digest]
        wrong_nodes += [self._node_index] * bool(own_digests - {digest})
        if digest in own_digests and not wrong_nodes:
            self._table.mark_verified(participant)
        elif self._is_attested(slot, digest):
            self._table.mark_verified(participant)
            for index in wrong_nodes:
                message = "its verdict of a delta differs from the one that two other nodes computed"
                self._checkers.report_wrong_result(WrongResult(index, digest.round_number, "verdict", message))
        elif digest in own_digests:
            self._table.mark_verified(participant)
        elif own_digests and participant in self._table.unverified:
            logger.error("verdict_not_verified", round=digest.round_number, participant=participant)

    def _is_attested(self, slot: Slot, digest: VerdictDigest) -> bool:
        """A revoked key does not count. After a rotation, a node that has not seen the verdict evaluates the delta."""
        if self._checkers.region_count == 1:
            return True
        if slot.attestation is UNSET or slot.attestation.message != digest:
            return False
        try:
            self._keys.trust_root.verify_message(slot.attestation, self._checkers.region_count)
        except RefusalError:
            return False
        return True
