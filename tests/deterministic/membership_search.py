"""Visits every state of ``membership_model.py`` and checks safety and availability in each.

Usage: python -m tests.deterministic.membership_search INITIAL_SIZE OTHER_SIZE MAX_IMPAIRED_COUNT
"""

import sys
from collections import deque
from collections.abc import Iterator
from itertools import combinations

from coframe.node.etcd import membership
from coframe.protocol.errors import RefusalError
from tests.deterministic.membership_model import (
    ADDRESSES,
    BLOCKED,
    DOWN,
    FAILED,
    RUNNING,
    WAITING,
    MembershipModel,
    State,
    Transition,
    build_initial_state,
)


class OutageError(AssertionError):
    pass


def require(condition: bool, problem: str, state: State) -> None:
    if not condition:
        raise OutageError(f"{problem}: {state.describe()}")


class MembershipSearch:
    """The pool starts at ``sizes[0]``, and the administrator may request the other size at any time.

    At most ``max_impaired_count`` nodes at a time are down or cannot start etcd. Any number may restart.
    """

    def __init__(self, sizes: tuple[int, int], max_impaired_count: int) -> None:
        self._sizes = sizes
        self._max_impaired_count = max_impaired_count
        self._model = MembershipModel()
        self._final_states: dict[tuple[State, bool], frozenset[State] | None] = {}

    def _list_operator_events(self, state: State) -> Iterator[Transition]:
        impaired = state.list_nodes(DOWN, BLOCKED, FAILED)
        restarted = state.set_processes(state.list_nodes(RUNNING), WAITING)
        yield "all nodes restart", restarted.set_processes(state.list_nodes(FAILED), BLOCKED)
        for index in range(len(state.processes)):
            yield f"node {index} restarts", state.set_processes([index], WAITING)
            if index in impaired or len(impaired) < self._max_impaired_count:
                yield f"node {index} goes down", state.set_processes([index], DOWN)
                yield f"node {index} restarts, and cannot start etcd", state.set_processes([index], BLOCKED)
        node_set = state.node_set
        if state.is_serving and node_set == state.committed_node_set:
            for size in set(self._sizes) - {len(node_set.target)}:
                try:
                    requested = node_set.request_target(ADDRESSES[:size])
                    membership.check_cancellation(node_set, requested, state.voter_urls)
                except RefusalError:
                    continue
                yield f"{size} nodes are requested", state.commit_node_set(requested)

    def _find_final_states(self, state: State, is_recoded: bool) -> frozenset[State]:
        """Return where the supervisors come to rest without further faults, if the first that can act always does."""
        if (key := (state, is_recoded)) not in self._final_states:
            self._final_states[key] = None
            actions = ({item for _, item in outcomes} for _, outcomes in self._model.list_actions(state, is_recoded))
            outcomes = next((outcomes for outcomes in actions if outcomes != {state}), {state})
            results = [{state} if item == state else self._find_final_states(item, is_recoded) for item in outcomes]
            self._final_states[key] = frozenset().union(*results)
        require(self._final_states[key] is not None, "the supervisors repeat the same actions for ever", state)
        return self._final_states[key]

    def _check_promise(self, state: State) -> None:
        if (count := state.count_promised_failures()) < 0:
            return
        for indices in combinations(state.list_nodes(RUNNING), count):
            require(state.set_processes(indices, DOWN).is_serving, f"the promise of {count} failures is false", state)
        # The same failures in the middle of a supervisor's action may cost a pause, but no more.
        for interruptions, outcomes in self._model.list_actions(state, True):
            for name, item in (*interruptions, *outcomes):
                for indices in combinations(state.list_nodes(RUNNING), count):
                    for final in self._find_final_states(item.set_processes(indices, DOWN), is_recoded=False):
                        require(final.is_serving, f"the promise of {count} failures is false as {name}", final)

    def _check_recovery(self, state: State) -> None:
        """Once all serving nodes are up, the pool regains the guarantee of the smaller size."""
        node_sets, down = (state.node_set, state.committed_node_set), state.list_nodes(DOWN)
        serving_count = max(item.serving_count for item in node_sets)
        impaired = [index for index in state.list_nodes(DOWN, BLOCKED, FAILED) if index < serving_count]
        expected_count = state.smaller_size // 2 - len(impaired)
        is_released = all(item.has_released_draining_nodes for item in node_sets)
        if expected_count >= 0 and min(down, default=serving_count) >= serving_count and (len(down) < 2 or is_released):
            for item in self._find_final_states(state, is_recoded=False):
                require(item.is_serving, "the pool stays down", item)
                require(item.count_promised_failures() >= expected_count, "the pool stays below its guarantee", item)
        if not state.list_nodes(DOWN, BLOCKED, FAILED):
            for item in self._find_final_states(state, is_recoded=True):
                require(item.node_set.is_stable and item.is_serving, "the change does not finish", item)
        if not impaired and state.is_serving:
            for item in self._find_final_states(state, is_recoded=False):
                for final in self._find_final_states(item.set_processes(item.list_nodes(RUNNING), WAITING), False):
                    require(final.is_serving, "the pool stays down after a restart of all nodes", final)

    def _check_override(self, state: State) -> None:
        if state.has_quorum or state.uses_sqlite:
            return
        trusting = state._replace(trusting_nodes=frozenset(state.list_nodes(WAITING, BLOCKED, FAILED)))
        final_states = self._find_final_states(trusting, is_recoded=False)  # Also checks that no write is lost.
        if len(state.list_nodes(DOWN, BLOCKED, FAILED)) <= state.smaller_size // 2:
            for item in final_states:
                require(item.is_serving, "--trust-disk does not recover the pool", item)

    def run(self) -> int:
        """Return the state count. A violation has a shortest trace as its note."""
        queue = deque([build_initial_state(self._sizes[0], max(self._sizes))])
        parents: dict[State, Transition | None] = dict.fromkeys(queue)
        while queue:
            state = queue.popleft()
            try:
                for check in (self._check_promise, self._check_recovery, self._check_override):
                    check(state)
                actions = self._model.list_actions(state, True)
            except AssertionError as error:
                lines = []
                while (parent := parents[state]) is not None:
                    lines.append(f"{parent[0]} -> {state.describe()}")
                    state = parent[1]
                error.add_note("\n".join([state.describe(), *reversed(lines)]))
                raise
            transitions = list(self._list_operator_events(state))
            for interruptions, outcomes in actions:
                transitions += interruptions + outcomes
            for name, successor in transitions:
                if successor not in parents:
                    parents[successor] = name, state
                    queue.append(successor)
        return len(parents)


if __name__ == "__main__":
    initial_size, other_size, max_impaired_count = map(int, sys.argv[1:])
    print(MembershipSearch((initial_size, other_size), max_impaired_count).run(), "states, no violation")
