"""The two executions of a computation share no physical core, if the process has two."""

import os
from collections import Counter

import pytest

from coframe.concurrency import core_groups
from coframe.concurrency.core_groups import repeat_on_other_cores, restrict_thread, split_cores


@pytest.mark.parametrize(
    ("cpus", "expected"), [({0, 1, 2, 3}, [{0, 2}, {1, 3}]), ({0, 1, 2}, [{0, 2}, {1}]), ({0, 2}, [{0, 2}, {0, 2}])]
)
def test_hardware_threads_of_one_core_stay_together(tmp_path, monkeypatch, cpus, expected):
    for cpu in range(4):
        (directory := tmp_path / f"cpu{cpu}" / "topology").mkdir(parents=True)
        (directory / "thread_siblings_list").write_text(f"{cpu % 2},{cpu % 2 + 2}\n")
    monkeypatch.setattr(core_groups, "CPU_DIRECTORY", tmp_path)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: cpus)
    halves = split_cores()
    assert sorted(halves, key=min) == expected
    assert split_cores() == halves[::-1]


@pytest.mark.parametrize("core_count", [2, 3, 4, 5, 8])
def test_successive_splits_differ_and_load_all_cores_equally(tmp_path, monkeypatch, core_count):
    monkeypatch.setattr(core_groups, "CPU_DIRECTORY", tmp_path)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(core_count)))
    splits, loads = [split_cores() for _ in range(core_count)], Counter()
    for first, second in splits:
        assert sorted([*first, *second]) == list(range(core_count))
        assert abs(len(first) - len(second)) <= 1
        loads.update({cpu: 1 / len(cpus) for cpus in (first, second) for cpu in cpus})
    assert list(loads.values()) == pytest.approx([2] * core_count)
    assert len({frozenset(first) for first, _ in splits}) == core_count


def test_affinity_is_restored_after_an_error():
    expected = os.sched_getaffinity(0)
    with pytest.raises(InterruptedError), restrict_thread({min(expected)}):
        assert os.sched_getaffinity(0) == {min(expected)}
        raise InterruptedError
    assert os.sched_getaffinity(0) == expected


def test_computation_is_repeated_if_the_system_refuses_an_affinity(monkeypatch):
    def refuse_affinity(*_):
        raise PermissionError

    monkeypatch.setattr(os, "sched_setaffinity", refuse_affinity)
    assert repeat_on_other_cores([2, 1].pop) == [1, 2]
