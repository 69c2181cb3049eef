"""The payload, the gates, the update and the review of each format version."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace

import numpy as np
from msgspec import UnsetType
from numpy.typing import NDArray

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.gates import Gates
from coframe.aggregation.outer_step import compute_outer_step
from coframe.aggregation.payload import Payload, build_payload, check_payload_size, get_payload_size, parse_payload
from coframe.aggregation.result_check import ResultCheck
from coframe.aggregation.review import review_round
from coframe.aggregation.update import OuterStep, apply_update
from coframe.alignment import Rotation
from coframe.protocol.encoding import Bytes
from coframe.protocol.gate_config import GateConfig, RoundMetrics, RoundReview
from coframe.protocol.model_config import ModelConfig, Recipe
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import RoundRecord, Verdict

Weights = NDArray[np.int32]


@dataclass(frozen=True, kw_only=True)
class CombiningRules:
    """The combining part of a ``RoundFormat``."""

    get_payload_size: Callable[[ModelConfig, Recipe], int]
    check_payload_size: Callable[[ModelConfig, Recipe, int], None]
    build_payload: Callable[[PoolConfig, PoolAssets, Rotation, Weights, Weights], memoryview]
    parse_payload: Callable[[ModelConfig, Bytes, Recipe], Payload]
    gates_type: type[Gates]
    compute_outer_step: Callable[[GateConfig, RoundRecord, int], OuterStep]
    apply_update: Callable[[Weights, Bytes], Weights]
    result_check_type: type[ResultCheck]
    review_round: Callable[
        [GateConfig, RoundRecord, Mapping[str, Verdict], RoundMetrics | None], RoundReview | UnsetType
    ]


VERSION_2_COMBINING = CombiningRules(
    get_payload_size=get_payload_size,
    check_payload_size=check_payload_size,
    build_payload=build_payload,
    parse_payload=parse_payload,
    gates_type=Gates,
    compute_outer_step=compute_outer_step,
    apply_update=apply_update,
    result_check_type=ResultCheck,
    review_round=review_round,
)
VERSION_3_COMBINING = replace(VERSION_2_COMBINING)
