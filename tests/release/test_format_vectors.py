"""The writers produce the vectors in ``docs/formats``; the readers accept them, and name an unknown version."""

import asyncio
import json
import re
import sqlite3
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any, NamedTuple, get_args

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from coframe.admin.backup import Backup, BackupManifest
from coframe.aggregation.partial_sum import (
    Contribution,
    PartialSum,
    Stripe,
    add_contribution,
    add_packed_sums,
    split_export,
)
from coframe.client.credentials import Credentials, load_credentials, save_credentials
from coframe.client.transport import Exchange
from coframe.datasets import LogOptions
from coframe.model.rounding import DeltaLayer
from coframe.node.settings import NodeSettings, build_address, read_settings, save_settings
from coframe.protocol.api import PoolSettings
from coframe.protocol.authorization import RequestClaim, build_authorization, verify_authorization
from coframe.protocol.encoding import decode_message, encode_message, hash_bytes, hash_message
from coframe.protocol.entry_proofs import EntryIndex, EntryProof
from coframe.protocol.errors import CoframeError, IntegrityError, RefusalError
from coframe.protocol.read_tokens import create_read_token, verify_read_token
from coframe.protocol.report_proofs import ReportIndex, ReportProof
from coframe.protocol.rounds import Receipt
from coframe.protocol.status import MaintenanceStatus
from coframe.replay.pool_history import PoolHistory
from coframe.site import evidence
from coframe.site.declaration import load_settings
from coframe.site.disclosure_policy import PinnedLimits
from coframe.site.invitations import load_invitation, save_invitations
from coframe.site.settings import format_initial_settings
from coframe.site.state import History, HistoryEntry, SiteState, SiteStore, read_history, read_state
from coframe.site.work_directory import WORK_DIRECTORY_NAME
from coframe.storage.blobs.status import read_maintenance_status, write_maintenance_status
from coframe.storage.metadata.sqlite import SqliteStore, create_database
from coframe.storage.record_file import encode_record, is_record
from coframe.testbed import history
from coframe.testbed.summary import Summary, write_summary
from coframe.testbed.workload import Action, RunSpec, Workload
from tests.release import vectors
from tests.release.vectors import IDENTITY, KEY, MESSAGES, read_block, read_vector

UNKNOWN_VERSION = "the format version is 7, expected at most 6"
UNIX_TIME_S = 1_800_000_000

NODE_SETTINGS = NodeSettings(node_index=0, nodes=(build_address("127.0.0.1", 7400),))
HISTORY_ENTRY = HistoryEntry(
    1, UNIX_TIME_S * 1000, None, vectors.SKIP, KEY.sign_message(vectors.RECEIPT), vectors.VERDICT
)
EVIDENCE = evidence.Evidence(evidence.Violation.DROPPED_DELTA, "no verdict", receipt=KEY.sign_message(vectors.RECEIPT))
EVIDENCE_PATH = "evidence/dropped_delta-3b0bd14f93d738e9.json"
SITE_STATE = SiteState(last_committed_round=7, commitment_times_ms=(UNIX_TIME_S * 1000,))


def raise_version(data: bytes) -> bytes:
    """Return a later version of a JSON or TOML file, whose first field is one that version 1 lacks."""
    changed = re.sub(rb'(version"?(?::| = ))[1-6]', rb"\g<1>7", data)
    return b'{"added":0,' + changed[1:] if changed.startswith(b"{") else b"added = 0\n" + changed


@pytest.mark.parametrize(("page", "name"), MESSAGES)
def test_message(page: str, name: str) -> None:
    message, vector = MESSAGES[page, name], read_vector(page, name)
    message_type: Any = type(message)
    if hasattr(message, "signature"):
        message_type = message_type[type(message.message)]
    assert encode_message(message) == vector
    assert decode_message(vector, message_type) == message
    with pytest.raises(RefusalError, match=UNKNOWN_VERSION):
        decode_message(raise_version(vector), message_type)


@pytest.mark.parametrize(("participant", "expected"), [("north", vectors.SUBMISSIONS[1]), ("south", None)])
def test_report_proof(participant: str, expected: Any) -> None:
    vector = read_vector("version-2", f"ReportProof for {participant}")
    receipt = Receipt(1, participant, hash_message(replace(vectors.COMMITMENT, participant=participant)))
    assert encode_message(ReportIndex(vectors.REPORT_2).prove_receipt(receipt)) == vector
    assert decode_message(vector, ReportProof).verify_submission(vectors.RESULT_2.summary, receipt) == expected
    vector = read_vector("proofs", f"EntryProof for {participant}")
    assert encode_message(EntryIndex(vectors.REPORT_3).prove_receipt(receipt)) == vector
    assert decode_message(vector, EntryProof).verify_submission(vectors.RESULT_3.summary, receipt) == expected


def append_site_history(directory: Path) -> None:
    with closing(SiteStore(directory)) as store:
        store.append_history(HISTORY_ENTRY)


def write_site_state(directory: Path) -> None:
    with closing(SiteStore(directory)) as store:
        asyncio.run(store.update_state(**msgspec.structs.asdict(SITE_STATE)))


class StoredFile(NamedTuple):
    vector: bytes
    write: Callable[[Path], object]
    read: Callable[[Path], object]
    expected: object


FILES = {
    "node.toml": StoredFile(
        read_block("node-directory", "node.toml"),
        lambda directory: save_settings(directory, NODE_SETTINGS),
        read_settings,
        NODE_SETTINGS,
    ),
    "site.toml": StoredFile(
        read_block("site-state", "site.toml"),
        lambda directory: (directory / "site.toml").write_text(
            format_initial_settings(Path("/srv/logs"), None, LogOptions(camera="front"), PinnedLimits())
        ),
        lambda directory: (load_settings(directory).data, load_settings(directory).logs),
        (Path("/srv/logs"), LogOptions(camera="front")),
    ),
    "credentials.json": StoredFile(
        read_vector("site-state", "credentials.json"),
        lambda directory: save_credentials(directory, Credentials(IDENTITY, "north", KEY)),
        lambda directory: (load_credentials(directory).identity, load_credentials(directory).key.seed),
        (IDENTITY, KEY.seed),
    ),
    "state.json": StoredFile(
        read_vector("site-state", "state.json"),
        write_site_state,
        read_state,
        SITE_STATE,
    ),
    f"{WORK_DIRECTORY_NAME}/history.json": StoredFile(
        read_vector("site-state", "history.json"), append_site_history, read_history, History((HISTORY_ENTRY,))
    ),
    EVIDENCE_PATH: StoredFile(
        read_vector("site-state", EVIDENCE_PATH),
        lambda directory: evidence.save_evidence(directory, EVIDENCE),
        lambda directory: list(evidence.load_evidence(directory).values()),
        [EVIDENCE],
    ),
}


@pytest.mark.parametrize("name", FILES)
def test_file(tmp_path: Path, name: str) -> None:
    file, path = FILES[name], tmp_path / name
    file.write(tmp_path)
    assert path.read_bytes() == file.vector
    assert file.read(tmp_path) == file.expected
    path.write_bytes(encode_record({}, version=2) if is_record(file.vector) else raise_version(file.vector))
    message = "record version 2, expected 1" if is_record(file.vector) else UNKNOWN_VERSION
    with pytest.raises(CoframeError, match=f"{re.escape(str(tmp_path))}.*{message}"):
        file.read(tmp_path)


def test_site_copies_of_the_pool_records(tmp_path: Path) -> None:
    with closing(SiteStore(tmp_path)) as store:
        store.append_revisions([KEY.sign_message(vectors.GENESIS)])
    assert (store.work_directory / "revisions.jsonl").read_bytes() == b"\n" + read_vector("version-1", "Revision")


def test_invitation_file(tmp_path: Path) -> None:
    path, invitation = tmp_path / "north.json", MESSAGES["credentials", "invitation.json"]
    path.touch(0o644)
    save_invitations(tmp_path, {path.name: invitation})
    assert json.loads(path.read_bytes()) == json.loads(read_vector("credentials", "invitation.json"))
    assert path.stat().st_mode & 0o777 == 0o600
    assert load_invitation(path) == invitation


def test_backup_manifest(tmp_path: Path) -> None:
    path, vector = tmp_path / "backup.json", read_vector("backup", "backup.json")
    path.write_bytes(vector)
    pool_history = PoolHistory(KEY.public_key, (KEY.sign_message(vectors.GENESIS),), ())
    expected = BackupManifest(pool_history, (vectors.ADMINISTRATOR,), PoolSettings(vectors.CONFIG), 0, False)
    assert Backup(tmp_path).manifest == expected
    path.write_bytes(raise_version(vector))
    with pytest.raises(IntegrityError, match=UNKNOWN_VERSION):
        Backup(tmp_path)


def test_maintenance_status(tmp_path: Path) -> None:
    status = MaintenanceStatus(UNIX_TIME_S * 1000, False, 1, 2, 0, 3, 1, 4096, 1024, "node 2 did not answer")
    write_maintenance_status(tmp_path, status)
    vector = read_vector("blobs", "status.json")
    assert (tmp_path / "status.json").read_bytes() == vector
    assert read_maintenance_status(tmp_path) == status
    (tmp_path / "status.json").write_bytes(vector.replace(b'"coded_blob_bytes":0,"coded_piece_bytes":0,', b""))
    assert read_maintenance_status(tmp_path) == status  # As 0.5.0 wrote it.
    (tmp_path / "status.json").write_bytes(raise_version(vector))
    assert read_maintenance_status(tmp_path) is None


async def test_sqlite_database(tmp_path: Path) -> None:
    written_path, loaded_path = tmp_path / "written.sqlite", tmp_path / "loaded.sqlite"
    create_database(written_path)
    store = SqliteStore(written_path)
    await store.transact({}, {"a": b"1", "b": b"2"})
    await store.transact({}, {}, delete_keys=["a"])
    await store.close()
    with closing(sqlite3.connect(written_path)) as connection:
        (version,) = connection.execute("PRAGMA user_version").fetchone()
        dump = "\n".join([f"PRAGMA user_version = {version};", *connection.iterdump(), ""])
    vector = read_block("node-directory", "metadata.sqlite").decode()
    assert dump == vector

    with closing(sqlite3.connect(loaded_path)) as connection:
        connection.executescript(vector)
        store = SqliteStore(loaded_path)
        assert await store.get_range("a", "z") == {"b": b"2"}
        await store.close()
        connection.execute("PRAGMA user_version = 2")
    with pytest.raises(CoframeError, match="has schema version 2, expected 1"):
        SqliteStore(loaded_path)


def test_authorization_header() -> None:
    header = read_vector("messages", "Authorization").decode()
    assert build_authorization(KEY, RequestClaim(KEY.public_key, "GET", "/v1/head", None)) == header
    assert verify_authorization(header, KEY.public_key, "GET", "/v1/head") == (KEY.public_key, None)


def test_read_token() -> None:
    token, pool = read_vector("credentials", "token").decode(), "11" * 32
    assert create_read_token(KEY, pool, UNIX_TIME_S) == token
    assert verify_read_token(token, pool, UNIX_TIME_S - 1) == KEY.public_key
    with pytest.raises(RefusalError, match="expired 0 s ago"):
        verify_read_token(token, pool, UNIX_TIME_S)
    with pytest.raises(RefusalError, match="does not start with coframe1_"):
        verify_read_token(token.replace("coframe1_", "coframe2_"), pool, UNIX_TIME_S - 1)


def test_partial_sum_stripe() -> None:
    values, stripe, partial_sum = np.arange(-150, 150, dtype=np.int32), Stripe(0, 300), PartialSum(300)
    add_contribution(Contribution([DeltaLayer(values)], factor=2, shift=1, checksum_key=0), partial_sum)
    export = bytes(partial_sum.export_stripe(stripe))
    description = f"{len(export)} bytes, first {export[:32].hex()}, BLAKE3 {hash_bytes(export)}"
    assert description.encode() == read_vector("aggregation", "stripe")
    assert np.array_equal(add_packed_sums(stripe, split_export(stripe, export, [stripe]))[:300], values)
    with pytest.raises(IntegrityError, match="not a valid encoding"):
        split_export(stripe, export[:4] + b"\2" + export[5:], [stripe])


def test_simulation_history(tmp_path: Path) -> None:
    workload, site = Workload(run=RunSpec(participant_count=1)), "simulated-0000"
    recorder = history.HistoryRecorder(epoch=100)
    for event in (
        history.RunStarted(
            time_s=0, version=1, unix_time_s=UNIX_TIME_S, pool=KEY.public_key, first_round=1, workload=workload
        ),
        history.CanaryDeclared(time_s=0.5, client=site, patterns=(b"private",)),
        history.UploadsReleased(time_s=1.5, round=1),
        history.FaultChanged(time_s=2.0, phase="injected", index=0, action=Action.KILL, nodes=(0,)),
        history.RevisionHeld(time_s=3.5, client=site, round=1, revision=1, revision_hash="11" * 32),
        history.SiteFailed(time_s=4.5, client=site, round=1, message="fork"),
    ):
        recorder.record_event(event)
    exchange = Exchange(1, "GET", "/v1/rounds/1/outcome?wait_ms=0", None, 102.25, ended_at=102.5, status=204)
    recorder.create_observer(site)(exchange)
    path, vector = tmp_path / "history.jsonl", read_block("simulation", "history.jsonl")
    written = recorder.drain_lines()
    assert written.splitlines()[1:] == vector.splitlines()[1:]  # The workload in the first line has gained keys.
    assert recorder.drain_lines() == b""

    path.write_bytes(vector)
    events = list(history.read_history(path))
    assert {type(event) for event in events} == set(get_args(history.Event))
    assert events[0].workload == workload
    path.write_bytes(written)
    assert list(history.read_history(path)) == events
    path.write_bytes(raise_version(vector))
    with pytest.raises(IntegrityError, match=f"line 1 .*{UNKNOWN_VERSION}"):
        list(history.read_history(path))


def test_simulation_summary(tmp_path: Path) -> None:
    vector = read_vector("simulation", "summary.json")
    write_summary(tmp_path, msgspec.json.decode(vector, type=Summary))
    assert json.loads((tmp_path / "summary.json").read_bytes()) == json.loads(vector)
