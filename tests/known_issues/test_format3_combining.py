"""Faults of the combining rules that end with `pool upgrade` from format version 3."""

import pytest

from coframe.formats.version4.result_check import STALE_BEST_REVISION_COUNT
from coframe.protocol.gate_config import Q16_ONE
from tests.known_issues.pools import create_definition
from tests.known_issues.scenarios import (
    get_largest_published_regression,
    measure_exposed_share,
    measure_small_pool_increases,
    run_regressing_rounds,
)


@pytest.fixture(scope="module")
def definition():
    return create_definition(3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format version 3 does not cap a round's weights")
def test_low_weights_do_not_expose_a_delta_to_another_site(definition):
    assert measure_exposed_share(definition, [0, 0, 8], 3) < 0.58


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="after 8 reverts, format version 3 publishes any result")
def test_regression_is_skipped_after_repeated_reverts(definition):
    _, results = run_regressing_rounds(definition, Q16_ONE)
    assert get_largest_published_regression(results) <= definition.config.gates.regression_limit


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="format version 3 keeps the wide standard error")
def test_small_pool_returns_to_its_best_revision_once_that_is_stale(definition):
    assert (
        measure_small_pool_increases(definition, STALE_BEST_REVISION_COUNT + 3)[-1]
        <= definition.config.gates.regression_limit
    )
