import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation.weight_cap import MAX_MASKING_QUORUM, compute_weight_cap
from coframe.formats.version3.result_check import MAX_REVERT_COUNT
from coframe.formats.version4.result_check import STALE_BEST_REVISION_COUNT
from coframe.protocol.errors import CoframeError, IntegrityError, Reason
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, GateHistory
from coframe.protocol.record_rules import VERSION_4_RECORDS
from coframe.protocol.rounds import build_pre_revert_state
from coframe.simulation.federation import Federation, SiteResult
from tests.known_issues.pools import create_definition, create_site
from tests.known_issues.scenarios import (
    create_weighted_round,
    get_largest_published_regression,
    measure_exposed_share,
    measure_small_pool_increases,
    remove_withheld_episodes,
    run_regressing_rounds,
)
from tests.release.vectors import REVISION_4


@pytest.fixture(scope="module")
def definition():
    return create_definition(4)


@pytest.mark.parametrize(
    ("weights", "quorum", "expected"),
    [
        ([256, 256, 1], 3, 1),
        ([256, 100, 200], 3, 115),
        ([256, 256, 222], 3, 256),
        ([256, 256, 221], 3, 255),
        ([256, 256, 256, 1], 3, 256),
        ([20, 20, 20], 3, 256),
        ([256, 256, 256, 1], 4, 1),
        ([256] * 9 + [1], 10, 256),
        ([256] * 8 + [1] * 392, 200, 256),
        ([256, 1], 2, 256),
        ([256, 1], 3, 256),
        ([], 3, 256),
    ],
)
def test_weight_cap_test_vectors(weights, quorum, expected):
    assert compute_weight_cap(weights, quorum) == expected


def test_cap_masks_every_delta_from_every_site_and_another_delta_never_lowers_it():
    generator = np.random.default_rng(0)
    for _ in range(2000):
        quorum = int(generator.integers(3, 14))
        weights = (2 ** generator.uniform(0, 9, quorum + generator.integers(4))).astype(int).clip(1, FULL_WEIGHT)
        cap = compute_weight_cap(weights.tolist(), quorum)
        squares = np.minimum(weights, cap) ** 2
        masking = squares.sum() - squares[:, None] - squares  # By exposed site and reading site.
        is_masked = 4 * masking >= 3 * (min(quorum, MAX_MASKING_QUORUM) - 2) * squares[:, None]
        assert (is_masked | np.eye(len(weights), dtype=bool)).all()
        assert np.count_nonzero(weights > cap) <= 7
        for added in (1, 64, FULL_WEIGHT):
            assert compute_weight_cap([*weights.tolist(), added], quorum) >= min(cap, weights.max())


@pytest.mark.parametrize(
    ("halving_counts", "quorum", "limit"), [([0, 0, 8], 3, 0.58), ([0, 0, 2, 3], 3, 0.58), ([0, 0] + [5] * 8, 10, 0.15)]
)
def test_low_weights_do_not_expose_a_delta_to_another_site(definition, halving_counts, quorum, limit):
    assert 0.1 < measure_exposed_share(definition, halving_counts, quorum) < limit


def test_capped_update_equals_that_of_the_capped_weights_for_any_stripes(definition):
    def compute_update(halving_counts, stripe_count):
        federation, sites = create_weighted_round(definition, halving_counts, 3)
        context, payloads = federation.open_round(), {}
        context.on_delta_accepted = payloads.__setitem__
        partial_sum = context.create_partial_sum()
        accepted = [SiteResult(site.submit_delta(context, partial_sum, i.to_bytes(8))) for i, site in enumerate(sites)]
        capped = [payloads[entry.verdict] for entry in context.list_capped_deltas(accepted)]
        parts, checksums = zip(
            *(
                context.combine_stripe(stripe, [partial_sum.export_stripe(stripe)], accepted, capped)
                for stripe in context.split_stripes(stripe_count)
            ),
            strict=True,
        )
        if capped:
            (stripe,) = context.split_stripes(1)
            with pytest.raises(CoframeError, match="capped_payloads has 0 entries, expected 2"):
                context.combine_stripe(stripe, [], accepted)
            with pytest.raises(IntegrityError, match="a capped delta has checksum"):
                context.combine_stripe(stripe, [], accepted, capped[::-1])
        return b"".join(parts), context.finish_revision(b"".join(parts), checksums, accepted).metrics

    assert compute_update([0, 3, 6], 1) == compute_update([0, 3, 6], 3) == compute_update([6, 6, 6], 1)


@pytest.mark.parametrize("weight_decay", [Q16_ONE // 2, Q16_ONE])
def test_regression_is_skipped_after_repeated_reverts(definition, weight_decay):
    federation, results = run_regressing_rounds(definition, weight_decay)
    assert get_largest_published_regression(results) <= federation.config.gates.regression_limit
    assert federation.review.history.reverts_to_best and federation.open_round().record.best_revision == 0


def test_revert_count_of_version_3_releases_no_best_revision(definition):
    federation = Federation(definition, 1, 1, replace(definition.config.gates, weight_decay=Q16_ONE))
    federation.review = replace(federation.review, history=GateHistory(revert_count=MAX_REVERT_COUNT))
    assert federation.run_round([create_site(0)]).skip.reason == Reason.REGRESSION
    assert federation.review.history.revert_count is UNSET


@pytest.mark.parametrize(("weight_decay", "is_published"), [(Q16_ONE // 2, True), (Q16_ONE, False)])
def test_pool_without_withheld_episodes_releases_its_best_revision_only_below_a_ratio_of_one(
    definition, weight_decay, is_published
):
    federation, results = run_regressing_rounds(remove_withheld_episodes(definition), weight_decay)
    _, metrics, skip = results[-1]
    assert metrics.regression > federation.config.gates.regression_limit
    assert (max(metrics.ratios.one_step, metrics.ratios.five_step) < Q16_ONE) == is_published
    assert (skip is None) == is_published


def test_small_pool_returns_to_its_best_revision_once_that_is_stale(definition):
    increases = measure_small_pool_increases(definition, STALE_BEST_REVISION_COUNT + 3)
    assert increases[-1] <= definition.config.gates.regression_limit < increases[STALE_BEST_REVISION_COUNT]


@pytest.mark.parametrize(
    ("later_count", "is_narrow"),
    [(0, False), (STALE_BEST_REVISION_COUNT - 1, False), (STALE_BEST_REVISION_COUNT, True)],
)
def test_revisions_that_a_revert_has_discarded_do_not_make_its_target_stale(definition, later_count, is_narrow):
    """The pool has reverted from revision 100 to revision 30, of age 20, and published ``later_count`` revisions."""
    federation = Federation(definition, 1, 1)
    context, target = federation.open_round(), replace(REVISION_4, number=30, age=20)
    parent = replace(REVISION_4, number=100 + later_count, age=20 + later_count if later_count else UNSET)
    check = context._get_result_check()
    record = replace(context.record, parent_revision=parent.number, best_revision=target.number)
    before_revert = UNSET if later_count else build_pre_revert_state(None)
    check._record = VERSION_4_RECORDS.record_revert(record, parent, target, before_revert)
    assert (check._count_independent_windows(federation.assets.validation) is None) == is_narrow
