"""The manifest: edits and corruption of a site's inputs and limits, `site apply`, and audits without settings."""

import asyncio
import json
import shutil

import pytest
from msgspec.structs import replace
from structlog.testing import capture_logs

from coframe.datasets import LogError
from coframe.protocol.config_files import ConfigError
from coframe.site.declaration import commit_manifest, commit_other_settings, load_settings
from coframe.site.disclosure_policy import DisclosurePolicy, LimitPins, PinnedLimits
from coframe.site.manifest import MANIFEST_COPY_FILE_NAME, MANIFEST_FILE_NAME, read_manifest
from coframe.site.startup import run_site
from coframe.site.state import read_history, read_state
from coframe.site.status import read_status
from coframe.storage.record_file import CorruptFileError
from tests.logs.writers import write_random_logs
from tests.site.mock_pool import wait_until
from tests.site.test_agent import run_audited_round
from tests.site.test_commands import run_command
from tests.site.test_damaged_trace import open_site
from tests.site.test_directory_sweep import run_rounds
from tests.site.test_local_faults import interrupt_audit

LAXER_LIMITS = {
    "min_transition_count": 127_000,
    "min_local_steps": 99,
    "min_quorum": 9,
    "max_step_size": 9000,
    "gradient_cells_per_step": 9100,
    "moments": 92768,
    "weight_strips": 9096,
    "answer_bytes": 1 << 30,
    "allow_open_deltas": "true",
    "allow_relu": "true",
    "allow_any_network": "true",
    "report_errors": "true",
}


def declare_settings(directory):
    """Store the manifest as a daemon's start does, and return the settings."""
    commit_other_settings(directory)
    return load_settings(directory)


def write_limits(directory, **limits):
    lines = (f"{key} = {value}\n" for key, value in limits.items())
    (directory / "site.toml").write_text("".join(["[disclosure]\n", *lines]))


def append_settings(directory, text):
    with (directory / "site.toml").open("a") as file:
        file.write(text)


async def apply_settings(directory, *options):
    return json.loads(await run_command("site", "apply", "-d", directory, "--json", *options))


@pytest.mark.parametrize("name", [MANIFEST_FILE_NAME, MANIFEST_COPY_FILE_NAME])
def test_flipped_bit_in_any_byte_changes_no_pinned_limit(tmp_path, name):
    write_limits(tmp_path, min_transition_count=0)
    commit_manifest(tmp_path, lambda manifest: replace(manifest, pins=LimitPins(PinnedLimits(90, 3), 9)))
    expected, content = declare_settings(tmp_path), (tmp_path / name).read_bytes()
    assert (expected.disclosure.min_local_steps, expected.disclosure.min_quorum) == (90, 9)
    for index, value in enumerate(content):
        (tmp_path / name).write_bytes(content[:index] + bytes([value ^ 1]) + content[index + 1 :])
        assert load_settings(tmp_path) == expected
    declare_settings(tmp_path)
    assert (tmp_path / name).read_bytes() == content


def test_site_with_two_corrupt_copies_follows_no_limit_of_its_settings_file(tmp_path):
    write_limits(tmp_path, min_transition_count=328_000)
    declare_settings(tmp_path)
    for name in (MANIFEST_FILE_NAME, MANIFEST_COPY_FILE_NAME):
        (tmp_path / name).write_bytes(b"")
    with pytest.raises(CorruptFileError, match="coframe site apply"):
        load_settings(tmp_path)


def test_limit_that_is_damaged_with_a_new_modification_time_is_not_obeyed(tmp_path):
    write_limits(tmp_path, min_transition_count=328_000)
    expected = declare_settings(tmp_path)
    write_limits(tmp_path, min_transition_count=128_000)
    assert load_settings(tmp_path) == expected == declare_settings(tmp_path)


@pytest.mark.parametrize(
    ("edited", "meanwhile", "is_laxer"),
    [(["a"], ("a",), False), (["a", "b", "c"], ("a", "b"), True), (["a", "c"], ("a",), True), (None, ("a", "b"), True)],
)
async def test_further_reader_needs_apply_and_a_removed_one_does_not(site_directory, edited, meanwhile, is_laxer):
    write_limits(site_directory, readers=["a", "b"])
    declare_settings(site_directory)
    write_limits(site_directory, **{"readers": edited} if edited else {"allow_relu": "false"})
    assert load_settings(site_directory).disclosure.readers == meanwhile
    (change,) = (await apply_settings(site_directory))["changes"]
    assert (change["key"], change["is_laxer"]) == ("disclosure.readers", is_laxer)
    assert load_settings(site_directory).disclosure.readers == (edited and tuple(edited))


@pytest.mark.parametrize("key", [key for key in DisclosurePolicy.__struct_fields__ if key != "readers"])
async def test_laxer_limit_needs_apply_and_a_stricter_one_does_not(site_directory, key):
    write_limits(site_directory, report_errors="false")
    strict = declare_settings(site_directory).disclosure
    write_limits(site_directory, **{"report_errors": "false", key: LAXER_LIMITS[key]})
    (change,) = (await apply_settings(site_directory, "--dry-run"))["changes"]
    assert (change["key"], change["is_laxer"]) == (f"disclosure.{key}", True)
    assert load_settings(site_directory).disclosure == strict
    (notice,) = read_status(site_directory, 1).notices
    assert f"disclosure.{key}" in notice and "coframe site apply" in notice
    await apply_settings(site_directory)
    assert str(getattr(load_settings(site_directory).disclosure, key)).lower() == str(LAXER_LIMITS[key])
    assert read_status(site_directory, 1).notices == []
    write_limits(site_directory, report_errors="false")
    assert load_settings(site_directory).disclosure == strict and read_status(site_directory, 1).notices


def test_daily_limit_needs_apply_and_other_keys_do_not(tmp_path):
    (tmp_path / "site.toml").write_text("max_submissions_per_day = 20")
    declare_settings(tmp_path)
    (tmp_path / "site.toml").write_text("max_submissions_per_day = 90\nthread_count = 2")
    settings = load_settings(tmp_path)
    assert (settings.max_submissions_per_day, settings.thread_count) == (20, 2)


def test_manifest_keeps_the_order_of_scale_patterns(tmp_path):
    (tmp_path / "site.toml").write_text('[logs]\naction_scale = { z = 2, "*" = 3, a = 4 }')
    declare_settings(tmp_path)
    (tmp_path / "site.toml").unlink()
    assert list(load_settings(tmp_path).logs.action_scale) == ["z", "*", "a"]


async def test_apply_writes_a_missing_settings_file_again(pool, site_directory):
    await run_audited_round(pool, site_directory)
    expected = load_settings(site_directory)
    (site_directory / "site.toml").unlink()
    assert load_settings(site_directory) == expected and "is missing" in read_status(site_directory, 1).notices[0]
    await apply_settings(site_directory)
    assert load_settings(site_directory) == expected and read_status(site_directory, 1).notices == []


async def test_running_site_declines_edited_inputs_until_they_are_applied(pool, site_directory):
    async def run_round(is_submitted):
        number = pool.open_round().round_number
        await wait_until(
            lambda: daemon.done() or pool.is_audited(number) or (not is_submitted and has_declined(number))
        )
        if pending := read_state(site_directory).pending:
            transition_counts.append(pending.transition_count)
        pool.end_round(is_published=is_submitted)
        await wait_until(lambda: daemon.done() or len(read_history(site_directory).entries) == number)
        return read_history(site_directory).entries[-1]

    def has_declined(number):
        return any((event["event"], event.get("round")) == ("no delta was completed", number) for event in events)

    transition_counts = []
    with capture_logs() as events:
        daemon = asyncio.create_task(run_site(site_directory, round_count=3))
        assert (await run_round(True)).error_code is None
        append_settings(site_directory, '[logs]\nepisodes = ["demo_1*"]\n')
        assert "logs.episodes" in (await run_round(False)).error_message and 2 not in pool.slots
        await apply_settings(site_directory)
        assert (await run_round(True)).error_code is None
        await daemon
    assert transition_counts[0] > 7 * 11 >= transition_counts[1]  # 11 of the 32 episodes have such a name.


async def test_apply_commits_nothing_if_the_logs_do_not_match(pool, site_directory):
    await run_audited_round(pool, site_directory)
    expected = read_manifest(site_directory)
    append_settings(site_directory, 'allow_relu = true\n[logs]\ncamera = "wrist"\n')
    with pytest.raises(LogError, match="no camera named 'wrist'"):
        await apply_settings(site_directory)
    assert read_manifest(site_directory) == expected


async def test_status_names_what_is_left_out_and_a_reset_chooses_again(pool, site_directory, tmp_path, logs_path):
    (data := tmp_path / "logs").mkdir()
    shutil.copy(logs_path, data / "front.hdf5")
    (site_directory / "site.toml").write_text(f'data = "{data}"\n[disclosure]\nmin_transition_count = 0\n')
    await run_audited_round(pool, site_directory)
    assert read_status(site_directory, 1).left_out == ()
    write_random_logs(data / "top.hdf5", 40)
    await run_audited_round(pool, site_directory)
    output = await run_command("site", "status", "-d", site_directory)
    assert (
        "top.hdf5 has no camera named 'front_image'" in output and "--camera-rename 'top_image=front_image'" in output
    )
    with pytest.raises(LogError, match="Set `camera` to one of them"):
        await apply_settings(site_directory, "--reset-inputs")
    (data / "front.hdf5").unlink()
    assert (await apply_settings(site_directory, "--reset-inputs"))["inputs"]["cameras"] == ["top_image"]
    assert read_status(site_directory, 1).left_out == ()


async def run_with_invalid_settings(directory):
    append_settings(directory, "\0")
    with pytest.raises(ConfigError, match=r"site\.toml: invalid TOML"):
        await run_site(directory)


@pytest.mark.parametrize(
    "has_copy",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="unreadable-settings-time-out-audit: it cannot answer"
            ),
        ),
    ],
)
async def test_site_with_invalid_settings_answers_its_audit_and_stops(pool, site_directory, has_copy):
    await run_audited_round(pool, site_directory)
    await interrupt_audit(pool, site_directory)
    if not has_copy:
        for name in (MANIFEST_FILE_NAME, MANIFEST_COPY_FILE_NAME):
            (site_directory / name).unlink()
    await run_with_invalid_settings(site_directory)
    assert pool.is_audited(2)
    pool.verify_audit(2)


async def test_audit_without_a_settings_file_is_not_recorded_as_declined(pool, site_directory):
    await run_audited_round(pool, site_directory)
    await interrupt_audit(pool, site_directory)
    (site_directory / "site.toml").unlink()
    await run_rounds(pool, site_directory, (2,))
    pool.verify_audit(2)
    entry = read_history(site_directory).entries[-1]
    assert (entry.round_number, entry.error_code) == (2, None)


async def test_site_with_invalid_settings_answers_if_only_the_pool_has_the_receipt(pool, site_directory):
    await run_audited_round(pool, site_directory)
    pool.open_round()
    async with open_site(site_directory) as site:
        submission = await site.prepare_submission(await site.wait_for_round())
        await site.pool.submit_payload(submission.commitment, submission.payload)
    await run_with_invalid_settings(site_directory)
    assert pool.is_audited(2)
    pool.verify_audit(2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unreadable-settings-time-out-audit: it cannot answer")
async def test_site_with_invalid_settings_answers_through_a_proxy_with_credentials(pool, nodes, site_directory):
    await run_audited_round(pool, site_directory)
    await interrupt_audit(pool, site_directory)
    proxy = nodes[0].url.replace("//", "//user:secret@")
    append_settings(site_directory, f'[network]\nproxy = "{proxy}"\n')
    declare_settings(site_directory)
    await run_with_invalid_settings(site_directory)
    assert pool.is_audited(2)


async def test_site_with_invalid_settings_does_not_upload_a_pending_delta(pool, site_directory):
    await run_audited_round(pool, site_directory)
    pool.open_round()
    async with open_site(site_directory) as site:
        await site.prepare_submission(await site.wait_for_round())
    await run_with_invalid_settings(site_directory)
    assert 2 not in pool.slots


@pytest.mark.parametrize("text", ["min_quorum = 5\n", '[network]\nproxy = "{proxy}"\n'])
async def test_site_with_invalid_settings_bypasses_neither_its_limits_nor_its_proxy(pool, nodes, site_directory, text):
    await run_audited_round(pool, site_directory)
    await interrupt_audit(pool, site_directory)
    append_settings(site_directory, text.format(proxy=nodes[0].url.replace("//", "//user:secret@")))
    await apply_settings(site_directory)
    declare_settings(site_directory)
    await run_with_invalid_settings(site_directory)
    assert len(pool.slots[2].answers) == 1
    assert "secret" not in (site_directory / MANIFEST_FILE_NAME).read_text()
