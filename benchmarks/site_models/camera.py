"""What the camera adapter gains on real logs, at a fifth site with two episodes and another view.

Four sites of 11 episodes train a pool. The fifth chooses its adapter as the daemon does, and then joins. Every ratio is
the 1-step ratio of the site's features on 12 other episodes in its view.
"""

import copy
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from benchmarks.site_models import views
from coframe.aggregation.centering import center_episodes
from coframe.aggregation.validation import HORIZON, measure_held_out_ratios
from coframe.datasets import LogSource, open_logs, read_public_data
from coframe.model.data import Episodes, EpisodeSource
from coframe.model.network import Network
from coframe.model.stem import Stem
from coframe.protocol.gate_config import FULL_WEIGHT
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition
from coframe.simulation.public_data import PublicData
from coframe.site.camera_adapter import apply_camera_adapter
from coframe.site.camera_fitting import CLIP_WINDOW_COUNT, CameraFitter

ROUND_COUNT, JOINED_ROUND_COUNT = 40, 6
Frames = NDArray[np.uint8]


def move_camera(frames: Frames) -> Frames:
    """Rotate by 15 degrees and shift by 6% of the width. The border repeats."""
    height, width = frames.shape[1:3]
    padded = np.pad(frames, ((0, 0), (12, 12), (12, 12), (0, 0)), "edge")
    moved = (Image.fromarray(frame).rotate(15, Image.Resampling.BILINEAR, translate=(4, 0)) for frame in padded)
    return np.stack([image.crop((12, 12, 12 + width, 12 + height)) for image in moved])


def change_lighting(frames: Frames) -> Frames:
    """Apply a gamma of 1.3, a warm color cast, and a horizontal brightness gradient from 0.7 to 1.1."""
    gain = np.linspace(0.7, 1.1, frames.shape[2])[:, None] * [1.1, 0.95, 0.75]
    return (255 * (frames / 255) ** 1.3 * gain).clip(0, 255).astype(np.uint8)


VIEWS: dict[str, Callable[[Frames], Frames]] = {
    "the pool's": lambda frames: frames,
    "mirrored": lambda frames: frames[:, :, ::-1][..., [1, 2, 0]],
    "moved": move_camera,
    "moved, relit": lambda frames: change_lighting(move_camera(frames)),
    "half contrast": lambda frames: frames // 2 + 64,
}


def compare_views(logs: Path, directory: Path, seed: int, thread_count: int) -> None:
    public, parts = views.split_real_episodes(views.decode_real_logs(logs, directory), seed)

    def open_episodes(name: str, episodes: list[views.RawEpisode], view: str = "the pool's"):
        changed = [(VIEWS[view](frames), actions) for frames, actions in episodes]
        return open_logs(views.write_logs(directory / f"{name}-{seed}.hdf5", changed))

    model, stem, episodes = read_public_data(open_episodes("public", public), MODEL_PRESETS["small"])
    policy, data = RoundPolicy(quorum=3), PublicData(stem, episodes)
    definition = create_pool_definition(
        model, Recipe(), policy, seed, data, thread_count=thread_count, require_improvement=False
    )
    pool = Federation(definition, seed, thread_count)

    def read_windows(site_logs, site_stem: Stem, step_count: int) -> Episodes:
        return center_episodes(pool.assets, LogSource(site_logs, site_stem).sample_episodes(32_000, step_count, b""))

    sites = [TrainingSite(EpisodeSource(read_windows(open_episodes("site", part[:11]), stem, 1))) for part in parts[:4]]
    for _ in range(ROUND_COUNT):
        pool.run_round(sites)
    test_episodes = [episode for part in parts[:4] for episode in part[11:14]]
    print(
        "view, episodes: adapter, CPU-s | without and with the choice: ratio on joining, after its rounds, gate weight"
    )
    for view in VIEWS:
        test_logs = open_episodes("test", test_episodes, view)
        for first in (0, 2, 4):
            site_logs = open_episodes("site", parts[4][first : first + 2], view)
            reader = LogSource(site_logs, stem).batch.training.reader
            clips = sorted(
                reader.sample_clips(CLIP_WINDOW_COUNT, np.random.default_rng(0)), key=lambda clip: clip.clip_index
            )
            started = time.process_time()
            adapter = CameraFitter(Network(model, pool.weights), len(pool.weights), pool.assets).select_adapter(
                clips, []
            )
            line = f"{view:14} {first}: {'yes' if adapter else 'no ':3} {time.process_time() - started:4.1f}"
            for choice in [None] + [adapter] * (adapter is not None):
                site_stem, joined = apply_camera_adapter(stem, choice), copy.copy(pool)
                test = read_windows(test_logs, site_stem, HORIZON)
                line += f" | {measure_held_out_ratios(model, pool.weights, test).one_step:.3f}"
                if first == 0:
                    site = TrainingSite(EpisodeSource(read_windows(site_logs, site_stem, 1)))
                    verdicts = [joined.run_round([*sites, site]).verdicts[-1] for _ in range(JOINED_ROUND_COUNT)]
                    weight = np.mean([0 if item.refusal else item.measurements.gate_weight for item in verdicts])
                    ratio = measure_held_out_ratios(model, joined.weights, test).one_step
                    line += f" {ratio:.3f} {weight / FULL_WEIGHT:.2f}"
            print(line, flush=True)
