"""Upper bounds on what one audit of format version 2 opens, and on the size of its answers."""

from functools import lru_cache

from coframe.audit.layout import build_trace_layout
from coframe.audit.sizes import FormatSizes, compute_format_bounds
from coframe.audit.transcript import AuditBounds
from coframe.protocol.audit_policy import Version2AuditPolicy
from coframe.protocol.model_config import ModelConfig, Recipe


@lru_cache(maxsize=64)
def compute_audit_bounds(model: ModelConfig, recipe: Recipe, policy: Version2AuditPolicy) -> AuditBounds:
    length = build_trace_layout(model, policy.version).mixture_length
    sizes = FormatSizes(policy.outlier_draw_count, 1, 16, 0, lambda count: min(count, recipe.local_steps) * length)
    return compute_format_bounds(model, recipe, policy, sizes)
