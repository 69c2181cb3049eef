"""``102 Processing`` reaches only a client whose own connection ends at the node."""

import pytest
from aiohttp.test_utils import make_mocked_request

from coframe.node.api.interim_replies import get_interim_interval
from coframe.protocol.routing import build_interim_headers


@pytest.mark.parametrize(
    ("changes", "expected_s"),
    [
        ({}, 3),
        ({"Connection": "close"}, None),  # What nginx forwards by default.
        ({"Connection": ""}, None),  # And with upstream keepalive.
        ({"Coframe-Interim-Interval": "0"}, None),
    ],
)
def test_interim_interval_applies_to_one_hop(changes, expected_s):
    request = make_mocked_request("PUT", "/", headers=build_interim_headers(3) | changes)
    assert get_interim_interval(request) == expected_s
