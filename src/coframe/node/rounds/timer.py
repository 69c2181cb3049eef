"""When a round may close and when a challenge has timed out. The caller supplies monotonic times.

The rule behind both: a site gets back the time that the coordinator cost it.
"""

import math
from collections.abc import Iterable, Mapping

from coframe.node.state.ledger import Slot
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.pool_config import RoundPolicy

FAILOVER_GRACE_S = 5.0  # After a coordinator fault, sites need this long to notice it and to reconnect.
TRANSFER_REPORT_LIFETIME_S = 1.0
STORAGE_FAILURE_LIFETIME_S = 8.0  # Long enough for one site that backs off to try a majority of the nodes.
MAX_STORAGE_OUTAGE_S = 900.0  # Disks that stay full must not keep the round open: only its end can free space.
MAX_PEER_STALL_S = 120.0  # One node whose disk stays slow must not keep the round open.


class RoundTimer:
    """One node's timers for one round. They start when the node sees an event, so a restart only makes them longer."""

    def __init__(self, policy: RoundPolicy, opened_at: float) -> None:
        self._policy = policy
        self._deadline = opened_at + policy.deadline_ms / 1000
        self._fault_at = -math.inf
        self._storage_failed_at: dict[int, float] = {}
        self._storage_outage_s = 0.0
        self._peer_stall_s = 0.0
        self._step_started_at: dict[str, float] = {}
        self._transfers: dict[str, tuple[float, float]] = {}  # The time of the report, and the reported delay.

    def record_progress(self, participant: str, now: float) -> None:
        self._step_started_at[participant] = now

    def record_transfers(self, delays_ms: Mapping[str, int], now: float) -> None:
        self._transfers.update({participant: (now, delay_ms / 1000) for participant, delay_ms in delays_ms.items()})

    def record_fault(self, fault_at: float) -> None:
        self._fault_at = max(self._fault_at, fault_at)

    def record_outage(self, duration_s: float, now: float) -> None:
        """The pool may have been unable to take submissions for ``duration_s``."""
        self._deadline += duration_s
        self.record_fault(now)

    def record_peer_stall(self, duration_s: float) -> None:
        """Another node stayed ready but could record nothing for ``duration_s``, so its sites waited for it."""
        if self._peer_stall_s < MAX_PEER_STALL_S:
            self._peer_stall_s += duration_s
            self._deadline += duration_s

    def record_storage_failure(self, node_index: int, now: float) -> None:
        self._storage_failed_at[node_index] = now

    def check_storage(self, majority: int, duration_s: float, now: float) -> None:
        """Count the last ``duration_s`` as an outage if a majority has just failed to store what sites sent.

        One failing node is not enough: sites have the others, and one site could use it to hold the round open.
        """
        failing_count = sum(
            now - failed_at < STORAGE_FAILURE_LIFETIME_S for failed_at in self._storage_failed_at.values()
        )
        if failing_count >= majority and self._storage_outage_s < MAX_STORAGE_OUTAGE_S:
            self._storage_outage_s += duration_s
            self.record_outage(duration_s, now)

    def is_overdue(self, slots: Mapping[str, Slot], now: float) -> bool:
        """Return whether the round should close although some sites have no verdict."""
        deadline = self._deadline
        if sum(slot.is_accepted for slot in slots.values()) < self._policy.quorum:
            deadline += self._policy.extension_ms / 1000
        if now < max(deadline, self._fault_at + FAILOVER_GRACE_S):
            return False
        return not any(
            self._is_upload_within_extension(slot, deadline, now) for slot in slots.values() if not slot.is_saved
        )

    def list_timed_out(self, slots: Iterable[Slot], now: float) -> list[Slot]:
        timed_out = []
        for slot in slots:
            if slot.is_pending and len(slot.answers) < EXCHANGE_COUNT:
                released_at = max(self._step_started_at[slot.participant], self._fault_at)
                timeout_s, delay_s = self._policy.challenge_timeout_ms / 1000, self._get_transfer_delay(slot, now)
                # An answer that is arriving may be a second attempt, after a fault that only the site could see.
                if now >= released_at + (timeout_s if delay_s is None else 2 * timeout_s + delay_s):
                    timed_out.append(slot)
        return timed_out

    def _is_upload_within_extension(self, slot: Slot, deadline: float, now: float) -> bool:
        delay_s = self._get_transfer_delay(slot, now)
        if delay_s is None:
            return False
        # An upload that a fault interrupted starts again on another node.
        pinned_at = self._step_started_at[slot.participant]
        restart_s = self._fault_at - pinned_at + FAILOVER_GRACE_S if self._fault_at > pinned_at else 0
        return now < deadline + delay_s + restart_s

    def _get_transfer_delay(self, slot: Slot, now: float) -> float | None:
        """Return how long the slot's transfer has waited for the coordinator, or None if none is in progress."""
        reported_at, delay_s = self._transfers.get(slot.participant, (-math.inf, 0.0))
        if now - reported_at > TRANSFER_REPORT_LIFETIME_S:
            return None
        # The true delay is at most the reported one plus the report's age.
        return delay_s + now - reported_at
