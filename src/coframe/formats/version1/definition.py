"""The ``RoundFormat`` of version 1."""

from dataclasses import replace
from functools import partial

from msgspec import UNSET

from coframe.audit.scheme import AuditScheme
from coframe.formats.config_checks import check_added_settings
from coframe.formats.round_format import RoundFormat
from coframe.formats.version1.sizes import compute_audit_bounds
from coframe.formats.version1.verifier import verify_transcript
from coframe.formats.version2 import VERSION_2, VERSION_2_COMBINING
from coframe.formats.version2.result_check import ResultCheck
from coframe.protocol.members import Standing
from coframe.protocol.record_rules import VERSION_2_RECORDS
from coframe.protocol.rounds import hash_commitment_list
from coframe.protocol.standings import EXCUSAL_INTERVAL_ROUNDS, update_standings


class _ResultCheck(ResultCheck):
    records_regression = False


def excuse_two_abandonments(standing: Standing, elapsed_rounds: int) -> tuple[bool, int]:
    abandoned_count = standing.abandoned_count if elapsed_rounds <= EXCUSAL_INTERVAL_ROUNDS else 0
    return abandoned_count < 2, abandoned_count


VERSION_1: RoundFormat = replace(
    VERSION_2,
    version=1,
    check_config=partial(check_added_settings, known_names=()),
    audit=AuditScheme(verify_transcript=verify_transcript, compute_bounds=compute_audit_bounds),
    combining=replace(VERSION_2_COMBINING, result_check_type=_ResultCheck, review_deltas=lambda *_: UNSET),
    records=replace(
        VERSION_2_RECORDS,
        update_standings=partial(update_standings, excuse_abandonment=excuse_two_abandonments),
        combine_commitment_hashes=hash_commitment_list,
        has_review=False,
        has_summary=False,
    ),
)
