"""Queries of a revision in floating point, with frames of an empty warehouse."""

from functools import cache
from typing import NamedTuple

import numpy as np

from benchmarks.learning.pools import get_assets
from benchmarks.privacy.aggregates import MODEL, STEM
from coframe.model.formats import ACTIVATION_BITS, LEAK_SHIFT, MASTER_BITS
from coframe.model.layout import list_layers, split_layers
from coframe.model.stem import ACTION_LEVEL_LIMIT, FRAME_PROJECTION_SHIFT
from coframe.simulation.warehouse import _render_gaussians

PROBE_COUNT = 8192
TYPICAL_LIGHT_GAIN, TYPICAL_STEP_LENGTH = 0.95, 0.135
LEAK_SLOPE = 2.0**-LEAK_SHIFT


class Probes(NamedTuple):
    frames: np.ndarray  # Centered features.
    actions: np.ndarray
    filters: np.ndarray  # The product with a predicted change is near 1 if the robot moves freely, and 0 if it stops.
    targets: np.ndarray  # The positions after a free step.
    angles: np.ndarray  # Of the steps.


def render_features(positions: np.ndarray, headings: np.ndarray, boxes: np.ndarray) -> np.ndarray:
    """Like ``Warehouse.render_frames`` and the stem, without background, noise or rounding."""
    fronts = positions + 0.12 * np.stack([np.cos(headings), np.sin(headings)], axis=-1)
    channels = _render_gaussians(positions, 0.11, 200), _render_gaussians(fronts, 0.09, 160)
    frames = TYPICAL_LIGHT_GAIN * np.stack([*channels, _render_gaussians(boxes, 0.07, 120).sum(axis=1)], axis=-1)
    pixels = (frames - frames.mean(axis=(1, 2), keepdims=True)).reshape(len(frames), -1)
    projection = np.float32(STEM.frame_projection).reshape(pixels.shape[1], -1)
    return pixels @ projection / 2 ** (FRAME_PROJECTION_SHIFT + ACTIVATION_BITS)


@cache
def get_probes() -> Probes:
    generator = np.random.default_rng(0)
    positions, headings = generator.uniform(0.08, 0.92, (PROBE_COUNT, 2)), generator.uniform(0, 2 * np.pi, PROBE_COUNT)
    boxes, angles = generator.uniform(0.1, 0.9, (PROBE_COUNT, 2, 2)), generator.uniform(0, 2 * np.pi, PROBE_COUNT)
    controls = np.stack([np.cos(angles), np.sin(angles)], axis=-1) * generator.uniform(0.4, 0.9, (PROBE_COUNT, 1))
    targets = np.clip(positions + TYPICAL_STEP_LENGTH * controls, 0.08, 0.92)
    frames = render_features(positions, headings, boxes)
    changes = render_features(targets, headings, boxes) - frames
    frames += np.float32(get_assets().mean_frame) / 2**ACTIVATION_BITS - frames.mean(axis=0)
    actions = np.float32(STEM.compute_action_features(np.pad(ACTION_LEVEL_LIMIT * controls, ((0, 0), (0, 1)))))
    filters = changes / (np.square(changes).sum(axis=1, keepdims=True) + 1)
    return Probes(frames, actions / 2**ACTIVATION_BITS, filters, targets, angles)


def get_matrices(weights: np.ndarray, part: str) -> list[np.ndarray]:
    matrices = split_layers(MODEL, np.float32(weights) / 2**MASTER_BITS)
    return [matrices[layer.index] for layer in list_layers(MODEL, part)]


def run_layers(matrices: list[np.ndarray], inputs: np.ndarray) -> np.ndarray:
    for matrix in matrices[:-1]:
        inputs = inputs @ matrix[:-1] + matrix[-1]
        inputs = np.maximum(inputs, LEAK_SLOPE * inputs)
    return inputs @ matrices[-1][:-1] + matrices[-1][-1]


def linearize_layers(matrices: list[np.ndarray], inputs: np.ndarray) -> np.ndarray:
    """Return [input, output], with each activation replaced by its mean slope on ``inputs``."""
    jacobian = matrices[0][:-1]
    for count in range(1, len(matrices)):
        slopes = np.where(run_layers(matrices[:count], inputs) > 0, 1, LEAK_SLOPE).mean(axis=0)
        jacobian = jacobian * slopes @ matrices[count][:-1]
    return jacobian


def predict_blocking(weights: np.ndarray) -> np.ndarray:
    """Return the part of each probe's step that the model predicts to be blocked."""
    probes, decoder = get_probes(), get_matrices(weights, "decoder")
    latents = run_layers(get_matrices(weights, "encoder"), probes.frames)
    predicted = latents + run_layers(get_matrices(weights, "predictor"), np.hstack([latents, probes.actions]))
    return 1 - np.sum((run_layers(decoder, predicted) - run_layers(decoder, latents)) * probes.filters, axis=1)
