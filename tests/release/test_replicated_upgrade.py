"""Three nodes with etcd and three site daemons, which the real release 0.4.0 ran, upgrade as the manual says."""

import asyncio
import json
import os
import subprocess
import sys
from contextlib import AsyncExitStack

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
from tests.release.previous_release import build_release, run_release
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
from coframe.site.credentials import load_credentials
from coframe.site.transport import PoolClient

async def allow_one_round():
    async with PoolClient(load_credentials(pathlib.Path(sys.argv[1]))) as client:
        await client.put_settings(replace(await client.get_settings(), last_round=1))

asyncio.run(allow_one_round())
"""


def write_logs(path, site_seed):
    raw = generate_raw_episodes(site_seed, 100, 0, 64)
    with h5py.File(path, "w") as file:
        for index, (frames, actions) in enumerate(zip(raw.frames, raw.actions, strict=True)):
            file[f"data/demo_{index}/obs/front_image"] = frames
            file[f"data/demo_{index}/actions"] = np.concatenate([actions, actions[-1:]]).astype(np.float32)


class Programs:
    """Runs commands and site daemons of either release in ``directory``."""

    def __init__(self, directory):
        self.directory = directory
        self.environments = {OLD_RELEASE: build_release(OLD_RELEASE), RELEASE: {}}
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
        (entry,) = await self.run_pool_command(OLD_RELEASE, "enroll", name)
        await self.run_program(OLD_RELEASE, "site", "join", entry["invitation"], "-d", name, "--data", f"{name}.hdf5")
        with (self.directory / name / "site.toml").open("a") as file:
            file.write("min_transition_count = 0\n")  # The default takes 20 times as long to decode.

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


@pytest.mark.runs_first
@pytest.mark.timeout(900)
async def test_three_nodes_and_their_site_daemons_continue_the_chain(tmp_path):
    programs = Programs(tmp_path)
    (tmp_path / "pool.toml").write_text(POOL_FILE)
    await programs.run_program(OLD_RELEASE, "pool", "init", "pool", "--config", "pool.toml")
    cluster = LocalCluster(tmp_path / "pool")
    async with AsyncExitStack() as stack:
        stack.push_async_callback(cluster.stop)
        for index in range(NODE_COUNT):
            cluster.start_node(index, programs.environments[OLD_RELEASE])
        await cluster.wait_until_ready()
        await run_release(OLD_RELEASE, "-c", ALLOW_ONE_ROUND_PROGRAM, tmp_path / "pool" / "admin")
        await asyncio.gather(*map(programs.join_old_site, SITE_NAMES, range(100, 103)))
        for name in SITE_NAMES:
            stack.callback(programs.stop_site, name)
            programs.restart_site(name, OLD_RELEASE)
        await programs.wait_for_sites(1)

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
