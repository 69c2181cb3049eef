"""The messages with which the nodes offer keys, and the pure steps from one trust chain to the next."""

import secrets
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

from msgspec import UNSET, UnsetType, structs

from coframe.protocol.authorization import SignedRequest
from coframe.protocol.challenges import derive_region_key
from coframe.protocol.encoding import Count, Digest, Message, hash_message
from coframe.protocol.key_offers import KeyOffer, merge_cutoffs
from coframe.protocol.sealing import KeySetSecrets, PrivateKeys, PublicKeys, assign_later_regions
from coframe.protocol.signatures import Signed, Signer, merge_signatures
from coframe.protocol.trust import (
    Checkpoint,
    KeySet,
    NodeCertificate,
    PoolOrigin,
    RevokedKey,
    RootStatement,
    TrustChain,
)

KEYS_PATH = "/v1/admin/keys"
KEY_REQUESTS_PATH = "/v1/admin/keys/requests"
FIRST_ROOT_PATH = "/v1/admin/keys/first-root"
MAX_REGION_THRESHOLD = 2
REGION_KEY_SET_COUNT = 16  # Over twice the key sets that replace every node's key, one at a time, during one round.


class KeyRequest(Message, frozen=True):
    """Makes nodes generate new keys. A node signs with its previous key until the root certifies the new one."""

    request_id: Digest
    node_indices: tuple[Count, ...]


class KeyStatus(Message, frozen=True):
    """One node's word. Only the chain and the offers can be verified."""

    chain: TrustChain | None  # None until `pool upgrade`, in a pool from a release before 0.5.0.
    pending_offers: tuple[KeyOffer, ...]  # Those that no key set has certified or revoked.
    node_count: Count  # That the administrator has last requested.
    is_recovering: bool = False
    member_chains: tuple[TrustChain, ...] = ()  # Sent to a pool that its sites have yet to confirm.
    late_chains: tuple[TrustChain, ...] = ()  # Sent afterward. See ``is_competing_chain``.
    root_requests: tuple[SignedRequest, ...] = ()  # The roots' requests that no opening has used.

    @property
    def offers(self) -> dict[int, KeyOffer]:
        return {offer.node_index: offer for offer in self.pending_offers}

    def get_region(self, node_index: int) -> str:
        nodes = self.chain.key_set.message.nodes if self.chain else ()
        return nodes[node_index].region if node_index < len(nodes) else get_default_region(node_index)

    def list_uncertified_nodes(self) -> list[int]:
        """Return the nodes that have no certificate, or have lost its private key."""
        lost = {index for index, offer in self.offers.items() if offer.replaces_lost_key}
        key_set = self.chain and self.chain.key_set.message
        return [
            index for index in range(self.node_count) if key_set and (index in lost or not key_set.get_node_keys(index))
        ]


@dataclass(frozen=True)
class KeySetChange:
    """What a key set changes. The empty change only adds a data key."""

    node_keys: Mapping[int, PublicKeys | None] = field(default_factory=dict)  # None only revokes the node's key.
    regions: Mapping[int, str] = field(default_factory=dict)
    revoked_offers: Mapping[int, PublicKeys] = field(default_factory=dict)  # On the disks of revoked nodes.
    node_count: int | None = None  # The nodes from this index on are removed.
    api_authority: str | None = None
    api_key_pairs: Mapping[str, str] | None = None
    api_authority_key_pair: str | None = None
    root_request_signatures: tuple[str, ...] | None = None
    checkpoint: Checkpoint | UnsetType = UNSET
    is_recovering: bool = False
    is_previous_unlogged: bool = False  # No log may have an entry of the previous key set.
    anchor_hash: str | None = None
    min_number: int = 0  # Of the key set. The root has signed lower ones for another copy of the pool.
    certificate_cutoffs: Mapping[str, int] | None = None  # Each replaces that field of ``KeySetSecrets``.
    removal_cutoffs: Mapping[str, int] | None = None


def get_default_region(node_index: int) -> str:
    return f"node-{node_index}"


def build_first_root(root_keys: PrivateKeys) -> Signed[RootStatement]:
    return Signer(root_keys.signing_key).sign_message(RootStatement(1, None, (root_keys.public_keys,)))


def build_next_root(chain: TrustChain, root_keys: PrivateKeys, next_keys: PrivateKeys) -> Signed[RootStatement]:
    root = RootStatement(chain.root.number + 1, hash_message(chain.root), (next_keys.public_keys,))
    return merge_signatures([Signer(keys.signing_key).sign_message(root) for keys in (next_keys, root_keys)])


def _change_nodes(previous: Sequence[NodeCertificate], change: KeySetChange) -> tuple[NodeCertificate, ...]:
    count = change.node_count or max([len(previous) - 1, *change.node_keys, *change.regions]) + 1
    added = (NodeCertificate(get_default_region(index), None) for index in range(len(previous), count))
    return tuple(
        NodeCertificate(change.regions.get(index, node.region), change.node_keys.get(index, node.keys))
        for index, node in enumerate([*previous, *added][:count])
    )


def _compute_region_threshold(previous: KeySet | None, nodes: Sequence[NodeCertificate]) -> int:
    """It rises once a second region has a key, and falls only with the removal of nodes, never with a revocation."""
    certified_count = len({node.region for node in nodes if node.keys})
    kept_count = min(previous.region_threshold if previous else 1, len({node.region for node in nodes}))
    return min(max(certified_count, kept_count), MAX_REGION_THRESHOLD)


def _sign_key_set(
    pool_id: str,
    root: RootStatement,
    root_keys: PrivateKeys,
    previous: KeySet | None,
    previous_secrets: KeySetSecrets,
    change: KeySetChange,
) -> Signed[KeySet]:
    """Every key set adds a data key, so no key that it revokes can read what the nodes encrypt afterward."""
    previous_nodes, number = (previous.nodes, max(previous.number + 1, change.min_number)) if previous else ((), 1)
    nodes = _change_nodes(previous_nodes, change)
    node_keys = [node.keys for node in nodes if node.keys]
    revoked = {
        node.keys.signing_key: RevokedKey(index, node.region, number)
        for index, node in enumerate(previous_nodes)
        if node.keys and node.keys not in node_keys
    }
    # The first key set of a pool that is already running replaces the shared key, which is the pool's ID.
    recovery_keys = (*(previous.recovery_keys if previous else [pool_id]), *revoked) if change.is_recovering else ()
    if previous and change.is_recovering and change.is_previous_unlogged:
        earlier_keys = (key for key, item in previous.revoked_keys.items() if item.key_set_number == previous.number)
        recovery_keys = tuple(dict.fromkeys([*recovery_keys, *earlier_keys]))
    for index, keys in change.revoked_offers.items():
        revoked[keys.signing_key] = RevokedKey(index, None, number)
    threshold, data_key = _compute_region_threshold(previous, nodes), secrets.token_hex(32)
    regions = sorted({node.region for node in nodes}) if threshold > 1 else []
    new_region_keys = tuple(derive_region_key(root_keys.seed, data_key, region) for region in regions)
    former_regions = {
        region: {old.region for old, new in zip(previous_nodes, nodes, strict=False) if new.region == region}
        for region in regions
    }
    earlier_region_keys = (assign_later_regions(keys, former_regions) for keys in previous_secrets.region_keys or ())
    region_keys = (*earlier_region_keys, new_region_keys)[-REGION_KEY_SET_COUNT:]
    content = KeySetSecrets(
        (*previous_secrets.data_keys, data_key),
        previous_secrets.api_key_pairs if change.api_key_pairs is None else dict(change.api_key_pairs),
        change.api_authority_key_pair or previous_secrets.api_authority,
        previous_secrets.forked_data_keys,
        previous_secrets.root_request_signatures
        if change.root_request_signatures is None
        else change.root_request_signatures or UNSET,
        region_keys if any(region_keys) else UNSET,
    )
    for name in ("certificate_cutoffs", "removal_cutoffs"):
        cutoffs = getattr(previous_secrets if getattr(change, name) is None else change, name)
        content = structs.replace(content, **{name: dict(cutoffs) if cutoffs else UNSET})
    sealed_secrets = {keys.signing_key: keys.seal_secrets(content) for keys in root.keys} | {
        node.keys.signing_key: node.keys.seal_secrets(
            content.select_node(index).select_region(node.region, set(regions))
        )
        for index, node in enumerate(nodes)
        if node.keys
    }
    checkpoint = change.checkpoint or (previous.checkpoint if previous else UNSET)
    anchor_hashes = (*((previous and previous.anchor_hashes) or ()), *filter(None, [change.anchor_hash]))
    key_set = KeySet(
        pool=pool_id,
        root_hash=hash_message(root),
        number=number,
        nodes=nodes,
        revoked_keys=(previous.revoked_keys if previous else {}) | revoked,
        api_authority=change.api_authority or (previous.api_authority if previous else None),
        data_key_version=len(content.data_keys),
        sealed_secrets=sealed_secrets,
        recovery_keys=recovery_keys,
        region_threshold=threshold,
        checkpoint=checkpoint if threshold > 1 else UNSET,
        anchor_hashes=anchor_hashes or UNSET,
    )
    return Signer(root_keys.signing_key).sign_message(key_set)


def build_first_chain(
    origin: PoolOrigin | str, root: Signed[RootStatement], root_keys: PrivateKeys, change: KeySetChange
) -> TrustChain:
    """``origin`` is the pool's ID if that is a key, which must then have signed ``root``."""
    pool_id = origin if isinstance(origin, str) else hash_message(origin)
    if not isinstance(origin, str):
        change = replace(change, checkpoint=Checkpoint(0, origin.genesis_hash, None))
    key_set = _sign_key_set(pool_id, root.message, root_keys, None, KeySetSecrets((), {}), change)
    return TrustChain(None if isinstance(origin, str) else origin, (root,), key_set)


def build_next_chain(
    chain: TrustChain, root_keys: PrivateKeys, change: KeySetChange, next_root_keys: PrivateKeys | None = None
) -> TrustChain:
    previous, roots = chain.key_set.message, chain.roots
    previous_secrets = root_keys.unseal_secrets(previous.sealed_secrets)
    if next_root_keys is not None:
        roots, root_keys = (*roots, build_next_root(chain, root_keys, next_root_keys)), next_root_keys
    key_set = _sign_key_set(chain.pool_id, roots[-1].message, root_keys, previous, previous_secrets, change)
    return TrustChain(chain.origin, roots, key_set)


def is_forked_chain(chain: TrustChain, other: TrustChain, root_keys: PrivateKeys) -> bool:
    """Return whether ``chain`` neither descends from nor has merged ``other``, which has the same root.

    Each key set adds a random data key, and keeps those of its ancestors.
    """
    known, compared = (root_keys.unseal_secrets(item.key_set.message.sealed_secrets) for item in (chain, other))
    return compared.data_keys[-1] not in known.data_key_versions


def is_competing_chain(chain: TrustChain, other: TrustChain) -> bool:
    """Return whether ``other`` is no descendant of ``chain``, although its holder would never accept ``chain``.

    A descendant certifies or revokes each key of ``chain``. Unlike ``is_forked_chain``, this needs no private key.
    """
    is_unrelated = not chain.key_set.message.list_certified_keys() <= other.key_set.message.list_known_keys()
    return is_unrelated and other.trust_version >= chain.trust_version


def merge_chains(chain: TrustChain, forked: TrustChain, root_keys: PrivateKeys) -> TrustChain:
    """Return a successor of both for a recovering pool: it has the nodes of ``chain``, and reads the logs of either."""
    own, other = chain.key_set.message, forked.key_set.message
    own_secrets, other_secrets = (root_keys.unseal_secrets(item.sealed_secrets) for item in (own, other))
    data_keys = (*other_secrets.data_keys, *own_secrets.data_keys[len(other_secrets.data_keys) :])
    versions = own_secrets.data_key_versions | other_secrets.data_key_versions
    forked_keys = {secret: version for secret, version in versions.items() if secret not in data_keys}
    earlier_keys = [key for key in own.recovery_keys if key not in other.revoked_keys]
    anchors = other.anchor_hashes or ()
    previous = structs.replace(
        other,
        revoked_keys=own.revoked_keys | other.revoked_keys,
        api_authority=own.api_authority,
        # Replay needs the anchors of an earlier merge. An opening uses only the last one.
        anchor_hashes=(*(item for item in own.anchor_hashes or () if item not in anchors), *anchors) or UNSET,
        recovery_keys=tuple(dict.fromkeys([*other.recovery_keys, *earlier_keys])),
    )
    regions, node_count = {index: node.region for index, node in enumerate(own.nodes)}, len(own.nodes)
    if len(set(regions.values())) < other.region_threshold:  # Only `reconcile --allow-one-region` may lower it.
        regions |= {index: node.region for index, node in enumerate(other.nodes)}
        node_count = len(regions)
    change = KeySetChange(
        {
            index: None if node.keys and node.keys.signing_key in other.revoked_keys else node.keys
            for index, node in enumerate(own.nodes)
        },
        regions,
        node_count=node_count,
        is_recovering=True,
        min_number=own.number + 1,
        certificate_cutoffs=merge_cutoffs(*(item.certificate_cutoffs or {} for item in (own_secrets, other_secrets))),
        removal_cutoffs=merge_cutoffs(*(item.removal_cutoffs or {} for item in (own_secrets, other_secrets))),
    )
    key_sets = [*(own_secrets.region_keys or ()), *(other_secrets.region_keys or ())]
    region_keys = tuple({tuple(key.public_key for key in keys): keys for keys in key_sets}.values())
    merged_secrets = structs.replace(
        own_secrets, region_keys=region_keys or UNSET, data_keys=data_keys, forked_data_keys=forked_keys or UNSET
    )
    key_set = _sign_key_set(chain.pool_id, chain.root, root_keys, previous, merged_secrets, change)
    return TrustChain(chain.origin, chain.roots, key_set)
