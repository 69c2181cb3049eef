"""``nodes.hashes``: release 0.4.0's checksum of ``nodes.json``, and a restore's mark that such a file predates it.

A node deletes the file at its first start.
"""

import re
from pathlib import Path

from msgspec.structs import replace

from coframe.node.settings import NODE_SET_FILE_NAME, NODE_SET_HASHES_FILE_NAME, read_node_set
from coframe.protocol.encoding import encode_message, hash_bytes
from coframe.protocol.nodes import NodeSet
from coframe.storage.files import PRIVATE_FILE_MODE, write_file_atomically
from coframe.storage.record_file import CorruptFileError, is_record


def mark_node_set_absent(node_directory: Path) -> None:
    content = f"{hash_bytes(b'')}\ngeneration 0\n".encode()
    write_file_atomically(node_directory / NODE_SET_HASHES_FILE_NAME, content, PRIVATE_FILE_MODE)


def check_node_set(node_directory: Path) -> tuple[bool, NodeSet | None]:
    """Return whether ``nodes.json`` is absent or as it was hashed, and a node set that should replace it, if any.

    A release before 0.4.0 ignores ``nodes.hashes``. If a field besides a higher generation differs, it has saved the
    file. If only the generation differs, it has cancelled a change, or that field is corrupt. The hashed generation
    is then right or outdated, and the node adopts a later one from the metadata.
    """
    path, hashes_path = node_directory / NODE_SET_FILE_NAME, node_directory / NODE_SET_HASHES_FILE_NAME
    if not path.exists():
        return True, None
    try:
        node_set, content = read_node_set(node_directory), path.read_bytes()
    except CorruptFileError:
        return False, None
    if not hashes_path.exists() or hash_bytes(content).encode() in (hashes := hashes_path.read_bytes()):
        return True, None if is_record(content) else node_set
    if is_record(content):
        return False, node_set
    match = re.search(rb"^generation (\d{1,16})$", hashes, re.MULTILINE)
    if match is None or node_set.generation <= int(match[1]):
        return False, None
    candidates = (replace(node_set, generation=number) for number in range(int(match[1]), -1, -1))
    return False, next((item for item in candidates if hash_bytes(encode_message(item)).encode() in hashes), node_set)
