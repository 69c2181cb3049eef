"""The handshake that gives a new pool its ID. ``docs/formats/node-directory.md`` specifies it.

The ID is a hash of fresh nonces, so a second founding from copies of the same directories is another pool.
"""

from typing import Literal

from coframe.protocol.encoding import Count, Digest, HashedMessage, Message
from coframe.protocol.sealing import PublicKeys
from coframe.protocol.trust import TrustChain

FOUNDING_PATH = "/v1/founding"


class FoundingOffer(Message, frozen=True):
    """What a node without metadata tells the administrator."""

    directory_id: Digest
    node_index: Count
    node_count: Count
    genesis_hash: Digest
    nonce: Digest
    keys: PublicKeys
    chain: TrustChain | None  # Of the founding that the node has accepted.
    version: Literal[5] = 5


class Founding(HashedMessage, frozen=True):
    """Signed by the first administrator."""

    hash_domain = "Founding"

    chain: TrustChain
    version: Literal[5] = 5
