import numpy as np
import pytest
from msgspec.structs import replace

from coframe.aggregation.validation import HeldOutRatios, measure_held_out_ratios
from coframe.alignment import IDENTITY, generate_frame
from coframe.cli.progress import show_stages
from coframe.model.data import EpisodeSource
from coframe.model.layout import get_parameter_count
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import Q16_ONE, GateConfig, Measurements
from coframe.protocol.model_config import Architecture, ModelConfig, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation import calibration, genesis
from coframe.simulation.calibration import CalibrationError, derive_gates, scale_weight_decay
from coframe.simulation.federation import Federation, TrainingSite, create_plain_average
from coframe.simulation.genesis import create_pool_definition
from coframe.simulation.public_data import PublicData, generate_held_out_episodes, split_public_data
from coframe.simulation.warehouse import create_stem, generate_episodes, generate_mixed_episodes
from coframe.testbed.gate_attacks import PoisonedSource

MODEL = ModelConfig(64, 16, 64, Architecture())
POLICY = RoundPolicy(quorum=2)


@pytest.fixture(scope="module")
def public():
    stem = create_stem(MODEL)
    return PublicData(stem, generate_mixed_episodes(stem, range(100, 116), 64))


@pytest.fixture
def small_budget(monkeypatch):
    monkeypatch.setattr(calibration, "_CALIBRATION_BUDGET", 0)
    monkeypatch.setattr(genesis, "_MAX_PRETRAINING_STEPS", 500)


@pytest.fixture(scope="module")
def trained_definition(public):
    return create_pool_definition(MODEL, Recipe(local_steps=200), POLICY, 1, public, thread_count=2)


def train_pool(definition, sites, gates=None, thread_count=2):
    federation = Federation(definition, 1, thread_count, gates)
    rounds = [federation.run_round(sites) for _ in range(5)]
    held_out = generate_held_out_episodes(federation.assets.stem)
    before, after = (
        measure_held_out_ratios(MODEL, weights, held_out).one_step
        for weights in (definition.genesis_weights, federation.weights)
    )
    return before - after, rounds, federation.weights


def create_sites(public, rotated_count=0):
    frames = [generate_frame(bytes([index])) if index < rotated_count else IDENTITY for index in range(6)]
    return [TrainingSite(EpisodeSource(generate_episodes(public.stem, i, 256)), frames[i]) for i in range(6)]


def test_alignment_keeps_the_improvement_that_plain_averaging_loses(trained_definition, public):
    control, _, _ = train_pool(trained_definition, create_sites(public))
    aligned, rounds, _ = train_pool(trained_definition, create_sites(public, 6))
    plain_gates = create_plain_average(trained_definition.config.gates)
    plain, _, _ = train_pool(trained_definition, create_sites(public, 6), plain_gates)
    assert control > 0.01 and aligned > 0.8 * control and plain < 0
    assert not any(verdict.refusal for result in rounds for verdict in result.verdicts)
    assert rounds[0].metrics.to_base == rounds[0].metrics.to_genesis
    assert rounds[-1].metrics.to_base.degrees < rounds[-1].metrics.to_genesis.degrees


def test_poisoned_sites_get_almost_no_weight(trained_definition, public):
    sites = create_sites(public)
    sites[:2] = [TrainingSite(PoisonedSource(site.source)) for site in sites[:2]]
    _, rounds, _ = train_pool(trained_definition, sites)
    # This small genesis barely uses actions, so negating them does harm only from the second round on.
    weights = np.array([[verdict.measurements.weight for verdict in result.verdicts] for result in rounds[1:]])
    assert weights[:, :2].sum() < 0.05 * weights.sum()


def test_rounds_are_independent_of_the_thread_count(trained_definition, public):
    results = [train_pool(trained_definition, create_sites(public, 2), thread_count=count)[2] for count in (1, 3)]
    assert np.array_equal(*results)


def test_round_below_the_quorum_changes_nothing(trained_definition, public):
    federation = Federation(trained_definition, 1, 1)
    assert federation.run_round(create_sites(public)[:1]).skip.reason == Reason.BELOW_QUORUM
    assert np.array_equal(federation.weights, trained_definition.genesis_weights)


@pytest.mark.usefixtures("small_budget")
@pytest.mark.parametrize("step_size", [1, 1 << 17])
def test_recipe_that_does_not_improve_is_refused(public, step_size):
    with pytest.raises(CalibrationError, match=f"step_size {step_size}.* does not improve"):
        create_pool_definition(MODEL, Recipe(200, step_size), POLICY, 1, public)


@pytest.mark.usefixtures("small_budget")
def test_cache_returns_the_same_definition_without_training(public, tmp_path):
    def create_definition(policy, **options):
        stages = []
        definition = create_pool_definition(
            MODEL,
            Recipe(4),
            policy,
            1,
            public,
            lambda *stage: stages.append(stage),
            require_improvement=False,
            **options,
        )
        return definition, stages

    expected, _ = create_definition(POLICY, thread_count=3)
    assert create_definition(RoundPolicy(quorum=9), cache_directory=tmp_path, thread_count=1)[1]
    cached, stages = create_definition(POLICY, cache_directory=tmp_path)
    assert not stages and (cached.config, cached.assets_bytes) == (expected.config, expected.assets_bytes)
    assert np.array_equal(cached.genesis_weights, expected.genesis_weights)


def test_public_data_is_split_without_overlap(public):
    split = split_public_data(public, 16)
    pretraining, validation, *sites = (
        {episode.tobytes() for episode in part.frame_features}
        for part in (split.pretraining, split.validation, *split.sites)
    )
    assert not pretraining & validation and not (pretraining | validation) & set().union(*sites)
    assert len(sites[0]) * 10 < len(sites[-1])
    withheld = {episode.tobytes() for episode in split.withheld.frame_features}
    assert withheld == {episode.tobytes() for episode in public.episodes.frame_features} - pretraining - validation


def test_too_little_public_data_is_refused(public):
    with pytest.raises(CalibrationError, match="has 8 windows"):
        create_pool_definition(MODEL, Recipe(), POLICY, 1, PublicData(public.stem, public.episodes.select(slice(8))))


def test_limits_are_twice_the_99th_percentile():
    measurements = [Measurements(0, 500 * i, 1000 * i, Q16_ONE, i**3 // 100, 0) for i in range(1, 101)]
    gates = derive_gates(MODEL, GateConfig(), measurements)
    assert (gates.residual_limit, gates.clip_norm) == (2 * 500 * 99, 50_000)
    assert gates.one_step.limit >= 2 * (99**3 // 100) and gates.five_step.limit == Q16_ONE // 20


def test_weight_decay_follows_the_distance_that_a_recipe_can_move():
    decays = [scale_weight_decay(replace(Recipe(), local_steps=count)) for count in (125, 500, 2000)]
    assert decays == [Q16_ONE // 192, Q16_ONE // 48, Q16_ONE // 48]


def test_short_simulation_leaves_room_for_later_rounds():
    """In its first rounds, a pool's deltas lower the ratios and barely lengthen the weights."""
    first_round = Measurements(0, 1000, 1000, Q16_ONE, -900, -900, growth=200, shrinkage=-1500)
    gates = derive_gates(MODEL, GateConfig(), [first_round] * 8)
    assert min(gates.one_step.full_weight_limit, gates.shrinkage.full_weight_limit) > 0
    assert gates.growth.full_weight_limit > 2 * gates.weight_decay and gates.growth.limit > Q16_ONE // 8


@pytest.mark.usefixtures("small_budget")
def test_failed_calibration_on_few_episodes_does_not_blame_the_recipe(public):
    few = PublicData(public.stem, public.episodes.select(slice(40)))
    with pytest.raises(CalibrationError, match=r"^too few public episodes \(40 windows"):
        create_pool_definition(MODEL, Recipe(200, 1), POLICY, 1, few)


def test_a_model_beyond_the_budget_gets_the_predictions_of_a_narrow_genesis(public, monkeypatch):
    wide_model, narrow_model = (ModelConfig(64, 16, width, Architecture(decoder_width=64)) for width in (1024, 256))
    monkeypatch.setattr(genesis, "_PRETRAINING_BUDGET", 20 * get_parameter_count(wide_model))
    wide_ratios, narrow_ratios = (
        measure_held_out_ratios(
            model, genesis.pretrain_genesis(model, public.episodes, 1, 1, lambda *_: None), public.episodes, 256
        )
        for model in (wide_model, narrow_model)
    )
    assert wide_ratios == narrow_ratios
    assert wide_ratios.one_step < 0.9


def test_a_large_model_is_judged_by_the_gain_of_its_deltas_and_not_by_their_noisy_mean(public, monkeypatch):
    monkeypatch.setattr(calibration, "_MAX_CONCURRENT_WEIGHT_COUNT", get_parameter_count(MODEL))
    monkeypatch.setattr(genesis, "_MAX_PRETRAINING_STEPS", 100)
    monkeypatch.setattr(calibration, "measure_held_out_ratios", lambda *_: HeldOutRatios(0.5, 0.5, 1.0))
    create_pool_definition(MODEL, Recipe(100), POLICY, 1, public, thread_count=1)
    with pytest.raises(CalibrationError, match="does not improve the model"):
        create_pool_definition(MODEL, Recipe(100, step_size=1), POLICY, 1, public, thread_count=1)


def test_a_large_model_is_calibrated_one_site_at_a_time_with_progress_for_each_step(public, monkeypatch):
    monkeypatch.setattr(calibration, "_MAX_CONCURRENT_WEIGHT_COUNT", get_parameter_count(MODEL))
    monkeypatch.setattr(genesis, "_MAX_PRETRAINING_STEPS", 10)
    calls = []
    create_pool_definition(
        MODEL, Recipe(5), POLICY, 1, public, lambda *call: calls.append(call), thread_count=4, require_improvement=False
    )
    assert [call[1:] for call in calls if call[0] == "Calibrating"] == [(count, 10) for count in (0, *range(11))]


def test_a_slow_calibration_of_concurrent_sites_prints_its_steps_without_a_terminal(public, monkeypatch, capsys):
    monkeypatch.setattr(calibration, "_CALIBRATION_BUDGET", 0)
    monkeypatch.setattr(genesis, "_MAX_PRETRAINING_STEPS", 10)
    monkeypatch.setattr("coframe.cli.progress.LINE_INTERVAL_S", 0)
    with show_stages() as on_progress:
        create_pool_definition(
            MODEL, Recipe(5), POLICY, 1, public, on_progress, thread_count=4, require_improvement=False
        )
    lines = capsys.readouterr().err.splitlines()
    assert all(f"Calibrating: {count} of 40" in lines for count in range(0, 41, 4))
