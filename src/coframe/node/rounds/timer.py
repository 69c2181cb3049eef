"""The time policy of a round: when it closes, when an audit times out and when the next round opens.

It reads no clock and does no I/O. Times are seconds of round time, which starts at the opening and stops while no
majority of the nodes works. A site's credit is the length of the union of its ``ServiceOutage`` intervals.
``docs/formats/timing-rules.md`` states the rules.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from coframe.concurrency.intervals import IntervalUnion
from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S, REPORT_LIFETIME_S
from coframe.node.state.ledger import Slot
from coframe.node.transfers import AnswerProgress
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.errors import Reason
from coframe.protocol.members import Affiliation
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.round_budget import RoundBudget
from coframe.protocol.rounds import Refusal


def compute_opening_delay_s(policy: RoundPolicy, previous_age_s: float) -> float:
    """Return the time until the next opening. After a late round it is 0, and the schedule restarts from there."""
    return max(0.0, policy.interval_ms / 1000 - previous_age_s)


class ServiceOutage(NamedTuple):
    """An interval that the coordinator may have cost ``participant``, or every site if that is None."""

    start_s: float
    end_s: float
    participant: str | None = None


@dataclass
class _Transfer:
    """What one API worker has reported of one step."""

    started_at: float
    reported_at: float
    delay_s: float = 0.0  # The time that the site has waited for the worker.
    credited_until: float = -math.inf  # The end of the last outage that stands for a part of ``delay_s``.


@dataclass
class _Step:
    """A site's upload, or its answer to one challenge."""

    slot: Slot
    started_at: float
    initial_service_time_s: float
    audit_started_at: float
    earlier_site_time_s: float  # What the site itself took for its earlier answers.
    transfers: dict[tuple[int, int], _Transfer] = field(default_factory=dict)  # By node and worker index.
    outages: IntervalUnion = field(default_factory=IntervalUnion)  # The site's own, in service time.
    missed_s: float = 0.0  # The round time since ``audit_started_at`` that this node took from other nodes.
    received_size: int = 0  # Of the answer.

    def is_in_transfer(self, now: float) -> bool:
        return any(now - transfer.reported_at <= REPORT_LIFETIME_S for transfer in self.transfers.values())


def _build_audit_timeout(subject: str, step: _Step, site_time_s: float, limit_s: float) -> Refusal:
    return Refusal(
        Reason.AUDIT_TIMEOUT,
        f"{subject} within the limit of {limit_s:g} s: the site had taken {step.earlier_site_time_s + site_time_s:.1f} "
        f"s since the receipt, and {step.received_size} bytes of that answer had arrived",
    )


class RoundTimer:
    """The decisions depend only on the policy, the ``record_`` calls and ``now``."""

    def __init__(self, policy: RoundPolicy, budget: RoundBudget) -> None:
        self.budget = budget
        self._policy = policy
        self._accepted_organizations: set[Affiliation | str] = set()
        self.stall_s = 0.0
        self._shared_credit_s = 0.0
        self._has_region_fault = False
        self._disturbed_until = -math.inf
        self._pool_outages = IntervalUnion()  # Those of every site.
        self._reported_delays_ms: dict[tuple[int, int, str, str], int] = {}  # By node, worker, run and participant.
        self._uploads: dict[str, _Step] = {}
        self._challenges: dict[str, _Step] = {}  # The oldest audit is first.

    def record_slot(self, slot: Slot, now: float) -> None:
        """``slot`` has advanced. Call this once for each write that is seen."""
        self._uploads.pop(slot.participant, None)
        if slot.verdict is not None and slot.is_accepted:
            measured = slot.verdict.measurements
            self._accepted_organizations.add((measured and measured.affiliation) or slot.participant)
        if slot.verdict is not None or len(slot.answers) == EXCHANGE_COUNT:
            self._challenges.pop(slot.participant, None)
            return
        step = _Step(slot, now, self._get_service_time(now), now, 0.0)
        if (answered := self._challenges.get(slot.participant)) is not None:
            step.audit_started_at, step.missed_s = answered.audit_started_at, answered.missed_s
            step.earlier_site_time_s = answered.earlier_site_time_s + self._get_site_time(answered, now)
        (self._challenges if slot.is_saved else self._uploads)[slot.participant] = step

    def _record_outage(self, outage: ServiceOutage) -> None:
        """The only source of credit. An outage of every site must not start before the previous call's ``now``."""
        if outage.participant is None:
            self._pool_outages.add_interval(outage.start_s, outage.end_s)
        elif step := self._get_step(outage.participant):
            step.outages.add_interval(self._get_service_time(outage.start_s), self._get_service_time(outage.end_s))

    def record_transfers(
        self, node_index: int, delays_ms: Mapping[str, int], now: float, worker_index: int = 0, run_id: str = ""
    ) -> None:
        """The sites in ``delays_ms`` are sending to one worker of ``node_index``, and have waited for it that long.

        Only the excess over the highest delay that this run of the worker has reported is credited.
        """
        for participant, delay_ms in delays_ms.items():
            key = node_index, worker_index, run_id, participant
            increase_s = max(0, delay_ms - (previous_ms := self._reported_delays_ms.get(key, 0))) / 1000
            self._reported_delays_ms[key] = max(previous_ms, delay_ms)
            if step := self._get_step(participant):
                transfer = step.transfers.setdefault((node_index, worker_index), _Transfer(now, now))
                transfer.reported_at = now
                # The increase may include part of the site's previous step.
                if (increase_s := min(increase_s, now - step.started_at - transfer.delay_s)) > 0:
                    # A report has no times. The waits of one worker are disjoint, even if its reports arrive at once.
                    start_s = max(now - increase_s, transfer.credited_until)
                    transfer.delay_s, transfer.credited_until = transfer.delay_s + increase_s, start_s + increase_s
                    self._record_outage(ServiceOutage(start_s, transfer.credited_until, participant))

    def record_answers(self, answers: Mapping[str, AnswerProgress]) -> None:
        for participant, answer in answers.items():
            if (step := self._challenges.get(participant)) and len(step.slot.answers) == answer.exchange_index:
                step.received_size = max(step.received_size, answer.received_size)

    def record_disturbance(self, now: float) -> None:
        """Some node is failing now, so any site may need ``FAILOVER_S`` to reach another."""
        self._disturbed_until = now + FAILOVER_S
        self._record_outage(ServiceOutage(now, self._disturbed_until))

    def record_region_fault(self) -> None:
        """A distant region is lost or slow, so its sites answer across a link whose rate no node can measure."""
        self._has_region_fault = True

    def record_gap(self, duration_s: float, now: float) -> None:
        """This node missed the ``duration_s`` before ``now``, so it counts none of that time against a site."""
        self._record_outage(ServiceOutage(now - duration_s, now))
        for step in self._challenges.values():
            step.missed_s += duration_s

    def has_measured_audit(self, participant: str) -> bool:
        """Return False if this node's clock is slow or another one's is fast, so that it cannot judge a timeout."""
        return (step := self._challenges.get(participant)) is None or step.missed_s < FAILURE_TIMEOUT_S

    def record_node_loss(self, node_index: int, now: float, worker_index: int | None = None) -> None:
        """The sites that were sending to ``node_index``, or to its worker ``worker_index``, must start again."""
        self.record_disturbance(now)
        self.record_abandoned_transfers(node_index, now, worker_index)

    def record_abandoned_transfers(self, node_index: int, now: float, worker_index: int | None = None) -> None:
        """Give back the time of the transfers in progress on a node or worker that its sites must leave."""
        for step in (*self._uploads.values(), *self._challenges.values()):
            for (index, worker), transfer in step.transfers.items():
                is_lost = index == node_index and worker_index in (None, worker)
                if is_lost and now - transfer.reported_at <= FAILURE_TIMEOUT_S + REPORT_LIFETIME_S:
                    self._record_outage(ServiceOutage(transfer.started_at, transfer.reported_at, step.slot.participant))

    def record_stall(self, duration_s: float, now: float) -> None:
        """A node stayed ready but could record nothing for ``duration_s``, so sites with no slot may have waited."""
        self.stall_s += duration_s
        self.record_disturbance(now)

    def adopt_stall(self, stall_s: float) -> None:
        """Another node has counted ``stall_s`` in this round, perhaps while this one was stalled or down."""
        self.stall_s = max(self.stall_s, stall_s)

    def adopt_upload_credit(self, credit_s: float) -> None:
        """``credit_s`` is the highest current ``get_upload_credit`` of the other nodes."""
        self._shared_credit_s = credit_s

    def get_upload_credit(self, now: float) -> float:
        """Return by how much the uploads in progress move the deadline, from what this node has seen itself."""
        credits_s = (self._get_credit(step, now) for step in self._uploads.values() if step.is_in_transfer(now))
        # An upload may have waited since its last report.
        return max(credits_s, default=-REPORT_LIFETIME_S) + REPORT_LIFETIME_S

    def get_closing_time(self, now: float) -> float:
        """Return when the round closes if some site still has no verdict then, and nothing else happens."""
        budget = self.budget
        extension_ms = budget.extension_ms if len(self._accepted_organizations) < self._policy.quorum else 0
        deadline = (budget.deadline_ms + extension_ms) / 1000
        closing_time = max(deadline + self.stall_s, self._disturbed_until)
        if now >= closing_time:
            closing_time = max(closing_time, deadline + max(self.get_upload_credit(now), self._shared_credit_s))
        return min(closing_time, budget.latest_close_ms / 1000)

    def list_timed_out(self, now: float) -> list[tuple[Slot, Refusal]]:
        """Return the slots whose audits end now without an answer, each with its refusal."""
        is_cut_off, timed_out = now >= self.budget.audit_cutoff_ms / 1000, []
        for step in self._challenges.values():
            if not is_cut_off and now - step.audit_started_at < self._policy.challenge_timeout_ms / 1000:
                break
            if (refusal := self._check_challenge(step, now, is_cut_off)) is not None:
                timed_out.append((step.slot, self._excuse_slow_answer(step, refusal)))
        return timed_out

    def _excuse_slow_answer(self, step: _Step, refusal: Refusal) -> Refusal:
        """A site that has sent no byte of its answer still has an offense."""
        if refusal.reason is not Reason.AUDIT_TIMEOUT or not (self._has_region_fault and step.received_size):
            return refusal
        return Refusal(Reason.ROUND_TIMEOUT, f"{refusal.message}; a region of the pool was lost or slow in this round")

    def _check_challenge(self, step: _Step, now: float, is_cut_off: bool) -> Refusal | None:
        timeout_ms = (self.budget if is_cut_off else self._policy).challenge_timeout_ms
        site_time_s, timeout_s = self._get_site_time(step, now), timeout_ms / 1000
        subject = f"challenge {len(step.slot.answers) + 1} of {EXCHANGE_COUNT} was not answered"
        # An answer that is arriving may be a second attempt, after a fault that only the site could see.
        limit_s = timeout_s * (2 if step.is_in_transfer(now) else 1)
        if step.earlier_site_time_s + site_time_s >= limit_s:
            return _build_audit_timeout(subject, step, site_time_s, limit_s)
        if not is_cut_off:
            return None
        # Otherwise a forger could run into the cutoff on purpose, and abandon its last challenge at no cost.
        if step.earlier_site_time_s + site_time_s >= timeout_s:
            return _build_audit_timeout(subject, step, site_time_s, timeout_s)
        return Refusal(
            Reason.ROUND_TIMEOUT,
            f"{subject} when the round's audits ended, {self.budget.audit_cutoff_ms} ms after its opening; "
            "the coordinator had cost the site more time than the round could give back",
        )

    def _get_step(self, participant: str) -> _Step | None:
        return self._uploads.get(participant) or self._challenges.get(participant)

    def _get_service_time(self, time_s: float) -> float:
        """Return the round time ``time_s`` without the outages of every site before it."""
        return time_s - self._pool_outages.get_length_before(time_s)

    def _get_site_time(self, step: _Step, now: float) -> float:
        """Return the step's duration without its outages."""
        service_time_s = self._get_service_time(now)
        return max(0.0, service_time_s - step.initial_service_time_s - step.outages.get_length_before(service_time_s))

    def _get_credit(self, step: _Step, now: float) -> float:
        return now - step.started_at - self._get_site_time(step, now)
