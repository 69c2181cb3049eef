"""A node confirms a barrier only once each of its API workers has the earlier changes of the members."""

import asyncio
from unittest.mock import AsyncMock

from msgspec.structs import replace

from coframe.admin.member_barrier import BARRIER_TIMEOUT_S
from coframe.node.state.member_barriers import (
    CONFIRMATION_PREFIX,
    confirm_barriers,
    create_barrier,
    list_unconfirmed_nodes,
)
from coframe.node.state.membership import Membership
from tests.support.waiting import wait_until


async def test_node_confirms_once_every_worker_has_the_revocation(api_node, monkeypatch):
    context, metadata = api_node.context, api_node.context.runtime.metadata
    settings, lagging = replace(context.runtime.settings, api_worker_count=2), Membership(context.ledger)
    await api_node.enroll_member("site")
    await context.membership.revoke_members(["site"])
    monkeypatch.setattr(context.ledger, "list_members", list_members := AsyncMock(wraps=context.ledger.list_members))
    number = await create_barrier(metadata)

    async def is_waiting_for_watch() -> bool:
        return list_members.call_count > 3 and len(await metadata.get_prefix(CONFIRMATION_PREFIX)) == 1

    async def is_confirmed() -> bool:
        return await list_unconfirmed_nodes(metadata, number, 2) == (1,)

    async with asyncio.TaskGroup() as group:
        tasks = [
            group.create_task(confirm_barriers(metadata, membership, settings, index))
            for index, membership in enumerate((context.membership, lagging))
        ]
        await wait_until(is_waiting_for_watch)
        assert await list_unconfirmed_nodes(metadata, number, 2) == (0, 1)
        tasks.append(group.create_task(lagging.run()))
        await wait_until(is_confirmed)
        for task in tasks:
            task.cancel()
    assert await list_unconfirmed_nodes(metadata, await create_barrier(metadata), 1) == (0,)


async def test_node_that_regains_its_quorum_waits_for_its_watch(api_node, monkeypatch):
    """The barrier's timeout has passed, so the administrator was told that no node accepts the key."""
    context, is_connected = api_node.context, asyncio.Event()
    key, watch_members = await api_node.enroll_member("site"), context.ledger.watch_members

    async def watch_while_connected():
        async for item in watch_members():
            await is_connected.wait()
            yield item

    async def is_waiting_for_watch() -> bool:
        return request.done() or list_members.call_count > 1

    monkeypatch.setattr(context.ledger, "watch_members", watch_while_connected)
    monkeypatch.setattr(
        context.membership, "authenticate_key", (lagging := Membership(context.ledger)).authenticate_key
    )
    async with asyncio.TaskGroup() as group:
        is_connected.set()
        watch = group.create_task(lagging.run())
        await lagging.wait_for_stored_members()
        is_connected.clear()
        await context.membership.revoke_members(["site"])
        assert (await api_node.send_request(key, "GET", "/v1/member"))[0] == 200
        context.view._contact_at -= BARRIER_TIMEOUT_S
        await context.view.refresh()
        monkeypatch.setattr(
            context.ledger, "list_members", list_members := AsyncMock(wraps=context.ledger.list_members)
        )
        request = group.create_task(api_node.send_request(key, "GET", "/v1/member"))
        await wait_until(is_waiting_for_watch)
        is_connected.set()
        assert (await request)[0] == 401
        watch.cancel()
