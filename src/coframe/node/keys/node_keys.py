"""The keys that a worker process uses."""

from coframe.protocol.data_keys import DataKey
from coframe.protocol.errors import UnavailableError
from coframe.protocol.signatures import Signer, SigningKey
from coframe.protocol.trust import TrustRoot


class NodeKeys:
    """A rotation replaces the attributes, so read them at each use."""

    def __init__(self, shared_key: SigningKey) -> None:
        self.signer = Signer(shared_key)
        self.trust_root = TrustRoot(shared_key.public_key)
        self.data_key = DataKey(0, shared_key.seed)

    def get_data_key(self, version: int) -> DataKey:
        if version != self.data_key.version:
            raise UnavailableError(f"the node lacks data key {version}; its newest is {self.data_key.version}")
        return self.data_key
