"""Seeded sequences of rounds and commands, with up to two losses of the pool, checked against a model.

``COFRAME_RESTORE_SEQUENCE_COUNT`` sets the number of seeds.
"""

import asyncio
import json
import os
import random
from contextlib import AsyncExitStack
from pathlib import Path

import pytest

from coframe.admin.backup import Backup
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.restored_pool import restore_pool
from coframe.client.credentials import Credentials, load_credentials, save_credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.model.data import EpisodeSource
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.rounds import Revision
from coframe.protocol.signatures import SigningKey
from coframe.simulation.warehouse import create_stem, generate_episodes
from coframe.site.client import SiteClient
from coframe.site.contributor import Contributor
from coframe.site.enrollment import rotate_key
from coframe.site.evidence import load_evidence
from tests.node.cluster.test_restore import run_command
from tests.support.commands import invoke_command
from tests.support.definitions import MODEL
from tests.support.pool import PoolFixture
from tests.support.submissions import expect_refusal

SEQUENCE_COUNT = int(os.environ.get("COFRAME_RESTORE_SEQUENCE_COUNT", 2))
STEP_COUNT = 7  # Before each loss.
SHORT_DEADLINE_S = 5  # A round with an offline site lasts this long. Whether it publishes does not matter.
LONG_DEADLINE_S = 300


class Campaign:
    def __init__(self, pool: PoolFixture, seed: int) -> None:
        self.pool, self.random = pool, random.Random(seed)
        self.root, self.directory = pool.directory.parent, pool.directory
        self.cluster = AsyncExitStack()
        self.restore_count = 0
        # The model.
        self.revisions: list[Revision] = []
        self.revoked_names: set[str] = set()
        self.replaced_directories: list[Path] = []
        self.deadline_s, self.round_number = LONG_DEADLINE_S, 0
        self.revert_to: int | None = None

    async def run_command(self, *arguments: object) -> str:
        print("coframe pool", *arguments)
        return await run_command(self.directory, *arguments)

    def list_active_names(self) -> list[str]:
        return sorted(self.pool.sites.keys() - self.revoked_names)

    async def connect_administrator(self) -> None:
        client = PoolClient(load_credentials(self.directory / "admin"), ClientOptions(retry_timeout_s=90))
        self.pool.administrator = await self.pool.enter_async_context(client)

    async def start_site(self, name: str) -> None:
        if name in self.pool.sites:
            await self.pool.sites[name].close()
        source = EpisodeSource(generate_episodes(create_stem(MODEL), ord(name), 32))
        directory = self.root / "sites" / name
        self.pool.sites[name] = SiteClient(directory, load_credentials(directory), Contributor(source))
        await self.pool.sites[name].__aenter__()

    async def close(self) -> None:
        for site in self.pool.sites.values():
            await site.close()
        await self.cluster.aclose()

    async def enroll_site(self) -> None:
        name, key = chr(ord("a") + len(self.pool.sites)), SigningKey.generate()
        save_credentials(self.root / "sites" / name, Credentials(self.pool.credentials.identity, name, key))
        await self.run_command("enroll", name, "--public-key", key.public_key)
        await self.start_site(name)

    async def toggle_revocation(self) -> None:
        name = self.random.choice(sorted(self.pool.sites))
        if self.list_active_names() != [name]:
            await self.run_command("reinstate" if name in self.revoked_names else "revoke", name)
            self.revoked_names ^= {name}

    async def rotate_member_key(self) -> None:
        name = self.random.choice([*self.list_active_names(), "admin"])
        print("rotating the key of", name)
        directory = self.directory / "admin" if name == "admin" else self.root / "sites" / name
        copy = self.root / f"replaced-{len(self.replaced_directories)}"
        save_credentials(copy, load_credentials(directory))
        self.replaced_directories.append(copy)
        await rotate_key(directory)
        await (self.connect_administrator() if name == "admin" else self.start_site(name))

    async def configure_deadline(self, minimum_s: int = LONG_DEADLINE_S) -> None:
        self.deadline_s = minimum_s + self.random.randrange(minimum_s // 5)
        await self.run_command("configure", "--set", f"rounds.deadline_s={self.deadline_s}")

    async def change_revert(self) -> None:
        target = self.random.choice([None, *range(len(self.revisions))])
        try:
            await self.run_command("revert", "--cancel" if target is None else target)
        except RefusalError as error:
            assert error.reason == Reason.NOT_FOUND and self.restore_count  # A restore has lost the weights.
        else:
            self.revert_to = target

    async def pause_pool(self) -> None:
        await self.run_command("pause")

    async def back_up_pool(self) -> None:
        await self.run_command("backup", self.root / "backup")

    async def run_round(self, is_complete: bool = False) -> None:
        names = active_names = self.list_active_names()
        if not is_complete:
            names = self.random.sample(active_names, self.random.randint(1, len(active_names)))
        if (is_short := len(names) < len(active_names)) != (self.deadline_s < LONG_DEADLINE_S):
            await self.configure_deadline(SHORT_DEADLINE_S if is_short else LONG_DEADLINE_S)
        self.round_number += 1
        print("round", self.round_number, "with", names)
        entries = await self.pool.run_round(self.round_number, "".join(names))
        assert is_short or all(entry.verdict is not None and entry.verdict.refusal is None for entry in entries)
        revisions = [signed.message for signed in await self.pool.administrator.list_revisions()]
        assert revisions[: len(self.revisions)] == self.revisions
        if len(revisions) > len(self.revisions):
            assert self.revert_to in (None, revisions[-1].base_revision)
            self.revisions, self.revert_to = revisions, None

    async def reconcile_pool(self) -> None:
        """Start one site at a time, and only as long as the command waits for one."""
        names = self.random.sample(sorted(self.pool.sites), len(self.pool.sites))
        while True:
            try:
                print(await self.run_command("reconcile", "--wait-s", 1))
                return
            except CoframeError as error:
                print(error)
                assert "more of these sites" in str(error) and names
            await self.pool.sites[name := names.pop()].witness.fetch_current_log()
            self.pool.connect_witnesses([name])

    async def lose_and_restore_pool(self) -> None:
        await self.cluster.aclose()
        self.pool.disconnect_witnesses()
        self.restore_count += 1
        restored = self.root / f"restored-{self.restore_count}"
        restore_pool(Backup(self.root / "backup"), self.directory, restored)
        self.directory = restored
        await self.cluster.enter_async_context(LocalCluster(restored))
        await self.connect_administrator()
        await self.reconcile_pool()
        self.pool.connect_witnesses(self.pool.sites)
        await self.check_chain()
        await self.check_members()
        assert json.loads(await self.run_command("configure", "--json"))["rounds"]["deadline_s"] == self.deadline_s
        await self.check_commands()

    async def check_chain(self) -> None:
        assert [signed.message for signed in await self.pool.administrator.list_revisions()] == self.revisions
        head_number = len(self.revisions) - 1
        ancestors = [head_number if self.revert_to is None else self.revert_to]
        while ancestors[-1]:
            ancestors.append(self.revisions[ancestors[-1]].base_revision)
        self.revert_to = (await self.pool.administrator.get_settings()).revert_to
        base_number = head_number if self.revert_to is None else self.revert_to
        assert base_number in ancestors
        held_digests = {self.pool.sites[name].weights.digest for name in self.list_active_names()}
        for number in ancestors[: ancestors.index(base_number)]:
            assert self.revisions[number].weights.digest not in held_digests

    async def check_members(self) -> None:
        revoked_names = {member.name for member in await self.pool.administrator.list_members() if member.is_revoked}
        assert revoked_names == self.revoked_names
        for name in self.list_active_names():
            assert (await self.pool.sites[name].pool.get_member()).name == name
        for directory in self.replaced_directories:
            async with PoolClient(load_credentials(directory)) as client:
                with expect_refusal(Reason.UNAUTHENTICATED):
                    await client.get_member()

    async def check_commands(self) -> None:
        status = json.loads(await self.run_command("status", "--json"))
        assert status["head_revision"] == len(self.revisions) - 1 and status["is_paused"]
        if len(self.revisions) > 1:
            await self.run_command("explain")
        base_number = len(self.revisions) - 1 if self.revert_to is None else self.revert_to
        arguments = self.root / "model.safetensors", "--revision", base_number, "-c", self.directory / "admin"
        await asyncio.to_thread(invoke_command, "model", "export", *arguments)
        await self.run_command("backup", self.root / f"backup-{self.restore_count}")

    async def run(self) -> None:
        await self.cluster.enter_async_context(LocalCluster(self.directory))
        self.revisions = [(await self.pool.administrator.get_head()).message]
        await self.enroll_site()
        await self.back_up_pool()
        await self.enroll_site()
        weights = {
            self.run_round: 6,
            self.toggle_revocation: 3,
            self.change_revert: 3,
            self.rotate_member_key: 2,
            self.back_up_pool: 2,
            self.enroll_site: 1,
            self.configure_deadline: 1,
            self.pause_pool: 1,
        }
        for _ in range(self.random.randint(1, 2)):
            for step in self.random.choices(list(weights), list(weights.values()), k=STEP_COUNT):
                await step()
            await self.lose_and_restore_pool()
        await self.run_round(is_complete=True)
        await self.check_commands()
        assert not any(load_evidence(site.store.directory) for site in self.pool.sites.values())


@pytest.mark.parametrize("seed", range(SEQUENCE_COUNT))
async def test_restored_pool_matches_the_model(pool_path, seed):
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        campaign = Campaign(pool, seed)
        pool.push_async_callback(campaign.close)
        await campaign.run()
