"""When a member takes the appends that it receives for duplicates."""

import pytest

from coframe.node.etcd.append_queue import DuplicateDetector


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
