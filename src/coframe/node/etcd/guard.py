"""Decides how a stopped etcd member may start. A node cannot tell that its own disk is old, so it never trusts it."""

from collections.abc import Iterable, Sequence
from enum import StrEnum
from itertools import combinations
from typing import Literal, NamedTuple

from msgspec import UNSET, UnsetType

from coframe.node.etcd.write_ahead_log import EMPTY_POSITION, LogPosition
from coframe.protocol.encoding import Count, Digest, Message
from coframe.protocol.nodes import NodeSet

MemberState = Literal["waiting", "joining", "running"]
PortState = Literal["open", "refused", "failed", "silent"]  # A proxy before a closed port makes it "failed".


class VoterView(Message, frozen=True):
    epoch: Count
    urls: tuple[str, ...]  # The voters' peer URLs, sorted.


class Link(Message, frozen=True):
    """What a supervisor's probes show of another node."""

    route: tuple[Count, ...] | None  # The nodes that relay a request to its supervisor; None if it is unreachable.
    port: PortState  # etcd's peer port, without a relay.
    timely_ms: Count = 0  # For how long both have answered every probe without a queue, up to 30 s.
    lacks_quorum: bool = False  # For longer than an election takes.


class Stall(Message, frozen=True):
    leader_index: Count
    duration_ms: Count  # Without a successful read, under that leader.


class MemberStatus(Message, frozen=True):
    """What a supervisor tells the others."""

    state: MemberState
    run_id: str  # Random; changes whenever the member starts to wait again.
    log_position: LogPosition | None = None  # Of a waiting member's best log, if any; (0, 0) unless it is etcd's.
    founder_run_ids: tuple[str, ...] = ()  # By node, while this one founds a cluster. Empty for an absent node.
    has_quorum: bool = False  # A linearizable read has just succeeded.
    is_leader: bool = False
    log_epoch: Count | UnsetType = UNSET  # Of ``log_position``.
    last_epoch: Count | UnsetType = UNSET  # Of the cluster being founded, or else the highest that the node has seen.
    trusts_disk: bool | UnsetType = UNSET
    has_failed: bool | UnsetType = UNSET  # Its last start failed for a local cause, such as a full disk.
    offers_records: bool | UnsetType = UNSET  # It has read and checked its log, and then failed to found a cluster.
    # Of a member that runs, or that this supervisor has stopped with no later change of the voters in its log.
    voters: VoterView | UnsetType = UNSET
    node_set: NodeSet | UnsetType = UNSET  # Durable on the node.
    pool_id: Digest | UnsetType = UNSET  # Two pools from copies of the same directories have the same certificates.
    repaired_generation: Count | UnsetType = UNSET  # The worker generation in which its blob repair is complete.
    links: tuple[Link, ...] = ()  # By node index.
    stall: Stall | UnsetType = UNSET
    is_excluded: bool | UnsetType = UNSET  # By the failure detector, which also measures the rate of a link.
    version: Literal[1] = 1

    @property
    def generation(self) -> int:
        return self.node_set.generation if self.node_set else 0


Statuses = Sequence[MemberStatus | None]
"""By node index. The status of an unreachable node is None."""


class Action(StrEnum):
    WAIT = "wait"
    REJOIN = "rejoin"  # Join the running cluster as a new member.
    FOUND = "found"  # Start a new cluster with the other nodes, and give it the records of the best log.
    COFOUND = "cofound"  # Be a member of the cluster that another node founds.


class Decision(NamedTuple):
    action: Action
    reason: str


def find_route(node_index: int, target_index: int, statuses: Statuses) -> tuple[int, ...] | None:
    """Return the shortest sequence of relays. ``statuses`` has the replies that this node gets without one."""
    if statuses[target_index] is not None:
        return ()
    routes = [
        (index, *route)
        for index, status in enumerate(statuses)
        if status and len(status.links) == len(statuses) and index != node_index
        if (route := status.links[target_index].route) is not None and node_index not in route
    ]
    return min(routes, key=len, default=None)


def is_port_reachable(port: PortState, target: MemberStatus | None) -> bool:
    """Of a member that does not run, an error is the expected answer."""
    return port == "open" or (port != "silent" and target is not None and target.state != "running")


def has_link(statuses: Statuses, source_index: int, target_index: int) -> bool:
    """Return whether the source can connect to the target without a relay, unless it reports nothing on that."""
    if (status := statuses[source_index]) is None or len(status.links) != len(statuses):
        return status is not None
    link = status.links[target_index]
    return link.route == () and is_port_reachable(link.port, statuses[target_index])


def count_links(statuses: Statuses, first_index: int, second_index: int) -> int:
    """Return in how many directions the two nodes connect. Raft needs one."""
    return has_link(statuses, first_index, second_index) + has_link(statuses, second_index, first_index)


def are_connected(statuses: Statuses, indices: Iterable[int]) -> bool:
    return all(count_links(statuses, *pair) == 2 for pair in combinations(indices, 2))


def _rank_log(status: MemberStatus) -> tuple[int, LogPosition]:
    return status.log_epoch or 0, status.log_position or EMPTY_POSITION


def _list_excused_nodes(node_set: NodeSet, statuses: Statuses) -> list[int]:
    """Return the unreachable or failing nodes whose logs a recovery does not need; ``membership.py`` says why."""
    others = list(enumerate(statuses))[node_set.serving_count :]
    failing = [(_rank_log(item), index) for index, item in others if item and item.has_failed and item.log_position]
    indices = [index for index, item in others if item is None] + [index for _, index in sorted(failing, reverse=True)]
    return indices if node_set.has_released_draining_nodes else indices[:1]


def has_override(node_set: NodeSet, statuses: Statuses) -> bool:
    """Return whether the operator has given ``--trust-disk`` to every waiting node whose log may be needed."""
    voters = statuses[: node_set.serving_count] if node_set.has_released_draining_nodes else statuses
    return {bool(status.trusts_disk) for status in voters if status and status.state == "waiting"} == {True}


def list_missing_logs(node_set: NodeSet, statuses: Statuses) -> list[int]:
    """Return the unreachable nodes that may have the only current log."""
    excused = _list_excused_nodes(node_set, statuses)
    return [index for index, status in enumerate(statuses) if status is None and index not in excused]


def has_surviving_log(node_set: NodeSet, statuses: Statuses) -> bool:
    """Return whether every quorum includes a member whose supervisor has kept running, and so has a current disk.

    The reachable voters must be a quorum too. An earlier recovery by this rule has then ended the claims of a quorum:
    each reachable node has either completed that founding, or withdrawn its claim before the new cluster served.
    """
    reachable = {node.etcd_peer_url: item for node, item in zip(node_set.nodes, statuses, strict=True) if item}
    for view in {status.voters for status in reachable.values() if status.voters is not UNSET}:
        quorum, voters = len(view.urls) // 2 + 1, [reachable[url] for url in view.urls if url in reachable]
        survivor_count = sum(status.voters == view for status in voters)
        if node_set.is_stable and len(view.urls) - survivor_count < quorum <= len(voters):
            return True
    return False


def _list_awaited_nodes(node_set: NodeSet, statuses: Statuses) -> list[int]:
    """Return the unreachable nodes, unless a reachable majority has a current log, or the operator says so."""
    unreachable = list_missing_logs(node_set, statuses)
    # A shrink removes its voters just before it is recorded, so only those of the smaller size are certain to remain.
    tolerated_count = node_set.smaller_count // 2
    has_majority = statuses[: node_set.smaller_count].count(None) <= tolerated_count and (
        len(unreachable) <= tolerated_count + (node_set.smaller_count < node_set.serving_count)
    )
    return (
        []
        if has_majority and (has_override(node_set, statuses) or has_surviving_log(node_set, statuses))
        else unreachable
    )


def choose_action(node_index: int, node_set: NodeSet, statuses: Statuses) -> Decision:
    """Decide for the waiting member ``node_index``, from the statuses of ``node_set.nodes``."""
    reachable = {index: status for index, status in enumerate(statuses) if status is not None}
    serving = [status for index, status in reachable.items() if index < node_set.serving_count]
    majority = node_set.serving_count // 2 + 1
    if any(reachable[node_index].run_id in status.founder_run_ids for status in reachable.values()):
        return Decision(Action.COFOUND, "another node is founding a cluster with this one")
    if any(status.has_quorum for status in reachable.values()):
        if node_index >= node_set.voter_count:
            return Decision(Action.WAIT, "this node is being removed, and needs no member")
        if node_index >= node_set.serving_count and sum(item.has_quorum for item in serving) < node_set.serving_count:
            return Decision(Action.WAIT, "this node joins once all serving nodes are members")
        # A node at a new address may hold a committed entry only once a recovery would certainly wait for it.
        others = [item for index, item in enumerate(statuses[: node_set.serving_count]) if index != node_index]
        informed_count = sum(item is not None and item.generation == node_set.generation for item in others)
        if informed_count < min(node_set.smaller_count // 2 + 1, len(others)):
            return Decision(Action.WAIT, f"only {informed_count} other nodes answer with the current node set")
        leaders = [index for index, status in reachable.items() if status.is_leader]
        if leaders and not any(count_links(statuses, node_index, index) for index in leaders):
            return Decision(Action.WAIT, f"this node has no link to etcd's leader, node {leaders[0]}")
        return Decision(Action.REJOIN, "the other nodes have a quorum")
    if awaited := _list_awaited_nodes(node_set, statuses):
        return Decision(Action.WAIT, f"there is no quorum, and nodes {awaited} may have the only current log")
    if active := [index for index, status in reachable.items() if status.state != "waiting"]:
        return Decision(Action.WAIT, f"the members of nodes {active} have neither a quorum nor stopped")
    if any(status.generation != node_set.generation for status in reachable.values()):
        return Decision(Action.WAIT, f"some nodes have not yet stored generation {node_set.generation} of the node set")
    if (log_count := sum(status.log_position is not None for status in serving)) < majority:
        reason = f"{log_count} nodes have a log, but {majority} are needed; restore a backup"
        if len(node_set.target) > len(node_set.nodes):
            reason += f". If the pool has grown to {len(node_set.target)} nodes, start the added nodes instead"
        elif log_count == node_set.generation == 0:
            reason += ". A new pool waits for the administrator's first command instead"
        return Decision(Action.WAIT, reason)
    best_index = founder_index = select_best_log(node_set, statuses)
    healthy = [index for index, status in reachable.items() if status.log_position and not status.has_failed]
    if reachable[best_index].offers_records and node_set.is_stable and all(statuses) and len(healthy) >= majority:
        founder_index = healthy[0]
    reason = f"all members are stopped, and node {best_index} has the most recent log"
    return Decision(Action.FOUND if node_index == founder_index else Action.WAIT, reason)


def select_best_log(node_set: NodeSet, statuses: Statuses) -> int:
    """Every committed entry was on a majority of the disks. One of those is intact, so the best log has the entry."""
    excused = _list_excused_nodes(node_set, statuses)
    ranks = [
        (_rank_log(item), not item.has_failed, -index)
        for index, item in enumerate(statuses)
        if item and item.log_position and index not in excused
    ]
    # A single node that grows has the only current copy, whatever logs earlier attempts have left on the others.
    has_sqlite = statuses[0] is not None and statuses[0].log_position == EMPTY_POSITION
    return 0 if has_sqlite and node_set.serving_count == 1 < node_set.voter_count else -max(ranks)[-1]


def select_founders(node_index: int, node_set: NodeSet, statuses: Statuses) -> tuple[str, ...]:
    """Return the run IDs with which ``node_index`` founds a cluster.

    A failing minority, and any other node that does not serve, are left to rejoin later. Each founder needs a link to
    the leader. So if a link is cut, they are a bare majority, which elects only a node that reaches all of them.
    """
    members = {*range(node_set.serving_count), node_index}
    present = {index: status for index, status in enumerate(statuses) if status and index in members}
    healthy = {index: status for index, status in present.items() if index == node_index or not status.has_failed}
    founders = list(healthy if len(healthy) > len(members) // 2 else present)
    if node_set.is_stable and not are_connected(statuses, founders):

        def rank_founders(indices: tuple[int, ...]) -> tuple[bool, int, int]:
            return (
                any(all(count_links(statuses, leader, index) for index in indices) for leader in indices),
                len(healthy.keys() & indices),
                sum(count_links(statuses, *pair) for pair in combinations(indices, 2)),
            )

        majorities = [indices for indices in combinations(present, len(members) // 2 + 1) if node_index in indices]
        founders = list(max(majorities, key=rank_founders))
    return tuple(present[index].run_id if index in founders else "" for index in range(len(statuses)))


def list_omitted_survivors(run_ids: Sequence[str], statuses: Statuses) -> tuple[int, ...]:
    """Return the nodes that claim a surviving log, and that the founding of ``run_ids`` makes stale."""
    return tuple(
        index for index, status in enumerate(statuses) if status and status.voters is not UNSET and not run_ids[index]
    )


def is_omitted_from_founding(node_index: int, statuses: Statuses) -> bool:
    return any(status and status.founder_run_ids[node_index : node_index + 1] == ("",) for status in statuses)


def has_later_log(epoch: int, statuses: Statuses) -> bool:
    """Return whether the founding of an epoch after ``epoch`` has completed on a reachable node."""
    return any(
        ((status.last_epoch if status.state == "running" else status.log_epoch) or 0) > epoch
        for status in statuses
        if status
    )


def has_old_voter_disk(node_set: NodeSet, view: VoterView, applied_index: int, statuses: Statuses) -> bool:
    """Return whether a restarted voter of ``view`` lacks entries up to ``applied_index``, which have committed."""
    return any(
        (status.log_epoch or 0, status.log_position.entry_index) < (view.epoch, applied_index)
        for node, status in zip(node_set.nodes, statuses, strict=True)
        if status and status.log_position and status.voters is UNSET and node.etcd_peer_url in view.urls
    )


def choose_epoch(statuses: Statuses, unix_time_ms: int) -> int:
    """Return the epoch of a new cluster.

    If the reachable disks are old, an unreachable node may have later epochs. Their logs would outrank this one's, so
    the number then also exceeds the time. A wrong clock gives no lower number than the disks alone.
    """
    last_epoch = max(status.last_epoch or 0 for status in statuses if status)
    return 1 + (last_epoch if all(statuses) else max(last_epoch, unix_time_ms))


def has_withdrawn_claim(status: MemberStatus | None) -> bool:
    """A joining node only hides its claim, which returns if the attempt fails."""
    return status is not None and status.state == "waiting" and status.voters is UNSET


def list_founding_members(node_set: NodeSet, run_ids: Sequence[str]) -> list[int]:
    """Return the nodes that have a voter in the cluster that ``run_ids`` found."""
    return [index for index, run_id in enumerate(run_ids) if run_id or index < node_set.serving_count]


def _list_possible_quorums(node_set: NodeSet, statuses: Statuses) -> list[tuple[int, ...]]:
    """Return the sets of started members that could elect one of them: by their own views, and over working links."""
    members = {index: status for index, status in enumerate(statuses) if status and status.state != "waiting"}
    all_urls = [node.etcd_peer_url for node in node_set.nodes]
    views = {index: status.voters.urls if status.voters else all_urls for index, status in members.items()}

    def can_vote(index: int, leader_index: int) -> bool:
        is_voter = all_urls[index] in views[leader_index] and all_urls[leader_index] in views[index]
        return is_voter and are_connected(statuses, (index, leader_index))

    return [
        quorum
        for leader_index, urls in views.items()
        for quorum in combinations([index for index in members if can_vote(index, leader_index)], len(urls) // 2 + 1)
        if leader_index in quorum
    ]


def find_reason_to_stop(epoch: int, node_set: NodeSet, statuses: Statuses, is_overdue: bool = False) -> str | None:
    """Decide for a running member of ``epoch`` that has no quorum. ``is_overdue``: for longer than elections take."""
    reachable = [status for status in statuses if status is not None]
    # A member runs only after its founding has completed, so a later epoch counts even while it has no quorum.
    if any(status.state == "running" and (status.last_epoch or 0) > epoch for status in reachable):
        return f"the other nodes have replaced the cluster of epoch {epoch}"
    if any(status.has_quorum for status in reachable):
        return None
    waiting_count = sum(status.state == "waiting" for status in reachable)
    if _list_awaited_nodes(node_set, statuses):
        return None
    quorums = _list_possible_quorums(node_set, statuses) if node_set.is_stable else None
    if waiting_count and (len(reachable) - waiting_count <= len(statuses) // 2 or quorums == []):
        return "too few members run to form a quorum, so the nodes found a new cluster"
    # Raft elects nobody if only one member reaches a quorum, and its log is not the longest.
    if is_overdue and quorums and not any(are_connected(statuses, quorum) for quorum in quorums):
        return "cut links prevent an election, so the nodes found a new cluster"
    return None
