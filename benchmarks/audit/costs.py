"""CPU time and bytes of an honest audit, on one thread."""

import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from benchmarks.audit.detection import SETTINGS
from benchmarks.audit.inputs import MODELS, create_recipe, get_start_weights, get_transitions
from coframe.audit.base_responder import Fields
from coframe.audit.commitment import encode_delta, train_and_commit
from coframe.audit.memory_trace import MemoryTrace, estimate_complete_memory_trace_size
from coframe.audit.native_verifier import verify_transcript
from coframe.audit.prover import Prover
from coframe.audit.responder import Responder
from coframe.model.layout import split_layers
from coframe.protocol.audit_policy import AuditPolicy
from coframe.testbed.forgers.detection import derive_audit_seeds

AUDIT_COUNT = 5

T = TypeVar("T")


class CostRow(msgspec.Struct):
    """Lists have one entry for each audit."""

    setting: str
    train_and_commit_s: float
    memory_bytes: int
    directory_bytes: int
    restarted_answers_s: float
    answers_s: list[float]
    verify_s: list[float]
    transcript_bytes: list[int]
    field_bytes: dict[str, int]  # The sum over the audits.


def time_call(function: Callable[..., T], *arguments: Any, **options: Any) -> tuple[T, float]:
    start = time.thread_time()
    return function(*arguments, **options), time.thread_time() - start


def answer_audit(
    directory: Path, memory_trace: MemoryTrace | None, seeds: list[bytes], field_bytes: dict[str, int]
) -> list[bytes]:
    class MeasuringResponder(Responder):
        def compute_fields(self, seeds: Sequence[bytes]) -> Fields:
            fields = super().compute_fields(seeds)
            for name, parts in fields.items():
                field_bytes[name] = field_bytes.get(name, 0) + sum(memoryview(part).nbytes for part in parts)
            return fields

    prover = Prover(directory, 1, memory_trace, responder_type=MeasuringResponder)
    return [prover.answer(index, seed) for index, seed in enumerate(seeds)]


def measure_costs(name: str) -> CostRow:
    preset, step_count, _ = SETTINGS[name]
    return measure_policy_costs(name, preset, step_count, AuditPolicy())


def measure_policy_costs(name: str, preset: str, step_count: int, policy: AuditPolicy) -> CostRow:
    model, recipe, context = MODELS[preset], create_recipe(step_count), bytes(32)
    pool, start_weights = (model, recipe, policy), get_start_weights(preset)
    inputs = start_weights, get_transitions(preset, step_count), b"secret", context
    with tempfile.TemporaryDirectory(prefix="coframe-audit-") as directory_name:
        directory, budget = Path(directory_name), estimate_complete_memory_trace_size(model, recipe)
        trained, duration = time_call(train_and_commit, *pool, *inputs, directory, memory_budget=budget)
        sizes = trained.memory_trace.size, sum(path.stat().st_size for path in directory.iterdir())
        _, restarted_duration = time_call(answer_audit, directory, None, derive_audit_seeds(b"restart", 0), {})
        row = CostRow(name, duration, *sizes, restarted_duration, [], [], [], {})
        claim = split_layers(model, start_weights), encode_delta(model, recipe, trained.delta), trained.trace_root
        for audit_index in range(AUDIT_COUNT):
            seeds = derive_audit_seeds(b"costs", audit_index)
            answers, duration = time_call(answer_audit, directory, trained.memory_trace, seeds, row.field_bytes)
            row.answers_s.append(duration)
            row.transcript_bytes.append(sum(map(len, answers)))
            row.verify_s.append(time_call(verify_transcript, *pool, *claim, context, seeds, answers)[1])
    return row
