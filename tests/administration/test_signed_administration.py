"""The commands in a pool of three regions, whose nodes open a round only with signed members and settings."""

import dataclasses
from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.admin.backup import Backup, write_backup
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.restored_pool import restore_pool
from coframe.client.credentials import Credentials, load_credentials, save_credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.node.api.approval_routes import PROPOSAL_PREFIX
from coframe.node.runtime import open_metadata
from coframe.node.state.ledger import MEMBER_PREFIX
from coframe.protocol.administration import APPROVALS_PATH, MAX_CHANGED_MEMBER_COUNT, MEMBERS_PATH, REVOCATIONS_PATH
from coframe.protocol.api import KeyRotation
from coframe.protocol.approvals import Proposal
from coframe.protocol.authorization import RequestClaim, build_authorization
from coframe.protocol.encoding import decode_message, encode_message, hash_bytes, hash_message
from coframe.protocol.errors import IntegrityError, Reason
from coframe.protocol.members import Member, Role, Roster, Standing
from coframe.protocol.rounds import RoundReport
from coframe.protocol.signatures import SigningKey
from coframe.protocol.status import STATUS_PATH, PoolStatus
from coframe.replay.authority import AuthorityCache, AuthorityChecker
from coframe.replay.pool_history import fetch_history
from coframe.replay.verification import create_pool_recomputer, replay_live_history, replay_pool
from coframe.site.enrollment import rotate_key
from tests.node.cluster.test_restore import run_command
from tests.support.blocking_pool import BlockingPool, start_pool
from tests.support.definitions import create_definition, remove_gate_limits
from tests.support.pool import PoolFixture, set_last_round
from tests.support.submissions import expect_refusal
from tests.support.waiting import wait_until


@pytest.fixture
def pool(tmp_path: Path) -> Iterator[BlockingPool]:
    definition = create_definition(local_steps=4, quorum=1)
    config = replace(definition.config, gates=remove_gate_limits(definition.config.gates))
    with start_pool(tmp_path, dataclasses.replace(definition, config=config), 3) as pool:
        yield pool


async def replace_descriptions(pool: BlockingPool) -> None:
    async with open_metadata(pool.cluster.get_node_directory(0)) as store:
        ((key, value),) = (await store.get_prefix(PROPOSAL_PREFIX)).items()
        await store.transact(
            {}, {key: encode_message(replace(decode_message(value, Proposal), descriptions=("harmless",)))}
        )


def approve_command(pool: BlockingPool, approver: Path, *arguments: object) -> None:
    with expect_refusal(Reason.APPROVAL_REQUIRED):
        pool.run_command(*arguments)
    pool.run_coroutine(replace_descriptions(pool))
    (proposal,) = pool.run_json_command("approve")
    assert proposal["descriptions"] and "harmless" not in proposal["descriptions"]
    with expect_refusal(Reason.MALFORMED_REQUEST):  # It lacks the content's hash.
        pool.call_api(
            lambda client: client.request("POST", APPROVALS_PATH, object, proposal["id"]), load_credentials(approver)
        )
    pool.run_command("approve", proposal["id"], member_directory=approver)


def read_roster(pool: BlockingPool, report: RoundReport) -> Roster:
    return pool.call_api(lambda client: client.download_message(report.record.roster, Roster))


def test_each_command_authorizes_its_change_and_replay_verifies_it(pool: BlockingPool):
    pool.add_site("a"), pool.add_site("b")
    spare, second = pool.add_member("spare"), pool.add_member("second", "--role", "administrator")
    viewers = [Member(f"viewer-{index}", Role.VIEWER) for index in range(MAX_CHANGED_MEMBER_COUNT + 1)]
    with expect_refusal(Reason.REQUEST_TOO_LARGE):
        pool.call_api(lambda client: client.request("PUT", MEMBERS_PATH, object, viewers))
    pool.call_api(lambda client: client.put_members(viewers))
    pool.run_coroutine(rotate_key(spare))
    pool.run_coroutine(rotate_key(second))
    pool.run_command("revoke", "spare", "b", member_directory=second)
    pool.run_command("reinstate", "b")
    pool.run_command("enroll", "a", "--organization", "b")
    first = pool.run_round()
    assert (roster := read_roster(pool, first)).public_keys.keys() == {"a", "b"} and roster.organization_count == 1
    with expect_refusal(Reason.FORBIDDEN):
        pool.call_api(lambda client: client.download_blob(first.record.changes), pool.sites["a"].pool.credentials)

    pool.run_command("require-approval", "on")
    pool.run_command("configure", "--set", "gates.residual_limit=50")
    approve_command(pool, second, "configure", "--set", "gates.residual_limit=100")
    approve_command(pool, second, "enroll", "reader", "--role", "auditor", "--public-key", "5" * 64)
    pool.run_command("configure", "--set", "rounds.deadline_s=200")
    pool.run_command("revert", 0)
    reverted = pool.run_round()
    assert reverted.record.is_revert and reverted.record.config != first.record.config
    last = pool.run_round()
    assert not last.record.is_revert
    assert pool.call_api(lambda client: replay_pool(client, 1)).unchecked == ()

    async def check_forged_rounds(client: PoolClient) -> None:
        with create_pool_recomputer(client, 1) as recomputer:
            history, forged_proof = await fetch_history(client), first.record.changes
            for fields, message in [
                ({"config": first.record.config}, "the configuration: digest"),
                ({"anchor_hash": first.record.anchor_hash}, "the hash of the anchor"),
                ({"changes": forged_proof}, "the round of the previous anchor"),
            ]:
                forged = replace(last, record=replace(last.record, **fields))
                with pytest.raises(IntegrityError, match=message):
                    await AuthorityChecker(recomputer, history).check_round(forged, reverted)
            unlinked = replace(reverted, record=replace(reverted.record, anchor_hash=first.record.anchor_hash))
            with pytest.raises(IntegrityError, match="neither the previous round nor the root"):
                await AuthorityChecker(recomputer, history).check_round(last, unlinked)
            suspended = replace(reverted, standings={"a": Standing(1, 0, 2, 9)})
            with pytest.raises(IntegrityError, match="the roster's key of site 'a'"):
                await AuthorityChecker(recomputer, history).check_round(last, suspended)

    pool.call_api(check_forged_rounds)


def test_replay_from_any_round_refuses_a_configuration_that_no_administrator_signed(pool: BlockingPool):
    pool.add_site("a")
    pool.call_api(lambda client: set_last_round(client, 4))
    for number in range(1, 5):
        pool.run_coroutine(pool.sites["a"].run_round())
        assert pool.call_api(lambda client, number=number: client.get_outcome(number, 20_000))

    async def check_forged_rounds(client: PoolClient) -> None:
        with create_pool_recomputer(client, 1) as recomputer:
            history = await fetch_history(client)
            reports = [await recomputer.read_message(item.message.report, RoundReport) for item in history.results]
            previous, last = reports[-2:]
            assert previous.record.changes is last.record.changes is UNSET
            unsigned = replace(last.record, config=replace(last.record.config, digest="1" * 64))
            for record in (unsigned, replace(unsigned, anchor_hash=UNSET)):
                with pytest.raises(IntegrityError, match="the hash of the anchor"):
                    await AuthorityChecker(recomputer, history).check_round(replace(last, record=record), previous)
            (line,) = await AuthorityChecker(recomputer, history).check_round(last, None)
            assert "that administrators signed the members and settings from round 4" in line

            cache, later = AuthorityCache(), await fetch_history(client, 4)
            assert (await replay_live_history(client, recomputer, later, authority_cache=cache)).unchecked == ()
            assert hash_message(cache.state.anchor) == last.record.anchor_hash

    pool.call_api(check_forged_rounds)


def test_request_that_the_regions_would_not_verify_is_refused_or_reordered(pool: BlockingPool):
    """Any site could stop the pool with a stored change that fails the verification."""
    site, key = load_credentials(pool.add_site("a")), SigningKey.generate()
    body = encode_message(key.sign_message(KeyRotation(site.identity.pool_id, "a", key.public_key)))
    for target in ("/v1/member/%6bey", "/v1/member/key?a#b"):
        claim = RequestClaim(site.identity.pool_id, "POST", target, hash_bytes(body))
        assert pool.send_request("POST", target, build_authorization(site.key, claim), body)[0] == 400
    second = load_credentials(pool.add_member("second", "--role", "administrator"))
    pool.add_member("spare")
    pool.call_api(lambda client: client.request("POST", REVOCATIONS_PATH, object, ["second", "spare"]), second)
    assert read_roster(pool, pool.run_round()).public_keys.keys() == {"a"}


def test_forged_member_stops_the_pool_until_the_root_has_adopted_the_corrected_state(pool: BlockingPool):
    async def write_member() -> None:
        async with open_metadata(pool.cluster.get_node_directory(0)) as store:
            await store.transact(
                {}, {MEMBER_PREFIX + "intruder": encode_message(Member("intruder", public_key="5" * 64))}
            )

    async def wait_for_notice(client: PoolClient) -> None:
        async def has_notice() -> bool:
            notices = (await client.request("GET", STATUS_PATH, PoolStatus)).notices
            return any("`coframe pool adopt`" in notice for notice in notices)

        await client.put_settings(replace(await client.get_settings(), last_round=2))
        await wait_until(has_notice)
        assert (await client.get_round()).record.message.round_number == 1

    pool.add_site("a")
    pool.run_round()
    pool.run_coroutine(write_member())
    pool.call_api(wait_for_notice)
    pool.run_command("revoke", "intruder")
    assert "intruder" in pool.run_command("adopt", "--yes")
    assert read_roster(pool, report := pool.run_round()).public_keys.keys() == {"a"} and report.revision is not None
    assert pool.call_api(lambda client: replay_pool(client, 1)).head_revision == 2


async def test_restore_enrolls_a_new_administrator_with_the_root_key_and_keeps_a_held_revocation(tmp_path: Path):
    async with PoolFixture(pool_path := tmp_path / "pool", 3, quorum=1) as pool:
        async with LocalCluster(pool_path):
            await pool.enroll_sites("a", "b")
            await pool.run_round(1)
            await write_backup(pool.administrator, pool_path.with_name("backup"))
        pool.disconnect_witnesses()
        lost = load_credentials(pool_path / "admin")
        save_credentials(pool_path / "admin", Credentials(lost.identity, lost.name, SigningKey.generate()))
        restore_pool(Backup(pool_path.with_name("backup")), pool_path, restored := pool_path.with_name("restored"))
        async with (
            LocalCluster(restored),
            PoolClient(load_credentials(restored / "admin"), ClientOptions(retry_timeout_s=90)) as pool.administrator,
        ):
            await pool.wait_for_recovery("ab")
            await pool.administrator.request("POST", "/v1/admin/revocations", object, ["b"])
            pool.connect_witnesses("ab")
            await run_command(restored, "reconcile")
            assert (await pool.run_round(2, "a"))[0].revision == 2
            assert (await replay_pool(pool.administrator, 1)).accepted_count == 3
