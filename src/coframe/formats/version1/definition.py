"""The ``RoundFormat`` of version 1."""

from dataclasses import replace
from functools import partial

from msgspec import UNSET

from coframe.aggregation.rules import VERSION_2_COMBINING
from coframe.audit.scheme import AuditScheme
from coframe.formats.round_format import RoundFormat
from coframe.formats.version1.sizes import compute_audit_bounds
from coframe.formats.version1.verifier import verify_transcript
from coframe.formats.version2 import VERSION_2
from coframe.protocol.config_files import ConfigError
from coframe.protocol.members import Standing
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.record_rules import VERSION_2_RECORDS
from coframe.protocol.standings import EXCUSAL_INTERVAL_ROUNDS, update_standings


def check_config(config: PoolConfig) -> None:
    if config.model.architecture is not UNSET:
        raise ConfigError("model.architecture is set, but format version 1 has no such setting")


def excuse_two_abandonments(standing: Standing, elapsed_rounds: int) -> tuple[bool, int]:
    abandoned_count = standing.abandoned_count if elapsed_rounds <= EXCUSAL_INTERVAL_ROUNDS else 0
    return abandoned_count < 2, abandoned_count


VERSION_1: RoundFormat = replace(
    VERSION_2,
    version=1,
    check_config=check_config,
    audit=AuditScheme(verify_transcript=verify_transcript, compute_bounds=compute_audit_bounds, prover=None),
    combining=replace(VERSION_2_COMBINING, review_deltas=lambda *_: UNSET),
    records=replace(
        VERSION_2_RECORDS,
        update_standings=partial(update_standings, excuse_abandonment=excuse_two_abandonments),
        has_summary=False,
    ),
)
