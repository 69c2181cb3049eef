"""The limits of a site that a larger model can exceed. It reports them, so that ``pool grow-model`` can name it."""

from coframe.audit.commitment import get_trace_size
from coframe.audit.disclosure import DisclosureError
from coframe.formats import get_round_format
from coframe.model.layout import get_parameter_count
from coframe.protocol.encoding import MAX_INTEGER
from coframe.protocol.error_reports import ModelLimits
from coframe.protocol.pool_config import PoolConfig
from coframe.site.disclosure_policy import DisclosurePolicy, check_model_limits
from coframe.site.settings import SiteSettings

_AUDIT_LIMIT_NAMES = ("gradient_cells_per_step", "moments", "weight_strips", "answer_bytes")


def compute_round_size(config: PoolConfig) -> int:
    """Return the bytes of disk for a round's weights, payload and trace, or 0 if this release cannot train it."""
    round_format = get_round_format(config.version)
    if not round_format.is_trainable:
        return 0
    trace_size = get_trace_size(config.model, config.recipe, config.audit)
    return 4 * get_parameter_count(config.model) + round_format.get_payload_size(config) + trace_size


def collect_model_limits(settings: SiteSettings) -> ModelLimits:
    policy = settings.disclosure
    audit_limits = {name: getattr(policy, name) for name in _AUDIT_LIMIT_NAMES}
    disk_mb = int(min(settings.max_disk_gb * 1000, MAX_INTEGER))
    return ModelLimits(policy.allow_any_network, disk_mb, **audit_limits)


def describe_exceeded_limit(config: PoolConfig, limits: ModelLimits | None) -> str | None:
    """Return why a site with ``limits``, or with the default ones, declines the model of ``config``."""
    limits = limits or collect_model_limits(SiteSettings())
    audit_limits = {name: getattr(limits, name) for name in _AUDIT_LIMIT_NAMES}
    try:
        check_model_limits(config, DisclosurePolicy(allow_any_network=limits.allow_any_network, **audit_limits))
    except DisclosureError as error:
        return str(error)
    if (size := compute_round_size(config)) > limits.max_disk_mb * 10**6:
        return f"a round needs {size / 1e9:.1f} GB of disk, but max_disk_gb is {limits.max_disk_mb / 1000:g}"
    return None
