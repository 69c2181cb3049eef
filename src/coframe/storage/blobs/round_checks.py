"""Which rounds maintenance has yet to check, and what the checks so far prove about the failure margin."""

import time
from collections.abc import Iterable

from msgspec import UNSET, UnsetType

from coframe.protocol.status import UNKNOWN_LOSS_COUNT
from coframe.storage.blobs.repair import RoundCheck
from coframe.storage.blobs.status import RecodingStatus


class RoundChecks:
    """A round may be scheduled again while its check runs. That check then settles nothing."""

    def __init__(self) -> None:
        self.pending: dict[int, RoundCheck] = {}
        self.suspect_rounds: set[int] = set()  # Rounds of which this node may have lost pieces.
        self.retry_times: dict[int, float] = {}
        self._scrub_times: dict[int, float] = {}  # When the scrubber scheduled a round that nothing else has.
        self._repeated_rounds: set[int] = set()  # Scheduled since their latest check started.
        self._outdated_rounds: set[int] = set()  # Those among them whose earlier results no longer count.
        self._recounted_rounds: set[int] = set()  # Scheduled together with all others, and not yet examined.
        self._absences: dict[int, tuple[bool, int]] = {}  # By round: the most that ``record_absence`` has got.

    def schedule_check(self, round_number: int, is_suspect: bool = False) -> None:
        self.pending[round_number] = RoundCheck()
        self.retry_times.pop(round_number, None)
        self._scrub_times.pop(round_number, None)
        self._outdated_rounds.add(round_number)
        if is_suspect:
            self.suspect_rounds.add(round_number)

    def schedule_routine_check(self, round_number: int) -> None:
        """Schedule a round that was in order at its last check, and counts as such until the next."""
        if round_number >= 0:
            self.pending.setdefault(round_number, RoundCheck(is_checked=True, is_examined=True))
            self._repeated_rounds.add(round_number)
            self._scrub_times.pop(round_number, None)

    def schedule_scrub_check(self, round_number: int) -> None:
        """Like ``schedule_routine_check``, but behind all other checks and the scrubber's earlier ones."""
        scrub_time = self._scrub_times.get(round_number) if round_number in self.pending else time.monotonic()
        self.schedule_routine_check(round_number)
        if scrub_time is not None:
            self._scrub_times[round_number] = scrub_time

    def schedule_recount(self, round_numbers: Iterable[int], is_suspect: bool = False) -> None:
        """Schedule all rounds of the pool. What their checks find absent starts no further recount."""
        for round_number in round_numbers:
            self.schedule_check(round_number, is_suspect)
            self._recounted_rounds.add(round_number)

    def record_absence(self, round_number: int, absent_count: int, is_loss: bool) -> bool:
        """Return whether the other rounds need a recount, because this one lacks more blobs or has first lost them."""
        if round_number in self._outdated_rounds:
            return False
        is_recount = round_number in self._recounted_rounds
        self._recounted_rounds.discard(round_number)
        if not absent_count or (is_loss, absent_count) <= self._absences.get(round_number, (False, 0)):
            return False
        self._absences[round_number] = is_loss, absent_count
        return not is_recount

    def list_due_rounds(self) -> list[int]:
        """First attempts lead, and among them round 0 and the newest: the next revision depends on those."""
        now, retry_times = time.monotonic(), self.retry_times
        due_rounds = [number for number in self.pending if retry_times.get(number, 0) <= now]
        return sorted(due_rounds, key=lambda n: (self._scrub_times.get(n, 0), retry_times.get(n, 0), n > 0, -n))

    def start_check(self, round_number: int) -> None:
        self._scrub_times.pop(round_number, None)
        self._repeated_rounds.discard(round_number)
        self._outdated_rounds.discard(round_number)

    def record_check(self, round_number: int, check: RoundCheck) -> None:
        if round_number not in self._outdated_rounds:
            self.pending[round_number] = check

    def finish_check(self, round_number: int, check: RoundCheck, retry_delay_s: float) -> None:
        if round_number in self._outdated_rounds:
            return
        self.pending[round_number] = check
        if check.is_repaired:
            self.suspect_rounds.discard(round_number)
        if not check.is_repaired or check.is_work_left or round_number in self._repeated_rounds:
            self.retry_times[round_number] = time.monotonic() + retry_delay_s
        else:
            del self.pending[round_number]
            self._absences.pop(round_number, None)
            self.retry_times.pop(round_number, None)

    def clear_outdated_errors(self) -> None:
        """Every node answers again. A check that lacked some is repeated, and reports its error again if that lasts."""
        for check in self.pending.values():
            if not check.is_checked and not check.has_failed:
                check.error = None

    def count_tolerated_losses(self) -> int | UnsetType:
        """Return the least among the missing blobs. While any round is unchecked, no failure is known to be safe."""
        counts = [check.tolerated_loss_count for check in self.pending.values() if check.missing_count]
        if min(counts, default=0) >= 0 and not all(check.is_conclusive for check in self.pending.values()):
            return UNKNOWN_LOSS_COUNT
        return min(counts, default=UNSET)

    def build_recoding_status(self, checked_at_ms: int, generation: int) -> RecodingStatus | None:
        """A round that has just ended was written for the current nodes, so it counts until a check says otherwise."""
        checks = [
            check
            for round_number, check in self.pending.items()
            if not check.is_recoded and (round_number in self.suspect_rounds or check.is_checked)
        ]
        if not checks:
            return RecodingStatus(checked_at_ms, generation)
        absent_nodes = frozenset.intersection(*(check.absent_nodes for check in checks))
        if absent_nodes and all(check.is_conclusive and check.tolerated_loss_count >= 0 for check in checks):
            return RecodingStatus(checked_at_ms, generation, absent_nodes=tuple(sorted(absent_nodes)))
        return None
