"""Trains a revision on one site's transitions, and stops on its held-out episodes. See journal/site-adaptation.md."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from coframe.model.data import (
    Episodes,
    EpisodeSource,
    Transitions,
    create_generator,
    sample_indices,
)
from coframe.model.formats import STEM_LIMIT, Int32Array
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.site.action_rotation import RATIO_SAMPLE_COUNT, measure_one_step_ratio

# Of the default step size, which falls to 0 in each segment. The second factor runs only if the first gains nothing:
# small steps generalize worse, but a few held-out episodes often prefer them by chance.
STEP_SIZE_FACTORS = (4, 1)
MAX_SEGMENT_COUNT = 8
MAX_STALLED_SEGMENT_COUNT = 3
MAX_SEGMENT_STEPS = 500
TRANSITIONS_PER_STEP = 10  # Limits a segment to 6.4 epochs.
PUBLIC_STRIDE = 4  # Every fourth example is public. Without them, the model forgets scenes that the site's logs lack.
NOISE_SHARE = 0.25  # Of the features' deviation. Both frames of an example get the same noise, as from another scene.
# The running average generalizes better from small logs, but lags on large ones. So the latest weights must win
# by this share of the ratio, divided by the number of held-out episodes.
LATEST_WEIGHTS_MARGIN = 0.2
_MAX_PUBLIC_TRANSITION_COUNT = 32_000


class TunedWeights(NamedTuple):
    weights: Int32Array
    step_count: int  # 0 if no segment improved on the starting weights.


def fine_tune_weights(
    model: ModelConfig,
    start_weights: Int32Array,
    training: Transitions,
    held_out: Episodes,
    held_out_episode_count: int,
    public: Episodes,
    thread_count: int = 1,
    on_step: Callable[[], None] = lambda: None,
) -> TunedWeights:
    """Return the candidate with the lowest 1-step ratio on ``held_out``.

    The candidates are ``start_weights``, and after each segment the weights and their running average. If
    none beats predicting no change, ``held_out`` is unlike ``training`` and cannot rank them. The result is then the
    first run's last average, if that fits ``training`` better than ``start_weights``.
    """
    generator = create_generator(b"fine-tuning")
    step_count = min(MAX_SEGMENT_STEPS, max(1, len(training) // TRANSITIONS_PER_STEP))
    replayed = EpisodeSource(public).sample_transitions(min(public.transition_count, _MAX_PUBLIC_TRANSITION_COUNT), b"")
    columns = [
        np.concatenate([getattr(training, name), getattr(replayed, name)]) for name in ("current", "next", "actions")
    ]
    noise_scale = NOISE_SHARE * float(training.current.std(axis=0, dtype=np.float32).mean())

    def draw_examples() -> Transitions:
        order = sample_indices(len(training), step_count * BATCH_SIZE, generator)
        order[::PUBLIC_STRIDE] = len(training) + sample_indices(len(replayed), len(order) // PUBLIC_STRIDE, generator)
        noise = np.rint(noise_scale * generator.standard_normal((len(order), model.feature_width), np.float32))
        noise[::PUBLIC_STRIDE] = 0
        current, following = (
            (column[order] + noise).clip(-STEM_LIMIT, STEM_LIMIT).astype(np.int16) for column in columns[:2]
        )
        return Transitions(current, following, columns[2][order], order.astype(np.uint64))

    best, best_ratio = TunedWeights(start_weights, 0), measure_one_step_ratio(model, start_weights, held_out)
    latest_penalty, fallback = 1 + LATEST_WEIGHTS_MARGIN / held_out_episode_count, None
    for factor in STEP_SIZE_FACTORS:
        recipe = Recipe(step_count, factor * Recipe().step_size)
        weights, total, ratios = start_weights, np.zeros(len(start_weights), np.int64), list[float]()
        while len(ratios) < MAX_SEGMENT_COUNT and not _has_stalled(ratios):
            weights = train(model, recipe, weights, draw_examples(), lambda _: on_step(), thread_count)
            total += weights
            average = (total // (len(ratios) + 1)).astype(np.int32)
            ratio, candidate = min(
                (measure_one_step_ratio(model, average, held_out), average),
                (latest_penalty * measure_one_step_ratio(model, weights, held_out), weights),
                key=lambda pair: pair[0],
            )
            ratios.append(ratio)
            if ratio < best_ratio:
                best, best_ratio = TunedWeights(candidate, len(ratios) * step_count), ratio
        fallback = fallback or TunedWeights(average, len(ratios) * step_count)
        if best.step_count:
            break
    if best_ratio >= 1 and fallback is not None:
        start_ratio, fallback_ratio = (
            measure_one_step_ratio(model, item, _select_first(training)) for item in (start_weights, fallback.weights)
        )
        return fallback if fallback_ratio < start_ratio else best
    return best


def _select_first(transitions: Transitions) -> Transitions:
    return Transitions(*(column[:RATIO_SAMPLE_COUNT] for column in vars(transitions).values()))


def _has_stalled(ratios: list[float]) -> bool:
    return bool(ratios) and len(ratios) - 1 - int(np.argmin(ratios)) >= MAX_STALLED_SEGMENT_COUNT
