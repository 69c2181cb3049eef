"""What ``RoundContext`` needs from the gates and the result check of a format version."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import NamedTuple, Protocol

import numpy as np
from msgspec import UNSET, UnsetType
from numpy.typing import NDArray

from coframe.aggregation.deltas import DeltaAligner
from coframe.aggregation.networks import DeltaLayers, Layers
from coframe.aggregation.payload import Payload
from coframe.aggregation.update import UpdateCodec
from coframe.model.data import Episodes
from coframe.protocol.encoding import Bytes
from coframe.protocol.gate_config import RoundMetrics, UpdateEffect
from coframe.protocol.rounds import Refusal, Verdict


class GatedDelta(NamedTuple):
    verdict: Verdict
    aligned_layers: DeltaLayers


class DeltaGates(DeltaAligner, ABC):
    """The gates for one set of base weights and one validation sample. Thread-safe."""

    @abstractmethod
    def get_scalar_references(self) -> tuple[object, ...]:
        """Return the measurements of the base weights that are not arrays, which no ``InputChecksum`` covers."""

    @abstractmethod
    def check_delta(
        self,
        payload: Payload,
        start_layers: Layers,
        delta_id: bytes = b"",
        participant: str = "",
        thread_count: int = 1,
    ) -> GatedDelta:
        """Run every gate. A refusal that has no measurements is raised as ``RefusalError``.

        Each ``delta_id`` gets independent random draws. ``participant`` selects the site's history.
        """

    def sketch_update(self, codec: UpdateCodec, update: Bytes) -> bytes | UnsetType:
        """Return the sketch of the previous ``update``, if the review compares the deltas with it."""
        return UNSET

    def measure_update_effect(self, weights: NDArray[np.int32], thread_count: int) -> UpdateEffect | UnsetType:
        """Return what the review needs to know of the round's new ``weights``."""
        return UNSET


class AppliedRevision(NamedTuple):
    weights: NDArray[np.int32]
    update_norm: int


class FinishedRevision(NamedTuple):
    weights: NDArray[np.int32]
    metrics: RoundMetrics
    skip: Refusal | None
    is_new_best: bool


class References(NamedTuple):
    """What a result is compared with."""

    base_weights: NDArray[np.int32]
    best_weights: NDArray[np.int32]
    base_embeddings: NDArray[np.int16]
    episodes: Episodes  # The withheld ones if the pool has any, and otherwise the public ones.


class RevisionCheck(Protocol):
    """The check of one round's result. Thread-safe. It does not retain the weights of its ``References``."""

    def validate_revision(
        self, applied: AppliedRevision, total_weight: int, thread_count: int, is_base_approved: bool | UnsetType = UNSET
    ) -> FinishedRevision:
        """Measure the new weights, and decide whether the round publishes them."""

    def halve_harmful_update(
        self,
        update: Bytes,
        finished: FinishedRevision,
        halve_update: Callable[[Bytes, int], Bytes],
        finish_update: Callable[[Bytes], FinishedRevision],
    ) -> tuple[Bytes, FinishedRevision]:
        """Return the round's final update and result. ``finish_update`` applies and validates a candidate."""
