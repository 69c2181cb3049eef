"""One binary Merkle tree for each step, and one joint proof for leaves of many steps.

A key here is `step << 32 | position`. A tree's nodes are stored level by level, and a level of odd size ends with a
zero digest. The shape is public and the verifier hashes every leaf from its content, so a leaf cannot pass for an inner
node or for another leaf.
"""

from collections.abc import Callable

import numpy as np

from coframe.audit import _native
from coframe.audit.hashing import DIGEST_TYPE, DIGEST_WORDS, Words, hash_rows
from coframe.audit.layout import LEAF_MASK
from coframe.model.formats import Int64Array
from coframe.protocol.encoding import derive_bytes

SUBTREE_LEVEL = 4  # A prover that trains again stores this level of each tree (journal/small-sites.md).


def get_level_offsets(leaf_count: int) -> list[int]:
    """Return the index of each level's first node. The last level is the root."""
    offsets, count = [0], leaf_count
    while count > 1:
        offsets.append(offsets[-1] + count + count % 2)
        count = (count + 1) // 2
    return offsets


def count_subtrees(leaf_count: int) -> int:
    return -(-leaf_count >> SUBTREE_LEVEL)


def allocate_tree(leaf_count: int) -> Words:
    return np.zeros((get_level_offsets(leaf_count)[-1] + 1, DIGEST_WORDS), np.uint32)


def build_subtrees(context: bytes, nodes: Words, leaf_count: int, subtrees: Int64Array) -> None:
    """Compute the nodes of the sorted `subtrees`, up to SUBTREE_LEVEL, from their leaves."""
    offsets = get_level_offsets(leaf_count)
    for level in range(SUBTREE_LEVEL):
        pairs = nodes[offsets[level] : offsets[level + 1]].reshape(-1, 2 * DIGEST_WORDS)
        parent_count = 1 << SUBTREE_LEVEL - 1 - level
        parents = (subtrees[:, None] * parent_count + np.arange(parent_count)).ravel()
        parents = parents[: parents.searchsorted(len(pairs))]
        digests = hash_rows(context, pairs.take(parents, axis=0))
        nodes.view(DIGEST_TYPE)[offsets[level + 1] + parents] = digests.view(DIGEST_TYPE)


def compute_trace_root(context: bytes, step_roots: Words) -> str:
    return derive_bytes("trace root", context, step_roots.tobytes()).hex()


def list_proof_nodes(keys: Int64Array, leaf_count: int) -> Int64Array:
    """Return the nodes that prove the sorted, distinct leaves `keys`: by level, then step, then index."""
    nodes = []
    for offset in get_level_offsets(leaf_count)[:-1]:
        is_first_child = np.ones(len(keys) + 1, bool)
        np.not_equal(keys[1:] >> 1, keys[:-1] >> 1, out=is_first_child[1:-1])
        nodes.append((keys[is_first_child[:-1] & is_first_child[1:]] ^ 1) + offset)
        keys = keys[is_first_child[:-1]]
        keys = keys & ~LEAF_MASK | (keys & LEAF_MASK) >> 1
    return np.concatenate(nodes)


def list_sibling_nodes(keys: Int64Array, leaf_count: int) -> Int64Array:
    """Return the sorted nodes from which a proof for any subset of the sorted, distinct leaves `keys` can be made."""
    siblings = []
    for offset in get_level_offsets(leaf_count)[:-1]:
        siblings.append((keys ^ 1) + offset)
        keys = keys & ~LEAF_MASK | (keys & LEAF_MASK) >> 1
        keys = keys[np.diff(keys, prepend=-1) > 0]
    return np.sort(np.concatenate(siblings))


def compute_step_roots(
    context: bytes, keys: Int64Array, digests: Words, leaf_count: int, read_nodes: Callable[[int], Words]
) -> Words:
    """Return the root of each step in `keys`. `read_nodes(count)` supplies the nodes of `list_proof_nodes`."""
    counts, digests = np.empty(len(get_level_offsets(leaf_count)) - 1, np.int64), digests.copy()
    _native.count_proof_nodes(keys, counts)
    nodes = np.concatenate([read_nodes(count) for count in counts.tolist()])
    return digests[: _native.hash_paths(context, keys, len(counts), nodes, digests)]
