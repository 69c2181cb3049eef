"""Reverts one fix, or plants one defect, so that a test can show that the search finds it."""

import inspect
import textwrap
from contextlib import AbstractContextManager
from functools import cache
from typing import NamedTuple

from coframe.node.api.transfer_monitor import TransferMonitor
from coframe.node.rounds.accumulator import Accumulator
from coframe.node.rounds.active_round import RoundFollower
from coframe.node.rounds.checking_regions import CheckerSelection
from coframe.node.rounds.clock import RoundClock
from coframe.node.rounds.cross_check import CrossCheck
from coframe.node.rounds.director import ResultDirector
from coframe.node.rounds.evaluator import Evaluator
from coframe.node.rounds.result_builder import ResultBuilder
from coframe.node.rounds.timeouts import TimeoutRecorder
from coframe.node.rounds.timer import RoundTimer
from coframe.node.state.enrollments import EnrollmentRecords
from coframe.node.state.ledger import Ledger
from coframe.node.transfers import UploadQueues
from coframe.node.workers.core_worker import CoreWorker
from coframe.protocol import witnesses
from tests.deterministic.evaluation import SimulatedContext
from tests.deterministic.injection import replace_attributes
from tests.deterministic.recovery.scenario import FIRST_MEMBERSHIP_SEED
from tests.deterministic.scenario import FIRST_RECOVERY_SEED


class Edit(NamedTuple):
    """Changes the source of one method or function."""

    owner: object
    name: str
    replacements: dict[str, str]


class Mutation(NamedTuple):
    violation_kind: str
    seed: int  # It finds the violation. After a change to the round logic, one of its variants does.
    edits: list[Edit]


# A second region's timer hides most defects of one node's timer, which a pool of one region would still have.
SINGLE_OBSERVER = Edit(TimeoutRecorder, "record_timeouts", {"region_threshold > 1": "region_threshold < 0"})
REVERTED_FIXES = {
    "overwritten_verdict": Mutation(
        "write-once verdict", 11_000_000_270, [Edit(Ledger, "swap_slot", {"previous.verdict is not None": "False"})]
    ),
    "recycled_sum": Mutation(
        "partial sum",
        6_000_000_117,
        [Edit(Accumulator, "release_sum", {"_is_released = True": "_is_released = False"})],
    ),
    "charged_timeout": Mutation(
        "honest penalty",
        383_000_000_076,
        [
            SINGLE_OBSERVER,
            Edit(
                RoundTimer,
                "record_transfers",
                {"min(increase_s, ": "min(delay_ms / 1000 - transfer.delay_s, "},
            ),
            Edit(
                TransferMonitor,
                "_collect_delays",
                {
                    "transfers or site.failed_at is not None": "transfers",
                    "site.waits.total_s": "max(item.waits.total_s for item in transfers)",
                },
            ),
        ],
    ),
    "exit_without_quorum": Mutation("crash", 1_000_002_200, [Edit(CoreWorker, "load", {"UnavailableError)": "())"})]),
    "silent_api_worker": Mutation(
        "honest penalty",
        23_000_001_921,
        [SINGLE_OBSERVER, Edit(UploadQueues, "report_silent_workers", {"if is_stalled or lost_workers": "if False"})],
    ),
    "restart_after_outage": Mutation(
        "honest penalty",
        41_000_000_576,
        [
            SINGLE_OBSERVER,
            Edit(RoundFollower, "_prepare_round", {"self._initial_round_number": "0"}),
            # The clock also stops until a majority can serve and store, which has the same effect in this scenario.
            Edit(
                RoundClock,
                "_observe_peers",
                {" if heartbeat.has_api_worker": "", "len(serving) >= peers.majority": "True"},
            ),
            Edit(RoundClock, "_count_storage_outage", {" <= len(writing - failing)": ""}),
        ],
    ),
    "jump_after_restart": Mutation(
        "honest penalty",
        1_186_000_059_880,
        [SINGLE_OBSERVER, Edit(RoundClock, "_observe_peers", {"self._joined_at < FAILOVER_S": "0 < 0"})],
    ),
}
PLANTED_DEFECTS = {
    "save_after_close": Mutation(
        "promise 1", 6_000_000_043, [Edit(Ledger, "swap_slot", {"if open_state is None": "if True"})]
    ),
    "revision_on_one_node": Mutation(
        "promise 1", 1_000_000_012, [Edit(ResultDirector, "_is_complete", {">= self._peers.majority": ">= 1"})]
    ),
    "unconditional_end": Mutation(
        "promise 2", 38_000_000_035, [Edit(Ledger, "end_round", {"in expected.items()}": "in ()}"})]
    ),
    "incomplete_header": Mutation(
        "promise 3",
        0,
        [Edit(ResultBuilder, "_combine_round", {"(active.record, accepted,": "(active.record, accepted[1:],"})],
    ),
    "unverified_answers": Mutation(
        "promise 4", 16, [Edit(SimulatedContext, "evaluate_submission", {"enumerate(answers)": "()"})]
    ),
    "lower_quorum": Mutation("promise 5", 704, [Edit(ResultBuilder, "_compute_ending", {"active.record.quorum": "1"})]),
    "disjoint_quorums": Mutation(
        "fork",
        FIRST_RECOVERY_SEED + 3,
        [
            Edit(
                witnesses,
                "choose_witnesses",
                {"max(len(numbers) - write_quorum + 1, two_thirds)": "max(len(numbers) - write_quorum, 1)"},
            )
        ],
    ),
    "witness_is_a_name": Mutation(
        "fork",
        FIRST_MEMBERSHIP_SEED + 186,
        [Edit(EnrollmentRecords, "build_reissue_records", {"if not replaced:": "if True:"})],
    ),
    "no_adoption": Mutation(
        "progress",
        23,
        [
            Edit(CheckerSelection, "_update_selection", {"self._peers.node_index not in available": "self.nodes"}),
            Edit(CrossCheck, "_hedge_overdue_results", {"hedged_at = now": "hedged_at = None"}),
            Edit(Evaluator, "_adopt_stalled_slots", {"self._table.queues.items()": "()"}),
        ],
    ),
}
MUTATIONS = REVERTED_FIXES | PLANTED_DEFECTS


@cache
def _compile_mutation(name: str) -> list[tuple[object, str, object]]:
    return compile_edits(MUTATIONS[name].edits)


def compile_edits(edits: list[Edit]) -> list[tuple[object, str, object]]:
    attributes = []
    for owner, function_name, replacements in edits:
        function, namespace = inspect.unwrap(getattr(owner, function_name)), {}
        source = textwrap.dedent(inspect.getsource(function))
        for old, new in replacements.items():
            if source.count(old) != 1:
                raise LookupError(f"{function_name} contains {old!r} {source.count(old)} times, expected once")
            source = source.replace(old, new)
        exec(source, function.__globals__, namespace)
        attributes.append((owner, function_name, namespace[function_name]))
    return attributes


def apply_mutation(name: str | None) -> AbstractContextManager[None]:
    return replace_attributes(_compile_mutation(name) if name else [])
