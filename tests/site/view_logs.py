"""Warehouse logs from a camera that is rotated by quarter turns."""

from pathlib import Path

import h5py
import numpy as np

from coframe.model.world_model import WorldModel
from coframe.simulation.warehouse import generate_raw_episodes


def write_view_logs(path: Path, site_seed: int, episode_count: int, quarter_turns: int = 0) -> Path:
    raw = generate_raw_episodes(site_seed, episode_count)
    with h5py.File(path, "w") as file:
        for index, (frames, actions) in enumerate(zip(raw.frames, raw.actions, strict=True)):
            file[f"data/demo_{index}/obs/front_image"] = np.rot90(frames[:-1], quarter_turns, (1, 2))
            file[f"data/demo_{index}/actions"] = actions.astype(np.float32)
    return path


def measure_export(path: Path, site_seed: int, quarter_turns: int) -> float:
    """Return the 1-step ratio of an exported model, from raw frames and actions of episodes that no log has."""
    model, raw = WorldModel.load(path), generate_raw_episodes(site_seed, 128, episode_seed=1)
    features = model.compute_features(np.rot90(raw.frames, quarter_turns, (2, 3)))
    latents, changes = model.encode_features(features[:, :-1]), np.diff(features, axis=1)
    predicted = model.decode_latents(model.predict_step(latents, raw.actions)) - model.decode_latents(latents)
    return float(np.square(predicted - changes).sum() / np.square(changes).sum())
