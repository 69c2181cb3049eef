"""New certificates for the nodes, and a new node authority."""

from enum import StrEnum
from pathlib import Path

from msgspec.structs import replace

from coframe.admin.pki import KeyPair, backdate_authority
from coframe.admin.pool_directory import (
    AUTHORITY_DIRECTORY_NAME,
    create_node_authority,
    issue_node_certificates,
    list_node_directories,
    load_authorities,
)
from coframe.node.settings import read_node_set, read_settings
from coframe.protocol.errors import CoframeError
from coframe.storage.files import PRIVATE_FILE_MODE, fsync_directory, write_file_atomically


class AuthorityStep(StrEnum):
    """In this order, with a rolling restart after each, every node always trusts every other node's certificate."""

    TRUST = "trust"  # Create the next authority, and trust both.
    SWITCH = "switch"  # Issue certificates from the next authority.
    RETIRE = "retire"  # Stop trusting the previous authority.


def rotate_certificates(pool_directory: Path, step: AuthorityStep | None = None) -> None:
    """Give every node in ``pool_directory`` new key pairs, after ``step``. Repeating a step is harmless."""
    directories, authorities = list_node_directories(pool_directory), load_authorities(pool_directory)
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
    # The node.toml of a node that ran in the pool directory during its move still has the old address.
    node_set = max((read_node_set(directory.path) for directory in directories), key=lambda item: item.generation)
    for directory in directories:
        if trusted is not None:
            write_file_atomically(directory.node_ca_path, trusted, PRIVATE_FILE_MODE)
        settings = read_settings(directory.path)
        if node_set.generation and settings.node_index < len(node_set.target):
            settings = replace(settings, nodes=node_set.target)
        # Until a move is complete, the same keys must also fit the node at the old address.
        old_addresses = node_set.nodes[settings.node_index :][:1] if node_set.generation else ()
        issue_node_certificates(directory, settings, authorities, [address.host for address in old_addresses])
    if step is AuthorityStep.RETIRE:
        next_path.unlink()
        fsync_directory(next_path.parent)
