"""Trains a revision on one site's transitions, and stops on its held-out episodes. See journal/site-adaptation.md."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from coframe.model.data import (
    Episodes,
    EpisodeSource,
    IndexedTransitions,
    Transitions,
    create_generator,
    sample_indices,
)
from coframe.model.formats import Int32Array
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.model_config import MAX_STEP_SIZE, Recipe
from coframe.protocol.pool_config import PoolConfig
from coframe.site.action_rotation import measure_one_step_ratio

# Each factor has one run, in segments whose step size falls to 0. A factor of 8 can diverge.
STEP_SIZE_FACTORS = (1, 4)
MAX_SEGMENT_COUNT = 8
MAX_STALLED_SEGMENT_COUNT = 2
MAX_SEGMENT_STEPS = 500
TRANSITIONS_PER_STEP = 10  # Limits a segment to 6.4 epochs.
PUBLIC_STRIDE = 4  # Every fourth example is public. Without them, the model forgets scenes that the site's logs lack.
_MAX_PUBLIC_TRANSITION_COUNT = 32_000


class TunedWeights(NamedTuple):
    weights: Int32Array
    step_count: int  # 0 if no segment improved on the starting weights.


def fine_tune_weights(
    config: PoolConfig,
    start_weights: Int32Array,
    training: Transitions,
    held_out: Episodes,
    public: Episodes,
    thread_count: int = 1,
    on_step: Callable[[], None] = lambda: None,
) -> TunedWeights:
    """Return the checkpoint with the lowest 1-step ratio on ``held_out``. ``start_weights`` is a candidate too."""
    model, generator = config.model, create_generator(b"fine-tuning")
    step_count = min(MAX_SEGMENT_STEPS, max(1, len(training) // TRANSITIONS_PER_STEP))
    replayed = EpisodeSource(public).sample_transitions(min(public.transition_count, _MAX_PUBLIC_TRANSITION_COUNT), b"")
    columns = [
        np.concatenate([getattr(training, name), getattr(replayed, name)]) for name in ("current", "next", "actions")
    ]

    def draw_examples() -> IndexedTransitions:
        order = sample_indices(len(training), step_count * BATCH_SIZE, generator)
        order[::PUBLIC_STRIDE] = len(training) + sample_indices(len(replayed), len(order) // PUBLIC_STRIDE, generator)
        return IndexedTransitions(columns[0], columns[1], columns[2], order.astype(np.int32))

    best, best_ratio = TunedWeights(start_weights, 0), measure_one_step_ratio(model, start_weights, held_out)
    for factor in STEP_SIZE_FACTORS:
        recipe = Recipe(step_count, min(factor * config.recipe.step_size, MAX_STEP_SIZE))
        weights, ratios = start_weights, list[float]()
        while len(ratios) < MAX_SEGMENT_COUNT and not _has_stalled(ratios):
            weights = train(model, recipe, weights, draw_examples(), lambda _: on_step(), thread_count)
            ratios.append(measure_one_step_ratio(model, weights, held_out))
            if ratios[-1] < best_ratio:
                best, best_ratio = TunedWeights(weights, len(ratios) * step_count), ratios[-1]
    return best


def _has_stalled(ratios: list[float]) -> bool:
    return bool(ratios) and len(ratios) - 1 - int(np.argmin(ratios)) >= MAX_STALLED_SEGMENT_COUNT
