"""Harm that the gates and the check of the result admit, and weight that they take from honest sites."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.learning import converged
from benchmarks.privacy.revisions import IntermittentSite
from coframe.aggregation.payload import build_payload
from coframe.alignment import IDENTITY
from coframe.model.data import Episodes, EpisodeSource
from coframe.model.trainer import train
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE
from coframe.simulation.federation import Federation, TrainingSite, get_participant
from coframe.simulation.warehouse import generate_episodes
from tests.known_issues.pools import STEM, create_site, measure_improvement
from tests.known_issues.preconditions import check_precondition
from tests.known_issues.scenarios import (
    get_largest_published_regression,
    measure_small_pool_increases,
    remove_withheld_episodes,
    run_regressing_rounds,
)

SEED = 1


@dataclasses.dataclass
class OpposingSite:
    """Submits a step toward ``target_weights``. A part of an honest delta hides it from the similarity checks."""

    site: TrainingSite
    target_weights: np.ndarray

    def submit_delta(self, context, partial_sum, seed):
        config, base = context.config, context.base_weights
        honest = train(config.model, config.recipe, *self.site.prepare_training(context, seed)) - base
        harm = np.float64(self.target_weights - base)
        harm *= np.linalg.norm(honest) / max(np.linalg.norm(harm), 1)
        limit = 0.8 * np.abs(honest).max()
        delta = (harm + 0.6 * honest).clip(-limit, limit).astype(np.int32)
        payload = build_payload(config, context.assets, IDENTITY, base, delta)
        return context.evaluate_without_audit(payload, partial_sum, seed, get_participant(seed))


def create_unusual_site(seed, contrast=1, action_shift=0):
    episodes = generate_episodes(STEM, seed, 128)
    frames = (contrast * episodes.frame_features).clip(-2048, 2048)
    return TrainingSite(EpisodeSource(Episodes(frames, episodes.action_features >> action_shift)))


def list_weights(federation, sites):
    return np.array([verdict.measurements.weight for verdict in federation.run_round(sites).verdicts])


def test_six_hostile_sites_of_twenty_cost_under_a_twentieth_of_the_improvement(definition, sites):
    expected = measure_improvement(Federation(definition, SEED, 1), sites, 10)
    check_precondition(expected > 0.01, f"the honest sites alone lower the error by {expected:.4f}")
    coalition = [OpposingSite(create_site(50 + index), definition.genesis_weights) for index in range(6)]
    assert measure_improvement(Federation(definition, SEED, 1), sites + coalition, 10) / expected > 0.95


def test_small_pool_publishes_no_revision_beyond_the_regression_limit(definition):
    assert max(measure_small_pool_increases(definition, 16)) <= definition.config.gates.regression_limit


def test_regression_is_skipped_after_repeated_reverts_without_withheld_episodes(definition):
    _, results = run_regressing_rounds(remove_withheld_episodes(definition), Q16_ONE // 2)
    assert get_largest_published_regression(results) <= definition.config.gates.regression_limit


def test_oscillation_costs_no_honest_site_any_weight(definition, sites):
    """A coalition that makes the outer step oscillate raises the gains of the honest deltas."""
    sites = [*sites, *(create_unusual_site(50 + index, action_shift=1) for index in range(4))]
    federation = Federation(definition, SEED, 1)
    federation.run_round(sites)
    context = federation.open_round()
    partial_sum = context.create_partial_sum()
    verdicts = [site.submit_delta(context, partial_sum, index.to_bytes(8)) for index, site in enumerate(sites)]
    metrics, histories = federation.run_round(sites).metrics, []
    for factor in (1, 3):
        raised = {
            get_participant(index.to_bytes(8)): replace(
                verdict, measurements=replace(measured, gain=factor * measured.effect)
            )
            for index, verdict in enumerate(verdicts)
            if (measured := verdict.measurements)
        }
        history = context.rules.review_round(context.config.gates, context.record, raised, metrics).history
        histories.append(replace(history, typical_gain=0))
    assert histories[0] == histories[1]


def test_no_honest_site_loses_its_share_as_the_pool_converges(definition, sites):
    """A lasting change of a share would also show the site's floor plan to every member."""
    federation = Federation(definition, SEED, 1)
    weights = [list_weights(federation, sites[:10]) for _ in range(10)]
    assert np.mean(weights[5:], axis=0).min() > 0.85 * FULL_WEIGHT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="honest-weights: the gates damp unusual data")
def test_honest_site_with_twice_the_contrast_keeps_three_quarters_of_its_weight(definition, sites):
    federation, sites = Federation(definition, SEED, 1), [*sites, create_unusual_site(50, contrast=2)]
    weights = sum(list_weights(federation, sites) for _ in range(4))
    assert weights[-1] / weights[:-1].mean() > 0.75


@pytest.mark.parametrize(("last_round", "round_count"), [(3, 20), (24, 56)])
def test_steady_shares_keep_nine_tenths_of_the_improvement_while_sites_leave_and_join(
    definition, sites, last_round, round_count
):
    generator, end = np.random.default_rng(0), round_count + 1
    memberships = [range(last_round + 1)] * 3 + [range(end)] * 8 + [range(last_round + 2, end)] * 3
    members = [IntermittentSite(site, 0, generator, numbers) for site, numbers in zip(sites, memberships, strict=True)]
    gates = replace(definition.config.gates, steady_share_limit=1)
    expected = measure_improvement(Federation(definition, SEED, 1, gates), members, round_count)
    check_precondition(expected > 0.01, f"without steady shares, the sites lower the error by {expected:.4f}")
    assert measure_improvement(Federation(definition, SEED, 1), members, round_count) / expected > 0.9


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="group-limits: they are off below 16 deltas")
def test_three_hostile_sites_of_ten_cost_a_converged_pool_under_a_twentieth_of_the_improvement():
    expected = converged.measure_improvement(None, 11)
    check_precondition(expected > 0.01, f"the honest sites alone lower the error by {expected:.4f}")
    assert converged.measure_improvement("fitted forward strips", 11) / expected > 0.95
