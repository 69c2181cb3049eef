"""Synthetic warehouse episodes: a robot, two boxes and three shelves, seen from above.

Layout, lighting, policy and dynamics differ by site. The simulation uses floating point and emits uint8 frames and
int8 actions; everything downstream of those is integer arithmetic.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from coframe.model.data import Episodes, interleave_episodes
from coframe.model.stem import ACTION_LEVEL_LIMIT, FRAME_PROJECTION_SHIFT, Stem
from coframe.protocol.model_config import ModelConfig

FloatArray = NDArray[np.float64]

FRAME_SIZE = 16
ACTION_WIDTH = 3  # x drive, y drive, turn
TRANSITIONS_PER_EPISODE = 8
_SHELF_COUNT = 3
_BOX_COUNT = 2
_WALL_MARGIN = 0.08
_CONTACT_DISTANCE = 0.12
_PIXEL_NOISE_LIMIT = 3  # Uniform integer noise with a standard deviation of 2.
_PIXEL_CENTERS = (np.arange(FRAME_SIZE) + 0.5) / FRAME_SIZE


@dataclass(frozen=True)
class WarehouseState:
    """The state of a batch of independent episodes. Coordinates lie in the unit square."""

    position: FloatArray  # [episode, 2]
    velocity: FloatArray  # [episode, 2]
    heading: FloatArray  # [episode]
    boxes: FloatArray  # [episode, box, 2]

    @property
    def direction(self) -> FloatArray:
        return np.stack([np.cos(self.heading), np.sin(self.heading)], axis=-1)

    def flatten(self) -> FloatArray:
        """Return rows of x, y, cos(heading), sin(heading), x and y velocity, and the box coordinates."""
        return np.hstack([self.position, self.direction, self.velocity, self.boxes.reshape(len(self.boxes), -1)])


@dataclass(frozen=True)
class RawEpisodes:
    frames: NDArray[np.uint8]  # [episode, T + 1, height, width, 3]
    actions: NDArray[np.int8]  # [episode, T, ACTION_WIDTH]
    states: FloatArray  # [episode, T + 1, 10], from WarehouseState.flatten


def _render_gaussians(centers: FloatArray, sigma: float, intensity: float) -> NDArray[np.float32]:
    profiles = np.exp(-0.5 * ((_PIXEL_CENTERS - centers[..., None]) / sigma) ** 2).astype(np.float32)
    image: NDArray[np.float32] = np.einsum("...i,...j->...ij", intensity * profiles[..., 0, :], profiles[..., 1, :])
    return image


class Warehouse:
    """One site. `site_seed` fixes its layout, lighting, policy and dynamics."""

    def __init__(self, site_seed: int) -> None:
        generator = np.random.default_rng([1, site_seed])
        self._shelf_centers = generator.uniform(0.15, 0.85, (_SHELF_COUNT, 2))
        self._shelf_extents = generator.permuted(np.tile([0.04, 0.16], (_SHELF_COUNT, 1)), axis=1)
        self._light_gain = (generator.uniform(0.75, 1.15) * generator.uniform(0.9, 1.1, 3)).astype(np.float32)
        ambient_level, light_slope = generator.uniform(10, 40), generator.uniform(-12, 12, 2)
        self._action_correlation, self._action_scale = generator.uniform(0.3, 0.85), generator.uniform(0.4, 0.65)
        self._action_bias = generator.uniform(-0.15, 0.15, ACTION_WIDTH)
        self._drive_gain, self._inertia = 1.5 * generator.uniform(0.085, 0.115), generator.uniform(0.1, 0.35)
        self._turn_gain = generator.uniform(0.6, 0.9)
        pixels = np.stack(np.meshgrid(_PIXEL_CENTERS, _PIXEL_CENTERS, indexing="ij"), axis=-1)
        background = 40.0 * self._detect_shelves(pixels) + ambient_level + (pixels - 0.5) @ light_slope
        self._background = background.astype(np.float32)

    def _detect_shelves(self, points: FloatArray) -> NDArray[np.bool_]:
        is_inside = np.abs(points[..., None, :] - self._shelf_centers) < self._shelf_extents
        return np.asarray(is_inside.all(axis=-1).any(axis=-1))

    def sample_states(self, episode_count: int, generator: np.random.Generator) -> WarehouseState:
        candidates = generator.uniform(_WALL_MARGIN, 1 - _WALL_MARGIN, (4 * episode_count + 32, 2))
        return WarehouseState(
            position=candidates[~self._detect_shelves(candidates)][:episode_count],
            velocity=np.zeros((episode_count, 2)),
            heading=generator.uniform(0, 2 * np.pi, episode_count),
            boxes=generator.uniform(0.1, 0.9, (episode_count, _BOX_COUNT, 2)),
        )

    def sample_actions(self, episode_count: int, step_count: int, generator: np.random.Generator) -> NDArray[np.int8]:
        """Return [episode, step, ACTION_WIDTH] actions of the site's policy, a first-order autoregressive process."""
        process = generator.normal(size=(episode_count, step_count, ACTION_WIDTH))
        for step in range(1, step_count):
            process[:, step] *= math.sqrt(1 - self._action_correlation**2)
            process[:, step] += self._action_correlation * process[:, step - 1]
        controls = np.clip(self._action_scale * process + self._action_bias, -1, 1)
        actions: NDArray[np.int8] = np.rint(ACTION_LEVEL_LIMIT * controls).astype(np.int8)
        return actions

    def apply_actions(self, state: WarehouseState, actions: NDArray[np.number]) -> WarehouseState:
        """Advance one step under [episode, ACTION_WIDTH] actions in -127..127. The robot pushes boxes it touches."""
        controls = actions.astype(np.float64) / ACTION_LEVEL_LIMIT
        velocity = self._inertia * state.velocity + (1 - self._inertia) * self._drive_gain * controls[:, :2]
        position = np.clip(state.position + velocity, _WALL_MARGIN, 1 - _WALL_MARGIN)
        position = np.where(self._detect_shelves(position)[:, None], state.position, position)
        velocity = position - state.position
        is_pushed = np.linalg.norm(state.boxes - position[:, None], axis=-1, keepdims=True) < _CONTACT_DISTANCE
        boxes = np.clip(state.boxes + is_pushed * velocity[:, None], _WALL_MARGIN, 1 - _WALL_MARGIN)
        return WarehouseState(position, velocity, state.heading + self._turn_gain * controls[:, 2], boxes)

    def render_frames(self, state: WarehouseState, generator: np.random.Generator) -> NDArray[np.uint8]:
        """Return [episode, height, width, 3] frames: the robot in red, its front in green and the boxes in blue."""
        channels = [
            _render_gaussians(state.position, 0.11, 200),
            _render_gaussians(state.position + 0.12 * state.direction, 0.09, 160),
            _render_gaussians(state.boxes, 0.07, 120).sum(axis=1),
        ]
        frames = np.empty((*channels[0].shape, 3), np.uint8)
        for index, channel in enumerate(channels):
            noise = generator.integers(-_PIXEL_NOISE_LIMIT, _PIXEL_NOISE_LIMIT + 1, channel.shape, np.int16)
            frames[..., index] = np.clip(
                np.rint((channel + self._background) * self._light_gain[index]) + noise, 0, 255
            )
        return frames


def create_stem(model: ModelConfig) -> Stem:
    """Return the stem for warehouse frames: a random projection by +-1/2."""
    generator = np.random.default_rng(2024)
    signs = generator.integers(0, 2, (FRAME_SIZE, FRAME_SIZE, 3, model.feature_width)) * 2 - 1
    return Stem(
        frame_projection=(signs << FRAME_PROJECTION_SHIFT - 1).astype(np.int16),
        frame_bias=np.zeros(model.feature_width, np.int32),
        action_center=np.zeros(ACTION_WIDTH, np.float32),
        action_scale=np.ones(ACTION_WIDTH, np.float32),
        action_projection=generator.integers(-16, 17, (ACTION_WIDTH, model.action_feature_width)).astype(np.int16),
    )


def generate_raw_episodes(
    site_seed: int, episode_count: int, episode_seed: int = 0, transition_count: int = TRANSITIONS_PER_EPISODE
) -> RawEpisodes:
    warehouse, generator = Warehouse(site_seed), np.random.default_rng([2, site_seed, episode_seed])
    states = [warehouse.sample_states(episode_count, generator)]
    actions = warehouse.sample_actions(episode_count, transition_count, generator)
    for step in range(transition_count):
        states.append(warehouse.apply_actions(states[-1], actions[:, step]))
    frames = np.stack([warehouse.render_frames(state, generator) for state in states], axis=1)
    return RawEpisodes(frames, actions, np.stack([state.flatten() for state in states], axis=1))


def generate_episodes(stem: Stem, site_seed: int, episode_count: int, episode_seed: int = 0) -> Episodes:
    raw = generate_raw_episodes(site_seed, episode_count, episode_seed)
    return Episodes(stem.compute_frame_features(raw.frames), stem.compute_action_features(raw.actions))


def generate_mixed_episodes(stem: Stem, site_seeds: Iterable[int], episodes_per_site: int) -> Episodes:
    """Return episodes of several sites, interleaved so that every prefix covers the sites evenly."""
    return interleave_episodes([generate_episodes(stem, site_seed, episodes_per_site) for site_seed in site_seeds])
