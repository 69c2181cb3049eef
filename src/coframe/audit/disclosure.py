"""What an audit discloses, and the site's limits on it.

Whatever the policy and the seeds, no answer opens a cell of a per-example tensor. The answers disclose only weights
and sums over a whole batch, and a site caps their number.
"""

from coframe.audit.trace_directory import DisclosureError as DisclosureError
from coframe.audit.transcript import AuditBounds
from coframe.protocol.encoding import Count, Message
from coframe.protocol.model_config import DEFAULT_LATENT_WIDTH, Recipe


class DisclosureLimits(Message, frozen=True):
    """Upper limits on the entries of `describe_disclosure` that have the same names."""

    gradient_cells_per_step: Count = 1100  # The default policy takes 354 on `small`, and 32 for each further layer.
    moments: Count = 32768
    weight_strips: Count = 4096
    answer_bytes: Count = 64 << 20
    # A lower limit on the recipe. After very few steps, the delta itself is close to the gradient of one batch.
    min_local_steps: Count = 1


def describe_disclosure(bounds: AuditBounds) -> dict[str, int]:
    """Return upper bounds on what the three answers of one audit disclose."""
    return {
        "example_cells": 0,
        "gradient_cells_per_step": bounds.history_cell_count,
        "moments": bounds.moment_count + bounds.covariance_strip_count * (DEFAULT_LATENT_WIDTH + 1),
        "weight_strips": bounds.weight_strip_count,
        "answer_bytes": sum(bounds.answer_sizes),
    }


def check_disclosure_limits(bounds: AuditBounds, recipe: Recipe, limits: DisclosureLimits | None = None) -> None:
    """Raise `DisclosureError` if an audit with `bounds` can exceed `limits` (by default, the default limits)."""
    disclosure, limits = describe_disclosure(bounds), limits or DisclosureLimits()
    for name, count in disclosure.items():
        if count > (limit := getattr(limits, name, 0)):
            raise DisclosureError(f"the pool's audit policy discloses up to {count} {name}, limit {limit}")
    if recipe.local_steps < limits.min_local_steps:
        raise DisclosureError(
            f"the pool's recipe has {recipe.local_steps} local_steps, min_local_steps is {limits.min_local_steps}"
        )
