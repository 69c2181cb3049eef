"""The fixture of tests with real nodes: a pool directory, its nodes, its administrator and its sites."""

import asyncio
import json
from collections.abc import Iterable, Sequence
from contextlib import (
    AsyncExitStack,
    suppress,
)
from functools import cached_property
from pathlib import Path
from typing import Any, Self

from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.admin.reconciliation import fetch_recovery_status
from coframe.aggregation.definition import PoolDefinition
from coframe.client.credentials import Credentials, load_credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.client.witness import Witness
from coframe.model.data import EpisodeSource
from coframe.node.settings import NodeOptions
from coframe.protocol.api import RoundOutcome
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Member, Role
from coframe.protocol.nodes import NodeAddress
from coframe.protocol.recovery import RecoveryStatus
from coframe.protocol.rounds import RoundRecord
from coframe.protocol.signatures import SigningKey
from coframe.simulation.warehouse import create_stem, generate_episodes
from coframe.site.client import SiteClient
from coframe.site.contributor import Contributor
from coframe.site.state import HistoryEntry
from tests.support.commands import invoke_command
from tests.support.definitions import MODEL, create_short_definition
from tests.support.waiting import wait_until


async def set_last_round(client: PoolClient, last_round: int | None) -> None:
    await client.put_settings(replace(await client.get_settings(), last_round=last_round))


class PoolFixture(AsyncExitStack):
    """Creates a pool in ``directory``, or opens the one there. No round opens until a test allows it.

    ``quorum`` applies only without ``definition``. Call ``start_nodes``, or enter a ``LocalCluster`` of ``directory``.
    """

    def __init__(
        self,
        directory: Path,
        node_count: int,
        quorum: int = 1,
        addresses: Sequence[NodeAddress] | None = None,
        options: NodeOptions | None = None,
        regions: Sequence[str] = (),
        *,
        definition: PoolDefinition | None = None,
        tls: bool = True,
        retry_timeout_s: float = 90,
        starts_witness: bool = True,
    ) -> None:
        super().__init__()
        self.directory, self.admin_directory = directory, directory / "admin"
        if self.admin_directory.exists():
            self.credentials = load_credentials(self.admin_directory)
        else:
            self.credentials = create_pool(
                directory,
                definition or create_short_definition(quorum),
                node_count,
                tls,
                addresses=addresses,
                options=options or NodeOptions(api_worker_count=1, evaluator_thread_count=1),
                last_round=0,
                regions=regions,
            )
        self.administrator = PoolClient(self.credentials, ClientOptions(retry_timeout_s=retry_timeout_s))
        self.push_async_callback(self.administrator.close)
        self.sites: dict[str, SiteClient] = {}
        self._starts_witness, self._is_witness_stopped = starts_witness, False
        self._member_clients: list[PoolClient] = []

    @cached_property
    def witness(self) -> Witness:
        """The administrator's witness answers the restarts of a pool without sites. Its log is not in ``admin/``."""
        return Witness(self.administrator)

    async def __aenter__(self) -> Self:
        if self._starts_witness:
            await self.enter_async_context(self.witness)
            self.callback(asyncio.create_task(self._answer_recoveries()).cancel)
        return self

    async def _answer_recoveries(self) -> None:
        """A pool without witnesses awaits all members. These send no long poll, so the pool never appoints them."""
        while True:
            await self.witness.changes.wait_until(lambda: self.witness.is_recovering)
            for client in list(self._member_clients):
                witness = Witness(client)
                try:
                    with suppress(CoframeError):
                        await witness.synchronize_log()
                finally:
                    await witness.close()
            await asyncio.sleep(0.5)

    async def start_nodes(self) -> None:
        self.cluster = await self.enter_async_context(LocalCluster(self.directory))

    async def run_command(self, command: str, *arguments: object) -> str:
        return await asyncio.to_thread(invoke_command, "pool", command, "-c", self.admin_directory, *arguments)

    async def run_json_command(self, command: str, *arguments: object) -> Any:
        return json.loads(await self.run_command(command, "--json", *arguments))

    async def create_client(self, name: str, key: SigningKey | None = None) -> PoolClient:
        credentials = Credentials(self.administrator.credentials.identity, name, key or SigningKey.generate())
        return await self.enter_async_context(PoolClient(credentials, ClientOptions(retry_timeout_s=60)))

    async def _put_members(self, members: Sequence[Member]) -> None:
        """No first witnesses are appointed until an administrator has stored the enrollment."""
        await self.administrator.put_members(members)
        if not self._starts_witness or self._is_witness_stopped:
            async with Witness(self.administrator) as witness:
                await witness.fetch_current_log()

    async def enroll_members(self, *names: str, role: Role = Role.SITE) -> list[PoolClient]:
        """Return a client for each new member. These members do not train, and are not witnesses."""
        clients = [await self.create_client(name) for name in names]
        members = [Member(client.credentials.name, role, client.credentials.key.public_key) for client in clients]
        await self._put_members(members)
        self._member_clients += clients * (role in (Role.SITE, Role.ADMINISTRATOR))
        return clients

    def get_site_directory(self, name: str) -> Path:
        return self.directory.parent / "sites" / name

    async def enroll_sites(self, *names: str, contributor_type: type[Contributor] = Contributor) -> None:
        for name in names:
            credentials = Credentials(self.credentials.identity, name, SigningKey.generate())
            source = EpisodeSource(generate_episodes(create_stem(MODEL), len(self.sites), 32))
            site = SiteClient(self.get_site_directory(name), credentials, contributor_type(source))
            await self._put_members([Member(name, public_key=credentials.key.public_key)])
            self.sites[name] = await self.enter_async_context(site)

    async def load_site(self, name: str, directory: Path, contributor: Contributor) -> None:
        """Start the enrolled site whose credentials are in ``directory``."""
        site = SiteClient(directory, load_credentials(directory), contributor)
        self.sites[name] = await self.enter_async_context(site)

    def disconnect_witnesses(self) -> None:
        """A site is a witness from its enrollment on, also while it takes part in no round."""
        self._is_witness_stopped = True
        for witness in (self.witness, *(site.witness for site in self.sites.values())):
            witness.stop()

    def remove_kept_rounds(self) -> None:
        for site in self.sites.values():
            site.kept_rounds.remove_rounds(1)

    def connect_witnesses(self, names: Iterable[str]) -> None:
        for name in names:
            self.sites[name].witness.start()

    async def wait_for_finality(self) -> None:
        """Return once the connected witnesses have made every entry so far final."""

        async def is_final() -> bool:
            await self.witness.synchronize_log()
            return self.witness.log.final_index == self.witness.log.head.message.index

        await wait_until(is_final)

    async def wait_for_recovery(self, pending_names: Iterable[str] = ()) -> RecoveryStatus:
        """Return once the pool waits for exactly ``pending_names``, or without any once it serves."""
        expected, statuses = tuple(pending_names), []

        async def has_expected_status() -> bool:
            statuses.append(status := await fetch_recovery_status(self.administrator))
            return status.pending_sites == expected and (status.state == "serving") == (not expected)

        await wait_until(has_expected_status)
        return statuses[-1]

    async def allow_rounds(self, last_round: int | None) -> None:
        await set_last_round(self.administrator, last_round)

    async def open_round(self) -> RoundRecord:
        """Allow one more round, and return its record."""
        settings = await self.administrator.get_settings()
        await self.administrator.put_settings(replace(settings, last_round=settings.last_round + 1))
        while True:
            status = await self.administrator.get_round(after=settings.last_round, wait_ms=5000)
            if status.record is not None and status.record.message.round_number > settings.last_round:
                return status.record.message

    async def wait_for_outcome(self, client: PoolClient, round_number: int) -> RoundOutcome:
        while (outcome := await client.get_outcome(round_number, wait_ms=5000)) is None:
            pass
        return outcome

    async def run_round(self, round_number: int, names: str | None = None) -> list[HistoryEntry]:
        """Open the round, and have each site follow the pool until it has finished that round."""

        async def run_site(site: SiteClient) -> HistoryEntry:
            while (entry := await site.run_round()).round_number < round_number:
                pass
            return entry

        await self.allow_rounds(round_number)
        return await asyncio.gather(*(run_site(self.sites[name]) for name in names or self.sites))
