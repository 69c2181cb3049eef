"""The audit of each format version. Every ``policy`` argument has the type ``AUDIT_POLICY_TYPES[version]``."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from coframe.audit.commitment import TrainedDelta, get_trace_size, train_and_commit
from coframe.audit.prover import Prover
from coframe.audit.sizes import compute_audit_bounds
from coframe.audit.transcript import AuditBounds
from coframe.audit.verifier import verify_transcript
from coframe.protocol.model_config import ModelConfig, Recipe


@dataclass(frozen=True, kw_only=True)
class ProverScheme:
    """What a site runs."""

    train_and_commit: Callable[..., TrainedDelta]
    create_prover: Callable[[Path, int], Prover]  # From the trace's directory and a thread count.
    get_trace_size: Callable[[ModelConfig, Recipe, Any], int]


@dataclass(frozen=True, kw_only=True)
class AuditScheme:
    """The audit's part of a ``RoundFormat``. It is pickled for the audit processes, so it holds no lambda."""

    verify_transcript: Callable[..., None]
    compute_bounds: Callable[[ModelConfig, Recipe, Any], AuditBounds]
    prover: ProverScheme | None  # None in a version that only verifies.


VERSION_2_AUDIT = AuditScheme(
    verify_transcript=verify_transcript,
    compute_bounds=compute_audit_bounds,
    prover=ProverScheme(train_and_commit=train_and_commit, create_prover=Prover, get_trace_size=get_trace_size),
)
VERSION_3_AUDIT = replace(VERSION_2_AUDIT)
