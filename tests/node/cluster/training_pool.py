"""Real nodes and real site clients that train for a few steps."""

import asyncio
import dataclasses
from collections.abc import Sequence
from contextlib import AsyncExitStack
from pathlib import Path

from msgspec.structs import replace

from coframe.admin.pool_directory import create_pool
from coframe.client.credentials import Credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.model.data import EpisodeSource
from coframe.node.settings import NodeOptions
from coframe.protocol.members import Member
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.nodes import NodeAddress
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.signatures import SigningKey
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.warehouse import create_stem, generate_episodes
from coframe.site.client import SiteClient
from coframe.site.contributor import Contributor
from coframe.site.state import HistoryEntry
from tests.administration.live_pool import remove_gate_limits

MODEL = MODEL_PRESETS["small"]


class TrainingPool(AsyncExitStack):
    """Creates the pool in ``directory``. The caller starts its nodes."""

    def __init__(
        self,
        directory: Path,
        node_count: int,
        quorum: int,
        addresses: Sequence[NodeAddress] | None = None,
        options: NodeOptions | None = None,
    ) -> None:
        super().__init__()
        rounds = RoundPolicy(quorum, interval_ms=0, deadline_ms=300_000, extension_ms=0)
        definition = create_pool_definition(MODEL, Recipe(), rounds, 1, cache_directory=get_cache_directory())
        # The calibrated gates belong to the default recipe.
        recipe = replace(definition.config.recipe, local_steps=4)
        config = replace(definition.config, recipe=recipe, gates=remove_gate_limits(definition.config.gates))
        definition = dataclasses.replace(definition, config=config)
        options = options or NodeOptions(api_worker_count=1, evaluator_thread_count=1)
        self.directory = directory
        self.credentials = create_pool(
            directory, definition, node_count, addresses=addresses, options=options, last_round=0
        )
        self.administrator = PoolClient(self.credentials, ClientOptions(retry_timeout_s=90))
        self.push_async_callback(self.administrator.close)
        self.sites: dict[str, SiteClient] = {}

    async def enroll_sites(self, *names: str, contributor_type: type[Contributor] = Contributor) -> None:
        for name in names:
            credentials = Credentials(self.credentials.identity, name, SigningKey.generate())
            source = EpisodeSource(generate_episodes(create_stem(MODEL), len(self.sites), 32))
            site = SiteClient(self.directory.parent / "sites" / name, credentials, contributor_type(source))
            self.sites[name] = await self.enter_async_context(site)
            await self.administrator.put_members([Member(name, public_key=credentials.key.public_key)])

    async def allow_rounds(self, last_round: int | None) -> None:
        await self.administrator.put_settings(replace(await self.administrator.get_settings(), last_round=last_round))

    async def run_round(self, round_number: int, names: str | None = None) -> list[HistoryEntry]:
        """Open the round, and have each site follow the pool until it has finished that round."""

        async def run_site(site: SiteClient) -> HistoryEntry:
            while (entry := await site.run_round()).round_number < round_number:
                pass
            return entry

        await self.allow_rounds(round_number)
        return await asyncio.gather(*(run_site(self.sites[name]) for name in names or self.sites))
