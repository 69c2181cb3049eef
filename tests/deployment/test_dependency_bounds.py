"""``pyproject.toml`` excludes the releases of dependencies that are known to lack what Coframe uses."""

import tomllib
from pathlib import Path

import pytest
from packaging.requirements import Requirement


@pytest.mark.parametrize(
    ("name", "release"),
    [
        ("structlog", "25.4.0"),  # No pad_event_to.
        ("prometheus-client", "0.22.1"),  # No CONTENT_TYPE_PLAIN_0_0_4.
        ("obstore", "0.7.0"),  # No disable_bulk_delete.
        ("msgspec", "0.20.0"),  # structs.replace skips __post_init__.
    ],
)
def test_insufficient_release_is_excluded(name, release):
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    requirements = {item.name: item for item in map(Requirement, project["dependencies"])}
    assert release not in requirements[name].specifier
