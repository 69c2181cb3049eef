"""A combining rule that lost: the coordinate-wise trimmed mean over groups of partial sums.

It needs one partial sum per group on every node, and stops no more harm than the weighted sum. See
journal/combining-rule.md. ``python -m benchmarks.learning attacks --match trimmed`` runs it.
"""

from collections import Counter
from collections.abc import Sequence

import numpy as np

from coframe.aggregation.context import RoundContext
from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.partial_sum import PartialSum, add_packed_sums, split_export
from coframe.protocol.encoding import derive_bytes
from coframe.protocol.gate_config import GateConfig
from coframe.protocol.rounds import Verdict
from coframe.simulation.federation import Federation

TRIMMED_PERCENT = 30  # At each end.


class TrimmedMeanFederation(Federation):
    """The round secret deals the sites into ``group_count`` groups, so a site cannot choose its group."""

    def __init__(self, definition: PoolDefinition, seed: int, gates: GateConfig, group_count: int) -> None:
        super().__init__(definition, seed, 1, gates)
        self._group_count = group_count

    def assign_partial_sums(self, context: RoundContext, site_count: int) -> list[PartialSum]:
        groups = [context.create_partial_sum() for _ in range(self._group_count)]
        keys = [derive_bytes("group", context.secret.encode(), b"%d" % index) for index in range(site_count)]
        return [groups[sorted(keys).index(key) % len(groups)] for key in keys]

    def combine_sums(
        self, context: RoundContext, partial_sums: Sequence[PartialSum], verdicts: Sequence[Verdict]
    ) -> tuple[memoryview, int]:
        weights, checksum = Counter[PartialSum](), 0
        for partial_sum, verdict in zip(partial_sums, verdicts, strict=True):
            if verdict.measurements and not verdict.refusal:
                weights[partial_sum] += verdict.measurements.weight
                checksum += verdict.measurements.checksum
        (stripe,) = context.split_stripes(1)
        total_weight, group_weights = weights.total(), np.array(list(weights.values()))
        exports = [split_export(stripe, group.export_stripe(stripe), [stripe]) for group in weights]
        sums = np.stack([add_packed_sums(stripe, export) for export in exports]).astype(np.int64)
        means = sums * total_weight // group_weights[:, None]
        # Trim by weight, not by count, so that a group of barely accepted deltas does not count as a full one.
        order = np.argsort(means, axis=0, kind="stable")
        trimmed_weight = total_weight * TRIMMED_PERCENT // 100
        bounds = np.cumsum(group_weights[order], axis=0).clip(trimmed_weight, total_weight - trimmed_weight)
        kept_weights = np.diff(bounds, axis=0, prepend=trimmed_weight)
        total = (np.take_along_axis(means, order, axis=0) * kept_weights).sum(axis=0) // kept_weights.sum(axis=0)
        step = context.compute_outer_step(total_weight)
        update = context.rules.update_codec.encode_part(total.astype(np.int32), context.base_weights, step)
        return memoryview(update), checksum
