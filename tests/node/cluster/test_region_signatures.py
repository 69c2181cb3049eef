"""What the keys of one region can and cannot do, against real nodes and real sites."""

import asyncio
import shutil
import ssl
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path
from types import SimpleNamespace

import pytest
from aiohttp import web
from msgspec.structs import replace

from coframe.admin import key_changes
from coframe.admin.key_changes import rotate_node_keys
from coframe.admin.local_cluster import LocalCluster
from coframe.admin.node_certificates import update_node_certificates
from coframe.admin.root_key import RootKeyFile, get_root_key_path
from coframe.client.transport import PoolClient
from coframe.client.witness import Witness
from coframe.node.control import ControlClient
from coframe.node.http_buffers import build_reply
from coframe.node.keys.cosigning import SIGNATURE_PATHS, SignatureRequest
from coframe.node.runtime import open_metadata
from coframe.node.settings import load_settings
from coframe.node.state.ledger import Ledger
from coframe.protocol.api import RoundOutcome, RoundStatus
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import CoframeError, IntegrityError, RefusalError, UnavailableError
from coframe.protocol.key_changes import KEYS_PATH, KeyStatus
from coframe.protocol.key_offers import KeyOffer, sign_offer
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_log import LOG_SYNC_PATH, LOG_UPLOAD_PATH, EpochClaim, LogSegment, LogUpdate
from coframe.protocol.sealing import PrivateKeys
from coframe.protocol.signatures import Signed, merge_signatures
from coframe.protocol.trust import TRUST_PATH
from coframe.replay.history_checks import check_chain
from coframe.replay.pool_history import fetch_history
from tests.node.node_keys import load_node_keys
from tests.support.commands import invoke_command
from tests.support.pool import PoolFixture
from tests.support.waiting import TIMEOUT_S, wait_for_log

REGIONS = ("a", "a", "b")
ONE_REGION = "valid keys of 1 region, expected 2"


class RegionPool(PoolFixture):
    async def start_nodes(self) -> None:
        await super().start_nodes()
        await self.enroll_sites("s")
        await self.run_round(1)
        self.stolen = [load_node_keys(self.directory / f"node-{index}") for index in (0, 1)]

    def sign_as_thief(self, message):
        return merge_signatures([keys.signer.sign_message(message) for keys in self.stolen])

    @asynccontextmanager
    async def impersonate_nodes(self, replies: dict[str, object]) -> AsyncIterator[PoolClient]:
        """Direct the site to a server that has the certificate of node 0, and answers each path from ``replies``."""

        async def handle_request(request: web.BaseRequest) -> web.Response:
            return build_reply(replies[request.path]) if request.path in replies else web.Response(status=503)

        (context := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(self.directory / "node-0/keys/api.pem")
        await (runner := web.ServerRunner(web.Server(handle_request))).setup()
        site, connection = self.sites["s"], self.sites["s"].pool.connection
        node_urls = connection.node_urls
        site.witness.stop()
        try:
            await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=context).start()
            connection.set_node_urls([f"https://127.0.0.1:{runner.addresses[0][1]}"])
            yield site.pool
        finally:
            connection.set_node_urls(node_urls)
            site.witness.start()
            await runner.cleanup()

    def connect_control(self) -> ControlClient:
        directory = self.cluster.get_node_directory(0)
        return ControlClient(
            SimpleNamespace(
                settings=load_settings(directory.path),
                peer_client_ssl_context=directory.create_node_client_context(),
                peer_token=directory.load_secrets().peer_token,
            )
        )

    async def forge_messages(self) -> SimpleNamespace:
        """Return a second round that replaces the model with the genesis weights, and a later log."""
        genesis, head = (signed.message for signed in await self.administrator.list_revisions())
        revision = replace(head, number=2, parent_hash=hash_message(head), round_number=2, weights=genesis.weights)
        result = (await self.administrator.list_results())[0].message
        record = (await self.administrator.get_round()).record.message
        await self.witness.synchronize_log()
        log = self.witness.log
        entry = replace(log.entries[-1], index=log.entries[-1].index + 99, is_snapshot=True)
        return SimpleNamespace(
            revision=revision,
            result=replace(result, round_number=2, head_revision=2, head_hash=hash_message(revision)),
            record=replace(record, round_number=2, parent_revision=1, parent_hash=hash_message(head)),
            entry=entry,
            log_head=replace(log.head.message, index=entry.index, entry_hash=hash_message(entry)),
        )


@pytest.fixture
async def pool(pool_path: Path) -> AsyncIterator[RegionPool]:
    async with RegionPool(pool_path, len(REGIONS), quorum=1, regions=REGIONS) as pool:
        await pool.start_nodes()
        yield pool


async def check_site_refuses(pool: RegionPool, forged: SimpleNamespace, sign_message, cause: str) -> None:
    site, head = pool.sites["s"], forged.log_head
    revision, result = sign_message(forged.revision), sign_message(forged.result)
    claim = load_node_keys(pool.directory / "node-0").signer.sign_message(EpochClaim(head.pool, head.epoch))
    replies = {
        "/v1/head": revision,
        "/v1/revisions": [revision],
        "/v1/results": [result],
        "/v1/round": RoundStatus(sign_message(forged.record), "open", 1000),
        "/v1/rounds/2/outcome": RoundOutcome(result, revision, None),
        LOG_SYNC_PATH: LogUpdate(claim, LogSegment(sign_message(head), (forged.entry,))),
    }
    before = site.get_head(), site.weights.digest, site.store.state.record
    async with pool.impersonate_nodes(replies) as client:
        witness = Witness(client)
        for name, operation in (
            ("Revision", client.get_head),
            ("Revision", client.list_revisions),
            ("RoundResult", client.list_results),
            ("RoundRecord", site.wait_for_round),
            ("RoundResult", lambda: site.wait_for_outcome(2)),
            ("LogHead", witness.synchronize_log),
        ):
            with pytest.raises(IntegrityError, match=f"the {name} is signed by .*{cause}"):
                await operation()
        await witness.close()
    assert (site.get_head(), site.weights.digest, site.store.state.record) == before


async def test_site_refuses_whatever_one_region_or_a_revoked_key_has_signed(pool: RegionPool):
    forged, trust_root = await pool.forge_messages(), pool.sites["s"].pool.trust_root
    await check_site_refuses(pool, forged, pool.sign_as_thief, ONE_REGION)

    lowered = replace(trust_root.chain.key_set.message, number=2, region_threshold=1)
    replies = {
        TRUST_PATH: replace(trust_root.chain, key_set=pool.sign_as_thief(lowered)),
        "/v1/head": replace(pool.sign_as_thief(forged.revision), trust_version=(1, 2)),
    }
    async with pool.impersonate_nodes(replies) as client:
        with pytest.raises(IntegrityError, match="0 keys of root 1 signed the KeySet"):
            await client.get_head()
        assert client.trust_root == trust_root

    history = await fetch_history(pool.administrator)
    with pytest.raises(IntegrityError, match=f"revision 1: .*{ONE_REGION}"):
        signed = pool.sign_as_thief(history.revisions[1].message)
        check_chain(replace(history, revisions=(history.revisions[0], signed)))

    # The thief then gets the discarded disk of the other region.
    pool.stolen.append(load_node_keys(pool.directory / "node-2"))
    await rotate_node_keys(pool.administrator, get_root_key_path(pool.directory / "admin"), [2])
    await pool.sites["s"].pool.get_head()
    while (await pool.sites["s"].pool.update_trust_root()).trust_version != (1, 2):
        await asyncio.sleep(0.05)

    def sign_with_revoked_key(message):
        return replace(pool.sign_as_thief(message), trust_version=(1, 2))

    await check_site_refuses(pool, forged, sign_with_revoked_key, f"of node 2, which key set 2 revoked; {ONE_REGION}")
    assert (await pool.run_round(2))[0].revision == 2
    check_chain(await fetch_history(pool.administrator))
    check_chain(history)


async def test_other_region_signs_and_adopts_only_what_its_own_replica_gives(pool: RegionPool):
    forged = await pool.forge_messages()
    segment = LogSegment(pool.sign_as_thief(forged.log_head), (forged.entry,))
    # A serving pool reads no upload. Only a report of a later head makes it ask for one.
    await pool.sites["s"].pool.request("POST", LOG_UPLOAD_PATH, object, segment)
    report = replace(pool.sites["s"].witness.log.build_report(), head=segment.head)
    with pytest.raises(RefusalError, match=ONE_REGION):
        await pool.sites["s"].pool.request("POST", LOG_SYNC_PATH, object, report)
    await pool.witness.synchronize_log()
    assert not pool.witness.is_recovering
    assert pool.witness.log.head.message.index < forged.entry.index

    head, result = (await pool.administrator.get_head()).message, (await pool.administrator.list_results())[0].message
    async with pool.connect_control() as control:

        async def request_signature(message):
            path, reply_type = SIGNATURE_PATHS[type(message)], list[Signed[type(message)]]
            return (await control.call(2, path, reply_type, SignatureRequest((message,))))[0]

        for message in (head, result, pool.witness.log.head.message):
            assert (await request_signature(message)).message == message
        for message, cause in (
            (forged.revision, "revision 2 is withheld"),
            (replace(head, weights=forged.revision.weights), "is not that of this node's revision 1"),
            (replace(result, report=head.config), "other results"),
            (forged.record, "newest record is another one"),
            (replace(pool.witness.log.head.message, entry_hash="11" * 32), "has no entry"),
        ):
            with pytest.raises((IntegrityError, UnavailableError), match=cause):
                await request_signature(message)

    # The nodes of region a have a quorum, but open no round by themselves.
    await pool.cluster.stop_node(2)
    await pool.allow_rounds(2)
    await wait_for_log(pool.cluster, 0, "a second region must sign")
    async with open_metadata(pool.cluster.get_node_directory(0)) as metadata:
        assert (await Ledger(metadata).get_state()).round_number == 1
    pool.cluster.start_node(2)
    assert (await pool.run_round(2))[0].revision == 2


async def test_recovering_pool_refuses_an_uploaded_log_that_one_region_has_signed(pool: RegionPool):
    forged = await pool.forge_messages()
    await pool.wait_for_finality()
    pool.disconnect_witnesses()
    await pool.cluster.stop()
    pool.cluster.start()
    await pool.cluster.wait_until_ready()
    await pool.wait_for_recovery(["s"])
    segment = LogSegment(pool.sign_as_thief(forged.log_head), (forged.entry,))
    with pytest.raises(RefusalError, match=ONE_REGION):
        await asyncio.wait_for(pool.sites["s"].pool.request("POST", LOG_UPLOAD_PATH, object, segment), TIMEOUT_S)
    pool.connect_witnesses("s")
    await pool.wait_for_recovery()
    assert (await pool.run_round(2))[0].revision == 2
    assert pool.sites["s"].witness.log.head.message.index < forged.entry.index


async def test_one_region_cannot_make_the_root_certify_its_keys_or_lower_the_threshold(pool: RegionPool, monkeypatch):
    root_key_path, chain = get_root_key_path(pool.directory / "admin"), pool.stolen[0].trust_root.chain
    key_pair, thief_keys = (pool.directory / "node-0/keys/api.pem").read_bytes(), PrivateKeys.generate().public_keys
    request_id = "11" * 32

    async def request_node_keys(*_: object) -> str:
        return request_id

    monkeypatch.setattr(key_changes, "request_node_keys", request_node_keys)
    monkeypatch.setattr(key_changes, "OFFER_TIMEOUT_S", 0)
    offer = KeyOffer(2, thief_keys, request_id, replaces_lost_key=True)
    certificate = sign_offer(offer, (pool.directory / "node-2/keys/api.pem").read_bytes()).certificate
    own_offer = sign_offer(offer, key_pair)
    for forged in (offer, own_offer, replace(own_offer, certificate=certificate)):
        async with pool.impersonate_nodes({KEYS_PATH: KeyStatus(chain, (forged,), 3)}) as client:
            await update_node_certificates(client, root_key_path)
            with pytest.raises(CoframeError, match=r"nodes \[2\] generated no key"):
                await rotate_node_keys(client, root_key_path, [2])

    genesis = (await pool.administrator.list_revisions(0, 1))[0].message
    config = await pool.administrator.download_message(genesis.config, PoolConfig)
    replies = {KEYS_PATH: KeyStatus(chain, (), 1), "/v1/admin/config": genesis.weights}
    async with pool.impersonate_nodes(replies) as client:
        with pytest.raises(CoframeError, match="would leave one region to sign alone"):
            await update_node_certificates(client, root_key_path)
        with pytest.raises(CoframeError, match="node 0 has a key of region 'a'"):
            await update_node_certificates(client, root_key_path, {0: "c"})
        with pytest.raises(IntegrityError, match="the node stored the upload as"):
            await client.put_config(config)
    assert RootKeyFile(root_key_path).record.chain == chain


@pytest.mark.parametrize("node_count", [1, 3])
async def test_backup_from_before_a_growth_is_restored_with_either_node_count(pool_path: Path, node_count: int):
    async def run_command(*arguments: object) -> None:
        await asyncio.to_thread(invoke_command, "pool", *arguments)

    backup_path, old_path, restored_path = (pool_path.parent / name for name in ("backup", "old", "restored"))
    async with PoolFixture(pool_path, 1, quorum=1) as pool:
        async with LocalCluster(pool_path) as cluster:
            await pool.enroll_sites("s")
            await pool.run_round(1)
            await run_command("backup", "-c", pool_path / "admin", backup_path)
            # A restore takes its nodes from the pool directory, of which this is an offline copy.
            shutil.copytree(pool_path, old_path, ignore=shutil.ignore_patterns("data", "*.sock:0"))
            await run_command("add-node", pool_path)
            for index in (1, 2):
                cluster.start_node(index)
            await run_command("nodes", "-c", pool_path / "admin", "--wait")
            await pool.run_round(2)
        await run_command("restore", backup_path, old_path if node_count == 1 else pool_path, "-o", restored_path)
        root_key_path = get_root_key_path(pool_path / "admin")
        get_root_key_path(restored_path / "admin").unlink()  # The local cluster would certify the nodes.
        async with LocalCluster(restored_path):
            command = "reconcile", "-c", restored_path / "admin", "--root-key", root_key_path
            if node_count == 1:
                with pytest.raises(CoframeError, match="--allow-one-region"):
                    await run_command(*command, "--no-other-copies")
                command += ("--allow-one-region",)
            await run_command(*command)
            assert (await pool.run_round(3))[0].revision == 3
            check_chain(history := await fetch_history(pool.administrator))
            assert history.build_trust_root().region_threshold == min(node_count, 2)
