"""Requests every route and every stored blob as a site and without credentials, and searches the replies.

Release 0.4.0 runs two rounds of version 2. This release runs two more, in the version that `pool upgrade` of release
0.5.0 or of this release has set.
They have penalties, a failed audit, a suspension and absences.
"""

import asyncio
import itertools
import re
import ssl
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass
from http.client import HTTPSConnection
from urllib.parse import urlsplit

import pytest

from coframe.client.credentials import load_credentials
from coframe.client.transport import PoolClient
from coframe.model.data import Transitions
from coframe.node.api.application import ROUTES
from coframe.node.api.member_routes import UNENROLLED_KEY_HANDLERS
from coframe.protocol.api import format_blob_target
from coframe.protocol.authorization import RequestClaim, build_authorization
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.encoding import FORMAT_VERSION, encode_message, hash_bytes, hash_message
from coframe.protocol.error_reports import ERROR_REPORT_PATH, ERROR_REPORTS_PATH, ErrorReport, HeldOutScore
from coframe.protocol.members import Roster
from coframe.protocol.pool_log import LOG_SYNC_PATH, WitnessReport
from coframe.protocol.rounds import RoundReport
from coframe.protocol.signatures import Signed
from coframe.protocol.status import MEMBER_STATUS_PATH, STATUS_PATH
from coframe.site.contributor import Contributor, TrainingJob
from tests.release.previous_release import run_with_release_tests
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import OPEN_GATES, WrongRootContributor, create_definition

pytestmark = pytest.mark.xdist_group("site_anonymity")

OBSERVER = "m-observer"
COPIERS = ("a-copier", "z-copier")
OTHER_SITES = (*COPIERS, "b-forger", "c-honest", "d-honest", "x-honest", "y-absent")
REPORTED_RATIO = 61_803_398
DASHBOARD_PATHS = ("/", "/dashboard", "/dashboard/rounds", "/dashboard/rounds/1", "/dashboard/sites", "/metrics")
OTHER_PATHS = (
    f"/v1/round?version={FORMAT_VERSION}",
    "/v1/trust",
    "/health",
    "/ready",
    "/v1/capacity",
    "/v1/progress",
    "/dashboard/site?name=x",
    STATUS_PATH,
    MEMBER_STATUS_PATH,
)


class CopyingContributor(Contributor):
    def sample_transitions(self, job: TrainingJob) -> Transitions:
        return self.source.sample_transitions(64 * job.config.recipe.local_steps, b"")


@dataclass
class Snapshot:
    replies: dict[str, bytes]  # By request.
    reports: list[RoundReport]
    secrets: set[str]  # Every value that names or identifies another site.

    def find_leaks(self) -> set[str]:
        """Return the requests whose replies hold one of ``secrets``, unless the request itself does."""
        tokens = {secret.encode() for secret in self.secrets}
        pattern = re.compile(rb"[0-9a-f]{64,128}|" + "|".join(OTHER_SITES).encode())
        return {
            request
            for request, body in self.replies.items()
            if any(token.decode() not in request for token in tokens.intersection(pattern.findall(body)))
        }


def list_requests(pool: BlockingPool) -> Iterator[tuple[str, str]]:
    paths = [(route.method, route.path) for route in ROUTES if "{digest}" not in route.path]
    paths += [("POST", path) for path in UNENROLLED_KEY_HANDLERS]
    paths += [("GET", path) for path in (*DASHBOARD_PATHS, *OTHER_PATHS)]
    for (method, path), number in itertools.product(paths, range(pool.round_number + 2)):
        yield method, re.sub(r"\{\w+\}", "0", path.replace("{round_number}", str(number)))


def list_stored_blobs(pool: BlockingPool) -> list[BlobRef]:
    paths = (path for kind in BlobKind for path in (pool.directory / "pool").rglob(f"{kind}/*/*"))
    return [
        BlobRef(BlobKind(path.parts[-3]), int(path.parts[-2]), path.name[:64], path.stat().st_size) for path in paths
    ]


def take_snapshot(pool: BlockingPool, reports: list[RoundReport]) -> Snapshot:
    credentials, replies = pool.sites[OBSERVER].pool.credentials, {}
    identity = credentials.identity
    context = ssl.create_default_context(cadata=identity.ca_certificate)

    def send_request(method: str, target: str, is_signed: bool = True, body: bytes = b"") -> None:
        header = build_authorization(credentials.key, RequestClaim(identity.pool_id, method, target, hash_bytes(body)))
        with closing(HTTPSConnection(urlsplit(identity.node_urls[0]).netloc, context=context)) as connection:
            connection.request(method, target, body, {"Authorization": header} if is_signed else {})
            response = connection.getresponse()
            assert response.status < 500 and response.status != 429
            replies[f"{method} {target}" + " unsigned" * (not is_signed)] = response.read() + bytes(response.headers)

    for method, target in dict.fromkeys(list_requests(pool)):
        send_request(method, target)
        if "/rounds/" not in target or "/rounds/1" in target:
            send_request(method, target, is_signed=False)
    send_request("POST", LOG_SYNC_PATH, body=encode_message(WitnessReport(None, None)))
    assert b'"ciphertext"' in replies[f"POST {LOG_SYNC_PATH}"]
    assert b'"phase"' in replies[f"GET /v1/round?version={FORMAT_VERSION}"]
    for report in reports:
        number = report.record.round_number
        if (outcome := pool.run_coroutine(pool.sites[OBSERVER].pool.get_outcome(number))).submission is not None:
            send_request("POST", f"/v1/rounds/{number}/proof", body=encode_message(outcome.submission.receipt))
    named_blobs = {blob.digest: blob for report in reports for blob in report.list_blobs()}
    named_blobs |= {item.message.report.digest: item.message.report for item in pool.call_api(PoolClient.list_results)}
    assert named_blobs.keys() <= {stored.digest for stored in list_stored_blobs(pool)}
    for stored in list_stored_blobs(pool):
        blob = named_blobs.get(stored.digest, stored)
        for kind, number in {(blob.kind, blob.round_number), (BlobKind.RECORD, 0)}:
            send_request("GET", format_blob_target(BlobRef(kind, number, blob.digest, blob.size)))

    secrets = {*OTHER_SITES, *(pool.sites[name].pool.credentials.key.public_key for name in OTHER_SITES)}
    for submission in (item for report in reports for item in report.submissions if item.participant != OBSERVER):
        secrets |= {submission.commitment.signature, submission.commitment.message.trace_root}
        secrets |= {blob.digest for blob in submission.list_blobs()}
    return Snapshot(replies, list(reports), secrets)


def send_error_report(pool: BlockingPool, name: str) -> None:
    client = pool.sites[name].pool
    key, score = client.credentials.key, HeldOutScore(0, REPORTED_RATIO, REPORTED_RATIO, 0, 0)
    report = ErrorReport(client.credentials.identity.pool_id, name, key.public_key, (score,))
    pool.run_coroutine(client.request("PUT", ERROR_REPORT_PATH, object, key.sign_message(report)))


def open_gates(pool: BlockingPool) -> None:
    pool.run_command("configure", *(option for option in OPEN_GATES if "max_penalty" not in option))


OLD_ROUNDS_PROGRAM = """
import pathlib
from tests.administration.test_site_anonymity import *

with start_pool(pathlib.Path(sys.argv[1]), create_definition(20, 2, format_version=2)) as pool:
    contributors = {name: CopyingContributor(pool.create_source(1)) for name in COPIERS}
    contributors["b-forger"] = WrongRootContributor(pool.create_source(2))
    for name in (OBSERVER, *OTHER_SITES):
        pool.add_site(name, contributors.get(name))
        send_error_report(pool, name)
    open_gates(pool)
    pool.run_round()
    pool.run_command("revoke", "y-absent")
    pool.run_round([name for name in pool.sites if name != "y-absent"])
"""
UPGRADE_PROGRAM = """
import pathlib
from tests.administration.test_site_anonymity import *

with start_pool(pathlib.Path(sys.argv[1]), create_definition(20, 2)) as pool:
    fingerprint = pool.run_json_command("upgrade")["root_fingerprint"]
    for path in (pool.directory / "members").glob("*/credentials.json"):
        pool.run_command("confirm-root", fingerprint, member_directory=path.parent)
"""


@pytest.fixture(scope="module", params=[5, FORMAT_VERSION])
def version(request: pytest.FixtureRequest) -> int:
    return request.param


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory, version: int) -> Iterator[BlockingPool]:
    directory = tmp_path_factory.mktemp("anonymity")
    asyncio.run(run_with_release_tests("0.4.0", OLD_ROUNDS_PROGRAM, directory))
    if version == 5:
        asyncio.run(run_with_release_tests("0.5.0", UPGRADE_PROGRAM, directory))
    site_directories = {load_credentials(path).name: path for path in (directory / "members").iterdir()}
    with start_pool(directory, create_definition(20, 2)) as pool:
        pool.round_number = 2
        contributors = {name: CopyingContributor(pool.create_source(1)) for name in COPIERS}
        contributors["b-forger"] = WrongRootContributor(pool.create_source(2))
        for name in (OBSERVER, *OTHER_SITES):
            pool.open_site(name, site_directories[name], contributors.get(name))
        if version == 5:  # The sites had not run since that upgrade, so the administrator is still the witness.
            pool.run_coroutine(pool.fixture.run_command("reconcile", "--no-other-copies"))
        yield pool


@pytest.fixture(scope="module")
def snapshots(pool: BlockingPool, version: int) -> dict[str, Snapshot]:
    def run_round(*absent_names: str) -> None:
        reports.append(pool.run_round([name for name in pool.sites if name not in absent_names]))

    async def fetch_reports(client: PoolClient) -> list[RoundReport]:
        return [await client.download_message(item.message.report, RoundReport) for item in await client.list_results()]

    reports = pool.call_api(fetch_reports)
    snapshots = {"version 2": take_snapshot(pool, reports)}
    if version == FORMAT_VERSION:
        fingerprint = pool.run_json_command("upgrade")["root_fingerprint"]
        for path in (pool.directory / "members").glob("*/credentials.json"):
            pool.run_command("confirm-root", fingerprint, member_directory=path.parent)
    open_gates(pool)
    snapshots["upgraded"] = take_snapshot(pool, reports)
    run_round("y-absent")
    pool.run_command("revoke", OBSERVER)
    run_round("y-absent", OBSERVER)
    pool.run_command("reinstate", OBSERVER)
    return snapshots | {"new rounds": take_snapshot(pool, reports)}


def test_rounds_have_something_to_hide(snapshots: dict[str, Snapshot], version: int) -> None:
    _, second, third, fourth = reports = snapshots["new rounds"].reports
    assert [report.version for report in reports] == [2, 2, version, version]
    assert set(COPIERS) <= second.record.history.penalties.keys() and set(COPIERS) <= third.penalties.keys()
    assert "b-forger" in fourth.standings
    assert OBSERVER not in {submission.participant for submission in fourth.submissions}
    for report in (second, third):
        reputations = {item.participant: item.verdict.measurements.reputation for item in report.submissions}
        assert reputations["a-copier"] < reputations[OBSERVER]


@pytest.mark.parametrize("stage", ["version 2", "upgraded", "new rounds"])
def test_no_reply_names_another_site(snapshots: dict[str, Snapshot], stage: str) -> None:
    snapshot = snapshots[stage]
    assert snapshot.find_leaks() == set()
    assert OBSERVER.encode() in snapshot.replies["GET /v1/rounds/1/extract"]
    submitted_blobs = [blob for report in snapshot.reports for blob in report.list_submitted_blobs()]
    for blob in (blob for blob in submitted_blobs if blob.digest in snapshot.secrets):
        assert b'"forbidden"' in snapshot.replies[f"GET {format_blob_target(blob)}"][:400]


def test_no_reply_has_a_weight_total_or_links_two_rounds(snapshots: dict[str, Snapshot]) -> None:
    snapshot = snapshots["new rounds"]
    assert not [request for request, body in snapshot.replies.items() if b"total_weight" in body]
    assert b'"weight"' not in b"".join(body for request, body in snapshot.replies.items() if "/rounds/4/" in request)
    third, fourth = (
        set(re.findall(rb"[0-9a-f]{64}", b"".join(body for key, body in snapshot.replies.items() if prefix in key)))
        for prefix in ("/rounds/3/", "/rounds/4/")
    )
    record, revision = snapshot.reports[3].record, snapshot.reports[2].revision
    public = encode_message([record, revision, hash_message(revision)]) + snapshot.replies["GET /v1/member"]
    public += snapshot.replies["GET /v1/trust"]
    assert {token for token in third & fourth if token not in public} == set()


@pytest.mark.parametrize("stage", ["version 2", "new rounds"])
def test_no_reply_has_an_error_report(pool: BlockingPool, snapshots: dict[str, Snapshot], stage: str) -> None:
    reports = pool.call_api(lambda client: client.request("GET", ERROR_REPORTS_PATH, list[Signed[ErrorReport]]))
    assert {signed.message.site for signed in reports} == {OBSERVER, *OTHER_SITES}
    replies = snapshots[stage].replies
    assert b'"forbidden"' in replies[f"GET {ERROR_REPORTS_PATH}"]
    tokens = [b"%d" % REPORTED_RATIO, b"site_errors", *(signed.signature.encode() for signed in reports)]
    assert not [request for request, body in replies.items() if any(token in body for token in tokens)]


def test_refusal_does_not_tell_whether_a_roster_exists(pool: BlockingPool, snapshots: dict[str, Snapshot]) -> None:
    credentials, replies = pool.sites[OBSERVER].pool.credentials, []
    roster = snapshots["new rounds"].reports[0].record.roster
    for digest in (roster.digest, "0" * 64):
        target = format_blob_target(BlobRef(roster.kind, 0, digest, roster.size))
        header = build_authorization(credentials.key, RequestClaim(credentials.identity.pool_id, "GET", target, None))
        status, body = pool.send_request("GET", target, header)
        replies.append((status, body.replace(digest, "")))
    assert replies[0] == replies[1]


def test_roster_index_is_not_the_rank_of_the_name(pool: BlockingPool, snapshots: dict[str, Snapshot]) -> None:
    ranks, indices = [], []
    for report in snapshots["new rounds"].reports[::2]:
        roster = pool.call_api(lambda client, blob=report.record.roster: client.download_message(blob, Roster))
        for rank, name in enumerate(sorted(roster.public_keys.keys() - {"y-absent"})):
            entry = pool.run_coroutine(pool.sites[name].pool.get_roster_entry(report.record.round_number))
            ranks.append(rank)
            indices.append(entry.index)
    assert indices[:6] != ranks[:6] or indices[-6:] != ranks[-6:]  # Both equal by chance less than once in a million.


@pytest.mark.parametrize("name", [OBSERVER, "a-copier", "b-forger"])
def test_site_replays_both_versions_from_its_extracts(
    pool: BlockingPool, snapshots: dict[str, Snapshot], name: str
) -> None:
    head_hash = hash_message(snapshots["new rounds"].reports[-1].revision)
    for directory in (pool.sites[name].store.directory, *([pool.admin_directory] * (name == OBSERVER))):
        assert f"Head hash: {head_hash}" in invoke_command("replay", "--credentials", directory, "--threads=1")
