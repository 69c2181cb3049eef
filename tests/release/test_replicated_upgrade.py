"""Three nodes with etcd and three site daemons, which a real earlier release ran, upgrade as the manual says."""

import asyncio
import json
import os
import subprocess
import sys
from contextlib import AsyncExitStack
from itertools import count

import h5py
import numpy as np
import pytest
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.client.credentials import load_credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.concurrency.processes import build_parent_death_hook
from coframe.protocol.encoding import FORMAT_VERSION, hash_message
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.releases import RELEASE
from coframe.protocol.rounds import RoundReport
from coframe.simulation.warehouse import generate_raw_episodes
from coframe.site.evidence import load_evidence
from coframe.site.state import read_history
from tests.release.durable_steps import kill_at_step
from tests.release.previous_release import build_release, run_release
from tests.support.pool import set_last_round
from tests.support.waiting import wait_until

OLD_RELEASE, OLD_FORMAT_VERSION = "0.4.0", 4
NODE_COUNT = 3
SITE_NAMES = ("east", "north", "west")
ROUND_TIMEOUT_S = 240
# No round closes before every site has a verdict, so a site that the upgrade blocks fails the test.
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
ALLOW_ONE_ROUND_PROGRAM = """
import asyncio, pathlib, sys
from msgspec.structs import replace
try:
    from coframe.site.credentials import load_credentials
    from coframe.site.transport import PoolClient
except ImportError:
    from coframe.client.credentials import load_credentials
    from coframe.client.transport import PoolClient

async def allow_one_round():
    async with PoolClient(load_credentials(pathlib.Path(sys.argv[1]))) as client:
        await client.put_settings(replace(await client.get_settings(), last_round=1))

asyncio.run(allow_one_round())
"""
COMMAND_PROGRAM = "import runpy; runpy.run_module('coframe', run_name='__main__')"


def write_logs(path, site_seed):
    raw = generate_raw_episodes(site_seed, 100, 0, 64)
    with h5py.File(path, "w") as file:
        for index, (frames, actions) in enumerate(zip(raw.frames, raw.actions, strict=True)):
            file[f"data/demo_{index}/obs/front_image"] = frames
            file[f"data/demo_{index}/actions"] = np.concatenate([actions, actions[-1:]]).astype(np.float32)


class Programs:
    """Runs commands and site daemons of either release in ``directory``."""

    def __init__(self, directory, old_release):
        self.directory, self.old_release = directory, old_release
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

    async def run_program(self, release, *arguments):
        process = self.start_program(release, *arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        output, errors = await asyncio.to_thread(process.communicate)
        assert process.returncode == 0, errors
        return output

    async def run_pool_command(self, release, command, *arguments):
        return json.loads(await self.run_program(release, "pool", command, "-c", "pool/admin", "--json", *arguments))

    async def join_old_site(self, name, site_seed):
        await asyncio.to_thread(write_logs, self.directory / f"{name}.hdf5", site_seed)
        (entry,) = await self.run_pool_command(self.old_release, "enroll", name)
        arguments = "site", "join", entry["invitation"], "-d", name, "--data", f"{name}.hdf5"
        await self.run_program(self.old_release, *arguments)
        with (self.directory / name / "site.toml").open("a") as file:
            file.write("min_transition_count = 0\n")  # The default takes 20 times as long to decode.
        if self.old_release >= "0.5":
            await self.run_program(self.old_release, "site", "apply", "-d", name)

    def restart_site(self, name, release):
        self.stop_site(name)
        with (self.directory / f"{name}.log").open("a") as log:
            self.sites[name] = self.start_program(release, "site", "run", "-d", name, stdout=log, stderr=log)

    def stop_site(self, name):
        if (process := self.sites.pop(name, None)) is not None:
            process.terminate()
            process.wait()

    async def wait_for_sites(self, round_count):
        async def have_sites_finished():
            for name, process in self.sites.items():
                assert process.poll() is None, (self.directory / f"{name}.log").read_text()
            return all(len(read_history(self.directory / name).entries) == round_count for name in SITE_NAMES)

        await wait_until(have_sites_finished, ROUND_TIMEOUT_S)

    async def run_first_round(self, stack: AsyncExitStack) -> LocalCluster:
        """Create the pool and run round 1 with ``old_release``. ``stack`` stops the nodes and the daemons."""
        (self.directory / "pool.toml").write_text(POOL_FILE)
        await self.run_program(self.old_release, "pool", "init", "pool", "--config", "pool.toml")
        cluster = LocalCluster(self.directory / "pool")
        stack.push_async_callback(cluster.stop)
        for index in range(NODE_COUNT):
            cluster.start_node(index, self.environments[self.old_release])
        await cluster.wait_until_ready()
        await run_release(self.old_release, "-c", ALLOW_ONE_ROUND_PROGRAM, self.directory / "pool" / "admin")
        await asyncio.gather(*map(self.join_old_site, SITE_NAMES, range(100, 103)))
        for name in SITE_NAMES:
            stack.callback(self.stop_site, name)
            self.restart_site(name, self.old_release)
        await self.wait_for_sites(1)
        return cluster


@pytest.mark.runs_first
@pytest.mark.timeout(900)
async def test_three_nodes_and_their_site_daemons_continue_the_chain(tmp_path):
    programs = Programs(tmp_path, OLD_RELEASE)
    async with AsyncExitStack() as stack:
        cluster = await programs.run_first_round(stack)

        await asyncio.gather(*map(cluster.stop_node, range(NODE_COUNT)))
        cluster.start()
        await cluster.wait_until_ready()
        fingerprint = (await programs.run_pool_command(RELEASE, "upgrade"))["root_fingerprint"]
        credentials = load_credentials(tmp_path / "pool" / "admin")
        client = await stack.enter_async_context(PoolClient(credentials, ClientOptions(ROUND_TIMEOUT_S)))
        await client.put_settings(replace(await client.get_settings(), last_round=2))
        for name in SITE_NAMES:  # Until then, each old daemon meets the new nodes and round 2.
            programs.restart_site(name, RELEASE)
            await programs.run_program(RELEASE, "site", "confirm-root", fingerprint, "-d", name)
        await programs.wait_for_sites(2)

        # Only the sites' logs can resume the pool now.
        await cluster.stop()
        cluster.start()
        await client.put_settings(replace(await client.get_settings(), last_round=3))
        await programs.wait_for_sites(3)

        status = await programs.run_pool_command(RELEASE, "status")
        assert [(node["release"], node["has_certified_key"]) for node in status["nodes"]] == [(RELEASE, True)] * 3
        results = await client.list_results()
        assert (client.trust_root.region_threshold, client.trust_root.checkpoint.revision) == (2, 1)
        reports = [await client.download_message(item.message.report, RoundReport) for item in results]
        old, new = [await client.download_message(report.record.config, PoolConfig) for report in reports[:2]]
        for name in ("model", "recipe", "rounds", "assets", "withheld", "delta_access"):
            assert getattr(new, name) == getattr(old, name), name
        expected_hashes = [hash_message(item.message) for item in await client.list_revisions()]
        for directory in ("pool/admin", "east"):
            replay = json.loads(await programs.run_program(RELEASE, "replay", "--json", "-c", directory))
            assert replay["revision_hashes"] == expected_hashes and len(expected_hashes) == 4

    assert [report.record.version for report in reports] == [OLD_FORMAT_VERSION, FORMAT_VERSION, FORMAT_VERSION]
    for report in reports:
        assert report.skip is None and not report.standings
        assert [item.participant for item in report.submissions if item.is_accepted] == list(SITE_NAMES)
    last, first = reports[0], reports[1].get_private_record()
    assert (first.base_weights, first.best_revision) == (last.revision.weights, last.best_revision)
    assert (first.history, first.previous_update) == (last.get_next_history(), last.revision.update)
    for index in range(NODE_COUNT):
        assert "differs from" not in cluster.get_log_path(index).read_text()
    for name in SITE_NAMES:
        assert not load_evidence(tmp_path / name)
        entries = read_history(tmp_path / name).entries
        assert [(entry.revision, entry.error_code) for entry in entries] == [(1, None), (2, None), (3, None)]


@pytest.mark.runs_first
@pytest.mark.timeout(900)
async def test_three_nodes_of_0_5_0_continue_through_killed_upgrades_and_a_restore_of_their_backup(tmp_path):
    programs, admin_path = Programs(tmp_path, "0.5.0"), tmp_path / "pool" / "admin"

    async def run_round(round_number: int) -> RoundReport:
        await set_last_round(client, round_number)
        await programs.wait_for_sites(round_number)
        (result,) = await client.list_results(round_number, 1)
        report = await client.download_message(result.message.report, RoundReport)
        assert report.skip is None and not report.standings
        assert [item.participant for item in report.submissions if item.is_accepted] == list(SITE_NAMES)
        return report

    async with AsyncExitStack() as stack:
        cluster = await programs.run_first_round(stack)
        await programs.run_program("0.5.0", "pool", "backup", "-c", admin_path, "backup")
        await cluster.stop()
        cluster.start()
        client = await stack.enter_async_context(
            PoolClient(load_credentials(admin_path), ClientOptions(ROUND_TIMEOUT_S))
        )
        await programs.run_program(RELEASE, "pool", "reconcile", "-c", admin_path, "--no-other-copies")
        assert (await run_round(2)).version == 5  # The daemons still run 0.5.0.

        for name in SITE_NAMES:
            programs.restart_site(name, RELEASE)
        for step in count(1):
            if not await kill_at_step(tmp_path, step, COMMAND_PROGRAM, "pool", "upgrade", "--force", "-c", admin_path):
                break
            for index in range(NODE_COUNT):
                cluster.kill_node(index)
            cluster.start()
            await cluster.wait_until_ready()
        assert step > 1
        report = await run_round(3)
        assert (report.version, len(report.record.region_keys)) == (FORMAT_VERSION, NODE_COUNT)
        expected_hashes = [hash_message(item.message) for item in await client.list_revisions()]
        for directory in (admin_path, "east"):
            replay = json.loads(await programs.run_program(RELEASE, "replay", "--json", "-c", directory))
            assert replay["revision_hashes"] == expected_hashes and len(expected_hashes) == 4

        await cluster.stop()
        await programs.run_program(RELEASE, "pool", "restore", "backup", "pool", "-o", "restored")
        await stack.enter_async_context(LocalCluster(tmp_path / "restored"))
        await programs.run_program(RELEASE, "pool", "reconcile", "-c", admin_path)
        report = await run_round(4)
        assert (report.version, len(report.record.region_keys)) == (FORMAT_VERSION, NODE_COUNT)
        assert (report.revision.parent_hash, report.revision.base_revision) == (expected_hashes[-1], 3)
    assert not any(load_evidence(tmp_path / name) for name in SITE_NAMES)
