from typing import get_args

import numpy as np
import pytest
from blake3 import blake3

from coframe.alignment import fold_rotation, generate_frame
from coframe.model.data import EpisodeSource, Transitions
from coframe.model.formats import ShapeError, shift_right
from coframe.model.layout import initialize_weights, list_layers, split_layers
from coframe.model.network import UNIT_SCALE, Network
from coframe.model.optimizer import get_displacement_limits
from coframe.model.partial_trainer import PartialTrainer, list_given_tensors
from coframe.model.reference import compute_step, compute_weight_gradients, train_weights
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.model_config import MODEL_PRESETS, Architecture, LossTerm, ModelConfig, Recipe
from coframe.simulation.warehouse import create_stem, generate_mixed_episodes
from coframe.testbed.stepwise_trainer import StepwiseTrainer

SMALL = MODEL_PRESETS["small"]
VERSION_1 = ModelConfig(256, 16, 128)
WIDE = ModelConfig(64, 32, 1088, Architecture(decoder_width=320))  # Has several threads and a reduced step size.
MODELS = {
    "small": SMALL,
    "version 1": VERSION_1,
    "affine": ModelConfig(64, 16, 64, Architecture(0, 0, 0)),
    "deep": ModelConfig(128, 48, 64, Architecture(3, 1, 2, predictor_width=192, decoder_width=128)),
    "all terms": ModelConfig(64, 16, 64, Architecture(activation="relu", loss_terms=get_args(LossTerm))),
}
each_model = pytest.mark.parametrize("model", MODELS.values(), ids=MODELS)


def derive_transitions(model, step_count):
    """Return the inputs of the test vector in docs/formats/model.md."""
    count, widths = step_count * BATCH_SIZE, [model.feature_width] * 2 + [model.action_feature_width]
    arrays = [
        np.frombuffer(blake3(label).digest(2 * count * width), "<i2").reshape(count, width) >> 5
        for label, width in zip((b"current", b"next", b"actions"), widths, strict=True)
    ]
    return Transitions(*arrays, np.arange(count, dtype=np.uint64))


@pytest.mark.parametrize(
    ("model", "expected"),
    [
        (VERSION_1, "d857547f047859ace8323170e6a6cdc366c65a219bd0412c19ebe18919d5752a"),
        (ModelConfig(256, 16, 128, Architecture()), "a53a7e6995dd6b7e3d3b615b991342e8e233ece9c7bcacaff39c5431795fddc7"),
    ],
)
def test_vector(kernel, model, expected):
    weights = train(model, Recipe(20), initialize_weights(model, 0), derive_transitions(model, 20))
    assert blake3(weights.tobytes()).hexdigest() == expected


@each_model
@pytest.mark.parametrize("weight_scale", [1, 16], ids=["normal", "saturating"])
def test_native_trainer_matches_the_reference(kernel, model, weight_scale):
    def check_step(trainer):
        expected = compute_step(model, trainer.weights, transitions, trainer.step)
        np.testing.assert_equal(trainer.tensors, expected.tensors)
        np.testing.assert_equal({name: strips.unpack() for name, strips in trainer.strips.items()}, expected.strips)
        steps.append(trainer.step)

    steps, transitions, start = [], derive_transitions(model, 3), weight_scale * initialize_weights(model, 1)
    weights = train(model, Recipe(3), start, transitions, check_step)
    np.testing.assert_array_equal(weights, train_weights(model, Recipe(3), start, transitions))
    assert steps == [0, 1, 2]


@pytest.mark.parametrize("omitted_layers", [(), (1, 4), (0, 2, 7), (3, 5, 6), range(8)], ids=str)
def test_partial_replay_reproduces_the_other_layers(omitted_layers):
    def load_tensors(trainer):
        for name in list_given_tensors(SMALL, omitted):
            trainer.tensors[name][:] = steps[trainer.step].tensors[name]

    def check_step(trainer):
        expected = steps.pop(trainer.step)
        np.testing.assert_equal(trainer.tensors, {name: expected.tensors[name] for name in trainer.tensors})
        for name, strips in trainer.strips.items():
            np.testing.assert_array_equal(strips.unpack(), expected.strips[name])
        assert {index for index in range(8) if f"forward{index}" not in trainer.strips} == omitted

    def record_step(trainer):
        steps[trainer.step] = compute_step(SMALL, trainer.weights, transitions, trainer.step)

    steps, omitted = {}, frozenset(omitted_layers)
    start, transitions = initialize_weights(SMALL, 0), derive_transitions(SMALL, 3)
    train(SMALL, Recipe(3), start, transitions, record_step)
    PartialTrainer(SMALL, Recipe(3), start, 1, omitted).replay(transitions, load_tensors, check_step)
    assert not steps


def compute_loss(model, weights, transitions):
    """Return the loss that `step_table` states, for float weights."""
    matrices = split_layers(model, weights)

    def run_part(part, values):
        for layer in list_layers(model, part):
            values = values @ matrices[layer.index][:-1] + matrices[layer.index][-1]
            values = np.maximum(values, values * {"relu": 0, "leaky_relu": 1 / 8, None: 1}[layer.activation])
        return values

    features, next_features = transitions.current / 1024, transitions.next / 1024
    latents = run_part("encoder", np.vstack([features, next_features]))
    current, target = np.split(latents, 2)
    prediction = current + run_part("predictor", np.hstack([current, transitions.actions / 1024]))
    spread = np.square(latents.T @ latents / 128 - np.eye(64)).sum() + 2 * np.square(latents.mean(0)).sum()
    terms = {
        "prediction": np.square(prediction - target).sum(),
        "motion": -np.square(target - current).sum() / 4,
        "whitening": BATCH_SIZE * spread / 2,
    }
    if model.has_decoder:
        decoded = run_part("decoder", current)
        terms["reconstruction"] = np.square(decoded - features).sum()
        terms["feature_change"] = np.square(run_part("decoder", prediction) - decoded - next_features + features).sum()
    return sum(terms[name] for name in model.get_architecture().loss_terms)


@each_model
def test_gradient_is_that_of_the_stated_loss(model):
    transitions, weights = derive_transitions(model, 1), initialize_weights(model, 2)
    for layer in list_layers(model, "decoder")[-1:]:
        split_layers(model, weights)[layer.index] *= 8  # The decoder's terms then weigh as much as the others.
    gradient = compute_weight_gradients(model, compute_step(model, weights, transitions, 0).tensors) / 2**19
    for index, matrix in enumerate(split_layers(model, gradient)):
        slopes, cells = [], np.random.default_rng(index).choice(matrix.size, 12)
        for cell in cells:
            offset = np.zeros_like(gradient)
            split_layers(model, offset)[index].flat[cell] = 1e-6
            upper, lower = (compute_loss(model, weights / 2**24 + sign * offset, transitions) for sign in (1, -1))
            slopes.append((upper - lower) / 2e-6)
        assert np.linalg.norm(matrix.flat[cells] - slopes) < 0.1 * np.linalg.norm(slopes)


@each_model
def test_loss_is_invariant_under_a_folded_rotation(model):
    transitions, weights = derive_transitions(model, 1), initialize_weights(model, 2) + 12345
    rotation = generate_frame(b"seed")
    rotated = fold_rotation(model, weights, rotation)
    expected_loss = compute_loss(model, weights / 2**24, transitions)
    assert compute_loss(model, rotated / 2**24, transitions) == pytest.approx(expected_loss, rel=1e-5)
    expected_latents = Network(model, weights).encode(transitions.current) @ (rotation / 2**24)
    np.testing.assert_allclose(Network(model, rotated).encode(transitions.current), expected_latents, atol=10)


def test_result_is_independent_of_threads_observer_and_fusion(kernel):
    recipe, start, transitions = Recipe(3), initialize_weights(WIDE, 0), derive_transitions(WIDE, 3)
    expected = train_weights(WIDE, recipe, start, transitions)
    np.testing.assert_array_equal(StepwiseTrainer(WIDE, recipe, start).run(transitions), expected)
    np.testing.assert_array_equal(train(WIDE, recipe, start, transitions, thread_count=7), expected)
    np.testing.assert_array_equal(train(WIDE, recipe, start, transitions, lambda _: None, 3), expected)
    displacements = [np.abs(layer).max() for layer in split_layers(WIDE, expected - start)]
    assert displacements == get_displacement_limits(WIDE, recipe)[:, -1].tolist()


@pytest.mark.parametrize("model", [*MODELS.values(), WIDE], ids=[*MODELS, "wide"])
def test_network_matches_the_training_step(kernel, model):
    transitions, weights = derive_transitions(model, 11), initialize_weights(model, 0)
    weights += 12345  # Nonzero biases.
    tensors, network = compute_step(model, weights, transitions, 10).tensors, Network(model, weights, thread_count=2)
    current, last_index = tensors["latent"][:BATCH_SIZE], len(list_layers(model)) - 1
    np.testing.assert_array_equal(network.encode(transitions.current)[640:], current)
    increments = shift_right(tensors[f"forward{list_layers(model, 'predictor')[-1].index}"], 12)
    np.testing.assert_array_equal(network.predict(current, transitions.actions[640:]), current + increments)
    if model.has_decoder:
        expected = shift_right(tensors[f"forward{last_index}"], 12)
        np.testing.assert_array_equal(network.decode(tensors["decoder_input"]), expected)


@pytest.mark.parametrize("scale", [0, 1, 40000, UNIT_SCALE])
def test_network_loads_a_scaled_delta(kernel, scale):
    weights, features = initialize_weights(SMALL, 0), derive_transitions(SMALL, 1).current
    delta, network = initialize_weights(SMALL, 1), Network(SMALL)
    network.load(weights, delta, scale)
    expected = Network(SMALL, (weights + shift_right(delta.astype(np.int64) * scale, 16)).astype(np.int32))
    np.testing.assert_array_equal(network.encode(features), expected.encode(features))


def test_training_predicts_unseen_warehouses_better_than_copying():
    stem, recipe = create_stem(SMALL), Recipe(1000)
    source = EpisodeSource(generate_mixed_episodes(stem, range(8), 128))
    weights = train(SMALL, recipe, initialize_weights(SMALL, 0), source.sample_transitions(64_000, b"seed"))
    held_out, network = generate_mixed_episodes(stem, range(100, 108), 32), Network(SMALL, weights)
    latents = network.encode(held_out.frame_features[:, :-1])
    predicted = network.decode(network.predict(latents, held_out.action_features)) - network.decode(latents)
    changes = np.diff(held_out.frame_features.astype(float), axis=1)
    assert np.square(predicted - changes).sum() < 0.8 * np.square(changes).sum()


@pytest.mark.parametrize("thread_count", [1, 3])
def test_steps_in_one_program_equal_single_predictions(thread_count):
    weights, transitions = initialize_weights(SMALL, 0), derive_transitions(SMALL, 10)
    step_actions = [transitions.actions[:row_count] for row_count in (600, 300, 300, 7)]
    single, combined = Network(SMALL, weights), Network(SMALL, weights, thread_count)
    latents = single.encode(transitions.current[:600])
    for actions, actual in zip(step_actions, combined.predict_steps(latents, step_actions), strict=True):
        latents = single.predict(latents[: len(actions)], actions)
        assert np.array_equal(actual, latents)


def test_too_few_transitions_are_refused():
    with pytest.raises(ShapeError, match=r"\(64, 256\), expected \(128, 256\)"):
        train(SMALL, Recipe(2), initialize_weights(SMALL, 0), derive_transitions(SMALL, 1))
