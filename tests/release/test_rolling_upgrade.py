"""A pool that a real earlier release created and runs is upgraded while its sites train: nodes, sites, then format."""

import asyncio
import json
import os
import subprocess
import sys
from contextlib import AsyncExitStack, asynccontextmanager

import h5py
import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.node_changes import remove_nodes
from coframe.client.credentials import load_credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.concurrency.processes import build_parent_death_hook
from coframe.node.runtime import open_metadata
from coframe.protocol.api import MAX_WAIT_MS
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import RefusalError
from coframe.protocol.releases import RELEASE
from coframe.protocol.rounds import RoundReport
from coframe.simulation.warehouse import generate_raw_episodes
from coframe.site.disclosure_policy import DEFAULT_EXAMPLE_COUNT, DEFAULT_MIN_TRANSITION_COUNT
from coframe.site.evidence import load_evidence
from coframe.site.state import read_history
from coframe.storage.metadata.checksums import ChecksumStage, fetch_stage
from tests.node.cluster.metadata_cluster import wait_until
from tests.release.previous_release import build_release

OLD_FORMAT_VERSIONS = {"0.2.0": 2, "0.3.0": 3}  # Of a new pool, by release.
NODE_COUNT = 3
SITE_NAMES = ("east", "north", "west")
# To save decoding time, the other sites get the lowest min_transition_count that is not a trial.
DEFAULT_SETTINGS_SITE = "east"
EPISODES_PER_RECORDING = 100
TRANSITIONS_PER_EPISODE = 64  # The readers take longer for many short episodes.
ROUND_TIMEOUT_S = 240
# No round closes before every site has a verdict, so a site that an upgrade blocks fails the test.
POOL_FILE = f"""
node_count = {NODE_COUNT}
[rounds]
quorum = {len(SITE_NAMES)}
interval_s = 0
deadline_s = 300
challenge_timeout_s = 300
[recipe]
local_steps = 200
[node]
api_worker_count = 1
evaluator_thread_count = 1
"""


def write_logs(path, site_seed, min_transition_count):
    recording_count = -(-min_transition_count // (EPISODES_PER_RECORDING * TRANSITIONS_PER_EPISODE))
    with h5py.File(path, "w") as file:
        for index in range(recording_count + 1):
            raw = generate_raw_episodes(site_seed, EPISODES_PER_RECORDING, index, TRANSITIONS_PER_EPISODE)
            for offset, (frames, actions) in enumerate(zip(raw.frames, raw.actions, strict=True)):
                group = file.create_group(f"data/demo_{index * EPISODES_PER_RECORDING + offset}")
                group["obs/front_image"] = frames
                group["actions"] = np.concatenate([actions, actions[-1:]]).astype(np.float32)


class MixedPool:
    """Every node, site and command is a process of either release."""

    def __init__(self, directory, old_release):
        self.directory = directory
        self.old_release = old_release
        self.environments = {old_release: build_release(old_release), RELEASE: {}}
        self.sites = {}

    def start_program(self, release, *arguments, **options):
        return subprocess.Popen(
            [sys.executable, "-P", "-m", "coframe", *map(str, arguments)],
            env=os.environ | self.environments[release],
            cwd=self.directory,
            text=True,
            preexec_fn=build_parent_death_hook(),
            **options,
        )

    async def run_program(self, release, *arguments, is_refused=False):
        """Return the standard output, or with ``is_refused`` the standard error."""
        process = self.start_program(release, *arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        output, errors = await asyncio.to_thread(process.communicate)
        assert (process.returncode != 0) == is_refused, errors
        return errors if is_refused else output

    async def run_pool_command(self, release, command, *arguments, **options):
        return await self.run_program(release, "pool", command, "-c", "pool/admin", *arguments, **options)

    def restart_site(self, name, release):
        self.stop_site(name)
        with (self.directory / f"{name}.log").open("a") as log:
            self.sites[name] = self.start_program(release, "site", "run", "--directory", name, stdout=log, stderr=log)

    def stop_site(self, name):
        if (process := self.sites.pop(name, None)) is not None:
            process.terminate()
            process.wait()

    def write_site_logs(self):
        for seed, name in enumerate(SITE_NAMES, 100):
            count = DEFAULT_MIN_TRANSITION_COUNT if name == DEFAULT_SETTINGS_SITE else DEFAULT_EXAMPLE_COUNT
            write_logs(self.directory / f"{name}.hdf5", seed, count)

    async def create_site(self, name):
        (entry,) = json.loads(await self.run_pool_command(self.old_release, "enroll", name, "--json"))
        arguments = entry["invitation"], "--directory", name, "--data", f"{name}.hdf5"
        await self.run_program(self.old_release, "site", "join", *arguments)
        if self.old_release != "0.2.0":  # That release has no such setting.
            self.lower_transition_count(name)

    def lower_transition_count(self, name):
        if name != DEFAULT_SETTINGS_SITE:
            with (self.directory / name / "site.toml").open("a") as file:
                file.write(f"min_transition_count = {DEFAULT_EXAMPLE_COUNT}\n")

    async def get_releases(self):
        nodes = json.loads(await self.run_pool_command(RELEASE, "status", "--json"))["nodes"]
        members = json.loads(await self.run_pool_command(RELEASE, "members", "--json"))
        return [node["release"] for node in nodes], [item["release"] for item in members if item["role"] == "site"]


async def wait_for_outcome(client, round_number):
    async with asyncio.timeout(ROUND_TIMEOUT_S):
        while (outcome := await client.get_outcome(round_number, MAX_WAIT_MS)) is None:
            pass
    assert outcome.result.message.skip is None


async def fetch_checksum_stage(cluster):
    async with open_metadata(cluster.get_node_directory(0)) as store:
        return await fetch_stage(store.backend)


async def get_round_number(client, after=0, wait_ms=0):
    record = (await client.get_round(after, wait_ms)).record
    return 0 if record is None else record.message.round_number


async def set_last_round(client, last_round):
    await client.put_settings(replace(await client.get_settings(), last_round=last_round))


@asynccontextmanager
async def run_rounds(client):
    """Run rounds back to back from before the block until one that opened after it has published.

    The pool pauses between the blocks only to save CPU time.
    """
    previous_number = await get_round_number(client)
    await set_last_round(client, None)
    while await get_round_number(client, previous_number, MAX_WAIT_MS) == previous_number:
        pass
    yield
    await set_last_round(client, last_round := await get_round_number(client) + 1)
    await wait_for_outcome(client, last_round)


@pytest.mark.runs_first
@pytest.mark.timeout(900)
@pytest.mark.parametrize("old_release", OLD_FORMAT_VERSIONS)
async def test_nodes_sites_and_format_upgrade_without_a_skipped_round(tmp_path, old_release):
    pool, old_version = MixedPool(tmp_path, old_release), OLD_FORMAT_VERSIONS[old_release]
    assert (await pool.run_program(old_release, "--version")).strip() == old_release
    (tmp_path / "pool.toml").write_text(POOL_FILE)
    await asyncio.gather(
        pool.run_program(old_release, "pool", "init", "pool", "--config", "pool.toml"),
        asyncio.to_thread(pool.write_site_logs),
    )
    cluster = LocalCluster(tmp_path / "pool")
    async with AsyncExitStack() as stack:
        stack.push_async_callback(cluster.stop)
        credentials = load_credentials(tmp_path / "pool" / "admin")
        client = await stack.enter_async_context(PoolClient(credentials, ClientOptions(ROUND_TIMEOUT_S)))
        for index in range(NODE_COUNT):
            cluster.start_node(index, pool.environments[old_release])
        await cluster.wait_until_ready()
        await set_last_round(client, 1)
        await asyncio.gather(*map(pool.create_site, SITE_NAMES))
        for name in SITE_NAMES:
            stack.callback(pool.stop_site, name)
            pool.restart_site(name, old_release)
        await wait_for_outcome(client, 1)
        expected = (
            "upgrade Coframe on the nodes" if old_release == "0.2.0" else f"Nodes with release {old_release}: 0, 1, 2"
        )
        assert expected in await pool.run_pool_command(RELEASE, "upgrade", is_refused=True)

        # Node 0 leads: first an old node directs a new one, and then a new node directs an old one.
        for index in (1, 0, 2):
            assert await fetch_checksum_stage(cluster) is ChecksumStage.ABSENT
            async with run_rounds(client):
                await cluster.stop_node(index)
                cluster.start_node(index)
                await cluster.wait_until_ready()
            status = await pool.run_pool_command(old_release, "status")
            assert "no quorum" not in status and "replace" not in status
            if index == 0:
                async with PoolClient(credentials.with_node_urls((cluster.settings.get_api_url(0),))) as node_client:
                    with pytest.raises(RefusalError, match=r"upgrade nodes \[2\] to release"):
                        await remove_nodes(node_client, tmp_path / "pool")
                refusal = await pool.run_pool_command(RELEASE, "upgrade", "--force", is_refused=True)
                assert f"Nodes with release {old_release}: 2" in refusal or "upgrade Coframe on the nodes" in refusal
        assert await pool.get_releases() == ([RELEASE] * NODE_COUNT, [old_release] * len(SITE_NAMES))

        for index, name in enumerate(SITE_NAMES):
            refusal = await pool.run_pool_command(RELEASE, "upgrade", is_refused=True)
            assert f"Sites with release {old_release}: {', '.join(SITE_NAMES[index:])}\n" in refusal
            if old_release == "0.2.0":
                pool.lower_transition_count(name)
            async with run_rounds(client):
                pool.restart_site(name, RELEASE)
        assert await pool.get_releases() == ([RELEASE] * NODE_COUNT, [RELEASE] * len(SITE_NAMES))

        async def has_checksums():
            return await fetch_checksum_stage(cluster) is ChecksumStage.REQUIRED

        await wait_until(has_checksums)

        assert "Nothing was changed" in await pool.run_pool_command(RELEASE, "upgrade", "--dry-run")
        async with run_rounds(client):
            assert "keeps the weights" in await pool.run_pool_command(RELEASE, "upgrade")
        async with run_rounds(client):  # These rounds have momentum.
            pass
        for index in range(NODE_COUNT):
            assert "differs from" not in cluster.get_log_path(index).read_text()

        reports = [
            await client.download_message(item.message.report, RoundReport) for item in await client.list_results()
        ]
        replays = await asyncio.gather(
            *(pool.run_program(RELEASE, "replay", "--json", "-c", name) for name in ("pool/admin", "east"))
        )
        for replay in replays:
            assert len(json.loads(replay)["revision_hashes"]) == len(reports) + 1

    for report in reports:
        assert report.skip is None and not report.standings
        assert [item.participant for item in report.submissions if item.is_accepted] == list(SITE_NAMES)
    versions = [report.record.version for report in reports]
    first_index = versions.index(FORMAT_VERSION)
    assert versions == [old_version] * first_index + [FORMAT_VERSION] * (len(reports) - first_index)
    assert any(report.record.previous_update for report in reports)
    last, first = reports[first_index - 1], reports[first_index].get_private_record()
    assert (first.base_weights, first.best_revision) == (last.revision.weights, last.best_revision)
    assert first.history == last.get_next_history()
    assert first.previous_update == (last.revision.update if old_version == 3 else UNSET)
    for name in SITE_NAMES:
        assert not load_evidence(tmp_path / name)
        assert {entry.error_code for entry in read_history(tmp_path / name).entries} == {None}
