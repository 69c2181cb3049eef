"""Pools whose regions are joined by emulated links."""

import errno
import subprocess
from pathlib import Path

import pytest
from msgspec.structs import replace

from coframe.protocol.errors import CoframeError
from coframe.testbed.network import namespaces
from coframe.testbed.workload import Action, Fault, Link, Trigger, Workload
from tests.system.workloads import build_workload, run_workload

SITE_COUNT = 3


def build_region_workload(*faults: Fault, loss_percent: float = 0) -> Workload:
    links = tuple(
        Link(between=pair, round_trip_ms=round_trip_ms, mbit_s=200, loss_percent=loss_percent)
        for pair, round_trip_ms in ((("a", "b"), 40), (("a", "c"), 60), (("b", "c"), 80))
    )
    workload = build_workload(SITE_COUNT, max(1, len(faults)), faults=faults, regions=("a", "b", "c"))
    return replace(workload, link=links)


def build_region_fault(round_number: int, action: Action, region: str) -> Fault:
    target = f"region:{region}"
    return Fault(
        round=round_number, trigger=Trigger.UPLOAD_FRACTION, value=0.5, action=action, target=target, duration_s=3
    )


def check_every_delta_is_accepted(workload: Workload, directory: Path) -> None:
    summary = run_workload(workload, directory)
    assert summary.injected_fault_count == len(workload.fault)
    for item in summary.rounds:
        assert (item.outcome, item.accepted_count) == ("published", SITE_COUNT)
        assert item.cross_region_bytes > SITE_COUNT * summary.payload_bytes / 2  # At least one shard of each delta.


def test_rounds_survive_the_loss_and_the_partition_of_a_region(tmp_path: Path) -> None:
    faults = build_region_fault(1, Action.KILL, "a"), build_region_fault(2, Action.PARTITION, "b")
    check_every_delta_is_accepted(build_region_workload(*faults), tmp_path)


def test_round_survives_packet_loss_where_namespaces_are_permitted(tmp_path: Path) -> None:
    workload = build_region_workload(build_region_fault(1, Action.PARTITION, "c"), loss_percent=0.1)
    if subprocess.run("unshare --net ip tuntap add mode tun", shell=True, capture_output=True).returncode:
        with pytest.raises(CoframeError, match="need network namespaces"):
            run_workload(workload, tmp_path)
    else:
        check_every_delta_is_accepted(workload, tmp_path)


def test_packet_loss_without_the_privilege_names_it(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def refuse_namespace(_descriptor: int | None) -> None:
        raise PermissionError(errno.EPERM, "Operation not permitted")

    monkeypatch.setattr(namespaces, "enter_namespace", refuse_namespace)
    with pytest.raises(CoframeError, match=r"loss_percent and real_tcp need .* root .*not permitted"):
        run_workload(build_region_workload(loss_percent=0.1), tmp_path)
