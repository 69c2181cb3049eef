"""The administrator's commands on a running pool."""

import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from coframe.aggregation.assets import decode_assets
from coframe.aggregation.validation import measure_held_out_ratios
from coframe.cli.syntax.root import ROOT_GROUP
from coframe.client.credentials import Credentials, load_credentials
from coframe.client.transport import PoolClient
from coframe.protocol.blobs import BlobRef
from coframe.protocol.errors import CoframeError, RefusalError
from coframe.protocol.members import Roster
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import RoundReport
from coframe.protocol.signatures import SigningKey
from coframe.simulation.public_data import generate_held_out_episodes
from coframe.site.contributor import Contributor
from coframe.testbed.gate_attacks import PoisonedSource
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import OPEN_GATES, WrongRootContributor, create_definition

pytestmark = pytest.mark.usefixtures("fixed_challenges")


@pytest.fixture
def pool(tmp_path: Path) -> Iterator[BlockingPool]:
    with start_pool(tmp_path, create_definition(local_steps=20, quorum=1)) as pool:
        pool.run_command("configure", *OPEN_GATES)
        yield pool


def get_states(pool: BlockingPool) -> dict[str, str]:
    return {member["name"]: member["state"] for member in pool.run_json_command("members")}


def list_roster(pool: BlockingPool, report: RoundReport) -> list[str]:
    return sorted(pool.call_api(lambda client: client.download_message(report.record.roster, Roster)).public_keys)


def test_explain_finds_harmful_sites_and_revert_recovers(tmp_path: Path) -> None:
    with start_pool(tmp_path, create_definition(local_steps=500, quorum=4)) as pool:
        stem = decode_assets(pool.definition.assets_bytes).stem
        held_out = generate_held_out_episodes(stem)

        def measure_error(report: RoundReport) -> float:
            data = pool.call_api(lambda client: client.download_blob(report.revision.weights))
            return measure_held_out_ratios(pool.definition.config.model, np.frombuffer(data, "<i4"), held_out)[0]

        names = [f"site {index}" for index in range(10)]
        harmful = names[1::3]
        for name in names:
            pool.add_site(name)
        clean_error = measure_error(pool.run_round())
        pool.run_command("configure", *OPEN_GATES)
        for name in harmful:
            pool.sites[name].contributor = Contributor(PoisonedSource(pool.sites[name].contributor.source))
        harmed_error = measure_error(pool.run_round())

        for options in ([], ["--recompute"]):
            explanation = pool.run_json_command("explain", 2, *options)
            assert sorted(item["site"] for item in explanation["contributions"][:3]) == harmful
            assert [cause["site"] in harmful for cause in explanation["causes"][:3]] == [True] * 3
        assert "the configuration changed: gates.residual_limit from" in pool.run_command("explain", 2)

        pool.run_command("revoke", *harmful)
        pool.run_command("revert", 1)
        report = pool.run_round([name for name in names if name not in harmful])
        assert (report.revision.number, report.revision.base_revision) == (3, 1)
        assert not set(harmful) & set(list_roster(pool, report))
        recovered_error = measure_error(report)
        print(f"held-out error: clean {clean_error:.3f}, harmed {harmed_error:.3f}, recovered {recovered_error:.3f}")
        assert recovered_error < clean_error < harmed_error
        assert "a revert: the round started from revision 1, not 2" in pool.run_command("explain")
        assert "Replay matches: 3 rounds" in invoke_command("replay", "--credentials", pool.admin_directory)


def test_roster_enrollment_can_be_repeated(pool: BlockingPool, tmp_path: Path) -> None:
    key = SigningKey.generate().public_key
    rows = [f"Depot {index};site;" for index in range(150)]
    roster = tmp_path / "roster.csv"
    roster.write_text("\r\n".join(["Name;Role;Public key", *rows, f"Audit Partners;Auditor;{key}"]))
    options = ["--roster", roster, "--output-directory", tmp_path / "out"]
    assert [item["outcome"] for item in pool.run_json_command("enroll", *options)] == ["invited"] * 150 + ["enrolled"]
    files = {path: path.read_bytes() for path in (tmp_path / "out").iterdir()}
    assert len(files) == 150

    outcomes = [item["outcome"] for item in pool.run_json_command("enroll", *options)]
    assert outcomes == ["already invited"] * 150 + ["already enrolled"]
    assert files == {path: path.read_bytes() for path in (tmp_path / "out").iterdir()}

    for row, expected in (
        ("depot 1,site", "differs only in letter case"),
        ("Depot 1,administrator", "has the role site, not administrator"),
    ):
        roster.write_text(f"name,role\nNew,site\n{row}\n")
        with pytest.raises(CoframeError, match=expected):
            pool.run_command("enroll", *options)
    assert "New" not in get_states(pool)


def test_reissue_keeps_the_role_unless_one_is_given(pool: BlockingPool, tmp_path: Path) -> None:
    def enroll_auditor(*options: str) -> str:
        return pool.run_json_command("enroll", "Audit Partners", "--output-directory", tmp_path, *options)[0]["role"]

    assert enroll_auditor("--role", "Auditor") == enroll_auditor() == enroll_auditor("--reissue") == "auditor"
    assert enroll_auditor("--reissue", "--role", "site") == "site"


def test_concurrent_configuration_change_is_kept(pool: BlockingPool, monkeypatch: pytest.MonkeyPatch) -> None:
    put_config = PoolClient.put_config

    async def put_after_another_change(client: PoolClient, config: PoolConfig) -> BlobRef:
        monkeypatch.undo()
        settings = await client.get_settings()
        other = await client.download_message(settings.config, PoolConfig)
        other = replace(other, rounds=replace(other.rounds, extension_ms=7000))
        await client.put_settings(replace(settings, config=await put_config(client, other)))
        return await put_config(client, config)

    monkeypatch.setattr(PoolClient, "put_config", put_after_another_change)
    pool.run_command("configure", "--set", "rounds.quorum=9")
    rounds = pool.run_json_command("configure")["rounds"]
    assert (rounds["quorum"], rounds["extension_s"]) == (9, 7)


def test_a_quorum_that_stops_a_running_pool_needs_force(pool: BlockingPool) -> None:
    pool.add_site("first")
    with pytest.raises(CoframeError, match="would stop the pool, and needs --force"):
        pool.run_command("configure", "--set=rounds.quorum=2")
    assert pool.run_json_command("configure")["rounds"]["quorum"] == 1
    arguments = ["pool", "configure", f"-c{pool.admin_directory}", "--set=rounds.quorum=2", "--force"]
    result = CliRunner().invoke(ROOT_GROUP, arguments)
    assert (result.exit_code, result.stderr) == (
        0,
        "No round opens until 2 organizations have joined; the pool has 1.\n",
    )


def test_changes_take_effect_at_the_next_round(pool: BlockingPool) -> None:
    pool.add_site("first")
    pool.open_round()
    pool.add_site("second")
    pool.run_command("configure", "--set", "rounds.quorum=2")
    report = pool.finish_round(["first"])
    assert (report.skip, report.record.quorum, list_roster(pool, report)) == (None, 1, ["first"])
    report = pool.run_round()
    assert (report.skip, report.record.quorum, list_roster(pool, report)) == (None, 2, ["first", "second"])


def test_reinstatement_ends_a_suspension_and_a_revocation(pool: BlockingPool) -> None:
    pool.add_site("honest")
    pool.add_site("forger", WrongRootContributor(pool.create_source(1)))
    pool.run_round()
    pool.run_command("revoke", "honest")
    assert get_states(pool) == {"admin": "active", "forger": "suspended", "honest": "revoked"}
    pool.run_command("reinstate", "forger", "honest")
    assert list_roster(pool, pool.run_round()) == ["forger", "honest"]
    assert get_states(pool)["forger"] == "suspended"


def test_replaced_keys_stop_working(pool: BlockingPool) -> None:
    directory = pool.add_member("auditor", "--role", "auditor")
    first = load_credentials(directory)
    pool.run_command("rotate-key", member_directory=directory)
    second = load_credentials(directory)
    assert pool.call_api(lambda client: client.get_member(), second).name == "auditor"
    assert pool.add_member("auditor", "--role", "auditor", "--reissue") == directory
    assert "Revision: 0" in pool.run_command("status", member_directory=directory)
    for credentials in (first, second):
        wait_for_refusal(pool, credentials)


def wait_for_refusal(pool: BlockingPool, credentials: Credentials) -> None:
    """A worker learns of a change from its watch on the members, a moment after the change commits."""
    with pytest.raises(RefusalError, match="revoked or replaced"):
        for _ in range(100):
            pool.call_api(lambda client: client.get_member(), credentials)
            time.sleep(0.05)


def test_pause_and_resume(pool: BlockingPool) -> None:
    pool.add_site("site")
    pool.run_command("resume")
    assert pool.call_api(lambda client: client.get_round(0, 20_000)).phase == "open"
    pool.run_command("pause")
    pool.round_number = 1
    pool.finish_round()
    assert pool.call_api(lambda client: client.get_round(1, 1000)).record.message.round_number == 1
    assert "The pool is paused: no round opens after round 1." in pool.run_command("status")


def test_mistakes_name_the_cause(pool: BlockingPool) -> None:
    site_directory = pool.add_member("Nordlager")
    for arguments, expected in (
        (("revoke", "Nordlagre"), r"no member is named 'Nordlagre', did you mean 'Nordlager'\?"),
        (("revoke", "admin"), "another administrator must revoke it"),
        (("enroll", "admin", "--reissue"), "use `coframe pool rotate-key`"),
        (("revert", 1), "revision 1 does not exist; the newest is revision 0"),
        (("explain",), "the pool has published no revision"),
        (("explain", 2), "revision 2 does not exist"),
        (("explain", "--round", 2), "round 2 has not ended"),
        (("configure", "--set", "rounds.qourum=3"), r"did you mean 'quorum'\?"),
    ):
        with pytest.raises(CoframeError, match=expected):
            pool.run_command(*arguments)
    with pytest.raises(CoframeError, match="needs the role administrator, auditor or viewer"):
        pool.run_command("token", member_directory=site_directory)
