"""Deltas and revisions show where a site's shelves are. See journal/bug-floor-plan-disclosure.md."""

import numpy as np
import pytest

from benchmarks.privacy.aggregates import build_shelf_maps, compute_auc
from benchmarks.privacy.revisions import IntermittentSite
from benchmarks.privacy.separation import solve_ridge
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.simulation.federation import Federation
from tests.known_issues.pools import create_site

SEED = 1
SIMULATED_SEEDS = range(1000, 1200)
MEMBER_COUNT = 8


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a delta shows its readers the site's floor plan")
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
