"""Two-share columns: a seed expands to share A, and share B is the column minus A modulo 2**32.

Either share alone is uniformly distributed.
"""

from dataclasses import dataclass

import numpy as np

from coframe.audit.hashing import DIGEST_WORDS, BoolArray, Words, hash_rows, multiply_rows
from coframe.model.formats import Int64Array


@dataclass(frozen=True)
class Shares:
    """One share of each of several columns."""

    nonces: Words  # The seed of a share A, or the salt of a share B.
    values: Words

    def select_rows(self, indices: Int64Array) -> "Shares":
        return Shares(self.nonces.take(indices, axis=0), self.values.take(indices, axis=0))


def expand_seeds(context: bytes, seeds: Words, column_length: int) -> tuple[Words, Words]:
    """Return the digests and the values of shares A."""
    words = hash_rows(context, seeds, word_count=DIGEST_WORDS + column_length)
    return words[:, :DIGEST_WORDS], words[:, DIGEST_WORDS:]


def compute_product_terms(
    context: bytes,
    check_ids: Words,
    row_count: int,
    left: Shares,
    is_left_b: BoolArray | bool,
    right: Shares,
    is_right_b: BoolArray | bool,
) -> Words:
    """Return one of the four terms of each dot product of two columns.

    The masks cancel in the sum of the four terms. They hide the linear functions of a column that a bare cross term
    would disclose once one share is open.
    """
    left_masks = hash_rows(context, left.nonces, check_ids[:, None], word_count=1)[:, 0]
    right_masks = hash_rows(context, right.nonces, check_ids[:, None], word_count=1)[:, 0]
    masks = np.where(is_right_b, -left_masks, left_masks) + np.where(is_left_b, -right_masks, right_masks)
    terms: Words = multiply_rows(left.values[:, :row_count], right.values[:, :row_count]) + masks
    return terms
