"""The release of this program, and what it says to a program of another release."""

import re

RELEASE = "0.6.0"
OLDEST_SUPPORTED_RELEASE = "0.5.0"  # Of a node or a client that this release talks to.
OLDEST_PEER_RELEASE = "0.6.0"  # Of the other nodes of a node's pool.
RELEASE_HEADER = "Coframe-Release"  # On every request of a client, and on every reply of a node.
UPGRADE_ADVICE = f"in release {RELEASE}; upgrade Coframe on this machine"  # Follows the expected version.

_RELEASE_PATTERN = re.compile(r"([0-9]{1,4})\.([0-9]{1,4})\.([0-9]{1,4})[0-9a-z.+-]{0,20}")


def parse_release(header: str | None) -> str | None:
    """Return None unless ``header`` is a release number."""
    return header if header and _RELEASE_PATTERN.fullmatch(header) else None


def get_release_order(release: str) -> tuple[int, ...]:
    match = _RELEASE_PATTERN.fullmatch(release)
    return tuple(map(int, match.groups())) if match else ()


def is_supported_release(release: str) -> bool:
    return get_release_order(release) >= get_release_order(OLDEST_SUPPORTED_RELEASE)


def describe_mismatch(node_release: str | None) -> str:
    """Return the clause that a client appends to an error which another release may explain. It is empty otherwise."""
    if node_release == RELEASE:
        return ""
    is_node_older = node_release is None or get_release_order(node_release) < get_release_order(RELEASE)
    return (
        f"; the node runs release {node_release or '0.2.0 or older'} and this machine runs {RELEASE}, so upgrade "
        f"Coframe on {'the nodes' if is_node_older else 'this machine'}"
    )
