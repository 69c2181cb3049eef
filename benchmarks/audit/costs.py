"""CPU time and bytes of an honest audit, on one thread."""

import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from benchmarks.audit.detection import SETTINGS
from benchmarks.audit.inputs import get_start_weights, get_transitions
from coframe.audit.base_responder import Fields
from coframe.audit.commitment import train_and_commit
from coframe.audit.prover import Prover
from coframe.audit.responder import Responder
from coframe.audit.verifier import verify_transcript
from coframe.model.layout import split_layers
from coframe.protocol.audit_policy import EXCHANGE_COUNT, AuditPolicy
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.testbed.forgers.detection import round_delta

AUDIT_COUNT = 5

T = TypeVar("T")


class CostRow(msgspec.Struct):
    """Lists have one entry for each audit."""

    setting: str
    train_and_commit_s: float
    trace_bytes: int
    answers_s: list[float]
    verify_s: list[float]
    transcript_bytes: list[int]
    field_bytes: dict[str, int]  # The sum over the audits.


def time_call(function: Callable[..., T], *arguments: object) -> tuple[T, float]:
    start = time.thread_time()
    return function(*arguments), time.thread_time() - start


def answer_audit(directory: Path, seeds: list[bytes], field_bytes: dict[str, int]) -> list[bytes]:
    class MeasuringResponder(Responder):
        def compute_fields(self, seeds: Sequence[bytes]) -> Fields:
            fields = super().compute_fields(seeds)
            for name, parts in fields.items():
                field_bytes[name] = field_bytes.get(name, 0) + sum(memoryview(part).nbytes for part in parts)
            return fields

    prover = Prover(directory, responder_types={3: MeasuringResponder})
    return [prover.answer(index, seed) for index, seed in enumerate(seeds)]


def measure_costs(name: str) -> CostRow:
    preset, step_count, _ = SETTINGS[name]
    pool, context = (MODEL_PRESETS[preset], Recipe(step_count, delta_encoding="compact"), AuditPolicy()), bytes(32)
    start_weights, transitions = get_start_weights(preset), get_transitions(preset, step_count)
    with tempfile.TemporaryDirectory(prefix="coframe-audit-") as directory_name:
        directory = Path(directory_name)
        trained, duration = time_call(
            train_and_commit, *pool, start_weights, transitions, b"secret", context, directory
        )
        trace_bytes = sum(path.stat().st_size for path in directory.iterdir())
        row = CostRow(name, duration, trace_bytes, [], [], [], {})
        for audit_index in range(AUDIT_COUNT):
            for path in directory.glob("seed-*"):
                path.unlink()  # The data is synthetic, so one commitment may answer several audits.
            seeds = [derive_bytes("cost seed", bytes([audit_index, index])) for index in range(EXCHANGE_COUNT)]
            answers, duration = time_call(answer_audit, directory, seeds, row.field_bytes)
            row.answers_s.append(duration)
            row.transcript_bytes.append(sum(map(len, answers)))
            arguments = (
                split_layers(pool[0], start_weights),
                round_delta(*pool[:2], trained.delta),
                trained.trace_root,
                context,
                seeds,
                answers,
            )
            row.verify_s.append(time_call(verify_transcript, *pool, *arguments)[1])
    return row
