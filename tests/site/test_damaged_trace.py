"""A site answers its audit although one file of its pending round is damaged."""

import os
import random
import shutil
from contextlib import asynccontextmanager, closing

import pytest
from msgspec.structs import replace

from coframe.audit import commitment
from coframe.client.credentials import load_credentials
from coframe.protocol.errors import IntegrityError
from coframe.site.client import SiteClient, SiteOptions
from coframe.site.declaration import load_settings
from coframe.site.log_contributor import LogContributor
from coframe.site.trace_checksums import PARITY_FILE_NAME, restore_trace, save_trace_checksums
from coframe.site.work_directory import get_work_directory
from tests.site.test_local_faults import interrupt_audit


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


DAMAGES = {
    "flip": flip_bit,
    "truncate": lambda path: os.truncate(path, path.stat().st_size // 2),
    "append": lambda path: path.write_bytes(path.read_bytes() + b"\1"),
    "delete": os.unlink,
}


@asynccontextmanager
async def open_site(directory):
    settings = load_settings(directory)
    options = SiteOptions(disclosure_limits=replace(settings.disclosure, min_quorum=1, min_local_steps=1))
    with closing(LogContributor(directory, settings)) as contributor:
        async with SiteClient(directory, load_credentials(directory), contributor, options) as site:
            yield site


@pytest.mark.parametrize("damage", DAMAGES)
async def test_restarted_site_passes_the_audit_with_any_one_file_damaged(
    pool, site_directory, tmp_path, monkeypatch, damage
):
    monkeypatch.setattr(commitment, "MAX_REPLAYED_PARAMETER_COUNT", 0)  # As a large model, it stores step records.
    await interrupt_audit(pool, site_directory)
    directory = get_work_directory(site_directory) / "round-1"
    intact_directory = shutil.copytree(directory, tmp_path / "intact")
    names = sorted(path.name for path in directory.iterdir() if path.stat().st_size)
    assert {"tensors.bin", "leaves.bin", "payload.bin", "trace.json"} <= set(names)
    for name in names:
        shutil.rmtree(directory)
        shutil.copytree(intact_directory, directory)
        DAMAGES[damage](directory / name)
        del pool.slots[1].answers[1:]
        async with open_site(site_directory) as site:
            submission = await site.load_submission()
            await site.answer_audit(submission, await site.submit(submission))
        pool.verify_audit(1)


@pytest.mark.parametrize("name", ["step_roots.bin", "delta.bin", "trace.json"])
async def test_running_site_passes_the_audit_with_a_file_that_is_damaged_during_the_upload(pool, site_directory, name):
    pool.open_round()
    async with open_site(site_directory) as site:
        submission = await site.prepare_submission(await site.wait_for_round())
        DAMAGES["truncate"](submission.directory / name)
        await site.answer_audit(submission, await site.submit(submission))
    pool.verify_audit(1)


@pytest.fixture
def contents(tmp_path):
    contents = {"current.bin": bytes(range(100)), "next.bin": bytes(range(9, 99)), "tensors.bin": bytes(range(250))}
    for name, content in contents.items():
        (tmp_path / name).write_bytes(content)
    return contents


def test_parity_restores_one_segment_of_the_step_records(tmp_path, contents):
    save_trace_checksums(tmp_path, 1, 10**6)
    flip_bit(tmp_path / "tensors.bin")
    assert restore_trace(tmp_path, 1)
    assert (tmp_path / "tensors.bin").read_bytes() == contents["tensors.bin"]
    (tmp_path / "tensors.bin").unlink()
    assert not restore_trace(tmp_path, 1)


@pytest.mark.parametrize("other_name", ["next.bin", PARITY_FILE_NAME, None])
def test_file_that_the_parity_cannot_restore_is_named(tmp_path, contents, other_name):
    save_trace_checksums(tmp_path, 1, 10**6 if other_name else 500)  # 500 bytes leave no room for the parity.
    for name in filter(None, ("current.bin", other_name)):
        flip_bit(tmp_path / name)
    with pytest.raises(IntegrityError, match=r"current\.bin is missing or does not match"):
        restore_trace(tmp_path, 1)


@pytest.mark.parametrize("range_count", [2, 3, 4, 5])
def test_parity_restores_up_to_four_damaged_ranges_at_different_offsets(tmp_path, range_count):
    generator, segment_size = random.Random(1), 50_000
    contents = {"current.bin": generator.randbytes(segment_size), "tensors.bin": generator.randbytes(170_000)}
    for name, content in contents.items():
        (tmp_path / name).write_bytes(content)
    save_trace_checksums(tmp_path, 1, 10**7)
    with (tmp_path / "tensors.bin").open("r+b") as file:
        for offset in (49_990, 150_000, 70_000, 10_000, 130_000)[:range_count]:
            file.seek(offset)
            file.write(bytes(10))
    assert restore_trace(tmp_path, 1) == (range_count <= 4)
    assert ((tmp_path / "tensors.bin").read_bytes() == contents["tensors.bin"]) == (range_count <= 4)
    assert (tmp_path / "current.bin").read_bytes() == contents["current.bin"]


LOST_FILES_MARK = pytest.mark.xfail(
    strict=True,
    raises=IntegrityError,
    reason="unrestorable-files-time-out-audit: the parity restores one byte an offset",
)


@pytest.mark.parametrize("damage", ["flip", pytest.param("delete", marks=LOST_FILES_MARK)])
async def test_restarted_site_passes_the_audit_with_two_files_damaged(pool, site_directory, damage):
    await interrupt_audit(pool, site_directory)
    for name in ("current.bin", "delta.bin"):
        DAMAGES[damage](get_work_directory(site_directory) / "round-1" / name)
    async with open_site(site_directory) as site:
        submission = await site.load_submission()
        await site.answer_audit(submission, await site.submit(submission))
    pool.verify_audit(1)


async def test_restarted_site_passes_the_audit_with_a_file_that_is_damaged_between_its_answers(pool, site_directory):
    async def damage_step_roots(challenge):
        if challenge.exchange_index == 1:
            path = submission.directory / "step_roots.bin"
            with path.open("r+b") as file:  # A truncation would invalidate the prover's memory map.
                file.seek(len(content := path.read_bytes()) // 2)
                file.write(bytes([content[len(content) // 2] ^ 1]))

    pool.open_round()
    async with open_site(site_directory) as site:
        await site.prepare_submission(await site.wait_for_round())
    async with open_site(site_directory) as site:
        submission = await site.load_submission()
        await site.answer_audit(submission, await site.submit(submission), damage_step_roots)
    pool.verify_audit(1)
