"""A node whose etcd member stalls has an outdated copy of the members, but can still read every blob."""

import asyncio
import ssl
from contextlib import suppress

import aiohttp
import psutil

from coframe.cli.pool import members
from coframe.node.runtime import open_metadata
from coframe.node.state.member_barriers import list_unconfirmed_nodes
from coframe.protocol.authorization import RequestClaim, build_authorization
from coframe.protocol.errors import Reason
from coframe.protocol.members import Role
from tests.node.test_slow_metadata import find_etcd_process
from tests.support.commands import invoke_command
from tests.support.submissions import expect_refusal, start_api_pool

STALL_S = 2


async def test_node_with_stalled_metadata_serves_a_revoked_auditor_no_roster(tmp_path):
    async with start_api_pool(tmp_path, node_count=3) as pool:
        await pool.enroll_members("site")
        (auditor,) = await pool.enroll_members("auditor", role=Role.AUDITOR)
        roster = (await pool.open_round()).roster
        pool.administrator.connection.node_index = leader_index = await pool.cluster.find_etcd_leader()
        auditor.connection.node_index = node_index = 1 if leader_index == 2 else 2
        assert b'"site"' in bytes(await auditor.download_blob(roster))

        etcd = find_etcd_process(pool.cluster, node_index)
        etcd.suspend()
        await pool.administrator.request("POST", "/v1/admin/revocations", object, ["auditor"])
        asyncio.get_running_loop().call_later(STALL_S, etcd.resume)
        with expect_refusal(Reason.UNAUTHENTICATED):
            await auditor.download_blob(roster)


async def test_revocation_is_reported_only_once_no_node_accepts_the_member(tmp_path):
    async with start_api_pool(tmp_path, node_count=3) as pool:
        first, second = await pool.enroll_members("first", "second")
        credentials = tmp_path / "pool/admin"

        async def read_statuses(client) -> list[int]:
            """Ask each node once, since a client would fail over."""
            claim = RequestClaim(client.trust_root.pool_id, "GET", "/v1/member", None)
            headers, statuses = {"Authorization": build_authorization(client.credentials.key, claim)}, []
            context = ssl.create_default_context(cadata=client.credentials.identity.ca_certificate)
            async with aiohttp.ClientSession(headers=headers) as session:
                for url in client.credentials.identity.node_urls:
                    async with session.get(f"{url}/v1/member", ssl=context) as response:
                        statuses.append(response.status)
            return statuses

        output = await asyncio.to_thread(invoke_command, "pool", "revoke", "first", "-c", credentials)
        assert "Revoked: first" in output and await read_statuses(first) == [401] * 3

        node_index = 1 if await pool.cluster.find_etcd_leader() == 2 else 2
        etcd = find_etcd_process(pool.cluster, node_index)
        etcd.suspend()
        try:
            assert await read_statuses(second) == [200] * 3  # As during an election.
            await asyncio.to_thread(invoke_command, "pool", "revoke", "second", "-c", credentials)
            assert 200 not in await read_statuses(second)
        finally:
            with suppress(psutil.NoSuchProcess):
                etcd.resume()


async def test_administrators_rotation_ends_once_each_node_has_confirmed_it(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        await pool.run_command("rotate-key")
        async with open_metadata(pool.cluster.get_node_directory(0)) as metadata:
            assert await list_unconfirmed_nodes(metadata, 1, 1) == ()


async def test_revocation_that_its_node_only_acknowledges_reaches_the_other_regions(tmp_path, monkeypatch):
    change_members, request_count = members.change_members, 0

    async def drop_first_request(*arguments: object) -> None:
        nonlocal request_count
        if (request_count := request_count + 1) > 1:
            await change_members(*arguments)

    async with start_api_pool(tmp_path, node_count=3) as pool:
        (site,) = await pool.enroll_members("site")
        monkeypatch.setattr(members, "change_members", drop_first_request)
        await asyncio.to_thread(invoke_command, "pool", "revoke", "site", "-c", tmp_path / "pool/admin")
        with expect_refusal(Reason.UNAUTHENTICATED):
            await site.get_member()
