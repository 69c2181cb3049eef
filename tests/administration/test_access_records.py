"""Each change of who can read deltas is approved, listed and attributed."""

import csv
import json
from collections.abc import Iterator
from pathlib import Path

import pytest

from coframe.admin.local_cluster import LocalCluster
from coframe.cli.network import load_network_settings
from coframe.client.credentials import load_credentials
from coframe.protocol.errors import Reason
from coframe.protocol.readers import READER_HISTORY_PATH, ReaderHistory
from tests.administration.test_accountability import poll_readers, propose_change
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import create_definition
from tests.support.submissions import expect_refusal


@pytest.fixture
def pool(tmp_path: Path) -> Iterator[BlockingPool]:
    with start_pool(tmp_path, create_definition(100, 3)) as pool:
        yield pool


def test_approvals_cover_earlier_open_deltas_and_a_roster_gets_its_csv(pool: BlockingPool, tmp_path: Path) -> None:
    second = pool.add_member("ops2", "--role", "administrator")
    pool.add_member("site")
    pool.run_command("require-approval", "on")
    pool.run_command("revoke", "site")
    pool.run_command("reinstate", "site")
    pool.run_command("approve", propose_change(pool, "configure", "--set=delta_access=open"), member_directory=second)
    pool.run_command("configure", "--set=delta_access=restricted")
    pool.run_command("revoke", "site")
    propose_change(pool, "reinstate", "site")

    (roster := tmp_path / "roster.csv").write_text("name,role\nsite,site\nnorth,site\n")
    with expect_refusal(Reason.APPROVAL_REQUIRED):
        pool.run_command(
            "enroll", "--roster", roster, "--csv", tmp_path / "output.csv", "--output-directory", tmp_path / "invited"
        )
    rows = list(csv.DictReader((tmp_path / "output.csv").read_text("utf-8-sig").splitlines()))
    assert [row["outcome"] for row in rows] == ["already revoked", "proposed"] and Path(rows[1]["invitation"]).exists()


def test_auditor_keeps_its_proxy_and_apply_lists_a_reissued_reader(pool: BlockingPool, tmp_path: Path) -> None:
    (enrollment,) = pool.run_json_command(
        "enroll", "auditor", "--role", "auditor", "--output-directory", tmp_path / "first"
    )
    invoke_command("site", "join", enrollment["invitation"], "--directory", tmp_path / "auditor", "--proxy", "")
    (tmp_path / "auditor/site.toml").unlink()
    assert load_network_settings(tmp_path / "auditor").proxy == ""

    site = pool.add_member("site")
    (site / "site.toml").write_text('[disclosure]\nreaders = ["admin", "auditor"]\n')
    poll_readers(pool, site, 1)
    assert json.loads(invoke_command("site", "apply", "--directory", site, "--json"))["reissued_readers"] == []
    pool.run_command("enroll", "auditor", "--reissue", "--output-directory", tmp_path / "second")
    poll_readers(pool, site, 2)
    assert json.loads(invoke_command("site", "apply", "--directory", site, "--json"))["reissued_readers"] == ["auditor"]


def test_new_administrator_of_a_restore_is_an_event_and_a_reissued_reader(pool: BlockingPool, tmp_path: Path) -> None:
    pool.run_command("backup", tmp_path / "backup")
    pool.run_command("rotate-key")
    pool.run_coroutine(pool.cluster.stop())
    invoke_command(
        "pool", "restore", tmp_path / "backup", tmp_path / "pool", "--output-directory", tmp_path / "restored"
    )
    pool.run_coroutine(pool.fixture.enter_async_context(LocalCluster(tmp_path / "restored")))
    pool.admin_directory = tmp_path / "restored/admin"
    pool.run_command("reconcile", "--wait-s=300")
    credentials = load_credentials(pool.admin_directory)
    assert any(credentials.key.public_key in event["description"] for event in pool.run_json_command("events"))
    history = pool.call_api(lambda client: client.request("GET", READER_HISTORY_PATH, ReaderHistory), credentials)
    assert [(change.name, change.action) for change in history.changes] == [("admin", "reissued")]
