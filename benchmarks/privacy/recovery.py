"""Runs the decoders on a site's delta or on a revision, and scores them against the site's frames."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from benchmarks.privacy.decoders import GradientObserver, WeightDecoder, fit_ridge
from benchmarks.privacy.histories import HistoryDecoder
from benchmarks.privacy.scenarios import Frames, Site
from coframe.model.data import EpisodeSource
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import Trainer, train
from coframe.protocol.audit_policy import AuditPolicy
from coframe.protocol.model_config import ModelConfig, Recipe

CORRELATION_LIMIT = 0.9


class Score(NamedTuple):
    candidate_count: int
    training_match_count: int  # Candidates above CORRELATION_LIMIT with some training frame.
    unused_match_count: int
    highest_training_correlation: float
    highest_unused_correlation: float
    excess_correlation: float  # The candidates' mean best correlation with training frames, less that with unused ones.


def merge_scores(scores: Sequence[Score]) -> Score:
    """Return one trial for dependent `scores` with equally many candidates."""
    columns = np.array(scores).T
    return Score(*map(int, columns[:3].sum(axis=1)), *columns[3:5].max(axis=1), columns[5].mean())


def print_scores(trials: Sequence[dict[str, Score]]) -> None:
    for name in trials[0]:
        scores = np.array([trial[name] for trial in trials])
        candidate_count, training_count, unused_count = scores[:, :3].sum(axis=0)
        standard_error = np.sqrt(len(scores) * np.var(scores[:, 1] - scores[:, 2], ddof=1))
        print(
            f"  {name:<30}{candidate_count:8.0f} candidates; matches {training_count:6.0f} training, "
            f"{unused_count:6.0f} unused (standard error of the difference {standard_error:.0f}); "
            f"highest {scores[:, 3].max():.3f} training, {scores[:, 4].max():.3f} unused; "
            f"excess correlation {scores[:, 5].mean():.5f} ± {scores[:, 5].std(ddof=1) / len(scores) ** 0.5:.5f}",
            flush=True,
        )


def _normalize_rows(rows: np.ndarray, removed_direction: np.ndarray) -> np.ndarray:
    rows = rows - np.outer(rows @ removed_direction, removed_direction / (removed_direction @ removed_direction))
    return rows / (np.linalg.norm(rows, axis=1, keepdims=True) + 1e-20)


class FrameMatcher:
    """Correlates a candidate's pixels with a site's frames, centered on the site's mean frame.

    Removing the direction of that mean grants the attacker the best scale and sign for each candidate.
    """

    def __init__(self, pixel_map: np.ndarray, site: Site) -> None:
        halves = site.training_frames, site.unused_frames
        mean_features, mean_pixels = (np.vstack(arrays).mean(axis=0) for arrays in zip(*halves, strict=True))
        self._pixel_map, self._mean_direction = pixel_map, mean_features @ pixel_map
        self._basis = np.linalg.qr(pixel_map.T).Q  # It spans every estimate, so it preserves the correlations.
        self._halves = [
            _normalize_rows(half.pixels - mean_pixels, self._mean_direction) @ self._basis for half in halves
        ]

    def score_candidates(self, candidates: np.ndarray, is_swapped: bool = False) -> Score:
        """With `is_swapped`, the site's unused frames were the training frames."""
        estimates = _normalize_rows(candidates @ self._pixel_map, self._mean_direction) @ self._basis
        blocks = np.array_split(estimates, len(estimates) // 256 + 1)
        best = [
            np.concatenate([np.abs(block @ frames.T).max(axis=1) for block in blocks])
            for frames in self._halves[:: -1 if is_swapped else 1]
        ]
        excess = float(np.mean(best[0] - best[1]))
        match_counts = (int((values > CORRELATION_LIMIT).sum()) for values in best)
        return Score(len(candidates), *match_counts, *(float(values.max()) for values in best), excess)


def fit_pixel_map(public: Frames) -> np.ndarray:
    """Return [feature, pixel]: the linear estimate of a frame from its features."""
    return fit_ridge(*(array - array.mean(axis=0) for array in public), 0.01)


class Attacker:
    def __init__(self, model: ModelConfig, base_weights: np.ndarray, public: Frames) -> None:
        self.model, self.base_weights, self.pixel_map = model, base_weights, fit_pixel_map(public)
        self._decoder = WeightDecoder(model, base_weights, public.features)

    def decode_weights(self, delta: np.ndarray, decodes_units: bool = True) -> dict[str, np.ndarray]:
        candidates = {"single units": self._decoder.decode_units(delta)} if decodes_units else {}
        if self.model.has_decoder:
            candidates["autoencoder search"] = self._decoder.search_memorized_frames(delta)
        return candidates

    def attack_weights(self, label: str, delta: np.ndarray, site: Site) -> dict[str, Score]:
        matcher = FrameMatcher(self.pixel_map, site)
        return {f"{label}: {name}": matcher.score_candidates(rows) for name, rows in self.decode_weights(delta).items()}

    def attack_site(self, recipe: Recipe, policy: AuditPolicy, site: Site, seed: bytes) -> tuple[dict[str, Score], int]:
        """Train one delta. Return each decoder's score, and the number of exact features in the gradients."""
        observer = GradientObserver()
        history_decoder = HistoryDecoder(self.model, recipe, policy, site.similar_episodes, seed)

        def observe_step(trainer: Trainer) -> None:
            observer(trainer)
            history_decoder(trainer)

        transitions = EpisodeSource(site.episodes).sample_transitions(recipe.local_steps * BATCH_SIZE, seed)
        delta = train(self.model, recipe, self.base_weights, transitions, observe_step) - self.base_weights
        candidates = {
            "audit: strips after one move": self._decoder.decode_units(observer.first_step_weights - self.base_weights),
            "audit: histories": np.array(history_decoder.candidates),
            "audit: exact batch means": np.array(observer.batch_means),
            "control: a gradient column": np.array(observer.columns),
        }
        candidates = {f"delta: {name}": rows for name, rows in self.decode_weights(delta).items()} | candidates
        matcher = FrameMatcher(self.pixel_map, site)
        return {name: matcher.score_candidates(rows) for name, rows in candidates.items()}, observer.exact_count
