"""Recognizes a saved configuration whose gates ``pool configure`` has already replaced by calibrated ones."""

from pathlib import Path
from typing import Any, Literal

from coframe.protocol.encoding import Digest, Message, encode_message, hash_message
from coframe.protocol.errors import CoframeError
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_file import apply_changes, describe_config
from coframe.storage.files import PRIVATE_FILE_MODE, read_message_file, write_file_atomically

STALE_GATES_FILE_NAME = ".coframe-stale-gates.json"


class StaleGates(Message, frozen=True):
    recipe_hash: Digest  # Of the recipe that ``values`` were calibrated for.
    values: dict[str, str]  # The file's gates that a calibration has replaced, as text.
    version: Literal[1] = 1


def _format_gates(config: PoolConfig, gates: dict[str, Any]) -> dict[str, str]:
    """Return every gate of ``config`` after ``gates`` are applied. Two spellings of a value give the same text."""
    values = describe_config(apply_changes(config, {"gates": gates}, "the gate settings"))["gates"]
    return {key: str(value) for key, value in values.items()}


def find_stale_gates(credentials: Path, requested: PoolConfig, file_gates: dict[str, Any]) -> StaleGates | None:
    """Return those of ``file_gates`` that were calibrated for another recipe than that of ``requested``."""
    if not file_gates or not (path := credentials / STALE_GATES_FILE_NAME).exists():
        return None
    record, values = read_message_file(path, StaleGates), _format_gates(requested, file_gates)
    matches = {key: value for key, value in record.values.items() if key in file_gates and values.get(key) == value}
    # A file that was saved after the calibration has none of the values, except where an edit has set one back.
    if record.recipe_hash == hash_message(requested.recipe) or 2 * len(matches) <= len(record.values):
        return None
    return StaleGates(record.recipe_hash, matches)


def record_stale_gates(credentials: Path, recipe_hash: str, result: PoolConfig, file_gates: dict[str, Any]) -> None:
    """Record those of ``file_gates`` that ``result`` does not have. This must precede the write of ``result``."""
    values, result_values = _format_gates(result, file_gates), _format_gates(result, {})
    if replaced := {key: value for key, value in values.items() if value != result_values[key]}:
        content = encode_message(StaleGates(recipe_hash, replaced))
        try:
            write_file_atomically(credentials / STALE_GATES_FILE_NAME, content, PRIVATE_FILE_MODE)
        except OSError as error:
            raise CoframeError(
                f"nothing was changed, because {credentials} is not writable ({error.strerror}); make it writable, or "
                "change the recipe with --set"
            ) from error
