"""Behaviors that pass the audit, so that only the gates can stop them."""

from dataclasses import dataclass, replace

import numpy as np

from coframe.aggregation.payload import parse_payload
from coframe.alignment.frames import FRAME_ENTRY_LIMIT
from coframe.alignment.procrustes import IDENTITY, Rotation, derive_matrix
from coframe.model.data import Transitions, TransitionSource, create_generator
from coframe.protocol.encoding import Bytes
from coframe.protocol.model_config import ModelConfig


def generate_sheared_frame(seed: bytes, strength: float = 1.0) -> Rotation:
    """Return a unit upper-triangular frame whose other entries are uniform within ``8 * strength``."""
    shear = np.triu(derive_matrix("sheared frame", seed), 1) * (strength * 8 * 2**9)
    frame: Rotation = (IDENTITY + shear).clip(-FRAME_ENTRY_LIMIT, FRAME_ENTRY_LIMIT).astype(np.int32)
    return frame


def forge_probes(model: ModelConfig, payload: Bytes, seed: bytes, strength: float = 1.0) -> None:
    """Negate a fraction ``strength`` of the latent coordinates in the embeddings of a writable ``payload``.

    The forged embeddings have the same residual as the real ones, so the coordinator would fold a wrong reflection
    into the delta if it trusted them.
    """
    embeddings = parse_payload(model, payload).probe_embeddings
    width = embeddings.shape[1]
    embeddings[:, create_generator(seed).permutation(width)[: max(1, round(strength * width))]] *= -1


@dataclass(frozen=True)
class PoisonedSource:
    """Negates the actions of a fraction ``strength`` of the transitions of ``source``."""

    source: TransitionSource
    strength: float = 1.0

    def sample_transitions(self, count: int, seed: bytes) -> Transitions:
        transitions = self.source.sample_transitions(count, seed)
        is_poisoned = create_generator(seed + b"poison").random((count, 1)) < self.strength
        return replace(transitions, actions=np.where(is_poisoned, -transitions.actions, transitions.actions))
