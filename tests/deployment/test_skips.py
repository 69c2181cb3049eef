"""``tests/conftest.py`` turns skips into failures in CI."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
TESTS = """
import pytest

@pytest.fixture
def server():
    pytest.skip("no server")

def test_fixture(server): ...

@pytest.mark.skipif(True, reason="no data")
def test_marker(): ...

def test_call():
    pytest.skip("no commit")

def test_allowed():
    pytest.skip("this processor lacks the instruction set")

@pytest.mark.xfail(strict=True)
def test_known_bug():
    assert False
"""


@pytest.mark.parametrize(
    ("ci_value", "expected_summary"),
    [("", "5 skipped, 1 xfailed in"), ("true", "1 failed, 1 skipped, 1 xfailed, 3 errors in")],
)
def test_only_listed_skips_pass_in_ci(tmp_path: Path, ci_value: str, expected_summary: str) -> None:
    (tmp_path / "test_skipping.py").write_text(TESTS)
    (tmp_path / "test_importing.py").write_text("import pytest\npytest.importorskip('absent_package')")
    command = [
        sys.executable,
        "-m",
        "pytest",
        "-q",
        "-p",
        "tests.conftest",
        "--continue-on-collection-errors",
        tmp_path,
    ]
    environment = os.environ | {"CI": ci_value, "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1", "PYTEST_ADDOPTS": ""}
    result = subprocess.run(command, cwd=REPOSITORY, env=environment, capture_output=True, text=True)
    assert result.stdout.splitlines()[-1].startswith(expected_summary), result.stdout
    assert result.returncode == bool(ci_value)
