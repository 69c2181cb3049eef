"""The daemon's local gate warnings, fixed frame, export and handling of local errors."""

import asyncio
import threading
from contextlib import closing

import h5py
import numpy as np
import pytest
from msgspec.structs import replace
from structlog.testing import capture_logs

from coframe.aggregation.payload import get_frame
from coframe.alignment.frames import fold_rotation, generate_frame
from coframe.audit.disclosure import DisclosureError
from coframe.client.credentials import load_credentials, save_node_urls
from coframe.datasets import LogError, LogOptions
from coframe.datasets.clips import ClipReader
from coframe.model.frame_encoder import EncoderError
from coframe.model.world_model import WorldModel
from coframe.protocol.blobs import BlobKind
from coframe.protocol.config_files import ConfigError
from coframe.protocol.errors import CoframeError, Reason
from coframe.protocol.gate_config import GateConfig, IncreaseGate, Measurements
from coframe.protocol.rounds import Refusal, Verdict
from coframe.simulation.warehouse import generate_raw_episodes
from coframe.site.agent import SiteAgent
from coframe.site.declaration import load_settings
from coframe.site.disclosure_policy import DisclosurePolicy
from coframe.site.evidence import ForkError
from coframe.site.local_gates import find_near_limit
from coframe.site.settings import SiteSettings
from coframe.site.site_logs import SiteLogs
from coframe.site.state import HistoryEntry, SiteStore, read_history
from coframe.site.status import read_status
from coframe.site.work_directory import get_work_directory
from tests.logs.writers import write_random_logs
from tests.site.mock_pool import wait_until
from tests.site.user_files import USER_FILE_NAMES, write_user_files
from tests.support.commands import invoke_command


def start_agent(directory, round_count=1, **settings):
    return asyncio.create_task(SiteAgent(directory, replace(load_settings(directory), **settings), round_count).run())


async def run_audited_round(pool, directory, **settings):
    number = pool.open_round().round_number
    agent = start_agent(directory, **settings)
    await wait_until(lambda: pool.is_audited(number) or agent.done())
    pool.end_round()
    await agent


def publish_rotated_revision(pool):
    pool.publish_revisions(1)
    rotated = fold_rotation(pool.config.model, pool.get_weights(-1), generate_frame(b"drift"))
    pool.revisions[-1] = replace(pool.revisions[-1], weights=pool.add_blob(rotated.tobytes(), BlobKind.REVISION))


async def test_likely_refusal_is_reported_before_the_upload(pool, site_directory):
    await run_audited_round(pool, site_directory)
    pool.config = replace(pool.config, gates=replace(pool.config.gates, residual_limit=1))
    pool.open_round()
    agent = start_agent(site_directory)
    await wait_until(lambda: 2 in pool.slots)
    ended, pending = read_status(site_directory, 10).rounds
    assert (ended.warning, pending.result) == (None, "pending")
    assert "alignment residual" in pending.warning
    await wait_until(lambda: pool.is_audited(2))
    pool.end_round()
    await agent
    assert read_history(site_directory).entries[1].warning.reason == Reason.RESIDUAL_LIMIT


def test_warning_starts_at_three_quarters_of_a_validation_limit():
    limits = GateConfig(five_step=IncreaseGate(limit=4000))
    assert find_near_limit(limits, Measurements(0, 0, 0, 0, 9000, 3000, weight=1)) is None
    assert "5-step" in find_near_limit(limits, Measurements(0, 0, 0, 0, 0, 3001)).message


@pytest.mark.parametrize("fixed_frame", [True, False])
async def test_fixed_frame_keeps_exported_latents_when_the_pool_rotates(pool, site_directory, fixed_frame):
    path, frames = site_directory / "new" / "model.safetensors", generate_raw_episodes(3, 4).frames[:, 0]
    await run_audited_round(pool, site_directory, fixed_frame=fixed_frame, export_path=path)
    before = WorldModel.load(path).encode_frames(frames)
    publish_rotated_revision(pool)
    await run_audited_round(pool, site_directory, fixed_frame=fixed_frame, export_path=path)
    change = np.linalg.norm(WorldModel.load(path).encode_frames(frames) - before) / np.linalg.norm(before)
    assert change < 0.05 if fixed_frame else change > 1
    pool.verify_audit(3, get_frame(pool.slots[3].payload))


async def test_round_that_closed_before_the_start_does_not_count(pool, site_directory):
    pool.publish_revisions(1)
    agent = start_agent(site_directory)
    await wait_until(lambda: read_history(site_directory).entries)
    pool.open_round()
    await wait_until(lambda: pool.is_audited(2))
    pool.end_round()
    await agent
    assert [entry.result for entry in read_status(site_directory, 10).rounds] == ["late", "accepted"]


async def test_full_disk_costs_one_round(pool, site_directory, monkeypatch):
    def fail_to_write(*_):
        monkeypatch.undo()
        pool.end_round()
        pool.open_round()
        raise OSError(28, "No space left on device")

    monkeypatch.setattr("coframe.site.client.write_payload", fail_to_write)
    pool.open_round()
    agent = start_agent(site_directory, 2)
    await wait_until(lambda: pool.is_audited(2))
    pool.end_round()
    await agent
    failed, accepted = read_status(site_directory, 10).rounds
    assert (failed.result, accepted.result) == ("local_error", "accepted")
    assert "No space left" in failed.message
    assert not list(get_work_directory(site_directory).glob("round-*"))


async def test_disk_that_is_full_until_the_round_closes_is_named_as_the_cause(pool, site_directory, monkeypatch):
    def fail_to_allocate(*_):
        monkeypatch.undo()
        pool.end_round()
        raise OSError(28, "No space left on device")

    monkeypatch.setattr("os.posix_fallocate", fail_to_allocate)
    pool.open_round()
    await asyncio.wait_for(start_agent(site_directory), 60)
    (missed,) = read_status(site_directory, 10).rounds
    assert "No space left" in missed.message
    assert missed.advice.startswith("Free space")


async def test_full_pool_appears_in_the_status_until_it_has_space(pool, site_directory, monkeypatch):
    monkeypatch.setattr("coframe.site.agent.POLL_INTERVAL_S", 0.01)
    pool.has_capacity = False
    agent = start_agent(site_directory)
    await wait_until(
        lambda: "out of disk space. Ask the administrator" in "".join(read_status(site_directory, 1).notices)
    )
    pool.has_capacity = True
    await wait_until(lambda: not read_status(site_directory, 1).notices)
    agent.cancel()
    await asyncio.wait([agent])


def test_damped_delta_and_skipped_round_appear_in_the_status_with_remedies(site_directory):
    damped, full = (Verdict(None, Measurements(0, 0, 0, 0, weight=weight)) for weight in (1, 256))
    with closing(SiteStore(site_directory)) as store:
        store.append_history(HistoryEntry(1, 0, 1, None, None, damped))
        store.append_history(HistoryEntry(2, 0, None, Refusal(Reason.BELOW_QUORUM, "9 of 10"), None, full))
        store.append_history(HistoryEntry(3, 0, 2, None, None, full))
    output = invoke_command("site", "status", "-d", site_directory)
    for expected in ("accepted, damped", "damped to weight 0.004", "coframe data inspect"):
        assert output.count(expected) == 1
    for expected in ("accepted, round skipped", "skipped: 9 of 10", "who is missing"):
        assert output.count(expected) == 1


async def test_operator_files_in_the_site_directory_are_unchanged(pool, site_directory):
    expected = write_user_files(site_directory, [*USER_FILE_NAMES, "evidence/photos.json"])
    export_path = site_directory / "weights.bin"
    with pytest.raises(CoframeError, match="is not an earlier output"):
        await start_agent(site_directory, export_path=export_path)
    await run_audited_round(pool, site_directory)
    await run_audited_round(pool, site_directory, export_path=export_path)  # Only a site's first run ends for it.
    status = read_status(site_directory, 10)
    assert [entry.result for entry in status.rounds] == ["accepted", "accepted"]
    assert "is not an earlier output" in "".join(status.notices)
    assert {path: path.read_bytes() for path in expected} == expected


async def test_identical_frames_are_not_submitted(pool, site_directory, tmp_path):
    with h5py.File(tmp_path / "frozen.hdf5", "w") as file:
        file["data/demo_0/obs/front_image"] = np.repeat(generate_raw_episodes(3, 1).frames[0, :1], 2000, axis=0)
        file["data/demo_0/actions"] = np.random.default_rng(1).uniform(-1, 1, (2000, 3)).astype(np.float32)
    pool.open_round()
    with capture_logs() as events:
        agent = start_agent(site_directory, data=tmp_path / "frozen.hdf5")
        await wait_until(lambda: agent.done() or any(event["event"] == "no delta was completed" for event in events))
        pool.end_round(is_published=False)
        await agent
    (declined,) = read_status(site_directory, 10).rounds
    assert (declined.result, pool.slots) == ("insufficient_variety", {})
    assert "coframe data preview" in declined.advice


async def test_small_logs_are_declined_by_default(pool, site_directory, logs_path):
    (site_directory / "site.toml").write_text(
        f'data = "{logs_path}"\n[disclosure]\nmin_local_steps = 1\nmin_quorum = 1'
    )
    pool.open_round()
    with capture_logs() as logs:
        agent = start_agent(site_directory)
        await wait_until(lambda: any(entry["event"] == "no delta was completed" for entry in logs))
        pool.end_round(is_published=False)
        await agent
    (entry,) = read_history(site_directory).entries
    assert (entry.error_code, pool.slots) == ("disclosure_limit", {})
    assert "expected at least 128,000" in entry.error_message and "min_transition_count" in entry.error_message


async def test_round_that_ends_during_decoding_is_missed_and_no_clip_is_decoded_twice(
    pool, site_directory, monkeypatch
):
    read_clip, permits, clip_indices = ClipReader.read_clip, threading.Semaphore(10), []

    def read_permitted_clip(reader, index, on_frame=None):
        if reader.transition_count == 1:
            assert permits.acquire(timeout=30)
            clip_indices.append(index)
        return read_clip(reader, index, on_frame)

    monkeypatch.setattr(ClipReader, "read_clip", read_permitted_clip)
    # On a busy machine, clips would be read in parallel, and a later one could take an earlier one's permit.
    monkeypatch.setattr("coframe.datasets.clips._MIN_PARALLEL_DURATION_S", 3600)
    monkeypatch.setattr("coframe.site.agent.LOADING_LOG_INTERVAL_S", 0)
    policy = DisclosurePolicy(min_transition_count=210)
    pool.open_round()
    with capture_logs() as events:
        agent = start_agent(site_directory, disclosure=policy)
        await wait_until(lambda: agent.done() or any(event.get("loaded") == 70 for event in events))
    pool.end_round(is_published=False)
    await wait_until(lambda: agent.done() or read_history(site_directory).entries)
    (entry,) = read_history(site_directory).entries
    assert (entry.error_code, pool.slots) == ("late", {})
    assert "decoded 70 of the 210 transitions" in entry.error_message
    permits.release(100)
    pool.open_round()
    await wait_until(lambda: agent.done() or pool.is_audited(2))
    pool.end_round()
    await agent
    await run_audited_round(pool, site_directory, disclosure=policy)
    assert 30 <= len(clip_indices) == len(set(clip_indices))


async def test_quorum_of_one_is_declined_by_default(pool, site_directory, logs_path):
    (site_directory / "site.toml").write_text(f'data = "{logs_path}"\n[disclosure]\nmin_local_steps = 1')
    pool.open_round()
    with capture_logs() as logs:
        agent = start_agent(site_directory)
        await wait_until(lambda: any(entry["event"] == "no delta was completed" for entry in logs))
        pool.end_round(is_published=False)
        await agent
    (entry,) = read_history(site_directory).entries
    assert (entry.error_code, pool.slots) == ("disclosure_limit", {})
    assert "quorum is 1, min_quorum is 3" in entry.error_message and "set min_quorum = 1" in entry.error_message


def test_first_sample_draws_on_the_required_transitions_and_long_recipes_require_more(tmp_path, pool_assets):
    path, raw = tmp_path / "logs.hdf5", generate_raw_episodes(2, 400)
    with h5py.File(path, "w") as file:
        for index, (frames, actions) in enumerate(zip(raw.frames, raw.actions, strict=True)):
            file[f"data/demo_{index}/obs/front_image"] = frames[:-1]
            file[f"data/demo_{index}/actions"] = actions.astype(np.float32)
    settings = SiteSettings(path, disclosure=DisclosurePolicy(min_transition_count=2560))
    with closing(SiteLogs(tmp_path, settings)) as logs:
        logs.select_stem(pool_assets.stem)
        logs.reference = pool_assets.validation
        assert len(np.unique(logs.sample_transitions(2560, b"").transition_ids)) == 2560
        with pytest.raises(DisclosureError, match="supply 2,800 distinct transitions, expected at least 5,120"):
            logs.sample_transitions(64_000, b"")


@pytest.mark.parametrize("has_known_url", [True, False])
async def test_node_urls_of_a_signed_record_are_adopted_and_stored(pool, nodes, site_directory, has_known_url):
    save_node_urls(site_directory, (nodes[0].url,))
    node_urls = (nodes[1].url, nodes[0 if has_known_url else 2].url)
    pool.records[-1] = replace(pool.open_round(), node_urls=node_urls)
    agent = start_agent(site_directory)
    await wait_until(lambda: pool.is_audited(1) or agent.done())
    pool.end_round()
    await agent
    assert bool(nodes[1].uploads) == has_known_url
    assert load_credentials(site_directory).identity.node_urls == (node_urls if has_known_url else (nodes[0].url,))


async def test_fork_ends_the_daemon_and_appears_in_the_status(pool, site_directory):
    await run_audited_round(pool, site_directory)
    del pool.revisions[1:]
    pool.open_round()
    with pytest.raises(ForkError):
        await start_agent(site_directory)
    (description,) = read_status(site_directory, 10).evidence.values()
    assert "continues from revision 0" in description


async def test_missing_or_unusable_logs_end_the_daemon_at_the_start(site_directory):
    with pytest.raises(ConfigError, match="pass --data"):
        await start_agent(site_directory, data=None)
    with pytest.raises(LogError, match="front_image"):
        await start_agent(site_directory, logs=LogOptions(camera="wrist"))


@pytest.mark.parametrize("is_command", [False, True])
def test_held_out_episodes_leave_the_transitions_that_a_long_recipe_requires(pool, tmp_path, pool_assets, is_command):
    write_random_logs(path := tmp_path / "logs.hdf5", 12, 101)
    config = replace(pool.config, recipe=replace(pool.config.recipe, local_steps=750))
    settings = SiteSettings(path, disclosure=DisclosurePolicy(min_transition_count=720))
    with closing(SiteLogs(tmp_path, settings, round_config=config if is_command else None)) as logs:
        if not is_command:
            logs.prepare_sample(pool_assets.stem, config)
        assert logs.select_stem(pool_assets.stem, pool.config).transition_count >= 1080


def test_provisional_episodes_are_assigned_again_once_the_recipe_is_shorter(pool, tmp_path, pool_assets):
    write_random_logs(path := tmp_path / "logs.hdf5", 12, 101)
    config = replace(pool.config, recipe=replace(pool.config.recipe, local_steps=750))
    with closing(
        SiteLogs(tmp_path, SiteSettings(path, disclosure=DisclosurePolicy(min_transition_count=1100)))
    ) as logs:
        for round_config in (config, pool.config):
            logs.prepare_sample(pool_assets.stem, round_config)
        assert logs.select_stem(pool_assets.stem).transition_count == 1200


async def test_encoder_failure_at_a_restart_does_not_end_the_daemon(pool, site_directory, monkeypatch):
    def fail_once(*_, prepare_sample=SiteLogs.prepare_sample):
        monkeypatch.setattr(SiteLogs, "prepare_sample", prepare_sample)
        raise EncoderError("the encoder's process exited with status -9")

    await run_audited_round(pool, site_directory)
    monkeypatch.setattr(SiteLogs, "prepare_sample", fail_once)
    await run_audited_round(pool, site_directory)
    assert pool.is_audited(2)
