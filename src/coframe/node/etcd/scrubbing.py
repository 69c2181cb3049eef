"""Finds a member whose database differs from the majority's. etcd stores no checksum with a value.

etcd's own periodic check raises an alarm that stops the cluster. Here the member only rejoins, as after a restart.
"""

import asyncio
from base64 import b64decode
from contextlib import aclosing, suppress
from typing import Any, NoReturn

from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.protocol.errors import IntegrityError, UnavailableError
from coframe.storage.metadata.gateway import EtcdGateway, Reply

SCRUB_INTERVAL_S = 300.0
PAGE_INTERVAL_S = 0.5
PAGE_RECORD_COUNT = 200


async def _check_page(state: SupervisorState, request: dict[str, Any], own: Reply) -> None:
    """Ask the other members in turn until one has the same page."""
    nodes, index, pages = state.node_set.nodes, state.settings.node_index, []
    for node in (*nodes[index + 1 :], *nodes[:index]):
        with suppress(UnavailableError):
            async with aclosing(EtcdGateway.connect_tls(node.supervisor_url, state.ssl_context)) as gateway:
                reply = await gateway.call_once("kv/range", request | {"revision": own["header"]["revision"]})
            if reply["header"]["cluster_id"] != own["header"]["cluster_id"] or reply.get("kvs") == own.get("kvs"):
                return
            pages.append(reply.get("kvs"))
            if 2 * pages.count(pages[-1]) > len(nodes):
                raise IntegrityError(
                    f"this etcd member's page from key {request['key']!r} differs from the majority's; check the disk"
                )


async def scrub_periodically(state: SupervisorState, gateway: EtcdGateway) -> NoReturn:
    """Raises ``IntegrityError`` once this member's database is damaged."""
    while True:
        await asyncio.sleep(SCRUB_INTERVAL_S)
        request: dict[str, Any] = {"key": b"\0", "range_end": b"\0", "limit": PAGE_RECORD_COUNT}
        with suppress(UnavailableError):
            while True:
                await _check_page(state, request, own := await gateway.call_once("kv/range", request))
                if not own.get("more"):
                    break
                request["key"] = b64decode(own["kvs"][-1]["key"]) + b"\0"
                await asyncio.sleep(PAGE_INTERVAL_S)
