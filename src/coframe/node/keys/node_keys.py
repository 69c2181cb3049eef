"""The keys that a worker process uses."""

from coframe.protocol.data_keys import DataKey
from coframe.protocol.errors import Reason, UnavailableError
from coframe.protocol.sealing import KeySetSecrets, PrivateKeys
from coframe.protocol.signatures import Signer, SigningKey
from coframe.protocol.trust import TrustRoot


class NodeKeys:
    """A rotation replaces the signer, the trust root and the data key, so read them at each use."""

    def __init__(self, shared_key: SigningKey | None, pool_id: str = "") -> None:
        """``shared_key`` is that of a pool from a release before 0.5.0. It signs until the pool has a trust chain."""
        self.shared_key = shared_key
        self.trust_root = TrustRoot(shared_key.public_key if shared_key else pool_id)
        self._signer = Signer(shared_key, (0, 0)) if shared_key else None
        self._data_keys = {0: DataKey(0, shared_key.seed)} if shared_key else {}
        self.root_request_signatures: tuple[str, ...] = ()
        self.region_keys: tuple[str, ...] = ()  # The public ones of the newest key set.
        self.region_secrets: dict[str, str] = {}  # By public key.

    def adopt_keys(self, trust_root: TrustRoot, certified: PrivateKeys | None) -> KeySetSecrets | None:
        """Use the chain of ``trust_root``. Return what its key set has sealed for the key ``certified``."""
        self.trust_root, self._signer = trust_root, None
        if certified is None or trust_root.chain is None:
            return None
        secrets = certified.unseal_secrets(trust_root.chain.key_set.message.sealed_secrets)
        newest_version = trust_root.chain.key_set.message.data_key_version  # A competing chain's can be lower.
        kept_keys = {version: key for version, key in self._data_keys.items() if version <= newest_version}
        self._data_keys = kept_keys | {key.version: key for key in secrets.list_data_keys()}
        self.root_request_signatures = secrets.root_request_signatures or ()
        key_sets = secrets.region_keys or ((),)
        self.region_keys = tuple(key.public_key for key in key_sets[-1])
        self.region_secrets |= {key.public_key: key.secret for keys in key_sets for key in keys if key.secret}
        self._signer = Signer(certified.signing_key, trust_root.trust_version)
        return secrets

    def list_regions(self) -> tuple[str, ...]:
        """Return each node's region. The result is empty until the pool has a trust chain."""
        return tuple(node.region for node in chain.key_set.message.nodes) if (chain := self.trust_root.chain) else ()

    def count_certified_nodes(self) -> int:
        """The key set lists an added node before that has a key."""
        return sum(bool(node.keys) for node in chain.key_set.message.nodes) if (chain := self.trust_root.chain) else 0

    @property
    def is_certified(self) -> bool:
        return self._signer is not None

    def require_certified_key(self) -> Signer:
        if self._signer is None:
            raise UnavailableError(
                "the pool's root has not certified this node's key; an administrator must run "
                "`coframe pool reconcile` after a restore, and otherwise `coframe pool rotate-node-key` with this "
                "node's index",
                Reason.NODE_BUSY,
            )
        return self._signer

    @property
    def signer(self) -> Signer:
        return self.require_certified_key()

    @property
    def data_key(self) -> DataKey:
        """The newest. A node without a certified key lacks it, and must not encrypt with an older one."""
        self.require_certified_key()
        return self._data_keys[max(self._data_keys)]

    def get_data_key(self, version: int) -> DataKey:
        if version not in self._data_keys:
            self.require_certified_key()
            raise UnavailableError(f"the node lacks data key {version}; its newest is {self.data_key.version}")
        return self._data_keys[version]
