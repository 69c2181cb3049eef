"""The type that selects the payload, the gates, the update and the review of a format version."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.aggregation import payload
from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.interfaces import DeltaGates, References, RevisionCheck
from coframe.aggregation.update import OuterStep, UpdateCodec
from coframe.alignment import Rotation
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes
from coframe.protocol.gate_config import (
    FULL_WEIGHT,
    GateConfig,
    GateHistory,
    RoundMetrics,
    RoundReview,
)
from coframe.protocol.members import Roster
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.protocol.pool_config import PoolConfig, has_same_config_layout
from coframe.protocol.rounds import Revision, RoundRecord, Verdict
from coframe.protocol.site_shares import SiteShares

Weights = NDArray[np.int32]
Verdicts = Mapping[str, Verdict]
"""Every saved delta's verdict, with its sketch, by site."""


@dataclass(frozen=True, kw_only=True)
class CombiningRules:
    """The combining part of a ``RoundFormat``."""

    get_probe_count: Callable[[ModelConfig], int]
    build_payload: Callable[[PoolConfig, PoolAssets, Rotation, Weights, Weights], memoryview] = payload.build_payload
    choose_rounding_quarters: Callable[[ModelConfig, int], int | UnsetType]  # For an expected number of sites.
    convert_gates: Callable[[ModelConfig, GateConfig], GateConfig]  # From a configuration of version 2.
    withholds_episodes: bool
    gates_type: Callable[[PoolConfig, PoolAssets, Weights, bytes, GateHistory], DeltaGates]
    # From the accepted weights and the quorum.
    compute_weight_cap: Callable[[Sequence[int], int], int] = lambda _weights, _quorum: FULL_WEIGHT
    compute_outer_step: Callable[[GateConfig, RoundRecord, int], OuterStep]
    has_momentum: bool  # Whether a round adds a part of the previous published update.
    update_codec: UpdateCodec
    result_check_type: Callable[[PoolConfig, PoolAssets, RoundRecord, bytes, References], RevisionCheck]
    review_deltas: Callable[[GateConfig, GateHistory, Verdicts], RoundReview | UnsetType]
    penalize_coalition: Callable[[GateConfig, RoundReview, Verdicts, RoundMetrics | None], RoundReview]
    choose_remedy: Callable[[GateConfig, GateHistory, RoundMetrics], GateHistory]
    has_steady_shares: bool = False
    centers_frames: bool = False  # Whether sites train on, and use the revisions with, centered frames.
    allows_growth: bool = False  # Whether a round can have a wider model than its base revision.
    keeps_best_after_growth: bool = False  # Whether the best revision is widened too, and not replaced by the base.
    ends_harmful_fills: bool = False  # Whether a regression or a short membership speeds up a departed site's fade.
    has_objections: bool = False  # Whether a vote can be an ``Objection``.
    checks_references: bool = False  # Whether a reference delta is bound to its site's key, and to the residual limit.

    def get_payload_size(self, model: ModelConfig, recipe: Recipe) -> int:
        return payload.get_payload_size(model, recipe, self.get_probe_count(model))

    def check_payload_size(self, model: ModelConfig, recipe: Recipe, size: int) -> None:
        payload.check_payload_size(model, recipe, size, self.get_probe_count(model))

    def parse_payload(
        self, model: ModelConfig, buffer: Bytes, recipe: Recipe, thread_count: int = 1
    ) -> payload.Payload:
        return payload.parse_payload(model, buffer, recipe, self.get_probe_count(model), thread_count)

    def apply_update(self, base_weights: Weights, update: Bytes) -> Weights:
        return self.update_codec.apply_update(base_weights, update)

    def select_previous_update(self, published: Revision | None, record: RoundRecord) -> BlobRef | UnsetType:
        """Return ``record.previous_update`` for a round that no administrator's revert starts.

        ``published`` is the revision of the previous round, or None if that round was skipped or lost.
        """
        if published is None or not has_same_config_layout(published.version, record.version):
            return UNSET
        if self.allows_growth and published.weights.size != record.base_weights.size:
            return UNSET
        return (published.number == record.base_revision and self.has_momentum and published.update) or UNSET

    def get_objection_margin(self, limits: GateConfig) -> int | None:
        """Return the increase of a site's Q16 ratio to which it objects. It is the one that starts a revert."""
        return limits.regression_limit // 2 if self.has_objections else None

    def select_roster_shares(self, shares: SiteShares | UnsetType, roster: Roster) -> SiteShares | UnsetType:
        """Return the shares with which a round opens. A site loses its share also if that round publishes nothing."""
        if shares is UNSET or not self.checks_references:
            return shares
        return shares.with_sites({site: share for site, share in shares.sites.items() if site in roster.public_keys})

    def review_result(
        self,
        limits: GateConfig,
        deltas_review: RoundReview | UnsetType,
        verdicts: Verdicts,
        metrics: RoundMetrics | None,
    ) -> RoundReview | UnsetType:
        """Complete the result of ``review_deltas``, which can therefore run while the round is combined."""
        if deltas_review is UNSET:
            return UNSET
        review = self.penalize_coalition(limits, deltas_review, verdicts, metrics)
        return replace(review, history=self.choose_remedy(limits, review.history, metrics)) if metrics else review

    def review_round(
        self, limits: GateConfig, record: RoundRecord, verdicts: Verdicts, metrics: RoundMetrics | None
    ) -> RoundReview | UnsetType:
        """Return the review for the report."""
        return self.review_result(limits, self.review_deltas(limits, record.get_history(), verdicts), verdicts, metrics)
