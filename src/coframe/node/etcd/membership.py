"""Which etcd members a pool has while nodes restart, join and leave. Pure functions; ``rejoin.py`` applies them.

With ``2f + 1`` serving nodes, the voters are all of those, or all but one that is down or rejoining, or all of them and
some other nodes. So every committed entry is on ``f + 1`` nodes even without one of the others, on which the guard
relies. From the request of a shrink onward, ``f`` is that of the smaller size.
"""

from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from coframe.node.etcd.guard import Statuses
from coframe.protocol.errors import CoframeError, Reason, RefusalError, UnavailableError
from coframe.protocol.nodes import NodeAddress, NodeSet


class MemberChange(NamedTuple):
    """Removes the voter at ``peer_url``, or adds one that never starts."""

    peer_url: str
    is_addition: bool = False


def _list_urls(nodes: Iterable[NodeAddress]) -> list[str]:
    return [node.etcd_peer_url for node in nodes]


def _plan_removals(urls: Iterable[str], node_set: NodeSet, statuses: Statuses) -> list[MemberChange]:
    """Stopped members go first: without a running one, the rest might have no quorum."""
    live_urls = _list_urls(
        node for node, item in zip(node_set.nodes, statuses, strict=True) if item and item.has_quorum
    )
    return [MemberChange(url) for url in sorted(urls, key=lambda url: (url in live_urls, url))]


def _require_serving_voters(node_set: NodeSet, voter_urls: Collection[str]) -> None:
    for index, url in enumerate(_list_urls(node_set.serving_nodes)):
        if url not in voter_urls:
            raise UnavailableError(f"node {index} is rejoining")


def plan_rejoin(
    node_index: int, node_set: NodeSet, voter_urls: Collection[str], statuses: Statuses
) -> list[MemberChange]:
    """Return the changes after which node ``node_index`` may add its new member."""
    urls, serving_count, voters = _list_urls(node_set.nodes), node_set.serving_count, set(voter_urls)
    unknown_urls = sorted(voters - set(urls))
    if unknown_urls and node_set.generation == 0:
        # No address has ever changed. Removing such a member would stop a healthy node.
        raise CoframeError(f"the pool has members at {unknown_urls}, but [[nodes]] in this node.toml gives {urls}")
    old_urls = [*unknown_urls, *({urls[node_index]} & voters)]
    if node_index >= serving_count:
        _require_serving_voters(node_set, voters)
        return list(map(MemberChange, old_urls))
    # Joining nodes return by themselves. A single serving node needs their quorum to rejoin.
    changes = _plan_removals(voters & set(urls[serving_count:]), node_set, statuses) if serving_count > 1 else []
    voters -= {change.peer_url for change in changes}
    for old_url in old_urls:
        if len(voters) < serving_count:
            # A node that failed while it rejoined gets a voter that never starts, and replaces it on its return.
            missing_url = next(url for url in urls if url not in voters and url != urls[node_index])
            voters.add(missing_url)
            changes.append(MemberChange(missing_url, is_addition=True))
        voters.remove(old_url)
        changes.append(MemberChange(old_url))
    return changes


def plan_evictions(node_set: NodeSet, voter_urls: Collection[str], statuses: Statuses) -> list[MemberChange]:
    """Remove the voters of draining nodes, and of joining nodes that have stopped. Each would count as a failure."""
    urls = [
        node_set.nodes[index].etcd_peer_url
        for index in range(node_set.serving_count, len(node_set.nodes))
        if node_set.draining_nodes or (status := statuses[index]) is None or status.state == "waiting"
    ]
    if changes := _plan_removals(set(urls) & set(voter_urls), node_set, statuses):
        _require_serving_voters(node_set, voter_urls)
    return changes


def plan_exclusion(node_set: NodeSet, voter_urls: Collection[str], down_urls: Sequence[str]) -> list[MemberChange]:
    """Remove one voter that is down if the others are exactly a majority, unless a node lacks one already."""
    if (
        node_set.is_stable
        and set(voter_urls) == set(_list_urls(node_set.nodes))
        and len(down_urls) == len(voter_urls) // 2
    ):
        return list(map(MemberChange, down_urls[:1]))
    return []


def plan_step_changes(
    previous: NodeSet, node_set: NodeSet, voter_urls: Collection[str], statuses: Statuses
) -> list[MemberChange]:
    """Return the changes that precede the commit of ``node_set``: a node loses its vote before it starts to drain."""
    _require_serving_voters(node_set, voter_urls)
    return _plan_removals(set(voter_urls) - set(_list_urls(node_set.nodes[: node_set.voter_count])), previous, statuses)


def check_cancellation(current: NodeSet, requested: NodeSet, voter_urls: Collection[str]) -> None:
    """Refuse to restore the larger size's guarantee while a shrink has already removed its voters."""
    if requested.smaller_count > current.smaller_count and len(voter_urls) < current.serving_count - 1:
        message = f"the change to {len(current.target)} nodes has removed members, and must finish first"
        raise RefusalError(Reason.CONFLICT, message)


def count_tolerated_failures(node_set: NodeSet, voter_urls: Collection[str], is_live: Sequence[bool]) -> int:
    """Return how many more nodes may stop without an outage, now and at the later steps of a change."""
    live_urls = _list_urls(node for node, item in zip(node_set.nodes, is_live, strict=True) if item)
    sizes = (node_set.serving_count, node_set.smaller_count)
    voter_margin = len(set(live_urls) & set(voter_urls)) - (len(voter_urls) // 2 + 1)
    return min(voter_margin, *(sum(is_live[:size]) - (size // 2 + 1) for size in sizes))
