"""How many different frames and actions a round's training examples hold.

A delta and its audit disclose sums over batches. A sum hides its terms only if they differ.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from coframe.model.data import Episodes, Transitions
from coframe.model.formats import Int16Array
from coframe.model.stem import Stem
from coframe.protocol.errors import CoframeError

MIN_DISTINCT_FRAME_COUNT = 16  # journal/frame-recovery.md has the measurements behind these values.
MIN_DISTINCT_ACTION_COUNT = 2
MIN_DISTINCT_STATE_COUNT = 2
# Two frames count as equal below this fraction of the squared change in a public step, which covers sensor noise.
_FRAME_DISTANCE_FRACTION = 1 / 16
# Only this share of the examples must be varied, so a robot may be idle in the rest. A batch of 64 then lacks a varied
# example with a probability below 1e-6.
_VARIED_SHARE = 0.2
_SAMPLE_SIZE = 1024


class InsufficientVarietyError(CoframeError):
    """The training examples are so uniform that sums over them would disclose a frame or an action."""


class Variety(NamedTuple):
    """Effective counts: n equally frequent values count as n. Each is at most _SAMPLE_SIZE."""

    frame_count: float
    action_count: float


def _count_distinct_rows(rows: Int16Array, squared_radius: float) -> float:
    """Return the largest n such that _VARIED_SHARE of `rows` each have at most 1/n of `rows` within the radius."""
    sample = rows[:: -(-len(rows) // _SAMPLE_SIZE)].astype(np.float64)  # Sums of int16 products are exact.
    norms = np.square(sample).sum(axis=1)
    neighbor_shares = (norms[:, None] + norms - 2 * sample @ sample.T <= squared_radius).mean(axis=1)
    return 1 / float(np.quantile(neighbor_shares, _VARIED_SHARE, method="higher"))


def measure_variety(transitions: Transitions, public_episodes: Episodes) -> Variety:
    """`public_episodes` set the distance below which two frames are equal. Actions are compared exactly."""
    features = public_episodes.frame_features[:: -(-public_episodes.episode_count // _SAMPLE_SIZE)]
    squared_change = float(np.square(np.diff(features, axis=1), dtype=np.float32).sum(axis=2).mean())
    return Variety(
        _count_distinct_rows(transitions.current, _FRAME_DISTANCE_FRACTION * squared_change),
        _count_distinct_rows(transitions.actions, 0),
    )


def check_variety(transitions: Transitions, public_episodes: Episodes, stem: Stem | None = None) -> None:
    """Raise `InsufficientVarietyError` if a site must not submit a delta that it trained on `transitions`.

    If `stem` has a state, its features are counted apart from the image's, so that neither stands in for the other.
    """
    state_counts = []
    if stem is not None and stem.state is not None:
        is_state = stem.state.projection.any(axis=0)
        state_counts = [("states", _count_distinct_rows(transitions.current[:, is_state], 0), MIN_DISTINCT_STATE_COUNT)]
        is_image = stem.frame_projection.any(axis=(0, 1, 2))
        transitions = replace(transitions, current=transitions.current[:, is_image])
        public_episodes = replace(public_episodes, frame_features=public_episodes.frame_features[..., is_image])
    variety = measure_variety(transitions, public_episodes)
    for name, count, minimum in (
        ("frames", variety.frame_count, MIN_DISTINCT_FRAME_COUNT),
        ("actions", variety.action_count, MIN_DISTINCT_ACTION_COUNT),
        *state_counts,
    ):
        if count < minimum:
            raise InsufficientVarietyError(
                f"the logs have too little variety: their effective number of distinct {name} is {int(count)}, "
                f"expected at least {minimum}; a delta and its audit would disclose these {name}"
            )
