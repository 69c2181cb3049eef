import asyncio
import os

from msgspec.structs import replace

from coframe.client.credentials import save_node_urls
from coframe.client.transport import PoolClient
from coframe.protocol.api import KeyRotation
from coframe.protocol.encoding import hash_bytes, hash_message
from coframe.protocol.errors import Reason
from coframe.protocol.members import Member, Roster
from coframe.protocol.pool_config import PoolConfig
from coframe.site.invitations import load_invitation
from tests.support.commands import invoke_command
from tests.support.submissions import expect_refusal, start_api_pool


async def test_invitation_binds_exactly_one_key(tmp_path):
    async with start_api_pool(tmp_path, node_count=3) as pool:
        token = os.urandom(32)
        await pool.administrator.put_members([Member("site", invitation_hash=hash_bytes(token))])
        site, second_client = await pool.create_client("site"), await pool.create_client("site")
        with expect_refusal(Reason.UNAUTHENTICATED, "unknown"):
            await site.join_pool("0" * 64)
        member = await site.join_pool(token.hex())
        for node_index in range(3):
            site.connection.select_node(node_index)
            assert await site.get_member() == await site.join_pool(token.hex()) == member
        with expect_refusal(Reason.UNAUTHENTICATED, "already used"):
            await second_client.join_pool(token.hex())


async def test_rotated_key_is_on_the_next_roster_and_the_old_key_is_never_reused(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        (old,) = await pool.enroll_members("site")
        new = await pool.create_client("site")
        rotation = KeyRotation(old.credentials.identity.pool_id, "site", new.credentials.key.public_key)
        with expect_refusal(Reason.INVALID_SIGNATURE):
            await old.request("POST", "/v1/member/key", Member, old.credentials.key.sign_message(rotation))
        await old.request("POST", "/v1/member/key", Member, new.credentials.key.sign_message(rotation))
        roster = await pool.administrator.download_message((await pool.open_round()).roster, Roster)
        assert roster.public_keys == {"site": new.credentials.key.public_key}
        with expect_refusal(Reason.UNAUTHENTICATED, "replaced"):
            await old.get_member()
        (other,) = await pool.enroll_members("competitor")
        reuse = old.credentials.key.sign_message(
            replace(rotation, name="competitor", public_key=old.credentials.key.public_key)
        )
        with expect_refusal(Reason.CONFLICT, "already registered$"):  # A site does not learn the owner.
            await other.request("POST", "/v1/member/key", Member, reuse)
        with expect_refusal(Reason.CONFLICT, "already registered for 'site'"):
            await pool.administrator.put_members([Member("other", public_key=old.credentials.key.public_key)])


async def test_invalid_administrative_changes_change_nothing(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        administrator = pool.administrator
        members, settings = await administrator.list_members(), await administrator.get_settings()
        with expect_refusal(Reason.CONFLICT, "without an administrator"):
            await administrator.put_members([Member("site"), replace(members[0], is_revoked=True)])
        with expect_refusal(Reason.MALFORMED_REQUEST, "1 distinct"):
            await administrator.put_members([Member("site"), Member("site")])
        with expect_refusal(Reason.MALFORMED_REQUEST, "invisible character U.202E"):
            await administrator.put_members([Member("north\u202ekcod")])
        with expect_refusal(Reason.NOT_FOUND, "the head is 0"):
            await administrator.put_settings(replace(settings, revert_to=1))
        changed = replace(settings, last_round=5)
        with expect_refusal(Reason.CONFLICT, hash_message(settings)):
            await administrator.request("PUT", f"/v1/admin/settings?previous={'0' * 64}", object, changed)
        assert (await administrator.list_members(), await administrator.get_settings()) == (members, settings)


async def rotate_key(pool, current):
    credentials = (following := await pool.create_client(current.credentials.name)).credentials
    rotation = KeyRotation(credentials.identity.pool_id, credentials.name, credentials.key.public_key)
    await current.request("POST", "/v1/member/key", Member, credentials.key.sign_message(rotation))
    return following


async def test_revocation_wins_against_continuous_key_rotations(tmp_path, monkeypatch):
    list_members = PoolClient.list_members

    async def list_stale_members(client):
        members = await list_members(client)
        while await list_members(client) == members:
            pass
        return members

    async def rotate_until_revoked(client):
        with expect_refusal(Reason.UNAUTHENTICATED, "revoked"):
            while True:
                client = await rotate_key(pool, previous := client)
                await previous.close()

    async with start_api_pool(tmp_path, tls=False) as pool, asyncio.TaskGroup() as tasks:
        names = [f"site-{index}" for index in range(8)]
        for client in await pool.enroll_members(*names):
            tasks.create_task(rotate_until_revoked(client))
        monkeypatch.setattr(PoolClient, "list_members", list_stale_members)
        await asyncio.to_thread(invoke_command, "pool", "revoke", "-c", tmp_path / "pool" / "admin", *names)
        assert [member.name for member in await list_members(pool.administrator) if member.is_revoked] == names


async def test_node_refuses_audit_counts_that_displace_other_checks(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        client = pool.administrator
        config = await client.download_message((await client.get_settings()).config, PoolConfig)
        with expect_refusal(Reason.MALFORMED_REQUEST, "exceed its seed trees"):
            await client.put_config(replace(config, audit=replace(config.audit, min_gradient_checks_per_layer=2000)))


async def test_invitation_omits_an_address_that_the_pool_no_longer_has(tmp_path):
    async with start_api_pool(tmp_path) as pool:
        admin_directory, urls = tmp_path / "pool" / "admin", pool.administrator.credentials.identity.node_urls
        save_node_urls(admin_directory, (*urls, urls[0].replace("127.0.0.1", "localhost")))
        arguments = "north", "-c", admin_directory, "--output-directory", tmp_path / "invitations"
        await asyncio.to_thread(invoke_command, "pool", "enroll", *arguments)
        assert load_invitation(next((tmp_path / "invitations").iterdir())).identity.node_urls == urls
