"""The sites' vote on a round's base revision, which can overrule validation episodes that have become stale.

A site votes for the base if no earlier base had a lower error on its held-out episodes. So a sequence of approved
revisions improves for most sites, and overfitting or an oscillation earns no vote. See journal/stale-episodes.md.

From format version 6, a site can also object to the base, which shows a loss that the validation episodes miss. See
journal/site-objections.md. A site with too few episodes to hold any out objects on the public ones.
"""

from collections.abc import Sequence
from typing import Literal, cast, get_args

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.aggregation.validation import draw_validation_sample, measure_weights
from coframe.model.data import Episodes
from coframe.protocol.encoding import Count, Digest, Message, derive_bytes
from coframe.protocol.gate_config import Q16_ONE, Objection, Vote
from coframe.protocol.model_config import ModelConfig

VOTE_SAMPLE_COUNT = 1024
MIN_IMPROVEMENT = Q16_ONE // 100  # Over a sample's first ratio, so that noise after new recordings earns no vote.


class VoteHistory(Message, frozen=True):
    """A site's Q16 1-step ratios on one held-out sample."""

    sample_hash: Digest
    first_ratio: Count
    lowest_ratio: Count
    version: Literal[1] = 1
    best_ratio: Count | UnsetType = UNSET  # Of the newest base that was its round's best revision.


def cast_vote(
    history: VoteHistory | None,
    model: ModelConfig,
    base_weights: NDArray[np.int32],
    held_out: Episodes,
    is_best: bool = True,
    margin: int | None = None,
) -> tuple[Vote, VoteHistory]:
    """Return the vote and the next history. The history starts again if ``held_out`` has changed.

    ``is_best`` tells whether the base is the round's best revision. A ``margin`` of None allows no objection.
    """
    sample = draw_validation_sample(held_out, b"vote", VOTE_SAMPLE_COUNT, 1)
    sample_hash = derive_bytes("vote sample", *(array.tobytes() for array in sample)).hex()
    ratio = measure_weights(model, sample, base_weights).ratios.one_step
    if history is None or history.sample_hash != sample_hash:
        return False, VoteHistory(sample_hash, ratio, ratio, best_ratio=ratio)
    best_ratio = ratio if is_best or history.best_ratio is UNSET else history.best_ratio
    vote: Vote = ratio <= min(history.lowest_ratio, history.first_ratio - MIN_IMPROVEMENT)
    if margin is not None and ratio > history.lowest_ratio + margin:
        vote = "worse_than_best" if ratio > best_ratio + margin else "worse_than_lowest"
    return vote, replace(history, lowest_ratio=min(ratio, history.lowest_ratio), best_ratio=best_ratio)


def select_objection(vote: Vote) -> Objection | UnsetType:
    """Return what a vote on the public episodes may say. They show overfitting, but cannot overrule withheld ones."""
    return UNSET if isinstance(vote, bool) else vote


def _is_sufficient(count: int, votes: Sequence[Vote | UnsetType], quorum: int) -> bool:
    """A decision needs most of the accepted deltas' organizations, and over two thirds of ``quorum``.

    At the default quorum that is over a third of the roster, so a lying 30% cannot decide even in a round that most
    honest sites miss.
    """
    return 2 * count > len(votes) and 3 * count > 2 * quorum


def count_votes(votes: Sequence[Vote | UnsetType], quorum: int) -> bool | UnsetType:
    """Return whether the organizations approve the base, or UNSET if too few vote to approve it."""
    if not _is_sufficient(len(votes) - votes.count(UNSET), votes, quorum):
        return UNSET
    return _is_sufficient(votes.count(True), votes, quorum)


def count_objections(votes: Sequence[Vote | UnsetType], quorum: int) -> Objection | UnsetType:
    """Return the strongest objection that enough organizations share. It implies each weaker one."""
    count = 0
    for objection in get_args(Objection):
        if _is_sufficient(count := count + votes.count(objection), votes, quorum):
            return cast(Objection, objection)
    return UNSET
