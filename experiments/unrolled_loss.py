"""The 2-step unroll, which lost to the hidden-layer decoder: see journal/decoder-loss.md. Needs JAX.

Sites train in float32 on windows of several steps. `python -m experiments.architectures --unroll 2` runs it.
"""

from functools import cache, partial

import jax
import jax.numpy as jnp
import numpy as np

from coframe.model.data import Episodes, create_generator, sample_indices
from coframe.model.formats import BIAS_INPUT, LEAK_SHIFT, MASTER_BITS
from coframe.model.layout import list_layers, split_layers
from coframe.model.optimizer import get_step_sizes
from coframe.model.step_table import BATCH_SIZE
from coframe.protocol.model_config import ModelConfig, Recipe


def compute_loss(model: ModelConfig, matrices: list[jax.Array], features: jax.Array, actions: jax.Array) -> jax.Array:
    """`features` is [unroll + 1, example, feature]. The terms of the predicted steps are averaged."""

    def apply_part(part: str, values: jax.Array) -> jax.Array:
        for layer in list_layers(model, part):
            values = values @ matrices[layer.index][:-1] + matrices[layer.index][-1]
            values = jax.nn.leaky_relu(values, 2.0**-LEAK_SHIFT) if layer.activation else values
        return values

    latents = apply_part("encoder", features)
    prediction, first_error = latents[0], apply_part("decoder", latents[0]) - features[0]
    loss = jnp.sum(first_error**2)
    for step, action in enumerate(actions, 1):
        prediction += apply_part("predictor", jnp.hstack([prediction, action]))
        change_error = apply_part("decoder", prediction) - features[step] - first_error
        loss += (jnp.sum((prediction - latents[step]) ** 2) + jnp.sum(change_error**2)) / len(actions)
    return loss


@cache
def compile_training(model: ModelConfig, unroll: int):
    def run_steps(matrices, features, actions, episode_indices, start_indices, step_sizes):
        def take_step(state, batch):
            (matrices, momenta), (episodes, starts, sizes) = state, batch
            times = starts + jnp.arange(unroll + 1)[:, None]
            loss_gradient = jax.grad(partial(compute_loss, model))
            gradients = loss_gradient(matrices, features[episodes, times], actions[episodes, times[:-1]])
            momenta = [7 / 8 * momentum + gradient for momentum, gradient in zip(momenta, gradients, strict=True)]
            return ([matrices[i] - sizes[i] * jnp.sign(momenta[i]) for i in range(len(momenta))], momenta), None

        state = matrices, [jnp.zeros_like(matrix) for matrix in matrices]
        return jax.lax.scan(take_step, state, (episode_indices, start_indices, step_sizes))[0][0]

    return jax.jit(run_steps)


def train_unrolled(
    unroll: int, model: ModelConfig, recipe: Recipe, weights: np.ndarray, episodes: Episodes, seed: bytes
) -> np.ndarray:
    start_count = episodes.action_features.shape[1] - unroll + 1
    windows = sample_indices(
        episodes.episode_count * start_count, recipe.local_steps * BATCH_SIZE, create_generator(seed)
    )
    matrices = compile_training(model, unroll)(
        split_layers(model, np.float32(weights / 2**MASTER_BITS)),
        episodes.frame_features / np.float32(BIAS_INPUT),
        episodes.action_features / np.float32(BIAS_INPUT),
        *np.divmod(windows.reshape(-1, BATCH_SIZE), start_count),
        np.float32(get_step_sizes(model, recipe).T / 2**MASTER_BITS),
    )
    return np.rint(np.concatenate([np.ravel(matrix) for matrix in matrices]) * 2**MASTER_BITS).astype(np.int32)
