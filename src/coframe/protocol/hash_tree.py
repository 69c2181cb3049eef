"""A binary Merkle tree over a list of digests, with inclusion proofs.

Each level pairs adjacent nodes, and an unpaired last node moves up unchanged. The root also binds the leaf count.
"""

from collections.abc import Iterable

from coframe.protocol.encoding import Count, Digest, Message, derive_bytes


class InclusionProof(Message, frozen=True):
    leaf_index: Count
    siblings: tuple[Digest, ...]  # From the leaf level upward.


class HashTree:
    def __init__(self, leaves: Iterable[str]) -> None:
        level = [_hash_leaf(leaf) for leaf in leaves]
        self._levels = [level]
        while len(level) > 1:
            unpaired = level[-1:] if len(level) % 2 else []
            level = [*map(_hash_children, level[::2], level[1::2]), *unpaired]
            self._levels.append(level)
        self.root = _hash_root(len(self._levels[0]), b"".join(level))

    def prove_inclusion(self, leaf_index: int) -> InclusionProof:
        siblings = [
            level[sibling_index].hex()
            for height, level in enumerate(self._levels)
            if (sibling_index := (leaf_index >> height) ^ 1) < len(level)
        ]
        return InclusionProof(leaf_index, tuple(siblings))


def is_included(leaf: str, proof: InclusionProof, leaf_count: int, root: str) -> bool:
    """Return whether the tree with ``root`` has ``leaf_count`` leaves, and ``leaf`` at ``proof.leaf_index``."""
    node, index, level_size = _hash_leaf(leaf), proof.leaf_index, leaf_count
    siblings = [bytes.fromhex(sibling) for sibling in reversed(proof.siblings)]
    while level_size > 1:
        if index ^ 1 < level_size:
            if not siblings:
                return False
            node = _hash_children(siblings.pop(), node) if index % 2 else _hash_children(node, siblings.pop())
        index, level_size = index // 2, (level_size + 1) // 2
    return proof.leaf_index < leaf_count and not siblings and _hash_root(leaf_count, node) == root


def _hash_leaf(leaf: str) -> bytes:
    return derive_bytes("tree leaf", bytes.fromhex(leaf))


def _hash_children(left: bytes, right: bytes) -> bytes:
    return derive_bytes("tree node", left, right)


def _hash_root(leaf_count: int, top_node: bytes) -> str:
    return derive_bytes("tree root", leaf_count.to_bytes(8, "little"), top_node).hex()
