"""Access that outlasts a revocation or the removal of a node."""

from unittest.mock import AsyncMock

import pytest

from coframe.admin.pool_directory import create_pool
from coframe.admin.root_key import get_root_key_path, wait_for_root_key
from coframe.node.keys.key_files import read_trust_chain
from coframe.node.node_directory import NodeDirectory, get_node_directory
from coframe.protocol.errors import UnavailableError
from coframe.protocol.key_changes import KeySetChange, build_next_chain
from coframe.protocol.key_offers import KeyOffer, is_offer_authentic, sign_offer
from coframe.protocol.sealing import PrivateKeys
from tests.known_issues.preconditions import check_precondition
from tests.support.api_node import start_api_node
from tests.support.definitions import create_short_definition
from tests.support.waiting import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="removed-disk-offers-keys: its certificate stays valid")
async def test_disk_of_a_removed_node_cannot_offer_a_key(tmp_path):
    create_pool(directory := tmp_path / "pool", create_short_definition(1), 3, True)
    removed = NodeDirectory(get_node_directory(directory, 2))
    async with wait_for_root_key(get_root_key_path(directory / "admin")) as file:
        chain = build_next_chain(read_trust_chain(removed), file.get_first_keys(), KeySetChange(node_count=1))
    offer = sign_offer(
        KeyOffer(2, PrivateKeys("3" * 64).public_keys, None, True), removed.api_key_pair_path.read_bytes()
    )
    assert not is_offer_authentic(offer, chain.key_set.message.api_authority)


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
