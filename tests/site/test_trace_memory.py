"""A site keeps its trace in memory only if that fits, and the simulator divides a host's memory among its sites."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from coframe.audit.commitment import estimate_training_memory, get_trace_size
from coframe.audit.memory_trace import estimate_memory_trace_size
from coframe.formats import get_round_format
from coframe.model.layout import get_parameter_count
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.simulation.genesis import create_open_config
from coframe.site.contributor import Contributor
from coframe.site.settings import SiteSettings
from coframe.testbed import worker_pool
from coframe.testbed.options import SimulationOptions

GIB = 1 << 30
FULL, LARGE = MODEL_PRESETS["full"], MODEL_PRESETS["large"]


@pytest.mark.parametrize(("available_gib", "is_in_memory"), [(3.6, True), (2, False)])
def test_a_site_uses_the_memory_that_it_has(monkeypatch, available_gib: float, is_in_memory: bool) -> None:
    monkeypatch.setattr("coframe.site.contributor.get_available_memory", lambda: int(available_gib * GIB))
    budget = Contributor(None).select_trace_memory_budget(SimpleNamespace(model=FULL))
    assert (estimate_memory_trace_size(FULL, Recipe()) <= budget) == is_in_memory


def test_a_large_model_answers_from_the_disk_however_much_memory_is_available(monkeypatch) -> None:
    monkeypatch.setattr("coframe.site.contributor.get_available_memory", lambda: 128 * GIB)
    budget = Contributor(None).select_trace_memory_budget(SimpleNamespace(model=LARGE))
    assert estimate_training_memory(LARGE) + budget < 8e9
    assert budget < estimate_memory_trace_size(LARGE, Recipe())


def test_a_round_of_the_large_preset_fits_the_default_disk_limit() -> None:
    config = create_open_config(LARGE, Recipe())
    size = get_trace_size(LARGE, config.recipe, config.audit) + get_round_format(config.version).get_payload_size(
        config
    )
    assert size + 4 * get_parameter_count(LARGE) <= SiteSettings().max_disk_gb * 1e9


@pytest.mark.parametrize(
    ("preset", "core_count", "setting", "expected"),
    [("full", 64, None, 1), ("large", 64, None, 8), ("large", 6, None, 6), ("large", 64, 1, 1), ("full", 2, 4, 4)],
)
def test_the_default_thread_count_follows_the_model(monkeypatch, preset, core_count, setting, expected) -> None:
    monkeypatch.setattr("coframe.site.settings.count_available_cores", lambda: core_count)
    weight_count = get_parameter_count(MODEL_PRESETS[preset])
    assert SiteSettings(thread_count=setting).select_thread_count(weight_count) == expected


def test_the_memory_limits_the_workers_that_train_a_large_model(monkeypatch) -> None:
    monkeypatch.setattr(worker_pool, "get_available_memory", lambda: 31 * GIB)
    monkeypatch.setattr(worker_pool, "count_available_cores", lambda: 8)
    options = SimulationOptions(Path(), credentials_directory=Path())
    workloads = (SimpleNamespace(pool=SimpleNamespace(preset=preset, node_count=5)) for preset in ("full", "large"))
    assert [worker_pool.count_workers(workload, options, 12) for workload in workloads] == [8, 3]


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
