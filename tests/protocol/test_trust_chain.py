"""One tampered input for each rule of the trust chain."""

from functools import partial

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from coframe.client.trust_store import TrustStore
from coframe.protocol.data_keys import DataKey
from coframe.protocol.encoding import decode_message, encode_message, hash_message
from coframe.protocol.errors import IntegrityError, RefusalError, UnavailableError
from coframe.protocol.key_changes import KeySetChange, build_first_chain, build_first_root, build_next_chain
from coframe.protocol.members import PoolIdentity
from coframe.protocol.pool_log import Epoch, LogHead
from coframe.protocol.sealing import PrivateKeys
from coframe.protocol.signatures import Signer, merge_signatures, verify_message
from coframe.protocol.trust import Checkpoint, PoolOrigin, RootStatement, TrustChain, TrustRoot, UnconfirmedRootError
from tests.release.vectors import GENESIS, RECEIPT, RECORD, RESULT

ROOT, SECOND_ROOT, THIRD_ROOT, THIEF, NEW_NODE, SHARED, *NODES = (PrivateKeys(f"{byte:02x}" * 32) for byte in range(9))
FIRST_CHANGE = KeySetChange({index: keys.public_keys for index, keys in enumerate(NODES)}, {0: "a", 1: "a", 2: "b"})
FIRST_ROOT = build_first_root(ROOT)
ORIGIN = PoolOrigin(hash_message(FIRST_ROOT.message), hash_message(GENESIS), ("11" * 32,))
CHAIN = build_first_chain(ORIGIN, FIRST_ROOT, ROOT, FIRST_CHANGE)
TRUST_ROOT = TrustRoot(CHAIN.pool_id).adopt_chain(CHAIN)
LOG_HEAD = LogHead(CHAIN.pool_id, Epoch(1, 0, "22" * 32), 1, "33" * 32, 0)


def sign_message(message, *signers):
    return merge_signatures([Signer(keys.signing_key).sign_message(message) for keys in signers])


def append_root(chain, root, root_signers, key_set_signers, **key_set_changes):
    key_set = replace(chain.key_set.message, root_hash=hash_message(root), **key_set_changes)
    roots = *chain.roots, sign_message(root, *root_signers)
    return TrustChain(chain.origin, roots, sign_message(key_set, *key_set_signers))


def build_root(*keys, number=2, previous=CHAIN.root, threshold=1):
    return RootStatement(number, hash_message(previous), tuple(item.public_keys for item in keys), threshold)


def test_certified_node_keys_sign_and_the_root_key_does_not():
    for keys in NODES:
        assert TRUST_ROOT.verify_message(sign_message(RECEIPT, keys)) == RECEIPT
    for keys in (ROOT, THIEF):
        with pytest.raises(RefusalError, match="has not certified"):
            TRUST_ROOT.verify_stored_message(sign_message(GENESIS, keys))
    with pytest.raises(RefusalError, match="does not match"):
        TRUST_ROOT.verify_message(replace(sign_message(GENESIS, THIEF), signer=NODES[0].public_keys.signing_key))


def test_revoked_key_signs_nothing_new_even_for_an_old_round():
    chain = build_next_chain(CHAIN, ROOT, KeySetChange({0: NEW_NODE.public_keys}))
    trust_root, signed = TRUST_ROOT.adopt_chain(chain), sign_message(GENESIS, NODES[0], NODES[2])
    for verify in (trust_root.verify_message, partial(trust_root.verify_witness_message, is_recovering=True)):
        with pytest.raises(RefusalError, match="of node 0, which key set 2 revoked"):
            verify(signed)
    assert trust_root.verify_stored_message(signed) == trust_root.verify_message(
        sign_message(GENESIS, NEW_NODE, NODES[2])
    )
    assert trust_root.adopt_chain(CHAIN) is trust_root


def test_key_that_was_only_offered_verifies_no_stored_message():
    chain = build_next_chain(CHAIN, ROOT, KeySetChange({0: None}, revoked_offers={0: THIEF.public_keys}))
    with pytest.raises(RefusalError, match="revoked"):
        TRUST_ROOT.adopt_chain(chain).verify_stored_message(sign_message(GENESIS, THIEF))


def test_keys_that_a_recovery_replaces_verify_its_log_until_the_next_change():
    chain = build_next_chain(CHAIN, ROOT, KeySetChange({0: NEW_NODE.public_keys}, is_recovering=True))
    signed = sign_message(GENESIS, NODES[0], NODES[2])
    assert TRUST_ROOT.adopt_chain(chain).verify_witness_message(signed, True) == GENESIS
    with pytest.raises(RefusalError, match="revoked"):
        TRUST_ROOT.adopt_chain(chain).verify_witness_message(signed, False)
    with pytest.raises(RefusalError, match="revoked"):
        TRUST_ROOT.adopt_chain(build_next_chain(chain, ROOT, KeySetChange())).verify_witness_message(signed, True)


@pytest.mark.parametrize("message", [GENESIS, RECORD, RESULT, LOG_HEAD])
def test_decision_needs_keys_of_two_regions(message):
    for verify in (TRUST_ROOT.verify_message, partial(TRUST_ROOT.verify_witness_message, is_recovering=True)):
        with pytest.raises(RefusalError, match="valid keys of 1 region, expected 2"):
            verify(sign_message(message, NODES[0], NODES[1], THIEF))
        assert verify(sign_message(message, NODES[0], NODES[2])) == message


def test_invited_member_refuses_the_key_set_from_before_the_threshold_rose():
    single = build_first_chain(ORIGIN, FIRST_ROOT, ROOT, KeySetChange({0: NODES[0].public_keys}))
    grown = build_next_chain(single, ROOT, KeySetChange({1: NODES[1].public_keys}))
    (administrator := TrustStore(PoolIdentity(CHAIN.pool_id, (), None), None, lambda: None)).adopt_chain(grown)
    site = TrustStore(administrator.update_identity(PoolIdentity(CHAIN.pool_id, (), None)), None, lambda: None)
    with pytest.raises(UnavailableError, match="key set 1, expected at least 2"):
        site.adopt_chain(single)
    site.adopt_chain(grown)
    assert site.trust_root.region_threshold == 2


def test_verifier_follows_two_root_rotations_in_one_step():
    second = build_next_chain(CHAIN, ROOT, KeySetChange(), SECOND_ROOT)
    third = build_next_chain(second, SECOND_ROOT, KeySetChange(), THIRD_ROOT)
    trust_root = TRUST_ROOT.adopt_chain(decode_message(encode_message(third), TrustChain))
    assert trust_root.trust_version == (3, 3)
    assert trust_root.verify_root_message(sign_message(GENESIS, THIRD_ROOT)) == GENESIS
    with pytest.raises(RefusalError, match="0 keys of root 3"):
        trust_root.verify_root_message(sign_message(GENESIS, SECOND_ROOT))
    assert trust_root.verify_root_message(sign_message(GENESIS, SECOND_ROOT), admits_earlier_roots=True) == GENESIS


@pytest.mark.parametrize(
    ("root", "root_signers", "key_set_signers", "cause"),
    [
        (build_root(THIEF), [THIEF], [THIEF], "0 keys of root 1"),
        (build_root(THIEF), [THIEF, NODES[0]], [THIEF], "0 keys of root 1"),
        (build_root(SECOND_ROOT), [ROOT], [SECOND_ROOT], "0 keys of root 2 signed the RootStatement"),
        (build_root(SECOND_ROOT), [ROOT, SECOND_ROOT], [ROOT], "0 keys of root 2 signed the KeySet"),
        (build_root(SECOND_ROOT, number=3), [ROOT, SECOND_ROOT], [SECOND_ROOT], "position 2 has number 3"),
        (build_root(SECOND_ROOT, previous=build_root(THIEF)), [ROOT, SECOND_ROOT], [SECOND_ROOT], "predecessor"),
        (build_root(SECOND_ROOT, SECOND_ROOT, threshold=2), [ROOT, SECOND_ROOT], [SECOND_ROOT], "expected 2"),
        (build_root(ROOT, SECOND_ROOT, threshold=2), [ROOT, SECOND_ROOT], [ROOT], "KeySet, expected 2"),
    ],
)
def test_invalid_rotation_of_the_root_is_refused(root, root_signers, key_set_signers, cause):
    with pytest.raises(RefusalError, match=cause):
        TRUST_ROOT.adopt_chain(append_root(CHAIN, root, root_signers, key_set_signers))


def test_thief_of_a_replaced_root_key_changes_nothing():
    forward = replace(CHAIN, key_set=sign_message(replace(CHAIN.key_set.message, number=1 << 50), ROOT))
    rotated = build_next_chain(CHAIN, ROOT, KeySetChange(), SECOND_ROOT)
    trust_root = TRUST_ROOT.adopt_chain(forward).adopt_chain(rotated)
    assert trust_root.chain == rotated and trust_root.adopt_chain(forward) is trust_root
    fork = build_next_chain(build_next_chain(CHAIN, ROOT, KeySetChange(), THIEF), THIEF, KeySetChange(), THIRD_ROOT)
    with pytest.raises(RefusalError, match="do not continue root 2"):
        trust_root.adopt_chain(fork)
    with pytest.raises(RefusalError, match="none of its roots has the fingerprint"):
        TrustRoot(CHAIN.pool_id, rotated.list_fingerprints()[-1]).adopt_chain(fork)
    with pytest.raises(RefusalError, match="its key set is not of root 2"):
        TRUST_ROOT.adopt_chain(replace(rotated, key_set=CHAIN.key_set))


def test_pool_id_admits_only_the_founding_root():
    foreign = build_first_chain(ORIGIN, build_first_root(THIEF), THIEF, FIRST_CHANGE)
    with pytest.raises(RefusalError, match="not the root with which the pool was founded"):
        TrustRoot(CHAIN.pool_id).adopt_chain(foreign)
    with pytest.raises(RefusalError, match="shared key has not signed"):
        TrustRoot(CHAIN.pool_id).adopt_chain(replace(foreign, origin=None))
    with pytest.raises(RefusalError, match="it is of pool"):
        TrustRoot("22" * 32).adopt_chain(CHAIN)


def test_upgraded_pool_needs_a_fingerprint_and_retires_its_shared_key():
    pool_id, old_signature = SHARED.public_keys.signing_key, SHARED.signing_key.sign_message(GENESIS)
    chain, stolen = (
        build_first_chain(pool_id, sign_message(build_first_root(keys).message, keys, SHARED), keys, FIRST_CHANGE)
        for keys in (ROOT, THIEF)
    )
    assert old_signature.signer is UNSET and TrustRoot(pool_id).verify_message(old_signature) == GENESIS
    with pytest.raises(UnconfirmedRootError):
        TrustRoot(pool_id).adopt_chain(chain)
    confirmed = TrustRoot(pool_id, chain.list_fingerprints()[0])
    with pytest.raises(RefusalError, match="none of its roots has the fingerprint"):
        confirmed.adopt_chain(stolen)
    for trust_root in (confirmed, confirmed.adopt_chain(chain)):
        with pytest.raises(RefusalError, match="retired"):
            trust_root.verify_message(old_signature)
        assert trust_root.verify_stored_message(old_signature) == GENESIS


def test_only_certified_keys_and_the_root_read_a_new_data_key():
    sealed = build_next_chain(CHAIN, ROOT, KeySetChange(node_count=1)).key_set.message.sealed_secrets
    (first,) = NODES[2].unseal_secrets(CHAIN.key_set.message.sealed_secrets).data_keys
    data_keys = NODES[0].unseal_secrets(sealed).data_keys
    assert data_keys == ROOT.unseal_secrets(sealed).data_keys and data_keys[0] == first != data_keys[1]
    for content in sealed.values():
        with pytest.raises(IntegrityError):
            NODES[2].unseal_secrets({NODES[2].public_keys.signing_key: content})
    old_key, new_key = (DataKey(version, bytes.fromhex(secret)) for version, secret in enumerate(data_keys, 1))
    ciphertext = new_key.encrypt(b"members", b"entry 7")
    assert new_key.decrypt(ciphertext, b"entry 7") == b"members"
    for key, content, associated_data in (
        (old_key, ciphertext, b"entry 7"),
        (new_key, ciphertext, b""),
        (new_key, b"", b""),
    ):
        with pytest.raises(IntegrityError):
            key.decrypt(content, associated_data)


def test_shared_key_is_no_second_region():
    """Each host of an upgraded pool has had the shared key, so it must add nothing to that host's own region."""
    pool_id, root = SHARED.public_keys.signing_key, sign_message(FIRST_ROOT.message, ROOT, SHARED)
    change = KeySetChange(FIRST_CHANGE.node_keys, FIRST_CHANGE.regions, is_recovering=True)
    trust_root = TrustRoot.from_confirmed_chain(pool_id, build_first_chain(pool_id, root, ROOT, change))
    for verify in (
        partial(trust_root.verify_stored_message, region_count=2),
        partial(trust_root.verify_witness_message, is_recovering=True),
    ):
        with pytest.raises(RefusalError, match="valid keys of 1 region, expected 2"):
            verify(sign_message(LOG_HEAD, NODES[0], SHARED))
        assert verify(sign_message(LOG_HEAD, NODES[0], SHARED, NODES[2])) == LOG_HEAD


def test_member_cannot_add_fields_to_its_signature():
    with pytest.raises(RefusalError, match="only the pool's signatures have"):
        verify_message(sign_message(GENESIS, THIEF), THIEF.public_keys.signing_key)


def test_threshold_rises_with_a_second_certified_region_and_falls_only_with_a_removal():
    chain = build_first_chain(ORIGIN, FIRST_ROOT, ROOT, KeySetChange({0: NODES[0].public_keys}))
    checkpoint = Checkpoint(7, "22" * 32, None)
    for change, expected in (
        (KeySetChange(node_count=3), (1, UNSET)),
        (KeySetChange({1: NODES[1].public_keys}), (2, UNSET)),
        (KeySetChange(checkpoint=checkpoint), (2, checkpoint)),
        (KeySetChange({1: None}), (2, checkpoint)),
        (KeySetChange(node_count=1), (1, UNSET)),
    ):
        key_set = (chain := build_next_chain(chain, ROOT, change)).key_set.message
        assert (key_set.region_threshold, key_set.checkpoint) == expected
    assert CHAIN.key_set.message.checkpoint == Checkpoint(0, hash_message(GENESIS), None)
