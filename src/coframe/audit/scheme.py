"""The audit of each format version. Every ``policy`` argument has the type ``AUDIT_POLICY_TYPES[version]``."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from msgspec import UNSET, UnsetType

from coframe.audit.native_verifier import verify_transcript
from coframe.audit.sizes import compute_audit_bounds
from coframe.audit.transcript import AuditBounds
from coframe.audit.version2 import sizes as version2_sizes
from coframe.audit.version2 import verifier as version2_verifier
from coframe.protocol.model_config import WARMUP_STEPS, ModelConfig, Recipe


@dataclass(frozen=True, kw_only=True)
class AuditScheme:
    """The audit's part of a ``RoundFormat``."""

    verify_transcript: Callable[..., None]
    compute_bounds: Callable[[ModelConfig, Recipe, Any], AuditBounds]
    warmup_steps: int | UnsetType = UNSET  # Of the recipe. They keep an opened strip from showing a single batch.


VERSION_2_AUDIT = AuditScheme(
    verify_transcript=version2_verifier.verify_transcript,
    compute_bounds=version2_sizes.compute_audit_bounds,
)
VERSION_3_AUDIT = AuditScheme(
    verify_transcript=verify_transcript, compute_bounds=compute_audit_bounds, warmup_steps=WARMUP_STEPS
)
