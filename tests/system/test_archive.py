"""Real nodes whose disks hold two rounds, with an archive."""

from pathlib import Path

from coframe.storage.blobs.space import measure_directory_size
from coframe.testbed.campaigns import NODE_OPTIONS
from coframe.testbed.workload import Action, Fault, Trigger
from tests.system.workloads import build_workload, run_workload

SITE_COUNT = 3
ROUND_COUNT = 6
ROUND_BYTES = 3_150_000  # What one of three nodes stores of a round.
CAPACITY_BYTES = 34_500_000  # Less the reserve (3.5 MB) and the assets and genesis (22.2 MB), this is 2.8 rounds.


def test_rounds_continue_on_small_disks_while_a_wiped_node_is_repaired(tmp_path: Path) -> None:
    archive_directory = tmp_path / "archive"
    (archive_directory / "v1").mkdir(parents=True)
    storage = {"archive_url": str(archive_directory), "capacity_bytes": CAPACITY_BYTES}
    wipe = Fault(round=3, trigger=Trigger.UPLOAD_FRACTION, value=1.0, action=Action.WIPE_DISK, target=1, duration_s=1)
    workload = build_workload(SITE_COUNT, ROUND_COUNT, faults=(wipe,), node=NODE_OPTIONS | {"storage": storage})
    summary = run_workload(workload, tmp_path / "run")
    assert summary.injected_fault_count == 1
    assert [item.accepted_count for item in summary.rounds] == [SITE_COUNT] * ROUND_COUNT
    assert measure_directory_size(archive_directory) / 2 > 4 * ROUND_BYTES
