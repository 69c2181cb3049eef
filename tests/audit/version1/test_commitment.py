"""The trace commitment against a plain implementation of docs/formats/audit.md."""

from functools import partial
from pathlib import Path

import numpy as np
import pytest
from blake3 import blake3

from coframe.audit.layout import build_trace_layout
from coframe.model.trainer import Trainer, train
from coframe.protocol.audit_policy import VERSION_1_AUDIT_POLICY
from coframe.protocol.encoding import derive_bytes, hash_bytes
from tests.audit.runs import CONTEXT, SECRET, VERSION_1_MODEL, Run, derive_seeds

DIGEST_SIZE = 20
create_run = partial(Run, model=VERSION_1_MODEL, policy=VERSION_1_AUDIT_POLICY)


def hash_keyed(data: bytes, size: int = DIGEST_SIZE) -> bytes:
    return blake3(data, key=CONTEXT).digest(size)


def compute_reference_root(trainer: Trainer) -> bytes:
    layout, secret = build_trace_layout(VERSION_1_MODEL, 1), derive_bytes("trace secret", SECRET, CONTEXT)

    def derive_secrets(leaf: int) -> bytes:
        return blake3((trainer.step << 32 | leaf).to_bytes(8, "little"), key=secret).digest(40)

    def derive_blinding_rows(name: str) -> np.ndarray:
        tensor = layout.tensors[name]
        return np.array(
            [np.frombuffer(derive_secrets(tensor.leaf_offset + unit)[32:], "<u4") for unit in range(tensor.width)]
        )

    nodes = []
    for tensor in layout.tensors.values():
        blinding_rows = derive_blinding_rows(tensor.source)
        if matmul := layout.matmuls.get(tensor.name):
            inputs = np.concatenate([derive_blinding_rows(operand.name) for operand, _ in matmul.operands])
            weights = trainer.strips[tensor.name].unpack()[: matmul.operand_width].astype(np.uint32)
            blinding_rows[:, 0] = inputs[:, matmul.blinding_index] @ weights
        for unit, column in enumerate(np.hstack([trainer.tensors[tensor.source].T.astype(np.uint32), blinding_rows])):
            secrets = derive_secrets(tensor.leaf_offset + unit)
            expansion = hash_keyed(secrets[:16], DIGEST_SIZE + column.nbytes)
            share_b = column - np.frombuffer(expansion[DIGEST_SIZE:], "<u4")
            nodes.append(hash_keyed(expansion[:DIGEST_SIZE] + hash_keyed(secrets[16:32] + share_b.tobytes())))
    for matmul in layout.matmuls.values():
        for unit, strip in enumerate(trainer.strips[matmul.name].unpack().T):
            salt = derive_secrets(matmul.leaf_offset + unit)[16:32]
            nodes.append(hash_keyed(salt + strip.tobytes() + bytes(strip.nbytes % 4)))
    nodes = [nodes[leaf] for leaf in np.argsort(layout.tree_positions)]
    while len(nodes) > 1:
        nodes += [bytes(DIGEST_SIZE)] * (len(nodes) % 2)
        nodes = [hash_keyed(left + right) for left, right in zip(nodes[::2], nodes[1::2], strict=True)]
    return nodes[0]


@pytest.mark.parametrize("thread_count", [1, 3])
def test_trace_root_matches_the_reference(tmp_path: Path, simd_level: int, thread_count: int) -> None:
    run, roots = create_run(tmp_path, step_count=2, thread_count=thread_count), []
    weights = train(
        VERSION_1_MODEL,
        run.recipe,
        run.start_weights,
        run.transitions,
        lambda trainer: roots.append(compute_reference_root(trainer)),
    )
    assert run.trained.trace_root == derive_bytes("trace root", CONTEXT, b"".join(roots)).hex()
    assert np.array_equal(run.trained.delta, weights - run.start_weights)


@pytest.mark.parametrize("has_step_records", [False, True])
def test_pinned_vector(tmp_path: Path, has_step_records: bool) -> None:
    run = create_run(tmp_path, has_step_records=has_step_records)
    digests = [run.trained.trace_root, *map(hash_bytes, run.answer_all(derive_seeds("vector")))]
    assert digests == [
        "373b9ce86801ade2c640b0136be2b93ac0d2e922c3fef66c08a03bb5915d3407",
        "93ad7c506fd7cad85128e3255061cde9996b8602136ec7c6b669ff86ddf8d16c",
        "580f8c7074a1879cf621d01f19f7701878119e32e8d545552efa147c90aea95f",
        "75168dc2aeec63f9a16338fc429b1de32b6de9bff22ed1375e7b38d414cf4492",
    ]
