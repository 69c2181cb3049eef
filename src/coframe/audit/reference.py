"""The commitment of one step, one leaf at a time. It defines what `StepCommitter` computes, and only tests run it."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from coframe.audit.hashing import Words
from coframe.audit.layout import TensorLayout, TraceLayout
from coframe.audit.masks import TreeRange
from coframe.audit.seed_trees import SHARE_BITS, Label, expand_shares
from coframe.model.formats import Int16Array
from coframe.protocol.encoding import derive_bytes

_DIGEST_SIZE = 20


class ReferenceCommitter:
    def __init__(self, layout: TraceLayout, ranges: Mapping[str, TreeRange], secret: bytes, context: bytes) -> None:
        self._layout, self._ranges, self._secret, self._context = layout, ranges, secret, context

    def compute_step_root(
        self, step: int, tensors: Mapping[str, NDArray[Any]], strips: Mapping[str, Int16Array]
    ) -> bytes:
        """`tensors` are [row, unit] and `strips` are [position, unit], as in `coframe.model.reference`."""
        layout, nodes = self._layout, [b""] * self._layout.position_count
        for tensor in layout.tensors.values():
            blinding_rows, matmul = self._derive_blinding_rows(step, tensor), layout.matmuls.get(tensor.name)
            if matmul:  # The operands' blinding row passes through the matmul like one more example, without the bias.
                inputs = [self._derive_blinding_rows(step, item)[matmul.blinding_index] for item, _ in matmul.operands]
                blinding_rows[0] = np.concatenate(inputs) @ strips[tensor.name][: matmul.operand_width].astype(
                    np.uint32
                )
            for unit, column in enumerate(np.vstack([tensors[tensor.name].astype(np.uint32), blinding_rows]).T):
                leaf = self._hash_column(step, tensor, unit, column)
                if matmul:
                    strip = strips[tensor.name][:, unit].tobytes()
                    strip, size = strip + bytes(len(strip) % 4), 2 * matmul.chunk_length
                    chunks = [strip[start : start + size] for start in range(0, len(strip), size)]
                    leaf = self._hash_bytes(leaf + b"".join(map(self._hash_bytes, chunks)))
                nodes[layout.tree_positions[tensor.leaf_offset + unit]] = leaf
        while len(nodes) > 1:
            nodes += [bytes(_DIGEST_SIZE)] * (len(nodes) % 2)
            nodes = [self._hash_bytes(left + right) for left, right in zip(nodes[::2], nodes[1::2], strict=True)]
        return nodes[0]

    def _hash_bytes(self, data: bytes, size: int = _DIGEST_SIZE) -> bytes:
        return blake3(data, key=self._context).digest(size)

    def _expand_seed(self, seed: bytes, label: int, size: int) -> bytes:
        return self._hash_bytes(seed + label.to_bytes(4, "little"), size)

    def _derive_secrets(self, step: int, leaf: int) -> tuple[bytes, Words]:
        """Return the salt and the two blinding words of a leaf."""
        secrets = blake3((step << 32 | leaf).to_bytes(8, "little"), key=self._secret).digest(40)
        return secrets[16:32], np.frombuffer(secrets[32:], np.uint32)

    def _derive_blinding_rows(self, step: int, tensor: TensorLayout) -> Words:
        return np.array([self._derive_secrets(step, tensor.leaf_offset + unit)[1] for unit in range(tensor.width)]).T

    def _hash_column(self, step: int, tensor: TensorLayout, unit: int, column: Words) -> bytes:
        trees = self._ranges[tensor.group]
        tree_index = trees.start + (step * trees.stride + unit) % trees.size
        seeds = [
            blake3(tree_index.to_bytes(8, "little"), key=derive_bytes("audit seed trees", self._secret)).digest(16)
        ]
        for _ in range(SHARE_BITS):
            pairs = [self._expand_seed(seed, Label.CHILDREN, 32) for seed in seeds]
            seeds = [child for pair in pairs for child in (pair[:16], pair[16:])]
        tree_digest = self._hash_bytes(b"".join(self._expand_seed(seed, Label.DIGEST, _DIGEST_SIZE) for seed in seeds))
        key, words = self._layout.get_share_key(self._context), np.frombuffer(b"".join(seeds), np.uint32)
        shares = expand_shares(key, words.reshape(len(seeds), -1), tensor.leaf_offset, len(column))
        column = column - shares.sum(axis=0, dtype=np.uint32)
        salt, _ = self._derive_secrets(step, self._layout.groups[tensor.group].leaf_offset + unit)
        return self._hash_bytes(salt + column.tobytes() + tree_digest)
