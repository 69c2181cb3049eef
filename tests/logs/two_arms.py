"""LeRobot logs of a robot with two arms, a camera on each, and a state vector."""

import numpy as np

from tests.logs.writers import write_lerobot_episodes

JOINTS = [f"{side}_{joint}" for side in ("left", "right") for joint in ("shoulder", "elbow", "wrist")]
SWAPPED_ORDER = [3, 4, 5, 0, 1, 2]
_REST_POSE = np.array([0.8, -0.6, 0.4, -0.8, 0.6, -0.4])
_PATTERNS = np.random.default_rng(0).normal(size=(6, 6, 10, 3))


def create_episode(seed, frame_count=120):
    """Return 30 frames a second. A command lasts three frames, so every third frame holds the same motion."""
    targets = np.random.default_rng(seed).uniform(-0.5, 0.5, (frame_count // 3, 6)).repeat(3, axis=0)
    offsets = np.zeros_like(targets)
    for index in range(1, frame_count):
        offsets[index] = 0.8 * offsets[index - 1] + 0.2 * targets[index - 1]
    cameras = {
        name: (128 + 60 * np.sin(6 * np.tensordot(offsets[:, arm] + 1, _PATTERNS[arm], 1))).astype(np.uint8)
        for name, arm in (("top", slice(3)), ("wrist", slice(3, 6)))
    }
    return cameras | {"action": _REST_POSE + targets, "observation.state": _REST_POSE + offsets}


def write_logs(root, seeds=(10, 11), order=range(6), names=JOINTS, factor=1, frame_step=1):
    """Store the action's columns in `order`, declare them as `names`, and multiply them by `factor`."""
    episodes = [{key: array[::frame_step] for key, array in create_episode(seed).items()} for seed in seeds]
    episodes = [episode | {"action": episode["action"][:, order] * factor} for episode in episodes]
    return write_lerobot_episodes(root, episodes, {"action": names, "observation.state": JOINTS}, 30 / frame_step)
