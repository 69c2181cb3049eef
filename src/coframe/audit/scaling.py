"""Raises the default check counts for layers that are wider than those of the `full` preset."""

from msgspec import UNSET
from msgspec.structs import replace

from coframe.audit.challenge import count_scattered_cells
from coframe.audit.coverage import check_audit_coverage
from coframe.audit.disclosure import DisclosureError, check_disclosure_limits
from coframe.audit.layout import build_trace_layout
from coframe.audit.sizes import compute_audit_bounds
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.config_files import ConfigError
from coframe.protocol.pool_config import PoolConfig

REFERENCE_WIDTH = 3072
_REFERENCE_LAYER_CELL_COUNT = 97  # With the bias.
_WIDTH_STEP = 512
# Each of these checks selects one unit of a layer, so it meets a false unit with a probability of 1 / width.
_UNIT_COUNT_NAMES = ("step_draw_count", "outlier_draw_count", "strip_tie_count")


def _is_acceptable(config: PoolConfig, policy: AuditPolicy) -> bool:
    """Otherwise nodes would refuse the configuration, or sites with default limits decline its rounds."""
    try:
        check_disclosure_limits(compute_audit_bounds(config.model, config.recipe, policy), config.recipe)
        check_audit_coverage(replace(config, audit=policy))
    except (ConfigError, DisclosureError):
        return False
    return True


def _scale_unit_counts(config: PoolConfig, largest_width: int) -> AuditPolicy:
    """If the counts for `largest_width` are not acceptable, return those of the largest width for which they are."""
    policy: AuditPolicy = config.audit
    defaults = AuditPolicy()
    counts = {name: count for name in _UNIT_COUNT_NAMES if (count := getattr(policy, name)) == getattr(defaults, name)}
    for width in range(largest_width, REFERENCE_WIDTH, -_WIDTH_STEP):
        scaled = replace(policy, **{name: -(-count * width // REFERENCE_WIDTH) for name, count in counts.items()})
        if _is_acceptable(config, scaled):
            return scaled
    return policy


def _scale_cell_count(config: PoolConfig, policy: AuditPolicy) -> AuditPolicy:
    """The layers divide the cells by size, so with many large layers each would have fewer than in `full`."""
    scaled = replace(policy, min_cells_per_large_layer=_REFERENCE_LAYER_CELL_COUNT)
    is_default = (policy.scattered_cell_count, policy.min_cells_per_large_layer) == (
        AuditPolicy().scattered_cell_count,
        UNSET,
    )
    is_needed = count_scattered_cells(config.model, scaled) != count_scattered_cells(config.model, policy)
    return scaled if is_default and is_needed and _is_acceptable(config, scaled) else policy


def scale_audit_policy(config: PoolConfig) -> AuditPolicy:
    """Return `config.audit`, with the counts that have their defaults raised for a tensor above `REFERENCE_WIDTH`."""
    largest_width = max(group.width for group in build_trace_layout(config.model).groups.values())
    policy = _scale_unit_counts(config, largest_width)
    return _scale_cell_count(config, policy) if largest_width > REFERENCE_WIDTH else policy
