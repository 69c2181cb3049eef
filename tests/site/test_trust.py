"""How a site follows the pool's keys."""

import asyncio
from dataclasses import dataclass

import pytest

from coframe.client.credentials import load_credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.client.trust_store import TRUST_FILE_NAME
from coframe.protocol.errors import IntegrityError, UnavailableError
from coframe.protocol.key_changes import KeySetChange, build_first_chain, build_first_root, build_next_chain
from coframe.protocol.members import Member, Role
from coframe.protocol.sealing import PrivateKeys
from coframe.protocol.signatures import Signer, merge_signatures
from coframe.protocol.trust import UnconfirmedRootError
from coframe.site.enrollment import join_pool
from coframe.site.invitations import Invitation
from coframe.site.state import read_history, read_state
from coframe.site.status import read_status
from tests.site.mock_pool import wait_until
from tests.site.test_agent import run_audited_round, start_agent
from tests.support.commands import invoke_command

ROOT, FIRST_NODE, SECOND_NODE = (PrivateKeys(f"{byte:02x}" * 32) for byte in (1, 2, 3))


@dataclass
class NodeKey:
    """Stands for the mock pool's key, whose ``public_key`` is the pool's ID."""

    public_key: str
    signer: Signer

    def sign_message(self, message):
        return self.signer.sign_message(message)


def use_node_key(pool, keys, trust_version):
    pool.key = pool.log.key = NodeKey(pool.key.public_key, Signer(keys.signing_key, trust_version))


@pytest.fixture
def fingerprint(pool):
    """Upgrades the pool."""
    root = build_first_root(ROOT)
    root = merge_signatures([root, Signer(pool.key).sign_message(root.message)])
    pool.trust_chain = build_first_chain(pool.key.public_key, root, ROOT, KeySetChange({0: FIRST_NODE.public_keys}))
    use_node_key(pool, FIRST_NODE, (1, 1))
    return pool.trust_chain.list_fingerprints()[0]


async def confirm_root(directory, fingerprint):
    await asyncio.to_thread(invoke_command, "site", "confirm-root", fingerprint, "--directory", directory)


def rotate_node_key(pool):
    pool.trust_chain = build_next_chain(pool.trust_chain, ROOT, KeySetChange({0: SECOND_NODE.public_keys}))
    use_node_key(pool, SECOND_NODE, (1, 2))


async def test_running_site_sends_nothing_until_its_operator_confirms_the_root(pool, site_directory, fingerprint):
    number = pool.open_round().round_number
    agent = start_agent(site_directory)
    await wait_until(lambda: read_status(site_directory, 1).notices or agent.done())
    (notice,) = read_status(site_directory, 1).notices
    assert "coframe site confirm-root FINGERPRINT" in notice and fingerprint not in notice
    assert not pool.received_commitments
    await confirm_root(site_directory, fingerprint)
    await wait_until(lambda: pool.is_audited(number) or agent.done())
    pool.end_round()
    await agent
    assert read_history(site_directory).entries[-1].revision == 1 and not read_status(site_directory, 1).notices


@pytest.mark.parametrize(("claimed_version", "error_type"), [((1, 1), UnavailableError), ((1, 2), IntegrityError)])
async def test_later_process_refuses_a_revoked_key(pool, site_directory, fingerprint, claimed_version, error_type):
    await confirm_root(site_directory, fingerprint)
    first_chain = pool.trust_chain
    rotate_node_key(pool)
    async with PoolClient(load_credentials(site_directory)) as client:
        await client.get_head()
    pool.trust_chain = first_chain
    use_node_key(pool, FIRST_NODE, claimed_version)
    async with PoolClient(load_credentials(site_directory), ClientOptions(retry_timeout_s=0)) as client:
        with pytest.raises(error_type, match="which key set 2 revoked"):
            await client.get_head()


@pytest.mark.parametrize("content", [None, b"damaged"])
async def test_site_fetches_a_lost_chain_again_and_keeps_its_state(pool, site_directory, fingerprint, content):
    await confirm_root(site_directory, fingerprint)
    await run_audited_round(pool, site_directory)
    state, path = read_state(site_directory), site_directory / TRUST_FILE_NAME
    rotate_node_key(pool)
    path.unlink() if content is None else path.write_bytes(content)
    assert read_state(site_directory) == state
    await run_audited_round(pool, site_directory)
    assert [entry.revision for entry in read_history(site_directory).entries] == [1, 2]
    assert load_credentials(site_directory).trust_root.chain == pool.trust_chain


async def test_invitation_from_before_the_upgrade_is_unused_until_the_root_is_confirmed(
    pool, site_directory, fingerprint, tmp_path, monkeypatch
):
    fingerprints = []

    async def record_join(client, *_):
        fingerprints.append(client.trust_root.fingerprint)
        return Member("late", Role.AUDITOR, client.credentials.key.public_key)

    monkeypatch.setattr(PoolClient, "join_pool", record_join)
    invitation = Invitation(load_credentials(site_directory).identity, "late", Role.AUDITOR, "ab" * 32)
    with pytest.raises(UnconfirmedRootError):
        await join_pool(directory := tmp_path / "late", invitation)
    await confirm_root(directory, fingerprint)
    await join_pool(directory, invitation)
    assert fingerprints == [fingerprint] == [load_credentials(directory).identity.root_fingerprint]
