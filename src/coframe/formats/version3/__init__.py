"""Format version 3, of release 0.3.0. The combining rules in this package are frozen."""

from coframe.aggregation.config import check_gates, choose_rounding_quarters, convert_gates, get_probe_count
from coframe.aggregation.huffman_update import HuffmanCodec
from coframe.aggregation.rules import CombiningRules
from coframe.audit.scheme import VERSION_3_AUDIT
from coframe.formats.round_format import RoundFormat
from coframe.formats.version2 import check_model
from coframe.formats.version3 import momentum, review
from coframe.formats.version3.coalitions import penalize_coalition
from coframe.formats.version3.gates import Version3Gates
from coframe.formats.version3.result_check import Version3ResultCheck
from coframe.protocol.config_files import ConfigError
from coframe.protocol.model_config import WARMUP_STEPS
from coframe.protocol.pool_config import DEFAULT_QUORUM, DEFAULT_QUORUM_PERCENT, PoolConfig, RoundPolicy
from coframe.protocol.record_rules import VERSION_3_RECORDS

_FIRST_LARGE_MODEL_VERSION = 5


def check_config(config: PoolConfig) -> None:
    check_model(config)
    check_gates(config.gates)
    for name, value in (
        ("model.latent_width", config.model.latent_width),
        ("earlier_models", config.earlier_models),
        ("audit.min_cells_per_large_layer", config.audit.min_cells_per_large_layer),
    ):
        if config.version < _FIRST_LARGE_MODEL_VERSION and value:
            raise ConfigError(f"{name} is set, but format version {config.version} has no such setting")
    if (steps := config.recipe.warmup_steps or 0) != WARMUP_STEPS:
        raise ConfigError(
            f"recipe.warmup_steps is {steps}, but format version {config.version} requires {WARMUP_STEPS}"
        )


VERSION_3_COMBINING = CombiningRules(
    get_probe_count=get_probe_count,
    choose_rounding_quarters=choose_rounding_quarters,
    convert_gates=convert_gates,
    withholds_episodes=True,
    gates_type=Version3Gates,
    compute_outer_step=momentum.compute_outer_step,
    has_momentum=True,
    update_codec=HuffmanCodec(),
    result_check_type=Version3ResultCheck,
    review_deltas=review.review_deltas,
    penalize_coalition=lambda limits, deltas_review, _verdicts, metrics: penalize_coalition(
        limits, deltas_review, metrics
    ),
    choose_remedy=review.choose_remedy,
)
VERSION_3 = RoundFormat(
    version=3,
    allows_encoder=True,
    default_round_policy=RoundPolicy(DEFAULT_QUORUM, quorum_percent=DEFAULT_QUORUM_PERCENT),
    check_config=check_config,
    audit=VERSION_3_AUDIT,
    combining=VERSION_3_COMBINING,
    records=VERSION_3_RECORDS,
)
