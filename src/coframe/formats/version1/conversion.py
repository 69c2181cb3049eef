"""Converts weights of format version 1 to the model of an upgraded pool. Nodes and replay compute the same bits."""

import numpy as np
from numpy.typing import NDArray

from coframe.aggregation.assets import PoolAssets
from coframe.formats.version1.extension import extend_episodes, extend_weights
from coframe.model.data import Episodes, Transitions
from coframe.model.formats import MASTER_LIMIT
from coframe.model.layout import get_parameter_count, list_layers, split_layers
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.model_config import DEFAULT_LATENT_WIDTH, ModelConfig, Recipe
from coframe.protocol.pool_config import PoolConfig

# Replay depends on these values.
_TRAINING_BUDGET = 2 * 10**9  # Parameters times steps.
_MAX_STEP_COUNT = 1000
_MAX_EPOCH_COUNT = 4  # More would overfit a small set of public episodes; see journal/upgrade-conversion.md.
_STEP_SIZE = 8192


def split_validation(episodes: Episodes) -> tuple[Episodes, Episodes]:
    """Divide a version 1 validation set into the conversion's training set and the upgraded pool's validation set."""
    training_count = max(1, episodes.episode_count // 4)
    return episodes.select(slice(training_count)), episodes.select(slice(training_count, None))


def convert_weights(
    old_config: PoolConfig,
    old_assets: PoolAssets,
    model: ModelConfig,
    weights: NDArray[np.int32],
    thread_count: int = 1,
) -> NDArray[np.int32]:
    """Return ``weights`` with a new decoder, fitted to the new activation and loss on public episodes.

    The result does not depend on ``thread_count``.
    """
    converted = extend_weights(weights, old_config.model, model)
    # The whitening term held the latent near unit variance. The decoder loss converges to less than half of that RMS.
    for layer, matrix in zip(list_layers(old_config.model), split_layers(model, converted), strict=False):
        if layer.writes_latent:
            matrix >>= 1
        if layer.reads_latent:
            matrix[:DEFAULT_LATENT_WIDTH] = (matrix[:DEFAULT_LATENT_WIDTH] << 1).clip(-MASTER_LIMIT, MASTER_LIMIT)
    episodes, _ = split_validation(old_assets.validation)
    epoch_limit = _MAX_EPOCH_COUNT * episodes.transition_count // BATCH_SIZE
    step_count = max(1, min(_MAX_STEP_COUNT, _TRAINING_BUDGET // get_parameter_count(model), epoch_limit))
    transitions = _draw_transitions(extend_episodes(episodes, model), step_count * BATCH_SIZE)
    return train(model, Recipe(step_count, _STEP_SIZE, "exact"), converted, transitions, thread_count=thread_count)


def _draw_transitions(episodes: Episodes, count: int) -> Transitions:
    """Draw from BLAKE3, because NumPy does not guarantee the streams of its generators across releases."""
    draws = np.frombuffer(derive_bytes("conversion batches", length=8 * count), "<u8")
    indices = draws % np.uint64(episodes.transition_count)
    frames, actions = episodes.frame_features, episodes.action_features
    episode, step = np.divmod(indices.astype(np.int64), actions.shape[1])
    return Transitions(frames[episode, step], frames[episode, step + 1], actions[episode, step], indices)
