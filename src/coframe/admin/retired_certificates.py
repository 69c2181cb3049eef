"""The local record of the API certificates that ``add-node`` and ``replace-node`` have retired.

The pool directory's copy applies to the certificates that it issues. The copy in the credentials waits for the next
key set, since ``replace-node`` needs neither the root key nor a running pool.
"""

import math
from collections.abc import Mapping
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

from coframe.admin.pki import CERTIFICATE_LIFETIME
from coframe.admin.root_key import read_root_key
from coframe.protocol.encoding import Count, Message, encode_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.key_offers import merge_cutoffs
from coframe.storage.files import PRIVATE_FILE_MODE, read_message_file, write_file_atomically

CUTOFFS_FILE_NAME = "retired-certificates.json"


class _CutoffRecord(Message, frozen=True):
    cutoffs: dict[str, Count]


def compute_current_cutoff() -> int:
    """Return a Unix time in seconds that is after the expiry of each certificate that was issued until now."""
    return math.floor((datetime.now(UTC) + CERTIFICATE_LIFETIME).timestamp()) + 1


def read_cutoffs(directory: Path | None) -> dict[str, int]:
    if directory is None or not (directory / CUTOFFS_FILE_NAME).exists():
        return {}
    return read_message_file(directory / CUTOFFS_FILE_NAME, _CutoffRecord).cutoffs


def read_key_set_cutoffs(root_key_path: Path) -> dict[str, int]:
    """Return those of the key set in the root key's file, or none if that file is missing or unreadable."""
    with suppress(CoframeError, OSError):
        if (file := read_root_key(root_key_path)) and (chain := file.record.chain):
            stored = file.find_keys(chain).unseal_secrets(chain.key_set.message.sealed_secrets)
            return merge_cutoffs(stored.certificate_cutoffs or {}, stored.removal_cutoffs or {})
    return {}


def save_cutoffs(directory: Path, cutoffs: Mapping[str, int]) -> None:
    """No stored cutoff decreases."""
    if (merged := merge_cutoffs(stored := read_cutoffs(directory), cutoffs)) != stored:
        write_file_atomically(directory / CUTOFFS_FILE_NAME, encode_message(_CutoffRecord(merged)), PRIVATE_FILE_MODE)
