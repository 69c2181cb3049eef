from pathlib import Path

import pytest

from coframe.concurrency import resources
from coframe.replay import recomputation

MIB = 1 << 20
VERSION_2_FILES = {
    "list": "0::/pool/node\n",
    "pool/cpu.max": "50000 100000\n",
    "pool/node/cpu.max": "max 100000\n",
    "pool/memory.max": "max\n",
    "pool/node/memory.max": f"{100 * MIB}\n",
    "pool/node/memory.current": f"{70 * MIB}\n",
    "pool/node/memory.stat": f"anon 1\ninactive_file {10 * MIB}\n",
}
HIGH_LIMIT_FILES = VERSION_2_FILES | {"pool/node/memory.max": "max\n", "pool/node/memory.high": f"{100 * MIB}\n"}
# A container of version 1 lists the host's path, but mounts its own cgroup at the root.
VERSION_1_FILES = {
    "list": "4:memory:/docker/1\n1:cpu,cpuacct:/docker/1\n",
    "cpu,cpuacct/cpu.cfs_quota_us": "100000\n",
    "cpu,cpuacct/cpu.cfs_period_us": "100000\n",
    "memory/memory.limit_in_bytes": f"{100 * MIB}\n",
    "memory/memory.usage_in_bytes": f"{70 * MIB}\n",
    "memory/memory.stat": f"total_inactive_file {10 * MIB}\n",
}


@pytest.mark.parametrize(
    "files", [VERSION_2_FILES, HIGH_LIMIT_FILES, VERSION_1_FILES], ids=["version 2", "memory.high", "version 1"]
)
def test_cgroup_limits_apply(files: dict[str, str], tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(resources, "CGROUP_LIST_PATH", tmp_path / "list")
    monkeypatch.setattr(resources, "CGROUP_ROOT", tmp_path)
    assert resources.count_available_cores() == 1
    assert resources.get_available_memory() == 40 * MIB
    assert recomputation._choose_thread_count() == 1


def test_machine_limits_apply_without_cgroups(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(resources, "CGROUP_LIST_PATH", tmp_path / "missing")
    monkeypatch.setattr(resources.os, "sched_getaffinity", lambda _: {0, 1, 5})
    assert resources.count_available_cores() == 3
    assert resources.get_available_memory() > 100 * MIB
