"""The chain of statements from a pool's ID to the keys that may sign for it. ``docs/formats/keys.md`` specifies it.

Roots rotate by the rules of The Update Framework: root N + 1 needs a threshold of the keys of root N and of its own,
and a verifier never returns to a lower number. Nothing expires, so no clock decides whether a signature is valid.
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Annotated, Any, Literal

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from coframe.protocol.encoding import Count, Digest, HashedMessage, Message, PositiveCount, hash_message
from coframe.protocol.errors import CoframeError, Reason, RefusalError, UnavailableError
from coframe.protocol.sealing import PublicKeys
from coframe.protocol.signatures import MessageT, Signed, TrustVersion, list_signers, strip_envelope

TRUST_PATH = "/v1/trust"
MAX_CHAIN_SIZE = 3 << 20  # One metadata record.
MAX_ROOT_COUNT = 1024
REGION_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9._-]{0,62}\Z"
# The messages that can change a site's model. A recovery adopts the members and the settings with a log's head.
DECISION_DOMAINS = frozenset({"Revision", "RoundRecord", "RoundResult", "LogHead"})

RegionName = Annotated[str, msgspec.Meta(pattern=REGION_PATTERN)]


class RootStatement(HashedMessage, frozen=True):
    """The offline keys that certify the nodes' keys. Its hash is the root's fingerprint."""

    hash_domain = "RootStatement"

    number: PositiveCount
    previous_hash: Digest | None  # None in root 1.
    keys: tuple[PublicKeys, ...]
    threshold: PositiveCount = 1  # How many of ``keys`` must sign.
    version: Literal[5] = 5

    def list_signing_keys(self) -> list[str]:
        return [keys.signing_key for keys in self.keys]


class PoolOrigin(HashedMessage, frozen=True):
    """Its hash is the ID of a pool that was founded with a root."""

    hash_domain = "PoolOrigin"

    root_hash: Digest
    genesis_hash: Digest
    nonces: tuple[Digest, ...]  # The ID of the pool's directories, and then the founders' nonces.
    version: Literal[5] = 5


class NodeCertificate(Message, frozen=True):
    region: RegionName
    keys: PublicKeys | None  # None while the node may not sign.


class RevokedKey(Message, frozen=True):
    node_index: Count
    region: RegionName | None  # None if the node only offered the key, which was never valid.
    key_set_number: PositiveCount  # The first key set without the key.


class Checkpoint(Message, frozen=True):
    """The history that the root vouches for, because fewer regions than ``KeySet.region_threshold`` have signed it."""

    revision: Count
    revision_hash: Digest
    record_hash: Digest | None  # Of the newest round that had opened.


class KeySet(HashedMessage, frozen=True):
    """Signed by the newest root. Each key set replaces the previous one."""

    hash_domain = "KeySet"

    pool: Digest
    root_hash: Digest
    number: PositiveCount
    nodes: tuple[NodeCertificate, ...]  # By node index.
    revoked_keys: dict[Digest, RevokedKey]
    api_authority: str | None  # PEM; None if the pool runs without TLS.
    data_key_version: PositiveCount
    sealed_secrets: dict[Digest, bytes]  # A ``KeySetSecrets`` for each root key and node key, by signing key.
    # Keys that were replaced while the pool recovered. They signed the log that the sites hold.
    recovery_keys: tuple[Digest, ...] = ()
    region_threshold: PositiveCount = 1  # How many regions must sign a message of ``DECISION_DOMAINS``.
    checkpoint: Checkpoint | UnsetType = UNSET  # UNSET at a threshold of 1, and in the key set that raises it.
    anchor_hashes: tuple[Digest, ...] | UnsetType = UNSET  # Of the members and settings that the root has adopted.
    version: Literal[5] = 5

    def get_node_keys(self, node_index: int) -> PublicKeys | None:
        return self.nodes[node_index].keys if node_index < len(self.nodes) else None

    def list_certified_keys(self) -> set[str]:
        return {node.keys.signing_key for node in self.nodes if node.keys}

    def list_known_keys(self) -> set[str]:
        """Return the node keys that this key set or one of its ancestors has certified or revoked."""
        return self.list_certified_keys() | self.revoked_keys.keys()


class TrustChain(Message, frozen=True):
    """Public and self-contained: it may be accepted from anyone."""

    origin: PoolOrigin | None  # None if the pool's ID is the key that its nodes shared, which has signed root 1.
    roots: Annotated[tuple[Signed[RootStatement], ...], msgspec.Meta(min_length=1, max_length=MAX_ROOT_COUNT)]
    key_set: Signed[KeySet]

    @property
    def pool_id(self) -> str:
        return self.key_set.message.pool

    @property
    def root(self) -> RootStatement:
        return self.roots[-1].message

    @property
    def trust_version(self) -> TrustVersion:
        """A new root outranks every key set of the previous one, whose thief may have chosen any number."""
        return self.root.number, self.key_set.message.number

    def has_directory_id(self, directory_id: str) -> bool:
        """Return whether the pool is that of the directories whose ``pool.json`` has the ID ``directory_id``."""
        return directory_id == self.pool_id or (self.origin is not None and self.origin.nonces[:1] == (directory_id,))

    def list_root_keys(self) -> set[str]:
        return {keys.signing_key for root in self.roots for keys in root.message.keys}

    def list_fingerprints(self) -> list[str]:
        return [hash_message(root.message) for root in self.roots]

    def strip_envelopes(self) -> "TrustChain":
        """Return the chain without anything that no root has signed. It is the only form that a verifier keeps."""
        roots, previous_keys = [], [self.pool_id]
        for signed in self.roots:
            keys = signed.message.list_signing_keys()
            roots.append(strip_envelope(signed, [*keys, *previous_keys]))
            previous_keys = keys
        return replace(self, roots=tuple(roots), key_set=strip_envelope(self.key_set, previous_keys))


class UnconfirmedRootError(CoframeError):
    """Whoever has a disk from before the upgrade can sign a first root, so a signature does not authenticate it."""

    def __init__(self) -> None:
        super().__init__(
            "the pool has replaced its signing key by a root key, which this member has not confirmed. Get the root's "
            "fingerprint from the pool's administrator through another channel than the pool, and run "
            "`coframe site confirm-root FINGERPRINT` (`coframe pool confirm-root` for other roles)"
        )


def _refuse_chain(message: str) -> RefusalError:
    return RefusalError(Reason.INVALID_SIGNATURE, f"the trust chain is invalid: {message}")


def require_bare_envelope(received: object, stripped: object) -> None:
    """Raise ``RefusalError`` unless a caller has sent a message of the root exactly as the root signed it."""
    if received != stripped:
        cause = "a message of the root has a trust_version, or signatures other than the root's; expected neither"
        raise RefusalError(Reason.INVALID_SIGNATURE, cause)


def _check_root_signatures(signed: Signed[Any], root: RootStatement) -> None:
    count = len(list_signers(signed).intersection(root.list_signing_keys()))
    if count < root.threshold:
        raise RefusalError(
            Reason.INVALID_SIGNATURE,
            f"{count} keys of root {root.number} signed the {signed.message.hash_domain}, expected {root.threshold}",
        )


def _check_roots(chain: TrustChain) -> None:
    previous: RootStatement | None = None
    for number, signed in enumerate(chain.roots, 1):
        root = signed.message
        if (root.number, root.previous_hash) != (number, previous and hash_message(previous)):
            raise _refuse_chain(f"the root at position {number} has number {root.number}, or another predecessor")
        if previous is not None:
            _check_root_signatures(signed, previous)
        _check_root_signatures(signed, root)
        previous = root


@dataclass(frozen=True)
class TrustRoot:
    """Verifies the pool's signatures. Each ``verify_`` method returns the message, or raises ``RefusalError``.

    Without a chain and a fingerprint, the valid key is ``pool_id``, which the nodes of releases before 0.5.0 shared.
    """

    pool_id: str
    fingerprint: str | None = None  # Of a root that every chain must contain.
    chain: TrustChain | None = None  # Set it with ``adopt_chain``.
    min_key_set_number: int = 0  # Of the root with ``fingerprint``. An earlier key set may have a lower threshold.

    @staticmethod
    def from_confirmed_chain(pool_id: str, chain: TrustChain | None) -> "TrustRoot":
        """Verify ``chain``, whose first root needs no confirmation by a fingerprint."""
        return TrustRoot(pool_id, chain.list_fingerprints()[0] if chain else None).adopt_chain(chain)

    @property
    def trust_version(self) -> TrustVersion:
        return self.chain.trust_version if self.chain else (0, 0)

    @property
    def region_threshold(self) -> int:
        return self.chain.key_set.message.region_threshold if self.chain else 1

    @property
    def checkpoint(self) -> Checkpoint | None:
        return (self.chain.key_set.message.checkpoint or None) if self.chain else None

    @property
    def anchor_hashes(self) -> tuple[str, ...]:
        """Oldest first."""
        return (self.chain.key_set.message.anchor_hashes or ()) if self.chain else ()

    def get_region(self, node_index: int) -> str:
        """Return the empty string for a node that the key set does not list."""
        nodes = self.chain.key_set.message.nodes if self.chain else ()
        return nodes[node_index].region if node_index < len(nodes) else ""

    def is_node_key(self, node_index: int, public_key: str) -> bool:
        keys = self.chain.key_set.message.get_node_keys(node_index) if self.chain else None
        return keys is not None and keys.signing_key == public_key

    def adopt_chain(self, chain: TrustChain | None) -> "TrustRoot":
        """Return the trust root with ``chain``, or this one if ``chain`` is not newer."""
        if chain is None or chain.trust_version <= self.trust_version:
            return self
        fingerprints, known = chain.list_fingerprints(), self.chain.list_fingerprints() if self.chain else []
        if chain.pool_id != self.pool_id:
            raise _refuse_chain(f"it is of pool {chain.pool_id}, expected {self.pool_id}")
        if chain.origin is None:
            if self.pool_id not in list_signers(chain.roots[0]):
                raise _refuse_chain("the pool's shared key has not signed root 1")
        elif (hash_message(chain.origin), chain.origin.root_hash) != (self.pool_id, fingerprints[0]):
            raise _refuse_chain("root 1 is not the root with which the pool was founded")
        if fingerprints[: len(known)] != known:
            raise _refuse_chain(f"its roots do not continue root {len(known)}, with fingerprint {known[-1]}")
        if self.fingerprint not in (None, *fingerprints):
            raise _refuse_chain(f"none of its roots has the fingerprint {self.fingerprint}")
        if self.fingerprint == fingerprints[-1] and (number := chain.key_set.message.number) < self.min_key_set_number:
            raise UnavailableError(f"the node has key set {number}, expected at least {self.min_key_set_number}")
        _check_roots(chain)
        if chain.key_set.message.root_hash != fingerprints[-1]:
            raise _refuse_chain(f"its key set is not of root {chain.root.number}")
        _check_root_signatures(chain.key_set, chain.root)
        if chain.origin is None and self.fingerprint is None and not known:
            raise UnconfirmedRootError
        return TrustRoot(self.pool_id, self.fingerprint, chain.strip_envelopes())

    def _get_region_count(self, message: HashedMessage) -> int:
        return self.region_threshold if message.hash_domain in DECISION_DOMAINS else 1

    def verify_message(self, signed: Signed[MessageT], region_count: int | None = None) -> MessageT:
        """Verify a message from the network: keys of ``region_count`` regions that are valid now must have signed it.

        By default that is the threshold for a decision, and 1 for any other message. A revoked key can claim any round
        or time, so none of its signatures counts.
        """
        return self._verify_regions(signed, lambda _: False, region_count or self._get_region_count(signed.message))

    def verify_stored_message(self, signed: Signed[MessageT], region_count: int = 1) -> MessageT:
        """Verify a message that passed ``verify_message`` earlier, or that a hash ties to such a message."""
        return self._verify_regions(signed, lambda _: True, region_count)

    def verify_witness_message(self, signed: Signed[MessageT], is_recovering: bool) -> MessageT:
        """Verify a message that a site returns to the nodes. Those of a recovering pool may all have new keys."""
        earlier_keys = self.chain.key_set.message.recovery_keys if self.chain and is_recovering else ()
        return self._verify_regions(signed, lambda key: key in earlier_keys, self._get_region_count(signed.message))

    def verify_root_message(self, signed: Signed[MessageT], admits_earlier_roots: bool = False) -> MessageT:
        """Verify a message of the root. Admit earlier roots only if a node's valid signature covers the message."""
        if self.chain is None:
            return self.verify_message(signed)
        if admits_earlier_roots and self.pool_id in list_signers(signed, self.pool_id):  # The key that was shared.
            return signed.message
        for root in self.chain.roots[:-1] if admits_earlier_roots else ():
            with suppress(RefusalError):
                _check_root_signatures(signed, root.message)
                return signed.message
        _check_root_signatures(signed, self.chain.root)
        return signed.message

    def verify_root_request(self, signed: Signed[MessageT]) -> MessageT:
        """Verify a caller's message of the newest root. The nodes may then store ``signed`` as it is."""
        root_keys = self.chain.root.list_signing_keys() if self.chain else [self.pool_id]
        require_bare_envelope(signed, strip_envelope(signed, root_keys))
        return self.verify_root_message(signed)

    def _find_region(self, public_key: str, admits_earlier_key: bool) -> str | None:
        """Return None if the key does not count. The shared key's region is the empty string."""
        if public_key == self.pool_id:
            return "" if admits_earlier_key or (self.chain is None and self.fingerprint is None) else None
        if self.chain is None:
            return None
        key_set = self.chain.key_set.message
        if (revoked := key_set.revoked_keys.get(public_key)) is not None:
            return revoked.region if admits_earlier_key else None
        return next((node.region for node in key_set.nodes if node.keys and node.keys.signing_key == public_key), None)

    def _verify_regions(
        self, signed: Signed[MessageT], admits_earlier_key: Callable[[str], bool], region_count: int
    ) -> MessageT:
        regions = {key: self._find_region(key, admits_earlier_key(key)) for key in list_signers(signed, self.pool_id)}
        valid_regions = set(regions.values()) - {None}
        # Every host has had the shared key, so it counts only as the sole region.
        if (count := len(valid_regions - {""} or valid_regions)) >= region_count:
            return signed.message
        causes = [self._describe_invalid_key(key) for key in sorted(regions) if regions[key] is None]
        if count:
            causes.append(f"valid keys of {count} region{'s' * (count > 1)}, expected {region_count}")
        cause = "; ".join(causes)
        raise RefusalError(Reason.INVALID_SIGNATURE, f"the {signed.message.hash_domain} is signed by {cause}")

    def _describe_invalid_key(self, public_key: str) -> str:
        if public_key == self.pool_id:
            return "the key that the nodes shared, which the pool has retired"
        if self.chain and (revoked := self.chain.key_set.message.revoked_keys.get(public_key)):
            return f"key {public_key} of node {revoked.node_index}, which key set {revoked.key_set_number} revoked"
        return f"key {public_key}, which the pool's root has not certified"
