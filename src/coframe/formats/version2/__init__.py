"""Format version 2, of release 0.2.0. The audit's verifier and the combining rules in this package are frozen."""

from msgspec import UNSET

from coframe.aggregation.assets import PROBE_COUNT
from coframe.aggregation.rules import CombiningRules
from coframe.audit.scheme import AuditScheme
from coframe.formats.config_checks import check_added_settings
from coframe.formats.round_format import RoundFormat
from coframe.formats.version2 import review
from coframe.formats.version2.audit_sizes import compute_audit_bounds
from coframe.formats.version2.audit_verifier import verify_transcript
from coframe.formats.version2.block_update import BlockCodec
from coframe.formats.version2.gates import Gates
from coframe.formats.version2.outer_step import compute_outer_step
from coframe.formats.version2.result_check import ResultCheck
from coframe.protocol.config_files import ConfigError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.record_rules import VERSION_2_RECORDS

_ADDED_SETTINGS = (
    *("architecture", "predictor_width", "decoder_width", "delta_encoding", "delta_access"),
    *("is_reciprocal", "frame_prior_shift", "result_sample_factor", "checked_probe_count", "review"),
)


def check_model(config: PoolConfig) -> None:
    if config.model.architecture is UNSET:
        raise ConfigError(f"model.architecture is absent, but format version {config.version} requires it")


def check_config(config: PoolConfig) -> None:
    check_model(config)
    check_added_settings(config, _ADDED_SETTINGS)


VERSION_2_COMBINING = CombiningRules(
    get_probe_count=lambda _: PROBE_COUNT,
    choose_rounding_quarters=lambda *_: UNSET,
    convert_gates=lambda _, gates: gates,
    withholds_episodes=False,
    gates_type=Gates,
    compute_outer_step=compute_outer_step,
    has_momentum=False,
    update_codec=BlockCodec(),
    result_check_type=ResultCheck,
    review_deltas=review.review_deltas,
    penalize_coalition=lambda _limits, deltas_review, _verdicts, _metrics: deltas_review,
    choose_remedy=review.choose_remedy,
)
VERSION_2 = RoundFormat(
    version=2,
    check_config=check_config,
    audit=AuditScheme(verify_transcript=verify_transcript, compute_bounds=compute_audit_bounds),
    combining=VERSION_2_COMBINING,
    records=VERSION_2_RECORDS,
)
