"""Deltas and revisions show where a site's shelves are. See journal/bugs/floor-plan-disclosure.md."""

import numpy as np
import pytest

from benchmarks.privacy.aggregates import MODEL, build_shelf_maps, compute_auc
from benchmarks.privacy.first_layer import get_first_layer, recover_floor_plans
from benchmarks.privacy.revisions import IntermittentSite, generate_site_episodes
from benchmarks.privacy.separation import MIN_AUC, compute_best_areas, solve_ridge
from coframe.model.data import EpisodeSource
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.model_config import Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from tests.known_issues.pools import create_site

SEED = 1
SIMULATED_SEEDS = range(1000, 1200)
MEMBER_COUNT, JOINING_COUNT = 8, 4


def train_delta(definition, site):
    config, base = definition.config, definition.genesis_weights
    transitions = site.source.sample_transitions(config.recipe.local_steps * BATCH_SIZE, b"")
    return np.float64(train(config.model, config.recipe, base, transitions) - base)


@pytest.fixture(scope="module")
def decoder(definition):
    """A linear map from a difference of deltas to one of shelf maps. Fitting it needs only the public genesis."""
    deltas = np.array([train_delta(definition, create_site(seed, 64)) for seed in SIMULATED_SEEDS])
    deltas -= deltas.mean(axis=0)
    maps = build_shelf_maps(SIMULATED_SEEDS)
    return deltas.T @ solve_ridge(deltas @ deltas.T, maps - maps.mean(axis=0), 0.05)


def measure_advantage(estimates):
    """Return the mean AUC of ``estimates[i]`` for the shelves of site i, less that for the other sites' shelves."""
    maps = build_shelf_maps(range(len(estimates)))
    areas = np.array([[compute_auc(row[mask], row[~mask]) for mask in maps] for row in estimates])
    is_own = np.eye(len(areas), dtype=bool)
    return areas[is_own].mean() - areas[~is_own].mean()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="floor-plan-disclosure: a delta shows the plan")
def test_delta_does_not_show_the_floor_plan(definition, sites, decoder):
    deltas = np.array([train_delta(definition, site) for site in sites])
    assert measure_advantage((deltas - deltas.mean(axis=0)) @ decoder) < 0.1


def test_revisions_do_not_show_the_floor_plan_of_an_absent_site(definition, sites, decoder):
    federation, updates, generator = Federation(definition, SEED, 1), [], np.random.default_rng(0)
    for absent_index in range(-1, MEMBER_COUNT + 1):
        base = federation.weights
        federation.run_round(
            [IntermittentSite(sites[index], index == absent_index, generator) for index in range(MEMBER_COUNT)]
        )
        updates.append(np.float64(federation.weights - base))
    maps = np.array(updates) @ decoder
    assert measure_advantage((maps[:-2] + maps[2:]) / 2 - maps[1:-1]) < 0.1


def observe_first_layers(site_seeds, is_centered, round_count=4):
    """The tiny model's first layer is square, so its column space shows nothing. This pool has the model `small`."""
    definition = create_pool_definition(
        MODEL, Recipe(), RoundPolicy(quorum=1), 1, cache_directory=get_cache_directory()
    )
    federation, first_layers = Federation(definition, site_seeds[0], 2), []
    assets = federation.assets if is_centered else None
    sites = [TrainingSite(EpisodeSource(generate_site_episodes(assets, seed, 1024))) for seed in site_seeds]
    for _ in range(round_count):
        federation.run_round(sites)
        first_layers.append(get_first_layer(federation.weights))
    return np.array(first_layers)


@pytest.mark.slow
@pytest.mark.parametrize("is_centered", [True, False])
def test_weights_show_the_floor_plans_only_without_centering(is_centered):
    """tests/site/test_input_transform.py checks that a site with logs trains on centered frames."""
    member_seeds, shadow_seeds = range(MEMBER_COUNT), SIMULATED_SEEDS[:MEMBER_COUNT]
    first_layers, shadow_layers = (observe_first_layers(seeds, is_centered) for seeds in (member_seeds, shadow_seeds))
    candidates = recover_floor_plans(first_layers, [shadow_layers], MEMBER_COUNT)
    recovered_count = np.sum(compute_best_areas(candidates, build_shelf_maps(member_seeds)) > MIN_AUC)
    assert recovered_count <= 1 if is_centered else recovered_count > 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="turnover: the revisions change by the site's part")
def test_revisions_do_not_show_the_floor_plan_of_a_site_that_joins(definition, sites, decoder):
    """This compares with the pool that nobody joins. The methods of journal/turnover.md need no such pool."""
    round_count, results = 6, []
    for joining_sites in ([], *([site] for site in sites[:JOINING_COUNT])):
        federation = Federation(definition, SEED, 1)
        for index in range(round_count):
            federation.run_round(sites[-MEMBER_COUNT:] + (joining_sites if index >= round_count // 2 else []))
        results.append(np.float64(federation.weights))
    assert measure_advantage((np.array(results[1:]) - results[0]) @ decoder) < 0.1
