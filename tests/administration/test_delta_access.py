"""Who reads a delta, a site's replay and the auditors' cosignatures, on a real pool."""

import asyncio
import dataclasses
import json
import shutil
import sys
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from aiohttp import ClientHandlerType, ClientRequest, ClientResponse
from msgspec.structs import replace

from coframe.client.attempt import ClientState
from coframe.client.credentials import Credentials, load_credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.formats import get_round_format
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.cosignatures import Cosignature
from coframe.protocol.encoding import Bytes, encode_message, hash_message
from coframe.protocol.errors import CoframeError, IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.members import Standing
from coframe.protocol.report_extracts import build_extract
from coframe.protocol.rounds import Receipt, Refusal, RoundReport, Verdict
from coframe.protocol.signatures import Signed
from coframe.replay import verification
from coframe.replay.bundle import Bundle
from coframe.replay.cosigning import load_own_cosignature
from coframe.replay.recomputation import Recomputer
from coframe.replay.site_replay import SiteReplay
from coframe.site.declaration import load_settings
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.options import SiteOptions
from coframe.site.state import HistoryEntry, SiteStore
from coframe.storage.files import read_message_file
from tests.administration.forged_reports import Forgery
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import OPEN_GATES, create_definition
from tests.support.submissions import expect_refusal

pytestmark = pytest.mark.xdist_group("delta_access")


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[BlockingPool]:
    """Three sites, and three rounds, of which the second has open deltas."""
    with start_pool(tmp_path_factory.mktemp("delta_access"), create_definition(20, 2)) as pool:
        for name in "abc":
            pool.add_site(name)
            pool.sites[name].options = SiteOptions(disclosure_limits=DisclosurePolicy(allow_open_deltas=True))
        pool.run_command("configure", *OPEN_GATES)
        pool.run_round()
        for delta_access in ("open", "restricted"):
            pool.run_command("configure", f"--set=delta_access={delta_access}")
            pool.run_round()
        pool.run_command("export", pool.directory / "bundle")
        yield pool


@pytest.fixture
def auditor_directory(pool: BlockingPool, tmp_path: Path) -> Iterator[Path]:
    yield pool.add_member(tmp_path.name, "--role", "auditor")
    pool.run_command("revoke", tmp_path.name)


def run_replay(directory: Path, *options: object) -> Any:
    return json.loads(invoke_command("replay", "--credentials", directory, "--threads=2", "--json", *options))


def is_readable(pool: BlockingPool, directory: Path, blob: BlobRef) -> bool:
    try:
        pool.call_api(lambda client: client.download_blob(blob), load_credentials(directory))
    except RefusalError as error:
        assert error.reason in (Reason.FORBIDDEN, Reason.NOT_FOUND)
        return False
    return True


def list_submitted_blobs(pool: BlockingPool, round_number: int, site_index: int) -> list[BlobRef]:
    bundle = Bundle(pool.directory / "bundle")
    return bundle.read_report(bundle.results[round_number - 1].message).submissions[site_index].list_blobs()


@pytest.mark.parametrize("round_number", [1, 2, 3])
def test_readers_of_a_delta(pool: BlockingPool, auditor_directory: Path, round_number: int) -> None:
    for blob in list_submitted_blobs(pool, round_number, 0):
        for directory in (pool.sites["a"].store.directory, auditor_directory, pool.admin_directory):
            assert is_readable(pool, directory, blob)
        assert is_readable(pool, pool.sites["b"].store.directory, blob) == (round_number == 2)


def test_site_cannot_read_the_withheld_episodes(pool: BlockingPool, auditor_directory: Path) -> None:
    config, directory = pool.definition.config, pool.sites["a"].store.directory
    assert is_readable(pool, directory, config.assets) and is_readable(pool, auditor_directory, config.withheld)
    for kind in BlobKind:
        for round_number in range(4):
            assert not is_readable(pool, directory, replace(config.withheld, kind=kind, round_number=round_number))


def test_no_other_kind_round_or_command_gives_a_site_the_delta(pool: BlockingPool, tmp_path: Path) -> None:
    directory, (payload, *_) = pool.sites["b"].store.directory, list_submitted_blobs(pool, 3, 0)
    # A node stores a blob under whichever kind it was requested with, while it has a working copy.
    (path,) = (pool.directory / "pool").rglob(f"submission/3/{payload.digest}*")
    shutil.copy(path, path.parents[2] / "record" / "3")
    assert is_readable(pool, pool.admin_directory, replace(payload, kind=BlobKind.RECORD))
    for kind in BlobKind:
        for round_number in range(5):
            assert not is_readable(pool, directory, replace(payload, kind=kind, round_number=round_number))
    for command in ("export", "backup"):
        with expect_refusal(Reason.FORBIDDEN, "administrator"):
            pool.run_command(command, tmp_path / command, member_directory=directory)


def test_disclosure_lists_the_readers_and_the_limits_of_an_existing_settings_file(
    pool: BlockingPool, auditor_directory: Path, tmp_path: Path
) -> None:
    (enrollment,) = pool.run_json_command("enroll", "d", "--output-directory", tmp_path)
    (tmp_path / "site.toml").write_text("thread_count = 2\n")
    invoke_command("site", "join", enrollment["invitation"], "-d", tmp_path)
    assert load_settings(tmp_path).disclosure == DisclosurePolicy(min_local_steps=100, min_quorum=3)
    assert (tmp_path / "site.toml").read_text() == "thread_count = 2\n"
    report = json.loads(invoke_command("site", "disclosure", "-d", tmp_path, "--json"))
    assert [reader["name"] for reader in report["readers"]] == [pool.credentials.name, tmp_path.name]
    output = invoke_command("site", "disclosure", "-d", tmp_path)
    assert "The other site can subtract its own" in output and "is a trial" not in output
    (tmp_path / "site.toml").write_text("[disclosure]\nmin_transition_count = 0\n")
    invoke_command("site", "apply", "-d", tmp_path)
    output = invoke_command("site", "disclosure", "-d", tmp_path)
    assert "from logs of any size" in output and "This site is a trial" in output


def test_site_reproduces_each_hash_and_says_what_it_did_not_check(pool: BlockingPool, auditor_directory: Path) -> None:
    directory, auditor = pool.sites["a"].store.directory, load_credentials(auditor_directory)
    summary = run_replay(directory)
    assert summary["revision_hashes"] == run_replay(pool.admin_directory)["revision_hashes"]
    other_deltas, uncosigned = summary["unchecked"]
    assert "4 deltas of other sites" in other_deltas and "rounds 1 to 3" in uncosigned

    run_replay(auditor_directory, "--last-round=2")
    assert "rounds 3 to 3" in run_replay(directory)["unchecked"][1]
    with pytest.raises(IntegrityError, match="has cosigned 2 rounds, expected 3"):
        run_replay(directory, "--auditor-key", auditor.key.public_key)

    assert run_replay(auditor_directory, "--follow", "--last-round=3")["first_round"] == 3
    for last_round in (1, 3):
        summary = run_replay(directory, "--auditor-key", auditor.key.public_key, "--last-round", last_round)
        assert (summary["cosigned_rounds"], len(summary["unchecked"])) == ({auditor.name: 3}, 1)


def test_cosignature_counts_the_rounds_that_the_auditor_skipped(
    pool: BlockingPool, auditor_directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    run_replay(auditor_directory, "--first-round=3")
    assert run_replay(pool.sites["a"].store.directory)["unchecked"][1].startswith("2 rounds that auditor")
    monkeypatch.setattr("coframe.replay.verification.MIN_DELTAS_FOR_PROCESSES", 0)
    run_replay(auditor_directory)
    signed = load_own_cosignature(auditor_directory, load_credentials(auditor_directory))
    assert signed.message.unchecked_round_count == 0


@pytest.mark.parametrize("last_round", [1, 3])
def test_cosignature_of_another_head_fails_the_replay(
    pool: BlockingPool, auditor_directory: Path, tmp_path: Path, last_round: int
) -> None:
    auditor, path = load_credentials(auditor_directory), auditor_directory / "cosignature.json"
    cosignature = Cosignature(auditor.identity.pool_id, auditor.name, auditor.key.public_key, 2, 2, "22" * 32)
    path.write_bytes(encode_message(signed := auditor.key.sign_message(cosignature)))
    site_arguments, expected = (
        (pool.sites["a"].store.directory, "--last-round", last_round),
        "another head after round 2",
    )
    with pytest.raises(IntegrityError, match=expected):
        run_replay(*site_arguments, "--cosignature", path)
    with pytest.raises(IntegrityError, match=expected):  # The auditor does not sign both sides of a fork.
        run_replay(auditor_directory, "--first-round=3")
    pool.call_api(lambda client: client.put_cosignature(signed), auditor)
    with pytest.raises(IntegrityError, match=expected):
        run_replay(*site_arguments)


def change_revision(forgery: Forgery, **changes: Any) -> RoundReport:
    revision = replace(forgery.report.revision, **changes)
    forgery.bundle.revisions[-1] = forgery.key.sign_message(revision)
    forgery.bundle.history = replace(forgery.bundle.history, revisions=tuple(forgery.bundle.revisions))
    return replace(forgery.report, revision=revision)


FORGERIES: dict[str, Callable[[Forgery], RoundReport]] = {
    "omits a delta that has a receipt": lambda forgery: replace(
        forgery.report, submissions=forgery.report.submissions[1:]
    ),
    "site 'a': the verdict: measurements: weight is 7": lambda forgery: forgery.change_measurements(weight=7),
    "site 'a': the verdict is reported as residual_limit": lambda forgery: forgery.change_submission(
        0, verdict=Verdict(Refusal(Reason.RESIDUAL_LIMIT, "forged"))
    ),
    "the site's penalty is 262144, expected 0": lambda forgery: replace(forgery.report, penalties={"a": 4 << 16}),
    "the site's standing is": lambda forgery: replace(forgery.report, standings={"a": Standing(1, 0, 3, 7)}),
    "1 accepted deltas, below the quorum of 2": lambda forgery: replace(
        forgery.report, submissions=forgery.report.submissions[:1]
    ),
    "the revision: accepted_hash": lambda forgery: change_revision(forgery, accepted_hash=hash_message(forgery.result)),
    "the revision: weights: digest": lambda forgery: change_revision(
        forgery, update=forgery.bundle.revisions[1].message.update
    ),
}


@pytest.mark.parametrize("expected", FORGERIES)
def test_site_detects_a_signed_but_wrong_round(
    pool: BlockingPool, expected: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    forgery, site = Forgery(pool, 3), pool.sites["a"]
    history = forgery.sign_report(report := FORGERIES[expected](forgery))
    index, send_request = get_round_format(report.version).records.index_type(report), site.pool.request
    replies = {"/v1/rounds/3/extract": build_extract(index, "a"), "/v1/rounds/3/proof": index.build_proof("a")}

    async def forge_reply(method: str, target: str, *arguments: Any) -> Any:
        return replies.get(target) or await send_request(method, target, *arguments)

    monkeypatch.setattr(site.pool, "request", forge_reply)

    async def read_blob(blob: BlobRef) -> Bytes:
        return forgery.blobs.get(blob) or await site.pool.download_blob(blob)

    with Recomputer(read_blob, 1) as recomputer, pytest.raises(IntegrityError, match=f"^round 3: .*{expected}"):
        pool.run_coroutine(SiteReplay(site.pool, site.store.directory).replay_history(recomputer, history, True, None))


def test_deleted_delta_is_named_with_a_remedy(
    pool: BlockingPool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("coframe.replay.verification.MIN_DELTAS_FOR_PROCESSES", 0)
    (path,) = (pool.directory / "pool").rglob(f"submission/1/{list_submitted_blobs(pool, 1, 0)[0].digest}*")
    moved_path = path.rename(tmp_path / "payload")
    try:
        assert (
            "1 of the site's deltas, which the pool has deleted"
            in run_replay(pool.sites["a"].store.directory)["unchecked"][1]
        )
        with pytest.raises(IntegrityError, match=r"round 1: site 'a': not_found: .* pass a later --first-round"):
            run_replay(pool.admin_directory)
        with pytest.raises(RefusalError, match=r"not_found: .* deleted round 1, pass a later --first-round"):
            pool.run_command("export", tmp_path / "bundle")
    finally:
        moved_path.rename(path)


def test_token_from_a_machine_with_a_slow_clock_is_valid(pool: BlockingPool, monkeypatch: pytest.MonkeyPatch) -> None:
    with monkeypatch.context() as patches:
        patches.setattr("time.time", lambda: 1e9)
        token = pool.run_command("token").strip()
    assert pool.send_request("GET", "/metrics", f"Bearer {token}")[0] == 200


def test_follow_trusts_only_an_auditors_own_cosignature(
    pool: BlockingPool, auditor_directory: Path, tmp_path: Path
) -> None:
    run_replay(auditor_directory)
    options = "--follow", "--last-round=3"
    with pytest.raises(IntegrityError, match="the pool key is"):
        run_replay(auditor_directory, *options, "--pool-key", "0" * 64)
    site_directory = shutil.copytree(pool.sites["a"].store.directory, tmp_path / "site")
    shutil.copy(path := auditor_directory / "cosignature.json", site_directory)
    assert run_replay(site_directory, *options)["round_count"] == 3

    auditor = load_credentials(auditor_directory)
    for changes, expected in (
        ({"round_number": 4}, "the history ends before that round"),
        ({"head_hash": "22" * 32}, "another head after round 3"),
        ({"auditor": "other"}, "is of auditor 'other'"),
    ):
        cosignature = read_message_file(site_directory / path.name, Signed[Cosignature]).message
        path.write_bytes(encode_message(auditor.key.sign_message(replace(cosignature, **changes))))
        with pytest.raises(IntegrityError, match=expected):
            run_replay(auditor_directory, *options)


def test_following_auditor_catches_up_over_a_link_that_fails_in_every_second_round(
    auditor_directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    recompute_round, round_numbers = verification.recompute_round, []

    async def fail_every_second_round(recomputer: Recomputer, report: RoundReport) -> None:
        round_numbers.append(report.record.round_number)
        assert len(round_numbers) < 20
        if len(round_numbers) % 2 == 0:
            raise UnavailableError("the link failed")
        await recompute_round(recomputer, report)

    monkeypatch.setattr(verification, "recompute_round", fail_every_second_round)
    monkeypatch.setattr("coframe.cli.replay.RETRY_DELAY_S", 0)
    invoke_command("replay", "--credentials", auditor_directory, "--follow", "--last-round=3")
    assert read_message_file(auditor_directory / "cosignature.json", Signed[Cosignature]).message.round_number == 3


def test_follower_replays_again_after_a_discontinuity_abandons_its_rounds(
    pool: BlockingPool, monkeypatch: pytest.MonkeyPatch
) -> None:
    recompute_round, round_numbers = verification.recompute_round, []

    async def record_round(recomputer: Recomputer, report: RoundReport) -> None:
        round_numbers.append(report.record.round_number)
        await recompute_round(recomputer, report)

    async def abandon_second_round(client: PoolClient) -> list[Any]:
        return [SimpleNamespace(message=SimpleNamespace(revision=1, round_number=1))] if 2 in round_numbers else []

    monkeypatch.setattr(verification, "recompute_round", record_round)
    monkeypatch.setattr("coframe.cli.replay.MAX_BATCH_ROUND_COUNT", 1)
    monkeypatch.setattr("coframe.cli.replay.fetch_discontinuities", abandon_second_round, raising=False)
    invoke_command("replay", "--credentials", pool.admin_directory, "--follow", "--last-round=3")
    assert round_numbers == [1, 2, 1, 2, 3]


def test_following_auditor_continues_through_key_rotations(
    auditor_directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    recompute_round, remaining_rounds = verification.recompute_round, {1, 2}

    async def rotate_key_in_round(recomputer: Recomputer, report: RoundReport) -> None:
        if report.record.round_number in remaining_rounds:
            remaining_rounds.remove(report.record.round_number)
            arguments = "-m", "coframe", "site", "rotate-key", "-d", auditor_directory
            assert await (await asyncio.create_subprocess_exec(sys.executable, *arguments)).wait() == 0
            async with PoolClient(credentials[-1]) as client:
                with pytest.raises(RefusalError, match="replaced"):
                    await client.get_member()
            credentials.append(load_credentials(auditor_directory))
        await recompute_round(recomputer, report)

    credentials = [load_credentials(auditor_directory)]
    monkeypatch.setattr(verification, "recompute_round", rotate_key_in_round)
    invoke_command("replay", "--credentials", auditor_directory, "--follow", "--last-round=3")
    cosignature = read_message_file(auditor_directory / "cosignature.json", Signed[Cosignature]).message
    assert (cosignature.round_number, cosignature.public_key) == (3, credentials[2].key.public_key)


def test_required_auditor_is_not_hidden_by_another(pool: BlockingPool, auditor_directory: Path) -> None:
    run_replay(auditor_directory, "--first-round=3")
    run_replay(pool.add_member("thorough", "--role", "auditor"))
    try:
        key = load_credentials(auditor_directory).key.public_key
        assert run_replay(pool.sites["a"].store.directory, "--auditor-key", key)["unchecked"][-1].startswith("2 rounds")
    finally:
        pool.run_command("revoke", "thorough")


@pytest.mark.parametrize("stored_message", ["receipt", "record"])
def test_site_replay_fails_if_the_pool_lacks_a_round_that_the_site_knows(
    pool: BlockingPool, tmp_path: Path, stored_message: str
) -> None:
    directory, key = shutil.copytree(pool.sites["a"].store.directory, tmp_path / "site"), Forgery(pool, 3).key
    with closing(SiteStore(directory)) as store:
        if stored_message == "receipt":
            store.append_history(HistoryEntry(4, 0, None, None, key.sign_message(Receipt(4, "a", "0" * 64)), None))
        else:
            record = key.sign_message(replace(store.state.record.message, round_number=4))
            pool.run_coroutine(store.update_state(record=record))
    with pytest.raises(IntegrityError, match=f"{stored_message} of round 4"):
        run_replay(directory)
    assert run_replay(directory, "--last-round=3")["round_count"] == 3


def test_site_replay_names_an_aborted_round(tmp_path: Path) -> None:
    with start_pool(tmp_path, create_definition(20, 1)) as pool:
        directory = pool.add_site("a")
        pool.open_round()
        pool.run_command("abort")
        pool.finish_round()
        assert "the verdicts of round 1, which an administrator aborted" in run_replay(directory)["unchecked"]
        pool.run_command("export", bundle_directory := tmp_path / "bundle")
    assert "Not checked" not in invoke_command("replay", bundle_directory)  # The round has no verdict.
    with pytest.raises(CoframeError, match="does not hold the model of revision 0"):
        invoke_command("model", "export", tmp_path / "model", "--bundle", bundle_directory)


def test_follow_cosigns_the_head_with_a_rotated_key(pool: BlockingPool, auditor_directory: Path) -> None:
    run_replay(auditor_directory, "--first-round=2", "--last-round=3")
    invoke_command("site", "rotate-key", "-d", auditor_directory)
    invoke_command("replay", "--credentials", auditor_directory, "--follow", "--last-round=3")
    auditor = load_credentials(auditor_directory)
    run_replay(pool.sites["a"].store.directory, "--last-round=3", "--auditor-key", auditor.key.public_key)
    assert load_own_cosignature(auditor_directory, auditor).message.unchecked_round_count == 1


@pytest.mark.parametrize("options", [(), ("--follow", "--last-round=3")])
def test_cosignature_of_skipped_rounds_that_a_restore_reopened_vouches_only_for_its_head(
    pool: BlockingPool, auditor_directory: Path, options: tuple[str, ...]
) -> None:
    run_replay(auditor_directory, "--last-round=1")
    path, key = auditor_directory / "cosignature.json", load_credentials(auditor_directory).key
    cosignature = read_message_file(path, Signed[Cosignature]).message
    path.write_bytes(encode_message(key.sign_message(replace(cosignature, round_number=3))))
    site_arguments = pool.sites["a"].store.directory, "--cosignature", path
    assert "rounds 2 to 3 against a cosignature" in run_replay(*site_arguments)["unchecked"][-1]
    with pytest.raises(IntegrityError, match="has cosigned 1 rounds, expected 3"):
        run_replay(*site_arguments, "--auditor-key", key.public_key)
    assert run_replay(auditor_directory, *options)["round_count"] == (2 if options else 3)
    cosignature = read_message_file(path, Signed[Cosignature]).message
    assert (cosignature.round_number, cosignature.head_revision, cosignature.unchecked_round_count) == (3, 3, 0)


@pytest.mark.parametrize("path_part", ["/extract", "/blobs/record/"])
def test_follow_outlasts_a_proxy_that_repeats_a_reply(
    pool: BlockingPool, monkeypatch: pytest.MonkeyPatch, path_part: str
) -> None:
    """The five requests after the first one with ``path_part`` get the node's reply to that one."""
    requests, initialize_state = [], ClientState.__init__

    async def repeat_reply(request: ClientRequest, send_request: ClientHandlerType) -> ClientResponse:
        if path_part not in request.url.path:
            return await send_request(request)
        requests.append(request)
        return await send_request(requests[0] if len(requests) <= 6 else request)

    def add_middleware(state: ClientState, credentials: Credentials, options: ClientOptions) -> None:
        initialize_state(state, credentials, dataclasses.replace(options, middlewares=[repeat_reply]))

    monkeypatch.setattr(ClientState, "__init__", add_middleware)
    assert run_replay(pool.sites["a"].store.directory, "--follow", "--last-round=3")["round_count"] == 3
    assert len(requests) > 6


def test_false_cosignature_of_a_replaced_key_fails_no_replay(pool: BlockingPool, auditor_directory: Path) -> None:
    auditor, site_directory = load_credentials(auditor_directory), pool.sites["a"].store.directory
    forged = Cosignature(auditor.identity.pool_id, auditor.name, auditor.key.public_key, 3, 3, "22" * 32, 0)
    pool.call_api(lambda client: client.put_cosignature(auditor.key.sign_message(forged)), auditor)
    with pytest.raises(IntegrityError, match="another head"):
        run_replay(site_directory)
    invoke_command("site", "rotate-key", "-d", auditor_directory)
    assert auditor.name not in run_replay(site_directory)["cosigned_rounds"]
    with pytest.raises(IntegrityError, match="another head"):
        run_replay(site_directory, "--auditor-key", auditor.key.public_key)
    run_replay(auditor_directory, "--last-round=1")
    assert run_replay(site_directory)["cosigned_rounds"][auditor.name] == 1


def test_follow_keeps_the_unchecked_count_of_a_cosignature_of_round_1(
    pool: BlockingPool, auditor_directory: Path
) -> None:
    run_replay(auditor_directory, "--last-round=1")
    path, key = auditor_directory / "cosignature.json", load_credentials(auditor_directory).key
    expected = replace(read_message_file(path, Signed[Cosignature]).message, unchecked_round_count=1)  # A lost round.
    path.write_bytes(encode_message(key.sign_message(expected)))
    invoke_command("replay", "--credentials", auditor_directory, "--follow", "--last-round=1")
    assert read_message_file(path, Signed[Cosignature]).message == expected
