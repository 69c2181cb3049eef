"""When a member takes the appends that it receives for duplicates."""

import pytest

from coframe.node.etcd.append_queue import DuplicateDetector, may_reset_stream
from coframe.node.etcd.guard import Link, MemberStatus


@pytest.mark.parametrize(
    ("leader", "commits_per_poll", "bytes_per_poll", "expected"),
    [
        pytest.param("a", 0, 1 << 20, [2, 5], id="duplicates"),
        pytest.param("a", 1, 1 << 20, [], id="catch_up"),
        pytest.param("a", 0, 1 << 10, [], id="heartbeats"),
        pytest.param("b", 1, 1 << 20, [2, 5], id="former_leader"),
    ],
)
def test_only_appends_without_progress_reset_the_stream(leader, commits_per_poll, bytes_per_poll, expected):
    detector = DuplicateDetector()
    senders = [
        detector.list_senders(
            {"lead": leader, "commit": poll * commits_per_poll}, {"a": poll * bytes_per_poll}, poll / 2
        )
        for poll in range(6)
    ]
    assert [poll for poll, items in enumerate(senders) if items] == expected


@pytest.mark.parametrize(
    ("timely_indices", "node_index", "expected"),
    [
        pytest.param({0, 1, 2, 3, 4}, 4, True, id="healthy"),
        pytest.param({2, 3, 4}, 0, True, id="returning_region"),
        pytest.param({2, 3, 4}, 4, False, id="distant_member_of_a_bare_majority"),
        pytest.param({2, 3}, 4, False, id="the_same_behind_a_full_link"),
        pytest.param({2, 3, 4}, 3, False, id="near_member_of_a_bare_majority"),
    ],
)
def test_member_that_the_leader_needs_resets_no_stream(timely_indices, node_index, expected):
    links = tuple(Link(route=(), port="open", timely_ms=60_000 * (index in timely_indices)) for index in range(5))
    leader = MemberStatus(state="running", run_id="run", has_quorum=True, is_leader=True, links=links)
    assert may_reset_stream(node_index, 2, [None, None, leader, None, None]) == expected
