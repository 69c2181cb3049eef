"""``site evaluate`` and ``site finetune``. They work while the daemon runs, and send nothing but read requests."""

import shutil
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import structlog

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.centering import compute_frame_offset
from coframe.client.pool_cache import PoolCache
from coframe.client.transport import PoolClient
from coframe.datasets import LogSource
from coframe.datasets.held_out import HeldOutSplit
from coframe.datasets.source import ClipSample
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.gate_config import MIN_ACTION_GAP
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Revision
from coframe.site.camera_adapter import CameraAdapter, apply_camera_adapter
from coframe.site.clip_scores import measure_clips
from coframe.site.disclosure_policy import DEFAULT_EXAMPLE_COUNT
from coframe.site.encoder_process import isolate_encoder
from coframe.site.export_files import check_export_packages, write_export
from coframe.site.input_transform import InputTransform, is_centered, load_camera_adapter, load_frame_offset
from coframe.site.manifest import read_manifest
from coframe.site.settings import SiteSettings
from coframe.site.site_inputs import HELD_OUT_FILE_NAME, keep_action_positions, open_other_logs
from coframe.site.site_logs import SiteLogs
from coframe.site.site_model import EVALUATION_SEED, SiteModel, load_action_map

logger = structlog.get_logger()


@dataclass(frozen=True)
class RevisionScore:
    revision: int
    revision_hash: str
    one_step_ratio: float
    five_step_ratio: float
    shuffled_ratio: float  # The 1-step ratio with the actions of other transitions, after the action rotation.
    ignores_actions: bool
    measure: str  # "feature", or "latent" for a model without a decoder.
    rotated_ratio: float | None  # The 1-step ratio with the site's action rotation, if it uses one.
    is_held_out: bool  # Whether the sample comes from the site's held-out episodes.
    window_count: int  # The scored windows of 5 steps.
    total_window_count: int  # Those of the episodes, if no frame is lost or unreadable.
    is_sample: bool
    one_step_standard_error: float | None  # 0 unless ``is_sample``. None for a sample of one clip.
    five_step_standard_error: float | None
    has_camera_adapter: bool  # Every ratio includes it.
    rotated_five_step_ratio: float | None


@dataclass(frozen=True)
class TuningResult:
    path: Path
    pool: str
    revision: int
    revision_hash: str
    published_ratio: float
    tuned_ratio: float
    has_action_rotation: bool
    step_count: int
    held_out_episode_count: int


async def find_round_config(pool: PoolClient) -> PoolConfig | None:
    """Return the pool's current configuration, or None if this release cannot use it."""
    with suppress(CoframeError):
        return (await PoolCache().get_current_config(pool))[0]
    return None


async def evaluate_revisions(
    pool: PoolClient,
    directory: Path,
    settings: SiteSettings,
    numbers: Sequence[int],
    uses_held_out: bool,
    max_window_count: int,
    is_other_data: bool = False,
) -> list[RevisionScore]:
    """Score revisions on the same ``max_window_count`` windows. No ``numbers`` means the genesis and the newest two.

    The windows come from all episodes if ``uses_held_out`` is false, or if the site holds none out.
    """
    head = (await pool.get_head()).message
    if unknown := [number for number in numbers if not 0 <= number <= head.number]:
        raise CoframeError(f"revision {unknown[0]} does not exist; the pool has revisions 0 to {head.number}")

    def sample_logs(config: PoolConfig, assets: PoolAssets) -> tuple[ClipSample, bool, CameraAdapter | None]:
        with ExitStack() as stack:
            if uses_held_out:
                site_logs = stack.enter_context(closing(SiteLogs(directory, settings, round_config=round_config)))
                source, camera = site_logs.select_stem(assets.stem, config), site_logs.camera
            else:
                logs, manifest = open_other_logs(directory, settings, read_manifest(directory))
                logs = keep_action_positions(logs, assets.stem, manifest)
                camera = load_camera_adapter(directory, settings, assets.stem)
                stem = isolate_encoder(apply_camera_adapter(assets.stem, camera))
                source = stack.enter_context(
                    closing(LogSource(logs, stem, thread_count=settings.select_thread_count()))
                )
            return source.sample_clips(max_window_count, EVALUATION_SEED), source.held_out_episode_count > 0, camera

    scores, samples, cache = [], {}, PoolCache()
    round_config = await find_round_config(pool)
    for number in sorted(set(numbers or (0, max(0, head.number - 1), head.number))):
        revision = head if number == head.number else (await pool.list_revisions(number, 1))[0].message
        config = await cache.get_revision_config(pool, revision)
        assets = await cache.get_assets(pool, config.assets)
        if config.assets not in samples:
            samples[config.assets] = sample_logs(config, assets)
        sample, is_held_out, camera = samples[config.assets]
        try:
            weights = np.frombuffer(await pool.download_blob(revision.weights), np.int32)
        except RefusalError as error:
            if numbers or number == head.number or error.reason not in (Reason.NOT_FOUND, Reason.FORBIDDEN):
                raise
            logger.warning("a revision is left out, because the pool no longer has its weights", revision=number)
            continue
        uses_rotation = is_held_out or not uses_held_out
        action_map = load_action_map(directory, settings, assets.stem, camera) if uses_rotation else None
        # The site's offset applies to its own logs, as in its exports. Other logs can show another scene.
        offset = None if is_other_data else load_frame_offset(directory, settings, config, camera)
        if offset is None and is_centered(config):
            offset = compute_frame_offset(assets, np.concatenate([clip.frame_features for clip in sample.clips]))
        ratios = measure_clips(config.model, weights, sample, InputTransform(offset, action_map))
        scores.append(
            RevisionScore(
                number,
                hash_message(revision),
                ratios.one_step.value,
                ratios.five_step.value,
                ratios.shuffled,
                ratios.action_gap < MIN_ACTION_GAP,
                "feature" if config.model.has_decoder else "latent",
                ratios.rotated,
                is_held_out,
                sum(len(clip.windows) for clip in sample.clips),
                sample.total_window_count,
                len(sample.clips) < sample.total_clip_count,
                ratios.one_step.standard_error,
                ratios.five_step.standard_error,
                camera is not None,
                ratios.rotated_five_step,
            )
        )
    return scores


@contextmanager
def _create_temporary_split(directory: Path, thread_count: int) -> Iterator[HeldOutSplit]:
    """For other logs: the site's episodes keep their sides, and ``min_transition_count`` does not apply."""
    with TemporaryDirectory() as temporary_directory:
        path = Path(temporary_directory, HELD_OUT_FILE_NAME)
        with suppress(FileNotFoundError):
            shutil.copyfile(directory / HELD_OUT_FILE_NAME, path)
        yield HeldOutSplit(path, thread_count=thread_count)


async def write_tuned_revision(
    pool: PoolClient,
    directory: Path,
    settings: SiteSettings,
    revision: Revision,
    path: Path,
    is_other_data: bool = False,
) -> TuningResult:
    """Raises ``LogError`` if the site has too few episodes to hold some out."""
    check_export_packages(path)
    cache, pool_id = PoolCache(), pool.credentials.identity.pool_id
    config = await cache.get_revision_config(pool, revision)
    assets = await cache.get_assets(pool, config.assets)
    weights = np.frombuffer(await pool.download_blob(revision.weights), np.int32)
    with (
        _create_temporary_split(directory, settings.select_thread_count()) if is_other_data else nullcontext() as split,
        closing(SiteLogs(directory, settings, split=split, round_config=await find_round_config(pool))) as logs,
    ):
        source = logs.select_stem(assets.stem, config)
        layout = logs.resolve_layout(assets.stem)
        model = SiteModel(
            directory, settings, source, layout, config, assets, revision.number, weights, camera=logs.camera
        )
        if source.held_out_episode_count:  # Otherwise `fine_tune` fails at once.
            source.fill_cache(DEFAULT_EXAMPLE_COUNT, b"fine-tuning")
        tuned = model.fine_tune()
    content = model.encode_export(pool_id, hash_message(revision), tuned)
    write_export(path, content)
    return TuningResult(
        path,
        pool_id,
        revision.number,
        hash_message(revision),
        tuned.published_ratio,
        tuned.tuned_ratio,
        tuned.transform.action_map is not None,
        tuned.step_count,
        source.held_out_episode_count,
    )
