"""The native trace commitment against its reference, and the trace directory."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from coframe.audit.commitment import get_trace_size
from coframe.audit.layout import build_trace_layout
from coframe.audit.masks import assign_tree_ranges
from coframe.audit.reference import ReferenceCommitter
from coframe.model.reference import compute_step
from coframe.model.trainer import train
from coframe.protocol.audit_policy import AuditPolicy, CheckCounts, Version2AuditPolicy
from coframe.protocol.encoding import derive_bytes, hash_bytes
from coframe.protocol.model_config import Architecture, ModelConfig
from tests.audit.runs import CONTEXT, MODEL, SECRET, Run, derive_seeds
from tests.release.vectors import read_block

STEP_COUNT = 10  # The last step reuses the seed trees of the hidden units.


@pytest.fixture(scope="module")
def last_step_root() -> bytes:
    run, weights = Run(Path(), STEP_COUNT), []
    train(MODEL, run.recipe, run.start_weights, run.transitions, lambda trainer: weights.append(trainer.weights.copy()))
    values = compute_step(MODEL, weights[-1], run.transitions, STEP_COUNT - 1)
    ranges, secret = assign_tree_ranges(MODEL, STEP_COUNT, run.policy), derive_bytes("trace secret", SECRET, CONTEXT)
    committer = ReferenceCommitter(build_trace_layout(MODEL), ranges, secret, CONTEXT)
    return committer.compute_step_root(STEP_COUNT - 1, values.tensors, values.strips)


@pytest.mark.parametrize("thread_count", [1, 3])
def test_step_root_matches_the_reference(
    tmp_path: Path, simd_level: int, thread_count: int, last_step_root: bytes
) -> None:
    run = Run(tmp_path, STEP_COUNT, thread_count=thread_count)
    trained, roots = run.trained, (tmp_path / "step_roots.bin").read_bytes()
    assert roots[-len(last_step_root) :] == last_step_root
    assert trained.trace_root == derive_bytes("trace root", CONTEXT, roots).hex()
    weights = train(MODEL, run.recipe, run.start_weights, run.transitions)
    assert np.array_equal(trained.delta, weights - run.start_weights)


@pytest.mark.parametrize(
    ("policy", "page", "prefix"), [(Version2AuditPolicy(), "version-2", "audit "), (AuditPolicy(), "audit", "")]
)
def test_vector(tmp_path: Path, simd_level: int, policy: CheckCounts, page: str, prefix: str) -> None:
    run = Run(tmp_path, policy=policy, has_step_records=True)
    actual = {f"answer_{index}": hash_bytes(data) for index, data in enumerate(run.answer_all(derive_seeds("vector")))}
    actual |= {path.name: hash_bytes(path.read_bytes()) for path in tmp_path.glob("*.bin")}
    actual["trace_root"] = run.trained.trace_root
    expected = dict(line.split() for line in read_block(page, f"{prefix}digests").decode().splitlines())
    assert len(expected) > 4
    assert {name: actual[name] for name in expected} == expected
    assert (tmp_path / "trace.json").read_bytes() == read_block(page, f"{prefix}trace.json").strip()


@pytest.mark.parametrize("field", ["secret", "context"])
def test_trace_root_depends_on(tmp_path: Path, field: str) -> None:
    other = replace(Run(tmp_path / "other"), **{field: bytes(32)})
    assert Run(tmp_path / "first").trained.trace_root != other.trained.trace_root


@pytest.mark.parametrize("hidden_width", [128, 512])
def test_trace_files_are_private_and_within_the_size_bound(tmp_path: Path, hidden_width: int) -> None:
    run = Run(tmp_path, model=ModelConfig(64, 16, hidden_width, Architecture()), has_step_records=hidden_width == 512)
    run.answer_all(derive_seeds("size"))
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) <= get_trace_size(run.model, run.recipe, run.policy)
    assert {path.stat().st_mode & 0o777 for path in tmp_path.iterdir()} == {0o600}


def test_colliding_transition_ids_do_not_corrupt_the_trace(tmp_path: Path) -> None:
    run = Run(tmp_path)
    run.transitions.transition_ids[:] = 7
    seeds = derive_seeds("ids")
    run.verify(seeds, run.answer_all(seeds))
