"""The records through which the nodes agree on the archive before any of them evicts a blob."""

import re
import secrets
from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import NamedTuple

from coframe.node.recovery.pool_log import PoolLog, RecoveringError
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import RefusalError, UnavailableError
from coframe.storage.blobs import BlobStore
from coframe.storage.blobs.archive import MARKER_PREFIX, S3_SCHEME
from coframe.storage.metadata import MetadataStore

ARCHIVE_PREFIX = "nodes/archive/"  # By node index. NO_ARCHIVE is written only if another record exists.
NO_ARCHIVE = b"no archive"
NODE_MARKER_PREFIX = f"{ARCHIVE_PREFIX}marker/"  # By node index: the marker that the node has written to its archive.
# The marker of the archive that has the evicted blobs. It is in the pool log, so a restored pool has it too.
POOL_MARKER_KEY = f"{ARCHIVE_PREFIX}pool_marker"
POOL_MARKER_PATTERN = re.compile(r"pool-([0-9a-f]+)(?:-([0-9]+))?")


class PoolMarker(NamedTuple):
    """A copy of the archive lacks the markers of later evictions."""

    archive_id: str
    round_number: int  # The newest that had ended at an eviction. Release 0.4.0 wrote none, which counts as 0.

    @property
    def name(self) -> str:
        return f"pool-{self.archive_id}-{self.round_number}" if self.round_number else f"pool-{self.archive_id}"

    def is_covered(self, markers: Iterable["PoolMarker"]) -> bool:
        return any(item.archive_id == self.archive_id and item.round_number >= self.round_number for item in markers)


def _parse_pool_markers(names: Iterable[str]) -> list[PoolMarker]:
    matches = filter(None, map(POOL_MARKER_PATTERN.fullmatch, names))
    return [PoolMarker(match[1], int(match[2] or 0)) for match in matches]


def _get_pool_marker(records: Mapping[str, bytes]) -> PoolMarker | None:
    return next(iter(_parse_pool_markers([records.get(POOL_MARKER_KEY, b"").decode()])), None)


def encode_archive_url(archive_url: str) -> bytes:
    """A directory's path is left out, since each node may mount the file system elsewhere."""
    if archive_url.startswith(S3_SCHEME):
        return archive_url.rstrip("/").encode()
    return b"a directory" if archive_url else NO_ARCHIVE


def list_archives(records: Mapping[str, bytes], node_count: int) -> list[bytes | None]:
    """Return the record of each of the first ``node_count`` nodes, or None."""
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

    def __init__(self, metadata: MetadataStore, log: PoolLog, blobs: BlobStore, pool_id: str) -> None:
        self._log = log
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
        names, recorded = await archive.list_markers(), _get_pool_marker(records)
        renewed = {item.name for item in _parse_pool_markers(names) if recorded and recorded.is_covered([item])}
        for name in names & {*renewed, records.get(f"{NODE_MARKER_PREFIX}{self._node_index}", b"").decode()}:
            await archive.write_marker(name)

    async def describe_wrong_archive(self) -> str | None:
        """Return why a blob that this node's archive lacks may be in another, or None if it is gone."""
        if self._blobs.archive is not None and not (await self._log.refresh()).is_serving:
            return "the pool is recovering the record that identifies its archive"
        return await self._describe_conflict(await self._metadata.get_prefix(ARCHIVE_PREFIX))

    async def require_pool_archive(self) -> None:
        """Raise ``UnavailableError`` if this node's archive is another than the pool's, which may have a missing blob.

        In a recovery, the adopted log's records must be installed.
        """
        if self._blobs.archive is not None:
            records = await self._metadata.get_prefix(ARCHIVE_PREFIX)
            if conflict := self._describe_missing_marker(records, await self._blobs.archive.list_markers()):
                raise UnavailableError(conflict)

    async def prepare_eviction(self, ended_round_number: int) -> None:
        """Raise ``UnavailableError`` unless this node has the pool's archive, and record that it gets more blobs."""
        if not (await self._log.refresh()).is_serving:
            raise RecoveringError
        records = await self._metadata.get_prefix(ARCHIVE_PREFIX)
        if conflict := await self._describe_conflict(records):
            raise UnavailableError(conflict)
        recorded, archive = _get_pool_marker(records), self._blobs.archive
        if archive is None or (recorded is not None and recorded.round_number >= ended_round_number):
            return
        names = await archive.list_markers()
        shared_count = 1 + sum(marker in names for marker in self._get_other_markers(records).values())
        if recorded is None and 2 * shared_count <= self._node_count:
            await self.publish_marker()  # Its error is the cause if the archive is read-only.
            raise UnavailableError(
                f"{shared_count} of {self._node_count} nodes have written to the archive "
                f"{self._blobs.options.archive_url}, expected a majority, so no blob is evicted"
            )
        marker = PoolMarker(recorded.archive_id if recorded else secrets.token_hex(16), ended_round_number)
        await archive.write_marker(marker.name)
        with suppress(RefusalError):  # A pool whose metadata is full still needs its disk space.
            expected, puts = {POOL_MARKER_KEY: records.get(POOL_MARKER_KEY)}, {POOL_MARKER_KEY: marker.name.encode()}
            await self._log.transact(expected, puts, event="archive_changed")
            for earlier in _parse_pool_markers(names):
                if earlier != marker and earlier.is_covered([marker]):
                    await archive.delete_marker(earlier.name)

    def _get_other_markers(self, records: Mapping[str, bytes]) -> dict[int, str]:
        return {
            index: records[key].decode()
            for index, archive in enumerate(list_archives(records, self._node_count))
            if index != self._node_index
            and archive != NO_ARCHIVE
            and (key := f"{NODE_MARKER_PREFIX}{index}") in records
        }

    def _describe_missing_marker(self, records: Mapping[str, bytes], markers: Iterable[str]) -> str | None:
        if (pool_marker := _get_pool_marker(records)) is None or pool_marker.is_covered(_parse_pool_markers(markers)):
            return None
        return (
            f"the archive {self._blobs.options.archive_url} of node {self._node_index} lacks "
            f"{MARKER_PREFIX}/{pool_marker.name}, so it is another archive or an outdated copy, and the node evicts "
            "nothing; correct archive_url, or copy all of the pool's archive into this one, or, if that is lost, "
            "create an empty object with this key"
        )

    async def _describe_conflict(self, records: Mapping[str, bytes]) -> str | None:
        url, archives = self._blobs.options.archive_url, list_archives(records, self._node_count)
        archives[self._node_index] = encode_archive_url(url)  # This node's own record may be outdated.
        if (conflict := describe_missing_archive(archives, self._node_index)) or self._blobs.archive is None:
            return conflict
        markers, other_markers = await self._blobs.archive.list_markers(), self._get_other_markers(records)
        if conflict := self._describe_missing_marker(records, markers):
            return conflict
        absent_nodes = [index for index, marker in other_markers.items() if marker not in markers]
        if absent_nodes and 2 * (1 + len(other_markers) - len(absent_nodes)) <= self._node_count:
            return (
                f"the archive {url} of node {self._node_index} lacks the marker that node {absent_nodes[0]} has "
                f"written to its own, so node {self._node_index} evicts nothing; give all nodes the same archive"
            )
        return None
