"""Access that outlasts a revocation or the removal of a node."""

from unittest.mock import AsyncMock

import pytest

from coframe.protocol.errors import UnavailableError
from tests.known_issues.preconditions import check_precondition
from tests.support.api_node import start_api_node
from tests.support.waiting import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="cut-off-node-misses-revocation: it answers for 30 s")
async def test_node_without_a_quorum_authenticates_nobody(tmp_path, monkeypatch):
    async with start_api_node(tmp_path / "pool") as node:

        async def is_cut_off() -> bool:
            return not node.context.view.has_contact

        key = await node.enroll_member("site")
        check_precondition((await node.send_request(key, "GET", "/v1/member"))[0] == 200, "the site is enrolled")
        monkeypatch.setattr(node.context.runtime.metadata, "get", AsyncMock(side_effect=UnavailableError("no quorum")))
        await wait_until(is_cut_off)
        assert (await node.send_request(key, "GET", "/v1/member"))[0] == 503
