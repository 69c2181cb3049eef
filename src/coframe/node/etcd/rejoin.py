"""Changes the members of a running etcd cluster, one node at a time.

A node that restarts replaces its member with one that has no history: a learner first, then a voter. The removal of the
old member commits on a majority of the other nodes, so no vote or acknowledgement that its disk may have lost counts.
"""

import asyncio
from typing import NamedTuple

from coframe.node.etcd.cluster_lock import ClusterLock
from coframe.node.etcd.quorum import POLL_INTERVAL_S
from coframe.protocol.errors import UnavailableError
from coframe.protocol.nodes import NodeSet
from coframe.storage.metadata.etcd import EtcdStore
from coframe.storage.metadata.gateway import EtcdGateway


class EtcdMembership(NamedTuple):
    member_id: str
    peer_url: str
    is_learner: bool


async def list_members(gateway: EtcdGateway) -> list[EtcdMembership]:
    members = (await gateway.call("cluster/member/list", {}))["members"]
    return [EtcdMembership(item["ID"], item["peerURLs"][0], item.get("isLearner", False)) for item in members]


class MemberChanges:
    """The caller holds ``lock``."""

    def __init__(self, gateway: EtcdGateway, node_index: int) -> None:
        self.lock = ClusterLock(EtcdStore(gateway), node_index)
        self._gateway = gateway

    async def remove_member(self, member: EtcdMembership) -> None:
        await self.lock.renew()
        await self._gateway.call_once("cluster/member/remove", {"ID": member.member_id})

    async def add_member(self, peer_url: str, is_learner: bool) -> EtcdMembership:
        await self.lock.renew()
        reply = await self._gateway.call_once("cluster/member/add", {"peerURLs": [peer_url], "isLearner": is_learner})
        return EtcdMembership(reply["member"]["ID"], peer_url, is_learner)

    async def remove_old_members(self, own_url: str, node_set: NodeSet) -> None:
        """Remove all learners, the member at ``own_url``, and the members at addresses that no node has any more.

        Of ``2f + 1`` serving nodes, at least ``2f`` voters remain at every step, so a quorum is at least ``f + 1``.
        """
        members = await list_members(self._gateway)
        for member in members:
            if member.is_learner:
                await self.remove_member(member)
        voters = {member.peer_url: member for member in members if not member.is_learner}
        other_urls = [node.etcd_peer_url for node in node_set.nodes if node.etcd_peer_url != own_url]
        for old_url in voters.keys() - other_urls:
            if len(voters) < node_set.serving_count:
                # A node that failed while it rejoined gets a voter that never starts, and replaces it on its return.
                missing_url = next(url for url in other_urls if url not in voters)
                voters[missing_url] = await self.add_member(missing_url, is_learner=False)
            await self.remove_member(voters.pop(old_url))

    async def promote_learner(self, learner: EtcdMembership) -> None:
        """Return once the learner is a voter. etcd refuses the promotion until the learner has caught up."""
        while learner._replace(is_learner=False) not in await list_members(self._gateway):
            try:
                await self._gateway.call_once("cluster/member/promote", {"ID": learner.member_id})
            except UnavailableError:
                await asyncio.sleep(POLL_INTERVAL_S)
