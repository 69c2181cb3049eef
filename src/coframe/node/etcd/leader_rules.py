"""Decides when etcd's leadership moves, and to which node. Pure functions; ``leader_changes.py`` applies them.

Raft keeps a leader for as long as its heartbeats arrive, however late, and whichever minority they miss.
``journal/etcd-rules.md`` has every rule and its evidence.
"""

from collections.abc import Collection, Sequence

from coframe.concurrency.timing import FAILOVER_S, FAILURE_TIMEOUT_S, SLOW_NODE_EXPIRY_S
from coframe.node.etcd.guard import MemberStatus, Statuses, has_link

# A link counts once it has been timely for this long. A successor's need longer than the leader's, because the nodes
# notice the return of a link at different times.
ELECTION_LINK_AGE_S = 1.5 * FAILURE_TIMEOUT_S  # A congested link passes several probes in a row.
LEADER_LINK_AGE_S = FAILURE_TIMEOUT_S
SUCCESSOR_LINK_AGE_S = FAILOVER_S
STABLE_LINK_AGE_S = SLOW_NODE_EXPIRY_S
VOTE_DURATION = 0.6  # In election timeouts, each of which is at least three round trips.
RAFT_ELECTION_DURATION = 2 + VOTE_DURATION  # Its longest timer, and the vote.


def list_timely_nodes(status: MemberStatus | None, min_age_s: float) -> set[int]:
    """Return the nodes, the own one included, that have answered every probe of the last ``min_age_s`` in time."""
    return {index for index, link in enumerate(status.links if status else ()) if link.timely_ms >= 1000 * min_age_s}


def is_leader_late(node_index: int, leader_index: int | None, statuses: Statuses) -> bool:
    """Return whether the leader's link is not timely for this node, or for most of this node's other timely peers."""
    timely = list_timely_nodes(statuses[node_index], ELECTION_LINK_AGE_S)
    peers = timely - {node_index, leader_index}
    late_count = sum(leader_index not in list_timely_nodes(statuses[index], ELECTION_LINK_AGE_S) for index in peers)
    return leader_index not in timely or 2 * late_count > len(peers)


def list_election_candidates(
    node_index: int, statuses: Statuses, voter_indices: Collection[int], timeout_s: float
) -> list[int]:
    """Return the voters with a timely link to this node that have stalled for ``timeout_s`` under its last leader.

    The list is empty unless they are a majority that includes this node. That leader is never in it. A node does not
    count if it is excluded while the leader serves, or if its link to the leader is timely and its reads are only slow.
    """
    if (own := statuses[node_index]) is None or not own.stall or own.stall.leader_index == node_index:
        return []
    timely = list_timely_nodes(own, ELECTION_LINK_AGE_S).intersection(voter_indices)
    # Under a congested leader, the failure detector may exclude a healthy node.
    has_serving_leader = any(
        not link.lacks_quorum
        for index in timely
        if (status := statuses[index])
        for link in status.links[own.stall.leader_index : own.stall.leader_index + 1]
    )
    stalled = {
        index
        for index in timely
        if (status := statuses[index])
        and status.stall
        and status.stall.leader_index == own.stall.leader_index
        and status.stall.duration_ms >= 1000 * timeout_s
        and not (status.is_excluded and has_serving_leader)
        and not (status.has_quorum and own.stall.leader_index in list_timely_nodes(status, ELECTION_LINK_AGE_S))
    }
    is_majority = node_index in stalled and 2 * len(stalled) > len(voter_indices)
    return sorted(stalled - {own.stall.leader_index}) if is_majority else []


def compute_campaign_delay(rank: int, has_leader: bool, has_longer_log: bool, is_bare_majority: bool) -> float:
    """Return the election timeouts that the candidate ``rank`` waits in a term. Two at once would split the vote.

    Only the longest log wins, and etcd does not say which that is. But a member that has refused its vote has a longer
    log than the last candidate, which in a bare majority has then lost.
    """
    if has_longer_log:
        return VOTE_DURATION * (0.4 * rank + (not is_bare_majority))
    return VOTE_DURATION * rank + (0 if has_leader else RAFT_ELECTION_DURATION)


def select_connecting_leader(leader_index: int, statuses: Statuses) -> int | None:
    """Return a node that has more timely links than the leader, one of them to a node that is cut off from it.

    A late link is no reason: a leader's own appends congest its link, so every other node's would look better.
    """
    served, successors = list_timely_nodes(statuses[leader_index], LEADER_LINK_AGE_S), []
    for index in sorted(served):
        if (status := statuses[index]) is None or len(status.links) != len(statuses):  # Of another node set.
            continue
        if status.has_quorum and not status.is_excluded:
            timely = list_timely_nodes(status, SUCCESSOR_LINK_AGE_S)
            stable = list_timely_nodes(status, STABLE_LINK_AGE_S)
            gained = [other for other in stable if not has_link(statuses, leader_index, other)]
            if len(timely) > len(served) and any(status.links[other].lacks_quorum for other in gained):
                successors.append((-len(timely), index))
    return min(successors)[1] if successors else None


def select_successor(leader_index: int, statuses: Statuses, candidates: Sequence[int], is_slow: bool) -> int | None:
    """Return the first of the best connected ``candidates``, if it has as many timely links as the leader.

    Otherwise ``select_connecting_leader`` would undo the transfer. Unless the leader ``is_slow``, that must also hold
    for the stable links, so the leadership does not follow a flapping one.
    """

    def count_links(index: int, min_age_s: float = LEADER_LINK_AGE_S) -> int:
        return len(list_timely_nodes(statuses[index], min_age_s))

    if 2 * count_links(leader_index) > len(statuses):  # A transfer across a late link would stop a served majority.
        timely = list_timely_nodes(statuses[leader_index], SUCCESSOR_LINK_AGE_S)
        candidates = [index for index in candidates if index in timely]
    ages_s = [LEADER_LINK_AGE_S] if is_slow else [LEADER_LINK_AGE_S, STABLE_LINK_AGE_S]
    successors = [
        index
        for index in candidates
        if 2 * count_links(index) > len(statuses)
        and all(count_links(index, age_s) >= count_links(leader_index, age_s) for age_s in ages_s)
    ]
    return max(successors, key=count_links, default=None)
