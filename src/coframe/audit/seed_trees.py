"""Binary trees of seeds. SHARE_BITS sibling nodes disclose every leaf seed of a tree but one."""

from enum import IntEnum
from typing import NamedTuple

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from coframe.audit.hashing import DIGEST_WORDS, SEED_WORDS, Words, hash_rows
from coframe.model.formats import Int64Array
from coframe.protocol.encoding import derive_bytes

SHARE_BITS = 4
SHARE_COUNT = 1 << SHARE_BITS
OPENING_WORDS = SHARE_BITS * SEED_WORDS + DIGEST_WORDS  # The siblings, then the digest of the hidden seed.


class Label(IntEnum):
    """Selects one expansion of a seed. The label of a tensor's share is the tensor's first leaf number."""

    CHILDREN = 1 << 30
    DIGEST = CHILDREN + 1
    TAPE = CHILDREN + 2
    FIRST_PRODUCT = 1 << 31  # Each product check has two labels.


def expand_seeds(context: bytes, seeds: Words, label: int, word_count: int) -> Words:
    """Replace the last axis of `seeds` by `word_count` pseudorandom words."""
    messages = np.empty((*seeds.shape[:-1], SEED_WORDS + 1), np.uint32)
    # Copying whole seeds is several times faster than copying rows of 4 words.
    messages[..., :SEED_WORDS].view("V16")[...] = seeds.view("V16")
    messages[..., SEED_WORDS] = label
    words = hash_rows(context, messages.reshape(-1, SEED_WORDS + 1), word_count=word_count)
    return words.reshape(*seeds.shape[:-1], word_count)


class ShareKey(NamedTuple):
    """The format version selects how seeds expand to shares and tapes, and how constraints are hashed."""

    context: bytes
    version: int


def expand_shares(key: ShareKey, seeds: Words, label: int, word_count: int) -> Words:
    """Like `expand_seeds`. It defines what `native/aes.c` computes.

    With a public key, AES(x) ^ x is a correlation-robust hash (Guo, Katz, Wang and Yu, 2020).
    """
    if key.version < 3:
        return expand_seeds(key.context, seeds, label, word_count)
    tweaks = np.zeros((-(-word_count // SEED_WORDS), SEED_WORDS), np.uint32)
    tweaks[:, 0], tweaks[:, 2] = np.arange(len(tweaks)), label
    inputs = (seeds[..., None, :] ^ tweaks).reshape(*seeds.shape[:-1], tweaks.size)
    outputs = Cipher(algorithms.AES(key.context[:16]), modes.ECB()).encryptor().update(inputs.tobytes())
    words: Words = np.frombuffer(outputs, np.uint32).reshape(inputs.shape) ^ inputs
    return words[..., :word_count]


def derive_tree_roots(secret: bytes, tree_indices: Int64Array) -> Words:
    return hash_rows(derive_bytes("audit seed trees", secret), tree_indices[:, None], word_count=SEED_WORDS)


def _expand_level(context: bytes, level: Words) -> Words:
    children = expand_seeds(context, level, Label.CHILDREN, 2 * SEED_WORDS)
    return children.reshape(len(level), 2 * level.shape[1], SEED_WORDS)


class SeedTrees:
    """Arrays are [tree, node, word]. `seeds` are the leaves, and `digests` commit to them."""

    def __init__(self, context: bytes, levels: list[Words], seed_digests: Words) -> None:
        self._levels, self._seed_digests, self.seeds = levels, seed_digests, levels[-1]
        self.digests = hash_rows(context, seed_digests.reshape(-1, SHARE_COUNT * DIGEST_WORDS))

    @classmethod
    def from_roots(cls, context: bytes, roots: Words) -> "SeedTrees":
        levels = [roots[:, None]]
        for _ in range(SHARE_BITS):
            levels.append(_expand_level(context, levels[-1]))
        return cls(context, levels, expand_seeds(context, levels[-1], Label.DIGEST, DIGEST_WORDS))

    @classmethod
    def from_openings(cls, context: bytes, openings: Words, hidden_shares: Int64Array) -> "SeedTrees":
        """The hidden seed of each tree gets a meaningless value."""
        rows, levels = np.arange(len(openings)), [np.zeros((len(openings), 1, SEED_WORDS), np.uint32)]
        for depth in range(SHARE_BITS):
            levels.append(_expand_level(context, levels[-1]))
            siblings = (hidden_shares >> SHARE_BITS - 1 - depth) ^ 1
            levels[-1][rows, siblings] = openings[:, depth * SEED_WORDS : (depth + 1) * SEED_WORDS]
        seed_digests = expand_seeds(context, levels[-1], Label.DIGEST, DIGEST_WORDS)
        seed_digests[rows, hidden_shares] = openings[:, -DIGEST_WORDS:]
        return cls(context, levels, seed_digests)

    def open_trees(self, rows: Int64Array, hidden_shares: Int64Array) -> Words:
        """Return the argument of `from_openings`. Two different openings of one tree disclose its masks."""
        siblings = [
            level[rows, (hidden_shares >> SHARE_BITS - 1 - depth) ^ 1] for depth, level in enumerate(self._levels[1:])
        ]
        return np.concatenate([*siblings, self._seed_digests[rows, hidden_shares]], axis=1)
