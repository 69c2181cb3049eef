"""Logs as other cameras would have recorded them."""

from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import numpy as np
from numpy.typing import NDArray
from PIL import Image

from coframe.datasets import open_logs
from coframe.datasets.clips import Clip
from coframe.simulation.warehouse import FRAME_SIZE, RawEpisodes, generate_raw_episodes

REAL_FRAME_SIZE = 48, 64
REAL_PUBLIC_EPISODE_COUNT = 13
REAL_ANGLES = (0, 45, 90, 135, 180)

RawEpisode = tuple[NDArray[np.uint8], NDArray[np.number]]  # Frames, and one action for each frame.


def build_view_matrix(index: int, view_count: int) -> NDArray[np.float32]:
    """Return the bilinear map [output pixel, input pixel] of a rotation, a zoom, an offset and perhaps a reflection."""
    angle, zoom_level = 2 * np.pi * index / view_count, index % 3
    centers = (np.arange(FRAME_SIZE) + 0.5) * 2 / FRAME_SIZE - 1
    grid = np.stack(np.meshgrid(centers, -centers if index % 4 == 3 else centers, indexing="ij"), -1)
    rotation = np.array([[np.cos(angle), np.sin(angle)], [-np.sin(angle), np.cos(angle)]])
    points = (1 - 0.1 * zoom_level) * grid.reshape(-1, 2) @ rotation + [0.05 * zoom_level, 0]
    coordinates = ((points + 1) * FRAME_SIZE / 2 - 0.5).clip(0, FRAME_SIZE - 1)
    factors = np.maximum(0, 1 - np.abs(coordinates[..., None] - np.arange(FRAME_SIZE)))
    return np.einsum("pi,pj->pij", factors[:, 0], factors[:, 1]).reshape(len(points), -1).astype(np.float32)


def generate_view(view: NDArray[np.float32], layout_seed: int, count: int, episode_seed: int = 0) -> RawEpisodes:
    raw = generate_raw_episodes(layout_seed, count, episode_seed)
    pixels = np.tensordot(raw.frames.reshape(-1, FRAME_SIZE**2, 3), view, (1, 1))
    frames = np.rint(pixels).astype(np.uint8).transpose(0, 2, 1).reshape(raw.frames.shape)
    return RawEpisodes(frames, raw.actions, raw.states)


def generate_clips(site_seed: int, degrees: int, contrast: float) -> list[Clip]:
    """Return 256 episodes of a camera that is rotated by ``degrees``."""
    raw = generate_view(build_view_matrix(12 * degrees, 4320), site_seed, 256)
    frames = np.uint8((contrast * (raw.frames - raw.frames.mean()) + raw.frames.mean()).clip(0, 255))
    actions, steps = np.pad(raw.actions, ((0, 0), (0, 1), (0, 0))), np.arange(raw.actions.shape[1])
    windows = np.stack([steps, steps + 1], axis=1)
    return [
        Clip(0, 0, item[None], np.empty((len(item), 0)), row, windows)
        for item, row in zip(frames, actions, strict=True)
    ]


def list_episodes(raw: RawEpisodes) -> list[RawEpisode]:
    return list(zip(raw.frames, np.pad(raw.actions, ((0, 0), (0, 1), (0, 0))), strict=True))


def write_logs(path: Path, episodes: Iterable[RawEpisode], degrees: float = 0) -> Path:
    with h5py.File(path, "w") as file:
        for index, (frames, actions) in enumerate(episodes):
            rotated = [Image.fromarray(frame).rotate(degrees, Image.Resampling.BILINEAR) for frame in frames]
            file[f"data/demo_{index}/obs/front_image"] = np.stack(rotated)
            file[f"data/demo_{index}/actions"] = actions.astype(np.float32)
    return path


def decode_real_logs(path: Path, output_directory: Path) -> list[RawEpisode]:
    """Return the episodes at a small frame size. They are decoded once, into ``output_directory``."""
    if not (decoded_path := output_directory / "decoded.npz").exists():
        logs = open_logs(path)

        def decode_episode(index: int) -> RawEpisode:
            episode = logs.episodes[index]
            frames = range(episode.frame_count)
            return logs.read_images(episode, frames, REAL_FRAME_SIZE, None)[0], logs.read_vectors(episode, frames)[1]

        with ThreadPoolExecutor(2) as executor:
            episodes = list(executor.map(decode_episode, range(logs.episode_count)))
        np.savez(decoded_path, *(array for episode in episodes for array in episode))
    arrays = list(np.load(decoded_path).values())
    return list(zip(arrays[::2], arrays[1::2], strict=True))


def split_real_episodes(episodes: list[RawEpisode], seed: int) -> tuple[list[RawEpisode], list[list[RawEpisode]]]:
    """Return the public episodes, and those of each site."""
    shuffled = [episodes[index] for index in np.random.default_rng(seed).permutation(len(episodes))]
    others = shuffled[REAL_PUBLIC_EPISODE_COUNT:]
    return shuffled[:REAL_PUBLIC_EPISODE_COUNT], [others[i :: len(REAL_ANGLES)] for i in range(len(REAL_ANGLES))]
