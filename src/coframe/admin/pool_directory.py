"""Creates a pool: a directory for each node, the administrator's credentials and the certificate authorities."""

import os
import secrets
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from types import MappingProxyType
from typing import Any, NamedTuple

import msgspec

from coframe.admin.founding import ADMINISTRATOR_NAME, create_chain, save_pool_id, sign_founding
from coframe.admin.pki import KeyPair, create_authority, is_current_authority, issue_certificate
from coframe.admin.ports import allocate_loopback_address
from coframe.admin.retired_certificates import compute_current_cutoff, read_cutoffs, read_key_set_cutoffs, save_cutoffs
from coframe.admin.root_key import check_regions, create_root_key, get_root_key_path, read_root_key
from coframe.aggregation.definition import PoolDefinition
from coframe.client.credentials import CREDENTIALS_FILE_NAME, Credentials, load_credentials, save_credentials
from coframe.formats import get_round_format
from coframe.node.node_directory import NodeDirectory, NodeSecrets, PoolRecord, get_node_directory
from coframe.node.ownership import build_owner, write_owner
from coframe.node.pool_founding import accept_founding, build_offer, create_nonce
from coframe.node.settings import (
    SETTINGS_FILE_NAME,
    NodeOptions,
    NodeSettings,
    read_node_set,
    read_settings_file,
    save_node_set,
    save_settings,
)
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.encoding import Bytes, encode_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.key_offers import format_certificate_name, merge_cutoffs
from coframe.protocol.members import Member, PoolIdentity, Role
from coframe.protocol.nodes import NODE_COUNTS, NodeAddress, NodeSet
from coframe.protocol.rounds import ZERO_DIGEST, Revision, hash_commitment_list
from coframe.protocol.signatures import SigningKey
from coframe.protocol.trust import TrustChain
from coframe.storage.blobs import store_local_blob
from coframe.storage.files import PRIVATE_DIRECTORY_MODE, PRIVATE_FILE_MODE, create_directory, write_file_atomically

ADMIN_DIRECTORY_NAME = "admin"
AUTHORITY_DIRECTORY_NAME = "authority"
INCOMPLETE_MARKER_NAME = ".coframe-incomplete"  # Lets a repeated command write its output directory again.


class Authorities(NamedTuple):
    api: KeyPair
    node: KeyPair
    cutoffs: Mapping[str, int] = MappingProxyType({})  # No new API certificate expires before that of its node.

    def save(self, pool_directory: Path) -> None:
        directory = pool_directory / AUTHORITY_DIRECTORY_NAME
        create_directory(directory, PRIVATE_DIRECTORY_MODE)
        write_file_atomically(directory / "api.pem", self.api.encode_pem(), PRIVATE_FILE_MODE)
        write_file_atomically(directory / "node.pem", self.node.encode_pem(), PRIVATE_FILE_MODE)
        save_cutoffs(directory, self.cutoffs)
        write_file_atomically(pool_directory / "api-ca.pem", self.api.encode_certificate(), PRIVATE_FILE_MODE)


def create_node_authority() -> KeyPair:
    return create_authority(f"Coframe node authority {secrets.token_hex(8)}")


def load_authorities(pool_directory: Path) -> Authorities:
    directory = pool_directory / AUTHORITY_DIRECTORY_NAME
    api, node = (KeyPair.read_file(directory / name) for name in ("api.pem", "node.pem"))
    return Authorities(api, node, read_cutoffs(directory))


def retire_certificates(pool_directory: Path, node_indices: Iterable[int], credentials_directory: Path | None) -> None:
    """Let only those API certificates of ``node_indices`` offer a key that are issued after this call."""
    for path in (credentials_directory, pool_directory / ADMIN_DIRECTORY_NAME):
        # A command in another copy of the pool directory may have stored later cutoffs in these credentials.
        save_cutoffs(pool_directory / AUTHORITY_DIRECTORY_NAME, read_cutoffs(path))
    directory = pool_directory / AUTHORITY_DIRECTORY_NAME
    # The credentials get no other stored cutoff, since it may be that of a removal that is later cancelled.
    stored, cutoffs = read_cutoffs(directory), dict[str, int]()
    for index in node_indices:
        expiry_s, path = 0, NodeDirectory(get_node_directory(pool_directory, index)).api_key_pair_path
        with suppress(FileNotFoundError, CoframeError):  # The clock may have been set back since that was issued.
            expiry_s = int(KeyPair.read_file(path).certificate.not_valid_after_utc.timestamp())
        cutoffs[str(index)] = max(compute_current_cutoff(), expiry_s + 1, stored.get(str(index), 0) + 1)
    save_cutoffs(directory, cutoffs)
    for path in filter(None, (credentials_directory, pool_directory / ADMIN_DIRECTORY_NAME)):
        if (path / CREDENTIALS_FILE_NAME).exists() and os.access(path, os.W_OK):
            save_cutoffs(path, cutoffs)


def load_current_authorities(
    pool_directory: Path, chain: TrustChain | None = None, root_key_path: Path | None = None
) -> Authorities:
    """Return the authorities with the API authority of ``chain``, which by default is that of ``admin/``.

    A copy of the pool directory can precede a rotation. The key set then has the authority, sealed for the root key.
    The key set's cutoffs apply too, since they may come from a clock that was ahead of this one.
    """
    authorities, admin_directory = load_authorities(pool_directory), pool_directory / ADMIN_DIRECTORY_NAME
    root_key_path = root_key_path or get_root_key_path(admin_directory)
    authorities = authorities._replace(cutoffs=merge_cutoffs(authorities.cutoffs, read_key_set_cutoffs(root_key_path)))
    if chain is None and (admin_directory / CREDENTIALS_FILE_NAME).exists():
        chain = load_credentials(admin_directory).trust_root.chain
    if chain is None or (certificate := (key_set := chain.key_set.message).api_authority) is None:
        return authorities
    if is_current_authority(authorities.api, certificate):
        return authorities
    root_key = read_root_key(root_key_path)
    if root_key and (pem := root_key.find_keys(chain).unseal_secrets(key_set.sealed_secrets).api_authority):
        return authorities._replace(api=KeyPair.decode_pem(pem.encode(), root_key.path))
    raise CoframeError(
        f"{pool_directory / AUTHORITY_DIRECTORY_NAME} lacks the pool's API authority, that of key set "
        f"{key_set.number}, so nothing was changed; copy api.pem from the pool directory in which "
        f"`coframe pool rotate-api-authority` last ran{'' if root_key else ', or provide the root key'}"
    )


def list_node_directories(pool_directory: Path) -> list[NodeDirectory]:
    """Return the directories of the pool's nodes, including those that are being added or removed."""
    first_path = get_node_directory(pool_directory, 0)
    if not (first_path / SETTINGS_FILE_NAME).exists():
        raise CoframeError(f"{first_path / SETTINGS_FILE_NAME} is missing; give the directory of `pool init`")
    node_set = read_node_set(first_path)
    node_count = max(len(node_set.nodes), len(node_set.target))
    paths = (get_node_directory(pool_directory, index) for index in range(node_count))
    return [NodeDirectory(path) for path in paths if (path / SETTINGS_FILE_NAME).exists()]


def list_restorable_node_counts(pool_directory: Path) -> list[int]:
    """Return the last requested count, preceded by the count before it if the request was a growth."""
    node_set = read_node_set(get_node_directory(pool_directory, 0))
    return sorted({node_set.smaller_count, len(node_set.target)})


def read_target_settings(pool_directory: Path, node_count: int | None = None) -> list[NodeSettings]:
    """Return the settings of the nodes that the administrator has last requested, or of the first ``node_count``."""
    if node_count is not None and node_count not in (counts := list_restorable_node_counts(pool_directory)):
        raise CoframeError(
            f"the node count is {node_count}, expected one of {counts}: the last requested count, or the count before "
            "that request if it was an `add-node`"
        )
    target = read_node_set(get_node_directory(pool_directory, 0)).target[:node_count]
    paths = (get_node_directory(pool_directory, index) for index in range(len(target)))
    return [msgspec.structs.replace(read_settings_file(path), nodes=target) for path in paths]


def issue_api_certificate(settings: NodeSettings, authorities: Authorities, other_hosts: Sequence[str] = ()) -> KeyPair:
    hosts = [settings.address.host, *other_hosts, *(settings.api_aliases or ())]
    name, cutoff = format_certificate_name(settings.node_index), authorities.cutoffs.get(str(settings.node_index), 0)
    return issue_certificate(authorities.api, name, hosts, is_client=False, min_expiry_s=cutoff)


def issue_node_certificates(
    directory: NodeDirectory, settings: NodeSettings, authorities: Authorities, other_hosts: Sequence[str] = ()
) -> None:
    """Write new API and node key pairs, which are also valid for ``other_hosts``."""
    name, hosts = (
        format_certificate_name(settings.node_index),
        list(dict.fromkeys([settings.address.host, *other_hosts])),
    )
    api_key_pair = issue_api_certificate(settings, authorities, other_hosts)
    node_key_pair = issue_certificate(authorities.node, name, hosts, is_client=True)
    write_file_atomically(directory.api_key_pair_path, api_key_pair.encode_pem(), PRIVATE_FILE_MODE)
    write_file_atomically(directory.node_key_pair_path, node_key_pair.encode_pem(), PRIVATE_FILE_MODE)


def write_node_directory(
    directory: NodeDirectory,
    settings: NodeSettings,
    record: PoolRecord,
    node_secrets: NodeSecrets,
    authorities: Authorities,
    node_set: NodeSet | None = None,
) -> None:
    """Write everything that a node keeps outside its data directory."""
    create_directory(directory.keys_directory, PRIVATE_DIRECTORY_MODE)
    directory.save_pool_record(msgspec.structs.replace(record, requires_owners=True))
    write_file_atomically(directory.secrets_path, encode_message(node_secrets), PRIVATE_FILE_MODE)
    write_file_atomically(directory.node_ca_path, authorities.node.encode_certificate(), PRIVATE_FILE_MODE)
    issue_node_certificates(directory, settings, authorities)
    if node_set is not None and node_set.generation:
        save_node_set(directory.path, node_set)
    save_settings(directory.path, settings)  # Last, because a node can start once this file exists.


def claim_blob_directory(directory: NodeDirectory, node_index: int) -> None:
    """The node claims its other volumes itself, so a copy of this directory never relabels another pool's metadata."""
    create_directory(directory.data_directory, PRIVATE_DIRECTORY_MODE)
    write_owner(directory.blobs_directory, build_owner(directory, node_index))


def check_empty_directory(directory: Path) -> None:
    if directory.exists() and any(directory.iterdir()):
        raise CoframeError(f"{directory} is not empty; choose a new directory")


def build_genesis(definition: PoolDefinition) -> tuple[Revision, dict[BlobRef, Bytes]]:
    """Return revision 0 and the blobs that it depends on."""
    config_bytes = encode_message(definition.config)
    weights_bytes = definition.genesis_weights.astype("<i4", copy=False).tobytes()
    config = describe_blob(BlobKind.RECORD, 0, config_bytes)
    weights = describe_blob(BlobKind.REVISION, 0, weights_bytes)
    genesis = Revision(
        number=0,
        parent_hash=ZERO_DIGEST,
        round_number=0,
        config=config,
        accepted_hash=hash_commitment_list(()),
        base_revision=0,
        weights=weights,
        update=None,
    )
    return genesis, {config: config_bytes, weights: weights_bytes, **definition.get_blobs()}


def build_node_settings(
    node_count: int,
    tls: bool = True,
    addresses: Sequence[NodeAddress] | None = None,
    options: NodeOptions | Sequence[NodeOptions] | None = None,
) -> list[NodeSettings]:
    if node_count not in NODE_COUNTS:
        raise CoframeError(f"node_count is {node_count}, expected one of {NODE_COUNTS}")
    nodes = tuple(addresses or (allocate_loopback_address() for _ in range(node_count)))
    node_options = options if isinstance(options, Sequence) else [options or NodeOptions()] * node_count
    if {len(nodes), len(node_options)} != {node_count}:
        raise CoframeError(f"got {len(nodes)} addresses and {len(node_options)} options, expected {node_count} of each")
    return [
        NodeSettings(node_index=node_index, nodes=nodes, tls=tls, **msgspec.structs.asdict(node_options[node_index]))
        for node_index in range(node_count)
    ]


def write_pool_directory(
    directory: Path,
    definition: PoolDefinition,
    node_count: int,
    tls: bool = True,
    addresses: Sequence[NodeAddress] | None = None,
    options: NodeOptions | Sequence[NodeOptions] | None = None,
    last_round: int | None = None,
    regions: Sequence[str] = (),
) -> PoolIdentity:
    """Write ``node-I/``, ``admin/`` and ``authority/`` in ``directory``. The pool has no ID until it is founded.

    Without ``addresses``, the nodes get free loopback ports. ``options`` is one value for all nodes, or one for each.
    Without ``regions``, each node is its own region.
    """
    check_empty_directory(directory)
    get_round_format(definition.config.version).check_config(definition.config)
    all_settings = build_node_settings(node_count, tls, addresses, options)
    check_regions(regions, node_count)
    admin_directory, administrator_key = directory / ADMIN_DIRECTORY_NAME, SigningKey.generate()
    create_directory(directory)
    create_directory(admin_directory, PRIVATE_DIRECTORY_MODE)
    directory_id = create_root_key(get_root_key_path(admin_directory), regions)
    authorities = Authorities(create_authority(f"Coframe API authority {directory_id[:16]}"), create_node_authority())
    ca_certificate = authorities.api.encode_certificate().decode() if tls else None
    genesis, blobs = build_genesis(definition)
    node_directories = [NodeDirectory(get_node_directory(directory, index)) for index in range(node_count)]
    identity = PoolIdentity(
        pool_id=directory_id,
        node_urls=tuple(settings.get_api_url(settings.node_index) for settings in all_settings),
        ca_certificate=ca_certificate,
    )
    administrator = Member(ADMINISTRATOR_NAME, Role.ADMINISTRATOR, administrator_key.public_key)
    record = PoolRecord(identity, genesis, administrator, last_round)
    node_secrets = NodeSecrets(None, secrets.token_hex(32))

    authorities.save(directory)
    for node_directory, settings in zip(node_directories, all_settings, strict=True):
        write_node_directory(node_directory, settings, record, node_secrets, authorities)
        claim_blob_directory(node_directory, settings.node_index)
        for blob, data in blobs.items():
            store_local_blob(node_directory.blobs_directory, blob, data)
    unfounded_identity = msgspec.structs.replace(identity, root_fingerprint=directory_id)
    save_credentials(admin_directory, Credentials(unfounded_identity, ADMINISTRATOR_NAME, administrator_key))
    return identity


def found_local_pool(directory: Path) -> Credentials:
    """Found the pool through its files instead of the network, and return the administrator's credentials.

    The node directories are then a running pool's disks, and a copy of them is a snapshot.
    """
    admin_directory, nodes = directory / ADMIN_DIRECTORY_NAME, list_node_directories(directory)
    for node in nodes:
        create_nonce(node)
    chain = create_chain(admin_directory, [build_offer(node, read_settings_file(node.path)) for node in nodes])
    founding = sign_founding(load_credentials(admin_directory), chain)
    for node in nodes:
        accept_founding(node, founding)
    return save_pool_id(admin_directory, chain)


def create_pool(directory: Path, definition: PoolDefinition, *arguments: Any, **options: Any) -> Credentials:
    """``write_pool_directory`` and ``found_local_pool``, for nodes that run in ``directory``."""
    write_pool_directory(directory, definition, *arguments, **options)
    return found_local_pool(directory)
