"""The copy of an upload that its ingest node keeps until the verdict, for resumption, replication and evaluation.

A working copy is a cache: it is never fsynced, and never counts toward the storage invariant. It is a directory with
one file for each stripe or, for a blob that arrived in one batch, a single file that ends with the checksum. Its BLAKE3
hash is checked as it arrives, and a much cheaper checksum, with a secret seed, when it is read. All methods block.
"""

import fcntl
import os
import secrets
import shutil
import struct
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

from blake3 import blake3
from xxhash import xxh3_64

from coframe.protocol.blobs import BlobRef
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.encoding import hash_bytes
from coframe.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from coframe.storage.blobs.file_io import convert_damage_errors, list_names, open_descriptor, open_locked_file
from coframe.storage.blobs.layout import STRIPE_SIZE, count_stripes, get_stripe_size
from coframe.storage.blobs.space import SpaceMonitor, select_write_class
from coframe.storage.blobs.stripe_files import StripeFiles

MAX_STATELESS_AGE_S = 60.0
_STATE = struct.Struct("<16sQQQ")  # The owner's token, the round number, the offset and the checksum up to it.
_STATE_NAME = "state"
_CHECKSUM_SIZE = 8
_DIRECTORY_NAME = "working-v1"
_UPLOADS_PATH = Path(_DIRECTORY_NAME, "uploads")


class WorkingCopies:
    def __init__(self, blobs_directory: Path, space: SpaceMonitor, secret: str) -> None:
        """``secret`` is the same in all processes of the node, and unknown to the sites."""
        self._space = space
        self._token = blake3(secret.encode(), derive_key_context="coframe working copy").digest(16)
        self._files_directory = blobs_directory / _DIRECTORY_NAME / "files"
        self._uploads_directory = blobs_directory / _UPLOADS_PATH
        self._complete_directory = blobs_directory / _DIRECTORY_NAME / "complete"
        self.stripe_files = StripeFiles(blobs_directory / _DIRECTORY_NAME, space)
        self.create_directories()
        space.drop_cached_files = self._drop_cached_files

    def create_directories(self) -> None:
        parent = self._files_directory.parent
        for directory in (parent, self._uploads_directory, self._complete_directory, self._files_directory):
            directory.mkdir(exist_ok=True)
        self.stripe_files.create_directories()

    def get_upload_offset(self, upload_id: str) -> int:
        try:
            with _lock_state(self._get_upload_directory(upload_id), fcntl.LOCK_SH) as descriptor:
                return _read_state(descriptor)[2]
        except FileNotFoundError:
            return 0

    def open_upload(self, upload_id: str, blob: BlobRef, offset: int, may_use_reserve: bool = False) -> "Upload":
        """Continue an upload from ``offset``, and displace any other stream of it, in any process."""
        directory = self._get_upload_directory(upload_id)
        upload = Upload(self, directory, blob, offset, may_use_reserve)
        if offset < blob.size:
            self._space.require_space(min(STRIPE_SIZE, blob.size - offset), upload.write_class)
        with suppress(FileExistsError):
            directory.mkdir()
        try:
            with _lock_state(directory, fcntl.LOCK_EX, os.O_CREAT) as descriptor:
                stored_offset = min(_read_state(descriptor)[2], blob.size)
                if not 0 <= offset <= stored_offset:
                    message = f"upload starts at offset {offset}, but this node has {stored_offset} bytes"
                    raise RefusalError(Reason.OFFSET_MISMATCH, message)
                upload.write_state(descriptor)
        except FileNotFoundError as error:  # The site causes this, so it must not count as a failure of the node.
            raise RefusalError(Reason.OFFSET_MISMATCH, "another stream has just ended this upload") from error
        return upload

    def store_blob(self, blob: BlobRef, data: memoryview, may_use_reserve: bool) -> None:
        """``data`` must match ``blob``. Until the file is complete, it fails its check."""
        path = self._get_file_path(blob)
        self.stripe_files.create_file(path, blob.size, select_write_class(blob, may_use_reserve))
        self.stripe_files.write_whole_file(path, data, self._compute_checksum(blob, data))

    def read_blob(self, blob: BlobRef) -> memoryview | None:
        """Return the verified content in private memory, or None if there is no intact working copy."""
        if (path := self._get_file_path(blob)).exists():
            data = allocate_buffer(blob.size + _CHECKSUM_SIZE)
            with suppress(OSError, IntegrityError):
                self.stripe_files.read_file(path, data)
                if data[blob.size :] == self._compute_checksum(blob, data[: blob.size]):
                    return data[: blob.size]
        directory = self._get_complete_directory(blob)
        if not directory.exists():
            return None
        data = allocate_buffer(blob.size)
        with suppress(OSError, IntegrityError):
            with open_descriptor(directory / _STATE_NAME, os.O_RDONLY) as descriptor:
                token, _, offset, expected_checksum = _read_state(descriptor)
            checksum = _create_checksum(token, blob)
            for stripe_index in range(count_stripes(blob)):
                stripe = data[stripe_index * STRIPE_SIZE : (stripe_index + 1) * STRIPE_SIZE]
                self.stripe_files.read_file(directory / str(stripe_index), stripe)
                checksum.update(stripe)
            if (offset, checksum.intdigest()) == (blob.size, expected_checksum):
                return data
        return None

    def release(self, blob: BlobRef) -> None:
        try:
            self.stripe_files.remove_file(self._get_file_path(blob))
        except FileNotFoundError:
            self.remove_directory(self._get_complete_directory(blob))

    def collect_ended_rounds(self, last_ended_round: int) -> None:
        self.stripe_files.collect_unlinked_files()
        for name in list_names(self._files_directory):
            with suppress(OSError, ValueError):
                if int(name.partition("-")[0]) <= last_ended_round:
                    self.stripe_files.remove_file(self._files_directory / name)
        for parent in (self._uploads_directory, self._complete_directory):
            for directory in (parent / name for name in list_names(parent)):
                # A directory without a state is being created or removed, or a crash has left it so.
                with suppress(OSError), _lock_state(directory, fcntl.LOCK_EX | fcntl.LOCK_NB, os.O_CREAT) as descriptor:
                    round_number = _read_state(descriptor)[1]
                    is_abandoned = time.time() - os.fstat(descriptor).st_mtime > MAX_STATELESS_AGE_S
                    if round_number <= last_ended_round and (round_number or is_abandoned):
                        self.remove_directory(directory)

    def publish_directory(self, directory: Path, blob: BlobRef) -> None:
        try:
            directory.rename(self._get_complete_directory(blob))
        except OSError:  # Another upload has the same content.
            self.remove_directory(directory)

    def remove_directory(self, directory: Path) -> None:
        """Recycle or delete the files of a working copy."""
        # The rename is atomic, so a new upload with the same id never shares the directory with its removal.
        removed_directory = self._complete_directory / f"removed-{secrets.token_hex(16)}"
        with suppress(OSError):  # What a failed removal leaves is collected when the round has ended.
            directory.rename(removed_directory)
            for path in list(removed_directory.iterdir()):
                self.stripe_files.remove_file(path)
            removed_directory.rmdir()

    def _drop_cached_files(self) -> bool:
        """Delete the pool of stripe files or, failing that, one working copy that the nodes' pieces can rebuild."""
        if self.stripe_files.delete_pool():
            return True
        for name in list_names(self._files_directory):
            with suppress(OSError):
                (self._files_directory / name).unlink()
                return True
        for name in list_names(self._complete_directory):
            shutil.rmtree(self._complete_directory / name, ignore_errors=True)
            if not (self._complete_directory / name).exists():
                return True
        return False

    def _compute_checksum(self, blob: BlobRef, data: memoryview) -> bytes:
        checksum = _create_checksum(self._token, blob)
        checksum.update(data)
        return checksum.digest()

    def _get_file_path(self, blob: BlobRef) -> Path:
        return self._files_directory / _format_name(blob)

    def _get_upload_directory(self, upload_id: str) -> Path:
        return self._uploads_directory / hash_bytes(upload_id.encode())

    def _get_complete_directory(self, blob: BlobRef) -> Path:
        return self._complete_directory / _format_name(blob)


class Upload:
    """One stream's access to a working copy. Every operation fails once a newer stream has displaced this one."""

    def __init__(
        self, copies: WorkingCopies, directory: Path, blob: BlobRef, offset: int, may_use_reserve: bool
    ) -> None:
        self.offset = offset
        self.may_use_reserve = may_use_reserve
        self.write_class = select_write_class(blob, may_use_reserve)
        self._copies = copies
        self._directory = directory
        self._blob = blob
        self._token = secrets.token_bytes(16)
        self._hasher = blake3()
        self._checksum = _create_checksum(self._token, blob)
        self._hashed_size = 0
        self._boundary_checksums = [self._checksum.copy()]  # Its states at offset 0 and at the end of each stripe.

    def write_state(self, descriptor: int) -> None:
        state = _STATE.pack(self._token, self._blob.round_number, self.offset, self._checksum.intdigest())
        os.pwrite(descriptor, state, 0)

    def hash_stored_bytes(self) -> None:
        for start in range(0, self.offset, STRIPE_SIZE):
            stripe = allocate_buffer(min(STRIPE_SIZE, self.offset - start))
            with self._lock_as_owner(fcntl.LOCK_SH):
                self._read_file(start // STRIPE_SIZE, stripe)
            self._hash_bytes(stripe)

    def get_digest(self) -> str:
        return self._hasher.hexdigest()

    def append(self, data: memoryview) -> None:
        self._hash_bytes(data)
        with self._lock_as_owner(fcntl.LOCK_EX) as descriptor:
            while data:
                stripe_index, position = divmod(self.offset, STRIPE_SIZE)
                path = self._directory / str(stripe_index)
                stripe_size = get_stripe_size(self._blob, stripe_index)
                if position == 0:
                    self._copies.stripe_files.create_file(path, stripe_size, self.write_class)
                part, data = data[: STRIPE_SIZE - position], data[STRIPE_SIZE - position :]
                self._copies.stripe_files.write_file(path, position, part, stripe_size)
                self.offset += len(part)
            self.write_state(descriptor)

    def read_stripe(self, stripe_index: int, output: memoryview) -> None:
        """Fill ``output`` with the bytes that were hashed. A damaged file discards the upload."""
        if not output:
            return
        with self._lock_as_owner(fcntl.LOCK_SH):
            checksum = self._boundary_checksums[stripe_index].copy()
            with suppress(IntegrityError):
                self._read_file(stripe_index, output)
                checksum.update(output)
            if checksum.intdigest() != self._boundary_checksums[stripe_index + 1].intdigest():
                (self._directory / str(stripe_index)).unlink(missing_ok=True)
                self._copies.remove_directory(self._directory)
                raise UnavailableError(f"stripe {stripe_index} of the upload was damaged on this node's disk")

    def complete(self) -> None:
        """Make the working copy readable by its blob reference, unless it was displaced. Its hash must match."""
        with suppress(RefusalError), self._lock_as_owner(fcntl.LOCK_EX) as descriptor:
            self.write_state(descriptor)
            self._copies.publish_directory(self._directory, self._blob)

    def discard(self) -> None:
        with suppress(RefusalError), self._lock_as_owner(fcntl.LOCK_EX):
            self._copies.remove_directory(self._directory)

    def _hash_bytes(self, data: memoryview) -> None:
        self._hasher.update(data)
        while data:
            size = min(len(data), STRIPE_SIZE - self._hashed_size % STRIPE_SIZE)
            self._checksum.update(data[:size])
            data, self._hashed_size = data[size:], self._hashed_size + size
            if self._hashed_size % STRIPE_SIZE == 0 or self._hashed_size == self._blob.size:
                self._boundary_checksums.append(self._checksum.copy())

    def _read_file(self, stripe_index: int, output: memoryview) -> None:
        path = self._directory / str(stripe_index)
        try:
            self._copies.stripe_files.read_file(path, output)
        except IntegrityError:
            path.unlink(missing_ok=True)  # Recycling would pass a bad sector to the next upload.
            raise

    @contextmanager
    def _lock_as_owner(self, operation: int) -> Iterator[int]:
        try:
            with _lock_state(self._directory, operation) as descriptor:
                if _read_state(descriptor)[0] != self._token:
                    raise RefusalError(Reason.OFFSET_MISMATCH, "a newer stream has taken over this upload")
                try:
                    yield descriptor
                except (FileNotFoundError, IntegrityError):  # A power loss dropped stripes but kept the offset.
                    self._copies.remove_directory(self._directory)
                    raise
        except (FileNotFoundError, IntegrityError) as error:
            raise RefusalError(Reason.OFFSET_MISMATCH, "this node no longer has the start of this upload") from error


def _lock_state(directory: Path, operation: int, flags: int = 0) -> AbstractContextManager[int]:
    return open_locked_file(directory / _STATE_NAME, os.O_RDWR | flags, operation)


def _format_name(blob: BlobRef) -> str:
    return f"{blob.round_number}-{blob.digest}-{blob.size}"


def _create_checksum(token: bytes, blob: BlobRef) -> xxh3_64:
    """The seed binds the checksum to the blob, so that a misplaced working copy fails its check."""
    return xxh3_64(seed=xxh3_64(token + blob.digest.encode()).intdigest())


def _read_state(descriptor: int) -> tuple[bytes, int, int, int]:
    """An unreadable state counts as an empty one."""
    state = b""
    with suppress(IntegrityError), convert_damage_errors():
        state = os.pread(descriptor, _STATE.size, 0)
    return _STATE.unpack(state.ljust(_STATE.size, b"\0"))
