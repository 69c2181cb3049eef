"""The audit of each format version. Every ``policy`` argument has the type ``AUDIT_POLICY_TYPES[version]``."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

from msgspec import UNSET, UnsetType

from coframe.audit.native_verifier import verify_transcript
from coframe.audit.scaling import scale_audit_policy
from coframe.audit.sizes import compute_audit_bounds
from coframe.audit.transcript import AuditBounds
from coframe.protocol.model_config import WARMUP_STEPS, ModelConfig, Recipe
from coframe.protocol.pool_config import PoolConfig


@dataclass(frozen=True, kw_only=True)
class AuditScheme:
    """The audit's part of a ``RoundFormat``."""

    verify_transcript: Callable[..., None]
    compute_bounds: Callable[[ModelConfig, Recipe, Any], AuditBounds]
    warmup_steps: int | UnsetType = UNSET  # Of the recipe. They keep an opened strip from showing a single batch.
    scale_policy: Callable[[PoolConfig], Any] = lambda config: config.audit  # Fits default counts to the model.


VERSION_3_AUDIT = AuditScheme(
    verify_transcript=verify_transcript, compute_bounds=compute_audit_bounds, warmup_steps=WARMUP_STEPS
)
VERSION_5_AUDIT = replace(VERSION_3_AUDIT, scale_policy=scale_audit_policy)
