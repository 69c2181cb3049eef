"""The README's known issues and the expected failures name each other, by the file name of a journal entry."""

import ast
import re
from pathlib import Path

REPOSITORY = Path(__file__).parents[1]
ENTRY_LINK_PATTERN = re.compile(r"\]\((journal/(?:bugs/)?([a-z0-9-]+)\.md)")
NO_TEST_MARK = "No test:"


def list_expected_failures() -> list[tuple[str, dict[str, ast.expr]]]:
    """Return the location and the keyword arguments of each ``pytest.mark.xfail``."""
    return [
        (f"{path.relative_to(REPOSITORY)}:{node.lineno}", {keyword.arg: keyword.value for keyword in node.keywords})
        for path in sorted((REPOSITORY / "tests").rglob("*.py"))
        if "xfail" in (text := path.read_text())
        for node in ast.walk(ast.parse(text))
        if isinstance(node, ast.Call) and ast.unparse(node.func) == "pytest.mark.xfail"
    ]


def get_entry_name(arguments: dict[str, ast.expr]) -> str:
    """A reason has the form ``ENTRY: what is wrong``."""
    return ast.unparse(arguments["reason"]).lstrip("f").strip("'\"").partition(":")[0]


def list_known_issues() -> list[str]:
    section = (REPOSITORY / "README.md").read_text().partition("\n## Known issues\n")[2].partition("\n## ")[0]
    return re.findall(r"^- .*(?:\n  .*)*", section, re.MULTILINE)


def test_each_expected_failure_is_strict_and_a_known_issue():
    linked_names = {name for issue in list_known_issues() for _, name in ENTRY_LINK_PATTERN.findall(issue)}
    failures = list_expected_failures()
    assert failures
    assert [location for location, arguments in failures if not ast.literal_eval(arguments["strict"])] == []
    assert [location for location, arguments in failures if get_entry_name(arguments) not in linked_names] == []


def test_each_known_issue_has_an_expected_failure_or_says_why_not():
    tested_names = {get_entry_name(arguments) for _, arguments in list_expected_failures()}
    issues = list_known_issues()
    assert issues
    for issue in issues:
        links = dict(ENTRY_LINK_PATTERN.findall(issue))
        assert all((REPOSITORY / path).exists() for path in links), issue
        assert NO_TEST_MARK in issue or (links and tested_names.issuperset(links.values())), issue
