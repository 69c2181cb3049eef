"""Collects the members' trust chains after a restore, before a member replaces its chain by the restored nodes'.

An outdated root key file signs a key set beside the one that the members hold. Only they then have the data key that
encrypts their logs, and the node keys that signed them. The holder of the root key merges the two. If
a member sends its chain only after the sites have confirmed the pool, the root signs a key set with a higher number.
"""

from msgspec.structs import replace

from coframe.node.keys.node_keys import NodeKeys
from coframe.node.recovery.log_state import RECOVERY_PREFIX, LogState
from coframe.protocol.encoding import decode_message, encode_message, hash_message
from coframe.protocol.key_changes import is_competing_chain
from coframe.protocol.pool_log import EpochClaim, LogUpdate
from coframe.protocol.signatures import MessageT, Signed
from coframe.protocol.trust import TrustChain, TrustRoot
from coframe.storage.metadata import MetadataStore

MEMBER_CHAIN_PREFIX = RECOVERY_PREFIX + "chains/"  # By the key set's hash.
CHAIN_REQUEST_VERSION = (0, 1)  # A client with any chain sends it. A client without one fetches the node's.
MAX_SENDER_COUNT = 1 << 15
LATE_CHAIN_NOTICE = (
    "A member holds a key set that the restore of this pool lacked, and so refuses the nodes' keys. With the root key "
    "and the restored credentials, run `coframe pool reconcile`. Then restart any site that has exited."
)


def would_lose_log(state: LogState, competing: TrustChain) -> bool:
    """Return whether ``competing`` lacks the data key of a log that the nodes cannot replace.

    They can replace only one that they wrote, and that neither sites nor a discontinuity have confirmed.
    """
    if (tail := state.tail).is_adopted:
        known_keys = {competing.pool_id, *competing.key_set.message.list_known_keys()}  # The ID may be a shared key.
        return not known_keys.issuperset(tail.head_signers or ())
    return tail.epoch is not None and (tail.epoch.era > 0 or bool(tail.discontinuities))


class MemberChains:
    def __init__(self, metadata: MetadataStore, keys: NodeKeys) -> None:
        self._metadata, self._keys = metadata, keys
        self._sender_keys: dict[str, None] = {}  # Oldest first. A sender that is forgotten is asked again.

    def may_have_forked(self, state: LogState) -> bool:
        """Return whether the nodes' keys were certified in a recovery, and no site may have confirmed them."""
        chain, is_unconfirmed = self._keys.trust_root.chain, not state.is_serving or state.mode.epoch.era == 0
        return is_unconfirmed and chain is not None and bool(chain.key_set.message.recovery_keys)

    def _lacks_chain(self, state: LogState, public_key: str) -> bool:
        return public_key not in self._sender_keys and self.may_have_forked(state)

    def mark_reply(self, state: LogState, public_key: str, signed: Signed[MessageT]) -> Signed[MessageT]:
        """Return ``signed`` with a version that makes the caller with ``public_key`` send its chain, if it has not."""
        return replace(signed, trust_version=CHAIN_REQUEST_VERSION) if self._lacks_chain(state, public_key) else signed

    def build_chain_request(self, state: LogState, public_key: str) -> LogUpdate | None:
        """Return the reply that makes the witness with ``public_key`` send its chain, or None if it need not."""
        if not self._lacks_chain(state, public_key):
            return None
        claim = self._keys.signer.sign_message(EpochClaim(self._keys.trust_root.pool_id, state.mode.epoch))
        return LogUpdate(self.mark_reply(state, public_key, claim), is_recovering=not state.is_serving)

    async def record_chain(self, chain: TrustChain, public_key: str) -> None:
        """Store ``chain`` if it is another key set of the pool's root. Raises ``RefusalError`` if that is invalid."""
        trust_root = self._keys.trust_root
        if trust_root.chain is not None and chain != trust_root.chain and chain.root == trust_root.chain.root:
            TrustRoot.from_confirmed_chain(trust_root.pool_id, chain)
            key = MEMBER_CHAIN_PREFIX + hash_message(chain.key_set.message)
            await self._metadata.transact({key: None}, {key: encode_message(chain)})
        self._sender_keys[public_key] = None
        if len(self._sender_keys) > MAX_SENDER_COUNT:
            del self._sender_keys[next(iter(self._sender_keys))]

    async def list_chains(self) -> tuple[TrustChain, ...]:
        values = (await self._metadata.get_prefix(MEMBER_CHAIN_PREFIX)).values()
        return tuple(decode_message(value, TrustChain) for value in values)

    def is_competing(self, chain: TrustChain) -> bool:
        own_chain = self._keys.trust_root.chain
        return own_chain is not None and is_competing_chain(own_chain, chain)

    async def list_competing_chains(self) -> tuple[TrustChain, ...]:
        chain = self._keys.trust_root.chain
        if chain is None or not chain.key_set.message.revoked_keys:  # Every restore revokes a key.
            return ()
        return tuple(filter(self.is_competing, await self.list_chains()))
