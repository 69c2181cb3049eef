"""The rules on etcd, together, over every pattern of faulty links between 3 and 5 nodes. See journal/etcd-rules.md."""

from itertools import combinations, permutations, product

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.node.etcd.guard import (
    Action,
    Link,
    MemberStatus,
    Stall,
    VoterView,
    choose_action,
    find_reason_to_stop,
    find_route,
    has_surviving_log,
    is_omitted_from_founding,
    list_omitted_survivors,
    select_founders,
)
from coframe.node.etcd.leader_rules import (
    is_leader_late,
    list_election_candidates,
    select_connecting_leader,
    select_successor,
)
from coframe.node.etcd.link_monitor import MAX_TIMELY_MS, OWN_LINK
from coframe.node.etcd.write_ahead_log import LogPosition
from coframe.protocol.nodes import NodeSet
from tests.node.cluster.test_guard import ADDRESSES, RUNNING, build_waiting_status, list_survivor_actions

# Dropped packets stop TCP in both directions, and so are a cut. ``FORWARD`` and ``BACKWARD`` filter only new
# connections, so that one end can connect. Raft then works in both directions.
HEALTHY, CUT, SLOW, FORWARD, BACKWARD = "healthy", "cut", "slow", "forward", "backward"
STALL_MS, STALL_TIMEOUT_S = 10_000, 2.0


class Network:
    def __init__(self, node_count: int, states: dict[tuple[int, int], str], lost_nodes=()) -> None:
        self.states, self.nodes = states, range(node_count)
        self.live_nodes = [index for index in self.nodes if index not in lost_nodes]
        self.node_set, self.majority = NodeSet.build_initial(ADDRESSES[:node_count]), node_count // 2 + 1
        self.voters = build_voter_view(*self.nodes)
        self.routes = {index: [None] * node_count for index in self.nodes}
        for _ in range(node_count - 1):
            statuses = [replace(RUNNING, links=self._build_links(index)) for index in self.nodes]
            for index in self.live_nodes:
                replies = self.list_direct_replies(index, statuses)
                self.routes[index] = [find_route(index, target, replies) for target in self.nodes]
        self.links = [self._build_links(index) for index in self.nodes]

    def __repr__(self) -> str:
        return f"nodes {self.live_nodes} with { ({pair: s for pair, s in self.states.items() if s != HEALTHY}) }"

    def get_state(self, source: int, target: int) -> str:
        if source not in self.live_nodes or target not in self.live_nodes:
            return CUT
        state = self.states.get((min(source, target), max(source, target)), HEALTHY)
        return {FORWARD: BACKWARD, BACKWARD: FORWARD}.get(state, state) if source > target else state

    def can_connect(self, source: int, target: int) -> bool:
        return self.get_state(source, target) in (HEALTHY, SLOW, FORWARD)

    def list_raft_peers(self, index: int) -> set[int]:
        """Return the nodes with which Raft works in time, ``index`` included."""
        return {other for other in self.nodes if self.get_state(index, other) not in (CUT, SLOW)}

    def list_possible_leaders(self) -> list[int]:
        return [index for index in self.live_nodes if len(self.list_raft_peers(index)) >= self.majority]

    def _build_links(self, index: int) -> tuple[Link, ...]:
        return tuple(
            OWN_LINK
            if other == index
            else Link(
                self.routes[index][other],
                "open" if self.can_connect(index, other) else "silent",
                MAX_TIMELY_MS * (self.get_state(index, other) in (HEALTHY, FORWARD)),
            )
            for other in self.nodes
        )

    def list_direct_replies(self, index: int, statuses):
        return [statuses[other] if self.can_connect(index, other) else None for other in self.nodes]

    def poll_nodes(self, index: int, statuses):
        return [None if route is None else statuses[other] for other, route in enumerate(self.routes[index])]

    def list_served_nodes(self, leader: int) -> set[int]:
        return self.list_raft_peers(leader) if leader in self.list_possible_leaders() else set()

    def build_running_statuses(self, leader: int) -> list[MemberStatus]:
        served = self.list_served_nodes(leader)
        return [
            replace(
                RUNNING,
                has_quorum=index in served,
                is_leader=index == leader and index in served,
                voters=self.voters,
                stall=UNSET if index in served else Stall(leader, STALL_MS),
                links=tuple(replace(link, lacks_quorum=other not in served) for other, link in enumerate(links)),
            )
            for index, links in enumerate(self.links)
        ]

    def list_campaigning_nodes(self, leader: int) -> list[int]:
        statuses = self.build_running_statuses(leader)
        return [
            index
            for index in self.live_nodes
            if list_election_candidates(index, self.list_direct_replies(index, statuses), self.nodes, STALL_TIMEOUT_S)
        ]


def build_voter_view(*indices: int) -> VoterView:
    return VoterView(0, tuple(ADDRESSES[index].etcd_peer_url for index in indices))


def list_networks(regions: str, states: tuple[str, ...]) -> list[Network]:
    """Return every pattern of ``states`` on the links between the regions, which have one letter for each node."""
    region_pairs, networks = list(combinations(sorted(set(regions)), 2)), []
    for pattern in product(states, repeat=len(region_pairs)):
        by_regions = dict(zip(region_pairs, pattern, strict=True))
        pairs = combinations(range(len(regions)), 2)
        networks.append(
            Network(len(regions), {(i, j): by_regions.get((regions[i], regions[j]), HEALTHY) for i, j in pairs})
        )
    return networks


ALL_STATES = (HEALTHY, CUT, SLOW, FORWARD, BACKWARD)
PATTERNS = {
    "3_nodes": ("abc", ALL_STATES),
    "3_regions": ("aabbc", ALL_STATES),
    "5_nodes_cut": ("abcde", (HEALTHY, CUT)),
    "5_nodes_slow": ("abcde", (HEALTHY, SLOW)),
}


@pytest.fixture(scope="module", params=PATTERNS)
def networks(request) -> list[Network]:
    return list_networks(*PATTERNS[request.param])


def test_no_node_campaigns_against_a_leader_that_serves_a_majority(networks):
    for network in networks:
        for leader in network.list_possible_leaders():
            assert not network.list_campaigning_nodes(leader), (network, leader)


def test_a_leader_that_serves_no_majority_is_replaced_by_one_that_does(networks):
    """A leader whose links are cut loses its leadership through Raft itself."""
    for network in networks:
        for leader in set(network.nodes) - set(possible_leaders := network.list_possible_leaders()):
            if any(network.get_state(leader, other) == SLOW for other in network.nodes):
                candidates = network.list_campaigning_nodes(leader)
                assert set(candidates) <= set(possible_leaders), (network, leader)
                assert bool(candidates) == bool(possible_leaders), (network, leader)


def test_transfers_end_and_keep_a_majority_served(networks):
    """The placement asks for the worst case: every other node, at any time."""
    for network in networks:
        for leader in network.list_possible_leaders():
            statuses = network.list_direct_replies(leader, network.build_running_statuses(leader))
            timely_counts = [sum(link.timely_ms > 0 for link in links) for links in network.links]
            if (successor := select_connecting_leader(leader, statuses)) is not None:
                assert successor in network.list_possible_leaders(), (network, leader)
                assert timely_counts[successor] > timely_counts[leader], (network, leader)
            for candidate, is_slow in product(network.nodes, (False, True)):
                if select_successor(leader, statuses, [candidate], is_slow) is not None:
                    assert candidate in network.list_possible_leaders(), (network, leader)
                    assert timely_counts[candidate] >= timely_counts[leader], (network, leader)


@pytest.mark.parametrize("regions", ["abc", "aabbc"])
def test_the_leadership_moves_to_the_region_that_reaches_both_others(regions):
    for network in list_networks(regions, (HEALTHY, CUT)):
        complete = [index for index in network.nodes if len(network.list_raft_peers(index)) == len(regions)]
        for leader in set(network.list_possible_leaders()) - set(complete) if complete else ():
            statuses = network.list_direct_replies(leader, network.build_running_statuses(leader))
            assert select_connecting_leader(leader, statuses) in complete, (network, leader)


def find_founders(network: Network, statuses) -> list[int] | None:
    """Return the founders once every node has acted, or None if all wait."""
    views = {index: network.poll_nodes(index, statuses) for index in network.live_nodes}
    actions = {index: choose_action(index, network.node_set, view).action for index, view in views.items()}
    founders = [index for index, action in actions.items() if action is Action.FOUND]
    if not founders:
        return None
    (founder,) = founders
    assert statuses[founder].log_position == max(item.log_position for item in views[founder] if item)
    run_ids = select_founders(founder, network.node_set, views[founder])
    indices = [index for index, run_id in enumerate(run_ids) if run_id]
    assert all(views[index][founder] for index in indices), "a founder cannot learn of the founding"
    # Whichever founder can get a majority of the votes must also reach all the others.
    peers = [{other for other in indices if network.get_state(index, other) != CUT} for index in indices]
    assert {len(item) for item in peers if len(item) >= network.majority} == {len(indices)}
    return indices


def build_waiting_statuses(network: Network, best_index: int | None, **fields) -> list[MemberStatus]:
    return [
        build_waiting_status(index, (0, LogPosition(2, 9 + (index == best_index))), links=links, **fields)
        for index, links in enumerate(network.links)
    ]


def test_restarted_nodes_found_a_cluster_if_all_reach_each_other_through_relays(networks):
    """A node that no route reaches may have the only current log, so without it nothing may be founded."""
    for network in networks:
        is_connected = all(route is not None for routes in network.routes.values() for route in routes)
        for best_index in (None, *network.nodes):
            statuses = build_waiting_statuses(network, best_index)
            if is_connected:
                assert find_founders(network, statuses), (network, best_index)
            for index in network.nodes:
                if None in (view := network.poll_nodes(index, statuses)):
                    assert choose_action(index, network.node_set, view).action is Action.WAIT


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd-rules: no node can poll the status of node 0")
def test_restarted_nodes_found_a_cluster_beside_a_node_that_accepts_no_connection():
    network = Network(3, {(0, 1): FORWARD, (0, 2): FORWARD})
    assert find_founders(network, build_waiting_statuses(network, best_index=1))


def test_relays_reach_every_node_of_a_connected_network():
    for network in list_networks("abcde", (HEALTHY, CUT)):
        reached = {0}
        for _ in network.nodes:
            reached = reached.union(*map(network.list_raft_peers, reached))
        assert {index for index, route in enumerate(network.routes[0]) if route is not None} == reached
        for target, route in enumerate(network.routes[0]):
            assert route is None or all(map(network.can_connect, (0, *route), (*route, target)))


def can_raft_elect(network: Network, log_order: tuple[int, ...]) -> bool:
    """``log_order`` has the live nodes by the length of their logs. A node votes only for a log at least as long."""
    return any(
        len(network.list_raft_peers(index) & set(log_order[: rank + 1])) >= network.majority
        for rank, index in enumerate(log_order)
    )


@pytest.mark.parametrize(("regions", "lost_nodes"), [("abc", [0]), ("abcde", [0]), ("abcde", [0, 1])])
def test_a_connected_majority_continues_after_the_loss_of_the_leader(regions, lost_nodes):
    live_pairs = list(combinations(range(len(lost_nodes), len(regions)), 2))
    for pattern in product((HEALTHY, CUT), repeat=len(live_pairs)):
        network = Network(len(regions), dict(zip(live_pairs, pattern, strict=True)), lost_nodes)
        if not (possible_leaders := network.list_possible_leaders()):
            continue
        connected = [index for index, route in enumerate(network.routes[possible_leaders[0]]) if route is not None]
        statuses = network.build_running_statuses(0)
        for index in connected:
            assert not find_reason_to_stop(0, network.node_set, network.poll_nodes(index, statuses)), network
        if all(can_raft_elect(network, order) for order in permutations(network.live_nodes)):
            continue
        for best_index in connected:
            statuses, waiting = (
                network.build_running_statuses(0),
                build_waiting_statuses(network, best_index, voters=network.voters),
            )
            for index in connected:
                assert find_reason_to_stop(0, network.node_set, network.poll_nodes(index, statuses), True), network
                statuses[index] = waiting[index]
            assert find_founders(network, statuses), (network, best_index)


def test_one_failed_probe_beside_a_congested_region_forces_no_election():
    network = Network(5, {(near, far): SLOW for near in (0, 1) for far in (2, 3, 4)})
    for leader, failed_index in product((2, 3, 4), repeat=2):
        statuses = network.build_running_statuses(leader)
        statuses[failed_index] = replace(statuses[failed_index], has_quorum=False, stall=Stall(leader, 1000))
        for links in (network.links[0], Network(5, {}).links[0]):  # A congested link passes some probes in time.
            statuses[0] = replace(statuses[0], links=links)
            assert not any(list_election_candidates(i, statuses, range(5), STALL_TIMEOUT_S) for i in range(5))


@pytest.mark.parametrize(
    ("voter_count", "stalled_nodes", "expected"),
    [(3, {1, 2}, [1, 2]), (3, {1, 3, 4}, []), (5, {1, 2, 3}, [1, 2, 3]), (4, {1, 2}, []), (1, {1, 2, 3, 4}, [])],
)
def test_only_voters_count_during_a_change(voter_count, stalled_nodes, expected):
    statuses = Network(5, {}).build_running_statuses(0)
    for index in stalled_nodes:
        statuses[index] = replace(statuses[index], has_quorum=False, stall=Stall(0, STALL_MS))
    assert list_election_candidates(1, statuses, range(voter_count), STALL_TIMEOUT_S) == expected


@pytest.mark.parametrize("timely_ms", [0, 3000, 9000])
def test_the_leadership_does_not_follow_a_flapping_link(timely_ms):
    """Node 2 leads, and the link between nodes 0 and 1 has been timely for ``timely_ms``."""
    statuses = Network(3, {}).build_running_statuses(2)
    statuses[0] = replace(statuses[0], links=(OWN_LINK, Link((), "open", timely_ms), OWN_LINK))
    assert select_successor(2, statuses, [0], is_slow=False) is None


def test_the_leadership_moves_only_from_a_cut_link_to_a_stable_one():
    assert select_connecting_leader(0, Network(3, {(0, 1): SLOW}).build_running_statuses(0)) is None
    statuses = Network(3, {(0, 1): CUT}).build_running_statuses(0)
    first_link, *_ = statuses[2].links
    statuses[2] = replace(statuses[2], links=(first_link, Link((), "open", 9000, lacks_quorum=True), OWN_LINK))
    assert select_connecting_leader(0, statuses) is None


def test_links_of_the_previous_node_set_move_no_leadership():
    statuses = Network(3, {}).build_running_statuses(0)
    statuses[1] = Network(5, {}).build_running_statuses(0)[1]
    assert select_connecting_leader(0, statuses) is None


def test_slow_reads_over_a_timely_link_do_not_complete_a_stalled_majority():
    """Node 3 leads. Region a lags behind a congested link, and a read of the distant node 4 is pending."""
    statuses = Network(5, {(near, far): SLOW for near in (0, 1) for far in (2, 3)}).build_running_statuses(3)
    statuses[4] = replace(statuses[4], stall=Stall(3, STALL_MS))
    assert not list_election_candidates(0, statuses, range(5), STALL_TIMEOUT_S)


def test_an_excluded_region_neither_campaigns_nor_gets_the_leadership():
    """A link with a low rate and a short queue passes every probe in time."""
    statuses = Network(5, dict.fromkeys([*product((0, 1), (2, 3)), (2, 4), (3, 4)], SLOW)).build_running_statuses(3)
    statuses[:2] = (replace(status, is_excluded=True) for status in statuses[:2])
    assert list_election_candidates(0, statuses, range(5), STALL_TIMEOUT_S)  # No node has seen the leader serve.
    statuses[4] = replace(statuses[4], links=tuple(replace(link, lacks_quorum=False) for link in statuses[4].links))
    assert not any(list_election_candidates(index, statuses, range(5), STALL_TIMEOUT_S) for index in range(5))
    statuses = Network(3, {(0, 1): CUT}).build_running_statuses(0)
    assert select_connecting_leader(0, [*statuses[:2], replace(statuses[2], is_excluded=True)]) is None


def test_a_leader_is_late_for_a_node_whose_peers_find_it_late():
    """The longer a link, the longer a queue that still counts as timely."""
    statuses = Network(5, {(near, far): SLOW for near in (0, 1) for far in (2, 3)}).build_running_statuses(2)
    assert not is_leader_late(3, 2, statuses)
    statuses[3] = None
    assert is_leader_late(4, 2, statuses)


def test_a_slow_leader_is_not_succeeded_by_its_neighbor_in_a_congested_region():
    network = Network(5, {(near, far): SLOW for near in (0, 1) for far in (2, 3, 4)})
    assert select_successor(0, network.build_running_statuses(0), [1, 2, 3, 4], is_slow=True) == 2


def test_a_leader_that_serves_a_majority_transfers_nothing_across_a_late_link():
    statuses = Network(5, {(near, far): SLOW for near in (0, 1) for far in (2, 3, 4)}).build_running_statuses(2)
    statuses[0] = Network(5, {}).build_running_statuses(2)[0]  # From before the congestion.
    assert select_successor(2, statuses, [0, 3], is_slow=True) == 3


def test_hung_member_without_a_vote_does_not_block_the_restart_of_another():
    survivor = replace(RUNNING, voters=build_voter_view(0, 1))
    hung = replace(RUNNING, voters=build_voter_view(0, 1, 2))
    node_set = NodeSet.build_initial(ADDRESSES[:3])
    assert find_reason_to_stop(0, node_set, [survivor, build_waiting_status(1), hung]) is not None


def test_voter_with_a_closed_raft_port_does_not_block_the_restart_of_another():
    """The ports of nodes 0 and 1 are closed, node 0 has no voter, and node 2 has restarted."""
    network, view = Network(5, {}), build_voter_view(1, 2, 3, 4)
    links = [
        tuple(replace(link, port="silent") if (index < 2) != (other < 2) else link for other, link in enumerate(items))
        for index, items in enumerate(network.links)
    ]
    statuses = [replace(RUNNING, voters=view, links=item) for item in links]
    statuses[2] = build_waiting_status(2, links=links[2])
    assert find_reason_to_stop(0, network.node_set, statuses) is not None
    statuses = [build_waiting_status(index, links=item) for index, item in enumerate(links)]
    assert select_founders(3, network.node_set, statuses) == ("", "", "run-2", "run-3", "run-4")


@pytest.mark.parametrize("port", ["refused", "failed"])
def test_the_closed_port_of_a_stopped_member_is_no_cut_link(port):
    links = [tuple(OWN_LINK if other == index else Link((), port) for other in range(3)) for index in range(3)]
    statuses = [build_waiting_status(index, links=links[index]) for index in range(3)]
    assert select_founders(0, NodeSet.build_initial(ADDRESSES[:3]), statuses) == ("run-0", "run-1", "run-2")


def test_a_node_rejoins_only_with_a_link_to_the_leader():
    network = Network(3, {(0, 1): CUT})
    for leader, expected in ((0, Action.WAIT), (2, Action.REJOIN)):
        statuses = network.build_running_statuses(leader)
        statuses[1] = build_waiting_status(1, links=network.links[1])
        assert choose_action(1, network.node_set, network.poll_nodes(1, statuses)).action is expected


def test_a_survivor_and_a_node_without_a_vote_found_no_cluster():
    """The voters are nodes 0 and 2. Node 0 may only be cut off, and founds once node 2 has restarted.

    If nodes 1 and 2 could found too, and node 2 then returned to its old disk, that one disk would lose their writes.
    """
    assert Action.FOUND in list_survivor_actions("02", "s-r")
    assert Action.FOUND not in list_survivor_actions("02", "-rs")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="restart-beside-absent-node: it has lost its vote")
def test_a_node_that_returns_after_the_loss_of_a_second_needs_no_operator():
    assert Action.FOUND in list_survivor_actions("02", "-rs")


@pytest.mark.parametrize("regions", ["abc", "aabbc", "abcde"])
def test_no_claim_that_outlives_a_founding_justifies_another(regions):
    """Any nodes of the first founding may return with old disks, and with them every other node may be reachable."""
    stale_counts = {False: 0, True: 0}  # By whether the omitted survivors withdraw their claims.
    for network in list_networks(regions, (HEALTHY, CUT))[:: 7 if regions == "abcde" else 1]:
        for excluded_index, best_index in product(network.nodes, repeat=2):
            voters = [index for index in network.nodes if index != excluded_index]
            statuses = build_waiting_statuses(network, best_index)
            for index in voters:
                statuses[index] = replace(statuses[index], voters=build_voter_view(*voters))
            view = network.poll_nodes(best_index, statuses)
            if choose_action(best_index, network.node_set, view).action is not Action.FOUND:
                continue
            run_ids = select_founders(best_index, network.node_set, view)
            founders = {index for index, run_id in enumerate(run_ids) if run_id}
            omitted = list_omitted_survivors(run_ids, view)
            founding = [replace(statuses[best_index], state="joining", founder_run_ids=run_ids)]
            assert all(is_omitted_from_founding(index, founding) for index in omitted)
            assert not any(is_omitted_from_founding(index, founding) for index in founders)
            for has_withdrawals in stale_counts:
                unclaimed = founders.union(omitted if has_withdrawals else ())
                later = [replace(item, voters=UNSET) if i in unclaimed else item for i, item in enumerate(statuses)]
                stale_counts[has_withdrawals] += has_surviving_log(network.node_set, later)
    assert stale_counts[True] == 0 < stale_counts[False]
