"""The choice of the checking regions, and of the node that evaluates a delta."""

from collections import Counter
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from coframe.admin.pool_directory import create_pool
from coframe.admin.root_key import get_root_key_path, read_root_key
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.rounds.checking_regions import Candidate, CheckerSelection, Fitness, rank_regions, select_evaluator
from coframe.protocol.key_changes import KeySetChange, build_next_chain
from coframe.protocol.sealing import PrivateKeys
from coframe.protocol.trust import TrustRoot
from tests.support.definitions import build_untrained_definition

REGIONS = {0: "c", 1: "a", 2: "a", 3: "b", 4: "b"}


def list_ranked_nodes(fitness: dict[int, Fitness | None], current_nodes=()) -> list[tuple[int, ...]]:
    """A fitness of None stands for a lost node."""
    levels = dict.fromkeys(REGIONS, Fitness.WORKING) | fitness
    candidates = {index: Candidate(REGIONS[index], level) for index, level in levels.items() if level is not None}
    return list(rank_regions(candidates, current_nodes).values())


@pytest.mark.parametrize(
    ("fitness", "current_nodes", "expected"),
    [
        ({}, (), [(1, 2), (3, 4), (0,)]),
        ({1: None, 2: None}, (1, 2, 3, 4), [(3, 4), (0,)]),
        ({}, (0, 3, 4), [(3, 4), (0,), (1, 2)]),  # A region that returns does not replace its substitute.
        ({1: Fitness.SLOW}, (1, 2, 3, 4), [(3, 4), (2,), (0,)]),
        ({}, (2, 3, 4), [(3, 4), (2,), (0,)]),
        ({1: Fitness.WRONG, 2: Fitness.WRONG}, (1, 2, 3, 4), [(3, 4), (0,), (1, 2)]),
        ({0: Fitness.SLOW, 1: Fitness.WRONG, 2: None}, (1, 3, 4), [(3, 4), (0,), (1,)]),
    ],
)
def test_regions_are_ranked_by_fitness_then_by_their_work_so_far_then_by_size(fitness, current_nodes, expected):
    assert list_ranked_nodes(fitness, current_nodes) == expected


def test_deltas_are_spread_evenly_and_only_those_of_a_lost_node_move():
    slots = [SimpleNamespace(participant=f"site-{index}", node_index=6) for index in range(900)]
    before, after = ([select_evaluator(slot, nodes) for slot in slots] for nodes in ((0, 1, 2), (0, 2)))
    assert all(260 < count < 340 for count in Counter(before).values())
    assert all(first in (1, second) for first, second in zip(before, after, strict=True))
    assert {select_evaluator(slot, (5, 6)) for slot in slots} == {6}


def test_the_two_regions_that_are_closest_to_each_other_check():
    distances_s = {0: 0.25 + 0.18, 1: 0.25 + 0.07, 2: 0.18 + 0.07}
    candidates = {index: Candidate(str(index), distance_s=distance_s) for index, distance_s in distances_s.items()}
    assert list(rank_regions(candidates).values()) == [(2,), (1,), (0,)]


def test_verdict_needs_no_second_node_until_the_root_has_certified_one(tmp_path):
    """``add-node`` lists the new nodes in the key set before they have keys, and they serve before that too."""
    chain = create_pool(tmp_path / "pool", build_untrained_definition(), 1, regions=["a"]).trust_root.chain
    root_keys = read_root_key(get_root_key_path(tmp_path / "pool" / "admin")).find_keys(chain)
    selection = CheckerSelection(keys := NodeKeys(None, chain.pool_id), Mock(), Mock(), Mock(majority=2))
    for node_keys, expected in [({}, False), ({1: PrivateKeys.generate().public_keys}, True)]:
        chain = build_next_chain(chain, root_keys, KeySetChange(node_keys, {1: "a", 2: "a"}, node_count=3))
        keys.adopt_keys(TrustRoot.from_confirmed_chain(chain.pool_id, chain), None)
        assert (selection.region_count, selection.is_cross_checked) == (1, expected)
