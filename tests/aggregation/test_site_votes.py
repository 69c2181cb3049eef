"""The outer rate of an old pool, and the sites' vote against stale validation episodes."""

import dataclasses

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from benchmarks.learning.ageing import VotingSite
from coframe.aggregation.assets import encode_withheld_episodes
from coframe.aggregation.site_votes import MIN_IMPROVEMENT, cast_vote, count_objections, count_votes
from coframe.model.data import Episodes, EpisodeSource
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.warehouse import generate_episodes
from tests.known_issues.pools import STEM, create_definition, create_site, measure_error
from tests.known_issues.scenarios import get_largest_published_regression, remove_withheld_episodes

ROUND_COUNT = 10


@dataclasses.dataclass(frozen=True)
class FixedVoteSite(TrainingSite):
    vote: object = UNSET

    def cast_vote(self, context):
        return self.vote


@pytest.fixture(scope="module")
def definition():
    return create_definition(FORMAT_VERSION)


def run_drifting_pool(definition, votes, weight_decay=Q16_ONE // 16):
    """The weight decay makes each result a little worse on the validation episodes, as a change of scene would."""
    gates = replace(definition.config.gates, weight_decay=weight_decay, max_halving_count=0)
    federation = Federation(definition, 1, 1, gates)
    sites = [FixedVoteSite(create_site(seed).source, vote=vote) for seed, vote in enumerate(votes)]
    results, histories = [], []
    for _ in range(ROUND_COUNT):
        results.append(federation.run_round(sites))
        histories.append(federation.review.history)
    return federation, results, histories


def measure_drift(results):
    """Return the increase of the 1-step ratio from the genesis to the last round's base."""
    return results[-1].metrics.base_ratios.one_step - results[0].metrics.base_ratios.one_step


def test_outer_step_of_an_old_pool_equals_that_of_a_young_one(definition):
    context = Federation(definition, 1, 1).open_round()
    young, old = (
        context.rules.compute_outer_step(
            context.config.gates, replace(context.record, parent_revision=number), 20 * FULL_WEIGHT
        )
        for number in (10, 960)
    )
    assert old == young


@pytest.mark.parametrize(
    ("approving_count", "opposing_count", "abstaining_count", "quorum", "expected"),
    [
        (70, 30, 0, 50, True),
        (30, 70, 0, 50, False),
        (30, 20, 0, 50, False),  # Most honest sites are absent.
        (34, 16, 0, 50, True),
        (50, 50, 0, 50, False),
        (30, 0, 70, 50, UNSET),
        (1, 0, 0, 1, True),
        (0, 0, 0, 1, UNSET),
    ],
)
def test_approval_needs_a_majority_that_a_lying_30_percent_cannot_form_or_block(
    approving_count, opposing_count, abstaining_count, quorum, expected
):
    votes = [True] * approving_count + [False] * opposing_count + [UNSET] * abstaining_count
    assert count_votes(votes, quorum) is expected


def test_site_approves_only_its_lowest_error_so_far(definition):
    good = definition.genesis_weights
    medium, poor = good * 7 // 8, good * 3 // 4
    held_out, history, votes = generate_episodes(STEM, 5, 32), None, []
    for weights in (poor, poor, good, medium, poor, medium, good):
        vote, history = cast_vote(history, definition.config.model, weights, held_out)
        votes.append(vote)
    assert history.first_ratio - history.lowest_ratio > MIN_IMPROVEMENT
    assert votes == [False, False, True, False, False, False, True]
    assert not cast_vote(history, definition.config.model, good, generate_episodes(STEM, 6, 32))[0]


def test_approving_majority_overrules_the_episodes_and_names_them(definition):
    federation, results, histories = run_drifting_pool(definition, [True, True, False])
    assert not any(history.reverts_to_best for history in histories) and not any(item.skip for item in results)
    assert histories[-1].stale_episodes == definition.config.withheld.digest
    assert measure_drift(results) > federation.config.gates.regression_limit


@pytest.mark.parametrize("votes", [[True, False, False], [UNSET] * 3])
def test_minority_prevents_no_revert(definition, votes):
    federation, results, histories = run_drifting_pool(definition, votes)
    assert any(history.reverts_to_best for history in histories)
    assert histories[-1].stale_episodes is UNSET
    assert measure_drift(results) <= federation.config.gates.regression_limit


@pytest.mark.parametrize("has_withheld_episodes", [True, False])
def test_no_vote_and_no_count_of_reverts_publishes_a_step_beyond_the_limit(definition, has_withheld_episodes):
    definition = definition if has_withheld_episodes else remove_withheld_episodes(definition)
    _, results, _ = run_drifting_pool(definition, [True] * 3, weight_decay=Q16_ONE)
    assert results[0].skip.reason == Reason.REGRESSION
    assert get_largest_published_regression(results) <= definition.config.gates.regression_limit


@pytest.mark.parametrize(("frame_stride", "expected"), [(1, UNSET), (1000, True)])
def test_check_on_few_independent_windows_is_inconclusive(definition, frame_stride, expected):
    federation = Federation(definition, 1, 1)
    stem = dataclasses.replace(STEM, frame_stride=frame_stride)
    federation.assets = dataclasses.replace(federation.assets, stem=stem)
    result = federation.run_round([create_site(seed) for seed in range(3)])
    assert (result.skip, result.metrics.is_inconclusive) == (None, expected)


def test_site_objects_beyond_the_margin_of_its_lowest_error_and_of_the_best_revision(definition):
    good = definition.genesis_weights
    medium, poor = good * 7 // 8, good * 3 // 4
    held_out, history, votes = generate_episodes(STEM, 5, 32), None, []
    for weights, is_best in ((good, True), (medium, True), (medium, False), (poor, False), (good, False)):
        vote, history = cast_vote(history, definition.config.model, weights, held_out, is_best, MIN_IMPROVEMENT)
        votes.append(vote)
    assert votes == [False, "worse_than_lowest", "worse_than_lowest", "worse_than_best", False]
    assert cast_vote(history, definition.config.model, poor, held_out, False)[0] is False


@pytest.mark.parametrize(
    ("best_count", "lowest_count", "other_count", "expected"),
    [
        (51, 0, 49, "worse_than_best"),
        (30, 21, 49, "worse_than_lowest"),
        (30, 20, 50, UNSET),
        (30, 0, 20, UNSET),  # Most honest sites are absent.
    ],
)
def test_objection_needs_a_majority_that_a_lying_30_percent_cannot_form(
    best_count, lowest_count, other_count, expected
):
    votes = ["worse_than_best"] * best_count + ["worse_than_lowest"] * lowest_count + [False] * other_count
    assert count_objections(votes, 50) == expected


def measure_overfitting(definition, has_held_out_episodes, are_public_episodes_trained_on=False):
    """Return the largest rise of the error in other warehouses. The withheld episodes resemble the trained ones."""
    recordings = [generate_episodes(STEM, 400 + index, 10) for index in range(3)]

    def select_episodes(rows, sources):
        columns = zip(*((item.frame_features[rows], item.action_features[rows]) for item in sources), strict=True)
        return Episodes(*map(np.concatenate, columns))

    withheld_bytes = encode_withheld_episodes(select_episodes(slice(2), recordings))
    federation = Federation(dataclasses.replace(definition, withheld_bytes=withheld_bytes), 4, 1)
    if are_public_episodes_trained_on:
        federation.assets = dataclasses.replace(federation.assets, validation=select_episodes(slice(6), recordings))
    sites = [
        VotingSite(
            EpisodeSource(select_episodes(slice(6), [item])),
            held_out=select_episodes(slice(6, None), [item]) if has_held_out_episodes else None,
        )
        for item in recordings
    ]
    errors = []
    for _ in range(24):
        errors.append(measure_error(federation.config.model, federation.weights))
        federation.run_round(sites)
    return (max(errors) - errors[0]) * Q16_ONE


@pytest.mark.slow
@pytest.mark.parametrize("has_held_out_episodes", [True, False])
def test_pool_limits_a_loss_that_the_withheld_episodes_do_not_show(definition, has_held_out_episodes):
    assert measure_overfitting(definition, has_held_out_episodes) < 3 * definition.config.gates.regression_limit


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="small-pool-regression: no participant can measure it")
def test_pool_limits_a_loss_that_neither_withheld_nor_public_episodes_show(definition):
    assert measure_overfitting(definition, False, True) < 3 * definition.config.gates.regression_limit


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="public-episodes-stall-small-pool: learning other scenes is a loss there"
)
def test_small_sites_do_not_object_to_learning_scenes_unlike_the_public_ones(definition):
    episodes = generate_episodes(STEM, 400, 256)
    episodes = Episodes(np.ascontiguousarray(episodes.frame_features[..., ::-1]), episodes.action_features)
    withheld_bytes = encode_withheld_episodes(episodes.select(slice(64)))
    federation = Federation(dataclasses.replace(definition, withheld_bytes=withheld_bytes), 4, 1)
    sites = [VotingSite(EpisodeSource(episodes.select(slice(start, start + 64)))) for start in (64, 128, 192)]
    metrics = [federation.run_round(sites).metrics for _ in range(ROUND_COUNT)]
    assert [item.objection for item in metrics if item.objection] == []


@pytest.mark.parametrize(("vote", "expected"), [(False, 1), ("worse_than_lowest", 0)])
def test_improved_result_becomes_the_best_revision_only_without_an_objection(definition, vote, expected):
    federation = Federation(definition, 1, 1)
    result = federation.run_round([FixedVoteSite(create_site(seed).source, vote=vote) for seed in range(14)])
    assert result.metrics.improves_on_best
    assert federation.open_round().record.best_revision == expected
