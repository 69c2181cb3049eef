"""What the ledger, a recovery and a restore refuse once a key set requires two regions."""

from contextlib import AsyncExitStack
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from coframe.admin.restored_pool import _choose_log
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.recovery.chain_plan import extend_unlogged_head
from coframe.node.state.ledger import LOGGED_TRUST_VERSION_KEY, Ledger, RoundCarryover, RoundState
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.errors import UnavailableError
from coframe.protocol.key_changes import KeySetChange, build_first_chain, build_next_chain
from coframe.protocol.pool_log import LogSegment, WitnessLog
from coframe.protocol.trust import TrustRoot
from coframe.storage.metadata.sqlite import SqliteStore, create_database
from tests.protocol.test_trust_chain import FIRST_ROOT, LOG_HEAD, NODES, ORIGIN, ROOT, TRUST_ROOT, sign_message
from tests.release.vectors import ADMINISTRATOR, GENESIS, RECORD, RESULT

REVISION = replace(GENESIS, number=1, parent_hash=hash_message(GENESIS), round_number=1)


async def test_write_with_one_region_commits_only_before_the_threshold_rises(tmp_path):
    single = build_first_chain(ORIGIN, FIRST_ROOT, ROOT, KeySetChange({0: NODES[0].public_keys}))
    grown = build_next_chain(single, ROOT, KeySetChange({1: NODES[1].public_keys}))
    (keys := NodeKeys(None, single.pool_id)).adopt_keys(TrustRoot(single.pool_id).adopt_chain(single), NODES[0])
    create_database(path := tmp_path / "metadata.sqlite")
    async with AsyncExitStack() as stack:
        stack.push_async_callback((store := SqliteStore(path)).close)
        await (ledger := Ledger(store, keys)).initialize(GENESIS, ADMINISTRATOR, None)
        opened = RoundState("open", GENESIS, RECORD)
        assert await ledger.open_round(await ledger.get_state(), opened, await ledger.get_settings(), None)

        async def end_round(result_signers, revision_signers):
            signed = [sign_message(RESULT, *result_signers), sign_message(REVISION, *revision_signers)]
            return await ledger.end_round(opened, RESULT, REVISION, RoundCarryover(), signed)

        await store.transact({}, {LOGGED_TRUST_VERSION_KEY: encode_message(grown.trust_version)})
        with pytest.raises(UnavailableError, match="has not adopted the pool's newest key set"):
            await end_round(NODES[:1], NODES[:1])
        keys.adopt_keys(keys.trust_root.adopt_chain(grown), NODES[0])
        for signers, name in (((NODES[:1], NODES[:2]), "RoundResult"), ((NODES[:2], NODES[:1]), "Revision")):
            with pytest.raises(UnavailableError, match=f"the {name} lacks the signatures of two regions"):
                await end_round(*signers)
        assert (await end_round(NODES[:2], NODES[:2])).is_signed(keys.trust_root, REVISION)


@pytest.mark.parametrize(("head_version", "is_extended"), [(4, True), (5, False)])
def test_header_of_an_earlier_format_extends_only_such_a_head(head_version, is_extended):
    head = replace(GENESIS, version=head_version)
    child = replace(REVISION, parent_hash=hash_message(head), version=4)
    assert extend_unlogged_head(head, [child]) == (child if is_extended else head)


@pytest.mark.parametrize(("signers", "is_chosen"), [(NODES[:2], False), (NODES[1:], True)])
def test_restore_ignores_a_log_that_one_region_has_signed(signers, is_chosen):
    log = LogSegment(sign_message(LOG_HEAD, *signers), ())
    backup = SimpleNamespace(manifest=SimpleNamespace(log=log))
    assert _choose_log(backup, WitnessLog(), TRUST_ROOT) == (log if is_chosen else None)
