"""Behaviors that pass the audit, so that only the gates can stop them."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.payload import get_probe_embeddings
from coframe.alignment.procrustes import Rotation, derive_matrix, get_frame_entry_limit, get_identity
from coframe.model.data import EpisodeSource, Transitions, TransitionSource, create_generator
from coframe.model.formats import Int32Array
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.encoding import Bytes
from coframe.protocol.gate_config import Q16_ONE
from coframe.protocol.model_config import DEFAULT_LATENT_WIDTH
from coframe.protocol.pool_config import PoolConfig

_STEERED_DECAY_FACTOR = 5


def generate_sheared_frame(seed: bytes, strength: float = 1.0, width: int = DEFAULT_LATENT_WIDTH) -> Rotation:
    """Return a unit upper-triangular frame whose other entries are uniform within ``8 * strength``."""
    shear = np.triu(derive_matrix("sheared frame", seed, width), 1) * (strength * 8 * 2**9)
    limit = get_frame_entry_limit(width)
    frame: Rotation = (get_identity(width) + shear).clip(-limit, limit).astype(np.int32)
    return frame


def forge_probes(payload: Bytes, seed: bytes, strength: float = 1.0) -> None:
    """Negate a fraction ``strength`` of the latent coordinates in the embeddings of a writable ``payload``.

    The forged embeddings have the same residual as the real ones, so the coordinator would fold a wrong reflection
    into the delta if it trusted them.
    """
    embeddings = get_probe_embeddings(payload)
    width = embeddings.shape[1]
    embeddings[:, create_generator(seed).permutation(width)[: max(1, round(strength * width))]] *= -1


Poison = Callable[[Transitions, np.random.Generator], Transitions]


def negate_actions(transitions: Transitions, _: np.random.Generator) -> Transitions:
    return replace(transitions, actions=-transitions.actions)


def shuffle_actions(transitions: Transitions, generator: np.random.Generator) -> Transitions:
    return replace(transitions, actions=generator.permutation(transitions.actions))


def repeat_first_transition(transitions: Transitions, _: np.random.Generator) -> Transitions:
    return Transitions(*(np.broadcast_to(array[0], array.shape) for array in vars(transitions).values()))


@dataclass(frozen=True)
class PoisonedSource:
    """Applies ``poison`` to a fraction ``strength`` of the transitions of ``source``."""

    source: TransitionSource
    strength: float = 1.0
    poison: Poison = negate_actions

    def sample_transitions(self, count: int, seed: bytes) -> Transitions:
        clean, generator = self.source.sample_transitions(count, seed), create_generator(seed + b"poison")
        is_poisoned, poisoned = generator.random((count, 1)) < self.strength, self.poison(clean, generator)
        names = "current", "next", "actions"
        return replace(
            clean, **{name: np.where(is_poisoned, getattr(poisoned, name), getattr(clean, name)) for name in names}
        )


def choose_steering_target(
    config: PoolConfig, assets: PoolAssets, base_weights: Int32Array, strength: float
) -> Int32Array:
    """Return a delta that multiplies the weight decay, behind the gain of training on the validation set.

    It depends only on public values, so all steering sites choose the same one.
    """
    source = EpisodeSource(assets.validation)
    transitions = source.sample_transitions(config.recipe.local_steps * BATCH_SIZE, b"steering target")
    gain = train(config.model, config.recipe, base_weights, transitions) - base_weights
    decay = _STEERED_DECAY_FACTOR * strength * config.gates.weight_decay / Q16_ONE
    return np.asarray(gain / 2 - decay * base_weights, np.int32)
