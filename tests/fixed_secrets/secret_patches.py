"""Replaces the random secrets of nodes and sites with functions of the round number and the site's name.

The fixtures ``fixed_secrets`` and ``fixed_challenges`` apply the patches to the test's process, and ``sitecustomize``
to its descendants. The product has no such setting, because a predictable secret defeats the audit.
"""

import hashlib
import os
import sys
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType, SimpleNamespace
from typing import Any

MODULES_VARIABLE = "COFRAME_TEST_PATCHED_MODULES"  # Keys of PATCHES, separated by spaces.
SIMULATED_DELTA_ID_SIZE = 40  # Of a ``Federation``. A commitment's hash has 32 bytes.
OMITTED_INDICES = {
    "trace context": 0,
    "challenge input": 0,
    "challenge seed": 1,
    "region key": 0,
    "checked probes": 1,
    "validation scale": 1,
}


def derive_round_secret(byte_count: int) -> str:
    caller_locals = sys._getframe(1).f_locals
    return hashlib.shake_256(f"round {caller_locals['round_number']}".encode()).hexdigest(byte_count)


def derive_site_secret(byte_count: int) -> bytes:
    caller_locals = sys._getframe(1).f_locals
    label = f"round {caller_locals['record'].round_number} of {caller_locals['credentials'].name}"
    return hashlib.shake_256(label.encode()).digest(byte_count)


def derive_without_record_hash(label: str, *parts: bytes, **options: Any) -> bytes:
    """Omit the hashes of the round record and of the commitment, which cover random keys and ports.

    A calibration must stay as it is, because all tests share its cached result.
    """
    from coframe.protocol.encoding import derive_bytes

    omitted_index = OMITTED_INDICES.get(label)
    if label in ("checked probes", "validation scale") and len(parts[1]) == SIMULATED_DELTA_ID_SIZE:
        omitted_index = None
    return derive_bytes(label, *(part for index, part in enumerate(parts) if index != omitted_index), **options)


SECRET_PATCHES = {
    "coframe.node.rounds.opener": ("secrets", SimpleNamespace(token_hex=derive_round_secret)),
    "coframe.site.client": ("secrets", SimpleNamespace(token_bytes=derive_site_secret)),
}
CHALLENGE_PATCHES = dict.fromkeys(
    (
        "coframe.protocol.rounds",
        "coframe.protocol.challenges",
        "coframe.aggregation.gates",
        "coframe.formats.version2.gates",
    ),
    ("derive_bytes", derive_without_record_hash),
)
PATCHES = SECRET_PATCHES | CHALLENGE_PATCHES


class PatchingFinder:
    """Patches a module when the process imports it, so that no process imports more, or in another order."""

    @staticmethod
    def find_spec(name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        if name not in os.environ.get(MODULES_VARIABLE, "").split():
            return None
        spec = PathFinder.find_spec(name, path, target)
        execute_module = spec.loader.exec_module

        def execute_and_patch(module: ModuleType) -> None:
            execute_module(module)
            setattr(module, *PATCHES[name])

        spec.loader.exec_module = execute_and_patch
        return spec
