"""Validation of a round's combined result, which decides whether the round publishes it."""

import math
from collections.abc import Callable

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.centering import center_episodes
from coframe.aggregation.interfaces import AppliedRevision, FinishedRevision, References
from coframe.aggregation.networks import borrow_network
from coframe.aggregation.validation import (
    HORIZON,
    Scores,
    compute_increase_bounds,
    draw_validation_sample,
    measure_network,
    measure_weights,
)
from coframe.alignment.procrustes import ROTATION_BITS, compute_mean_cosine, solve_procrustes
from coframe.model.data import Episodes
from coframe.model.formats import ACTIVATION_BITS
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import FrameChange, GateConfig, GateHistory, RoundMetrics
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Refusal, RoundRecord

MAX_RATE_HALVING_COUNT = 3
STALE_BEST_REVISION_COUNT = 16
STALE_EPISODES_ADVICE = (
    "The validation episodes no longer resemble the sites' logs: most sites prefer revisions that are worse on them. "
    "Replace them with `coframe pool configure --validation-logs PATH`."
)
OBJECTION_ADVICE = (
    "Most sites find the model worse than an earlier revision, so no result becomes the best one, and a further loss "
    "is reverted. If the validation episodes do not show this, give the pool more recordings with `coframe pool "
    "configure --validation-logs PATH`. A small site without held-out episodes judges by the public ones; it needs "
    "more recordings, or `held_out` under [logs]."
)
INCONCLUSIVE_CHECK_ADVICE = (
    "The check of the result was inconclusive: its error is too wide to exclude a regression beyond "
    "gates.regression_limit. Give it more recordings with `coframe pool configure --validation-logs PATH`."
)


def _measure_frame_change(embeddings: NDArray[np.int16], reference: NDArray[np.int16]) -> FrameChange:
    rotation, residual = solve_procrustes(embeddings, reference)
    matrix = (rotation + (1 << ROTATION_BITS - 15) >> ROTATION_BITS - 14).astype("<i2")
    return FrameChange(compute_mean_cosine(rotation), residual, matrix.tobytes())


class ResultCheck:
    """The check of one round's result. Thread-safe. It does not retain the weights in ``references``."""

    def __init__(
        self, config: PoolConfig, assets: PoolAssets, record: RoundRecord, seed: bytes, references: References
    ) -> None:
        self._model, self._limits, self._assets, self._record = config.model, config.gates, assets, record
        self._base_embeddings, self._is_withheld = references.base_embeddings, config.withheld is not UNSET
        # The result is validated once a round, so it can afford a larger sample, which no delta was selected on.
        factor = config.gates.result_sample_factor or 2
        counts = factor * config.gates.validation_count, factor * config.gates.rollout_count
        # Withheld episodes can show another scene than the public ones, so they are centered as a site's are.
        episodes = center_episodes(assets, references.episodes) if self._is_withheld else references.episodes
        self._sample = draw_validation_sample(episodes, seed + b"result", *counts)
        self._independent_count = self._count_independent_windows(references.episodes)
        self._base = self._best = measure_weights(self._model, self._sample, references.base_weights)
        if record.best_weights.digest != record.base_weights.digest:
            self._best = measure_weights(self._model, self._sample, references.best_weights)
        self._base_regression, _ = self._compute_increase_bounds(self._best, self._base)
        self._episodes_digest = config.validation_digest

    def validate_revision(
        self, applied: AppliedRevision, total_weight: int, thread_count: int, is_base_approved: bool | UnsetType = UNSET
    ) -> FinishedRevision:
        """Measure the new weights, and decide whether the round publishes them."""
        weights, update_norm = applied
        with borrow_network(self._model, thread_count) as network:
            network.load(weights)
            embeddings = network.encode(self._assets.probes)
            scores = measure_network(network, self._sample, measures_shuffled=self._model.has_decoder)
        is_overruled = is_base_approved is True and self._are_episodes_stale()
        reference, limit = self._base if is_overruled else self._best, self._limits.regression_limit
        regression, max_regression = self._compute_increase_bounds(reference, scores)
        genesis_embeddings = self._assets.genesis_embeddings  # A grown model can have further probes.
        squared_latents = int(np.square(embeddings, dtype=np.int64).sum())
        metrics = RoundMetrics(
            ratios=scores.ratios,
            base_ratios=self._base.ratios,
            best_ratios=reference.ratios,
            total_weight=total_weight,
            update_norm=update_norm,
            latent_rms=math.isqrt((squared_latents << 2 * (16 - ACTIVATION_BITS)) // embeddings.size),
            to_base=_measure_frame_change(embeddings, self._base_embeddings),
            to_genesis=_measure_frame_change(embeddings[: len(genesis_embeddings)], genesis_embeddings),
            regression=regression,
            is_withheld=self._is_withheld or UNSET,
            base_regression=self._base_regression,
            is_inconclusive=regression <= limit < max_regression or UNSET,
            is_base_approved=is_base_approved,
            stale_episodes=self._episodes_digest if is_overruled else UNSET,
        )
        if regression <= limit:
            return FinishedRevision(weights, metrics, None, is_overruled or metrics.improves_on_best)
        # Every site reads the message, so it gives no figure of the withheld episodes.
        number = self._record.base_revision if is_overruled else self._record.best_revision
        message = f"the result is worse than revision {number} by more than gates.regression_limit"
        return FinishedRevision(weights, metrics, Refusal(Reason.REGRESSION, message), False)

    def _are_episodes_stale(self) -> bool:
        """Return whether the episodes reject the base, or have rejected an earlier one that the sites approved."""
        was_stale = self._record.get_history().stale_episodes == self._episodes_digest
        return was_stale or self._base_regression > self._limits.regression_limit // 4

    def halve_harmful_update(
        self,
        update: Bytes,
        finished: FinishedRevision,
        halve_update: Callable[[Bytes, int], Bytes],
        finish_update: Callable[[Bytes], FinishedRevision],
    ) -> tuple[Bytes, FinishedRevision]:
        """Return the round's final update and result: the arguments, unless a fraction of a harmful update does better.

        Every accepted delta is harmless at a small share, so a coalition that is harmful at its full share cannot stall
        the pool. ``finish_update`` applies and validates a candidate.
        """
        limits, halved = self._limits, update
        for halving_count in range(1, limits.max_halving_count + 1):
            total = finished.metrics.ratios.total
            is_harmless = total - self._base.ratios.total <= limits.regression_limit // 2
            if finished.skip is None and (is_harmless or finished.metrics.stale_episodes):
                break
            halved = halve_update(halved, len(finished.weights))
            candidate = finish_update(halved)
            if (candidate.skip is not None, candidate.metrics.ratios.total) < (finished.skip is not None, total):
                update = halved
                finished = candidate._replace(metrics=replace(candidate.metrics, halving_count=halving_count))
        return update, finished

    def _count_independent_windows(self, episodes: Episodes) -> int | None:
        """Return how many rows of the sample count for the standard error. None stands for all.

        A model step spans ``frame_stride`` frames, so that many consecutive windows are nearly equal. The wide
        standard error prevents reverts for the noise of one recording, but hides slow overfitting. So it applies only
        for STALE_BEST_REVISION_COUNT revisions after a new best one; see journal/version4-combining.md.
        """
        if self._record.get_base_age() - self._record.get_best_age() >= STALE_BEST_REVISION_COUNT:
            return None
        window_count: int = episodes.episode_count * (episodes.action_features.shape[1] - HORIZON + 1)
        return max(1, window_count // self._assets.stem.frame_stride)

    def _compute_increase_bounds(self, reference: Scores, scores: Scores) -> tuple[int, int]:
        """Bound the larger increase of the two ratios. Latent errors of two models cannot be paired.

        The standard error excuses at most ``regression_limit``, or a short recording would excuse any increase.
        """
        after, before = scores.ratios, reference.ratios
        increase = max(after.one_step - before.one_step, after.five_step - before.five_step)
        if not self._model.has_decoder:
            return increase, increase
        lower_bounds, upper_bounds = compute_increase_bounds(reference, scores, self._independent_count)
        return max(*lower_bounds, increase - self._limits.regression_limit), max(upper_bounds)


def choose_remedy(limits: GateConfig, history: GateHistory, metrics: RoundMetrics) -> GateHistory:
    """Go back to the best revision, at half the rate, before the head is so much worse that rounds are skipped.

    Sites vote on a revision only in the round that starts from it, so a pool whose sites vote waits for that round.
    """
    regression, limit = metrics.regression or 0, limits.regression_limit
    more_halvings = min(history.rate_halving_count + 1, MAX_RATE_HALVING_COUNT)
    fewer_halvings = max(0, history.rate_halving_count - 1)
    history = replace(history, reverts_to_best=False, revert_count=UNSET)
    if metrics.objection == "worse_than_best":
        return replace(history, reverts_to_best=True, rate_halving_count=more_halvings)
    if metrics.stale_episodes:
        halving_count = more_halvings if regression > limit else fewer_halvings
        return replace(history, rate_halving_count=halving_count, stale_episodes=metrics.stale_episodes)
    if regression <= limit // 2:
        return (
            replace(history, rate_halving_count=fewer_halvings)
            if metrics.improves_on_best and not metrics.objection
            else history
        )
    if metrics.is_base_approved is not UNSET and regression <= limit and (metrics.base_regression or 0) <= limit // 2:
        return history
    return replace(history, reverts_to_best=True, rate_halving_count=more_halvings)
