"""The site manifest: the inputs and limits that the operator has declared, and what they resolved to."""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec import UNSET, UnsetType, field
from msgspec.structs import replace

from coframe.client.network_settings import NetworkSettings
from coframe.datasets.selection import InputSelection
from coframe.protocol.encoding import Count, Digest, Message, PositiveCount
from coframe.site.disclosure_policy import LimitPins
from coframe.site.input_layout import InputLayout
from coframe.site.legacy_settings import decode_legacy_layout, remove_legacy_files
from coframe.site.work_directory import MANIFEST_COPY_FILE_NAME, MANIFEST_FILE_NAME
from coframe.storage.files import lock_file
from coframe.storage.record_file import encode_record, read_record, write_record

_LOCK_FILE_NAME = ".coframe-inputs.lock"


class Manifest(Message, frozen=True):
    declaration: str | None = None  # The committed keys of ``site.toml``, as TOML, which keeps the order of patterns.
    pins: LimitPins = LimitPins()
    selection: InputSelection = InputSelection()
    layout: InputLayout | None = None  # None until logs have matched the pool.
    naming_hashes: tuple[Digest, Digest] | None = None  # Of the options that name the layout's actions and states.
    match_hash: Digest | None = None  # Of the options and the pool's inputs with which a daemon matched the layout.
    # As in ``other_settings``, which release 0.5.0 lacked. ``network`` is None if the proxy URL has credentials.
    network: NetworkSettings | None = None
    thread_count: PositiveCount | None = None
    apply_count: Count = 0  # How often ``site apply`` has resolved the inputs. A running daemon then restarts.
    reader_grant_times_ms: dict[str, Count] = field(default_factory=dict)  # Of the readers that are accepted by name.
    # The keys of ``site.toml`` outside ``declaration`` at the last start or ``site apply``, as TOML. They apply while
    # the file is missing. The proxy URL has no credentials.
    other_settings: str | UnsetType = UNSET
    input_generation: PositiveCount | UnsetType = UNSET  # How often ``site apply`` has replaced the logs.


def copy_inputs(manifest: Manifest, source: Manifest) -> Manifest:
    """Return ``manifest`` with the resolved inputs of ``source``."""
    names = "selection", "layout", "naming_hashes", "match_hash"
    return replace(manifest, **{name: getattr(source, name) for name in names})


def _decode_legacy_manifest(data: bytes) -> Manifest:
    stored = decode_legacy_layout(data)
    selection = InputSelection(stored.layout.cameras)
    return Manifest(None, LimitPins(), selection, stored.layout, stored.naming_hashes, stored.match_hash)


def read_manifest(directory: Path) -> Manifest:
    """Return an empty manifest if there is none. Raises ``CorruptFileError`` if both copies are corrupt."""
    with suppress(FileNotFoundError):
        return read_record(
            directory / MANIFEST_FILE_NAME,
            Manifest,
            copy_path=directory / MANIFEST_COPY_FILE_NAME,
            decode_legacy=_decode_legacy_manifest,
            remedy=f"restore it from a backup, or delete it and {MANIFEST_COPY_FILE_NAME}, check site.toml and run "
            "`coframe site apply`, which chooses the inputs and the exports' column order again",
        )
    return Manifest()


def _has_content(path: Path, content: bytes) -> bool:
    with suppress(OSError):
        return path.read_bytes() == content
    return False


def update_manifest(directory: Path, change: Callable[[Manifest], Manifest]) -> Manifest:
    """Store and return the result of ``change``, and repair a corrupt copy. Intact, equal files are not written."""
    path, copy_path = directory / MANIFEST_FILE_NAME, directory / MANIFEST_COPY_FILE_NAME
    with lock_file(directory / _LOCK_FILE_NAME):
        manifest = change(read_manifest(directory))
        if not all(_has_content(item, encode_record(manifest)) for item in (path, copy_path)):
            write_record(path, manifest, copy_path=copy_path)
        if manifest.declaration is not None:
            remove_legacy_files(directory)
    return manifest
