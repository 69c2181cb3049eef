"""A pool and a site that an earlier release stored, under this release."""

import asyncio
import dataclasses
import json
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

from msgspec import UNSET

from coframe.admin.backup import Backup
from coframe.admin.local_cluster import LocalCluster
from coframe.client.credentials import load_credentials
from coframe.client.original_directory import CLAIM_FILE_NAME, write_claim
from coframe.client.transport import PoolClient
from coframe.client.witness import Witness
from coframe.protocol.members import Member
from coframe.protocol.rounds import Revision, RoundReport
from coframe.protocol.signatures import SigningKey
from coframe.site.client import SiteClient
from coframe.site.evidence import load_evidence
from tests.release.previous_release import run_release
from tests.release.stored_pool import (
    RELEASES,
    REVISION_HASHES,
    ROOTLESS_RELEASES,
    extract_archive,
    move_to_free_ports,
    run_old_node,
    run_old_site,
)
from tests.release.write_fixture import create_contributor
from tests.support.commands import invoke_command
from tests.support.definitions import OPEN_GATES
from tests.support.pool import set_last_round


class UpgradedPool:
    """The archive has one node and one site, which has answered a part of its audit in round 2."""

    def __init__(self, directory: Path, archive: str, stack: AsyncExitStack) -> None:
        self.directory, self._stack = directory, stack
        self.admin_directory, self.site_directory = directory / "pool" / "admin", directory / "site"
        self.release, self.revision_hashes = RELEASES[archive], REVISION_HASHES[archive]

    async def finish_old_round(self, *old_command: object) -> None:
        """Publish round 2 with the archive's release, and then run its pool command ``old_command``, if any."""
        async with run_old_node(self.directory, self.release):
            await run_old_site(self.directory, self.release)
            if old_command:
                await self.run_old_command(*old_command)

    async def run_old_command(self, *arguments: object) -> None:
        await run_release(self.release, "-m", "coframe", "pool", *arguments, "-c", self.admin_directory)

    @asynccontextmanager
    async def run_node(self, directory_name: str = "pool") -> AsyncIterator[None]:
        async with (
            LocalCluster(self.directory / directory_name),
            PoolClient(load_credentials(self.admin_directory)) as self.administrator,
            AsyncExitStack() as stack,
        ):
            if self.release not in ROOTLESS_RELEASES.values():  # The archive's contact with its site has expired.
                self.claim_directory(replaces_claim=False)
                await stack.enter_async_context(Witness(self.administrator))
            yield

    def claim_directory(self, replaces_claim: bool = True) -> None:
        """Act as `reconcile --no-other-copies` does, without its wait for the site."""
        pool_id = load_credentials(self.admin_directory).identity.pool_id
        write_claim(self.admin_directory, pool_id, replaces_claim=replaces_claim)

    async def upgrade_site(self) -> None:
        site = SiteClient(self.site_directory, load_credentials(self.site_directory), create_contributor())
        self.site = await self._stack.enter_async_context(site)

    async def run_command(self, command: str, *arguments: object) -> str:
        return await asyncio.to_thread(invoke_command, "pool", command, "-c", self.admin_directory, *arguments)

    async def run_replay(self, *arguments: object) -> tuple[str, ...]:
        output = await asyncio.to_thread(invoke_command, "replay", "--json", *arguments)
        return tuple(json.loads(output)["revision_hashes"])

    async def upgrade_format(self) -> None:
        """Do what the changelog asks of the administrator and of the site's operator."""
        if self.release in ROOTLESS_RELEASES.values():
            fingerprint = json.loads(await self.run_command("upgrade", "--json"))["root_fingerprint"]
            arguments = "confirm-root", fingerprint, "--directory", self.site_directory
            await asyncio.to_thread(invoke_command, "site", *arguments)
        else:
            await self.run_command("upgrade", "--force")  # The site reports its release when it waits for a round.
        await self.run_command("configure", *OPEN_GATES)  # The archive's site trains only 8 steps.

    async def fetch_report(self, round_number: int) -> RoundReport:
        while (outcome := await self.administrator.get_outcome(round_number, 20_000)) is None:
            pass
        return await self.administrator.download_message(outcome.result.message.report, RoundReport)

    async def open_round(self, round_number: int):
        await set_last_round(self.administrator, round_number)
        while (current := await self.site.wait_for_round()).record.round_number < round_number:
            pass
        return current

    @asynccontextmanager
    async def run_round_without_site(self, round_number: int) -> AsyncIterator[None]:
        """Open and then abort a round. The root key ends the wait for the site, and another member is the witness."""
        credentials = dataclasses.replace(
            load_credentials(self.admin_directory), name="early", key=SigningKey.generate()
        )
        await self.administrator.put_members([Member("early", public_key=credentials.key.public_key)])
        async with PoolClient(credentials) as client, Witness(client):
            await self.run_command("reconcile", "--abandon-sites", "--no-other-disks", "--wait-s", 0)
            await set_last_round(self.administrator, round_number)
            await self.administrator.get_round(after=round_number - 1, wait_ms=20_000)
            yield
            await self.run_command("abort")
            await self.run_command("revoke", "early")

    async def publish_round(self, round_number: int) -> Revision:
        current = await self.open_round(round_number)
        self.site.contributor = create_contributor(current.assets.stem)  # The upgrade of v1 pads its 16 features.
        await self.site.prepare_submission(current)
        entry, head = await self.site.run_round(), self.site.get_head()
        assert (entry.skip, entry.error_code, self.site.weights.digest) == (None, None, head.weights.digest)
        return head

    @asynccontextmanager
    async def run_restored_node(self) -> AsyncIterator[None]:
        """Restore the directory ``backup``, while the site supplies what it holds."""
        arguments = self.directory / "backup", self.directory / "pool", "--output-directory", self.directory / "new"
        options = ["--allow-unsigned"] if Backup(arguments[0]).manifest.signature is UNSET else []
        has_claim = (self.admin_directory / CLAIM_FILE_NAME).exists()  # Unless only an earlier release has used it.
        await asyncio.to_thread(invoke_command, "pool", "restore", *arguments, *options)
        self.admin_directory = self.directory / "new" / "admin"
        if not has_claim:
            self.claim_directory()
        async with self.run_node("new"):
            yield


@asynccontextmanager
async def open_archive(archive: str, directory: Path) -> AsyncIterator[UpgradedPool]:
    extract_archive(archive, directory)
    move_to_free_ports(directory)
    async with AsyncExitStack() as stack:
        yield UpgradedPool(directory, archive, stack)
    assert not load_evidence(directory / "site")
