"""The manual refers only to files that exist."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PAGES = sorted(
    [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), ROOT / "journal/README.md", ROOT / "benchmarks/README.md"]
)


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_relative_links_resolve(page: Path) -> None:
    targets = re.findall(r"\]\((?!https?:)([^)#\s]+)", page.read_text())
    assert [target for target in targets if not (page.parent / target).exists()] == []


def list_anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_linked_headings_exist(page: Path) -> None:
    links = re.findall(r"\]\((?!https?:)([^)#\s]*)#([^)\s]+)\)", page.read_text())
    assert [link for link in links if link[1] not in list_anchors(page.parent / (link[0] or page.name))] == []


@pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))
def test_named_benchmarks_exist(page: Path) -> None:
    paths = re.findall(r"\bbenchmarks/[\w/-]+\.(?:py|sh|toml)", page.read_text())
    modules = [name.replace(".", "/") for name in re.findall(r"-m (benchmarks(?:\.[a-z_]+)+)", page.read_text())]
    paths += [f"{module}/__main__.py" if (ROOT / module).is_dir() else f"{module}.py" for module in modules]
    assert [path for path in paths if not (ROOT / path).exists()] == []


def test_architecture_matches_the_source_tree() -> None:
    text, source = (ROOT / "docs/architecture.md").read_text(), ROOT / "src/coframe"
    assert [
        path
        for path in re.findall(r"`((?!tests/|PACKAGE/|src/)\w+/[\w/]+(?:\.py|/))`", text)
        if not (source / path).exists()
    ] == []
    packages = {path.parent.name for path in source.glob("*/__init__.py")}
    assert set(re.findall(r"^\| `(\w+)` \|", text, re.MULTILINE)) == packages
