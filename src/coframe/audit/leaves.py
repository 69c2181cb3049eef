"""The secrets of a leaf, and the digest of a strip. `native/trace.c` computes the same for a whole step at once."""

from dataclasses import dataclass

import numpy as np

from coframe.audit.hashing import SEED_WORDS, Words, hash_rows
from coframe.audit.layout import BLINDING_ROW_COUNT
from coframe.model.formats import Int16Array, Int64Array


@dataclass(frozen=True)
class LeafSecrets:
    salts: Words
    blinding_rows: Words


def derive_leaf_secrets(secret: bytes, keys: Int64Array) -> LeafSecrets:
    words = hash_rows(secret, keys[:, None], word_count=2 * SEED_WORDS + BLINDING_ROW_COUNT)
    return LeafSecrets(words[:, SEED_WORDS : 2 * SEED_WORDS], words[:, 2 * SEED_WORDS :])


def hash_strips(context: bytes, strips: Int16Array) -> Words:
    """Return the digests of `strips`, each padded with a zero to whole words."""
    messages = np.zeros((len(strips), (strips.shape[1] + 1) // 2), np.uint32)
    messages.view(np.int16)[:, : strips.shape[1]] = strips
    return hash_rows(context, messages)
