"""The records through which the nodes agree on the archive before any of them evicts a blob."""

from collections.abc import Mapping

from coframe.storage.blobs.archive import S3_SCHEME

ARCHIVE_PREFIX = "nodes/archive/"  # By node index. NO_ARCHIVE is written only if another record exists.
NO_ARCHIVE = b"no archive"


def encode_archive_url(archive_url: str) -> bytes:
    """A directory's path is left out, since each node may mount the file system elsewhere."""
    if archive_url.startswith(S3_SCHEME):
        return archive_url.rstrip("/").encode()
    return b"a directory" if archive_url else NO_ARCHIVE


def list_archives(records: Mapping[str, bytes], node_count: int) -> list[bytes | None]:
    """Return the record of each of the first ``node_count`` nodes, or None. Nodes before 0.4.0 have none."""
    return [records.get(f"{ARCHIVE_PREFIX}{index}") for index in range(node_count)]


def describe_archive_conflict(archives: list[bytes | None], node_index: int) -> str | None:
    """Name a node whose record differs from that of node ``node_index``."""
    own_archive = archives[node_index] or NO_ARCHIVE
    for index, archive in enumerate(archives):
        if archive not in (None, own_archive):
            return (
                f"archive_url names {own_archive.decode()} on node {node_index} and {(archive or b'').decode()} on "
                f"node {index}, so no blob is evicted; give all nodes the same value"
            )
    return None


def describe_missing_archive(archives: list[bytes | None], node_index: int) -> str | None:
    """Name another node's archive that may hold what node ``node_index`` cannot find.

    The nodes of a majority with one archive name none, so that a deleted blob is still reported as not found.
    """
    own_archive = archives[node_index] or NO_ARCHIVE
    if own_archive != NO_ARCHIVE and 2 * archives.count(own_archive) > len(archives):
        return None
    return describe_archive_conflict([None if item == NO_ARCHIVE else item for item in archives], node_index)
