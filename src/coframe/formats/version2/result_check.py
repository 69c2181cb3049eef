"""The check of a round's result in format versions 1 and 2."""

import math
from collections.abc import Callable

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.interfaces import AppliedRevision, FinishedRevision, References
from coframe.aggregation.networks import borrow_network
from coframe.aggregation.validation import (
    Scores,
    compute_significant_increases,
    draw_validation_sample,
    measure_network,
    measure_weights,
)
from coframe.alignment.procrustes import ROTATION_BITS, compute_mean_cosine, solve_procrustes
from coframe.formats.version2.gates import describe_excess
from coframe.model.data import Episodes
from coframe.model.formats import ACTIVATION_BITS
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import Reason
from coframe.protocol.gate_config import FrameChange, RoundMetrics
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Refusal, RoundRecord


def _measure_frame_change(embeddings: NDArray[np.int16], reference: NDArray[np.int16]) -> FrameChange:
    rotation, residual = solve_procrustes(embeddings, reference)
    matrix = (rotation + (1 << ROTATION_BITS - 15) >> ROTATION_BITS - 14).astype("<i2")
    return FrameChange(compute_mean_cosine(rotation), residual, matrix.tobytes())


class ResultCheck:
    """The check of one round's result. Thread-safe. It does not retain the weights in ``references``."""

    records_regression = True

    def __init__(
        self, config: PoolConfig, assets: PoolAssets, record: RoundRecord, seed: bytes, references: References
    ) -> None:
        self._model, self._limits, self._assets, self._record = config.model, config.gates, assets, record
        self._base_embeddings = references.base_embeddings
        # The result is validated once a round, so it can afford a larger sample, which no delta was selected on.
        factor = config.gates.result_sample_factor or 2
        counts = factor * config.gates.validation_count, factor * config.gates.rollout_count
        self._sample = draw_validation_sample(references.episodes, seed + b"result", *counts)
        self._independent_count = self._count_independent_windows(references.episodes)
        self._best = measure_weights(self._model, self._sample, references.base_weights)
        self._base_ratios = self._best.ratios
        if record.best_weights.digest != record.base_weights.digest:
            self._best = measure_weights(self._model, self._sample, references.best_weights)

    def validate_revision(
        self, applied: AppliedRevision, total_weight: int, thread_count: int, is_base_approved: bool | UnsetType = UNSET
    ) -> FinishedRevision:
        """Measure the new weights, and decide whether the round publishes them."""
        weights, update_norm = applied
        with borrow_network(self._model, thread_count) as network:
            network.load(weights)
            embeddings = network.encode(self._assets.probes)
            scores = measure_network(network, self._sample, measures_shuffled=self._model.has_decoder)
        ratios, increases = scores.ratios, self._compute_increases(scores)
        squared_latents = int(np.square(embeddings, dtype=np.int64).sum())
        metrics = RoundMetrics(
            ratios=ratios,
            base_ratios=self._base_ratios,
            best_ratios=self._best.ratios,
            total_weight=total_weight,
            update_norm=update_norm,
            latent_rms=math.isqrt((squared_latents << 2 * (16 - ACTIVATION_BITS)) // embeddings.size),
            to_base=_measure_frame_change(embeddings, self._base_embeddings),
            to_genesis=_measure_frame_change(embeddings, self._assets.genesis_embeddings),
            regression=max(increases) if self.records_regression else UNSET,
        )
        skip = self._check_regression(increases)
        return FinishedRevision(weights, metrics, skip, skip is None and metrics.improves_on_best)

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
            if finished.skip is None and total - self._base_ratios.total <= limits.regression_limit // 2:
                break
            halved = halve_update(halved, len(finished.weights))
            candidate = finish_update(halved)
            if (candidate.skip is not None, candidate.metrics.ratios.total) < (finished.skip is not None, total):
                update = halved
                finished = candidate._replace(metrics=replace(candidate.metrics, halving_count=halving_count))
        return update, finished

    def _count_independent_windows(self, episodes: Episodes) -> int | None:
        """None treats every row of the sample as independent."""
        return None

    def _compute_increases(self, scores: Scores) -> list[int]:
        """Return the increases over the best revision. Latent errors of two models cannot be paired."""
        if self._model.has_decoder:
            return compute_significant_increases(self._best, scores, self._independent_count)
        ratios, best = scores.ratios, self._best.ratios
        return [ratios.one_step - best.one_step, ratios.five_step - best.five_step]

    def _check_regression(self, increases: list[int]) -> Refusal | None:
        limit = self._limits.regression_limit
        for name, increase in zip(("1-step", "5-step"), increases, strict=True):
            if increase > limit:
                subject = f"the increase of the {name} validation ratio over revision {self._record.best_revision}"
                return Refusal(Reason.REGRESSION, describe_excess(subject, increase, limit))
        return None
