"""Which of a witness's reports a pool accepts after it has replaced the node keys that signed them."""

import pytest

from coframe.node.api.log_routes import MAX_REPLACED_KEY_EPOCH_COUNT, verify_superseding_message
from coframe.node.recovery.log_state import LogState, LogTail
from coframe.node.recovery.mode import AdoptingLog, Serving
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import Reason
from coframe.protocol.key_changes import KeySetChange, build_first_chain, build_first_root, build_next_chain
from coframe.protocol.pool_log import Epoch, EpochClaim, LogHead, WitnessReport
from coframe.protocol.sealing import PrivateKeys
from coframe.protocol.signatures import Signer
from coframe.protocol.trust import PoolOrigin, TrustRoot
from tests.support.submissions import expect_refusal

HASH = "a" * 64
ROOT, REPLACED, CURRENT = (PrivateKeys(digit * 64) for digit in "123")


@pytest.fixture(scope="module")
def trust_root():
    root = build_first_root(ROOT)
    origin = PoolOrigin(hash_message(root.message), HASH, ())
    chain = build_first_chain(origin, root, ROOT, KeySetChange({0: REPLACED.public_keys}, {0: "region"}))
    chain = build_next_chain(chain, ROOT, KeySetChange({0: CURRENT.public_keys}))
    return TrustRoot.from_confirmed_chain(chain.pool_id, chain)


def verify_report(trust_root, claimed: Epoch, head_number: int, tail_number: int, head_keys=CURRENT, mode=AdoptingLog):
    """The replaced key has signed the claim. Return the number of the epoch that supersedes the pool's."""
    pool = trust_root.pool_id
    claim = Signer(REPLACED.signing_key).sign_message(EpochClaim(pool, claimed))
    head = Signer(head_keys.signing_key).sign_message(LogHead(pool, Epoch(1, head_number, HASH), 9, HASH, 0))
    state = LogState(0, mode(Epoch(1, tail_number + 1, HASH)), LogTail(Epoch(1, tail_number, HASH), 9, HASH), 0, 0)
    verified = verify_superseding_message(trust_root, WitnessReport(claim, head), state)
    return verified and verified.epoch.number


def test_head_stands_for_a_claim_whose_key_was_replaced(trust_root):
    assert verify_report(trust_root, Epoch(1, 7, HASH), head_number=7, tail_number=2) == 7


def test_claim_of_an_unfinished_recovery_counts_once_the_log_is_adopted(trust_root):
    assert verify_report(trust_root, Epoch(1, 12, HASH), head_number=7, tail_number=7) == 12


@pytest.mark.parametrize(
    ("claimed", "tail_number", "options"),
    [
        (Epoch(1, 7, HASH), 2, {"head_keys": REPLACED}),
        (Epoch(1, 12, HASH), 7, {"mode": Serving}),
        (Epoch(2, 12, HASH), 7, {}),
        (Epoch(1, 8 + MAX_REPLACED_KEY_EPOCH_COUNT, HASH), 7, {}),
    ],
    ids=["head of that key", "serving pool", "later era", "distant epoch"],
)
def test_replaced_key_cannot_otherwise_supersede_the_pool(trust_root, claimed, tail_number, options):
    with expect_refusal(Reason.INVALID_SIGNATURE):
        verify_report(trust_root, claimed, 7, tail_number, **options)
