"""A host can answer an administrator without storing the change, so a command asks the other regions itself."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress

from coframe.client.transport import PoolClient
from coframe.protocol.errors import CoframeError

NODE_TIMEOUT_S = 3.0


async def repeat_missing_revocations(
    client: PoolClient, names: Collection[str], revoke_members: Callable[[PoolClient, list[str]], Awaitable[None]]
) -> list[int]:
    """Send each node that answers the revocations of ``names`` that it lacks, and return the indices of those nodes.

    TLS authenticates each node. Credentials with other addresses, such as a load balancer's, may reach only one.
    """

    async def check_node(url: str) -> bool:
        async with PoolClient(client.credentials.with_node_urls((url,)), client.connection.options) as node_client:
            missing_names: list[str] = []
            with suppress(CoframeError, TimeoutError):
                async with asyncio.timeout(NODE_TIMEOUT_S):
                    members = await node_client.list_members()
                missing_names = [item.name for item in members if item.name in names and not item.is_revoked]
            if missing_names:
                await revoke_members(node_client, missing_names)
            return bool(missing_names)

    if client.trust_root.region_threshold == 1:
        return []
    results = await asyncio.gather(*map(check_node, client.connection.node_urls), return_exceptions=True)
    for result in results:
        if isinstance(result, BaseException):
            raise result
    return [index for index, is_missing in enumerate(results) if is_missing]
