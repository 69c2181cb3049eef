"""The sites' vote on a round's base revision, which can overrule validation episodes that have become stale.

A site votes for the base if no earlier base had a lower error on its held-out episodes. So a sequence of approved
revisions improves for most sites, and overfitting or an oscillation earns no vote. See journal/stale-episodes.md.
"""

from collections.abc import Sequence
from typing import Literal

import numpy as np
from msgspec import UNSET, UnsetType
from numpy.typing import NDArray

from coframe.aggregation.validation import draw_validation_sample, measure_weights
from coframe.model.data import Episodes
from coframe.protocol.encoding import Count, Digest, Message, derive_bytes
from coframe.protocol.gate_config import Q16_ONE
from coframe.protocol.model_config import ModelConfig

VOTE_SAMPLE_COUNT = 1024
MIN_IMPROVEMENT = Q16_ONE // 100  # Over a sample's first ratio, so that noise after new recordings earns no vote.


class VoteHistory(Message, frozen=True):
    """A site's Q16 1-step ratios on one held-out sample."""

    sample_hash: Digest
    first_ratio: Count
    lowest_ratio: Count
    version: Literal[1] = 1


def cast_vote(
    history: VoteHistory | None, model: ModelConfig, base_weights: NDArray[np.int32], held_out: Episodes
) -> tuple[bool, VoteHistory]:
    """Return the vote and the next history. The history starts again if ``held_out`` has changed."""
    sample = draw_validation_sample(held_out, b"vote", VOTE_SAMPLE_COUNT, 1)
    sample_hash = derive_bytes("vote sample", *(array.tobytes() for array in sample)).hex()
    ratio = measure_weights(model, sample, base_weights).ratios.one_step
    if history is None or history.sample_hash != sample_hash:
        return False, VoteHistory(sample_hash, ratio, ratio)
    is_approved = ratio <= min(history.lowest_ratio, history.first_ratio - MIN_IMPROVEMENT)
    return is_approved, VoteHistory(sample_hash, history.first_ratio, min(ratio, history.lowest_ratio))


def count_votes(votes: Sequence[bool | UnsetType], quorum: int) -> bool | UnsetType:
    """Return whether the accepted deltas' organizations approve the base, or UNSET if too few vote to approve it.

    An approval needs most of them, and over two thirds of ``quorum``. At the default quorum that is over a third
    of the roster, so a lying 30% cannot approve even in a round that most honest sites miss.
    """

    def is_sufficient(count: int) -> bool:
        return 2 * count > len(votes) and 3 * count > 2 * quorum

    return is_sufficient(votes.count(True)) if is_sufficient(len(votes) - votes.count(UNSET)) else UNSET
