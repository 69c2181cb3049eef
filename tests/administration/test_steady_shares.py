"""Steady shares on real nodes: absences, a node's loss, lost references, a revert, a restore, retention and replay."""

import asyncio
import dataclasses
import json
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import nullcontext
from pathlib import Path

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin.backup import Backup, _fetch_manifest, _save_blobs
from coframe.admin.restored_blobs import BlobPlacement
from coframe.aggregation.definition import PoolDefinition
from coframe.client.transport import PoolClient
from coframe.node.settings import read_settings, save_settings
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.errors import IntegrityError
from coframe.protocol.report_extracts import ReportExtract
from coframe.protocol.retention_window import RetentionWindow, build_retention_window
from coframe.protocol.rounds import RoundReport
from coframe.replay.bundle import Bundle, get_blob_path
from coframe.replay.history_checks import check_report
from coframe.replay.pool_history import list_replayed_blobs
from coframe.replay.verification import replay_bundle, replay_pool
from coframe.site.enrollment import join_pool
from coframe.site.invitations import load_invitation
from coframe.storage.blobs.directory import PieceDirectory, get_submission_directory
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import create_definition, remove_gate_limits

pytestmark = [pytest.mark.xdist_group("steady_shares"), pytest.mark.usefixtures("fixed_secrets")]

PRESENT = "east", "north", "south"


def create_open_definition() -> PoolDefinition:
    definition = create_definition(local_steps=20, quorum=4)
    config = replace(definition.config, gates=remove_gate_limits(definition.config.gates))
    return dataclasses.replace(definition, config=config)


def run_first_round(pool: BlockingPool) -> RoundReport:
    """Later rounds close as soon as the sites of ``PRESENT`` have submitted."""
    for name in (*PRESENT, "west"):
        pool.add_site(name)
    report = pool.run_round()
    settings = "quorum=3", "deadline_s=1", "extension_s=200"
    pool.run_command("configure", *(f"--set=rounds.{setting}" for setting in settings))
    return report


def list_pieces(pool: BlockingPool, blob: BlobRef) -> list[Path]:
    directory = get_submission_directory(pool.cluster.get_node_directory(0).blobs_directory)
    return list(directory.glob(f"{blob.round_number}/{blob.digest}*"))


def restart_node(pool: BlockingPool, change: Callable[[], object]) -> None:
    pool.run_coroutine(pool.cluster.stop_node(0))
    change()
    pool.cluster.start_node(0)
    pool.run_coroutine(pool.cluster.wait_until_ready())


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory, fixed_secrets: None) -> Iterator[BlockingPool]:
    """``west`` is absent from round 2 on, except in round 4, which reverts. A node is lost during round 3."""
    with start_pool(tmp_path_factory.mktemp("steady_shares"), create_open_definition(), 3) as pool:
        run_first_round(pool)
        pool.run_round(PRESENT)
        pool.open_round()
        pool.cluster.kill_node(0)
        pool.finish_round(PRESENT)
        pool.cluster.start_node(0)
        pool.run_coroutine(pool.cluster.wait_until_ready())
        pool.run_command("revert", 1)
        pool.run_command("configure", "--set=rounds.quorum=4")
        pool.run_round()
        pool.run_command("configure", "--set=rounds.quorum=3")
        pool.run_round(PRESENT)
        pool.run_command("revoke", "west")
        pool.run_round(PRESENT)
        pool.run_command("export", pool.directory / "bundle")
        yield pool


@pytest.fixture(scope="module")
def reports(pool: BlockingPool) -> dict[int, RoundReport]:
    bundle = Bundle(pool.directory / "bundle")
    return {result.message.round_number: bundle.read_report(result.message) for result in bundle.results}


def test_absent_site_is_filled_until_a_revert_or_its_revocation(reports: dict[int, RoundReport]) -> None:
    assert [report.skip for report in reports.values()] == [None] * 6
    fills = [report.review.fill_weights for report in reports.values()]
    assert [list(weights or ()) for weights in fills] == [[], ["west"], ["west"], [], ["west"], []]
    assert reports[3].list_fill_blobs()[0] == reports[1].submissions[-1].payload
    assert (reports[4].shares, reports[4].record.shares_hash) == (UNSET, UNSET)
    assert reports[5].list_fill_blobs()[0] == reports[4].submissions[-1].payload
    assert list(reports[6].shares.sites) == list(PRESENT)
    assert list(reports[6].get_next_history().shares.sites) == list(PRESENT)


def test_record_names_the_shares_only_by_their_hash(pool: BlockingPool, reports: dict[int, RoundReport]) -> None:
    report, history = reports[3], Bundle(pool.directory / "bundle").history
    assert report.record.shares_hash == hash_message(reports[2].get_next_history().shares)
    assert b"west" not in encode_message(report.record) + encode_message(reports[4].record)
    forged = replace(report, shares=replace(report.shares, rate=report.shares.rate + 1))
    config = pool.call_api(lambda client: client.download_message(report.record.config, type(pool.definition.config)))
    with pytest.raises(IntegrityError, match="the hash of the shares"):
        check_report(history, history.results[2].message, forged, config)


@pytest.mark.parametrize("first_round", [1, 3, 5])
def test_replay_matches_from_any_round(pool: BlockingPool, reports: dict[int, RoundReport], first_round: int) -> None:
    directory = pool.directory / f"bundle-{first_round}"
    pool.run_command("export", directory, "--first-round", first_round)
    live = pool.call_api(lambda client: replay_pool(client, 1, first_round=first_round))
    stored = asyncio.run(replay_bundle(directory, 1))
    assert live.head_hash == stored.head_hash == hash_message(reports[6].revision)
    assert live.unchecked == ()
    # A bundle has no earlier round, which would link its first members to the root's signature.
    omission = (
        f"that administrators signed the members and settings from round {first_round} until their next verified "
        "change, since the round before it is not in the replay"
    )
    assert stored.unchecked == (() if first_round == 1 else (omission,))


def test_site_replays_its_own_verdicts(pool: BlockingPool, reports: dict[int, RoundReport]) -> None:
    summary = json.loads(invoke_command("replay", "--credentials", pool.sites["east"].store.directory, "--json"))
    assert summary["head_hash"] == hash_message(reports[6].revision)


@pytest.mark.parametrize("wrong_node_count", [1, 2])
def test_site_replay_fails_only_if_a_majority_sends_wrong_extracts(
    pool: BlockingPool, monkeypatch: pytest.MonkeyPatch, wrong_node_count: int
) -> None:
    get_extract, node_indices = PoolClient.get_report_extract, []

    async def get_wrong_extract(client: PoolClient, round_number: int) -> ReportExtract:
        extract = await get_extract(client, round_number)
        node_indices.append(client.connection.node_index)
        is_wrong = node_indices[-1] in list(dict.fromkeys(node_indices))[:wrong_node_count]
        return replace(extract, secret="0" * 64) if is_wrong else extract

    monkeypatch.setattr(PoolClient, "get_report_extract", get_wrong_extract)
    with pytest.raises(IntegrityError, match="round secret") if wrong_node_count > 1 else nullcontext():
        invoke_command("replay", "--credentials", pool.sites["east"].store.directory, "--first-round", 6)
    assert len(set(node_indices)) == 2


def test_backup_has_the_references(pool: BlockingPool, reports: dict[int, RoundReport]) -> None:
    pool.run_command("backup", directory := pool.directory / "backup")
    assert all(get_blob_path(directory, blob).exists() for blob in reports[5].list_fill_blobs())


@pytest.mark.parametrize("first_round", range(1, 7))
def test_window_needs_exactly_the_expired_payloads_that_its_rounds_can_read(reports, first_round: int) -> None:
    window = build_retention_window(reports[first_round])
    replayed = {blob for number in range(first_round, 7) for blob in list_replayed_blobs(reports[number])}
    assert window.references == {blob for blob in replayed if not RetentionWindow(first_round - 1).is_needed(blob)}


def test_restore_places_the_references_of_the_retained_rounds(pool: BlockingPool, reports, tmp_path: Path) -> None:
    pool.run_command("backup", tmp_path / "backup")
    settings = read_settings(pool.cluster.get_node_directory(0).path)
    settings = replace(settings, storage=replace(settings.storage, retention_round_count=2))
    directories = [tmp_path / str(index) for index in range(settings.node_count)]
    BlobPlacement(Backup(tmp_path / "backup"), [settings] * settings.node_count).copy_blobs(directories, None)
    pieces = [piece for path in directories for piece in PieceDirectory(path, 0, settings.storage).list_pieces(4)]
    assert {piece.blob for piece in pieces if piece.blob.kind is BlobKind.SUBMISSION} == {
        reports[5].list_fill_blobs()[0]
    }


@pytest.mark.parametrize(("retention_round_count", "first_round"), [(2, 5), (4, 3), (0, 1)])
def test_backup_requests_of_the_expired_rounds_only_the_references(
    pool: BlockingPool, reports, tmp_path: Path, retention_round_count: int, first_round: int
) -> None:
    """A retention of 2 has applied. The pool has every round, as after a restore with a longer one."""

    async def save_blobs(client) -> None:
        manifest = await _fetch_manifest(client, tmp_path, True)
        manifest = replace(manifest, expired_round=4, retention_round_count=retention_round_count)
        await _save_blobs(client, Backup(tmp_path, manifest), None)

    pool.call_api(save_blobs)
    blobs = {blob for report in reports.values() for blob in report.list_submitted_blobs()}
    expected = {blob for blob in blobs if blob.round_number >= first_round}
    expected |= blobs & set(reports[first_round].list_fill_blobs())
    assert {blob for blob in blobs if get_blob_path(tmp_path, blob).exists()} == expected


def test_round_publishes_without_a_lost_reference(tmp_path: Path) -> None:
    with start_pool(tmp_path, create_open_definition()) as pool:
        reference = run_first_round(pool).submissions[-1].payload
        blobs_directory = pool.cluster.get_node_directory(0).blobs_directory

        def delete_reference() -> None:
            for directory in blobs_directory.glob("working-*"):
                shutil.rmtree(directory)
            for path in list_pieces(pool, reference):
                path.unlink()

        pool.sites["west"].kept_rounds.remove_rounds(1)  # Otherwise the site returns it.
        restart_node(pool, delete_reference)
        report = pool.run_round(PRESENT)
        assert (report.skip, report.get_omitted_sites(), report.review.fill_weights) == (None, ("west",), UNSET)
        summary = pool.call_api(lambda client: replay_pool(client, 1, first_round=2))
        assert summary.unchecked == ("that round 2 could not read or align the reference delta of 'west'",)


def test_round_of_version_5_omits_a_revoked_site(tmp_path: Path) -> None:
    definition = create_open_definition()
    with start_pool(tmp_path, dataclasses.replace(definition, config=replace(definition.config, version=5))) as pool:
        run_first_round(pool)
        pool.run_command("revoke", "west")
        report = pool.run_round(PRESENT)
        assert (report.version, report.review.fill_weights, report.get_omitted_sites()) == (5, UNSET, ("west",))
        assert list(report.get_next_history().shares.sites) == list(PRESENT)
        assert pool.call_api(lambda client: replay_pool(client, 1)).unchecked == ()


def test_site_that_was_revoked_during_an_aborted_round_has_no_fill(tmp_path: Path) -> None:
    with start_pool(tmp_path, create_open_definition()) as pool:
        run_first_round(pool)
        pool.run_command("revoke", "west")
        pool.open_round()
        pool.run_command("abort")
        pool.run_command("reinstate", "west")
        report = pool.run_round(PRESENT)
        assert (report.skip, report.review.fill_weights, list(report.shares.sites)) == (None, UNSET, list(PRESENT))
        assert pool.call_api(lambda client: replay_pool(client, 1)).head_hash == hash_message(report.revision)


def test_delta_of_a_key_that_was_reissued_between_two_rounds_is_no_fill(tmp_path: Path) -> None:
    with start_pool(tmp_path, create_open_definition()) as pool:
        run_first_round(pool)
        (enrollment,) = pool.run_json_command("enroll", "--output-directory", tmp_path / "new", "--reissue", "west")
        pool.run_coroutine(join_pool(tmp_path / "new west", load_invitation(Path(enrollment["invitation"]))))
        pool.open_site("new west", tmp_path / "new west")
        report = pool.run_round(PRESENT)
        assert (report.skip, report.review.fill_weights, report.get_omitted_sites()) == (None, UNSET, ("west",))
        assert pool.call_api(lambda client: replay_pool(client, 1)).unchecked == ()


def test_retention_keeps_a_reference_while_a_retained_round_reads_it(tmp_path: Path) -> None:
    with start_pool(tmp_path, create_open_definition()) as pool:
        *others, reference = (submission.payload for submission in run_first_round(pool).submissions)
        path = pool.cluster.get_node_directory(0).path
        settings = read_settings(path)
        storage = replace(settings.storage, retention_round_count=1)
        restart_node(pool, lambda: save_settings(path, replace(settings, storage=storage)))
        for _ in range(2):
            report = pool.run_round(PRESENT)
        wait_until(lambda: not any(list_pieces(pool, blob) for blob in others))
        assert report.list_fill_blobs()[0] == reference
        assert pool.call_api(lambda client: replay_pool(client, 1, first_round=3)).unchecked == ()
        pool.run_command("revoke", "west")
        pool.run_round(PRESENT)
        wait_until(lambda: not list_pieces(pool, reference))
