"""Sites whose logs are split at random into training episodes and equally many unused ones."""

from dataclasses import replace
from functools import cached_property
from itertools import combinations
from pathlib import Path
from typing import NamedTuple

import numpy as np

from coframe.aggregation.definition import PoolDefinition
from coframe.datasets import Logs, open_logs, read_public_data
from coframe.datasets.clips import ClipFeatures, ClipReader, join_windows
from coframe.datasets.steps import Step
from coframe.model.data import Episodes, EpisodeSource
from coframe.model.formats import BIAS_INPUT
from coframe.model.stem import Stem, center_pixels
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation, TrainingSite, create_plain_average
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.public_data import PublicData
from coframe.simulation.warehouse import create_stem, generate_episodes, generate_raw_episodes

REVISION_SITE_COUNT = 4


class Frames(NamedTuple):
    features: np.ndarray  # [frame, feature], in real units.
    pixels: np.ndarray  # [frame, pixel], as the stem sees them.


class Site(NamedTuple):
    episodes: Episodes
    training_frames: Frames
    unused_frames: Frames
    similar_episodes: Episodes  # Further episodes of the same scene, which the attacker has.
    unused_episodes: Episodes | None = None


def create_definition(
    model: ModelConfig, public_data: PublicData | None, thread_count: int, seed: int = 1
) -> PoolDefinition:
    options = {"thread_count": thread_count, "cache_directory": get_cache_directory(), "require_improvement": False}
    return create_pool_definition(
        model, Recipe(), RoundPolicy(quorum=1), seed, public_data, format_version=FORMAT_VERSION, **options
    )


def run_rounds(definition: PoolDefinition, sites: list[Episodes], count: int, thread_count: int) -> PoolDefinition:
    """Return a pool that starts from the last revision. No gate refuses a site, so each has the same weight."""
    federation = Federation(definition, 1, thread_count, create_plain_average(definition.config.gates))
    for _ in range(count):
        federation.run_round([TrainingSite(EpisodeSource(episodes)) for episodes in sites])
    return PoolDefinition(definition.config, definition.assets_bytes, federation.weights)


def describe_frames(stem: Stem, frames: np.ndarray) -> Frames:
    features = stem.compute_frame_features(frames).reshape(-1, stem.feature_width)
    return Frames(features / np.float32(BIAS_INPUT), center_pixels(frames).astype(np.float32))


def read_logged_episodes(logs: Logs, stem: Stem, indices: tuple[int, ...]) -> tuple[Episodes, Frames]:
    subset = replace(logs, episodes=logs.episodes[np.array(indices)])
    reader = ClipReader(subset, stem.frame_size, Step(stem.frame_stride), 1)
    clips = [reader.read_clip(index) for index in range(reader.clip_count)]
    frames = np.unique(np.concatenate([clip.frames[0] for clip in clips]), axis=0)
    return join_windows([ClipFeatures.from_clip(clip, stem) for clip in clips]), describe_frames(stem, frames)


class WarehouseScenario:
    def __init__(self, model: ModelConfig, episode_count: int) -> None:
        self.model, self.stem, self.public_data, self._episode_count = model, create_stem(model), None, episode_count

    @cached_property
    def public_frames(self) -> Frames:
        frames = [generate_raw_episodes(10**6 + seed, 16).frames[:, 4] for seed in range(500)]
        return describe_frames(self.stem, np.concatenate(frames))

    def create_site(self, index: int) -> Site:
        stem, seed = self.stem, 5000 + index
        halves = [generate_raw_episodes(seed, self._episode_count, half) for half in range(2)]
        training, unused = (
            Episodes(stem.compute_frame_features(raw.frames), stem.compute_action_features(raw.actions))
            for raw in halves
        )
        frames = (describe_frames(stem, raw.frames) for raw in halves)
        return Site(training, *frames, generate_episodes(stem, seed, 512, 2), unused)

    def list_earlier_episodes(self) -> list[Episodes]:
        """Return the episodes of each site of the rounds before the attacked one."""
        return [generate_episodes(self.stem, seed, 2048) for seed in range(REVISION_SITE_COUNT)]

    def create_round(self, index: int) -> tuple[list[Episodes], list[Site]]:
        """Return the episodes of each participant of a round, and the sites that hold their frames."""
        sites = [self.create_site(REVISION_SITE_COUNT * index + offset) for offset in range(REVISION_SITE_COUNT)]
        return [site.episodes for site in sites], sites


class LogScenario:
    """Episodes 0 and 1 of one-camera logs are public. A site trains on two of the next four."""

    def __init__(self, model: ModelConfig, path: Path) -> None:
        logs = open_logs(path)

        self.model, self.stem, episodes = read_public_data(replace(logs, episodes=logs.episodes[np.arange(2)]), model)
        self.public_data = PublicData(self.stem, episodes)
        self._public_episodes, self.public_frames = read_logged_episodes(logs, self.stem, (0, 1))
        self._pairs = [read_logged_episodes(logs, self.stem, pair) for pair in combinations(range(2, 6), 2)]

    def create_site(self, index: int) -> Site:
        """Sites 2i and 2i + 1 swap their training episodes and their unused ones."""
        halves = self._pairs[index // 2 % 3], self._pairs[-1 - index // 2 % 3]
        return Site(*halves[index % 2], halves[1 - index % 2][1], self._public_episodes)

    def list_earlier_episodes(self) -> list[Episodes]:
        return [episodes for episodes, _ in self._pairs]

    def create_round(self, index: int) -> tuple[list[Episodes], list[Site]]:
        site = self.create_site(index)
        parts = np.array_split(np.arange(site.episodes.episode_count), REVISION_SITE_COUNT)
        return [site.episodes.select(part) for part in parts], [site]
