"""Changes the members of a running etcd cluster, one node at a time.

A node that restarts replaces its member with one that has no history: a learner first, then a voter. The removal of the
old member commits on a majority of the other nodes, so no vote or acknowledgement that its disk may have lost counts.
"""

import asyncio
from collections.abc import Callable
from contextlib import aclosing
from enum import StrEnum
from typing import NamedTuple

from coframe.node.etcd.cluster_lock import ClusterLock
from coframe.node.etcd.membership import MemberChange
from coframe.node.etcd.quorum import POLL_INTERVAL_S
from coframe.node.node_directory import NodeDirectory
from coframe.protocol.errors import UnavailableError
from coframe.storage.crash_points import reach_crash_point
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.metadata.gateway import EtcdGateway


class EtcdMembership(NamedTuple):
    member_id: str
    peer_url: str
    is_learner: bool


async def list_members(gateway: EtcdGateway) -> list[EtcdMembership]:
    members = (await gateway.call("cluster/member/list", {}))["members"]
    return [EtcdMembership(item["ID"], item["peerURLs"][0], item.get("isLearner", False)) for item in members]


async def fetch_cluster_id(gateway: EtcdGateway) -> int:
    return int((await gateway.call("cluster/member/list", {}))["header"]["cluster_id"])


async def fetch_voter_urls(gateway: EtcdGateway) -> set[str]:
    return {member.peer_url for member in await list_members(gateway) if not member.is_learner}


async def fetch_local_voter_urls(directory: NodeDirectory) -> set[str]:
    async with aclosing(EtcdGateway.connect_socket(directory.etcd_socket_path)) as gateway:
        return await fetch_voter_urls(gateway)


class MemberChanges:
    """The caller holds ``lock``. ``removal_step`` is the crash point after the removal of each voter."""

    def __init__(self, gateway: EtcdGateway, node_index: int, removal_step: StrEnum | None = None) -> None:
        self.lock = ClusterLock(EtcdStore(gateway), node_index)
        self._gateway = gateway
        self._removal_step = removal_step

    async def remove_member(self, member: EtcdMembership) -> None:
        await self.lock.renew()
        await self._gateway.call_once("cluster/member/remove", {"ID": member.member_id})

    async def add_member(self, peer_url: str, is_learner: bool) -> EtcdMembership:
        await self.lock.renew()
        reply = await self._gateway.call_once("cluster/member/add", {"peerURLs": [peer_url], "isLearner": is_learner})
        return EtcdMembership(reply["member"]["ID"], peer_url, is_learner)

    async def apply_changes(self, plan_changes: Callable[[set[str]], list[MemberChange]]) -> None:
        """``plan_changes`` gets the voters' URLs. A learner is left from a failed rejoin, and is removed first."""
        members = {member.peer_url: member for member in await list_members(self._gateway)}
        changes = plan_changes({url for url, member in members.items() if not member.is_learner})
        for member in members.values():
            if member.is_learner:
                await self.remove_member(member)
        for change in changes:
            if change.is_addition:
                await self.add_member(change.peer_url, is_learner=False)
            else:
                await self.remove_member(members[change.peer_url])
                if self._removal_step is not None:
                    reach_crash_point(self._removal_step)

    async def promote_learner(self, learner: EtcdMembership) -> None:
        """Return once the learner is a voter. etcd refuses the promotion until the learner has caught up."""
        while learner._replace(is_learner=False) not in await list_members(self._gateway):
            try:
                await self._gateway.call_once("cluster/member/promote", {"ID": learner.member_id})
            except UnavailableError:
                await asyncio.sleep(POLL_INTERVAL_S)
