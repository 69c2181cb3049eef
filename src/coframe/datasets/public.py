"""Sample a new pool's public logs, and cut them into the episodes that pool creation needs."""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace as replace_dataclass

import numpy as np
import structlog
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.aggregation.validation import HORIZON
from coframe.concurrency.resources import count_available_cores
from coframe.datasets.clips import Clip, ClipFeatures, ClipReader, join_windows
from coframe.datasets.logs import Logs
from coframe.datasets.matching import exclude_unfit_episodes
from coframe.datasets.naming import format_names
from coframe.datasets.options import MAX_PIXEL_STEM_SIDE
from coframe.datasets.reader import LogError
from coframe.datasets.source import LogSource
from coframe.datasets.stem_fitting import PublicSample, fit_encoder_map, fit_stem, round_up_width
from coframe.datasets.steps import Step
from coframe.model.data import Episodes
from coframe.model.frame_encoder import FrameEncoder
from coframe.model.stem import Stem, prepare_pixels
from coframe.protocol.model_config import MAX_WIDTH, ModelConfig

# journal/real-logs.md and journal/pretrained-encoder.md have the measurements behind these values.
FRAME_SIZE = (16, 16)
MAX_PIXEL_COUNT = 4 * 64 * 64  # Of all cameras. The stem is then 25 MB at feature width 256.
STEP_CHANGE_FRACTION = 0.4  # Of the pixel variance: the mean squared change that one model step should span.
EMBEDDING_SIDE = 4  # The encoder's feature maps are averaged to this many rows and columns.
_MAX_EMBEDDING_WIDTH = 1 << 14  # Of all cameras. Wider embeddings get a smaller side.
_MAX_AUTOMATIC_STRIDE = 30
_STEPS_PER_COMPONENT = 3
_MINIMUM_COMPONENT_COUNT = 8
_PILOT_WINDOW_COUNT = 768
_MAX_WINDOW_COUNT = 8192
_MAX_VALIDATION_WINDOW_COUNT = 2048
_MAX_THREAD_COUNT = 16

StageCallback = Callable[[str, int, int], None]


def _count_threads() -> int:
    return min(count_available_cores(), _MAX_THREAD_COUNT)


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


def _check_vector_widths(logs: Logs, model: ModelConfig) -> None:
    for columns, limit in ((logs.actions, MAX_WIDTH), (logs.states, model.feature_width // 32 * 16)):
        if len(columns.names) > limit:
            raise LogError(f"{format_names(columns.keys)} has width {len(columns.names)}, expected at most {limit}")


def _choose_frame_size(logs: Logs, encoder: FrameEncoder | None) -> tuple[int, int]:
    if encoder is not None:
        return encoder.choose_input_size(logs.options.frame_size)
    frame_size = logs.options.frame_size or FRAME_SIZE
    if max(frame_size) > MAX_PIXEL_STEM_SIDE:
        raise LogError(
            f"`frame_size` is {frame_size}, expected at most {MAX_PIXEL_STEM_SIDE} a side without an encoder"
        )
    if (pixel_count := len(logs.selected_cameras) * frame_size[0] * frame_size[1]) > MAX_PIXEL_COUNT:
        raise LogError(
            f"{len(logs.selected_cameras)} cameras at `frame_size` {frame_size} have {pixel_count:,} pixels, "
            f"expected at most {MAX_PIXEL_COUNT:,}"
        )
    return frame_size


def _read_clips(
    stage: str, reader: ClipReader, read: Callable[[int], Clip], window_count: int, progress: StageCallback | None
) -> list[Clip]:
    clips, completed, total = [], 0, min(window_count, reader.window_count)
    for _, clip in reader.sample_windows(read, window_count, np.random.default_rng(0)):
        clips.append(clip)
        completed += len(clip.windows)
        if progress:
            progress(stage, min(completed, total), total)
    if not clips:
        raise reader.create_empty_error()
    return clips


def _measure_stride(logs: Logs, frame_size: tuple[int, int], progress: StageCallback | None) -> int:
    """The stride counts frames at the median frame rate."""
    step, periods_s = Step.from_stride(1, logs.frame_period_s), logs.episodes.frame_periods_s
    has_median_rate = (step.compute_strides(periods_s) == 1) & ~step.find_unfit_periods(periods_s)
    logs = replace_dataclass(logs, episodes=logs.episodes[has_median_rate])
    reader = ClipReader(logs, frame_size, step, 1, _count_threads())
    clips = _read_clips("Choosing the stride", reader, reader.read_clip, _PILOT_WINDOW_COUNT, progress)
    typical_length = int(np.median(logs.episodes.frame_counts))
    return choose_frame_stride(clips, max(1, min(_MAX_AUTOMATIC_STRIDE, typical_length // 2 // HORIZON)))


def _choose_embedding_side(encoder: FrameEncoder, frame_size: tuple[int, int], camera_count: int) -> int:
    channel_count = encoder.embed_frames(np.zeros((1, *frame_size, 3), np.uint8), 1).shape[-1]
    return max(1, min(EMBEDDING_SIDE, math.isqrt(_MAX_EMBEDDING_WIDTH // camera_count // channel_count)))


def _read_sample(
    reader: ClipReader, encoder: FrameEncoder | None, progress: StageCallback | None
) -> tuple[list[Clip], PublicSample]:
    frame_size, camera_count = reader.frame_size, len(reader.logs.selected_cameras)
    if encoder is None:
        clips = _read_clips("Reading public logs", reader, reader.read_clip, _MAX_WINDOW_COUNT, progress)
        pixels = [prepare_pixels(list(clip.frames), camera_count, frame_size) for clip in clips]
        camera_shape: tuple[int, ...] = (*frame_size, 3)
        encoder_map = None
    else:
        side, embeddings = _choose_embedding_side(encoder, frame_size, camera_count), {}

        def embed_clip(index: int) -> Clip:
            clip = reader.read_clip(index)
            embeddings[index] = np.stack([encoder.embed_frames(frames, side) for frames in clip.frames], axis=1)
            return clip._replace(frames=np.empty(0, np.uint8))  # All frames at 224 x 224 would take 2 GB a camera.

        clips = _read_clips("Encoding public logs", reader, embed_clip, _MAX_WINDOW_COUNT, progress)
        encoder_map = fit_encoder_map(encoder, frame_size, [embeddings[clip.clip_index] for clip in clips])
        pixels = [encoder_map.quantize_embeddings(embeddings.pop(clip.clip_index)) for clip in clips]
        camera_shape = encoder_map.center.shape[1:]
    actions, states = np.concatenate([clip.actions for clip in clips]), np.concatenate([clip.states for clip in clips])
    return clips, PublicSample(pixels, camera_shape, actions, states, encoder_map)


def read_public_data(
    logs: Logs, model: ModelConfig, progress: StageCallback | None = None, encoder: FrameEncoder | None = None
) -> tuple[ModelConfig, Stem, Episodes]:
    """Return `model` with enough action features, its stem, and a bounded sample of windows in recording order."""
    _check_vector_widths(logs, model)
    frame_size = _choose_frame_size(logs, encoder)
    model = replace(model, action_feature_width=max(model.action_feature_width, round_up_width(logs.action_width)))
    stride = logs.options.frame_stride or _measure_stride(logs, FRAME_SIZE if encoder else frame_size, progress)
    step = Step.from_stride(stride, logs.frame_period_s)
    logs, exclusions = exclude_unfit_episodes(logs, step)
    for message in logs.findings.summarize() + exclusions:
        structlog.get_logger().info("public logs", note=message)
    clips, sample = _read_sample(ClipReader(logs, frame_size, step, HORIZON, _count_threads()), encoder, progress)
    # Few distinct frames support few components: with more, the model memorizes the public scene.
    step_count = sum(len(clip.windows) for clip in clips) // stride
    stem = fit_stem(model, logs, sample, step, max(_MINIMUM_COMPONENT_COUNT, step_count // _STEPS_PER_COMPONENT))
    features = [
        ClipFeatures(
            clip.list_frame_ids(),
            stem.project_observations(pixels, clip.states),
            stem.compute_action_features(clip.actions),
            clip.actions.astype(np.float32),
            clip.windows,
        )
        for clip, pixels in sorted(zip(clips, sample.pixels, strict=True), key=lambda pair: pair[0].clip_index)
    ]
    return model, stem, join_windows(features)


def _open_source(logs: Logs, stem: Stem, event: str) -> LogSource:
    source = LogSource(logs, stem, thread_count=_count_threads())
    for message in source.logs.findings.summarize() + source.adjustments:
        structlog.get_logger().info(event, note=message)
    return source


def read_public_episodes(logs: Logs, stem: Stem) -> Episodes:
    """Like the sample of `read_public_data`, for a given `stem`. Raises MismatchError as for a site's logs."""
    return join_windows(_open_source(logs, stem, "public logs").sample_clips(_MAX_WINDOW_COUNT, b"public").clips)


def read_validation_episodes(logs: Logs, stem: Stem) -> Episodes:
    """Return a bounded sample of windows of an administrator's logs. Raises MismatchError as for a site's logs."""
    source = _open_source(logs, stem, "validation logs")
    return source.sample_episodes(_MAX_VALIDATION_WINDOW_COUNT, HORIZON, b"validation")
