"""The payload, the gates, the update and the review of each format version."""

import dataclasses
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.aggregation import payload, review
from coframe.aggregation.assets import PROBE_COUNT, PoolAssets
from coframe.aggregation.block_update import BlockCodec
from coframe.aggregation.gates import Gates
from coframe.aggregation.huffman_update import HuffmanCodec
from coframe.aggregation.outer_step import compute_outer_step
from coframe.aggregation.result_check import ResultCheck
from coframe.aggregation.update import OuterStep, UpdateCodec
from coframe.aggregation.version3 import config as version3_config
from coframe.aggregation.version3 import momentum
from coframe.aggregation.version3 import review as version3_review
from coframe.aggregation.version3.coalitions import penalize_coalition
from coframe.aggregation.version3.gates import Version3Gates
from coframe.aggregation.version3.result_check import Version3ResultCheck
from coframe.aggregation.version4 import result_check as version4_result_check
from coframe.aggregation.version4.weight_cap import compute_weight_cap
from coframe.alignment import Rotation
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import Bytes
from coframe.protocol.gate_config import FULL_WEIGHT, GateConfig, GateHistory, RoundMetrics, RoundReview
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.protocol.pool_config import PoolConfig, has_same_config_layout
from coframe.protocol.rounds import Revision, RoundRecord, Verdict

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
    gates_type: type[Gates]
    # From the accepted weights and the quorum.
    compute_weight_cap: Callable[[Sequence[int], int], int] = lambda _weights, _quorum: FULL_WEIGHT
    compute_outer_step: Callable[[GateConfig, RoundRecord, int], OuterStep]
    has_momentum: bool  # Whether a round adds a part of the previous published update.
    update_codec: UpdateCodec
    result_check_type: type[ResultCheck]
    review_deltas: Callable[[GateConfig, GateHistory, Verdicts], RoundReview | UnsetType]
    penalize_coalition: Callable[[GateConfig, RoundReview, RoundMetrics | None], RoundReview]
    choose_remedy: Callable[[GateConfig, GateHistory, RoundMetrics], GateHistory]

    def get_payload_size(self, model: ModelConfig, recipe: Recipe) -> int:
        return payload.get_payload_size(model, recipe, self.get_probe_count(model))

    def check_payload_size(self, model: ModelConfig, recipe: Recipe, size: int) -> None:
        payload.check_payload_size(model, recipe, size, self.get_probe_count(model))

    def parse_payload(self, model: ModelConfig, buffer: Bytes, recipe: Recipe) -> payload.Payload:
        return payload.parse_payload(model, buffer, recipe, self.get_probe_count(model))

    def apply_update(self, base_weights: Weights, update: Bytes) -> Weights:
        return self.update_codec.apply_update(base_weights, update)

    def select_previous_update(self, published: Revision | None, record: RoundRecord) -> BlobRef | UnsetType:
        """Return ``record.previous_update`` for a round that no administrator's revert starts.

        ``published`` is the revision of the previous round, or None if that round was skipped or lost.
        """
        if published is None or not has_same_config_layout(published.version, record.version):
            return UNSET
        return (published.number == record.base_revision and self.has_momentum and published.update) or UNSET

    def review_result(
        self, limits: GateConfig, deltas_review: RoundReview | UnsetType, metrics: RoundMetrics | None
    ) -> RoundReview | UnsetType:
        """Complete the result of ``review_deltas``, which can therefore run while the round is combined."""
        if deltas_review is UNSET:
            return UNSET
        review = self.penalize_coalition(limits, deltas_review, metrics)
        return replace(review, history=self.choose_remedy(limits, review.history, metrics)) if metrics else review

    def review_round(
        self, limits: GateConfig, record: RoundRecord, verdicts: Verdicts, metrics: RoundMetrics | None
    ) -> RoundReview | UnsetType:
        """Return the review for the report."""
        return self.review_result(limits, self.review_deltas(limits, record.get_history(), verdicts), metrics)


VERSION_2_COMBINING = CombiningRules(
    get_probe_count=lambda _: PROBE_COUNT,
    choose_rounding_quarters=lambda *_: UNSET,
    convert_gates=lambda _, gates: gates,
    withholds_episodes=False,
    gates_type=Gates,
    compute_outer_step=compute_outer_step,
    has_momentum=False,
    update_codec=BlockCodec(),
    result_check_type=ResultCheck,
    review_deltas=review.review_deltas,
    penalize_coalition=lambda _limits, deltas_review, _metrics: deltas_review,
    choose_remedy=review.choose_remedy,
)
VERSION_3_COMBINING = CombiningRules(
    get_probe_count=version3_config.get_probe_count,
    choose_rounding_quarters=version3_config.choose_rounding_quarters,
    convert_gates=version3_config.convert_gates,
    withholds_episodes=True,
    gates_type=Version3Gates,
    compute_outer_step=momentum.compute_outer_step,
    has_momentum=True,
    update_codec=HuffmanCodec(),
    result_check_type=Version3ResultCheck,
    review_deltas=version3_review.review_deltas,
    penalize_coalition=penalize_coalition,
    choose_remedy=version3_review.choose_remedy,
)
VERSION_4_COMBINING = dataclasses.replace(
    VERSION_3_COMBINING,
    compute_weight_cap=compute_weight_cap,
    result_check_type=version4_result_check.Version4ResultCheck,
    choose_remedy=version4_result_check.choose_remedy,
)
