"""The files from which a new process can answer an audit. They contain the site's data and secret."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
from msgspec.structs import force_setattr
from numpy.typing import DTypeLike, NDArray

from coframe.model.data import IndexedTransitions, Transitions
from coframe.protocol.audit_policy import convert_audit_policy
from coframe.protocol.encoding import Count, Digest, Message, decode_message, encode_message
from coframe.protocol.errors import CoframeError, IntegrityError, RefusalError
from coframe.protocol.model_config import ModelConfig, Recipe

_FEATURE_FIELDS = ("current", "next", "actions")
_BLOCK_ROW_COUNT = 512  # Keeps the temporary arrays of a comparison in the cache.


class DisclosureError(CoframeError):
    """The coordinator asks for more than the site's limits allow."""


class TraceManifest(Message, frozen=True):
    model: ModelConfig
    recipe: Recipe
    policy: Any  # AUDIT_POLICY_TYPES[version]
    secret: Digest
    context: Digest
    has_step_records: bool  # Otherwise the prover trains the whole model again.
    stored_layers: tuple[Count, ...]
    version: Count

    def __post_init__(self) -> None:
        force_setattr(self, "policy", convert_audit_policy(self.policy, self.version))

    def get_stored_layers(self) -> frozenset[int]:
        return frozenset(self.stored_layers)


class TraceDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._manifest_path = path / "trace.json"

    def get_array_path(self, name: str) -> Path:
        return self.path / f"{name}.bin"

    @contextmanager
    def create_file(self, path: Path) -> Iterator[BinaryIO]:
        """Write a file that only the owner can read. It is durable once the directory is synchronized."""
        with open(path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
            yield file
            file.flush()
            os.fsync(file.fileno())

    def _fsync_directory(self) -> None:
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def remove_manifest(self) -> None:
        self._manifest_path.unlink(missing_ok=True)

    def save_manifest(self, manifest: TraceManifest) -> None:
        """Call this last: a manifest marks the other files as complete."""
        with self.create_file(self._manifest_path) as file:
            file.write(encode_message(manifest))
        self._fsync_directory()

    def load_manifest(self) -> TraceManifest:
        try:
            return decode_message(self._manifest_path.read_bytes(), TraceManifest)
        except (OSError, RefusalError) as error:
            raise IntegrityError(f"{self.path} holds no complete trace: {error}") from error

    def save_array(self, name: str, array: NDArray[Any]) -> None:
        with self.create_file(self.get_array_path(name)) as file:
            file.write(np.ascontiguousarray(array).data)

    def map_array(self, name: str, dtype: DTypeLike, shape: tuple[int, ...]) -> NDArray[Any]:
        # The files are raw because np.load parses its header with `ast`, which is not thread-safe in CPython 3.11.
        try:
            return np.asarray(np.memmap(self.get_array_path(name), dtype, "r")).reshape(shape)
        except (OSError, ValueError) as error:
            raise IntegrityError(f"cannot read {name}.bin in {self.path} with shape {shape}: {error}") from error

    def read_record(self, name: str, index: int, output: NDArray[Any]) -> None:
        """Fill `output` from a file that consists of records of its size."""
        if not output.size:
            return
        try:
            with self.get_array_path(name).open("rb", buffering=0) as file:
                size = os.preadv(file.fileno(), [output.data], index * output.nbytes)
        except OSError as error:
            raise IntegrityError(f"cannot read record {index} of {name}.bin in {self.path}: {error}") from error
        if size != output.nbytes:
            raise IntegrityError(
                f"record {index} of {name}.bin in {self.path} has {size} bytes, expected {output.nbytes}"
            )

    def save_transitions(self, transitions: Transitions) -> None:
        """Store a recurring transition once."""
        arrays = [getattr(transitions, name) for name in _FEATURE_FIELDS]
        _, first_indices, order = np.unique(transitions.transition_ids, return_index=True, return_inverse=True)
        distinct_arrays = [array.take(first_indices, axis=0) for array in arrays]
        blocks = [slice(start, start + _BLOCK_ROW_COUNT) for start in range(0, len(order), _BLOCK_ROW_COUNT)]
        if all(
            np.array_equal(distinct.take(order[block], axis=0), array[block])
            for distinct, array in zip(distinct_arrays, arrays, strict=True)
            for block in blocks
        ):
            arrays = distinct_arrays
        else:
            order = np.arange(len(transitions))
        for name, array in zip([*_FEATURE_FIELDS, "order"], [*arrays, order], strict=True):
            self.save_array(name, array)

    def load_transitions(self, model: ModelConfig) -> IndexedTransitions:
        order = self.map_array("order", np.int64, (-1,))
        widths = (model.feature_width, model.feature_width, model.action_feature_width)
        arrays = [
            self.map_array(name, np.int16, (-1, width)) for name, width in zip(_FEATURE_FIELDS, widths, strict=True)
        ]
        if order.min() < 0 or order.max() >= min(map(len, arrays)):
            raise IntegrityError(
                f"order.bin in {self.path} has rows {order.min()} to {order.max()}, beyond the stored features"
            )
        current, following, actions = arrays
        return IndexedTransitions(current, following, actions, order.astype(np.int32))
