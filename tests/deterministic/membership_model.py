"""A pool's supervisors and etcd cluster as a finite state machine, whose decisions are those of the production code.

Raft is reduced to its guarantee: the last acknowledged write is on some quorum of the members that ran at that time.
Only a recovery reads logs, so that quorum, and the disks that were lost or rolled back, are enumerated there.
"""

from collections.abc import Iterable, Iterator
from enum import Enum, auto
from functools import cache
from itertools import combinations, product
from typing import NamedTuple

from msgspec.structs import replace

from coframe.node.etcd import guard, membership, resizing
from coframe.node.etcd.guard import Action, MemberStatus
from coframe.node.etcd.membership import MemberChange
from coframe.node.etcd.write_ahead_log import EMPTY_POSITION, LogPosition
from coframe.node.settings import build_address
from coframe.protocol.errors import UnavailableError
from coframe.protocol.nodes import NodeSet

ADDRESSES = tuple(build_address(f"node-{index}.example", 7400) for index in range(7))
URLS = [address.etcd_peer_url for address in ADDRESSES]
STALE_LOG, CURRENT_LOG = LogPosition(1, 1), LogPosition(1, 2)

Logs = tuple[LogPosition | None, ...]


class Process(Enum):
    DOWN = auto()
    WAITING = auto()
    RUNNING = auto()
    BLOCKED = auto()  # Waiting, and its etcd cannot start, as with a port in use.
    FAILED = auto()  # The same after an attempt.


DOWN, WAITING, RUNNING, BLOCKED, FAILED = Process


class DataLossError(AssertionError):
    pass


class State(NamedTuple):
    processes: tuple[Process, ...]
    voters: frozenset[int]
    holders: frozenset[int]  # The voters that ran at the last write.
    quorum_size: int  # At the last write.
    node_set: NodeSet  # In nodes.json.
    committed_node_set: NodeSet  # In the log.
    has_database: bool = False  # Node 0 has the records in SQLite.
    trusting_nodes: frozenset[int] = frozenset()

    def list_nodes(self, *processes: Process) -> list[int]:
        return [index for index, process in enumerate(self.processes) if process in processes]

    @property
    def uses_sqlite(self) -> bool:
        return len(self.node_set.nodes) == 1

    @property
    def has_quorum(self) -> bool:
        return len(self.voters.intersection(self.list_nodes(RUNNING))) > len(self.voters) // 2

    @property
    def is_serving(self) -> bool:
        serving_count = self.node_set.serving_count
        return self.has_quorum and self.processes[:serving_count].count(RUNNING) > serving_count // 2

    @property
    def smaller_size(self) -> int:
        return min(self.node_set.smaller_count, self.committed_node_set.smaller_count)

    @property
    def voter_urls(self) -> set[str]:
        return {URLS[index] for index in self.voters}

    def count_promised_failures(self) -> int:
        """Return what ``pool status`` says."""
        is_live = [self.has_quorum and process is RUNNING for process in self.processes[: len(self.node_set.nodes)]]
        return membership.count_tolerated_failures(self.node_set, self.voter_urls, is_live)

    def set_processes(self, indices: Iterable[int], process: Process) -> "State":
        changes = dict.fromkeys(indices, process)
        return self._replace(processes=tuple(changes.get(i, item) for i, item in enumerate(self.processes))).write()

    def write(self) -> "State":
        """Stop the members that were removed, and acknowledge a write if a quorum runs."""
        running = self.voters.intersection(range(len(self.node_set.nodes)))
        processes = [WAITING if item is RUNNING and i not in running else item for i, item in enumerate(self.processes)]
        if self.uses_sqlite and processes[0] is WAITING:
            processes[0] = RUNNING
        state = self._replace(processes=tuple(processes))
        if not state.has_quorum:
            return state
        return state._replace(holders=frozenset(state.list_nodes(RUNNING)), quorum_size=len(state.voters) // 2 + 1)

    def commit_node_set(self, node_set: NodeSet) -> "State":
        """Only the equality of the two generations affects a decision, so they are renumbered."""
        has_restarted = node_set.worker_generation == node_set.generation and bool(node_set.draining_nodes)
        return self._replace(committed_node_set=replace(node_set, generation=2, worker_generation=1 + has_restarted))

    def save_node_set(self) -> "State":
        state = self._replace(node_set=self.committed_node_set)
        if state.uses_sqlite:
            return state._replace(has_database=True).write()
        if self.uses_sqlite:
            return state.set_processes(state.list_nodes(RUNNING), WAITING)
        return state.write()

    def describe(self) -> str:
        node_set = self.node_set
        return (
            f"{' '.join(process.name.lower() for process in self.processes)}; voters {sorted(self.voters)}; "
            f"{node_set.serving_count} of {len(node_set.nodes)} nodes serve, target {len(node_set.target)}"
        )


Transition = tuple[str, State]


def build_initial_state(node_count: int, max_node_count: int) -> State:
    nodes, node_set = (
        frozenset(range(node_count)),
        NodeSet(2, ADDRESSES[:node_count], node_count, ADDRESSES[:node_count], 1),
    )
    return State((RUNNING,) * max_node_count, nodes, nodes, 1, node_set, node_set, node_count == 1).write()


def build_statuses(state: State, logs: Logs = ()) -> list[MemberStatus | None]:
    """Return the statuses of all machines, including those that are not in the node set."""
    has_quorum, statuses = state.has_quorum, []
    for index, process in enumerate(state.processes):
        fields = {"run_id": f"run-{index}", "last_epoch": 1, "node_set": state.node_set}
        if process is RUNNING:
            statuses.append(MemberStatus("running", has_quorum=has_quorum, **fields))
        else:
            fields |= {"log_position": logs[index] if index < len(logs) else STALE_LOG, "log_epoch": 1}
            fields |= {"trusts_disk": index in state.trusting_nodes, "has_failed": process is FAILED}
            statuses.append(None if process is DOWN else MemberStatus("waiting", **fields))
    return statuses


def apply_changes(state: State, changes: list[MemberChange]) -> tuple[list[State], State | None]:
    """Return the state after each change, at which the caller can crash, and the last one if it has a quorum."""
    states = []
    for change in changes:
        index = URLS.index(change.peer_url)
        state = state._replace(voters=state.voters | {index} if change.is_addition else state.voters - {index}).write()
        states.append(state)
        if not state.has_quorum:
            return states, None
    return states, state


@cache
def list_logs(node_count: int, holders: frozenset[int], quorum_size: int, max_damaged_count: int) -> list[Logs]:
    """Return every distribution of logs after a write, and after at most ``max_damaged_count`` disk faults."""
    results = set()
    for count in range(quorum_size, len(holders) + 1):
        for quorum, damaged in product(
            combinations(holders, count), combinations(range(node_count), max_damaged_count)
        ):
            for faults in product((None, STALE_LOG, CURRENT_LOG), repeat=max_damaged_count):
                logs = [CURRENT_LOG if index in quorum else STALE_LOG for index in range(node_count)]
                for index, fault in zip(damaged, faults, strict=True):
                    logs[index] = fault and min(fault, logs[index])
                results.add(tuple(logs))
    return sorted(results, key=str)


class MembershipModel:
    """Caches the decisions of the production functions, so a test that replaces one needs a new model."""

    def __init__(self) -> None:
        self._find_founder = cache(self._find_founder)
        self.list_actions = cache(self.list_actions)

    def _find_founder(self, state: State, logs: Logs) -> tuple[int, tuple[str, ...]] | None:
        statuses = build_statuses(state, logs)[: len(logs)]
        founders = [
            index
            for index, status in enumerate(statuses)
            if status and guard.choose_action(index, state.node_set, statuses).action is Action.FOUND
        ]
        assert len(founders) <= 1, f"nodes {founders} found a cluster, expected at most one"
        return (founders[0], guard.select_founders(founders[0], state.node_set, statuses)) if founders else None

    def _list_recoveries(self, state: State) -> Iterator[Transition]:
        node_count = len(state.node_set.nodes)
        # --trust-disk asserts that no disk is damaged.
        damaged_count = 0 if state.trusting_nodes else state.smaller_size // 2
        view = state._replace(voters=frozenset(), holders=frozenset(), quorum_size=0, committed_node_set=state.node_set)
        outcomes = set()
        for logs in list_logs(node_count, state.holders, state.quorum_size, damaged_count):
            founding = self._find_founder(view, (EMPTY_POSITION, *logs[1:]) if state.has_database else logs)
            if founding is not None and logs[founding[0]] != CURRENT_LOG:
                raise DataLossError(f"node {founding[0]} founds a cluster from the logs {logs}")
            # A documented limit: only a node that can start etcd can contribute its log.
            if any(log == CURRENT_LOG and item is WAITING for log, item in zip(logs, state.processes, strict=False)):
                outcomes.add(founding and founding[1])
        for run_ids in sorted(outcomes, key=str):
            founders = [index for index, run_id in enumerate(run_ids or ()) if run_id]
            if not founders:
                successor = state
            elif state.node_set != state.committed_node_set:
                successor = state.save_node_set()
            elif blocked := set(founders) & set(state.list_nodes(BLOCKED, FAILED)):
                successor = state.set_processes(blocked, FAILED)
            else:
                voters = frozenset(guard.list_founding_members(state.node_set, run_ids))
                successor = state._replace(voters=voters, has_database=False, trusting_nodes=frozenset())
                successor = successor.set_processes(founders, RUNNING)
            yield f"nodes {founders} found a cluster", successor

    def _list_rejoins(self, state: State, index: int, statuses: guard.Statuses) -> tuple[list[State], State]:
        states, last = apply_changes(state, membership.plan_rejoin(index, state.node_set, state.voter_urls, statuses))
        if last is None:
            return states, states[-1]
        if state.processes[index] is WAITING:
            return states, last._replace(voters=last.voters | {index}).set_processes([index], RUNNING)
        # A failed node retries for ever, so its further attempts do not count as progress.
        return states, state if state.processes[index] is FAILED else last.set_processes([index], FAILED)

    def _list_evictions(self, state: State, statuses: guard.Statuses) -> tuple[list[State], State]:
        states, _ = apply_changes(state, membership.plan_evictions(state.node_set, state.voter_urls, statuses))
        return states, states[-1] if states else state

    def _list_steps(self, state: State, statuses: guard.Statuses, is_recoded: bool) -> tuple[list[State], State]:
        node_set = state.node_set
        node_statuses, is_repaired = (
            statuses[: len(node_set.nodes)],
            is_recoded or not node_set.has_released_draining_nodes,
        )
        successor = resizing.plan_step(node_set, node_statuses, statuses[: len(node_set.target)], is_repaired).node_set
        if successor is None:
            return [], state
        changes = membership.plan_step_changes(node_set, successor, state.voter_urls, node_statuses)
        states, last = apply_changes(state, changes)
        return states, states[-1] if last is None else last.commit_node_set(successor)

    def list_actions(self, state: State, is_recoded: bool) -> list[tuple[list[Transition], list[Transition]]]:
        """Return each action that a supervisor can take: its interrupted states, and its possible outcomes."""
        node_set, actions = state.node_set, []
        all_statuses = build_statuses(state)
        statuses = all_statuses[: len(node_set.nodes)]
        running, waiting = state.list_nodes(RUNNING), state.list_nodes(WAITING, BLOCKED, FAILED)

        def add_action(name: str, list_states, *arguments) -> None:
            try:
                states, outcome = list_states(state, *arguments)
            except UnavailableError:
                return
            actions.append(([(f"{name}, in part", item) for item in states], [(name, outcome)]))

        if not state.has_quorum:
            if running and guard.find_reason_to_stop(1, node_set, statuses):
                for index in running:
                    trusting_nodes = state.trusting_nodes | (
                        {index} if guard.has_override(node_set, statuses) else set()
                    )
                    stopped = state._replace(trusting_nodes=trusting_nodes).set_processes([index], WAITING)
                    actions.append(([], [(f"node {index} stops its member", stopped)]))
            elif not running and not state.uses_sqlite:
                actions.append(([], list(self._list_recoveries(state))))
            if state.has_database and waiting[:1] == [0] and statuses.count(None) > 1:  # See replica.py.
                abandoned = state.commit_node_set(replace(node_set, nodes=node_set.serving_nodes))
                actions.append(([], [("node 0 abandons the growth", abandoned.save_node_set())]))
        elif node_set != state.committed_node_set:
            actions.append(([], [("the nodes save the node set", state.save_node_set())]))
        else:
            for index in (index for index in waiting if index < len(statuses)):
                if guard.choose_action(index, node_set, statuses).action is Action.REJOIN:
                    add_action(f"node {index} rejoins", self._list_rejoins, index, statuses)
            if running[0] < node_set.serving_count < len(node_set.nodes):
                add_action("a node evicts members", self._list_evictions, statuses)
            if running[0] == 0 and not node_set.is_stable:
                add_action("node 0 takes a step", self._list_steps, all_statuses, is_recoded)
        return actions
