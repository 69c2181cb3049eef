"""New TLS certificates for the nodes, and new authorities."""

from collections.abc import Iterator
from enum import StrEnum
from pathlib import Path

from msgspec.structs import replace

from coframe.admin.key_changes import open_root_session
from coframe.admin.node_changes import check_pool_directory
from coframe.admin.pki import KeyPair, backdate_authority, create_successor
from coframe.admin.pool_directory import (
    AUTHORITY_DIRECTORY_NAME,
    create_node_authority,
    issue_api_certificate,
    issue_node_certificates,
    list_node_directories,
    load_current_authorities,
)
from coframe.client.transport import PoolClient
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import NodeSettings, read_node_set, read_settings
from coframe.protocol.errors import CoframeError
from coframe.protocol.key_changes import KeySetChange
from coframe.protocol.trust import TrustChain
from coframe.storage.files import PRIVATE_FILE_MODE, fsync_directory, write_file_atomically


class AuthorityStep(StrEnum):
    """In this order, with a rolling restart after each, every node always trusts every other node's certificate."""

    TRUST = "trust"  # Create the next authority, and trust both.
    SWITCH = "switch"  # Issue certificates from the next authority.
    RETIRE = "retire"  # Stop trusting the previous authority.


def _list_certified_nodes(pool_directory: Path) -> Iterator[tuple[NodeDirectory, NodeSettings, list[str]]]:
    """Yield each node's directory, its settings and the other hosts that its certificates must name."""
    directories = list_node_directories(pool_directory)
    # The node.toml of a node that ran in the pool directory during its move still has the old address.
    node_set = max((read_node_set(directory.path) for directory in directories), key=lambda item: item.generation)
    for directory in directories:
        settings = read_settings(directory.path)
        if node_set.generation and settings.node_index < len(node_set.target):
            settings = replace(settings, nodes=node_set.target)
        # Until a move is complete, the same keys must also fit the node at the old address.
        old_addresses = node_set.nodes[settings.node_index :][:1] if node_set.generation else ()
        yield directory, settings, [address.host for address in old_addresses]


def rotate_certificates(pool_directory: Path, step: AuthorityStep | None = None) -> None:
    """Give every node in ``pool_directory`` new key pairs, after ``step``. Repeating a step is harmless."""
    list_node_directories(pool_directory)  # It raises for a directory that is no pool's.
    authorities = load_current_authorities(pool_directory)
    next_path = pool_directory / AUTHORITY_DIRECTORY_NAME / "node-next.pem"
    if step is AuthorityStep.TRUST and not next_path.exists():
        write_file_atomically(next_path, create_node_authority().encode_pem(), PRIVATE_FILE_MODE)
    trusted = None
    if step is None and not next_path.exists():
        authorities = authorities._replace(node=backdate_authority(authorities.node))
        authorities.save(pool_directory)
        trusted = authorities.node.encode_certificate()
    if step is not None:
        if not next_path.exists():
            raise CoframeError(f"no rotation of the authority is in progress; the first step is {AuthorityStep.TRUST}")
        next_authority = KeyPair.read_file(next_path)
        is_switched = authorities.node.certificate == next_authority.certificate
        if step is AuthorityStep.SWITCH:
            authorities = authorities._replace(node=next_authority)
            authorities.save(pool_directory)
        elif step is AuthorityStep.TRUST and not is_switched:
            trusted = authorities.node.encode_certificate() + next_authority.encode_certificate()
        elif step is AuthorityStep.RETIRE and is_switched:
            trusted = next_authority.encode_certificate()
        else:
            expected_step = AuthorityStep.RETIRE if is_switched else AuthorityStep.SWITCH
            raise CoframeError(f"the step is {step}, expected {expected_step}")
    for directory, settings, other_hosts in _list_certified_nodes(pool_directory):
        if trusted is not None:
            write_file_atomically(directory.node_ca_path, trusted, PRIVATE_FILE_MODE)
        issue_node_certificates(directory, settings, authorities, other_hosts)
    if step is AuthorityStep.RETIRE:
        next_path.unlink()
        fsync_directory(next_path.parent)


async def rotate_api_authority(client: PoolClient, pool_directory: Path, root_key_path: Path) -> TrustChain:
    """Replace the authority that sites trust. The key set brings each node its new key pair, so none restarts."""
    check_pool_directory(client, pool_directory, root_key_path)
    if client.credentials.identity.ca_certificate is None:
        raise CoframeError("the pool runs without TLS, so it has no API authority")
    async with open_root_session(client, root_key_path) as session:
        # Stored first, so every certificate that a node may have is of an authority on the stored one's chain.
        authorities = load_current_authorities(pool_directory, session.chain, root_key_path)
        if session.chain.key_set.message.api_authority == authorities.api.encode_certificate().decode():
            authorities = authorities._replace(api=create_successor(authorities.api))
        authorities.save(pool_directory)
        key_pairs = {}
        for directory, settings, other_hosts in _list_certified_nodes(pool_directory):
            key_pair = issue_api_certificate(settings, authorities, other_hosts).encode_pem()
            write_file_atomically(directory.api_key_pair_path, key_pair, PRIVATE_FILE_MODE)
            key_pairs[str(settings.node_index)] = key_pair.decode()
        certificate = authorities.api.encode_certificate().decode()
        change = KeySetChange(
            api_authority=certificate,
            api_key_pairs=key_pairs,
            api_authority_key_pair=authorities.api.encode_pem().decode(),
        )
        return await session.apply_change(change)
