"""The cost of `pool upgrade` from format version 1, and faults of versions 2 and 3 that it ends."""

import pytest
from msgspec.structs import replace

from coframe.formats import get_round_format
from coframe.formats.version1.conversion import convert_weights
from coframe.model.data import EpisodeSource
from coframe.model.layout import initialize_weights
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.encoding import encode_message
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.model_config import Recipe
from coframe.simulation.federation import Federation
from coframe.simulation.genesis import build_assets, create_open_config
from coframe.simulation.warehouse import generate_mixed_episodes
from tests.aggregation.test_conversion import CONFIG as VERSION_1_CONFIG
from tests.known_issues.pools import MODEL, STEM, measure_error, measure_improvement
from tests.known_issues.preconditions import check_precondition
from tests.release.vectors import RECORD

SEED = 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="old-format-limits: the conversion keeps only a part")
def test_converted_head_is_as_good_as_one_with_the_same_training_in_the_new_format():
    source = EpisodeSource(generate_mixed_episodes(STEM, range(32), 256))
    new_model = create_open_config(MODEL, Recipe()).model
    old_head, new_head = initialize_weights(MODEL, SEED), initialize_weights(new_model, SEED)
    for index in range(32):
        transitions = source.sample_transitions(Recipe().local_steps * BATCH_SIZE, bytes([index]))
        old_head = train(MODEL, Recipe(), old_head, transitions)
        new_head = train(new_model, Recipe(), new_head, transitions)
    assets = build_assets(MODEL, STEM, generate_mixed_episodes(STEM, range(100, 132), 256), old_head)
    converted = convert_weights(VERSION_1_CONFIG, assets, new_model, old_head)
    assert measure_error(new_model, converted) - measure_error(new_model, new_head) < 0.01


def test_old_pool_with_the_genesis_weights_learns_half_as_fast_as_a_new_one(definition, sites):
    expected = measure_improvement(Federation(definition, SEED, 1), sites[:8], 6)
    check_precondition(expected > 0.005, f"a new pool lowers the error by {expected:.4f}")
    reverted = Federation(definition, SEED, 1)
    reverted._head = reverted._best = reverted._head._replace(number=2000)
    assert measure_improvement(reverted, sites[:8], 6) / expected > 0.5


@pytest.mark.parametrize("version", [3, 4, 5])
def test_signed_round_record_names_no_penalized_site(version):
    record = replace(RECORD, version=version, history=GateHistory({"penalized-site": 5}))
    assert b"penalized-site" not in encode_message(get_round_format(version).records.redact_record(record))
