"""Whether a pool survives each region's loss."""

import pytest

from coframe.protocol.regions import assess_regions, count_signer_margin, describe_regions


@pytest.mark.parametrize(
    ("regions", "working_nodes", "margin", "expected"),
    [
        ("aabbc", None, None, "abc"),
        ("aaabc", None, None, "bc"),
        ("aab", None, None, ""),
        ("aaa", None, None, ""),
        ("aabbc", {1, 2, 3, 4}, 1, "ac"),
        ("aabbc", {2, 3, 4}, 0, "a"),
        ("aabbc", None, 1, "c"),
    ],
)
def test_loss_is_tolerated_with_a_majority_two_regions_and_enough_pieces(regions, working_nodes, margin, expected):
    statuses = assess_regions(regions, working_nodes, margin)
    assert "".join(status.name for status in statuses if status.is_loss_tolerated) == expected


@pytest.mark.parametrize(
    ("regions", "expected"),
    [
        ("aabbc", ["survives the loss of any one of its 3 regions"]),
        ("aaa", ["has one region, and does not survive"]),
        ("aab", ["region a: 1 of 3 nodes would remain", "region b: one region would remain"]),
    ],
)
def test_description_names_each_fatal_region_and_the_cause(regions, expected):
    assert all(part in describe_regions(assess_regions(regions)) for part in expected)


@pytest.mark.parametrize(
    ("regions", "working_nodes", "expected"),
    [("aabbc", range(5), 2), ("aab", range(3), 0), ("aaa", range(3), 2), ("aaabc", range(4), 0), ("aab", [0, 1], -1)],
)
def test_signer_margin_counts_the_nodes_outside_the_largest_region(regions, working_nodes, expected):
    assert count_signer_margin(regions, working_nodes) == expected
