"""A fault on the site's own machine costs no audit, accuses no pool, and does not stop the daemon for good."""

import asyncio
import fcntl
import io
import random
import shutil
import sqlite3
import ssl
from contextlib import closing
from types import SimpleNamespace

import aiohttp
import h5py
import numpy as np
import pytest
import structlog
from msgspec.structs import replace
from structlog.testing import capture_logs

from coframe.audit.trace_directory import TraceDirectory
from coframe.cli.logging_setup import configure_logging
from coframe.client.credentials import Credentials, load_credentials, save_credentials
from coframe.concurrency.retries import RetryPolicy
from coframe.datasets.disk_cache import MIN_FREE_SIZE, DiskCache
from coframe.model.layout import list_layers, split_layers
from coframe.model.world_model import WorldModel
from coframe.protocol.api import MAX_WAIT_MS
from coframe.protocol.authorization import verify_authorization
from coframe.protocol.blobs import BlobKind
from coframe.protocol.errors import CoframeError, IntegrityError, Reason, RefusalError
from coframe.protocol.rounds import Refusal, Verdict
from coframe.protocol.signatures import SigningKey
from coframe.site.advice import get_advice, summarize_entry
from coframe.site.client import SiteClient
from coframe.site.declaration import load_settings
from coframe.site.log_contributor import LogContributor
from coframe.site.site_frame import align_to_site_frame
from coframe.site.site_inputs import HELD_OUT_FILE_NAME
from coframe.site.state import DirectoryLockedError, HistoryEntry, SiteStore, read_history, read_state
from coframe.site.status import read_status
from coframe.site.work_directory import get_work_directory
from tests.site.mock_pool import wait_until
from tests.site.test_agent import run_audited_round, start_agent
from tests.site.test_client import run_declined_round
from tests.site.view_logs import write_view_logs

SEARCH_WAIT_MS = MAX_WAIT_MS - 1


@pytest.fixture(autouse=True)
def mark_search_requests(monkeypatch):
    """The search for lost blobs awaits an open round's outcome too, and can start before the audit."""
    monkeypatch.setattr("coframe.site.kept_rounds.MAX_WAIT_MS", SEARCH_WAIT_MS)


def has_requested_outcome(nodes, round_number):
    prefix = f"/v1/rounds/{round_number}/outcome?wait_ms="
    targets = (target for node in nodes for target in node.targets)
    return any(target.startswith(prefix) and target != f"{prefix}{SEARCH_WAIT_MS}" for target in targets)


async def stop_agent(agent):
    agent.cancel()
    await asyncio.wait([agent])


async def run_daemon_round(pool, nodes, directory, agent):
    """Run one round for a running daemon, and return its history entry."""
    number = pool.open_round().round_number
    await wait_until(lambda: agent.done() or has_requested_outcome(nodes, number))
    pool.end_round()
    await wait_until(
        lambda: (
            agent.done()
            or (read_history(directory).entries[-1:] and read_history(directory).entries[-1].round_number == number)
        )
    )
    assert not agent.done(), agent.exception()
    return read_history(directory).entries[-1]


async def interrupt_audit(pool, directory):
    """Leave ``directory`` as a daemon does that is killed after its first answer."""
    pool.open_round()
    with closing(LogContributor(directory, load_settings(directory))) as contributor:
        async with SiteClient(directory, load_credentials(directory), contributor) as site:
            submission = await site.prepare_submission(await site.wait_for_round())
            challenge = (await site.submit(submission)).challenge
            await site.pool.send_answer(len(pool.records), 0, submission.compute_answer(challenge))


async def test_audit_is_answered_once_the_disk_has_space(pool, site_directory, monkeypatch):
    def fail_to_load(*_):
        monkeypatch.undo()
        raise OSError(28, "No space left on device")

    monkeypatch.setattr(TraceDirectory, "load_manifest", fail_to_load)
    await run_audited_round(pool, site_directory)
    pool.verify_audit(1)


def test_verdict_appears_beside_a_local_error():
    entry = HistoryEntry(
        1, 0, None, None, None, Verdict(Refusal(Reason.AUDIT_TIMEOUT, "late")), None, "local_error", "x"
    )
    assert "audit_timeout" in summarize_entry(entry).message and "suspend" in summarize_entry(entry).advice
    lost = replace(entry, verdict=Verdict(Refusal(Reason.ROUND_LOST, "lost")), error_code="wrong_round")
    assert summarize_entry(lost).code == "round_lost"


async def test_audit_and_daemon_continue_until_the_logs_are_mounted(pool, nodes, site_directory, tmp_path):
    data = tmp_path / "mount"
    data.mkdir()
    path = write_view_logs(data / "logs.hdf5", 2, 32)
    await run_audited_round(pool, site_directory, data=data)
    await interrupt_audit(pool, site_directory)
    unmounted_path = path.rename(tmp_path / "logs.hdf5")
    agent = start_agent(site_directory, None, data=data)
    await wait_until(lambda: agent.done() or pool.is_audited(2))
    pool.verify_audit(2)
    pool.end_round()
    assert (await run_daemon_round(pool, nodes, site_directory, agent)).error_code == "local_error"
    assert "has no logs" in "".join(read_status(site_directory, 1).notices)
    unmounted_path.rename(path)
    await run_audited_daemon_round(pool, agent)
    await wait_until(lambda: not read_status(site_directory, 1).notices)
    await stop_agent(agent)


async def run_audited_daemon_round(pool, agent):
    number = pool.open_round().round_number
    await wait_until(lambda: agent.done() or pool.is_audited(number))
    pool.verify_audit(number)
    pool.end_round()


def get_exported_revision(path):
    return int(WorldModel.load(path).metadata["revision"]) if path.exists() else None


@pytest.mark.parametrize("has_other_logs", [True, False])
async def test_failed_rescan_stops_the_deltas_only_while_its_cause_lasts(
    pool, nodes, site_directory, tmp_path, has_other_logs
):
    data, export_path = tmp_path / "logs", tmp_path / "model.safetensors"
    data.mkdir()
    path = write_view_logs(data / "logs.hdf5", 2, 32)
    agent = start_agent(site_directory, None, data=data, rescan_interval_h=1e-9, export_path=export_path)
    pool.open_round()
    await wait_until(lambda: agent.done() or pool.is_audited(1))
    moved_path = path.rename(tmp_path / "moved.hdf5")
    if has_other_logs:
        with h5py.File(data / "other-robot.hdf5", "w") as file:
            file["data/demo_0/obs/front_image"] = np.zeros((20, 16, 16, 3), np.uint8)
            file["data/demo_0/actions"] = np.zeros((20, 5))
    pool.end_round()
    entry = await run_daemon_round(pool, nodes, site_directory, agent)
    assert (entry.error_code, entry.receipt) == ("local_error", None)
    await wait_until(lambda: get_exported_revision(export_path) == 2)
    await wait_until(lambda: any("after=2" in target for node in nodes for target in node.targets))
    shutil.rmtree(data)
    data.mkdir()
    moved_path.rename(path)
    await run_audited_daemon_round(pool, agent)
    await stop_agent(agent)


@pytest.mark.parametrize("damage", ["overwrite", "truncate"])
async def test_weights_that_are_damaged_between_rounds_are_downloaded_again(pool, nodes, site_directory, damage):
    agent = start_agent(site_directory, None)
    await run_audited_daemon_round(pool, agent)
    await wait_until(lambda: any("after=1" in target for node in nodes for target in node.targets))
    with (get_work_directory(site_directory) / "weights.bin").open("r+b") as file:
        file.write(bytes(4096))
        if damage == "truncate":
            file.truncate()
    await run_audited_daemon_round(pool, agent)
    await stop_agent(agent)


async def test_restart_removes_a_partial_export_and_exports_the_head(pool, site_directory):
    await run_audited_round(pool, site_directory)
    export_path, partial_path = site_directory / "model[1]", site_directory / f".model[1].{'0' * 16}.tmp"
    partial_path.write_bytes(b"partial")
    agent = start_agent(site_directory, export_path=export_path)
    await wait_until(lambda: agent.done() or export_path.exists(), 30)
    await stop_agent(agent)
    assert get_exported_revision(export_path) == 1 and not partial_path.exists()


async def test_restart_keeps_an_export_that_is_current(pool, nodes, site_directory):
    path = site_directory / "model"
    await run_audited_round(pool, site_directory, export_path=path, action_rotation=False)
    expected = path.stat().st_mtime_ns
    agent = start_agent(site_directory, export_path=path, action_rotation=False)
    await wait_until(lambda: agent.done() or any("after=1" in target for node in nodes for target in node.targets))
    await stop_agent(agent)
    assert path.stat().st_mtime_ns == expected


async def test_daemon_completes_an_interrupted_key_rotation(pool, site_directory, monkeypatch):
    def refuse_old_key(header, *arguments):
        if old.key.public_key in header:
            raise RefusalError(Reason.UNAUTHENTICATED, "the key was replaced")
        return verify_authorization(header, *arguments)

    current = load_credentials(site_directory)
    save_credentials(site_directory, current, "credentials.next.json")
    save_credentials(site_directory, old := Credentials(current.identity, current.name, SigningKey(b"o" * 32)))
    monkeypatch.setattr("tests.site.mock_node.verify_authorization", refuse_old_key)
    await run_audited_round(pool, site_directory)
    assert load_credentials(site_directory).key.public_key == current.key.public_key


async def test_status_of_a_site_whose_key_is_refused(nodes, site_directory, monkeypatch):
    def refuse_key(*_):
        raise RefusalError(Reason.UNAUTHENTICATED, "the key was revoked")

    monkeypatch.setattr("tests.site.mock_node.verify_authorization", refuse_key)
    monkeypatch.setattr("coframe.site.agent.ERROR_RETRY_POLICY", RetryPolicy(600))
    agent = start_agent(site_directory)
    await wait_until(lambda: agent.done() or read_status(site_directory, 1).notices, 30)
    status = read_status(site_directory, 1)
    await stop_agent(agent)
    assert status.is_running and "the key was revoked" in status.notices[0]


def test_lock_of_another_machine_is_respected(tmp_path):
    with (tmp_path / ".coframe-site.lock").open("w") as file:  # Over NFS, no other lock reaches this machine.
        fcntl.flock(file, fcntl.LOCK_EX)
        with pytest.raises(DirectoryLockedError):
            SiteStore(tmp_path)
    SiteStore(tmp_path).close()


async def test_no_flipped_bit_changes_a_signed_message_that_the_site_loads(pool, site_directory):
    def load_signed_messages():
        state, receipts = read_state(site_directory), [item.receipt for item in read_history(site_directory).entries]
        pending = state.pending
        return (
            state.head,
            state.record,
            state.last_committed_round,
            pending.record,
            pending.commitment.message,
            receipts,
        )

    await run_audited_round(pool, site_directory)
    await interrupt_audit(pool, site_directory)
    expected, generator = load_signed_messages(), random.Random(1)
    for path in (site_directory / "state.json", get_work_directory(site_directory) / "history.json"):
        content = path.read_bytes()
        for index in range(0, len(content), 7):
            path.write_bytes(
                content[:index] + bytes([content[index] ^ 1 << generator.randrange(3)]) + content[index + 1 :]
            )
            try:
                assert load_signed_messages() == expected, content[index - 30 : index + 1]
            except IntegrityError as error:
                assert str(path) in str(error)
        path.write_bytes(content)


@pytest.mark.parametrize("damage", ["flip", "truncate"])
async def test_damage_to_any_file_fails_no_audit_and_accuses_no_pool(
    pool, nodes, site_directory, tmp_path, pool_assets, damage
):
    async def run_daemon():
        await start_agent(site_directory)

    settings_path = site_directory / "site.toml"
    settings_path.write_text(f'fixed_frame = true\nexport_path = "model"\n{settings_path.read_text()}')
    await run_audited_round(pool, site_directory)
    await interrupt_audit(pool, site_directory)
    frame = align_to_site_frame(site_directory, pool.config.model, pool_assets, pool.get_weights(1)).rotation
    intact_directory, generator = site_directory.rename(tmp_path / "intact"), random.Random(1)
    names = sorted(
        path.relative_to(intact_directory)
        for path in intact_directory.rglob("*")
        if path.is_file() and path.stat().st_size
    )
    assert len(names) > 20 and {"frame-anchor.json", ".coframe-inputs.json", "model"} <= set(map(str, names))
    for name in names:
        shutil.rmtree(site_directory, ignore_errors=True)
        shutil.copytree(intact_directory, site_directory)
        content = bytearray((site_directory / name).read_bytes())
        for index in generator.sample(range(len(content)), 1 + len(content) // 1000):
            content[index] ^= 1
        if damage == "truncate":
            content = (site_directory / name).read_bytes()[: generator.randrange(len(content))]
        (site_directory / name).write_bytes(content)
        del pool.slots[2].answers[1:], pool.revisions[2:]
        pool.results.pop(2, None)
        for node in nodes:
            node.targets.clear()
        agent = asyncio.create_task(run_daemon())

        def has_decided(agent=agent):
            return agent.done() or has_requested_outcome(nodes, 2)

        if name.name == "credentials.json":  # With another address or key, the daemon never reaches the round.
            await asyncio.wait([agent], timeout=2)
            await stop_agent(agent)
        else:
            await wait_until(has_decided)
            pool.end_round(is_published=False)
            try:
                await agent
                cause = read_history(site_directory).entries[-1].error_message or ""
            except CoframeError as error:
                cause = str(error)
            assert pool.is_audited(2) or name.parent.name != "round-2", (name, cause)
            assert pool.is_audited(2) or name.name in cause or f"{name.parent} " in cause, (name, cause)
        if pool.is_audited(2):
            pool.verify_audit(2, frame)
        assert not (site_directory / "evidence").exists(), name


async def test_slow_download_is_logged_and_named_in_the_advice(pool, create_site, monkeypatch):
    monkeypatch.setattr("coframe.client.transport.SLOW_DOWNLOAD_S", 0)
    pool.open_round()
    with capture_logs() as events:
        async with create_site() as site:
            await site.wait_for_round()
    assert ("slow download", "revision") in [(event["event"], event.get("kind")) for event in events]
    assert "download_mbit_s" in get_advice(Reason.LATE)


async def test_trace_outside_the_audits_ranges_is_not_committed(pool, create_site):
    model = pool.config.model
    architecture = replace(model.architecture, loss_terms=(*model.architecture.loss_terms, "whitening"))
    pool.config, weights = (
        replace(pool.config, model=replace(model, architecture=architecture)),
        pool.get_weights(0).copy(),
    )
    split_layers(model, weights)[list_layers(model, "encoder")[-1].index][-1] = 4 << 24  # The mean of each latent unit.
    pool.revisions[0] = replace(pool.revisions[0], weights=pool.add_blob(weights.tobytes(), BlobKind.REVISION))
    async with create_site() as site:
        entry = await run_declined_round(pool, site)
    assert (entry.error_code, pool.received_commitments) == ("trace_range", {})


async def test_site_that_returns_after_a_skipped_round_exports_the_head(pool, site_directory):
    path = site_directory / "model"
    await run_audited_round(pool, site_directory, export_path=path)
    pool.publish_revisions(2)
    pool.open_round()
    pool.end_round(is_published=False)
    agent = start_agent(site_directory, export_path=path)
    await wait_until(lambda: agent.done() or get_exported_revision(path) == 3, 30)
    await stop_agent(agent)
    assert get_exported_revision(path) == 3


async def test_certificate_that_is_not_valid_yet_names_the_clock(site_directory, monkeypatch):
    async def fail_handshake(*_, **__):
        error = ssl.SSLCertVerificationError("certificate is not yet valid")
        error.verify_code = 9
        raise aiohttp.ClientConnectorCertificateError(SimpleNamespace(host="node", port=1, is_ssl=True), error)

    with monkeypatch.context() as patches:
        patches.setattr(aiohttp.TCPConnector, "connect", fail_handshake)
        agent = start_agent(site_directory)
        await wait_until(
            lambda: agent.done() or "this machine's clock" in "".join(read_status(site_directory, 1).notices), 30
        )
    await wait_until(lambda: agent.done() or not read_status(site_directory, 1).notices)
    assert not agent.done()
    await stop_agent(agent)


@pytest.mark.parametrize("writer", ["tempfile.TemporaryFile", "coframe.client.log_file.write_record"])
async def test_daemon_that_restarts_on_a_full_disk_takes_part_once_it_has_space(
    pool, site_directory, monkeypatch, writer
):
    def fail_to_write(*_, **__):
        patches.undo()
        failures.append(OSError(28, "No space left on device"))
        raise failures[0]

    await run_audited_round(pool, site_directory)
    pool.log.append_entry()
    failures = []
    with monkeypatch.context() as patches:
        patches.setattr(writer, fail_to_write)
        agent = start_agent(site_directory)
        await wait_until(lambda: failures)
        await run_audited_daemon_round(pool, agent)
        await agent


def test_log_line_that_cannot_be_written_is_dropped(monkeypatch):
    class FullStream(io.StringIO):
        def write(self, text):
            if "first" in text:
                raise OSError(28, "No space left on device")
            return super().write(text)

    configuration = structlog.get_config()
    monkeypatch.setattr("sys.stderr", stream := FullStream())
    try:
        configure_logging()
        structlog.get_logger().error("first")
        structlog.get_logger().info("second")
    finally:
        structlog.configure(**configuration)
    assert "second" in stream.getvalue()


def test_cache_leaves_the_reserved_space_free(tmp_path, monkeypatch):
    def fail_to_evict(*_):
        error = sqlite3.OperationalError("database or disk is full")
        error.sqlite_errorcode = sqlite3.SQLITE_FULL
        raise error

    cache, capacity, generator = DiskCache(tmp_path / "cache.sqlite"), MIN_FREE_SIZE + 500_000, random.Random(1)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=capacity - cache.get_size()))
    cache.set_max_size(10**10, reserved_size=200_000)
    for index in range(100):
        cache.load_or_compute(bytes([index]), b"", lambda: generator.randbytes(10_000))
    assert 200_000 < cache.get_size() <= 300_000
    capacity -= 200_000  # Another program's files.
    cache.set_max_size(10**10, reserved_size=200_000)
    assert 0 < cache.get_size() <= 100_000
    capacity = cache.get_size()
    monkeypatch.setattr(cache, "_evict_entries", fail_to_evict)
    cache.set_max_size(10**10, reserved_size=200_000)
    assert cache.get_size() == 0


@pytest.mark.parametrize("key", ["export_path", "tuned_export_path"])
async def test_unwritable_export_costs_no_audit_and_no_report(pool, nodes, site_directory, tmp_path, key):
    await interrupt_audit(pool, site_directory)
    (path := tmp_path / "output" / "model").parent.touch()  # Unlike a mode, a file also stops the root user.
    agent = start_agent(site_directory, None, **{key: path})
    await wait_until(lambda: agent.done() or pool.is_audited(1))
    pool.verify_audit(1)
    assert "not a writable directory" in "".join(read_status(site_directory, 1).notices)
    pool.end_round()
    await wait_until(lambda: any(node.error_reports for node in nodes))
    path.parent.unlink()
    await run_audited_daemon_round(pool, agent)
    await wait_until(lambda: path.exists() and not read_status(site_directory, 1).notices)
    await stop_agent(agent)


async def test_daemon_names_a_damaged_held_out_file_until_it_is_deleted(pool, site_directory):
    await run_audited_round(pool, site_directory)
    (path := site_directory / HELD_OUT_FILE_NAME).write_bytes(b"damaged")
    agent = start_agent(site_directory)
    await wait_until(lambda: agent.done() or str(path) in "".join(read_status(site_directory, 1).notices))
    path.unlink()
    await run_audited_daemon_round(pool, agent)
    await agent
