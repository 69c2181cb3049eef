"""Writes an export in the format that the suffix of its path selects: ONNX for ``.onnx``, and otherwise safetensors."""

import json
from contextlib import suppress
from importlib.util import find_spec
from pathlib import Path
from typing import Any

import safetensors.numpy

from coframe.protocol.errors import CoframeError
from coframe.storage.output_files import MODEL_EXPORT_MODE, MODEL_EXPORT_SIGNATURE, write_output_file


def _is_onnx(path: Path) -> bool:
    return path.suffix.lower() == ".onnx"


def check_export_packages(path: Path) -> None:
    if _is_onnx(path) and find_spec("onnx") is None:
        raise CoframeError(f"{path} needs the package onnx; run pip install '.[onnx]' in the Coframe checkout")


def _split_export(content: bytes) -> tuple[Any, bytes]:
    """Return the header and the tensors' bytes. The order of a safetensors header's metadata differs between writes."""
    end = 8 + int.from_bytes(content[:8], "little")
    return json.loads(content[8:end]), content[end:]


def _has_content(path: Path, content: bytes) -> bool:
    with suppress(OSError, ValueError):
        if path.is_file():
            stored = path.read_bytes()
            return stored == content if _is_onnx(path) else _split_export(stored) == _split_export(content)
    return False


def write_export(path: Path, content: bytes, mode: int = MODEL_EXPORT_MODE, keeps_equal_file: bool = False) -> None:
    """``content`` is the result of ``export_model``."""
    check_export_packages(path)
    if _is_onnx(path):
        from coframe.model.onnx_export import encode_onnx_export
        from coframe.site.onnx_check import check_embedded_encoder

        tensors = safetensors.numpy.load(content)
        content = encode_onnx_export(tensors, _split_export(content)[0]["__metadata__"])
        check_embedded_encoder(tensors)
    if not (keeps_equal_file and _has_content(path, content)):
        write_output_file(path, content, MODEL_EXPORT_SIGNATURE, mode)
