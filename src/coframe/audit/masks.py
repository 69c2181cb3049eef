"""The masks that hide the committed columns.

A column x is committed as x - m modulo 2**32. The mask m is the sum of SHARE_COUNT pseudorandom shares s[k], one for
each seed of a tree. A verifier that has every seed but the hidden one, h, computes the column's *tag*

    h * (x - m) + sum((h - k) * s[k])  =  h * x + v,        v = -sum(k * s[k]).

The hidden share makes x - m uniformly random. The prover knows the *offset* v but not h, so it can announce the
coefficients of any sum or product of tags as a polynomial in h, and a false leading coefficient fits only one h.

Expanding 16 shares for every column of the trace would cost more than training. So the steps reuse a fixed set of
trees, and a check plan never opens one tree for two units or steps.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache, partial
from typing import NamedTuple, TypeVar

import numpy as np

from coframe.audit import _native
from coframe.audit.hashing import DIGEST_WORDS, Words
from coframe.audit.layout import TensorLayout, build_trace_layout
from coframe.audit.seed_trees import SeedTrees, ShareKey, derive_tree_roots
from coframe.audit.tasks import TaskRunner
from coframe.model.formats import Int64Array
from coframe.protocol.audit_policy import CheckCounts
from coframe.protocol.model_config import ModelConfig

LANE_COUNT = 16
_MIN_TREE_COUNT = 1024  # The gradient checks and the step draws then take a small share of a group's trees.
_EXPANSION_BATCH_SIZE = 512  # Keeps the temporary arrays in the cache.

_Index = TypeVar("_Index", int, Int64Array)


class TreeRange(NamedTuple):
    """The seed trees of one group. One tree masks the same unit of all of the group's tensors."""

    start: int
    size: int
    stride: int

    def locate_trees(self, steps: _Index, units: _Index) -> _Index:
        return self.start + (steps * self.stride + units) % self.size


@lru_cache(maxsize=64)
def assign_tree_ranges(model: ModelConfig, step_count: int, policy: CheckCounts) -> dict[str, TreeRange]:
    layout, ranges, start = build_trace_layout(model, policy.version), {}, 0
    draw_count = policy.step_draw_count + policy.outlier_draw_count
    for name, group in layout.groups.items():
        readers = [item for item in layout.matmuls.values() if any(part.group == name for part, _ in item.operands)]
        needed_count = draw_count * sum(
            policy.count_input_checks(matmul.operand_width, matmul.width) for matmul in readers
        )
        count = max(_MIN_TREE_COUNT, group.width, needed_count * 5 // 4 // LANE_COUNT * LANE_COUNT)
        count, stride = min(count, step_count * group.width), group.width
        # With this stride, one unit passes through count / LANE_COUNT trees before it meets one again.
        while count < step_count * group.width and math.gcd(stride, count) > LANE_COUNT:
            stride += LANE_COUNT
        ranges[name] = TreeRange(start, count, stride)
        start += count
    return ranges


def _sum_shares_by_lane(key: ShareKey, seeds: Words, labels: Words | int, word_count: int) -> Words:
    sums = np.empty((2, -(-len(seeds) // LANE_COUNT), word_count, LANE_COUNT), np.uint32)
    _native.sum_shares(key, seeds, np.full(len(seeds), labels, np.uint32), sums[0], sums[1])
    return sums


def sum_shares(key: ShareKey, seeds: Words, labels: Words | int, word_count: int) -> tuple[Words, Words]:
    """Return the masks and the offsets [tree, word] of `seeds` [tree, share, word].

    `hidden share * mask + offset` does not depend on the hidden seed.
    """
    sums = _sum_shares_by_lane(key, seeds, labels, word_count).transpose(0, 1, 3, 2).reshape(2, -1, word_count)
    return sums[0, : len(seeds)], -sums[1, : len(seeds)]


@dataclass(frozen=True)
class MaskTables:
    """Every mask of some tensors, in the layout of `commit_tensor` in `native/kernels.h`."""

    ranges: dict[str, TreeRange]
    tables: dict[str, Words]  # [tree // LANE_COUNT, word of the tree's digest or of its mask, tree % LANE_COUNT]


def expand_masks(
    ranges: dict[str, TreeRange], tensors: Sequence[TensorLayout], secret: bytes, key: ShareKey, runner: TaskRunner
) -> MaskTables:
    tables: dict[str, Words] = {}
    for tensor in tensors:
        shape = (ranges[tensor.group].size // LANE_COUNT, DIGEST_WORDS + tensor.column_length, LANE_COUNT)
        tables[tensor.name] = np.empty(shape, np.uint32)

    def expand_batch(group: str, start: int) -> None:
        end = min(start + _EXPANSION_BATCH_SIZE, ranges[group].size)
        trees = SeedTrees.from_roots(
            key.context, derive_tree_roots(secret, ranges[group].start + np.arange(start, end))
        )
        for tensor in tensors:
            if tensor.group == group:
                rows = tables[tensor.name][start // LANE_COUNT : end // LANE_COUNT]
                rows[:, :DIGEST_WORDS] = trees.digests.reshape(-1, LANE_COUNT, DIGEST_WORDS).transpose(0, 2, 1)
                masks, _ = _sum_shares_by_lane(key, trees.seeds, tensor.leaf_offset, tensor.column_length)
                rows[:, DIGEST_WORDS:] = masks

    groups = {tensor.group for tensor in tensors}
    batches = [(group, start) for group in groups for start in range(0, ranges[group].size, _EXPANSION_BATCH_SIZE)]
    runner.run_tasks([partial(expand_batch, *batch) for batch in batches])
    return MaskTables(ranges, tables)
