"""The base weights of the sample that ``site disclosure`` writes between rounds."""

import os
from pathlib import Path

import pytest

from coframe.site.contributor import Contribution, TrainingJob
from coframe.site.log_contributor import LogContributor
from tests.site.view_logs import write_view_logs
from tests.support.blocking_pool import start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import create_definition


@pytest.mark.usefixtures("fixed_secrets")
def test_sample_trains_from_the_target_of_a_pending_revert(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def record_base_revision(contributor: LogContributor, job: TrainingJob) -> Contribution:
        assert not job.directory.is_relative_to(tmp_path / "sample"), "a killed command would leave its trace there"
        base_revisions.append(job.record.base_revision)
        return build_contribution(contributor, job)

    base_revisions: list[int] = []
    build_contribution = LogContributor.build_contribution
    with start_pool(tmp_path, create_definition(local_steps=20, quorum=1)) as pool:
        pool.add_site("north")
        pool.run_round()
        pool.run_command("revert", 0)
        directory = pool.add_member("south")
        write_view_logs(directory / "logs.hdf5", 101, 64, 0)
        (directory / "site.toml").write_text('data = "logs.hdf5"\n[disclosure]\nmin_transition_count = 0\n')
        for name in ("sample-killed", "sample-running"):
            (directory / ".coframe-cache" / name).mkdir(parents=True)
        os.utime(directory / ".coframe-cache" / "sample-killed", (0, 0))
        monkeypatch.setattr(LogContributor, "build_contribution", record_base_revision)
        invoke_command("site", "disclosure", "-d", directory, "--output-directory", tmp_path / "sample")
    assert base_revisions == [0]
    assert [path.name for path in directory.glob(".coframe-cache/sample-*")] == ["sample-running"]
