"""A running pool with three site daemons, one of which has a rotated camera."""

import asyncio
import json
from collections.abc import Iterable, Iterator
from contextlib import AsyncExitStack, closing, contextmanager
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from coframe.aggregation.assets import decode_assets
from coframe.client.credentials import load_credentials
from coframe.client.log_file import LogFile
from coframe.client.transport import PoolClient
from coframe.client.witness import Witness
from coframe.model.world_model import WorldModel
from coframe.protocol.authorization import RequestClaim, build_authorization
from coframe.protocol.encoding import encode_message, hash_bytes
from coframe.protocol.error_reports import ERROR_REPORT_PATH, ERROR_REPORTS_PATH, ErrorReport, HeldOutScore
from coframe.protocol.gate_config import Q16_ONE
from coframe.protocol.members import Role
from coframe.protocol.signatures import Signed, SigningKey, verify_message
from coframe.simulation.warehouse import generate_raw_episodes
from coframe.site.agent import SiteAgent
from coframe.site.declaration import load_settings
from coframe.site.log_contributor import LogContributor
from tests.site.view_logs import measure_export, write_view_logs
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.commands import invoke_command
from tests.support.definitions import create_definition

pytestmark = pytest.mark.xdist_group("site_errors")

SITE_SEEDS = {"north": 101, "south": 102, "tilted": 103}
TILTED_SETTINGS = 'fixed_frame = true\nexport_path = "model.safetensors"\n'


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[BlockingPool]:
    with start_pool(tmp_path_factory.mktemp("errors"), create_definition(100, 2)) as pool:
        yield pool


@pytest.fixture(scope="module")
def sites(pool: BlockingPool) -> dict[str, Path]:
    """The directories by name, after round 1."""
    sites = {name: pool.add_member(name) for name in SITE_SEEDS}
    for name, directory in sites.items():
        is_tilted = name == "tilted"
        write_view_logs(directory / "logs.hdf5", SITE_SEEDS[name], 640, 2 * is_tilted)
        settings = f'data = "logs.hdf5"\n{TILTED_SETTINGS * is_tilted}[disclosure]\nmin_transition_count = 0\n'
        (directory / "site.toml").write_text(settings)
    run_daemons(pool, sites)
    return sites


@contextmanager
def run_witnesses(pool: BlockingPool, directories: Iterable[Path]) -> Iterator[None]:
    """Follow the log as the daemons of stopped sites would, without taking part in a round."""
    stack = AsyncExitStack()

    async def start_witnesses() -> None:
        for directory in directories:
            client = await stack.enter_async_context(PoolClient(load_credentials(directory)))
            await stack.enter_async_context(Witness(client, LogFile(directory, Role.SITE)))

    try:
        pool.run_coroutine(start_witnesses())
        yield
    finally:
        pool.run_coroutine(stack.aclose())


def run_daemons(pool: BlockingPool, sites: dict[str, Path]) -> None:
    async def run_agents() -> None:
        await asyncio.gather(*(SiteAgent(path, load_settings(path), 1).run() for path in sites.values()))

    pool.open_round()
    pool.run_coroutine(run_agents())


def put_report(pool: BlockingPool, directory: Path, score: HeldOutScore, /, **changes: object) -> tuple[int, str]:
    credentials = load_credentials(directory)
    key, pool_key = credentials.key, credentials.identity.pool_id
    signer = changes.pop("signer", key)
    body = encode_message(
        signer.sign_message(replace(ErrorReport(pool_key, credentials.name, key.public_key, (score,)), **changes))
    )
    header = build_authorization(key, RequestClaim(pool_key, "PUT", ERROR_REPORT_PATH, hash_bytes(body)))
    return pool.send_request("PUT", ERROR_REPORT_PATH, header, body)


def list_reports(pool: BlockingPool) -> dict[str, Signed[ErrorReport]]:
    reports = pool.call_api(lambda client: client.request("GET", ERROR_REPORTS_PATH, list[Signed[ErrorReport]]))
    return {signed.message.site: signed for signed in reports}


def test_only_the_rotated_site_is_named_after_one_round(pool: BlockingPool, sites: dict[str, Path]) -> None:
    errors = pool.run_json_command("explain")["site_errors"]
    assert {error["site"]: error["finding"] for error in errors} == {"north": None, "south": None, "tilted": "failing"}
    authorization = f"Bearer {pool.run_command('token').strip()}"
    pages = ("/dashboard", "/dashboard/sites", "/dashboard/rounds/1", "/dashboard/site?name=tilted")
    outputs = [
        pool.run_command("explain"),
        pool.run_command("status"),
        invoke_command("site", "status", "-d", sites["tilted"]),
    ]
    for output in (*outputs, *(pool.send_request("GET", page, authorization)[1] for page in pages)):
        assert "tilted" in output and "worse than predicting no change" in output and "site finetune" in output
    assert "What to do" not in invoke_command("site", "status", "-d", sites["north"]).partition("Model: revision 1")[2]
    _, metrics = pool.send_request("GET", "/metrics", authorization)
    assert 'coframe_sites_with_model_finding{finding="failing"} 1.0' in metrics
    assert "coframe_sites_reporting_error 3.0" in metrics and not any(name in metrics for name in sites)


def test_report_is_signed_and_equals_the_evaluation(pool: BlockingPool, sites: dict[str, Path]) -> None:
    (score,) = verify_message(list_reports(pool)["tilted"], load_credentials(sites["tilted"]).key.public_key).scores
    arguments = "site", "evaluate", 1, "-d", sites["tilted"], "--json"
    (expected,) = json.loads(invoke_command(*arguments))
    assert json.loads(invoke_command(*arguments, "--data", sites["tilted"] / "logs.hdf5")) == [expected]
    # The command scores every window, and the daemon 4,096 random transitions.
    ratios = expected["one_step_ratio"], expected["rotated_ratio"]
    assert (score.one_step / Q16_ONE, score.rotated / Q16_ONE) == pytest.approx(ratios, rel=0.03)
    (revision,) = pool.call_api(lambda client: client.list_revisions(1, 1))
    weights = np.frombuffer(pool.call_api(lambda client: client.download_blob(revision.message.weights)), np.int32)
    with closing(LogContributor(sites["tilted"], load_settings(sites["tilted"]))) as contributor:
        model = contributor.create_model(
            pool.definition.config, decode_assets(pool.definition.assets_bytes), 1, weights
        )
        assert replace(model.compute_score(), training=score.training) == score  # Its training sample is random.
    (selected,) = json.loads(invoke_command(*arguments, "--episodes", "*"))
    assert (expected["is_held_out"], selected["is_held_out"]) == (True, False)


def test_rotation_applies_to_the_first_delta_and_to_the_export(pool: BlockingPool, sites: dict[str, Path]) -> None:
    explanation = pool.run_json_command("explain", 1)
    assert {item["reason"] for item in explanation["contributions"]} == {None}
    assert [error["site"] for error in explanation["site_errors"] if error["rotated_ratio"]] == ["tilted"]
    invoke_command("model", "export", pool.directory / "plain.safetensors", "--credentials", pool.admin_directory)
    invoke_command("model", "export", pool.directory / "rotated.safetensors", "--credentials", sites["tilted"])
    assert measure_export(pool.directory / "rotated.safetensors", SITE_SEEDS["tilted"], 2) < 0.7
    assert measure_export(pool.directory / "plain.safetensors", SITE_SEEDS["tilted"], 2) > 1.2
    assert measure_export(sites["tilted"] / "model.safetensors", SITE_SEEDS["tilted"], 2) < 0.7


def test_fine_tuned_export_beats_the_rotation_alone_in_the_fixed_frame(sites: dict[str, Path]) -> None:
    paths = rotated_path, tuned_path = [sites["tilted"] / f"{name}.safetensors" for name in ("model", "tuned")]
    result = json.loads(invoke_command("site", "finetune", tuned_path, "-d", sites["tilted"], "--json"))
    rotated_ratio, tuned_ratio = (measure_export(path, SITE_SEEDS["tilted"], 2) for path in paths)
    assert result["published_ratio"] > 1.2 and tuned_ratio < rotated_ratio - 0.1
    assert result["tuned_ratio"] == pytest.approx(tuned_ratio, abs=0.08)
    before, after = (WorldModel.load(path) for path in (rotated_path, tuned_path))
    assert (after.metadata["frame"], after.metadata["revision_hash"]) == ("site", result["revision_hash"])
    latents = [model.encode_frames(generate_raw_episodes(3, 8).frames).ravel() for model in (before, after)]
    assert np.corrcoef(latents)[0, 1] > 0.8


def test_invalid_reports_are_refused_and_a_flood_is_limited(pool: BlockingPool, sites: dict[str, Path]) -> None:
    stored, score = list_reports(pool), HeldOutScore(1, 0, 0, 0, 0)
    for changes, expected in (
        ({"site": "south"}, "forbidden"),
        ({"pool": "0" * 64}, "forbidden"),
        ({"signer": SigningKey.generate()}, "invalid_signature"),
        ({"scores": (replace(score, revision=99),)}, "wrong_round"),
        ({"scores": (replace(score, one_step=-1),)}, "malformed_request"),
        ({"scores": tuple(replace(score, revision=number) for number in range(9))}, "malformed_request"),
        ({"scores": tuple(replace(score, revision=number) for number in range(99))}, "request_too_large"),
    ):
        assert json.loads(put_report(pool, sites["north"], score, **changes)[1])["reason"] == expected
    assert any(put_report(pool, sites["north"], score)[0] == 429 for _ in range(60))
    assert list_reports(pool) == stored  # A second report of one revision causes no write.


def test_false_reports_change_no_verdict_or_revision_and_name_no_other_site(
    pool: BlockingPool, sites: dict[str, Path]
) -> None:
    names = "boaster", "complainer"
    for name, ratio in zip(names, (0, 1000 * Q16_ONE), strict=True):
        assert put_report(pool, pool.add_site(name), HeldOutScore(1, ratio, ratio, ratio, 0))[0] < 300
    pool.run_command("revoke", *sites)
    with run_witnesses(pool, sites.values()):  # They must store the appointment of their successors.
        report = pool.run_round(names)
    findings = {error["site"]: error["finding"] for error in pool.run_json_command("explain")["site_errors"]}
    assert {site for site, finding in findings.items() if finding} == {"tilted", "complainer"}
    assert report.revision is not None and [item.verdict.refusal for item in report.submissions] == [None, None]
    # Replay recomputes every verdict, weight and revision from a bundle, which has no error report.
    pool.run_command("export", pool.directory / "bundle")
    assert not any(
        b'"scores"' in path.read_bytes() for path in (pool.directory / "bundle").rglob("*") if path.is_file()
    )
    assert "Head hash" in invoke_command("replay", pool.directory / "bundle", "--threads=1")
