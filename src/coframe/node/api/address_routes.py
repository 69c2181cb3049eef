"""Tells running sites the nodes' addresses as soon as they change, and judges which of them the sites know."""

import asyncio
import time
from collections.abc import Collection

from coframe.node.api.calls import ANY_ROLE, ANY_STATE, Call, Route
from coframe.node.api.context import ApiContext
from coframe.node.node_directory import NodeDirectory
from coframe.node.state.known_addresses import read_known_urls, record_known_urls
from coframe.node.state.node_set import fetch_node_set
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.members import Member, Role
from coframe.protocol.nodes import NODE_URLS_PATH, hash_node_urls
from coframe.protocol.rounds import RoundRecord
from coframe.replay.names import format_names

ANNOUNCEMENT_DELAY_S = 5.0  # A site whose poll has failed repeats it within 2 s.


async def get_node_urls(call: Call, member: Member) -> tuple[str, ...]:
    """Wait while the caller knows them. A change restarts the workers, which ends the wait."""
    runtime = call.context.runtime
    node_set = await fetch_node_set(runtime.metadata)
    urls = runtime.identity.node_urls if node_set is None else node_set.list_api_urls(runtime.settings.tls)
    if call.request.query.get("known") == hash_node_urls(urls):
        if node_set is not None and member.role == Role.SITE:
            await record_known_urls(runtime.metadata, member.name, urls)
        await asyncio.sleep(call.get_wait_time_s())
    return urls


def _list_announced_urls(context: ApiContext, record: RoundRecord | None) -> tuple[str, ...]:
    if record is not None and record.node_urls:
        return record.node_urls
    return NodeDirectory(context.runtime.directory).load_pool_record().identity.node_urls


def count_announced_nodes(context: ApiContext) -> int:
    return len({*context.runtime.identity.node_urls} & {*_list_announced_urls(context, context.view.state.record)})


def describe_pending_announcement(context: ApiContext) -> str | None:
    """Return None once a running site knows every node, or can learn it from the newest round."""
    if count_announced_nodes(context) == len(context.runtime.identity.node_urls):
        return None
    if time.monotonic() - context.started_at < ANNOUNCEMENT_DELAY_S:
        return "waiting for the running sites to learn the nodes' addresses"
    return None


async def check_sites_can_follow(
    context: ApiContext, current_urls: Collection[str], remaining_urls: Collection[str], is_forced: bool
) -> None:
    """Raise unless a quorum of sites has seen one of ``remaining_urls``. That a round has opened does not show it.

    Unless ``is_forced``, also raise if any site would lose the last of ``current_urls`` that it has seen.
    """
    state = await context.view.refresh()
    record, participants = state.record, set[str]()
    if record is not None and state.head.number > 0 and state.head.round_number <= state.ended_round_number:
        ended = await context.records.get_ended_round(state, state.head.round_number)
        record, participants = ended.report.record, set(ended.submissions)
    known_urls, confirmed = _list_announced_urls(context, record), await read_known_urls(context.runtime.metadata)
    names = [member.name for member in context.membership.list_members() if member.is_active_site]
    follower_count = sum(not set(confirmed.get(name, ())).isdisjoint(remaining_urls) for name in names)
    if set(known_urls).isdisjoint(remaining_urls) and follower_count < (state.record.quorum if state.record else 1):
        message = (
            f"the sites know only {', '.join(known_urls)}, and none of these would remain; wait until a round has "
            "published with the current nodes, which needs `pool upgrade` in a pool from 0.1.0"
        )
        raise RefusalError(Reason.CONFLICT, message)
    first_urls = _list_announced_urls(context, None)  # Every invitation has those that still serve.

    def loses_last_url(name: str) -> bool:
        urls = {*first_urls, *confirmed.get(name, ()), *(known_urls if name in participants else ())}
        return urls.isdisjoint(remaining_urls) and not urls.isdisjoint(current_urls)

    if not is_forced and (unaware_names := sorted(filter(loses_last_url, names))):
        message = (
            f"these sites have confirmed none of the addresses that would remain: {format_names(unaware_names)}. Start "
            f"or revoke them, or pass --force and have them add one of {', '.join(remaining_urls)} to `node_urls` in "
            "their credentials.json"
        )
        raise RefusalError(Reason.CONFLICT, message)


ROUTES = [Route("GET", NODE_URLS_PATH, ANY_ROLE, get_node_urls, ANY_STATE)]
