"""A moving average of each site's offset, in float32, in place of the reference deltas of the steady shares.

It hides the floor plans too, but each round reads and writes a vector for every site; see journal/steady-shares.md.

python -m experiments.control_variates --seed 1
"""

from collections.abc import Sequence
from unittest.mock import patch

import numpy as np

from benchmarks.privacy import revisions
from coframe.aggregation.context import RoundContext
from coframe.aggregation.partial_sum import BLOCK_LENGTH, CHECKSUM_MODULUS, PartialSum, add_packed_sums, split_export
from coframe.protocol.gate_config import FULL_WEIGHT
from coframe.protocol.rounds import Verdict

OFFSET_RATE, WEIGHT_RATE = 1 / 2, 1 / 64


class ControlVariateFederation(revisions.RecordingFederation):
    _offsets: np.ndarray | None = None

    def assign_partial_sums(self, context: RoundContext, site_count: int) -> list[PartialSum]:
        if self._offsets is None:
            self._offsets = np.zeros((site_count, len(context.base_weights)), np.float32)
            self._slow_weights, self._total_weights = np.zeros((2, site_count), np.float32)
        return [context.create_partial_sum() for _ in range(site_count)]

    def combine_sums(
        self, context: RoundContext, partial_sums: Sequence[PartialSum], verdicts: Sequence[Verdict]
    ) -> tuple[memoryview, int]:
        (stripe,) = context.split_stripes(1)
        indices = [index for index, verdict in enumerate(verdicts) if not verdict.refusal]
        weights = np.float32([verdicts[index].measurements.weight for index in indices])
        exports = (split_export(stripe, partial_sums[index].export_stripe(stripe), [stripe]) for index in indices)
        deltas = np.float32([add_packed_sums(stripe, export)[: stripe.end] for export in exports]) / weights[:, None]
        residuals = deltas - self._offsets[indices]
        common = weights @ residuals / weights.sum()
        mean = common + self._slow_weights @ self._offsets / max(self._slow_weights.sum(), 1)

        self._total_weights[indices] += weights
        rates = np.maximum(OFFSET_RATE * weights / FULL_WEIGHT, weights / self._total_weights[indices])
        self._offsets[indices] += rates[:, None] * (residuals - common)
        weight_rate = max(WEIGHT_RATE, 1 / context.record.round_number)
        self._slow_weights *= 1 - weight_rate
        self._slow_weights[indices] += weight_rate * weights

        sums = np.pad(np.int32(np.rint(mean * weights.sum())), (0, -len(mean) % BLOCK_LENGTH))
        previous = self._blobs[context.record.previous_update] if context.record.previous_update else b""
        step = context.compute_outer_step(int(weights.sum()))
        update = context.rules.update_codec.encode_part(sums, context.base_weights, step, previous)
        checksum = sum(verdicts[index].measurements.checksum for index in indices) % CHECKSUM_MODULUS
        return memoryview(bytes(update)), checksum


if __name__ == "__main__":
    with patch.object(revisions, "RecordingFederation", ControlVariateFederation):
        revisions.main(no_steady_shares=True)
