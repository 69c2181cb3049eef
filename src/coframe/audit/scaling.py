"""Raises the default check counts for layers that are wider than those of the `full` preset."""

from msgspec.structs import replace

from coframe.audit.coverage import check_audit_coverage
from coframe.audit.disclosure import DisclosureError, check_disclosure_limits
from coframe.audit.layout import build_trace_layout
from coframe.audit.sizes import compute_audit_bounds
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.config_files import ConfigError
from coframe.protocol.pool_config import PoolConfig

REFERENCE_WIDTH = 3072
_WIDTH_STEP = 512
# Each of these checks selects one unit of a layer, so it meets a false unit with a probability of 1 / width.
_UNIT_COUNT_NAMES = ("step_draw_count", "outlier_draw_count", "strip_tie_count")


def scale_audit_policy(config: PoolConfig) -> AuditPolicy:
    """Return `config.audit`, with each count of units that has its default scaled by width / `REFERENCE_WIDTH`.

    If the counts for the widest tensor exceed the seed trees or a site's default disclosure limits, the result has
    those of the largest width that fits. Otherwise nodes would refuse the configuration, or sites decline its rounds.
    """
    policy: AuditPolicy = config.audit
    defaults = AuditPolicy()
    counts = {name: count for name in _UNIT_COUNT_NAMES if (count := getattr(policy, name)) == getattr(defaults, name)}
    largest_width = max(group.width for group in build_trace_layout(config.model).groups.values())
    for width in range(largest_width, REFERENCE_WIDTH, -_WIDTH_STEP):
        scaled = replace(policy, **{name: -(-count * width // REFERENCE_WIDTH) for name, count in counts.items()})
        try:
            check_disclosure_limits(compute_audit_bounds(config.model, config.recipe, scaled), config.recipe)
            check_audit_coverage(replace(config, audit=scaled))
        except (ConfigError, DisclosureError):
            continue
        return scaled
    return policy
