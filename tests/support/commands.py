"""Runs the command line in the test's process."""

from click.testing import CliRunner

from coframe.cli.syntax.root import ROOT_GROUP


def invoke_command(*arguments: object) -> str:
    """Run ``coframe`` in this process and return its standard output. A ``CoframeError`` propagates."""
    result = CliRunner().invoke(ROOT_GROUP, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout
