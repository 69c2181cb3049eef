"""The private keys in a node's directory, as a thief of its disk has them."""

import json
from pathlib import Path

from coframe.node.keys.key_files import read_trust_chain, update_node_keys
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import read_settings_file
from coframe.protocol.trust import TrustRoot


def load_node_keys(path: Path) -> NodeKeys:
    directory = NodeDirectory(path)
    if (chain := read_trust_chain(directory)) is None:
        return NodeKeys(directory.load_secrets().get_shared_key())
    local = update_node_keys(directory, read_settings_file(path).node_index, chain.key_set.message, None)
    (keys := NodeKeys(None, chain.pool_id)).adopt_keys(
        TrustRoot.from_confirmed_chain(chain.pool_id, chain), local.certified
    )
    return keys


def read_signing_seed(path: Path) -> str:
    return json.loads((path / "signing/key.json").read_bytes())["content"]["seeds"][0]
