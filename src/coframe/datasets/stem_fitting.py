"""Fit a new pool's stem to a sample of its public logs. journal/real-logs.md has the measurements."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.datasets.logs import Logs
from coframe.datasets.naming import format_names
from coframe.datasets.ranges import summarize_columns
from coframe.datasets.reader import LogError, Values
from coframe.datasets.steps import Step
from coframe.model.formats import BIAS_INPUT, Int16Array
from coframe.model.frame_encoder import FrameEncoder
from coframe.model.inputs import InputSpecification
from coframe.model.stem import (
    ACTION_LEVEL_LIMIT,
    EMBEDDING_LEVEL_LIMIT,
    FRAME_PROJECTION_SHIFT,
    EncoderMap,
    StateMap,
    Stem,
)
from coframe.protocol.model_config import FEATURE_WIDTH_MULTIPLE, ModelConfig

FRAME_FEATURE_RMS = 0.25  # Leaves room below the clip at 2.0 for sites that look unlike the public logs.
ACTION_FEATURE_RMS = 0.25
STATE_FEATURE_RMS = 0.25
_ACTION_RANGE_IN_DEVIATIONS = 4
_EMBEDDING_RANGE_IN_DEVIATIONS = 16  # Activations after a ReLU have long tails.
_MAX_PROJECTION_ENTRY = 5000
_MAX_PROJECTION_COLUMN_SUM = 768 * 5000  # Of magnitudes. Pixels below 2**8 then keep the accumulator below 2**30.
_MAX_EXACT_PIXEL_WIDTH = 1024  # For wider inputs, the components come from a subset of the frames.
_MAX_FITTED_FRAME_COUNT = 2048


class PublicSample(NamedTuple):
    pixels: Sequence[Int16Array]  # For each clip [frame, value]: centered pixels, or the encoder's levels.
    camera_shape: tuple[int, ...]  # The (height, width, channel) of one camera's values.
    actions: Values  # [frame, action]
    states: Values
    encoder: EncoderMap | None


def fit_encoder_map(
    model: FrameEncoder, frame_size: tuple[int, int], embeddings: Sequence[NDArray[np.float32]]
) -> EncoderMap:
    """`embeddings` has [frame, camera, row, column, channel] for each clip."""
    frame_count = sum(map(len, embeddings))
    center = np.sum([part.sum(axis=0, dtype=np.float64) for part in embeddings], axis=0) / frame_count
    deviation = np.sqrt(sum(np.square(part - center).sum() for part in embeddings) / frame_count / center.size)
    if deviation == 0:
        raise LogError("the encoder's output is equal for all frames of the public logs, expected one that changes")
    scale = EMBEDDING_LEVEL_LIMIT / _EMBEDDING_RANGE_IN_DEVIATIONS / deviation
    return EncoderMap(model, frame_size, center.astype(np.float32), np.array([scale], np.float32))


def round_up_width(width: int) -> int:
    return -(-width // FEATURE_WIDTH_MULTIPLE) * FEATURE_WIDTH_MULTIPLE


def _compute_components(pixels: NDArray[np.float32], component_count: int) -> NDArray[np.floating]:
    """Return the leading principal components [pixel, component] of centered `pixels`."""
    if pixels.shape[1] <= max(_MAX_EXACT_PIXEL_WIDTH, len(pixels)):
        return np.linalg.eigh(pixels.T @ pixels).eigenvectors[:, -component_count:]
    # With fewer frames than pixels, the frames' Gram matrix is the smaller eigenproblem.
    frame_weights = np.linalg.eigh(pixels @ pixels.T).eigenvectors[:, : -component_count - 1 : -1]
    return np.linalg.qr(pixels.T @ frame_weights).Q


def _fit_frame_map(
    clips: Sequence[Int16Array], feature_width: int, component_count: int, generator: np.random.Generator
) -> tuple[Values, Values]:
    """Return the projection [pixel, feature] and the bias: random mixtures of the leading principal components."""
    is_wide = clips[0].shape[1] > _MAX_EXACT_PIXEL_WIDTH
    frame_step = -(-sum(map(len, clips)) // _MAX_FITTED_FRAME_COUNT) if is_wide else 1
    pixels = np.concatenate([clip[::frame_step] for clip in clips], dtype=np.float32)
    pixel_mean = pixels.mean(axis=0)
    pixels -= pixel_mean
    components = _compute_components(pixels, component_count)
    projection = components @ generator.choice([-1.0, 1.0], (components.shape[1], feature_width))
    deviation = float((pixels @ projection.astype(np.float32)).std())
    if deviation == 0:
        raise LogError("all frames of the public logs are equal, expected a scene that changes")
    gain = min(
        FRAME_FEATURE_RMS * (BIAS_INPUT << FRAME_PROJECTION_SHIFT) / deviation,
        _MAX_PROJECTION_ENTRY / np.abs(projection).max(),
        (_MAX_PROJECTION_COLUMN_SUM - len(projection) / 2) / np.abs(projection).sum(axis=0).max(),
    )
    projection = np.rint(projection * gain)
    return projection, np.rint(-pixel_mean @ projection)


def _fit_vector_map(values: Values, feature_width: int, feature_rms: float, generator: np.random.Generator) -> StateMap:
    """Return a map that standardizes `values` [row, column] and mixes them into features of about `feature_rms`."""
    # A column that is constant in the public logs can still vary at a site, so it takes the scale of the others.
    deviations = values.std(axis=0)
    typical_deviation = float(np.median(deviations[deviations > 1e-9])) if deviations.max() > 1e-9 else 1.0
    scale = ACTION_LEVEL_LIMIT / _ACTION_RANGE_IN_DEVIATIONS / np.maximum(deviations, typical_deviation / 2)
    gain = feature_rms * _ACTION_RANGE_IN_DEVIATIONS / ACTION_LEVEL_LIMIT
    # Orthonormal rows lose no direction of the vector.
    mixture = np.linalg.qr(generator.normal(size=(feature_width, len(scale)))).Q.T
    projection = np.rint(mixture * gain / np.linalg.norm(mixture, axis=0).mean())
    return StateMap(values.mean(axis=0).astype(np.float32), scale.astype(np.float32), projection.astype(np.int16))


def fit_stem(model: ModelConfig, logs: Logs, sample: PublicSample, step: Step, component_count: int) -> Stem:
    """Return a stem whose first features show the frames, and whose last features show the state, if there is one."""
    generator, state_feature_width = np.random.default_rng(0), round_up_width(len(logs.states.names))
    image_feature_width = model.feature_width - state_feature_width
    projection, bias = _fit_frame_map(
        sample.pixels, image_feature_width, min(component_count, image_feature_width), generator
    )
    projection = np.pad(projection, ((0, 0), (0, state_feature_width)))
    actions, states = sample.actions, sample.states
    if (actions == actions[0]).all():
        raise LogError(
            f"the action {format_names(logs.actions.keys)} is constant in the public logs, expected commands that "
            "vary; set `action` to the key or topic that has them"
        )
    action_map = _fit_vector_map(actions, model.action_feature_width, ACTION_FEATURE_RMS * BIAS_INPUT, generator)
    state_map = None
    if state_feature_width:
        feature_rms = STATE_FEATURE_RMS * (BIAS_INPUT << FRAME_PROJECTION_SHIFT)
        state_map = _fit_vector_map(states, state_feature_width, feature_rms, generator)
        state_map = state_map._replace(projection=np.pad(state_map.projection, ((0, 0), (image_feature_width, 0))))
    inputs = InputSpecification(
        cameras=logs.selected_cameras,
        actions=summarize_columns(logs.actions.names, actions),
        states=summarize_columns(logs.states.names, states),
        state_keys=logs.states.keys,
        step_duration_s=step.duration_s,
    )
    return Stem(
        projection.astype(np.int16).reshape(-1, *sample.camera_shape[1:], model.feature_width),
        np.pad(bias, (0, state_feature_width)).astype(np.int32),
        *action_map,
        frame_stride=step.frame_stride,
        camera_count=len(logs.selected_cameras),
        state=state_map,
        inputs=inputs,
        encoder=sample.encoder,
    )
