"""Damage during an audit, to a seed or to `state.json`, and the limits of the parity."""

import shutil
from types import SimpleNamespace

import pytest

from coframe.audit import commitment
from coframe.audit.base_responder import BaseResponder
from coframe.protocol.errors import CoframeError, IntegrityError
from coframe.site.state import read_state
from coframe.site.trace_checksums import (
    PARITY_FILE_NAME,
    restore_trace,
    save_trace_checksums,
)
from coframe.site.work_directory import get_work_directory
from tests.site.test_damaged_trace import DAMAGES, open_site
from tests.site.test_local_faults import interrupt_audit


async def resume_audit(site_directory):
    async with open_site(site_directory) as site:
        submission = await site.load_submission()
        await site.answer_audit(submission, await site.submit(submission))


def invert_low_bits(path):
    with path.open("r+b") as file:
        content = bytes(value ^ 1 for value in file.read())
        file.seek(0)
        file.write(content)


@pytest.mark.parametrize("name", ["current.bin", "tensors.bin", "leaves.bin"])
async def test_running_site_passes_the_audit_with_a_file_that_is_damaged_between_answers(
    pool, site_directory, monkeypatch, name
):
    async def damage_file(challenge):
        if challenge.exchange_index == 1:
            invert_low_bits(submission.directory / name)

    monkeypatch.setattr(commitment, "MAX_REPLAYED_PARAMETER_COUNT", 0)
    pool.open_round()
    async with open_site(site_directory) as site:
        site.contributor.trace_memory_budget = 0
        submission = await site.prepare_submission(await site.wait_for_round())
        await site.answer_audit(submission, await site.submit(submission), damage_file)
    pool.verify_audit(1)


async def test_running_site_ignores_damage_to_the_files_that_its_memory_trace_replaces(pool, site_directory):
    pool.open_round()
    async with open_site(site_directory) as site:
        site.contributor.trace_memory_budget = 1 << 30
        submission = await site.prepare_submission(await site.wait_for_round())
        status = await site.submit(submission)
        for name in ("current", "next", "actions", "order", "subtree_roots", "payload", "parity"):
            (submission.directory / f"{name}.bin").unlink()
        await site.answer_audit(submission, status)
    pool.verify_audit(1)


async def test_site_passes_the_audit_after_a_kill_during_an_answer(pool, site_directory, monkeypatch):
    def interrupt_answer(*_):
        raise InterruptedError

    with monkeypatch.context() as patch, pytest.raises(InterruptedError):
        patch.setattr(BaseResponder, "compute_answer", interrupt_answer)
        await interrupt_audit(pool, site_directory)
    await resume_audit(site_directory)
    pool.verify_audit(1)


@pytest.mark.parametrize("damage", ["flip", "truncate", "append", "signature"])
async def test_restarted_site_passes_the_audit_with_a_damaged_state(pool, site_directory, damage):
    await interrupt_audit(pool, site_directory)
    path, state = site_directory / "state.json", read_state(site_directory)
    if damage == "signature":
        signature = state.pending.commitment.signature
        path.write_text(path.read_text().replace(signature, signature[::-1]))
    else:
        DAMAGES[damage](path)
    assert read_state(site_directory) == state
    await resume_audit(site_directory)
    pool.verify_audit(1)
    (get_work_directory(site_directory) / "round-1" / "state-copy.json").unlink()
    assert read_state(site_directory) == state


async def test_state_copy_of_an_earlier_round_is_not_used(pool, site_directory):
    await interrupt_audit(pool, site_directory)
    (get_work_directory(site_directory) / "round-2").mkdir()
    DAMAGES["truncate"](site_directory / "state.json")
    with pytest.raises(IntegrityError, match=r"state\.json"):
        read_state(site_directory)


@pytest.mark.xfail(strict=True, raises=CoframeError, reason="unrestorable-files-time-out-audit: it cannot answer")
async def test_restarted_site_passes_the_audit_with_damaged_credentials(pool, site_directory):
    await interrupt_audit(pool, site_directory)
    DAMAGES["truncate"](site_directory / "credentials.json")
    await resume_audit(site_directory)
    pool.verify_audit(1)


def write_round_files(directory):
    (directory / "current.bin").write_bytes(bytes(range(100)))
    (directory / "tensors.bin").write_bytes(bytes(range(250)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unrestorable-files-time-out-audit: it cannot answer")
def test_several_damaged_segments_need_no_second_training(tmp_path):
    """For `full` at 500 steps, training again on one thread exceeds the default `challenge_timeout_s`."""
    write_round_files(tmp_path)
    save_trace_checksums(tmp_path, 1, 10**6)
    DAMAGES["truncate"](tmp_path / "tensors.bin")
    assert restore_trace(tmp_path, 1)


@pytest.mark.parametrize(("free_size", "has_parity"), [(4096, False), (2 << 20, True)])
def test_parity_leaves_disk_space_for_the_seeds(tmp_path, monkeypatch, free_size, has_parity):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free_size))
    write_round_files(tmp_path)
    save_trace_checksums(tmp_path, 1, 10**6)
    assert (tmp_path / PARITY_FILE_NAME).exists() == has_parity
