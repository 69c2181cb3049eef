"""After any two operator's commands, a round publishes and the history replays. A command may refuse, with a cause.

``COFRAME_PAIR_SEED`` selects the sample of pairs, and ``all`` runs every pair.
"""

import asyncio
import dataclasses
import itertools
import json
import os
import random
import shutil
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

import pytest

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.ports import allocate_loopback_address
from coframe.cli.pool.upgrade_check import find_outdated_programs
from coframe.client.credentials import load_credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.concurrency.processes import build_module_command, build_parent_death_hook
from coframe.concurrency.tasks import run_until_first
from coframe.protocol.encoding import FORMAT_VERSION, hash_message
from coframe.site.disclosure_policy import DisclosurePolicy
from tests.administration.test_key_rotation import KeyPool
from tests.support.definitions import MODEL, create_short_definition
from tests.support.pool import set_last_round

KEY_COMMANDS = ("rotate-root-key", "rotate-data-key", "rotate-node-key", "rotate-api-authority")
NODE_COMMANDS = ("add-node", "remove-node", "replace-node", "move-node")
ROOT_KEY_COMMANDS = ("restore", "upgrade", *KEY_COMMANDS, *NODE_COMMANDS)
COMMANDS = ("backup", "rotate-key", "grow-model", "revert", *ROOT_KEY_COMMANDS)
SAMPLE_SIZE = 3
STEP_TIMEOUT_S = 240
# With the current root key, only these second commands have nothing to do or cannot work.
EXPECTED_REFUSALS = {("remove-node", name) for name in ("remove-node", "move-node", "replace-node")}
EXPECTED_REFUSALS.add(("add-node", "add-node"))  # Without --nodes, it counts as a repetition.


def list_cases() -> list[tuple[str, str, str]]:
    cases = [(*pair, "current") for pair in itertools.product(COMMANDS, COMMANDS)]
    cases += [(*pair, "offline") for pair in itertools.product(COMMANDS, ROOT_KEY_COMMANDS)]
    seed = os.environ.get("COFRAME_PAIR_SEED", "0")
    return random.Random(seed).sample(cases, len(cases) if seed == "all" else SAMPLE_SIZE)


class RefusedCommandError(Exception):
    pass


class Operator:
    """Runs each command as a process, with the steps that the manual has after it."""

    def __init__(self, pool: KeyPool) -> None:
        self.pool, self.directory, self.root_key_path = pool, pool.directory, pool.root_key_path
        self.offline_directory: Path | None = None
        self._has_rotated_root = False
        self.cluster, self.root_directory = pool.cluster, pool.directory.parent
        self._output_directories = (self.root_directory / f"output-{index}" for index in itertools.count())
        self._hidden_widths = itertools.count(MODEL.hidden_width + 64, 64)

    async def run_program(self, *arguments: object) -> str:
        process = await asyncio.create_subprocess_exec(
            *build_module_command("coframe", *map(str, arguments)),
            env=os.environ
            | {
                "COFRAME_CREDENTIALS": str(self.directory / "admin"),
                "COFRAME_ROOT_KEY": str(self.root_key_path),
            },
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
            preexec_fn=build_parent_death_hook(),
        )
        print("coframe", *arguments)
        try:
            output, errors = (item.decode() for item in await asyncio.wait_for(process.communicate(), STEP_TIMEOUT_S))
        finally:
            if process.returncode is None:
                process.kill()
        print(output, errors)
        assert "Traceback" not in errors and process.returncode in (0, 1)
        if process.returncode:
            assert errors.strip()
            raise RefusedCommandError(errors)
        return output

    async def run_command(self, name: str) -> bool:
        """Return False if the command refuses. The steps after an accepted command must succeed."""
        output_directory, backup_directory = next(self._output_directories), self.root_directory / "backup"
        index = self.cluster.node_count - 1
        replacement = "replace-node", self.directory, index, "-o", output_directory
        arguments = {
            "backup": ("backup", backup_directory),
            "restore": ("restore", backup_directory, self.offline_directory or self.directory, "-o", output_directory),
            "grow-model": ("grow-model", f"--set=model.hidden_width={next(self._hidden_widths)}", "--force"),
            "revert": ("revert", 1),
            "replace-node": replacement,
            "move-node": (*replacement, f"--host=127.0.0.1:{allocate_loopback_address().api_port}"),
            **{item: (item, self.directory) for item in ("rotate-api-authority", "add-node", "remove-node")},
        }.get(name, (name,))
        if name == "restore":
            await self.cluster.stop()
            if self.offline_directory:  # The manual asks for the latest ``admin/``.
                shutil.copytree(self.directory / "admin", self.offline_directory / "admin", dirs_exist_ok=True)
        try:
            await self.run_program("pool", *arguments)
        except RefusedCommandError:
            assert not output_directory.exists()
            if name == "restore":
                await self._start_cluster()
            return False
        if name == "restore":
            self.directory = output_directory
            await self._start_cluster()
            options = ["--no-other-copies"] * bool(self.offline_directory)
            await self._certify_nodes("reconcile", "--wait-s", STEP_TIMEOUT_S - 60, *options)
        elif name == "rotate-root-key":
            self._has_rotated_root = True
        elif name in NODE_COMMANDS:
            if name in ("replace-node", "move-node"):
                self.cluster.kill_node(index)
                shutil.rmtree(path := self.cluster.get_node_directory(index).path)
                output_directory.rename(path)
                self.cluster.start_node(index)
            await run_until_first(self._follow_node_set(), self._certify_nodes("nodes", "--wait"))
            await self.cluster.follow_node_set()
        return True

    async def _certify_nodes(self, *arguments: object) -> None:
        """``restore`` and ``replace-node`` need no root key, so only this next step refuses an outdated one."""
        if self.offline_directory and self._has_rotated_root:
            with pytest.raises(RefusedCommandError, match="lacks the key of root 2"):
                await self.run_program("pool", *arguments)
            self.root_key_path = self.pool.root_key_path
        await self.run_program("pool", *arguments)

    async def _start_cluster(self) -> None:
        self.cluster = await self.pool.enter_async_context(LocalCluster(self.directory))

    async def _follow_node_set(self) -> None:
        while True:
            await self.cluster.follow_node_set()
            await asyncio.sleep(1)

    @asynccontextmanager
    async def connect(self) -> AsyncIterator[PoolClient]:
        async with PoolClient(load_credentials(self.directory / "admin"), ClientOptions(retry_timeout_s=90)) as client:
            yield client

    async def report_site_release(self) -> None:
        """A backup has no site's release. A daemon reports it in each wait for a round, but this site is no daemon."""
        async with asyncio.timeout(STEP_TIMEOUT_S), self.connect() as client:
            while (await find_outdated_programs(client)).sites:
                await self.pool.sites["a"].pool.get_round(wait_ms=1)

    async def publish_round(self) -> list[str]:
        """Return the hashes of all revisions."""
        async with asyncio.timeout(STEP_TIMEOUT_S), self.connect() as client:
            round_number = (await client.get_head()).message.round_number + 1
            round_number = max(round_number, (await client.get_settings()).last_round + 1)
            await set_last_round(client, round_number)
            while (entry := await self.pool.sites["a"].run_round()).round_number < round_number:
                pass
            assert entry.verdict.refusal is None and entry.revision is not None
            return [hash_message(signed.message) for signed in await client.list_revisions()]


@pytest.mark.parametrize(("first", "second", "root_key_copy"), list_cases())
async def test_pool_publishes_and_replays_after_two_commands(tmp_path: Path, first, second, root_key_copy):
    definition = create_short_definition(1, 5 if "upgrade" in (first, second) else FORMAT_VERSION)
    async with KeyPool(tmp_path / "pool", 3, definition=definition, starts_witness=False) as pool:
        await pool.start_nodes()
        pool.root_key_path = pool.root_key_path.rename(tmp_path / "root-key.json")  # `cluster up` would use it too.
        await pool.add_site("a")
        site, operator = pool.sites["a"], Operator(pool)
        site.options = dataclasses.replace(site.options, disclosure_limits=DisclosurePolicy(allow_any_network=True))
        await operator.run_program("pool", "status")
        await operator.publish_round()
        hashes = await operator.publish_round()
        assert await operator.run_command("backup")
        shutil.copytree(pool.directory, tmp_path / "offline", ignore=shutil.ignore_patterns("data", "*.sock:0"))
        shutil.copy(pool.root_key_path, tmp_path / "offline-root-key.json")

        assert await operator.run_command(first)
        if random.Random(f"{first} {second} {root_key_copy}").random() < 0.5:
            hashes = await operator.publish_round()
        if (first, second) == ("restore", "upgrade"):
            await operator.report_site_release()
        if root_key_copy == "offline":
            operator.offline_directory = tmp_path / "offline"
            operator.root_key_path = tmp_path / "offline-root-key.json"
        if not await operator.run_command(second):
            assert root_key_copy == "offline" or (first, second) in EXPECTED_REFUSALS

        assert (await operator.publish_round())[:-1] == hashes
        options = ["--allow-lost-rounds"] * (second == "restore" and len(hashes) > 3)
        assert json.loads(await operator.run_program("replay", "-c", operator.directory / "admin", "--json", *options))
