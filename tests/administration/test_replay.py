import asyncio
import json
import os
import random
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.alignment import generate_frame
from coframe.protocol.blobs import BlobKind, describe_blob
from coframe.protocol.encoding import decode_message, encode_message, hash_message
from coframe.protocol.errors import CoframeError, IntegrityError, Reason
from coframe.protocol.gate_config import GateHistory
from coframe.protocol.members import Roster
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Refusal, RoundReport, Verdict
from coframe.protocol.signatures import SigningKey
from coframe.replay.bundle import MANIFEST_NAME, Bundle, BundleManifest, get_blob_path
from coframe.replay.pool_history import list_genesis_blobs
from coframe.replay.verification import ReplaySummary, replay_bundle
from coframe.site.contributor import Contributor
from tests.administration.forged_reports import Forgery
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import OPEN_GATES, WrongRootContributor, create_definition

pytestmark = [pytest.mark.xdist_group("replay"), pytest.mark.usefixtures("fixed_secrets")]


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[BlockingPool]:
    """Round 1 refuses a forger, round 2 publishes, round 3 misses its quorum, and round 4 follows a revert."""
    with start_pool(tmp_path_factory.mktemp("replay"), create_definition(local_steps=20, quorum=2)) as pool:
        source = pool.create_source(7)
        pool.add_site("forger", WrongRootContributor(source))
        pool.add_site("honest")
        pool.add_site("rotated", Contributor(source, generate_frame(b"frame")))
        pool.run_command("configure", *OPEN_GATES)
        pool.run_round()
        pool.run_round(["honest", "rotated"])
        pool.run_command("reinstate", "forger")
        pool.run_command("configure", "--set=rounds.quorum=3")
        pool.run_round()
        pool.run_command("configure", "--set=rounds.quorum=2")
        pool.run_command("revert", 1)
        pool.run_round(["honest", "rotated"])
        pool.run_command("export", pool.directory / "bundle")
        yield pool


@pytest.fixture
def bundle_directory(pool: BlockingPool, tmp_path: Path) -> Path:
    return shutil.copytree(pool.directory / "bundle", tmp_path / "bundle")


def run_replay(directory: Path) -> ReplaySummary:
    return asyncio.run(replay_bundle(directory, thread_count=2))


def list_files(directory: Path) -> list[Path]:
    return sorted(path for path in directory.rglob("*") if path.is_file())


def test_bundle_and_live_pool_replay_to_the_head(pool: BlockingPool, bundle_directory: Path) -> None:
    head_hash = hash_message(pool.call_api(lambda client: client.get_head()).message)
    offline = json.loads(invoke_command("replay", bundle_directory, "--json", "--head-hash", head_hash))
    counts = [offline[name] for name in ("round_count", "head_revision", "submission_count", "accepted_count")]
    assert counts == [4, 3, 10, 8]
    assert json.loads(invoke_command("replay", "--credentials", pool.admin_directory, "--json")) == offline


@pytest.mark.parametrize(("thread_count", "core_type"), [(1, "Prescott"), (7, "Sandybridge")])
def test_replay_is_independent_of_threads_and_blas(bundle_directory: Path, thread_count: int, core_type: str) -> None:
    command = [sys.executable, "-m", "coframe", "replay", bundle_directory, "--json", f"--threads={thread_count}"]
    environment = os.environ | {"OPENBLAS_CORETYPE": core_type, "OPENBLAS_NUM_THREADS": str(thread_count)}
    output = subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE).stdout
    assert tuple(json.loads(output)["revision_hashes"]) == run_replay(bundle_directory).revision_hashes


def test_child_processes_replay_equally_and_exit(bundle_directory: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    expected, child_counts = run_replay(bundle_directory), [len(psutil.Process().children())]
    monkeypatch.setattr("coframe.replay.verification.MIN_DELTAS_FOR_PROCESSES", 0)

    def count_children(*_: int) -> None:
        child_counts.append(len(psutil.Process().children()))

    assert asyncio.run(replay_bundle(bundle_directory, 2, count_children)) == expected
    assert len(psutil.Process().children()) == child_counts[0] == child_counts[-1] - 2


@pytest.mark.parametrize("option", ["--pool-key", "--head-hash"])
def test_other_pool_or_head_is_refused(bundle_directory: Path, option: str) -> None:
    with pytest.raises(IntegrityError, match=f"expected {'0' * 64}"):
        invoke_command("replay", bundle_directory, option, "0" * 64)


def test_range_of_rounds_replays_alone(pool: BlockingPool, tmp_path: Path) -> None:
    pool.run_command("export", tmp_path, "--first-round", 2, "--last-round", 3)
    summary = run_replay(tmp_path)
    assert (summary.first_round, summary.round_count, summary.head_revision) == (2, 2, 2)
    with pytest.raises(CoframeError, match="round 9 has not ended"):
        pool.run_command("export", tmp_path / "later", "--last-round", 9)


def test_export_fsyncs_its_blobs_before_the_manifest_exists(
    pool: BlockingPool, bundle_directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def record_fsync(descriptor: int) -> None:
        if not (bundle_directory / MANIFEST_NAME).exists():
            synced_inodes.add(os.fstat(descriptor).st_ino)
        fsync(descriptor)

    fsync, synced_inodes = os.fsync, set[int]()
    (bundle_directory / MANIFEST_NAME).unlink()
    list_files(bundle_directory)[0].unlink()  # This blob is downloaded, and the others are reused.
    monkeypatch.setattr(os, "fsync", record_fsync)
    pool.run_command("export", bundle_directory)
    paths = list((bundle_directory / "blobs").glob("*/*"))
    assert paths and {path.stat().st_ino for path in (*paths, *(path.parent for path in paths))} <= synced_inodes


def test_interrupted_export_resumes(pool: BlockingPool, bundle_directory: Path) -> None:
    with pytest.raises(CoframeError, match="is not empty"):
        pool.run_command("export", bundle_directory)
    (bundle_directory / MANIFEST_NAME).unlink()
    first, second, *_ = list_files(bundle_directory)
    first.write_bytes(b"torn")
    second.rename(second.with_suffix(".partial"))
    pool.run_command("export", bundle_directory)
    assert run_replay(bundle_directory).round_count == 4


@pytest.mark.parametrize("cause", ["modified", "truncated", "extended", "missing"])
def test_damaged_file_is_named(bundle_directory: Path, cause: str) -> None:
    """One file of each kind. Replay reads every file, because it refuses a bundle with a file that it did not read."""
    bundle, generator = Bundle(bundle_directory), random.Random(cause)
    report = bundle.read_report(bundle.results[0].message)
    forger, config = report.submissions[0], decode_message(bundle.read_blob(report.record.config), PoolConfig)
    blobs = [*list_genesis_blobs(bundle.history), bundle.results[0].message.report, report.record.roster, config.assets]
    blobs += [forger.commitment.message.payload, forger.answers[2], report.revision.update, report.revision.weights]
    for path in (bundle_directory / MANIFEST_NAME, *(get_blob_path(bundle_directory, blob) for blob in blobs)):
        original = path.read_bytes()
        modified = bytearray(original)
        modified[generator.randrange(len(modified))] ^= 1 << generator.randrange(8)
        path.unlink()
        if content := {"modified": modified, "truncated": original[:-1], "extended": original + b" "}.get(cause):
            path.write_bytes(content)
        expected = f"{path.name} is (modified or )?{cause.replace('extended', 'modified')}"
        with pytest.raises(IntegrityError, match=expected):
            run_replay(bundle_directory)
        path.write_bytes(original)


def test_every_byte_of_the_manifest_is_covered(bundle_directory: Path) -> None:
    path = bundle_directory / MANIFEST_NAME
    original = path.read_bytes()
    for index in range(len(original)):
        path.write_bytes(original[:index] + bytes([original[index] ^ 1 << index % 8]) + original[index + 1 :])
        with pytest.raises(IntegrityError, match=r"manifest\.json is modified"):
            Bundle(bundle_directory)


def test_worker_process_names_a_damaged_payload(bundle_directory: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("coframe.replay.verification.MIN_DELTAS_FOR_PROCESSES", 0)
    bundle = Bundle(bundle_directory)
    payload = bundle.read_report(bundle.results[0].message).submissions[1].commitment.message.payload
    get_blob_path(bundle_directory, payload).write_bytes(b"torn")
    with pytest.raises(IntegrityError, match=f"round 1: site 'honest': .*{payload.digest} is truncated"):
        run_replay(bundle_directory)


def test_oversized_manifest_is_refused_by_its_size(bundle_directory: Path) -> None:
    os.truncate(bundle_directory / MANIFEST_NAME, 3 * 10**9)
    with pytest.raises(IntegrityError, match="has 3,000,000,000 bytes; the limit"):
        run_replay(bundle_directory)


def test_export_is_readable_only_by_its_owner(pool: BlockingPool) -> None:
    directory = pool.directory / "bundle"
    assert {path.stat().st_mode & 0o077 for path in (directory, *directory.rglob("*"))} == {0}


def test_piped_token_is_followed_by_no_summary(pool: BlockingPool) -> None:
    command = sys.executable, "-m", "coframe", "pool", "token", "--credentials", str(pool.admin_directory), "--json"
    result = subprocess.run([*command, "--output", "/dev/stdout"], capture_output=True, check=True, timeout=120)
    assert result.stdout.startswith(b"coframe1_")
    assert b"expires_at_s" not in result.stdout
    assert b"expires_at_s" in result.stderr


@pytest.mark.parametrize(
    ("arguments", "file_name"),
    [
        (["export", "."], f"blobs/sha256/{'0' * 64}"),
        (["backup", "."], f"blobs/sha256/{'0' * 64}"),
        (["token", "--output", "notes"], "notes"),
        (["token", "--ca-certificate", "notes"], "notes"),
        (["enroll", "honest", "--csv", "notes"], "notes"),
    ],
)
def test_output_option_leaves_a_file_of_the_user(
    pool: BlockingPool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, arguments: list[str], file_name: str
) -> None:
    monkeypatch.chdir(tmp_path)
    (path := tmp_path / file_name).parent.mkdir(parents=True, exist_ok=True)
    path.write_text("name\n")
    with pytest.raises(CoframeError, match="choose a"):
        pool.run_command(*arguments)
    assert path.read_text() == "name\n"
    if file_name == "notes":
        path.unlink()
        for _ in range(2):  # The second call replaces the output of the first.
            pool.run_command(*arguments)


def test_added_blob_is_named(bundle_directory: Path) -> None:
    get_blob_path(bundle_directory, describe_blob(BlobKind.RECORD, 1, b"extra")).write_bytes(b"extra")
    with pytest.raises(IntegrityError, match="belongs to no round"):
        run_replay(bundle_directory)


def replace_answer(forgery: Forgery) -> RoundReport:
    answers = forgery.report.submissions[0].answers
    return forgery.change_submission(0, answers=(*answers[:2], forgery.report.submissions[1].answers[2]))


def sign_commitment_as_pool(forgery: Forgery) -> RoundReport:
    commitment = forgery.report.submissions[0].commitment.message
    return forgery.change_submission(0, commitment=SigningKey(bytes(32)).sign_message(commitment))


REPORT_FORGERIES: dict[str, tuple[int, Callable[[Forgery], RoundReport]]] = {
    "the challenge key is": (2, lambda forgery: forgery.change_record(challenge_key="22" * 32)),
    "the hash of the round secret is": (2, lambda forgery: replace(forgery.report, secret="22" * 32)),
    "the quorum is 1, expected 2": (2, lambda forgery: forgery.change_record(quorum=1)),
    "the parent hash is": (2, lambda forgery: forgery.change_record(parent_hash="22" * 32)),
    "the base weights blob: round_number is": (2, lambda forgery: forgery.change_record(base_revision=0)),
    "round record hash is": (2, lambda forgery: forgery.change_record(deadline_ms=1)),
    "site 'forger': the site is not on the round's roster": (
        1,  # In a later round, its share would be the first difference.
        lambda forgery: forgery.change_record(roster=forgery.store_blob(encode_message(Roster({})))),
    ),
    "site 'honest': invalid_signature": (2, sign_commitment_as_pool),
    "lists a site twice": (2, lambda forgery: replace(forgery.report, submissions=forgery.report.submissions * 2)),
    "the standing of site 'forger'": (2, lambda forgery: replace(forgery.report, standings={})),
    "site 'honest': the verdict is reported as accepted, expected audit_failed": (2, replace_answer),
    "the verdict on 0 of 3 answers is reported as accepted": (
        2,
        lambda forgery: forgery.change_submission(0, answers=()),
    ),
    "site 'honest': the verdict is reported as residual_limit, expected accepted": (
        2,
        lambda forgery: forgery.change_submission(0, verdict=Verdict(Refusal(Reason.RESIDUAL_LIMIT, "forged"))),
    ),
    "site 'forger': the verdict is reported as accepted, expected audit_failed": (
        1,
        lambda forgery: replace(forgery.change_submission(0, verdict=Verdict(None)), standings={}),
    ),
    "the verdict: measurements: weight is 7": (2, lambda forgery: forgery.change_measurements(weight=7)),
    "the round is reported as accepted, expected below_quorum": (
        2,
        lambda forgery: replace(forgery.report, submissions=forgery.report.submissions[:1]),
    ),
    "total_weight is 7": (
        2,
        lambda forgery: replace(forgery.report, metrics=replace(forgery.report.metrics, total_weight=7)),
    ),
    "the history of the gates: rate_halving_count is 1": (
        2,
        lambda forgery: forgery.change_record(history=GateHistory(rate_halving_count=1)),
    ),
    "the review: history: rate_halving_count is 2": (
        2,
        lambda forgery: replace(
            forgery.report, review=replace(forgery.report.review, history=GateHistory(rate_halving_count=2))
        ),
    ),
    "the next best revision is 9": (2, lambda forgery: replace(forgery.report, best_revision=9)),
}


@pytest.mark.parametrize("expected", REPORT_FORGERIES)
def test_signed_but_wrong_report_is_named(pool: BlockingPool, expected: str) -> None:
    round_number, forge_report = REPORT_FORGERIES[expected]
    forgery = Forgery(pool, round_number)
    with pytest.raises(IntegrityError, match=f"^round {round_number}: .*{expected}"):
        forgery.replay_report(forge_report(forgery))


def test_report_that_is_signed_again_unchanged_replays(pool: BlockingPool) -> None:
    forgery = Forgery(pool, 2)
    assert forgery.replay_report(forgery.report).head_hash == forgery.result.head_hash


def test_signed_but_wrong_accepted_count_is_named(pool: BlockingPool) -> None:
    forgery = Forgery(pool, 2)
    with pytest.raises(IntegrityError, match="the result: summary: accepted_count is 9, expected 2"):
        forgery.replay_report(forgery.report, summary=replace(forgery.result.summary, accepted_count=9))


def test_signed_but_wrong_weights_are_named(pool: BlockingPool) -> None:
    forgery = Forgery(pool, 2)
    genesis, first, second, _ = forgery.bundle.history.revisions
    revision = replace(second.message, weights=replace(second.message.weights, digest=first.message.weights.digest))
    forgery.bundle.history = replace(
        forgery.bundle.history, revisions=(genesis, first, forgery.key.sign_message(revision))
    )
    with pytest.raises(IntegrityError, match="round 2: the revision: weights: digest is"):
        forgery.replay_report(replace(forgery.report, revision=revision), head_hash=hash_message(revision))


@pytest.mark.parametrize(
    ("revision_indexes", "result_indexes", "expected"),
    [
        ((0, 1, 2, 3), (0, 1, 2), "the newest revision in the history is 3, expected 2"),
        ((0, 1, 2), (0, 1, 2, 3), "round 4: revision 3 is missing"),
        ((0, 1, 2, 3), (0, 1, 3), "round 3: the result's round number is 4, expected 3"),
        ((0, 2, 3), (0, 1, 2, 3), "revision 1: the number is 2, expected 1"),
        ((), (), "no genesis"),
    ],
)
def test_omitted_record_is_named(
    pool: BlockingPool, revision_indexes: tuple[int, ...], result_indexes: tuple[int, ...], expected: str
) -> None:
    forgery = Forgery(pool, 1)
    revisions = tuple(forgery.bundle.revisions[index] for index in revision_indexes)
    results = tuple(forgery.bundle.results[index] for index in result_indexes)
    with pytest.raises(IntegrityError, match=expected):
        forgery.replay_history(replace(forgery.bundle.history, revisions=revisions, results=results))


def test_lost_round_passes_only_when_allowed(pool: BlockingPool, bundle_directory: Path) -> None:
    forgery, skip = Forgery(pool, 2), Refusal(Reason.ROUND_LOST, "lost")
    data = encode_message(replace(forgery.report, submissions=(), revision=None, skip=skip, metrics=None))
    result = forgery.key.sign_message(replace(forgery.result, report=forgery.store_blob(data), skip=skip))
    history = replace(forgery.bundle.history, revisions=forgery.bundle.history.revisions[:3], results=(result,))
    shutil.rmtree(bundle_directory / "blobs")
    for blob in (*list_genesis_blobs(history), result.message.report):
        get_blob_path(bundle_directory, blob).parent.mkdir(parents=True, exist_ok=True)
        get_blob_path(bundle_directory, blob).write_bytes(forgery.blobs.get(blob) or forgery.bundle.read_blob(blob))
    manifest = pool.credentials.key.sign_message(BundleManifest(history, pool.credentials.key.public_key))
    (bundle_directory / MANIFEST_NAME).write_bytes(encode_message(manifest))
    with pytest.raises(IntegrityError, match="rounds 2 were lost in a restore"):
        invoke_command("replay", bundle_directory)
    assert json.loads(invoke_command("replay", bundle_directory, "--allow-lost-rounds", "--json"))["lost_rounds"] == [2]


def test_history_of_another_key_is_refused(pool: BlockingPool) -> None:
    forgery = Forgery(pool, 1)
    with pytest.raises(IntegrityError, match="trust chain is invalid: it is of pool"):
        forgery.replay_history(replace(forgery.bundle.history, pool=SigningKey(bytes(32)).public_key))
    with pytest.raises(IntegrityError, match=r"revision 0: .* has not certified"):
        forgery.replay_history(replace(forgery.bundle.history, pool=SigningKey(bytes(32)).public_key, trust=UNSET))
