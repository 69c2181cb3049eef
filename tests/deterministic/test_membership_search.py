"""The exhaustive search passes, and finds the fault that each rule prevents."""

import pytest

from coframe.node.etcd import guard, membership
from coframe.node.etcd.membership import MemberChange
from tests.deterministic.membership_model import URLS, DataLossError
from tests.deterministic.membership_search import MembershipSearch, OutageError


@pytest.mark.parametrize(("sizes", "max_impaired_count"), [((1, 3), 3), ((3, 5), 2)])
def test_no_state_loses_a_write_or_breaks_a_promise(sizes, max_impaired_count):
    assert MembershipSearch(sizes, max_impaired_count).run() > 1000


def remove_only_leaving_members(previous, node_set, voter_urls, statuses):
    return [MemberChange(url) for url in sorted(voter_urls - set(URLS[: len(node_set.nodes)]))]


def count_only_serving_nodes(node_set, voter_urls, is_live):
    return min(sum(is_live[:size]) - size // 2 - 1 for size in (node_set.serving_count, node_set.smaller_count))


def select_all_founders(node_index, node_set, statuses, select_founders=guard.select_founders):
    if node_set.serving_count == len(statuses):
        return select_founders(node_index, node_set, statuses)
    return tuple(status.run_id if status else "" for status in statuses)


def rejoin_beside_other_voters(node_index, node_set, voter_urls, statuses, plan_rejoin=membership.plan_rejoin):
    if node_index < node_set.serving_count:
        voter_urls = voter_urls & set(URLS[: node_set.serving_count])
    return plan_rejoin(node_index, node_set, voter_urls, statuses)


def evict_only_joining_members(node_set, voter_urls, statuses, plan_evictions=membership.plan_evictions):
    return [] if node_set.draining_nodes else plan_evictions(node_set, voter_urls, statuses)


def excuse_all_unreachable_nodes(node_set, statuses):
    return [index for index in range(node_set.serving_count, len(statuses)) if statuses[index] is None]


# By name: the replaced functions, the search's sizes and impaired count, and the expected error.
REVERTED_RULES = {
    "draining_nodes_keep_their_votes": (
        {"plan_step_changes": remove_only_leaving_members, "plan_evictions": evict_only_joining_members},
        ((5, 3), 0),
        (OutageError, "below its guarantee.* 3 of 5 nodes serve, target 3"),
    ),
    "a_recovery_needs_every_joining_node_to_start": (
        {"select_founders": select_all_founders},
        ((3, 5), 1),
        (OutageError, "stays down.*: waiting waiting waiting failed"),
    ),
    "a_recovery_waits_for_every_joining_node": (
        {"_list_excused_nodes": lambda *_: []},
        ((3, 5), 1),
        (OutageError, "stays down.*: waiting waiting waiting down"),
    ),
    "the_status_ignores_the_voters": (
        {"count_tolerated_failures": count_only_serving_nodes},
        ((3, 5), 0),
        (OutageError, "promise of 1 failures is false"),
    ),
    "a_joining_voter_replaces_a_serving_one": (
        {"plan_rejoin": rejoin_beside_other_voters},
        ((3, 5), 1),
        (DataLossError, "founds a cluster"),
    ),
    "two_nodes_are_excused": (
        {"_list_excused_nodes": excuse_all_unreachable_nodes},
        ((1, 3), 2),
        (DataLossError, "founds a cluster"),
    ),
    "a_late_cancellation": ({"check_cancellation": lambda *_: None}, ((5, 3), 0), (DataLossError, "founds a cluster")),
}


@pytest.mark.parametrize("name", REVERTED_RULES)
def test_the_search_finds_the_fault_if_a_rule_is_reverted(monkeypatch, name):
    replacements, arguments, (error_type, message) = REVERTED_RULES[name]
    for function_name, function in replacements.items():
        monkeypatch.setattr(guard if hasattr(guard, function_name) else membership, function_name, function)
    with pytest.raises(error_type, match=message):
        MembershipSearch(*arguments).run()
