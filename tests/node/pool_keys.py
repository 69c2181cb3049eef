"""The keys with which a test's ``Ledger`` appends to the pool log."""

from coframe.node.keys.node_keys import NodeKeys
from coframe.protocol.signatures import SigningKey

POOL_KEY = SigningKey(bytes(32))
NODE_KEYS = NodeKeys(POOL_KEY)
