"""Prepares a running pool for a workload."""

from contextlib import AsyncExitStack

from msgspec import UNSET
from msgspec.structs import replace

from coframe.client.credentials import Credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.client.witness import Witness
from coframe.formats import get_round_format
from coframe.protocol.api import MAX_WAIT_MS
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Member, Role
from coframe.protocol.model_config import MODEL_PRESETS
from coframe.protocol.pool_config import PoolConfig
from coframe.testbed.population import SITE_NAME_PREFIX, derive_site_key, draw_population
from coframe.testbed.workload import Workload


async def enroll_workload(client: PoolClient, workload: Workload, run_stack: AsyncExitStack) -> int:
    """Stop the schedule, apply the workload's round policy and enroll its sites. Return the next round's number.

    The sites of an earlier simulation are still the pool's witnesses, so stand-ins answer for them. Those for the sites
    that ``workload`` lacks must store the appointment of their successors, and stay on ``run_stack``.
    """
    existing_sites = [member for member in await client.list_members() if member.role is Role.SITE]
    if real_names := [member.name for member in existing_sites if not member.name.startswith(SITE_NAME_PREFIX)]:
        raise CoframeError(
            f"the pool has the real site {real_names[0]!r}; a simulation would change its model and its schedule, "
            "so it runs only on a pool that was created for simulations"
        )
    config = await client.download_message((await client.get_settings()).config, PoolConfig)
    actual = (len(client.credentials.identity.node_urls), config.model.hidden_width, config.recipe.local_steps)
    expected = (workload.pool.node_count, MODEL_PRESETS[workload.pool.preset].hidden_width, workload.pool.local_steps)
    if actual != expected:
        raise CoframeError(
            f"the pool's node count, hidden width and local steps are {actual}, but the workload has {expected}"
        )

    get_round_format(config.version).require_training()
    names = {site.name for site in draw_population(workload)}
    async with AsyncExitStack() as enrollment_stack:
        for member in existing_sites:
            stack = enrollment_stack if member.name in names else run_stack
            credentials = Credentials(
                client.credentials.identity, member.name, derive_site_key(client.credentials.key, member.name)
            )
            site = await stack.enter_async_context(
                PoolClient(credentials, ClientOptions(monitor=client.connection.monitor))
            )
            await stack.enter_async_context(Witness(site))
        return await _replace_sites(client, workload, config, existing_sites)


async def _replace_sites(
    client: PoolClient, workload: Workload, config: PoolConfig, existing_sites: list[Member]
) -> int:
    settings = await client.get_settings()
    changed = replace(config, rounds=workload.pool.build_round_policy())
    if workload.pool.delta_encoding is not UNSET:
        changed = replace(changed, recipe=replace(config.recipe, delta_encoding=workload.pool.delta_encoding))
    if changed != config:
        settings = replace(settings, config=await client.put_config(changed))
    last_round = -1
    # A round can open between reading the newest round and limiting the schedule to it.
    while last_round != (last_round := await _get_newest_round(client)):
        await client.put_settings(replace(settings, last_round=last_round))
    while last_round and await client.get_outcome(last_round, MAX_WAIT_MS) is None:
        pass

    members = {member.name: replace(member, is_revoked=True) for member in existing_sites}
    for site in draw_population(workload):
        public_key = derive_site_key(client.credentials.key, site.name).public_key
        members[site.name] = Member(
            site.name, public_key=public_key, reinstated_round=last_round, organization=site.organization or UNSET
        )
    await client.put_members(list(members.values()))
    async with Witness(client) as witness:  # The pool appoints its first witnesses only after this.
        await witness.fetch_current_log()
    return last_round + 1


async def _get_newest_round(client: PoolClient) -> int:
    status = await client.get_round()
    return 0 if status.record is None else status.record.message.round_number
