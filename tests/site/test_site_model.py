"""The daemon's background jobs, the choice of the action rotation, and the errors of `site finetune`."""

import asyncio
import json
import threading
from contextlib import closing

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.site_votes import VoteHistory
from coframe.concurrency.background import BackgroundGate
from coframe.datasets import open_logs, read_public_data
from coframe.model.data import Episodes, EpisodeSource
from coframe.model.frame_encoder import FrameEncoder
from coframe.model.layout import initialize_weights
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import train
from coframe.model.world_model import WorldModel
from coframe.protocol.encoding import MAX_INTEGER, encode_message
from coframe.protocol.error_reports import MAX_REPORT_SIZE, MAX_SCORE_COUNT, ErrorReport, HeldOutScore, ModelLimits
from coframe.protocol.errors import CoframeError
from coframe.protocol.gate_config import Q16_ONE
from coframe.protocol.model_config import Recipe
from coframe.protocol.site_errors import assess_reports, assess_scores
from coframe.simulation.genesis import create_open_config
from coframe.site import site_model
from coframe.site.action_rotation import measure_one_step_ratio
from coframe.site.evaluation_files import FILE_NAMES, ScoreHistory, load_record, save_record
from coframe.site.fine_tuning import fine_tune_weights
from coframe.site.log_contributor import LogContributor
from coframe.site.notices import load_notices
from coframe.site.settings import SiteSettings
from coframe.site.status import read_status
from tests.site.conftest import MODEL, SITE_KEY
from tests.site.mock_pool import wait_until
from tests.site.test_agent import run_audited_round, start_agent
from tests.site.test_commands import run_command
from tests.site.view_logs import measure_export, write_view_logs


def build_score(revision, ratio, public=0.5, rotated=None, training=None):
    ratios = [value and round(value * Q16_ONE) for value in (ratio, ratio, training or ratio, public, rotated)]
    return HeldOutScore(revision, *ratios)


def list_reports(nodes):
    return [signed.message for node in nodes for signed in node.error_reports]


@pytest.mark.parametrize(
    ("scores", "expected"),
    [
        ([build_score(1, 0.6)], None),
        ([build_score(1, 1.05, public=1.0)], None),
        ([build_score(1, 1.4, rotated=0.5)], "failing"),
        ([build_score(1, 1.25, training=0.7)], None),
        ([build_score(1, 1.25), build_score(9, 1.25, training=0.4)], "failing"),  # Memorized.
        ([build_score(1, 1.25, training=0.7), build_score(9, 1.25, training=0.4)], None),
        ([build_score(1, 1.25), build_score(9, 0.6, training=0.4)], None),
        ([build_score(1, 0.95)], "unlike"),
        ([build_score(1, 0.4), build_score(2, 0.45), build_score(3, 0.55)], "worse"),
        ([build_score(1, 0.5, rotated=0.45), build_score(2, 0.62, rotated=0.4)], None),
        ([build_score(1, 0.75)], None),
        ([build_score(1, 0.75, rotated=0.5)], "unlike"),
    ],
)
def test_finding_depends_on_the_public_ratio_and_the_best_earlier_one(scores, expected):
    error = assess_scores("north", scores)
    assert (error.finding, bool(error.remedy)) == (expected, expected is not None)


def test_history_keeps_the_first_and_the_best_score_of_its_sample_and_old_scores_expire():
    history = ScoreHistory()
    for revision in range(30):
        history = history.add_score("a" * 64, build_score(revision, 0.4 + 0.01 * abs(revision - 5)))
    assert [score.revision for score in history.scores] == [0, 5, *range(24, 30)]
    report = ErrorReport("0" * 64, "north", "0" * 64, history.scores)
    assert "worse since revision 5" in assess_reports([report], 32)[0].description
    assert assess_reports([report], 25)[0].revision == 25
    assert assess_reports([report], 33) == assess_reports([report], 15) == []
    assert len(history.add_score("b" * 64, build_score(30, 0.9)).scores) == 1


def test_largest_report_fits_its_limit():
    scores = tuple(build_score(MAX_INTEGER - 9 + index, 1000, 1000, 1000) for index in range(MAX_SCORE_COUNT))
    report = ErrorReport(
        "0" * 64, "\N{ROBOT FACE}" * 128, "0" * 64, scores, limits=ModelLimits(False, *[MAX_INTEGER] * 5)
    )
    assert len(encode_message(SITE_KEY.sign_message(report))) <= MAX_REPORT_SIZE


@pytest.mark.parametrize("is_enabled", [True, False])
async def test_report_is_sent_and_listed_unless_it_is_turned_off(pool, nodes, site_directory, is_enabled):
    with (site_directory / "site.toml").open("a") as file:
        file.write("" if is_enabled else "report_errors = false\n")
    (site_directory / FILE_NAMES[ScoreHistory]).write_text("torn")
    for _ in range(2):
        await run_audited_round(pool, site_directory)
    revisions = [[score.revision for score in report.scores] for report in list_reports(nodes)]
    assert revisions == ([[1], [1, 2]] if is_enabled else [])
    items = json.loads(await run_command("site", "disclosure", "-d", site_directory, "--json"))["items"]
    assert ("error report" in [item["name"] for item in items]) == is_enabled
    assert read_status(site_directory, 1).model_error.revision == 2


@pytest.mark.parametrize("is_enabled", [True, False])
async def test_commitment_carries_the_vote_unless_reports_are_turned_off(pool, site_directory, is_enabled):
    with (site_directory / "site.toml").open("a") as file:
        file.write("" if is_enabled else "report_errors = false\n")
    await run_audited_round(pool, site_directory)
    if is_enabled:  # As if each earlier base had been far worse.
        history = load_record(site_directory, VoteHistory)
        ratio = 2 * history.first_ratio
        save_record(site_directory, VoteHistory(history.sample_hash, ratio, ratio))
    await run_audited_round(pool, site_directory)
    votes = [slot.commitment.message.approves_base for slot in pool.slots.values()]
    assert votes == ([False, True] if is_enabled else [UNSET, UNSET])


@pytest.mark.parametrize(
    ("example_count", "factor", "expected"), [(32_000, 0.5, "worse_than_lowest"), (32_000, 2, UNSET), (8, 0.5, UNSET)]
)
async def test_small_site_without_held_out_episodes_only_objects(
    pool, site_directory, tmp_path, monkeypatch, example_count, factor, expected
):
    """Each earlier base had ``factor`` times the present ratio on the public episodes."""
    logs_path = write_view_logs(tmp_path / "few.hdf5", 1, 7)
    (site_directory / "site.toml").write_text(f'data = "{logs_path}"\n[disclosure]\nmin_transition_count = 0\n')
    pool.config = replace(pool.config, gates=replace(pool.config.gates, regression_limit=Q16_ONE // 20))
    await run_audited_round(pool, site_directory)
    history = load_record(site_directory, VoteHistory)
    ratio = round(factor * history.first_ratio)
    save_record(site_directory, VoteHistory(history.sample_hash, ratio, ratio))
    monkeypatch.setattr(site_model, "DEFAULT_EXAMPLE_COUNT", example_count)
    await run_audited_round(pool, site_directory)
    assert [slot.commitment.message.approves_base for slot in pool.slots.values()] == [UNSET, expected]


async def test_rounds_and_reports_do_not_wait_for_the_tuned_export(pool, nodes, site_directory, monkeypatch):
    path, released = site_directory / "tuned.safetensors", threading.Event()

    def tune_after_release(*arguments):
        released.wait()
        return fine_tune_weights(*arguments)

    monkeypatch.setattr(site_model, "fine_tune_weights", tune_after_release)
    agent = start_agent(site_directory, 3, tuned_export_path=path)
    try:
        for number in (1, 2, 3):
            pool.open_round()
            await wait_until(lambda number=number: pool.is_audited(number))
            pool.end_round()
        await wait_until(lambda: any(report.newest_revision == 3 for report in list_reports(nodes)))
        assert not path.exists()
    finally:
        released.set()
    await agent
    metadata = WorldModel.load(path).metadata
    assert metadata["revision"] == "3" and int(metadata["tuned_step_count"]) > 0
    for number in (2, 3):
        pool.verify_audit(number)  # The deltas start from the published weights.


@pytest.mark.parametrize("keeps_setting", [True, False])
async def test_failed_tuned_export_is_a_notice(pool, site_directory, monkeypatch, keeps_setting):
    def fail_tuning(*_):
        raise MemoryError

    path = site_directory / "tuned.safetensors"
    with monkeypatch.context() as patch:
        patch.setattr(site_model, "fine_tune_weights", fail_tuning)
        await run_audited_round(pool, site_directory, tuned_export_path=path)
    [notice] = load_notices(site_directory)
    assert f"{path} was not updated to revision 1: MemoryError" in notice
    await run_audited_round(pool, site_directory, tuned_export_path=path if keeps_setting else None)
    assert load_notices(site_directory) == [] and path.exists() == keeps_setting


async def test_background_work_waits_for_training_and_ends_with_the_daemon():
    gate = BackgroundGate()
    with gate.suspend_work():
        job = asyncio.create_task(asyncio.to_thread(gate.wait_while_suspended))
        assert not (await asyncio.wait([job], timeout=0.1))[0]
    await job
    with gate.suspend_work(), pytest.raises(CoframeError, match="stopping"):
        job = asyncio.create_task(asyncio.to_thread(gate.wait_while_suspended))
        gate.close()
        await job


async def test_bad_input_is_named(pool, nodes, site_directory, tmp_path):
    output = tmp_path / "tuned.safetensors"
    small_logs = write_view_logs(tmp_path / "small.hdf5", 1, 7)
    for arguments, message in (
        ((output, "--revision", 4), "revision 4 does not exist; the newest is revision 0"),
        ((site_directory / "site.toml",), "is not an earlier output"),
        ((site_directory / "site.toml" / "tuned",), "site.toml is not a writable directory"),
        ((output, "--data", small_logs), "no held-out episode; .* at least 8"),
    ):
        with pytest.raises(CoframeError, match=message):
            await run_command("site", "finetune", "-d", site_directory, *arguments)
    assert not output.exists()
    with pytest.raises(CoframeError, match="expected two files"):
        await start_agent(site_directory, export_path=output, tuned_export_path=output)
    with pytest.raises(CoframeError, match="is a directory"):
        await start_agent(site_directory, tuned_export_path=tmp_path)
    await run_audited_round(pool, site_directory, data=small_logs)
    assert list_reports(nodes) == []
    assert "too small to hold episodes out" in await run_command("site", "status", "-d", site_directory)


def test_held_out_episodes_that_nothing_predicts_do_not_discard_the_tuning(pool_assets):
    episodes, start_weights = pool_assets.validation, initialize_weights(MODEL, 1)
    training = EpisodeSource(episodes).sample_transitions(episodes.transition_count, b"")
    unusual = Episodes(episodes.frame_features[:, ::-1], episodes.action_features[:, ::-1])  # Played backward.
    tuned = fine_tune_weights(MODEL, start_weights, training, unusual, 2, episodes)
    assert measure_one_step_ratio(MODEL, tuned.weights, unusual) > measure_one_step_ratio(MODEL, start_weights, unusual)
    assert measure_one_step_ratio(MODEL, tuned.weights, training) < 0.9


def test_rotation_with_an_encoder_is_used_only_while_it_helps(tmp_path):
    from tests.logs.test_encoder import build_model  # Skips the test without the encoder's packages.

    encoder = FrameEncoder(build_model(input_shape=("batch", 3, 16, 16)).SerializeToString())
    public_logs = open_logs(write_view_logs(tmp_path / "public.hdf5", 1, 400))
    model, stem, public = read_public_data(public_logs, MODEL, encoder=encoder)
    config = create_open_config(model, Recipe(1000, 4 * Recipe().step_size))
    examples = EpisodeSource(public).sample_transitions(config.recipe.local_steps * BATCH_SIZE, b"")
    weights = train(model, config.recipe, initialize_weights(model, 1), examples)
    assets, path = PoolAssets(stem, examples.current[:512], np.zeros((512, 64), np.int16), public), tmp_path / "export"

    def export_revision(revision, quarter_turns, **changes):
        logs_path = write_view_logs(tmp_path / f"site-{revision}.hdf5", 1, 200, quarter_turns)
        settings = replace(SiteSettings(logs_path, fixed_frame=True), **changes)
        settings = replace(settings, disclosure=replace(settings.disclosure, min_transition_count=0))
        with closing(LogContributor(tmp_path, settings)) as contributor:
            revision_model = contributor.create_model(config, assets, revision, weights)
            revision_model.update_rotation()
            path.write_bytes(revision_model.encode_export("pool", "hash"))
        return "actions" in WorldModel.load(path).metadata, measure_export(path, 1, quarter_turns)

    (has_map, rotated_ratio), (has_disabled_map, plain_ratio) = (
        export_revision(1, 2),
        export_revision(2, 2, action_rotation=False),
    )
    assert (has_map, has_disabled_map) == (True, False) and rotated_ratio < 0.9 and plain_ratio > 1.1
    has_map, ratio = export_revision(3, 0)  # The camera is upright again.
    assert not has_map and ratio < 0.9
