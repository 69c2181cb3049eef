"""The events, a site's list of readers, the second administrator and the viewer, on real pools."""

import asyncio
import json
from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from coframe.admin.backup import Backup
from coframe.admin.local_cluster import LocalCluster
from coframe.client.credentials import load_credentials
from coframe.client.transport import ClientOptions
from coframe.node.runtime import open_metadata
from coframe.node.state.damaged_records import record_damage
from coframe.node.state.ledger import MEMBER_PREFIX
from coframe.protocol.blobs import BlobKind
from coframe.protocol.error_reports import ERROR_REPORTS_PATH, ErrorReport, HeldOutScore
from coframe.protocol.errors import CoframeError, Reason
from coframe.protocol.members import Standing
from coframe.protocol.signatures import Signed
from coframe.site.agent import poll_pool
from coframe.site.declaration import load_settings
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.options import SiteOptions
from coframe.site.readers import load_reader_history
from coframe.site.revision_jobs import send_error_report
from coframe.site.state import DISCLOSURE_LIMIT_CODE, read_history
from tests.administration.test_delta_access import is_readable
from tests.administration.test_organizations import FULL_WEIGHT_GATES, run_round_without
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import create_definition
from tests.support.submissions import expect_refusal

pytestmark = pytest.mark.slow

SITES = ["site-north", "site-south"]


@pytest.fixture
def pool(tmp_path: Path) -> Iterator[BlockingPool]:
    with start_pool(tmp_path, create_definition(20, 1)) as pool:
        pool.run_command("configure", *FULL_WEIGHT_GATES)
        yield pool


def list_events(pool: BlockingPool, *options: str) -> list[tuple[str, str, str | int | None]]:
    events = pool.run_json_command("events", *options)
    return [(event["actor"], event["kind"], event["member"] or event["round_number"]) for event in events]


def enroll_member(pool: BlockingPool, caller: Path, name: str, *options: str) -> None:
    output = "--output-directory", pool.directory / name
    pool.run_command("enroll", name, *output, *options, member_directory=caller)


def join_member(pool: BlockingPool, name: str) -> Path:
    (invitation,) = (pool.directory / name).glob("[!.]*.json")
    invoke_command("site", "join", invitation, "-d", directory := pool.directory / f"{name}-credentials")
    return directory


def poll_readers(pool: BlockingPool, directory: Path, change_count: int) -> None:
    """Run the daemon's poller until the site has stored ``change_count`` changes."""

    async def run_poller() -> None:
        poller = asyncio.create_task(poll_pool(load_credentials(directory), directory, ClientOptions()))
        async with asyncio.timeout(120):
            while (history := load_reader_history(directory)) is None or len(history.changes) < change_count:
                await asyncio.sleep(0.05)
        poller.cancel()
        await asyncio.wait([poller])

    pool.run_coroutine(run_poller())


def test_auditor_that_is_enrolled_used_and_revoked_shows_in_the_events_and_at_the_site(pool: BlockingPool) -> None:
    site_directory, second = pool.add_site(SITES[0]), pool.add_member("ops2", "--role", "administrator")
    reports = [pool.run_round(), pool.run_round()]
    enroll_member(pool, second, "rival", "--role", "auditor")
    rival = join_member(pool, "rival")
    pool.run_command("export", pool.directory / "bundle", member_directory=rival)
    pool.run_command("revoke", "rival", member_directory=second)

    events = list_events(pool, "--member", "rival")
    assert events[:2] == [("ops2", "member_enrolled", "rival"), ("rival", "member_joined", "rival")]
    assert set(events[2:-1]) == {("rival", "deltas_read", 1), ("rival", "deltas_read", 2)}
    assert len(events[2:-1]) <= 4 < sum(len(report.list_submitted_blobs()) for report in reports)  # Two API workers.
    assert events[-1] == ("ops2", "member_revoked", "rival")
    assert "read deltas of rounds 1 to 2" in (table := pool.run_command("events"))
    assert "changed gates.max_penalty from 8 to 0" in table
    assert not list_events(pool, "--since", "2999-01-01")
    poll_readers(pool, site_directory, 3)
    for command in ("status", "disclosure"):
        output = invoke_command("site", command, "-d", site_directory)
        assert "ops2 added the auditor 'rival'" in output
        assert "ops2 removed the auditor 'rival', which read deltas at" in output
    with expect_refusal(Reason.FORBIDDEN):
        pool.run_command("events", member_directory=site_directory)


def test_only_a_read_of_another_sites_delta_is_an_event_under_any_kind(pool: BlockingPool) -> None:
    site_directory = pool.add_site(SITES[0])
    payloads = [pool.run_round().submissions[0].payload for _ in range(2)]
    assert is_readable(pool, site_directory, payloads[0])
    pool.run_command("backup", pool.directory / "backup", "--no-submissions")
    pool.run_command("explain")
    assert not list_events(pool, "--kind", "deltas_read")
    assert not is_readable(pool, pool.admin_directory, replace(payloads[0], kind=BlobKind.RECORD, round_number=0))
    is_readable(pool, pool.admin_directory, replace(payloads[1], kind=BlobKind.RECORD))
    assert list_events(pool, "--kind", "deltas_read") == [("admin", "deltas_read", 2)]
    pool.run_command("backup", pool.directory / "backup")
    assert ("admin", "deltas_read", 1) in list_events(pool)


def test_events_survive_a_restore(pool: BlockingPool) -> None:
    pool.add_member("first", "--role", "auditor")
    pool.run_command("backup", pool.directory / "backup")
    pool.run_command("revoke", "first")
    expected = pool.run_json_command("events")
    assert 0 < sum(map(len, Backup(pool.directory / "backup").read_events().values())) < len(expected)
    pool.run_coroutine(pool.cluster.stop())
    directories = pool.directory / "backup", pool.directory / "pool", "--output-directory", pool.directory / "restored"
    invoke_command("pool", "restore", *directories)
    pool.run_coroutine(pool.fixture.enter_async_context(LocalCluster(pool.directory / "restored")))
    pool.admin_directory = pool.directory / "restored" / "admin"
    pool.run_command("reconcile", "--wait-s=300")
    assert [event for event in pool.run_json_command("events") if event["kind"] != "keys_changed"] == [
        event for event in expected if event["kind"] != "keys_changed"
    ]


def apply_readers(pool: BlockingPool, *names: str) -> str:
    site = pool.sites[SITES[0]]
    (site.store.directory / "site.toml").write_text(f"[disclosure]\nreaders = {json.dumps(names)}\n")
    output = invoke_command("site", "apply", "-d", site.store.directory)
    readers = load_settings(site.store.directory).disclosure.readers
    site.options = SiteOptions(disclosure_limits=DisclosurePolicy(readers=readers))
    return output


def run_declined_round(pool: BlockingPool, expected_message: str) -> None:
    """The round waits for the declining site until the administrator aborts it."""
    site = pool.sites[SITES[0]]

    async def decline_round() -> None:
        while (current := await site.wait_for_round()).record.round_number < pool.round_number:
            pass
        with pytest.raises(CoframeError, match=expected_message):
            await site.prepare_submission(current)
        await asyncio.gather(site.run_round(current), asyncio.to_thread(pool.run_command, "abort"))

    pool.open_round()
    pool.run_coroutine(decline_round())
    assert read_history(site.store.directory).entries[-1].error_code == DISCLOSURE_LIMIT_CODE


def test_site_declines_an_unlisted_reader_which_never_gets_its_earlier_deltas(pool: BlockingPool) -> None:
    directory, _ = [pool.add_site(name) for name in SITES]
    unlisted = pool.run_round()
    apply_readers(pool, "admin")
    pool.open_round()
    auditor = pool.add_member("Audit Partners", "--role", "auditor")  # It is no reader of the open round.
    listed = pool.finish_round()
    assert [item.is_accepted for item in listed.submissions] == [True, True]
    run_declined_round(pool, "the auditor 'Audit Partners' could read the delta")
    assert "laxer" in apply_readers(pool, "admin", "Audit Partners")
    filled, accepted = run_round_without(pool, SITES[0]), pool.run_round()
    assert listed.submissions[0].payload in filled.list_fill_blobs()
    assert filled.standings == {SITES[0]: Standing(1, 0, 4, 8)}  # Its failed audit is its only offense.

    for report, expected in ((unlisted, True), (listed, False), (filled, False), (accepted, True)):
        for blob in report.list_submitted_blobs():  # The update less the other site's delta would be the listed one.
            assert is_readable(pool, auditor, blob) is expected and is_readable(pool, pool.admin_directory, blob)
    assert is_readable(pool, directory, listed.submissions[0].payload)
    with expect_refusal(Reason.FORBIDDEN, "a backup needs every report, so use an administrator's credentials"):
        pool.run_command("backup", pool.directory / "backup", member_directory=auditor)
    pool.run_command("backup", pool.directory / "backup", "--no-submissions")  # It has the hidden report.
    backup = pool.run_command("backup", pool.directory / "backup", "--json", member_directory=auditor)
    assert json.loads(backup)["missing_blob_count"] >= len(listed.list_submitted_blobs())

    enroll_member(pool, pool.admin_directory, "Audit Partners", "--reissue")
    assert not is_readable(pool, join_member(pool, "Audit Partners"), accepted.submissions[0].payload)
    run_declined_round(pool, "has enrolled 'Audit Partners' again")
    assert "was enrolled again" in apply_readers(pool, "admin", "Audit Partners")
    assert all(item.is_accepted for item in pool.run_round().submissions)
    enroll_member(pool, pool.admin_directory, SITES[0], "--reissue")
    impostor = join_member(pool, SITES[0])
    assert not is_readable(pool, impostor, listed.submissions[0].payload)


def test_unlisted_auditor_gets_no_earlier_verdict_or_error_report(pool: BlockingPool) -> None:
    def send_report(revision: int) -> None:
        scores, settings = (HeldOutScore(revision, 1 << 15, 1 << 15, 0, 0),), load_settings(directory)
        pool.run_coroutine(send_error_report(load_credentials(directory), settings, scores, directory))

    def list_reported_revisions(member_directory: Path) -> list[int]:
        reports = pool.call_api(
            lambda client: client.request("GET", ERROR_REPORTS_PATH, list[Signed[ErrorReport]]),
            load_credentials(member_directory),
        )
        return [signed.message.newest_revision for signed in reports]

    def read_page(member_directory: Path, target: str) -> tuple[int, str]:
        token = pool.run_command("token", member_directory=member_directory).strip()
        return pool.send_request("GET", f"/dashboard/{target}", f"Bearer {token}")

    directory, _ = [pool.add_site(name) for name in SITES]
    pool.run_round()
    apply_readers(pool, "admin")
    pool.run_round()
    send_report(1)
    auditor = pool.add_member("auditor", "--role", "auditor")
    send_report(2)
    assert (list_reported_revisions(pool.admin_directory), list_reported_revisions(auditor)) == ([1], [])
    results = pool.call_api(lambda client: client.list_results(1))
    assert [is_readable(pool, auditor, signed.message.report) for signed in results] == [True, False]
    for arguments in (("explain", 2), ("backup", pool.directory / "backup")):
        with expect_refusal(Reason.FORBIDDEN, "the report of round 2 .* --first-round of at least 4"):
            pool.run_command(*arguments, member_directory=auditor)
    for member_directory, is_shown in ((pool.admin_directory, True), (auditor, False)):
        assert read_page(member_directory, "rounds/2")[0] == (200 if is_shown else 403)
        assert ("/dashboard/rounds/2" in read_page(member_directory, f"site?name={SITES[0]}")[1]) == is_shown
    assert read_page(auditor, "sites")[0] == 200

    apply_readers(pool, "admin", "auditor")
    for _ in range(2):
        pool.run_round()
    send_report(4)
    assert list_reported_revisions(auditor) == [4]
    assert "/dashboard/rounds/3" in read_page(auditor, f"site?name={SITES[0]}")[1]
    summary = json.loads(invoke_command("replay", "--credentials", auditor, "--first-round", 4, "--json"))
    assert summary["round_count"] == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unlisted-reader-reads-reports: backups need them")
def test_unlisted_administrator_gets_no_earlier_verdict(pool: BlockingPool) -> None:
    pool.add_site(SITES[0])
    apply_readers(pool, "admin")
    pool.run_round()
    (result,) = pool.call_api(lambda client: client.list_results(1))
    assert not is_readable(pool, pool.add_member("second", "--role", "administrator"), result.message.report)


def propose_change(pool: BlockingPool, *arguments: object) -> str:
    with expect_refusal(Reason.APPROVAL_REQUIRED, "coframe pool approve [0-9a-f]{16}"):
        pool.run_command(*arguments)
    return pool.run_json_command("approve")[-1]["id"]


def test_second_administrator_approves_a_reader_a_looser_gate_and_the_end_of_approvals(pool: BlockingPool) -> None:
    with expect_refusal(Reason.FORBIDDEN, "one administrator"):
        pool.run_command("require-approval", "on")
    second = pool.add_member("ops2", "--role", "administrator")
    assert "Enroll a third" in pool.run_command("require-approval", "on")
    proposal_id = propose_change(pool, "enroll", "site", "--output-directory", pool.directory / "site")
    pool.run_command("approve", proposal_id, member_directory=second)
    join_member(pool, "site")
    pool.add_member("monitor", "--role", "viewer")
    pool.run_command("configure", "--set=gates.residual_limit=0.5", "--set=rounds.deadline_s=200")

    enrollment = "enroll", "rival", "--role", "auditor", "--output-directory", pool.directory / "rival"
    proposal_id = propose_change(pool, *enrollment)
    assert propose_change(pool, *enrollment) == proposal_id and len(pool.run_json_command("approve")) == 1
    with expect_refusal(Reason.UNAUTHENTICATED):
        join_member(pool, "rival")
    with expect_refusal(Reason.FORBIDDEN, "another administrator"):
        pool.run_command("approve", proposal_id)
    assert "enrolled 'rival' as auditor" in pool.run_command("approve", proposal_id, member_directory=second)
    join_member(pool, "rival")
    (event,) = pool.run_json_command("events", "--member=rival", "--kind=member_enrolled")
    assert (event["actor"], event["approver"]) == ("admin", "ops2")
    pool.run_command("revoke", "rival")
    with pytest.raises(CoframeError, match="no proposal"):
        pool.run_command("approve", proposal_id, member_directory=second)
    pool.run_command("approve", propose_change(pool, "reinstate", "rival"), "--reject", member_directory=second)
    proposal_id = propose_change(pool, "reinstate", "rival")
    target = "/v1/admin/approvals?request=1"
    for _ in range(2):  # A late copy of the approval succeeds, and does not undo the revocation.
        pool.call_api(lambda client: client.request("POST", target, object, proposal_id), load_credentials(second))
        pool.run_command("revoke", "rival")
    assert [kind for _, kind, _ in list_events(pool, "--member=rival")].count("member_reinstated") == 1
    assert not pool.run_json_command("approve")

    stale_id = propose_change(pool, "configure", "--set=delta_access=open")
    proposal_id = propose_change(pool, "configure", "--set=gates.residual_limit=0.75")
    assert pool.run_json_command("configure")["gates"]["residual_limit"] == 0.5
    pool.run_command("resume")
    pool.run_command("approve", proposal_id, member_directory=second)
    assert pool.run_json_command("configure")["gates"]["residual_limit"] == 0.75
    assert not pool.run_json_command("status")["is_paused"]
    with expect_refusal(Reason.CONFLICT, "has changed since the proposal"):
        pool.run_command("approve", stale_id, member_directory=second)

    with pytest.raises(CoframeError, match="Enroll a replacement first"):
        pool.run_command("revoke", "ops2")
    propose_change(pool, "enroll", "ops2", "--reissue", "--output-directory", pool.directory / "stolen")
    pool.run_command("approve", propose_change(pool, "require-approval", "off"), member_directory=second)
    assert "acts alone" in pool.run_command("require-approval")
    pool.run_command("revoke", "admin", member_directory=second)
    assert pool.run_command("approve", member_directory=second) == "No proposal is pending.\n"


def test_viewer_reads_the_status_and_the_metrics_and_no_sites_name(pool: BlockingPool) -> None:
    for name in SITES:
        pool.add_site(name)
    report, viewer = pool.run_round(), pool.add_member("monitor", "--role", "viewer")
    pool.open_round()
    assert pool.run_json_command("status")["round"]["absent_sites"] == SITES
    status = pool.run_command("status", "--json", member_directory=viewer)
    assert json.loads(status)["round"]["absent_count"] == 2 and "site-" not in status
    authorization = "Bearer " + pool.run_command("token", member_directory=viewer).strip()
    for path in ("/metrics", "/dashboard", "/dashboard/rounds"):
        code, body = pool.send_request("GET", path, authorization)
        assert code == 200 and not any(name in body for name in SITES)
    for path in ("/dashboard/rounds/1", "/dashboard/rounds/2", "/dashboard/sites", f"/dashboard/site?name={SITES[0]}"):
        assert pool.send_request("GET", path, authorization)[0] == 403
    for command in ("members", "events", "explain", "approve", "pause"):
        with expect_refusal(Reason.FORBIDDEN):
            pool.run_command(command, member_directory=viewer)
    assert not any(is_readable(pool, viewer, blob) for blob in report.list_blobs())
    assert [reader.name for reader in pool.call_api(lambda client: client.list_readers())] == ["admin"]

    async def record_damaged_member() -> None:
        async with open_metadata(pool.cluster.get_node_directory(0)) as store:
            await record_damage(store, [MEMBER_PREFIX + SITES[0]])

    pool.run_coroutine(record_damaged_member())
    assert MEMBER_PREFIX + SITES[0] in pool.run_command("status", "--json")
    status = pool.run_command("status", "--json", member_directory=viewer)
    assert "are damaged" in status and "site-" not in status
