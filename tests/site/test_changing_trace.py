"""A site completes no transcript that fails the audit, although its trace changes or has no checksums."""

import os

import pytest
from msgspec.structs import replace

from coframe.aggregation import config as version3_config
from coframe.aggregation.assets import encode_assets
from coframe.audit import commitment
from coframe.audit.base_responder import BaseResponder
from coframe.audit.hashing import DIGEST_WORDS
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.errors import IntegrityError
from coframe.site.work_directory import get_work_directory
from tests.site.test_damaged_round_files import invert_low_bits, resume_audit
from tests.site.test_damaged_trace import open_site
from tests.site.test_local_faults import interrupt_audit

pytestmark = pytest.mark.usefixtures("fixed_challenges")


def intercept_answers(monkeypatch, exchange_index, run_computation, call_count=1):
    """Run the first ``call_count`` computations of one answer through ``run_computation``."""
    compute_answer, calls = BaseResponder.compute_answer, []

    def compute_intercepted_answer(responder, seeds):
        if len(seeds) - 1 != exchange_index or len(calls) == call_count:
            return compute_answer(responder, seeds)
        calls.append(seeds)
        return run_computation(lambda: compute_answer(responder, seeds))

    monkeypatch.setattr(BaseResponder, "compute_answer", compute_intercepted_answer)
    return calls


def damage_during_answer(path, variant):
    def run_computation(compute_answer):
        status = path.stat()
        invert_low_bits(path)
        if variant == "same_time":  # As a disk's own error, which no write causes.
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        try:
            return compute_answer()
        finally:
            if variant == "undone":
                invert_low_bits(path)

    return run_computation


def get_round_directory(site_directory):
    return get_work_directory(site_directory) / "round-1"


async def run_audit(pool, site_directory, memory_budget=0, before_answer=None):
    pool.open_round()
    async with open_site(site_directory) as site:
        site.contributor.trace_memory_budget = memory_budget
        submission = await site.prepare_submission(await site.wait_for_round())
        await site.answer_audit(submission, await site.submit(submission), before_answer)


@pytest.mark.parametrize("variant", ["lasting", "same_time", "undone"])
@pytest.mark.parametrize(
    ("name", "exchange_index"), [("tensors.bin", 0), ("current.bin", 0), ("leaves.bin", 1), ("delta.bin", 2)]
)
async def test_site_passes_the_audit_with_a_file_that_changes_during_an_answer(
    pool, site_directory, monkeypatch, name, exchange_index, variant
):
    monkeypatch.setattr(commitment, "MAX_REPLAYED_PARAMETER_COUNT", 0)
    path = get_round_directory(site_directory) / name
    calls = intercept_answers(monkeypatch, exchange_index, damage_during_answer(path, variant))
    await run_audit(pool, site_directory)
    assert calls
    pool.verify_audit(1)


async def test_file_that_changes_during_every_attempt_is_named(pool, site_directory, monkeypatch):
    path = get_round_directory(site_directory) / "current.bin"
    intercept_answers(monkeypatch, 0, damage_during_answer(path, "lasting"), call_count=None)
    with pytest.raises(IntegrityError, match=r"current\.bin changed while answer 0 was computed"):
        await run_audit(pool, site_directory)
    assert not pool.received_answers


async def test_site_passes_the_audit_with_a_mapped_file_that_is_damaged_and_deleted(pool, site_directory):
    async def damage_file(challenge):
        if challenge.exchange_index == 1:
            invert_low_bits(path := get_round_directory(site_directory) / "start_weights.bin")
            path.unlink()

    await run_audit(pool, site_directory, before_answer=damage_file)
    pool.verify_audit(1)


def corrupt_answer(compute_answer):
    """As a read error or a memory error, which leaves no change in a file."""
    answer = compute_answer()
    return answer[:-1] + bytes([answer[-1] ^ 1])


@pytest.mark.parametrize("memory_budget", [0, 1 << 30])
async def test_wrong_last_answer_is_computed_again(pool, site_directory, monkeypatch, memory_budget):
    calls = intercept_answers(monkeypatch, EXCHANGE_COUNT - 1, corrupt_answer)
    await run_audit(pool, site_directory, memory_budget)
    assert calls
    pool.verify_audit(1)


async def test_site_does_not_complete_a_transcript_with_a_wrong_answer(pool, site_directory, monkeypatch):
    def corrupt_mixture_roots(compute_answer):
        """The first answer ends with a root for each drawn step. The audit checks only those that it opens."""
        answer = bytearray(compute_answer())
        for index in range(pool.config.recipe.local_steps):
            answer[-1 - index * 4 * DIGEST_WORDS] ^= 1
        return bytes(answer)

    intercept_answers(monkeypatch, 0, corrupt_mixture_roots)
    with pytest.raises(IntegrityError, match="round-1 was damaged or misread"):
        await run_audit(pool, site_directory)
    assert not pool.is_audited(1)


async def interrupt_audit_without_checksums(pool, site_directory):
    """Leave the files that release 0.3.0 leaves after its first answer, and return their directory."""
    await interrupt_audit(pool, site_directory)
    directory = get_round_directory(site_directory)
    for pattern in ("checksums*.json", "parity.bin", "state-copy.json"):
        for path in directory.glob(pattern):
            path.unlink()
    return directory


async def test_round_without_checksums_passes_the_audit(pool, site_directory):
    await interrupt_audit_without_checksums(pool, site_directory)
    await resume_audit(site_directory)
    pool.verify_audit(1)


async def test_round_without_checksums_passes_the_audit_with_the_probes_of_a_large_model(
    pool, pool_assets, site_directory, monkeypatch
):
    monkeypatch.setattr(version3_config, "_LARGE_MODEL_WEIGHT_COUNT", 0)
    assets = version3_config.convert_assets(pool.config.model, pool_assets)
    assert len(assets.probes) < len(pool_assets.probes)
    pool.config = replace(pool.config, assets=pool.add_blob(encode_assets(assets)))
    await interrupt_audit_without_checksums(pool, site_directory)
    await resume_audit(site_directory)
    pool.verify_audit(1)


@pytest.mark.parametrize("name", ["step_roots.bin", "delta.bin", "subtree_roots.bin"])
async def test_damaged_round_without_checksums_is_not_answered(pool, site_directory, name):
    invert_low_bits(await interrupt_audit_without_checksums(pool, site_directory) / name)
    with pytest.raises(IntegrityError):
        await resume_audit(site_directory)
    assert not pool.is_audited(1)
