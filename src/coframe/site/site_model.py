"""One revision at one site: its error on the held-out episodes, its adaptation to the site's logs, and its export."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import structlog

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.centering import compute_frame_offset
from coframe.aggregation.networks import borrow_network
from coframe.aggregation.site_votes import VoteHistory, cast_vote, select_objection
from coframe.aggregation.validation import HORIZON, measure_held_out_ratios
from coframe.datasets import LogSource
from coframe.datasets.clips import Clip
from coframe.formats import get_round_format
from coframe.model.data import Episodes, Transitions, create_generator
from coframe.model.formats import Int32Array
from coframe.model.stem import Stem
from coframe.protocol.encoding import derive_bytes, hash_bytes
from coframe.protocol.error_reports import HeldOutScore
from coframe.protocol.gate_config import Q16_ONE, Vote
from coframe.protocol.pool_config import PoolConfig
from coframe.site.action_rotation import (
    FIT_TRANSITION_COUNT,
    MIN_RATIO_GAIN,
    RATIO_SAMPLE_COUNT,
    ActionMap,
    fit_action_map,
    measure_one_step_ratio,
    select_action_map,
)
from coframe.site.camera_adapter import CameraAdapter
from coframe.site.camera_fitting import CLIP_WINDOW_COUNT, CameraFitter
from coframe.site.disclosure_policy import DEFAULT_EXAMPLE_COUNT
from coframe.site.evaluation_files import FILE_NAMES, StoredRotation, load_record, save_record
from coframe.site.fine_tuning import fine_tune_weights
from coframe.site.input_layout import InputLayout
from coframe.site.input_transform import (
    OFFSET_SAMPLE_COUNT,
    InputTransform,
    can_adapt_camera,
    hash_fit_inputs,
    is_centered,
    list_motion_options,
    load_camera_adapter,
    load_camera_record,
    load_frame_offset,
    save_camera_adapter,
    select_frame_offset,
    update_frame_offset,
)
from coframe.site.settings import SiteSettings
from coframe.site.site_export import build_site_export, describe_revision

EVALUATION_WINDOW_COUNT = 1024
EVALUATION_SEED = b"evaluate"
REFIT_INTERVAL = 8  # In revisions.
MAX_TUNING_TRANSITION_COUNT = 64_000
STORED_EPISODE_KEY_COUNT = 64

logger = structlog.get_logger()


class TunedModel(NamedTuple):
    weights: Int32Array
    transform: InputTransform
    step_count: int
    published_ratio: float
    tuned_ratio: float


def _compute_rotation_checksum(
    rows: tuple[tuple[int, ...], ...] | None, settings: SiteSettings, camera: CameraAdapter | None
) -> str:
    adapters = [] if camera is None else [camera]  # Release 0.4.0 stored checksums without one.
    return hash_fit_inputs(settings, rows, *list_motion_options(settings.logs), *adapters)


def _load_rotation(
    directory: Path, settings: SiteSettings, stem: Stem, camera: CameraAdapter | None
) -> StoredRotation | None:
    stored = load_record(directory, StoredRotation)
    if stored is None or stored.projection_hash != hash_bytes(stem.action_projection.tobytes()):
        return None
    is_unbound = stored.version == 1 and camera is None and not settings.input_generation
    expected = msgspec.UNSET if is_unbound else _compute_rotation_checksum(stored.rows, settings, camera)
    return stored if stored.checksum == expected else None


def load_action_map(
    directory: Path, settings: SiteSettings, stem: Stem, camera: CameraAdapter | None = None
) -> ActionMap | None:
    """Return the map that the site trains and exports with."""
    stored = _load_rotation(directory, settings, stem, camera) if settings.action_rotation else None
    return None if stored is None or stored.rows is None else np.array(stored.rows) / Q16_ONE


def load_input_transform(directory: Path, settings: SiteSettings, config: PoolConfig, stem: Stem) -> InputTransform:
    """Return the stored transform, without reading the logs."""
    camera = load_camera_adapter(directory, settings, stem)
    offset = load_frame_offset(directory, settings, config, camera)
    return InputTransform(offset, load_action_map(directory, settings, stem, camera), camera)


@dataclass(frozen=True)
class SiteModel:
    """Every method blocks. ``on_step`` is called between pieces of the work, and may wait or raise."""

    directory: Path
    settings: SiteSettings
    source: LogSource
    layout: InputLayout
    config: PoolConfig
    assets: PoolAssets
    revision: int
    weights: Int32Array
    on_step: Callable[[], None] = lambda: None
    camera: CameraAdapter | None = None  # That of the stem of ``source``.

    @property
    def thread_count(self) -> int:
        return self.settings.select_thread_count(len(self.weights))

    @cached_property
    def held_out(self) -> Episodes:
        """Raises ``LogError`` if the site has too few episodes to hold some out."""
        return self.source.sample_held_out(EVALUATION_WINDOW_COUNT, HORIZON, EVALUATION_SEED)

    @cached_property
    def sample_hash(self) -> str:
        features = self.held_out.frame_features, self.held_out.action_features
        return derive_bytes("held-out sample", *(array.tobytes() for array in features)).hex()

    def load_action_map(self) -> ActionMap | None:
        """A map is used only while held-out episodes can show that it helps, or for the logs that it was fitted to."""
        is_applicable = self._can_rotate() or self._has_fitted_episodes()
        return load_action_map(self.directory, self.settings, self.assets.stem, self.camera) if is_applicable else None

    def load_transform(self) -> InputTransform:
        return replace(self._load_centering(), action_map=self.load_action_map())

    def update_centering(self, max_count: int = OFFSET_SAMPLE_COUNT) -> None:
        """Store the frame offset of ``max_count`` buffered transitions, unless the stored one still fits them."""
        # After a start, the buffer has too few episodes to improve on a stored offset.
        is_filling = self.source.is_loading and self.source.cached_count < DEFAULT_EXAMPLE_COUNT
        if is_centered(self.config) and not (is_filling and self._load_centering().frame_offset is not None):
            frames = self._sample_training(max_count).current
            update_frame_offset(self.directory, self.settings, self.config, self.assets, frames, self.camera)

    def initialize_rotation(self, transitions: Transitions) -> None:
        """Fit the first map before a site's first delta, unless its logs are as predictable as the public ones."""
        if self._can_rotate() and _load_rotation(self.directory, self.settings, self.assets.stem, self.camera) is None:
            centering = self._load_centering()
            own_ratio, public_ratio = (
                measure_one_step_ratio(self.config.model, self.weights, episodes, self.thread_count)
                for episodes in (centering.transform_episodes(self.held_out), self.assets.validation)
            )
            if own_ratio > public_ratio + MIN_RATIO_GAIN:
                self._save_rotation(self._select_map(transitions, centering), self.revision)

    def update_rotation(self) -> None:
        """Drop a map that no longer helps. Fit another periodically, and after new recordings."""
        if not self.source.held_out_episode_count and not self._has_fitted_episodes():
            (self.directory / FILE_NAMES[StoredRotation]).unlink(missing_ok=True)  # It was fitted to other logs.
        if not self._can_rotate():
            return
        stored, centering = (
            _load_rotation(self.directory, self.settings, self.assets.stem, self.camera),
            self._load_centering(),
        )
        if (
            stored
            and stored.version > 1
            and stored.sample_hash == self.sample_hash
            and self.revision < stored.fitted_revision + REFIT_INTERVAL
        ):
            if stored.rows is not None and self._select_map(None, centering) is None:
                self._save_rotation(None, stored.fitted_revision)
        else:
            self._save_rotation(self._select_map(self._sample_training(FIT_TRANSITION_COUNT), centering), self.revision)

    def update_camera(self) -> None:
        """Choose the camera adapter again if that is due, unless the logs are as predictable as the public ones.

        ``source`` keeps its own adapter. The checks are more frequent in a young pool, whose model changes quickly.
        """
        stem = self.assets.stem
        if not (can_adapt_camera(self.settings, stem) and self.config.model.has_decoder):
            return
        if stored := load_camera_record(self.directory, self.settings, stem):
            is_recent = 0 <= self.revision - stored.checked_revision < min(REFIT_INTERVAL, stored.checked_revision or 1)
            if is_recent or stored.adapter != self.camera:
                return
        adapter = self._select_camera()
        if adapter != self.camera:
            logger.info(
                "camera adapter removed" if adapter is None else "camera adapter fitted", revision=self.revision
            )
        save_camera_adapter(self.directory, self.settings, stem, self.revision, adapter)

    def measure_held_out_ratio(self) -> float:
        """Return the 1-step ratio of what the site would export."""
        held_out = self.load_transform().transform_episodes(self.held_out)
        return measure_one_step_ratio(self.config.model, self.weights, held_out, self.thread_count)

    def compute_score(self) -> HeldOutScore:
        def measure_ratios(episodes: Episodes) -> list[int]:
            self.on_step()
            ratios = measure_held_out_ratios(self.config.model, self.weights, episodes, thread_count=self.thread_count)
            return [round(Q16_ONE * ratio) for ratio in (ratios.one_step, ratios.five_step)]

        transform, rotated = self.load_transform(), None
        centering = InputTransform(transform.frame_offset)
        one_step, five_step = measure_ratios(centering.transform_episodes(self.held_out))
        if transform.action_map is not None:
            rotated = measure_ratios(transform.transform_episodes(self.held_out))[0]
        transitions = centering.transform_transitions(self._sample_training(RATIO_SAMPLE_COUNT))
        training, public = (
            round(Q16_ONE * measure_one_step_ratio(self.config.model, self.weights, examples, self.thread_count))
            for examples in (transitions, self.assets.validation)
        )
        return HeldOutScore(self.revision, one_step, five_step, training, public, rotated)

    def cast_vote(self, is_best: bool) -> Vote | msgspec.UnsetType:
        """Return the site's vote on this revision as a round's base, or UNSET if it abstains.

        Small logs without held-out episodes use the public ones, which show that the pool overfits. Larger logs do not,
        since a pool that learns their scenes can get worse on the public episodes.
        """
        has_held_out = self.source.held_out_episode_count > 0
        can_vote = has_held_out or self.source.transition_count < DEFAULT_EXAMPLE_COUNT
        if not (self.settings.disclosure.report_errors and can_vote):
            return msgspec.UNSET
        episodes = self.load_transform().transform_episodes(self.held_out) if has_held_out else self.assets.validation
        margin = get_round_format(self.config.version).combining.get_objection_margin(self.config.gates)
        previous = load_record(self.directory, VoteHistory)
        vote, history = cast_vote(previous, self.config.model, self.weights, episodes, is_best, margin)
        save_record(self.directory, history)
        return vote if has_held_out else select_objection(vote)

    def fine_tune(self) -> TunedModel:
        """Train on the transitions that ``source`` has in memory. Nothing is stored."""
        model, held_out, training = self.config.model, self.held_out, self._sample_training(MAX_TUNING_TRANSITION_COUNT)
        offset = select_frame_offset(
            self.directory, self.settings, self.config, self.assets, training.current, self.camera
        )
        centering = InputTransform(offset, camera=self.camera)
        published_ratio = measure_held_out_ratios(model, self.weights, centering.transform_episodes(held_out)).one_step
        transform = replace(centering, action_map=self._select_map(training, centering) if self._can_rotate() else None)
        held_out, training = transform.transform_episodes(held_out), transform.transform_transitions(training)
        weights, step_count = fine_tune_weights(
            model,
            self.weights,
            training,
            held_out,
            self.source.held_out_episode_count,
            self.assets.validation,
            self.thread_count,
            self.on_step,
        )
        tuned_ratio = measure_held_out_ratios(model, weights, held_out).one_step
        if published_ratio < min(1.0, tuned_ratio):  # The checkpoints were compared on a smaller sample.
            return TunedModel(self.weights, centering, 0, published_ratio, published_ratio)
        return TunedModel(weights, transform, step_count, published_ratio, tuned_ratio)

    def encode_export(self, pool: str, revision_hash: str, tuned: TunedModel | None = None) -> bytes:
        """Return the revision, or ``tuned``, as ``build_site_export`` does."""
        metadata = describe_revision(pool, self.revision, revision_hash)
        if tuned:
            metadata["tuned_step_count"] = str(tuned.step_count)
        weights, transform = (tuned.weights, tuned.transform) if tuned else (self.weights, self.load_transform())
        return build_site_export(
            self.directory, self.settings, self.config, self.assets, weights, self.layout, transform, metadata
        ).content

    def _load_centering(self) -> InputTransform:
        offset = load_frame_offset(self.directory, self.settings, self.config, self.camera)
        return InputTransform(offset, camera=self.camera)

    def _select_camera(self) -> CameraAdapter | None:
        """An action rotation is tried first, since a flip of the image can imitate one that the actions need."""
        model, training = self.config.model, self._sample_training(FIT_TRANSITION_COUNT)
        centering = InputTransform(compute_frame_offset(self.assets, training.current))
        max_ratio = measure_one_step_ratio(model, self.weights, self.assets.validation) + MIN_RATIO_GAIN

        def is_predictable(action_map: ActionMap | None) -> bool:
            transform = replace(centering, action_map=action_map)
            if self.source.held_out_episode_count:
                return (
                    measure_one_step_ratio(model, self.weights, transform.transform_episodes(self.held_out))
                    <= max_ratio
                )
            return measure_one_step_ratio(model, self.weights, transform.transform_transitions(training)) <= max_ratio

        if is_predictable(action_map := self.load_action_map()):
            return self.camera
        if self._can_rotate() and is_predictable(action_map := self._select_map(training, centering)):
            return self.camera
        held_out = self._read_clips(is_held_out=True) if self.source.held_out_episode_count else []
        with borrow_network(model, self.settings.select_thread_count(len(self.weights))) as network:
            network.load(self.weights)
            fitter = CameraFitter(network, len(self.weights), self.assets, self.on_step)
            return fitter.select_adapter(self._read_clips(), held_out, self.camera, action_map)

    def _read_clips(self, is_held_out: bool = False) -> list[Clip]:
        """Return random clips with their pixels, in recording order."""
        features, generator = self.source.batch.create_reader(1, is_held_out), create_generator(EVALUATION_SEED)
        clips = features.reader.sample_windows(
            lambda index: features.reader.read_clip(index, self.on_step), CLIP_WINDOW_COUNT, generator
        )
        return [clip for _, clip in sorted(clips, key=lambda pair: pair[0])]

    def _can_rotate(self) -> bool:
        return self.settings.action_rotation and self.source.held_out_episode_count > 0

    def _has_fitted_episodes(self) -> bool:
        """Whether a training episode of the stored fit is unchanged, as when only held-out files are unreadable."""
        stored = load_record(self.directory, StoredRotation)
        return stored is not None and not set(stored.episode_keys or ()).isdisjoint(self.source.list_training_keys())

    def _sample_training(self, max_count: int) -> Transitions:
        self.on_step()
        return self.source.sample_buffered(max_count, self.revision.to_bytes(8))

    def _select_map(self, training: Transitions | None, centering: InputTransform) -> ActionMap | None:
        model, fitted = self.config.model, None
        if training is not None:
            training = centering.transform_transitions(training)
            fitted = fit_action_map(model, self.assets.stem, self.weights, training, self.on_step, self.thread_count)
        self.on_step()
        held_out = centering.transform_episodes(self.held_out)
        return select_action_map(model, self.weights, held_out, self.load_action_map(), fitted, self.thread_count)

    def _save_rotation(self, action_map: ActionMap | None, fitted_revision: int) -> None:
        rows = None if action_map is None else tuple(map(tuple, np.rint(action_map * Q16_ONE).astype(int).tolist()))
        projection_hash = hash_bytes(self.assets.stem.action_projection.tobytes())
        checksum = _compute_rotation_checksum(rows, self.settings, self.camera)
        episode_keys = tuple(self.source.list_training_keys()[:STORED_EPISODE_KEY_COUNT])
        stored = StoredRotation(
            projection_hash,
            fitted_revision,
            self.sample_hash,
            rows,
            version=2,
            checksum=checksum,
            episode_keys=episode_keys,
        )
        save_record(self.directory, stored)
