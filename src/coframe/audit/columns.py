"""Columns of several tensors as the rows of one array, and the terms of their dot products.

A row has MAX_ROW_COUNT cells, padded with zeros, and then the blinding words.
"""

from collections.abc import Iterator, Mapping

import numpy as np

from coframe.audit import _native
from coframe.audit.hashing import DIGEST_WORDS, BoolArray, Words, hash_rows, sort_distinct
from coframe.audit.layout import BLINDING_ROW_COUNT, LEAF_MASK, MAX_ROW_COUNT, TensorLayout, TraceLayout, get_steps
from coframe.audit.masks import TreeRange, sum_shares
from coframe.audit.seed_trees import Label, SeedTrees
from coframe.model.formats import Int64Array

COLUMN_WORDS = MAX_ROW_COUNT + BLINDING_ROW_COUNT


def _swap_halves(keys: Int64Array) -> Int64Array:
    return (keys & LEAF_MASK) << 32 | keys >> 32


class ColumnSet:
    """Distinct columns, sorted by leaf and then by step, and their distinct seed trees."""

    def __init__(self, layout: TraceLayout, ranges: Mapping[str, TreeRange], keys: Int64Array) -> None:
        self.layout, self._sort_keys = layout, sort_distinct(_swap_halves(keys))
        self.keys = _swap_halves(self._sort_keys)
        starts = self._sort_keys.searchsorted([tensor.leaf_offset << 32 for tensor in layout.tensors.values()]).tolist()
        self.slices = dict(zip(layout.tensors, map(slice, starts, [*starts[1:], len(self.keys)]), strict=True))
        trees = np.concatenate(
            [
                ranges[tensor.group].locate_trees(get_steps(self.keys[part]), tensor.get_units(self.keys[part]))
                for tensor, part in self.iterate_tensors()
            ]
        )
        self.trees = sort_distinct(trees)
        self.tree_rows = self.trees.searchsorted(trees)  # For each column, an index into `trees`.

    def iterate_tensors(self) -> Iterator[tuple[TensorLayout, slice]]:
        return zip(self.layout.tensors.values(), self.slices.values(), strict=True)

    def list_unit_keys(self) -> Int64Array:
        """Return for each column the key of its unit in the first tensor of its group, which supplies the salt."""
        groups = self.layout.groups
        offsets = [
            (part, groups[tensor.group].leaf_offset - tensor.leaf_offset) for tensor, part in self.iterate_tensors()
        ]
        return np.concatenate([self.keys[part] + offset for part, offset in offsets])

    def locate_keys(self, keys: Int64Array) -> Int64Array:
        """Return the row of each key, or an arbitrary row for a key that the set lacks."""
        return np.minimum(self._sort_keys.searchsorted(_swap_halves(keys)), len(self.keys) - 1)

    def test_keys(self, keys: Int64Array) -> BoolArray:
        is_present: BoolArray = self.keys[self.locate_keys(keys)] == keys
        return is_present

    def join_tensors(self, parts: list[Words]) -> Words:
        """Return one array from each tensor's array [column, word of a committed column]."""
        rows = np.zeros((len(self.keys), COLUMN_WORDS), np.uint32)
        for (tensor, part), words in zip(self.iterate_tensors(), parts, strict=True):
            rows[part, : tensor.row_count] = words[:, : tensor.row_count]
            rows[part, MAX_ROW_COUNT:] = words[:, tensor.row_count :]
        return rows

    def split_tensors(self, rows: Words) -> list[Words]:
        """The inverse of `join_tensors`."""
        return [
            np.concatenate([rows[part, : tensor.row_count], rows[part, MAX_ROW_COUNT:]], axis=1)
            for tensor, part in self.iterate_tensors()
        ]

    def expand_masks(self, context: bytes, trees: SeedTrees) -> tuple[Words, Words]:
        """Return the mask and the offset of each column."""
        key = self.layout.get_share_key(context)
        pairs = [
            sum_shares(key, trees.seeds[self.tree_rows[part]], tensor.leaf_offset, tensor.column_length)
            for tensor, part in self.iterate_tensors()
        ]
        return self.join_tensors([pair[0] for pair in pairs]), self.join_tensors([pair[1] for pair in pairs])

    def expand_product_masks(
        self, context: bytes, trees: SeedTrees, keys: Int64Array, side: int
    ) -> tuple[Words, Words]:
        """Return one further mask and offset for each product check, from the tree of its left (0) or right (1) column.

        They hide the mixed terms of the product, each of which is a linear function of one column. The bias input has
        no tree, and gets zeros.
        """
        labels = (Label.FIRST_PRODUCT + side + 2 * np.arange(len(keys))).astype(np.uint32)
        seeds = trees.seeds[self.tree_rows[self.locate_keys(keys)]]
        masks, offsets = sum_shares(self.layout.get_share_key(context), seeds, labels, 1)
        return masks[:, 0] * (keys >= 0), offsets[:, 0] * (keys >= 0)

    def hash_columns(self, context: bytes, salts: Words, masked_parts: list[Words], tree_digests: Words) -> Words:
        parts = zip(self.slices.values(), masked_parts, strict=True)
        return np.concatenate([hash_rows(context, salts[part], masked, tree_digests[part]) for part, masked in parts])

    def count_words(self) -> int:
        return sum(tensor.column_length * (part.stop - part.start) for tensor, part in self.iterate_tensors())

    def open_columns(
        self, context: bytes, trees: SeedTrees, salts: Words, hidden_shares: Int64Array, words: Words
    ) -> tuple[Words, Words, Words]:
        """Return the rows of the masked columns `words`, their tags, and their digests."""
        tensors = [(item.row_count, item.leaf_offset, part.stop - part.start) for item, part in self.iterate_tensors()]
        row_counts, labels, counts = np.array(tensors).T
        lengths = row_counts.repeat(counts) + BLINDING_ROW_COUNT
        # Each is a column_job_t of `native/kernels.h`.
        jobs = np.stack([np.arange(len(lengths)), lengths.cumsum() - lengths, self.tree_rows, labels.repeat(counts)], 1)
        masked, tags = np.empty((2, len(jobs), COLUMN_WORDS), np.uint32)
        digests, opened = (
            np.empty((len(jobs), DIGEST_WORDS), np.uint32),
            (trees.seeds, salts, trees.digests, hidden_shares),
        )
        key = self.layout.get_share_key(context)
        for row_count in set(row_counts.tolist()):
            selected = jobs[lengths == row_count + BLINDING_ROW_COUNT]
            _native.open_columns(key, *opened, words, selected, row_count, masked, tags, digests)
        return masked, tags, digests

    def gather_units(self, rows: Words, group: str, steps: Int64Array, units: Int64Array) -> Words:
        """Return for each unit the cells of all tensors of `group`, side by side."""
        tensors = self.layout.list_group_tensors(group)
        parts = [rows[self.locate_keys(tensor.build_keys(steps, units)), : tensor.row_count] for tensor in tensors]
        return np.concatenate(parts, axis=1)
