"""A private orthogonal map of a site's actions, which makes them move its image as the pool's model expects.

Under a rotated or mirrored camera, the same action moves the image in another direction. The map never leaves the
site. journal/site-adaptation.md has the measurements.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.networks import borrow_network
from coframe.aggregation.validation import ValidationSample, draw_validation_sample, measure_weights
from coframe.model.data import Episodes, Transitions
from coframe.model.formats import STEM_LIMIT, Int16Array, Int32Array
from coframe.model.stem import Stem
from coframe.protocol.gate_config import Q16_ONE
from coframe.protocol.model_config import ModelConfig

FIT_TRANSITION_COUNT = 4096  # With 512, the sign of one axis was wrong at 4 of 40 sites.
MIN_RATIO_GAIN = 0.05  # Of a new map. A smaller gain can be the noise of a few held-out episodes.
_PERTURBATION_LEVELS = 48  # For the central difference.
RATIO_SAMPLE_COUNT = 2048
_MIN_SINGULAR_VALUE_SHARE = 1e-3

ActionMap = NDArray[np.float64]
"""[action feature, action feature]. It multiplies rows of action features from the right."""


def map_action_features(features: Int16Array, action_map: ActionMap | None) -> Int16Array:
    if action_map is None:
        return features
    return np.asarray(np.rint(features @ action_map).clip(-STEM_LIMIT, STEM_LIMIT), np.int16)


def map_episodes(episodes: Episodes, action_map: ActionMap | None) -> Episodes:
    return replace(episodes, action_features=map_action_features(episodes.action_features, action_map))


def map_transitions(transitions: Transitions, action_map: ActionMap | None) -> Transitions:
    return replace(transitions, actions=map_action_features(transitions.actions, action_map))


def measure_one_step_ratio(
    model: ModelConfig, weights: Int32Array, examples: Episodes | Transitions, thread_count: int = 1
) -> float:
    """Return the 1-step ratio on transitions, or on a fixed sample of episodes. It runs no rollout."""
    if isinstance(examples, Episodes):
        sample = draw_validation_sample(examples, b"site selection", RATIO_SAMPLE_COUNT, 1)
    else:
        no_actions = examples.actions[None][:0]
        sample = ValidationSample(examples.current, examples.next, examples.next[:1], examples.actions, no_actions)
    return measure_weights(model, sample, weights, thread_count=thread_count).ratios.one_step / Q16_ONE


def fit_action_map(
    model: ModelConfig,
    stem: Stem,
    weights: Int32Array,
    transitions: Transitions,
    on_step: Callable[[], None] = lambda: None,
    thread_count: int = 1,
) -> ActionMap:
    """Solve Procrustes between the logged actions and the actions that explain the observed changes to the model.

    The map is orthogonal in the action levels, as far as the stem's projection keeps them.
    """
    _, scales, axes = np.linalg.svd(stem.action_projection.astype(np.float64), full_matrices=False)
    basis = (scales[:, None] * axes)[scales > _MIN_SINGULAR_VALUE_SHARE * scales[0]]  # [axis, action feature]
    rows = slice(FIT_TRANSITION_COUNT)
    coordinates = transitions.actions[rows] @ np.linalg.pinv(basis)
    with borrow_network(model, thread_count) as network:
        network.load(weights)
        latents = network.encode(transitions.current[rows])

        def decode_latents(values: Int16Array) -> NDArray[np.float32]:
            return (network.decode(values) if model.has_decoder else values).astype(np.float32)

        def predict_features(action: NDArray[np.float64]) -> NDArray[np.float32]:
            network.unload()  # `on_step` may wait for a whole training run, which needs the memory.
            on_step()
            network.load(weights)
            features = np.rint(action).clip(-STEM_LIMIT, STEM_LIMIT).astype(np.int16)
            return decode_latents(network.predict(latents, np.tile(features, (len(latents), 1))))

        if model.has_decoder:
            changes = transitions.next[rows].astype(np.float32) - transitions.current[rows]
        else:
            changes = network.encode(transitions.next[rows]).astype(np.float32) - latents
        residuals = changes - predict_features(np.zeros(basis.shape[1])) + decode_latents(latents)
        responses = [
            np.einsum("nf,nf->n", predict_features(step) - predict_features(-step), residuals)
            for step in _PERTURBATION_LEVELS * basis
        ]
    left, _, right = np.linalg.svd(coordinates.T @ np.stack(responses, axis=1))
    return np.asarray(np.linalg.pinv(basis) @ left @ right @ basis, np.float64)


def select_action_map(
    model: ModelConfig,
    weights: Int32Array,
    held_out: Episodes,
    current: ActionMap | None,
    fitted: ActionMap | None,
    thread_count: int = 1,
) -> ActionMap | None:
    """Keep ``current`` while it beats no map. ``fitted`` must beat both by a margin, and predicting no change."""
    if current is None and fitted is None:
        return None

    def measure_map(action_map: ActionMap | None) -> float:
        return measure_one_step_ratio(model, weights, map_episodes(held_out, action_map), thread_count)

    selected, ratio = None, measure_map(None)
    if current is not None and (current_ratio := measure_map(current)) < ratio:
        selected, ratio = current, current_ratio
    if fitted is not None and measure_map(fitted) < min(1.0, ratio - MIN_RATIO_GAIN):
        return fitted
    return selected
