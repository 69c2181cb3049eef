"""The durable pieces on one node's disk. ``docs/formats/blobs.md`` specifies the files.

All methods block. Any number of threads and processes may call them at once.
"""

import fcntl
import os
import re
import secrets
import struct
import time
from array import array
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path

import structlog
from blake3 import blake3
from xxhash import xxh3_64_intdigest

from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import IntegrityError, Reason, RefusalError
from coframe.storage.blobs.erasure import MAX_SHARD_COUNT, encode_chunks
from coframe.storage.blobs.file_io import (
    convert_damage_errors,
    list_names,
    open_descriptor,
    read_range,
    write_parts,
    write_range,
)
from coframe.storage.blobs.layout import FULL_COPY, MAX_DATA_SHARD_COUNT, STRIPE_SIZE, Piece, count_stripes
from coframe.storage.blobs.options import StorageOptions
from coframe.storage.blobs.space import SpaceMonitor, WriteClass, select_write_class
from coframe.storage.blobs.stripes import get_stripe
from coframe.storage.blobs.working_copies import WorkingCopies
from coframe.storage.crash_points import CrashPoint, reach_crash_point
from coframe.storage.files import create_directory, fsync_directory, is_path_present

PIECES_DIRECTORY_NAME = "pieces-v1"
QUARANTINE_DIRECTORY_NAME = "quarantine"
SHARD_SAMPLE_COUNT = 16
MAX_PARTIAL_IDLE_S = 10.0
MAX_VERIFIED_FILE_COUNT = 1024
STRIPES_PER_FLUSH = (96 << 20) // STRIPE_SIZE  # An fsync of etcd on the same disk waits for all unflushed bytes.
BLOCK_SIZE = 256 << 10  # Each download of a full copy holds one block. It divides a stripe.
KINDS_BY_NUMBER = (BlobKind.SUBMISSION, BlobKind.REVISION, BlobKind.RECORD)  # As in a quarantined name.
_CHECKSUM = struct.Struct("<Q")
_PIECE_NAME = re.compile(r"([0-9a-f]{64})-([0-9]+)\.k([1-4])")

logger = structlog.get_logger()


def get_submission_directory(blobs_directory: Path) -> Path:
    """Return the directory under which a node keeps its pieces of payloads and audit answers."""
    return blobs_directory / PIECES_DIRECTORY_NAME / BlobKind.SUBMISSION


def create_transfer_id() -> str:
    return secrets.token_hex(16)


def _parse_piece_name(name: str, kind: BlobKind, round_number: int) -> Piece | None:
    match = _PIECE_NAME.fullmatch(name)
    return Piece(BlobRef(kind, round_number, match[1], int(match[2])), int(match[3])) if match else None


def parse_quarantined_name(name: str) -> Piece | None:
    fields = name.split("-")
    if len(fields) < 3 or not all(field.isdecimal() for field in fields[:-2]):
        return None
    # Earlier releases wrote no kind. What they quarantined by mistake were shards, and so submissions.
    kind = KINDS_BY_NUMBER[int(fields[1]) % len(KINDS_BY_NUMBER)] if len(fields) > 3 else BlobKind.SUBMISSION
    return _parse_piece_name("-".join(fields[-2:]), kind, int(fields[0]))


def _read_chunk(path: Path, piece: Piece, stripe_index: int) -> tuple[memoryview, int | None]:
    """Return a chunk and its stored checksum. A full copy has no checksums."""
    chunk = allocate_buffer(piece.get_chunk_size(stripe_index))
    read_range(path, piece.get_chunk_offset(stripe_index), chunk, is_direct=True)
    if piece.is_full_copy:
        return chunk, None
    checksum = memoryview(bytearray(_CHECKSUM.size))
    read_range(path, piece.size + stripe_index * _CHECKSUM.size, checksum)
    return chunk, _CHECKSUM.unpack(checksum)[0]


def infer_node_indices(blobs_directory: Path) -> set[int]:
    """Return the nodes that wrote a sample of the shards, quarantined ones included. Changes no file."""
    indices = set()
    for paths in (
        get_submission_directory(blobs_directory).glob("*/*.k[2-4]"),
        (blobs_directory / QUARANTINE_DIRECTORY_NAME).glob("*.k[2-4]"),
    ):
        for path in islice(paths, SHARD_SAMPLE_COUNT):
            # A checksum depends on the node's index, but on neither the blob's kind nor its round.
            if piece := _parse_piece_name("-".join(path.name.split("-")[-2:]), BlobKind.SUBMISSION, 0):
                with suppress(IntegrityError, OSError):
                    chunk, checksum = _read_chunk(path, piece, 0)
                    indices |= {i for i in range(MAX_SHARD_COUNT) if piece.compute_checksum(i, 0, chunk) == checksum}
    return indices


class PieceDirectory:
    """A piece is written under a temporary name. Its final name exists only once its content is durable."""

    def __init__(self, path: Path, node_index: int, options: StorageOptions) -> None:
        self.path = path
        self.node_index = node_index
        self.partial_directory = path / "partial"
        self.quarantine_directory = path / QUARANTINE_DIRECTORY_NAME
        self._durable_directories: set[str] = set()
        # The version of each file that passed its check, and for a full copy the checksums of its blocks.
        self._verified_files: dict[Piece, tuple[tuple[int, int, int], Sequence[int]]] = {}
        create_directory(path)
        self.create_directories()
        self.space = SpaceMonitor(path, options)
        self.working_copies = WorkingCopies(path, self.space)

    def create_directories(self) -> None:
        for directory in (self.partial_directory, self.quarantine_directory):
            directory.mkdir(exist_ok=True)

    def get_round_directory(self, kind: BlobKind, round_number: int) -> Path:
        return Path(self._format_round_directory(kind, round_number))

    def get_path(self, piece: Piece) -> Path:
        return Path(self._format_path(piece))

    def list_codes(self, blob: BlobRef) -> list[int]:
        """Return the data shard counts of the pieces of ``blob`` that this node holds."""
        codes = range(1, MAX_DATA_SHARD_COUNT + 1)
        return [code for code in codes if is_path_present(self._format_path(Piece(blob, code)))]

    def list_rounds(self) -> list[int]:
        kind_directories = (self.path / PIECES_DIRECTORY_NAME / kind for kind in BlobKind)
        return sorted({int(name) for path in kind_directories for name in list_names(path) if name.isdecimal()})

    def list_pieces(self, round_number: int) -> list[Piece]:
        return [
            piece
            for kind in BlobKind
            for name in list_names(self.get_round_directory(kind, round_number))
            if (piece := _parse_piece_name(name, kind, round_number))
        ]

    def begin_piece(self, piece: Piece, transfer_id: str, may_use_reserve: bool) -> None:
        """Allocates nothing: in a burst, the whole pieces and the working copies of all uploads would not fit."""
        self.space.require_space(piece.size, select_write_class(piece.blob, may_use_reserve))
        os.close(os.open(self._get_partial_path(piece, transfer_id), os.O_WRONLY | os.O_CREAT, 0o666))

    def write_chunk(
        self, piece: Piece, transfer_id: str, stripe_index: int, chunk: memoryview, may_use_reserve: bool
    ) -> None:
        write_class = min(select_write_class(piece.blob, may_use_reserve), WriteClass.STARTED_PAYLOAD)
        self.space.claim_space(len(chunk), write_class)
        path = self._get_partial_path(piece, transfer_id)
        write_range(path, piece.get_chunk_offset(stripe_index), chunk, is_direct=True)

    def append_chunk(
        self, piece: Piece, transfer_id: str, stripe_index: int, chunk: memoryview, may_use_reserve: bool
    ) -> None:
        """``write_chunk`` for chunks that arrive in order, with a flush after each ``STRIPES_PER_FLUSH``."""
        self.write_chunk(piece, transfer_id, stripe_index, chunk, may_use_reserve)
        if (stripe_index + 1) % STRIPES_PER_FLUSH == 0:
            with open_descriptor(self._format_partial_path(piece, transfer_id), os.O_WRONLY) as descriptor:
                os.fdatasync(descriptor)

    def commit_piece(self, piece: Piece, transfer_id: str, checksums: Sequence[int]) -> None:
        partial_path = self._get_partial_path(piece, transfer_id)
        if not piece.is_full_copy:
            write_range(partial_path, piece.size, memoryview(b"".join(map(_CHECKSUM.pack, checksums))))
        with open_descriptor(partial_path, os.O_WRONLY) as descriptor:
            self._commit_file(piece, partial_path, descriptor)

    def store_chunk(
        self, piece: Piece, transfer_id: str, chunk: memoryview, checksum: int, may_use_reserve: bool
    ) -> None:
        """Begin, write and commit a piece of a single chunk."""
        self.space.claim_space(piece.size, select_write_class(piece.blob, may_use_reserve))
        partial_path = self._format_partial_path(piece, transfer_id)
        with open_descriptor(partial_path, os.O_WRONLY | os.O_CREAT) as descriptor:
            write_parts(descriptor, chunk, b"" if piece.is_full_copy else _CHECKSUM.pack(checksum), is_direct=True)
            self._commit_file(piece, partial_path, descriptor)

    def _commit_file(self, piece: Piece, partial_path: Path | str, descriptor: int) -> None:
        reach_crash_point(CrashPoint.BEFORE_BLOB_FSYNC)
        os.fsync(descriptor)
        reach_crash_point(CrashPoint.AFTER_BLOB_FSYNC)
        directory = self._create_round_directory(piece)
        os.replace(partial_path, self._format_path(piece))
        reach_crash_point(CrashPoint.AFTER_BLOB_RENAME)
        # The directory fsync makes the rename durable; the receipt must not precede it.
        fsync_directory(directory)

    def probe_write(self, data: memoryview) -> None:
        """Load the disk as a piece with ``data`` does, and keep nothing."""
        path = self.partial_directory / f"0-{create_transfer_id()}"
        try:
            with open_descriptor(path, os.O_WRONLY | os.O_CREAT) as descriptor:
                write_range(path, 0, data, is_direct=True)
                os.fsync(descriptor)
        finally:
            path.unlink(missing_ok=True)

    def discard_partial_piece(self, piece: Piece, transfer_id: str) -> None:
        self._get_partial_path(piece, transfer_id).unlink(missing_ok=True)

    @contextmanager
    def register_process(self) -> Iterator[None]:
        """Mark the directory as in use. If no other process uses it, first fail every unfinished transfer.

        Only then can the machine have lost power, after which a partial piece may lack acknowledged chunks.
        """
        with open_descriptor(self.partial_directory, os.O_RDONLY) as usage_lock:
            with open_descriptor(self.path, os.O_RDONLY) as start_lock:
                fcntl.flock(start_lock, fcntl.LOCK_EX)
                with suppress(BlockingIOError):
                    fcntl.flock(usage_lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    for name in list_names(self.partial_directory):
                        (self.partial_directory / name).unlink(missing_ok=True)
                fcntl.flock(usage_lock, fcntl.LOCK_SH)
            yield

    def collect_partial_pieces(self, last_ended_round: int) -> None:
        """Delete the partial pieces whose senders died: those of ended rounds that nothing has written to lately."""
        for name in list_names(self.partial_directory):
            path = self.partial_directory / name
            with suppress(FileNotFoundError):
                is_idle = time.time() - path.stat().st_mtime > MAX_PARTIAL_IDLE_S
                if is_idle and int(name.partition("-")[0]) <= last_ended_round:
                    path.unlink()

    def has_active_transfers(self) -> bool:
        return bool(list_names(self.partial_directory))

    def is_writing(self, blob: BlobRef) -> bool:
        """Return whether ``write_piece`` has lately written to a piece of ``blob``, in any process."""
        for name in list_names(self.partial_directory):
            if name.startswith(f"{blob.round_number}-{blob.digest}"):
                with suppress(FileNotFoundError):
                    if time.time() - (self.partial_directory / name).stat().st_mtime <= MAX_PARTIAL_IDLE_S:
                        return True
        return False

    def delete_quarantined_pieces(self, names: Iterable[str]) -> None:
        for name in names:
            (self.quarantine_directory / name).unlink(missing_ok=True)

    def list_quarantined_pieces(self) -> set[str]:
        return set(list_names(self.quarantine_directory))

    def restore_quarantined_piece(self, name: str) -> Piece | None:
        """Move the file ``name`` back and return its piece, if it is intact."""
        with suppress(IntegrityError, FileNotFoundError):
            if (piece := parse_quarantined_name(name)) is not None:
                self._restore_file(name, piece)
            return piece
        return None

    def find_intact_pieces(self, blob: BlobRef) -> tuple[tuple[Piece, ...], str | None]:
        """Read this node's pieces of ``blob``, quarantined ones included, and return the intact ones.

        Also return the error of a piece that cannot be read. Unlike one with wrong bytes, it may be intact.
        """
        for code in self.list_codes(blob):
            self.verify_piece(Piece(blob, code), use_cache=False)
        with self._lock_quarantine(fcntl.LOCK_SH):  # No file moves back, so one of the two listings has each piece.
            codes, names = set(self.list_codes(blob)), self.list_quarantined_pieces()
        read_error = None
        for name in names:
            if (piece := parse_quarantined_name(name)) and piece.blob == blob and piece.data_shard_count not in codes:
                try:
                    with suppress(FileNotFoundError):  # Another process has restored it.
                        self._restore_file(name, piece)
                    codes.add(piece.data_shard_count)
                except IntegrityError as error:
                    if isinstance(error.__cause__, OSError):
                        path = self.quarantine_directory / name
                        read_error = f"node {self.node_index} cannot read {path}: {error.__cause__.strerror}"
        return tuple(Piece(blob, code) for code in sorted(codes)), read_error

    def _restore_file(self, name: str, piece: Piece) -> None:
        """Raises ``IntegrityError`` unless the quarantined file ``name`` is intact."""
        path = self.quarantine_directory / name
        with convert_damage_errors():
            self._check_file(path, piece)
        directory = self._create_round_directory(piece)
        with self._lock_quarantine(fcntl.LOCK_EX):
            path.replace(self.get_path(piece))
        fsync_directory(directory)
        logger.info("piece_restored", path=str(self.get_path(piece)))

    @contextmanager
    def _lock_quarantine(self, operation: int) -> Iterator[None]:
        """The lock is that of the blob directory, since a new volume has no quarantine yet."""
        with open_descriptor(self.path, os.O_RDONLY) as descriptor:
            fcntl.flock(descriptor, operation)
            yield

    def confirm_piece(self, piece: Piece) -> bool:
        """Return whether ``piece`` is present, intact and durable."""
        path = self._format_path(piece)
        if not os.access(path, os.F_OK) or not self.verify_piece(piece, use_cache=False):
            return False
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            os.fsync(descriptor)  # A file that was copied here, as from a backup, may not be durable yet.
        fsync_directory(self._create_round_directory(piece))  # The writer may not have reached its own.
        return True

    def store_piece(self, piece: Piece, data: Bytes, may_use_reserve: bool = True) -> None:
        """Durably store this node's piece of the blob whose content is ``data``."""
        if not self.confirm_piece(piece):
            self.write_piece(piece, data, may_use_reserve)

    def has_wrong_shard(self, shard: Piece, data: Bytes) -> bool:
        """Return whether ``shard`` passes its checksums, but does not encode ``data``."""
        for stripe_index in range(count_stripes(shard.blob)):
            [chunk] = encode_chunks(get_stripe(data, shard, stripe_index), shard.data_shard_count, [self.node_index])
            if xxh3_64_intdigest(self.read_chunk(shard, stripe_index)) != xxh3_64_intdigest(chunk):
                return True
        return False

    def write_piece(self, piece: Piece, data: Bytes, may_use_reserve: bool = True) -> None:
        """Like ``store_piece``, but it replaces an existing file."""
        transfer_id = piece.blob.digest + create_transfer_id()
        checksums = []
        try:
            self.begin_piece(piece, transfer_id, may_use_reserve)
            for stripe_index in range(count_stripes(piece.blob)):
                stripe = get_stripe(data, piece, stripe_index)
                [chunk] = encode_chunks(stripe, piece.data_shard_count, [self.node_index])
                if not piece.is_full_copy:
                    checksums.append(piece.compute_checksum(self.node_index, stripe_index, chunk))
                self.append_chunk(piece, transfer_id, stripe_index, chunk, may_use_reserve)
            self.commit_piece(piece, transfer_id, checksums)
        finally:
            self.discard_partial_piece(piece, transfer_id)

    def delete_piece(self, piece: Piece) -> None:
        self.get_path(piece).unlink(missing_ok=True)

    def delete_empty_directories(self, round_number: int) -> None:
        for kind in BlobKind:
            with suppress(OSError):
                self.get_round_directory(kind, round_number).rmdir()

    def read_block(self, blob: BlobRef, block_index: int) -> memoryview | None:
        """Return a checked block of the full copy, or None if this node has no intact one."""
        piece, offset = Piece(blob, FULL_COPY), block_index * BLOCK_SIZE
        with suppress(RefusalError, OSError), self._quarantine_on_error(piece) as path:
            expected = self._verify_file(path, piece, use_cache=True)[block_index]
            block = memoryview(bytearray(min(BLOCK_SIZE, blob.size - offset)))
            read_range(path, offset, block)
            if (actual := xxh3_64_intdigest(block)) != expected:
                raise IntegrityError(f"block {block_index} has checksum {actual:016x}, expected {expected:016x}")
            return block
        return None

    def read_chunk(self, piece: Piece, stripe_index: int) -> memoryview:
        """Return one chunk. That of a shard is checked; a full copy is checked only as a whole, by its hash."""
        with self._quarantine_on_error(piece) as path:
            return self._read_checked_chunk(path, piece, stripe_index)

    def read_full_copy(self, blob: BlobRef) -> memoryview | None:
        """Return the verified content in private memory, or None if this node has no intact full copy."""
        with suppress(RefusalError), self._quarantine_on_error(Piece(blob, FULL_COPY)) as path:
            data = allocate_buffer(blob.size)
            read_range(path, 0, data, is_direct=True)
            _check_digest(blob, blake3(data).hexdigest(), path)
            return data
        return None

    def verify_piece(self, piece: Piece, use_cache: bool = True) -> bool:
        """Return whether ``piece`` is present and intact. ``use_cache`` trusts a checked file until it is modified."""
        with suppress(RefusalError), self._quarantine_on_error(piece) as path:
            self._verify_file(path, piece, use_cache)
            return True
        return False

    def _verify_file(self, path: Path, piece: Piece, use_cache: bool) -> Sequence[int]:
        status = path.stat()
        file_version = (status.st_ino, status.st_ctime_ns, status.st_size)
        if use_cache and (entry := self._verified_files.get(piece)) and entry[0] == file_version:
            return entry[1]
        checksums = self._check_file(path, piece)
        if len(self._verified_files) >= MAX_VERIFIED_FILE_COUNT:
            self._verified_files.clear()
        self._verified_files[piece] = file_version, checksums
        return checksums

    def _read_checked_chunk(self, path: Path, piece: Piece, stripe_index: int) -> memoryview:
        chunk, expected = _read_chunk(path, piece, stripe_index)
        if (
            expected is not None
            and (actual := piece.compute_checksum(self.node_index, stripe_index, chunk)) != expected
        ):
            raise IntegrityError(f"chunk {stripe_index} has checksum {actual:016x}, expected {expected:016x}")
        return chunk

    def _check_file(self, path: Path, piece: Piece) -> Sequence[int]:
        """Raise ``IntegrityError`` unless ``path`` has this node's ``piece``. Return a full copy's block checksums."""
        hasher, checksums = blake3(), array("Q")
        for stripe_index in range(count_stripes(piece.blob)):
            chunk = self._read_checked_chunk(path, piece, stripe_index)
            if piece.is_full_copy:
                hasher.update(chunk)
                checksums.extend(xxh3_64_intdigest(chunk[i : i + BLOCK_SIZE]) for i in range(0, len(chunk), BLOCK_SIZE))
        if piece.is_full_copy:
            _check_digest(piece.blob, hasher.hexdigest(), path)
        return checksums

    @contextmanager
    def _quarantine_on_error(self, piece: Piece) -> Iterator[Path]:
        """Report a missing or corrupt piece as ``NOT_FOUND``, and move a corrupt one aside so that it is repaired."""
        path = self.get_path(piece)
        try:
            inode = path.stat().st_ino
            try:
                with convert_damage_errors():
                    yield path
            except IntegrityError as error:
                self._verified_files.pop(piece, None)
                logger.warning("corrupt_piece", path=str(path), cause=str(error))
                if path.stat().st_ino == inode:
                    # The inode keeps this file from replacing an earlier one, which may prove to be intact.
                    name = f"{piece.blob.round_number}-{KINDS_BY_NUMBER.index(piece.blob.kind)}-{inode}-{path.name}"
                    path.replace(self.quarantine_directory / name)
                raise RefusalError(Reason.NOT_FOUND, f"piece {path.name} is corrupt: {error}") from error
        except FileNotFoundError as error:
            raise RefusalError(Reason.NOT_FOUND, f"node {self.node_index} has no piece {path.name}") from error

    def _get_partial_path(self, piece: Piece, transfer_id: str) -> Path:
        return Path(self._format_partial_path(piece, transfer_id))

    def _format_partial_path(self, piece: Piece, transfer_id: str) -> str:
        return f"{self.partial_directory}/{piece.blob.round_number}-{transfer_id}"

    def _format_round_directory(self, kind: BlobKind, round_number: int) -> str:
        return f"{self.path}/{PIECES_DIRECTORY_NAME}/{kind}/{round_number}"

    def _format_path(self, piece: Piece) -> str:
        """A string is cheaper to build than a ``Path``."""
        blob = piece.blob
        directory = self._format_round_directory(blob.kind, blob.round_number)
        return f"{directory}/{blob.digest}-{blob.size}.k{piece.data_shard_count}"

    def _create_round_directory(self, piece: Piece) -> str:
        directory = self._format_round_directory(piece.blob.kind, piece.blob.round_number)
        if directory not in self._durable_directories or not os.path.isdir(directory):
            for level in (*Path(directory).parents[1::-1], Path(directory)):
                create_directory(level)
            if len(self._durable_directories) >= MAX_VERIFIED_FILE_COUNT:
                self._durable_directories.clear()
            self._durable_directories.add(directory)
        return directory


def _check_digest(blob: BlobRef, digest: str, path: Path) -> None:
    if (digest, size := path.stat().st_size) != (blob.digest, blob.size):
        raise IntegrityError(f"file has hash {digest} and {size} bytes, expected {blob.digest} and {blob.size} bytes")
