"""A synchronous interface to ``PoolFixture``, for tests of commands, which start their own event loops."""

import asyncio
import json
import ssl
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from contextlib import (
    closing,
    contextmanager,
)
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

from coframe.aggregation.assets import decode_assets
from coframe.aggregation.definition import PoolDefinition
from coframe.client.credentials import Credentials
from coframe.client.transport import PoolClient
from coframe.model.data import EpisodeSource
from coframe.node.settings import NodeOptions
from coframe.protocol.rounds import RoundReport
from coframe.simulation.warehouse import generate_episodes
from coframe.site.client import SiteClient
from coframe.site.contributor import Contributor
from coframe.site.enrollment import join_pool
from coframe.site.invitations import load_invitation
from tests.support.commands import invoke_command
from tests.support.pool import PoolFixture, set_last_round

T = TypeVar("T")


class BlockingPool:
    """The event loop of ``fixture`` runs only during a call, and the administrator has no witness."""

    def __init__(self, fixture: PoolFixture, definition: PoolDefinition, runner: asyncio.Runner) -> None:
        self.fixture, self.definition, self._runner = fixture, definition, runner
        self.directory, self.admin_directory = fixture.directory.parent, fixture.admin_directory
        self.credentials, self.cluster, self.sites = fixture.credentials, fixture.cluster, fixture.sites
        self.round_number = 0

    def run_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> T:
        return self._runner.run(coroutine)

    def call_api(self, operation: Callable[[PoolClient], Awaitable[T]], credentials: Credentials | None = None) -> T:
        async def call() -> T:
            async with PoolClient(credentials or self.credentials) as client:
                return await operation(client)

        return self.run_coroutine(call())

    def send_request(
        self, method: str, target: str, authorization: str | None = None, body: bytes = b"", node_index: int = 0
    ) -> tuple[int, str]:
        """Send one request on a new connection, with no retry. Return the status and the body."""
        identity = self.credentials.identity
        context = ssl.create_default_context(cadata=identity.ca_certificate)
        with closing(HTTPSConnection(urlsplit(identity.node_urls[node_index]).netloc, context=context)) as connection:
            connection.request(method, target, body or None, {"Authorization": authorization} if authorization else {})
            response = connection.getresponse()
            return response.status, response.read().decode()

    def run_command(self, *arguments: object, member_directory: Path | None = None) -> str:
        command, *rest = arguments
        return invoke_command("pool", command, "--credentials", member_directory or self.admin_directory, *rest)

    def run_json_command(self, command: str, *arguments: object) -> Any:
        return json.loads(self.run_command(command, "--json", *arguments))

    def add_member(self, name: str, *options: str) -> Path:
        """Enroll ``name``, redeem its invitation, and return the directory of its credentials."""
        invitations = self.directory / "invitations"
        (enrollment,) = self.run_json_command("enroll", "--output-directory", invitations, *options, "--", name)
        path = Path(enrollment["invitation"])
        directory = self.directory / "members" / path.stem
        self.run_coroutine(join_pool(directory, load_invitation(path)))
        return directory

    def create_source(self, site_seed: int) -> EpisodeSource:
        return EpisodeSource(generate_episodes(decode_assets(self.definition.assets_bytes).stem, site_seed, 400))

    def add_site(self, name: str, contributor: Contributor | None = None) -> Path:
        return self.open_site(name, self.add_member(name), contributor)

    def open_site(self, name: str, directory: Path, contributor: Contributor | None = None) -> Path:
        contributor = contributor or Contributor(self.create_source(100 + len(self.sites)))
        self.run_coroutine(self.fixture.load_site(name, directory, contributor))
        return directory

    def open_round(self) -> None:
        self.round_number += 1

        async def raise_last_round(client: PoolClient) -> None:
            await set_last_round(client, self.round_number)
            await client.get_round(self.round_number - 1, 20_000)

        self.call_api(raise_last_round)

    def finish_round(self, names: Sequence[str] | None = None) -> RoundReport:
        """Let ``names``, by default all sites, take part in the open round."""

        async def run_site_round(site: SiteClient) -> None:
            while (current := await site.wait_for_round()).record.round_number < self.round_number:
                pass
            await site.run_round(current)

        async def run_sites(client: PoolClient) -> RoundReport:
            await asyncio.gather(*(run_site_round(self.sites[name]) for name in names or self.sites))
            (result,) = await client.list_results(self.round_number, 1)
            return await client.download_message(result.message.report, RoundReport)

        return self.call_api(run_sites)

    def run_round(self, names: Sequence[str] | None = None) -> RoundReport:
        self.open_round()
        return self.finish_round(names)


@contextmanager
def start_pool(directory: Path, definition: PoolDefinition, node_count: int = 1) -> Iterator[BlockingPool]:
    async def create_fixture() -> PoolFixture:
        options = NodeOptions(api_worker_count=2, evaluator_thread_count=2)
        return PoolFixture(directory / "pool", node_count, options=options, definition=definition, starts_witness=False)

    with asyncio.Runner() as runner:
        fixture = runner.run(create_fixture())
        try:
            runner.run(fixture.start_nodes())
            yield BlockingPool(fixture, definition, runner)
        finally:
            runner.run(fixture.aclose())
