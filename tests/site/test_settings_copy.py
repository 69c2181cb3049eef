"""Damage to a site's limits that leaves valid values, and audits without readable settings."""

import os
from contextlib import suppress

import pytest

from coframe.protocol.config_files import ConfigError
from coframe.protocol.encoding import encode_message
from coframe.protocol.errors import IntegrityError
from coframe.site.disclosure_policy import (
    CONFIRMED_QUORUM_FILE_NAME,
    PINNED_LIMITS_FILE_NAME,
    ConfirmedQuorum,
    PinnedLimits,
)
from coframe.site.settings import load_settings
from coframe.site.settings_copy import SETTINGS_COPY_FILE_NAME, save_settings_copy
from coframe.site.startup import run_site
from coframe.site.state import read_history
from tests.site.test_agent import run_audited_round
from tests.site.test_damaged_trace import open_site
from tests.site.test_directory_sweep import run_rounds
from tests.site.test_local_faults import interrupt_audit

MODIFIED_AT_NS = 1_700_000_000_500_000_000


def save_copy(directory):
    settings = load_settings(directory)
    save_settings_copy(directory, settings.disclosure, settings.network, settings.thread_count)
    return settings


def write_settings(directory, min_transition_count, modified_at_ns=MODIFIED_AT_NS):
    (path := directory / "site.toml").write_text(f"[disclosure]\nmin_transition_count = {min_transition_count}\n")
    os.utime(path, ns=(modified_at_ns, modified_at_ns))


def append_settings(directory, text):
    with (directory / "site.toml").open("a") as file:
        file.write(text)


@pytest.mark.parametrize("name", [PINNED_LIMITS_FILE_NAME, CONFIRMED_QUORUM_FILE_NAME, SETTINGS_COPY_FILE_NAME])
def test_flipped_bit_in_any_byte_changes_no_pinned_limit(tmp_path, name):
    write_settings(tmp_path, 0)
    (tmp_path / PINNED_LIMITS_FILE_NAME).write_bytes(encode_message(PinnedLimits(90, 3)))
    (tmp_path / CONFIRMED_QUORUM_FILE_NAME).write_bytes(encode_message(ConfirmedQuorum(9)))
    expected, content = save_copy(tmp_path), (tmp_path / name).read_bytes()
    assert (expected.disclosure.min_local_steps, expected.disclosure.min_quorum) == (90, 9)
    for index, value in enumerate(content):
        (tmp_path / name).write_bytes(content[:index] + bytes([value ^ 1]) + content[index + 1 :])
        assert load_settings(tmp_path) == expected


def test_settings_that_change_without_a_write_are_refused_until_they_are_saved(tmp_path):
    write_settings(tmp_path, 328000)
    settings = save_copy(tmp_path)
    write_settings(tmp_path, 128000)
    save_settings_copy(tmp_path, settings.disclosure, settings.network, 1)  # A running daemon reconnects.
    with pytest.raises(IntegrityError, match=r"site\.toml is damaged"):
        load_settings(tmp_path)
    (tmp_path / "site.toml").touch()
    assert load_settings(tmp_path).disclosure.min_transition_count == 128000


@pytest.mark.parametrize("times_ns", [(MODIFIED_AT_NS, MODIFIED_AT_NS - 10**9), (0, 0), (10**18, 10**18)])
def test_edit_applies_with_an_earlier_time_or_an_equal_time_in_whole_seconds(tmp_path, times_ns):
    for count, time_ns in enumerate(times_ns):
        write_settings(tmp_path, count, time_ns)
        assert save_copy(tmp_path).disclosure.min_transition_count == count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-damaged-limit-is-obeyed.md")
def test_limit_that_is_damaged_with_a_new_modification_time_is_not_obeyed(tmp_path):
    write_settings(tmp_path, 328000)
    expected = save_copy(tmp_path)
    write_settings(tmp_path, 128000, MODIFIED_AT_NS + 10**9)
    with suppress(IntegrityError):
        assert load_settings(tmp_path) == expected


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
                strict=True, raises=AssertionError, reason="journal/bug-unreadable-settings-time-out-audit.md"
            ),
        ),
    ],
)
async def test_site_with_invalid_settings_answers_its_audit_and_stops(pool, site_directory, has_copy):
    await run_audited_round(pool, site_directory)
    await interrupt_audit(pool, site_directory)
    if not has_copy:
        (site_directory / SETTINGS_COPY_FILE_NAME).unlink()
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-unreadable-settings-time-out-audit.md")
async def test_site_with_invalid_settings_answers_through_a_proxy_with_credentials(pool, nodes, site_directory):
    await run_audited_round(pool, site_directory)
    await interrupt_audit(pool, site_directory)
    proxy = nodes[0].url.replace("//", "//user:secret@")
    append_settings(site_directory, f'[network]\nproxy = "{proxy}"\n')
    save_copy(site_directory)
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
    save_copy(site_directory)
    await run_with_invalid_settings(site_directory)
    assert len(pool.slots[2].answers) == 1
    assert "secret" not in (site_directory / SETTINGS_COPY_FILE_NAME).read_text()
