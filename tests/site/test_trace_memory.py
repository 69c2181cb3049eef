"""A site keeps its trace in memory only if that fits, and the simulator divides a host's memory among its sites."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from coframe.audit.memory_trace import estimate_memory_trace_size
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.site.contributor import Contributor
from coframe.testbed import worker_pool
from coframe.testbed.options import SimulationOptions

GIB = 1 << 30
FULL = MODEL_PRESETS["full"]


@pytest.mark.parametrize(("available_gib", "is_in_memory"), [(3.6, True), (2, False)])
def test_a_site_uses_the_memory_that_it_has(monkeypatch, available_gib: float, is_in_memory: bool) -> None:
    monkeypatch.setattr("coframe.site.contributor.get_available_memory", lambda: int(available_gib * GIB))
    budget = Contributor(None).select_trace_memory_budget(SimpleNamespace(model=FULL))
    assert (estimate_memory_trace_size(FULL, Recipe()) <= budget) == is_in_memory


@pytest.mark.parametrize(
    ("site_count", "step_count", "is_in_memory"), [(8, 500, True), (16, 500, False), (50, 40, True), (200, 40, False)]
)
def test_a_host_with_8_cores_and_31_gib(monkeypatch, site_count: int, step_count: int, is_in_memory: bool) -> None:
    monkeypatch.setattr(worker_pool, "get_available_memory", lambda: 31 * GIB)
    workload = SimpleNamespace(pool=SimpleNamespace(preset="full", local_steps=step_count, node_count=5))
    options = SimulationOptions(Path(), credentials_directory=Path())
    spare_bytes = worker_pool.compute_spare_memory(workload, options, site_count, 8)
    budget = worker_pool.compute_trace_memory_budget(workload, site_count, spare_bytes)
    assert (budget > 0) == is_in_memory
    assert site_count * budget <= spare_bytes < 31 * GIB
