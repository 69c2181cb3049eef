"""Which nodes the votes on a round's result prove wrong."""

from unittest.mock import Mock

import pytest

from coframe.node.rounds.agreement import Tally, Vote


@pytest.mark.parametrize(("correct_attempt_number", "expected"), [(0, {2, 3}), (1, {3})])
def test_only_the_same_attempt_of_a_plan_proves_a_node_wrong(correct_attempt_number, expected):
    """Node 3 had a wrong sum in attempt 0, which it gave to node 2. It has rebuilt that sum for attempt 1."""
    tally = Tally(2)
    for node_index, region, plan_nodes, attempt_number, digest in (
        (2, "b", (2, 3), 0, "wrong"),
        (3, "b", (3,), 0, "wrong"),
        (2, "b", (2,), 0, "right"),
        (1, "a", (1,), 0, "right"),
        (3, "b", (2, 3), correct_attempt_number, "right"),
    ):
        tally.add_vote(Vote(node_index, region, plan_nodes, attempt_number, Mock(digest=digest)), True)
    assert tally.list_proven_wrong_nodes() == tally.list_wrong_nodes() == expected


def test_wrong_vote_of_a_failed_attempt_names_only_its_node_in_one_region():
    tally = Tally(1)
    for node_index, attempt_number, digest in ((0, 0, "wrong"), (1, 1, "right"), (2, 1, "right")):
        tally.add_vote(Vote(node_index, "a", (0, 1, 2), attempt_number, Mock(digest=digest)), True)
    assert tally.list_wrong_nodes() == {0}


def test_untested_partner_with_the_agreed_result_is_not_named():
    tally = Tally(2)
    for node_index, region, plan_nodes, digest in (
        (0, "a", (0,), "right"),
        (1, "b", (1, 2), "right"),
        (2, "b", (1, 2), "wrong"),
    ):
        tally.add_vote(Vote(node_index, region, plan_nodes, 0, Mock(digest=digest), len(plan_nodes) > 1), True)
    assert (tally.list_wrong_nodes(), tally.list_possible_causes(2)) == ({2}, {1})
