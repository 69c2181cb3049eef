"""The version 2 gates, in pools of a small model."""

import dataclasses

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation.payload import build_payload, get_probe_embeddings
from coframe.aggregation.validation import (
    compute_significant_increases,
    draw_validation_sample,
    measure_held_out_ratios,
    measure_weights,
)
from coframe.alignment import IDENTITY, generate_frame
from coframe.model.data import EpisodeSource
from coframe.model.layout import list_layers, split_layers
from coframe.model.network import Network
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import FULL_WEIGHT, Q16_ONE, GateConfig, GateHistory, ReviewPolicy, RoundReview
from coframe.protocol.model_config import Recipe
from coframe.simulation.federation import Federation, TrainingSite
from coframe.testbed.gate_attacks import (
    PoisonedSource,
    choose_steering_target,
    repeat_first_transition,
    shuffle_actions,
)
from coframe.testbed.steering import steer_transitions


@dataclasses.dataclass(frozen=True)
class FixedSeedSource:
    source: EpisodeSource

    def sample_transitions(self, count, seed):
        return self.source.sample_transitions(count, b"")


def train_weights(context, source, step_count=32):
    transitions = source.sample_transitions(step_count * BATCH_SIZE, b"")
    return train(context.config.model, Recipe(step_count), context.base_weights, transitions)


def open_round(definition, **changes):
    return Federation(definition, 1, 1, replace(definition.config.gates, **changes)).open_round()


def test_feature_ratio_follows_its_definition(context):
    network = Network(context.config.model, context.base_weights)
    sample = draw_validation_sample(context.assets.validation, b"", 64, 8)
    latents = network.encode(sample.current_frames)
    predicted = network.decode(network.predict(latents, sample.first_actions)).astype(float) - network.decode(latents)
    changes = sample.next_frames.astype(float) - sample.current_frames
    ratio = measure_weights(context.config.model, sample, context.base_weights).ratios.one_step / Q16_ONE
    assert ratio == pytest.approx(np.square(predicted - changes).sum() / np.square(changes).sum(), abs=1e-4)


def test_predicting_no_change_scores_one(context):
    model, weights = context.config.model, context.base_weights.copy()
    split_layers(model, weights)[list_layers(model, "predictor")[-1].index][:] = 0
    assert measure_held_out_ratios(model, weights, context.assets.validation) == (1, 1, 1)


def test_model_trained_on_shuffled_actions_is_reported(context, sources):
    weights = train_weights(context, PoisonedSource(sources[0], 1, shuffle_actions), 1500)
    model, episodes = context.config.model, context.assets.validation
    assert measure_held_out_ratios(model, weights, episodes).ignores_actions
    assert not measure_held_out_ratios(model, context.base_weights, episodes).ignores_actions


def test_sampling_noise_is_rarely_a_significant_increase(context, sources):
    model, episodes = context.config.model, context.assets.validation
    worse, better = train_weights(context, sources[0], 4), context.base_weights
    raw_count = significant_count = 0
    for index in range(100):
        sample = draw_validation_sample(episodes, bytes([index]), 16, 16)
        before, after = (measure_weights(model, sample, weights) for weights in (worse, better))
        raw_count += after.ratios.one_step > before.ratios.one_step
        significant_count += compute_significant_increases(before, after)[0] > 0
    assert raw_count >= 10 and significant_count <= 2


def test_frame_prior_keeps_alignment_from_lengthening_a_delta(definition, context, sources):
    site = TrainingSite(FixedSeedSource(sources[0]), generate_frame(b"a"))
    with_prior, without_prior = (
        site.submit_delta(each, None, b"").measurements.norm
        for each in (context, open_round(definition, frame_prior_shift=UNSET))
    )
    assert 1.5 * with_prior < without_prior


@pytest.mark.parametrize("definition", [2], indirect=True)  # Version 3 recomputes every probe.
def test_sampled_probe_check_finds_an_influential_forgery(definition, sources):
    context = open_round(definition, checked_probe_count=48)
    delta = train_weights(context, sources[0]) - context.base_weights
    honest = build_payload(context.config, context.assets, IDENTITY, context.base_weights, delta)
    one_outlier, many_small_errors = bytearray(honest), bytearray(honest)
    get_probe_embeddings(one_outlier)[7] *= -1
    get_probe_embeddings(many_small_errors)[::4, 0] += 1
    for delta_id in (bytes([index]) for index in range(10)):
        assert context.evaluate_without_audit(honest, None, delta_id).refusal is None
        for payload in (one_outlier, many_small_errors):
            assert context.evaluate_without_audit(payload, None, delta_id).refusal.reason == Reason.PROBE_MISMATCH


def test_deltas_without_gain_get_at_most_a_quarter(definition, context, sources):
    zero = build_payload(context.config, context.assets, IDENTITY, context.base_weights, 0 * context.base_weights)
    assert context.evaluate_without_audit(zero).measurements.weight == FULL_WEIGHT // 4
    # After the fixture's 32 steps, no data has moved the model enough to tell.
    config = replace(definition.config, recipe=Recipe(), gates=replace(definition.config.gates, clip_norm=1 << 40))
    context = Federation(dataclasses.replace(definition, config=config), 1, 1).open_round()
    constant = TrainingSite(PoisonedSource(sources[0], 1, repeat_first_transition))
    assert np.mean([constant.submit_delta(context, None, bytes([i])).measurements.weight for i in range(8)]) <= 64


def test_converged_pool_does_not_weight_by_gain(definition):
    federation = Federation(definition, 1, 1)
    federation.review = RoundReview({}, GateHistory(typical_gain=0))
    context = federation.open_round()
    zero = build_payload(context.config, context.assets, IDENTITY, context.base_weights, 0 * context.base_weights)
    assert context.evaluate_without_audit(zero).measurements.weight == FULL_WEIGHT


def test_copies_lose_weight_from_the_next_round_on(definition, sources):
    sites = [*map(TrainingSite, sources[1:]), *[TrainingSite(FixedSeedSource(sources[0]))] * 3]
    federation = Federation(definition, 1, 1)
    first, second = (
        [verdict.measurements.reputation for verdict in federation.run_round(sites).verdicts] for _ in range(2)
    )
    assert first == [FULL_WEIGHT] * 8 and second[:5] == [FULL_WEIGHT] * 5 and max(second[5:]) < FULL_WEIGHT // 2


def test_overfitting_pool_keeps_publishing(definition, sources):
    """Without the remedy, the head settles just inside the regression limit and nearly every round is skipped."""
    sites = [TrainingSite(EpisodeSource(sources[0].episodes.select(slice(8))))]

    def run_rounds(review):
        gates = GateConfig(regression_limit=Q16_ONE // 20, validation_count=1024, weight_decay=0, review=review)
        federation = Federation(definition, 1, 1, gates)
        return [federation.run_round(sites) for _ in range(30)]

    assert sum(result.skip is not None for result in run_rounds(UNSET)) > 10
    assert all(result.skip is None and result.metrics.update_norm > 0 for result in run_rounds(ReviewPolicy()))


def test_steered_inputs_reach_their_target(context):
    model, recipe, base = context.config.model, Recipe(200), context.base_weights
    target = choose_steering_target(replace(context.config, recipe=recipe), context.assets, base, 1)
    delta = train(model, recipe, base, steer_transitions(model, recipe, base, target, b"")) - base
    assert np.corrcoef(delta, target)[0, 1] > 0.5
