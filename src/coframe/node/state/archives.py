"""The records through which the nodes agree on the archive before any of them evicts a blob."""

import secrets
from collections.abc import Mapping
from contextlib import suppress

from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import RefusalError, UnavailableError
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.archive import MARKER_PREFIX, S3_SCHEME
from coframe.storage.metadata import MetadataStore

ARCHIVE_PREFIX = "nodes/archive/"  # By node index. NO_ARCHIVE is written only if another record exists.
NO_ARCHIVE = b"no archive"
NODE_MARKER_PREFIX = f"{ARCHIVE_PREFIX}marker/"  # By node index: the marker that the node has written to its archive.
POOL_MARKER_KEY = f"{ARCHIVE_PREFIX}pool_marker"  # Written once: the marker of the archive that has the evicted blobs.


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


class ArchiveMarkers:
    """Identifies this node's archive by its markers. Equal URLs can name two archives, and unequal paths the same one.

    Each method reads the records before it lists the markers, since a marker is written before its record.
    """

    def __init__(self, metadata: MetadataStore, blobs: BlobStore, pool_id: str) -> None:
        self._metadata = metadata
        self._blobs = blobs
        self._pool_id = pool_id
        self._node_index, self._node_count = blobs.peers.node_index, blobs.peers.node_count

    async def publish_marker(self) -> None:
        """The name changes with ``archive_url``, so a directory that the other nodes have left lacks their markers."""
        if (archive := self._blobs.archive) is None:
            return
        options, key = self._blobs.options, f"{NODE_MARKER_PREFIX}{self._node_index}"
        endpoints = sorted(value for name, value in options.archive_options.items() if "endpoint" in name.lower())
        digest = hash_bytes("\n".join([self._pool_id, options.archive_url, *endpoints]).encode())
        marker, record = f"node-{self._node_index}-{digest[:32]}", await self._metadata.get(key)
        if marker not in await archive.list_markers():
            await archive.write_marker(marker)
        if record != marker.encode():
            await self._metadata.transact({key: record}, {key: marker.encode()})

    async def renew_markers(self) -> None:
        """Rewrite this node's marker and the pool's, so that no rule that deletes old objects deletes them."""
        if (archive := self._blobs.archive) is None:
            return
        records = await self._metadata.get_prefix(ARCHIVE_PREFIX)
        keys = (POOL_MARKER_KEY, f"{NODE_MARKER_PREFIX}{self._node_index}")
        for marker in {records[key].decode() for key in keys if key in records} & await archive.list_markers():
            await archive.write_marker(marker)

    async def describe_wrong_archive(self) -> str | None:
        """Return why a blob that this node's archive lacks may be in another, or None if it is gone."""
        return await self._describe_conflict(await self._metadata.get_prefix(ARCHIVE_PREFIX))

    async def prepare_eviction(self) -> None:
        """Raise ``UnavailableError`` unless this node has the pool's archive. The first eviction records that."""
        records = await self._metadata.get_prefix(ARCHIVE_PREFIX)
        if conflict := await self._describe_conflict(records):
            raise UnavailableError(conflict)
        if POOL_MARKER_KEY in records or (archive := self._blobs.archive) is None:
            return
        # A node before 0.4.0 publishes nothing, and full disks must not stop the rounds during an upgrade.
        unknown_count = list_archives(records, self._node_count).count(None)
        markers = await archive.list_markers()
        shared_count = 1 + sum(marker in markers for marker in self._get_other_markers(records).values())
        if 2 * (shared_count + unknown_count) <= self._node_count:
            await self.publish_marker()  # Its error is the cause if the archive is read-only.
            raise UnavailableError(
                f"{shared_count} of {self._node_count} nodes have written to the archive "
                f"{self._blobs.options.archive_url}, expected a majority, so no blob is evicted"
            )
        if 2 * shared_count > self._node_count:
            await archive.write_marker(marker := f"pool-{secrets.token_hex(16)}")
            with suppress(RefusalError):  # A pool whose metadata is full still needs its disk space.
                await self._metadata.transact({POOL_MARKER_KEY: None}, {POOL_MARKER_KEY: marker.encode()})

    def _get_other_markers(self, records: Mapping[str, bytes]) -> dict[int, str]:
        return {
            index: records[key].decode()
            for index, archive in enumerate(list_archives(records, self._node_count))
            if index != self._node_index
            and archive != NO_ARCHIVE
            and (key := f"{NODE_MARKER_PREFIX}{index}") in records
        }

    async def _describe_conflict(self, records: Mapping[str, bytes]) -> str | None:
        url, archives = self._blobs.options.archive_url, list_archives(records, self._node_count)
        archives[self._node_index] = encode_archive_url(url)  # This node's own record may be outdated.
        if (conflict := describe_missing_archive(archives, self._node_index)) or self._blobs.archive is None:
            return conflict
        markers, other_markers = await self._blobs.archive.list_markers(), self._get_other_markers(records)
        if (pool_marker := records.get(POOL_MARKER_KEY, b"").decode()) and pool_marker not in markers:
            return (
                f"the archive {url} of node {self._node_index} lacks {MARKER_PREFIX}/{pool_marker}, so it is not the "
                "one with the evicted blobs, and the node evicts nothing; correct archive_url, or copy all of that "
                "archive into this one, or, if that archive is lost, create an empty object with this key"
            )
        absent_nodes = [index for index, marker in other_markers.items() if marker not in markers]
        if absent_nodes and 2 * (1 + len(other_markers) - len(absent_nodes)) <= self._node_count:
            return (
                f"the archive {url} of node {self._node_index} lacks the marker that node {absent_nodes[0]} has "
                f"written to its own, so node {self._node_index} evicts nothing; give all nodes the same archive"
            )
        return None
