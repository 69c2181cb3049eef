"""Exchanges trust chains with a node whose signature names another version of the chain than the client's."""

from contextlib import suppress
from typing import Any

from msgspec import UNSET, Struct
from msgspec.structs import astuple

from coframe.client.attempt import Attempt
from coframe.client.requests import Request
from coframe.client.trust_store import TrustStore
from coframe.protocol.errors import IntegrityError, RefusalError, UnavailableError
from coframe.protocol.signatures import Signed
from coframe.protocol.trust import TRUST_PATH, TrustChain

CHAIN_REPLY_TYPE: Any = TrustChain | None


class NodeSignatureError(IntegrityError):
    def __init__(self, cause: RefusalError) -> None:
        super().__init__(f"a node's reply is not signed by the pool: {cause.message}")


def _find_node_signature(reply: object) -> Signed[Any] | None:
    """One process signs a whole reply, and the items of a list are alike, so the first signature stands for all."""
    if isinstance(reply, Signed):
        return None if reply.trust_version is UNSET else reply
    parts = astuple(reply) if isinstance(reply, Struct) else reply[:1] if isinstance(reply, list | tuple) else ()
    return next(filter(None, map(_find_node_signature, parts)), None)


def _is_signer_unknown(store: TrustStore, signed: Signed[Any]) -> bool:
    """A restore with an outdated root key file may have signed another key set with the number of the client's."""
    chain = store.trust_root.chain
    return chain is not None and signed.signer not in chain.key_set.message.list_known_keys()


async def exchange_chains(attempt: Attempt, store: TrustStore, reply: object) -> None:
    """Fetch or send the newer chain. Raises ``UnavailableError`` if it revokes the key that signed ``reply``."""
    if (signed := _find_node_signature(reply)) is None:
        return
    node_version = signed.trust_version or (0, 0)
    if node_version > store.trust_root.trust_version:
        chain = await attempt.send_request(Request("GET", TRUST_PATH, CHAIN_REPLY_TYPE))
        try:
            store.adopt_chain(chain)
        except UnavailableError:
            raise
        except RefusalError as error:
            raise NodeSignatureError(error) from error
        if node_version > store.trust_root.trust_version:  # Another worker of the node has sent the chain.
            raise UnavailableError(f"the node signed with trust chain {node_version}, but sent an older one")
    elif node_version < store.trust_root.trust_version or _is_signer_unknown(store, signed):
        with suppress(RefusalError):  # Nodes that were rolled back learn of the later revocations this way.
            await attempt.send_request(Request("PUT", TRUST_PATH, object, store.trust_root.chain))
    if node_version < store.trust_root.trust_version:
        verify_node_signature(store, signed)


def verify_node_signature(store: TrustStore, signed: Signed[Any]) -> None:
    """Raise ``UnavailableError`` if the node signed before it learned of a rotation, and else ``IntegrityError``."""
    try:
        store.trust_root.verify_message(signed)
    except RefusalError as error:
        if signed.trust_version is not UNSET and signed.trust_version < store.trust_root.trust_version:
            raise UnavailableError(f"the node has an outdated key: {error.message}") from error
        raise NodeSignatureError(error) from error
