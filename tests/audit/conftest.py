from collections.abc import Iterator
from typing import Any

import pytest

from coframe.audit import _native, native_verifier
from coframe.audit.transcript import AuditError
from coframe.audit.verifier import Verifier


@pytest.fixture(autouse=True)
def compare_verifiers(monkeypatch: pytest.MonkeyPatch) -> None:
    """Give every version 3 transcript to both verifiers. They must name the same check, or both accept."""
    find_failed_check = native_verifier.find_failed_check

    def run_both_verifiers(*arguments: Any, **options: Any) -> None:
        native_check = find_failed_check(*arguments, **options)
        try:
            Verifier.verify_transcript(*arguments, **options)
        except AuditError as error:
            if native_check != error.check:
                pytest.fail(f"the native verifier returned {native_check}, expected {error.check}: {error}")
            raise
        assert native_check is None

    monkeypatch.setattr(native_verifier, "find_failed_check", run_both_verifiers)


@pytest.fixture(params=[0, 1, 2], ids=["portable", "avx2", "avx512"])
def simd_level(request: pytest.FixtureRequest) -> Iterator[int]:
    try:
        if _native.limit_simd_level(request.param) != request.param:
            pytest.skip("this processor lacks the instruction set")
        yield request.param
    finally:
        _native.limit_simd_level(2)
