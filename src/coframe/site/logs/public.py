"""Fit a new pool's stem to public logs, and cut the logs into the episodes that pool creation needs."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace as replace_dataclass

import numpy as np
import structlog
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.aggregation.validation import HORIZON
from coframe.model.data import Episodes
from coframe.model.formats import BIAS_INPUT
from coframe.model.inputs import InputSpecification
from coframe.model.stem import ACTION_LEVEL_LIMIT, FRAME_PROJECTION_SHIFT, StateMap, Stem, prepare_pixels
from coframe.protocol.model_config import FEATURE_WIDTH_MULTIPLE, MAX_WIDTH, ModelConfig
from coframe.site.logs.clips import Clip, ClipReader
from coframe.site.logs.logs import Logs
from coframe.site.logs.matching import exclude_unfit_episodes
from coframe.site.logs.naming import format_names
from coframe.site.logs.ranges import summarize_columns
from coframe.site.logs.reader import LogError, Values
from coframe.site.logs.steps import Step

# journal/real-logs.md has the measurements behind these values.
FRAME_SIZE = (16, 16)
FRAME_FEATURE_RMS = 0.25  # Leaves room below the clip at 2.0 for sites that look unlike the public logs.
ACTION_FEATURE_RMS = 0.25
STATE_FEATURE_RMS = 0.25
MAX_PIXEL_COUNT = 4 * 64 * 64  # Of all cameras. The stem is then 25 MB at feature width 256.
STEP_CHANGE_FRACTION = 0.4  # Of the pixel variance: the mean squared change that one model step should span.
_MAX_AUTOMATIC_STRIDE = 30
_ACTION_RANGE_IN_DEVIATIONS = 4
_STEPS_PER_COMPONENT = 3
_MINIMUM_COMPONENT_COUNT = 8
_MAX_PROJECTION_ENTRY = 5000
_MAX_PROJECTION_COLUMN_SUM = 768 * 5000  # Of magnitudes. Pixels below 2**8 then keep the accumulator below 2**30.
_MAX_EXACT_PIXEL_WIDTH = 1024  # For wider inputs, the components come from a subset of the frames.
_MAX_FITTED_FRAME_COUNT = 2048
_PILOT_WINDOW_COUNT = 768
_MAX_WINDOW_COUNT = 8192


def _get_pixels(frames: NDArray[np.uint8]) -> NDArray[np.float32]:
    """Return the stem's centered input [frame, pixel] for `frames` [camera, frame, height, width, 3]."""
    return prepare_pixels(list(frames), len(frames), frames.shape[2:4]).astype(np.float32)


def choose_frame_stride(clips: Sequence[Clip], maximum_stride: int) -> int:
    """Return the shortest stride over which frames change enough. At a camera's own rate, noise outweighs motion."""
    sequences = [_get_pixels(clip.frames) for clip in clips]
    threshold = STEP_CHANGE_FRACTION * np.concatenate(sequences).var(axis=0).mean()
    for stride in range(1, maximum_stride):
        changes = np.concatenate([pixels[stride:] - pixels[:-stride] for pixels in sequences])
        if len(changes) == 0 or np.square(changes).mean() >= threshold:
            return stride
    return maximum_stride


def _round_up_width(width: int) -> int:
    return -(-width // FEATURE_WIDTH_MULTIPLE) * FEATURE_WIDTH_MULTIPLE


def _compute_components(pixels: NDArray[np.float32], component_count: int) -> NDArray[np.floating]:
    """Return the leading principal components [pixel, component] of centered `pixels`."""
    if pixels.shape[1] <= max(_MAX_EXACT_PIXEL_WIDTH, len(pixels)):
        return np.linalg.eigh(pixels.T @ pixels).eigenvectors[:, -component_count:]
    # With fewer frames than pixels, the frames' Gram matrix is the smaller eigenproblem.
    frame_weights = np.linalg.eigh(pixels @ pixels.T).eigenvectors[:, : -component_count - 1 : -1]
    return np.linalg.qr(pixels.T @ frame_weights).Q


def _fit_frame_map(
    clips: Sequence[Clip], feature_width: int, component_count: int, generator: np.random.Generator
) -> tuple[Values, Values]:
    """Return the projection [pixel, feature] and the bias: random mixtures of the leading principal components."""
    is_wide = clips[0].frames[:, 0].size > _MAX_EXACT_PIXEL_WIDTH
    frame_step = -(-sum(len(clip.actions) for clip in clips) // _MAX_FITTED_FRAME_COUNT) if is_wide else 1
    pixels = np.concatenate([_get_pixels(clip.frames[:, ::frame_step]) for clip in clips])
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


def fit_stem(model: ModelConfig, logs: Logs, clips: Sequence[Clip], step: Step, component_count: int) -> Stem:
    """Return a stem whose first features show the frames, and whose last features show the state, if there is one."""
    generator, state_feature_width = np.random.default_rng(0), _round_up_width(len(logs.states.names))
    image_feature_width = model.feature_width - state_feature_width
    projection, bias = _fit_frame_map(clips, image_feature_width, min(component_count, image_feature_width), generator)
    projection = np.pad(projection, ((0, 0), (0, state_feature_width)))
    actions, states = np.concatenate([clip.actions for clip in clips]), np.concatenate([clip.states for clip in clips])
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
        projection.astype(np.int16).reshape(-1, *clips[0].frames.shape[3:], model.feature_width),
        np.pad(bias, (0, state_feature_width)).astype(np.int32),
        *action_map,
        frame_stride=step.frame_stride,
        camera_count=len(logs.selected_cameras),
        state=state_map,
        inputs=inputs,
    )


def _check_input_sizes(logs: Logs, model: ModelConfig, frame_size: tuple[int, int]) -> None:
    for columns, limit in ((logs.actions, MAX_WIDTH), (logs.states, model.feature_width // 32 * 16)):
        if len(columns.names) > limit:
            raise LogError(f"{format_names(columns.keys)} has width {len(columns.names)}, expected at most {limit}")
    if (pixel_count := len(logs.selected_cameras) * frame_size[0] * frame_size[1]) > MAX_PIXEL_COUNT:
        raise LogError(
            f"{len(logs.selected_cameras)} cameras at `frame_size` {frame_size} have {pixel_count:,} pixels, "
            f"expected at most {MAX_PIXEL_COUNT:,}"
        )


def read_public_data(
    logs: Logs, model: ModelConfig, progress: Callable[[str, int, int], None] | None = None
) -> tuple[ModelConfig, Stem, Episodes]:
    """Return `model` with enough action features, its stem, and a bounded sample of windows in recording order."""
    frame_size, period_s = logs.options.frame_size or FRAME_SIZE, logs.frame_period_s
    _check_input_sizes(logs, model, frame_size)
    model = replace(model, action_feature_width=max(model.action_feature_width, _round_up_width(logs.action_width)))

    def read_clips(stage: str, reader: ClipReader, window_count: int) -> Iterator[Clip]:
        completed, total = 0, min(window_count, reader.window_count)
        for clip in reader.sample_clips(window_count, np.random.default_rng(0)):
            completed += len(clip.windows)
            if progress:
                progress(stage, min(completed, total), total)
            yield clip
        if completed == 0:
            raise reader.create_empty_error()

    stride = logs.options.frame_stride
    if stride is None:
        # The stride counts frames at the median frame rate.
        pilot_step = Step.from_stride(1, period_s)
        periods_s = logs.episodes.frame_periods_s
        has_median_rate = (pilot_step.compute_strides(periods_s) == 1) & ~pilot_step.find_unfit_periods(periods_s)
        pilot_logs = replace_dataclass(logs, episodes=logs.episodes[has_median_rate])
        pilot_reader = ClipReader(pilot_logs, frame_size, pilot_step, 1)
        pilot_clips = list(read_clips("Choosing the stride", pilot_reader, _PILOT_WINDOW_COUNT))
        typical_length = int(np.median(pilot_logs.episodes.frame_counts))
        stride = choose_frame_stride(pilot_clips, max(1, min(_MAX_AUTOMATIC_STRIDE, typical_length // 2 // HORIZON)))
    step = Step.from_stride(stride, period_s)
    logs, exclusions = exclude_unfit_episodes(logs, step)
    for message in logs.findings.summarize() + exclusions:
        structlog.get_logger().info("public logs", note=message)
    reader = ClipReader(logs, frame_size, step, HORIZON)
    clips = list(read_clips("Reading public logs", reader, _MAX_WINDOW_COUNT))
    # Few distinct frames support few components: with more, the encoder memorizes the public scene.
    step_count = sum(len(clip.windows) for clip in clips) // stride
    stem = fit_stem(model, logs, clips, step, max(_MINIMUM_COMPONENT_COUNT, step_count // _STEPS_PER_COMPONENT))
    return model, stem, reader.cut_windows(stem, clips)
