"""A pool of real node processes and real site clients, which a test drives one round at a time."""

import asyncio
import json
import ssl
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from contextlib import AsyncExitStack, closing, contextmanager
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

from click.testing import CliRunner
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import create_pool
from coframe.aggregation.assets import decode_assets
from coframe.aggregation.definition import PoolDefinition
from coframe.cli.syntax.root import ROOT_GROUP
from coframe.client.credentials import Credentials, load_credentials
from coframe.client.transport import PoolClient
from coframe.model.data import EpisodeSource
from coframe.node.settings import NodeOptions
from coframe.protocol.gate_config import FULL_WEIGHT, GateConfig, IncreaseGate, ReviewPolicy
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.rounds import RoundReport
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.warehouse import generate_episodes
from coframe.site.client import SiteClient
from coframe.site.contributor import Contribution, Contributor, TrainingJob
from coframe.site.enrollment import join_pool
from coframe.site.invitations import load_invitation

T = TypeVar("T")

OPEN_GATES = [
    "--set=gates.residual_limit=inf",
    "--set=gates.regression_limit=inf",
    "--set=gates.no_gain_weight=1",
    "--set=gates.max_penalty=0",
] + [
    f"--set=gates.{name}_limit=inf"
    for gate in ("one_step", "five_step", "growth")
    for name in (gate, f"{gate}_full_weight")
]


def remove_gate_limits(gates: GateConfig) -> GateConfig:
    """Return gates of the newest format version that accept the poor deltas of very few steps."""
    review = ReviewPolicy(max_penalty=0, no_gain_weight=FULL_WEIGHT)
    return GateConfig(review=review, momentum=gates.momentum, contraction=IncreaseGate(), coalitions=gates.coalitions)


class WrongRootContributor(Contributor):
    def build_contribution(self, job: TrainingJob) -> Contribution:
        return Contribution(super().build_contribution(job).payload, "11" * 32)


def create_definition(local_steps: int, quorum: int) -> PoolDefinition:
    return create_pool_definition(
        MODEL_PRESETS["small"],
        Recipe(local_steps),
        RoundPolicy(quorum, interval_ms=0, deadline_ms=300_000, extension_ms=0),
        seed=1,
        cache_directory=get_cache_directory(),
        require_improvement=False,
    )


def invoke_command(*arguments: object) -> str:
    """Run ``coframe`` in this process and return its standard output. A ``CoframeError`` propagates."""
    result = CliRunner().invoke(ROOT_GROUP, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


class LivePool:
    def __init__(self, directory: Path, definition: PoolDefinition, node_count: int, runner: asyncio.Runner) -> None:
        self.directory = directory
        self.definition = definition
        options = NodeOptions(api_worker_count=2, evaluator_thread_count=2)
        self.admin_directory = directory / "pool" / "admin"
        if self.admin_directory.exists():  # An earlier release has stored the pool.
            self.credentials = load_credentials(self.admin_directory)
        else:
            self.credentials = create_pool(directory / "pool", definition, node_count, options=options, last_round=0)
        self.cluster = LocalCluster(directory / "pool")
        self.sites: dict[str, SiteClient] = {}
        self.stack = AsyncExitStack()
        self.round_number = 0
        self._runner = runner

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
        client = SiteClient(directory, load_credentials(directory), contributor)
        self.sites[name] = self.run_coroutine(self.stack.enter_async_context(client))
        return directory

    def open_round(self) -> None:
        self.round_number += 1

        async def raise_last_round(client: PoolClient) -> None:
            await client.put_settings(replace(await client.get_settings(), last_round=self.round_number))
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
def start_pool(directory: Path, definition: PoolDefinition, node_count: int = 1) -> Iterator[LivePool]:
    with asyncio.Runner() as runner:
        pool = LivePool(directory, definition, node_count, runner)
        try:
            runner.run(pool.stack.enter_async_context(pool.cluster))
            runner.run(pool.cluster.wait_until_ready())
            yield pool
        finally:
            runner.run(pool.stack.aclose())
