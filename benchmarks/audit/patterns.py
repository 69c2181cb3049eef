"""The derived bounds beside the worst pattern that a search finds."""

import msgspec

from benchmarks.audit.detection import SETTINGS
from coframe.audit.bounds import compute_column_bound, compute_outlier_step_bound, compute_weight_bound
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.testbed.forgers.pattern_search import PatternSearch

PLAN_COUNT = 3000
_OUTLIER_STEP = 7


class PatternRow(msgspec.Struct):
    setting: str
    amount: str
    bound: float
    pattern_count: int
    worst_pattern: str
    worst_rate: float


def search_patterns(name: str) -> list[PatternRow]:
    policy = AuditPolicy()
    pool = MODEL_PRESETS[SETTINGS[name].preset], Recipe(local_steps=SETTINGS[name].step_count), policy
    search, outlier_search = PatternSearch(*pool, PLAN_COUNT), PatternSearch(*pool, PLAN_COUNT // 3, _OUTLIER_STEP)
    results = [
        (f"{share:.0%} of the weights", compute_weight_bound(policy, share), search.search_weights(share))
        for share in (0.01, 0.02, 0.05)
    ]
    results += [
        (f"{share:.0%} of one tensor's columns", compute_column_bound(policy, share), search.search_columns(share))
        for share in (0.02, 0.1, 0.25)
    ]
    results += [
        (
            "one tensor in the only spike",
            compute_outlier_step_bound(policy),
            outlier_search.search_step(_OUTLIER_STEP),
        )
    ]
    return [
        PatternRow(name, amount, bound, len(rates), *min(rates.items(), key=lambda item: item[1]))
        for amount, bound, rates in results
    ]
