"""Real nodes and real site clients that train for a few steps."""

import asyncio
import dataclasses
from collections.abc import Iterable, Sequence
from contextlib import AsyncExitStack
from pathlib import Path
from typing import Self

from msgspec.structs import replace

from coframe.admin.pool_directory import create_pool
from coframe.admin.reconciliation import fetch_recovery_status
from coframe.client.credentials import Credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.client.witness import Witness
from coframe.model.data import EpisodeSource
from coframe.node.settings import NodeOptions
from coframe.protocol.members import Member
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.nodes import NodeAddress
from coframe.protocol.pool_config import RoundPolicy
from coframe.protocol.recovery import RecoveryStatus
from coframe.protocol.signatures import SigningKey
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.warehouse import create_stem, generate_episodes
from coframe.site.client import SiteClient
from coframe.site.contributor import Contributor
from coframe.site.state import HistoryEntry
from tests.administration.live_pool import remove_gate_limits
from tests.node.cluster.metadata_cluster import wait_until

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
        regions: Sequence[str] = (),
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
            directory, definition, node_count, addresses=addresses, options=options, last_round=0, regions=regions
        )
        self.administrator = PoolClient(self.credentials, ClientOptions(retry_timeout_s=90))
        self.push_async_callback(self.administrator.close)
        self.sites: dict[str, SiteClient] = {}
        # It answers the restarts of a pool without sites. Unlike a command's, its log is not in ``admin/``.
        self.witness = Witness(self.administrator)

    async def __aenter__(self) -> Self:
        await self.enter_async_context(self.witness)
        return self

    async def enroll_sites(self, *names: str, contributor_type: type[Contributor] = Contributor) -> None:
        for name in names:
            credentials = Credentials(self.credentials.identity, name, SigningKey.generate())
            source = EpisodeSource(generate_episodes(create_stem(MODEL), len(self.sites), 32))
            site = SiteClient(self.directory.parent / "sites" / name, credentials, contributor_type(source))
            await self.administrator.put_members([Member(name, public_key=credentials.key.public_key)])
            self.sites[name] = await self.enter_async_context(site)

    def disconnect_witnesses(self) -> None:
        """A site is a witness from its enrollment on, also while it takes part in no round."""
        for witness in (self.witness, *(site.witness for site in self.sites.values())):
            witness.stop()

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
        await self.administrator.put_settings(replace(await self.administrator.get_settings(), last_round=last_round))

    async def run_round(self, round_number: int, names: str | None = None) -> list[HistoryEntry]:
        """Open the round, and have each site follow the pool until it has finished that round."""

        async def run_site(site: SiteClient) -> HistoryEntry:
            while (entry := await site.run_round()).round_number < round_number:
                pass
            return entry

        await self.allow_rounds(round_number)
        return await asyncio.gather(*(run_site(self.sites[name]) for name in names or self.sites))
