"""Each command that a message advises exists with its options, and those with values run as they are printed."""

import ast
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click
import pytest

from coframe.cli.syntax.root import ROOT_GROUP
from coframe.concurrency.processes import build_parent_death_hook
from tests.site.view_logs import write_view_logs

SOURCE_DIRECTORY = Path(__file__).parents[2] / "src/coframe"
PLACEHOLDER = "VALUE"


def iterate_strings(node: ast.AST) -> Iterator[str]:
    """Yield each string literal, with ``PLACEHOLDER`` for the fields of an f-string."""
    if isinstance(node, ast.JoinedStr):
        yield "".join(str(part.value) if isinstance(part, ast.Constant) else PLACEHOLDER for part in node.values)
    elif isinstance(node, ast.Constant) and isinstance(node.value, str):
        yield node.value
    else:
        for child in ast.iter_child_nodes(node):
            yield from iterate_strings(child)


def is_valid_command(text: str) -> bool:
    words = text.split()
    command: click.Command | None = ROOT_GROUP
    while isinstance(command, click.Group) and words and words[0] != PLACEHOLDER:
        command = command.commands.get(words.pop(0).rstrip(".,;:"))
    if command is None:
        return False
    known_options = {name for parameter in command.params for name in (*parameter.opts, *parameter.secondary_opts)}
    return set(re.findall(r"(?<!\S)--?[a-z][a-z-]*", text)) <= known_options | {"--help"}


def test_advised_commands_and_their_options_exist() -> None:
    commands = {
        command
        for path in SOURCE_DIRECTORY.rglob("*.py")
        for text in iterate_strings(ast.parse(path.read_text()))
        for command in re.findall(r"(?:^|`|  |: )coframe ([a-z][^`\n]*)", text)
        # A whole string can also be the name of a format, such as "coframe world model 2".
        if not text.startswith("coframe ") or command.split()[0] in ROOT_GROUP.commands
    }
    assert len(commands) > 30
    assert sorted(command for command in commands if not is_valid_command(command)) == []


def iterate_commands(command: click.Command) -> Iterator[click.Command]:
    yield command
    for child in getattr(command, "commands", {}).values():
        yield from iterate_commands(child)


def test_options_and_commands_that_are_advised_without_the_program_name_exist() -> None:
    texts = [text for path in SOURCE_DIRECTORY.rglob("*.py") for text in iterate_strings(ast.parse(path.read_text()))]
    parameters = [parameter for command in iterate_commands(ROOT_GROUP) for parameter in command.params]
    known_options = {name for parameter in parameters for name in (*parameter.opts, *parameter.secondary_opts)}
    options = {option for text in texts if " " in text for option in re.findall(r"(?<![\w-])--[a-z][a-z-]*", text)}
    assert options - known_options == {"--force-new-cluster"}  # An option of etcd.
    pattern = rf"(?<!`)`((?:{'|'.join(ROOT_GROUP.commands)}) [^`]*)`"
    assert [command for text in texts for command in re.findall(pattern, text) if not is_valid_command(command)] == []


@pytest.mark.runs_first
def test_printed_commands_lead_from_a_new_pool_to_its_restore(tmp_path: Path) -> None:
    """A shell runs each printed command, and every path in it has a space."""
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    options = {"shell": True, "cwd": tmp_path, "env": environment, "preexec_fn": build_parent_death_hook()}

    def run_command(command: str) -> str:
        result = subprocess.run(f"exec {command}", capture_output=True, text=True, timeout=300, **options)
        assert result.returncode == 0, (command, result.stderr)
        return result.stdout

    def find_command(output: str, name: str) -> str:
        (command,) = re.findall(rf"coframe {name} .*", output)
        return command

    @contextmanager
    def start_command(command: str) -> Iterator[None]:
        with subprocess.Popen(f"exec {command}", **options) as process:
            try:
                yield
            finally:
                process.terminate()

    write_view_logs(tmp_path / "logs.hdf5", 2, 32)
    output = run_command("coframe pool init 'old pool' --quorum 1 --local-steps 20 --interval-s 0")
    with start_command(find_command(output, "cluster up")):
        run_command(find_command(output, "pool enroll"))
        output = run_command("coframe site join invitations/* -d 'a site' --data logs.hdf5 --min-transition-count 0")
        run_command(find_command(output, "site run") + " --rounds 1")
        run_command(find_command(run_command("coframe pool export 'a bundle' -c 'old pool/admin'"), "replay"))
        run_command("coframe pool backup 'a backup' -c 'old pool/admin'")
    output = run_command("coframe pool restore 'a backup' 'old pool' -o 'new pool'")
    with start_command("coframe cluster up 'new pool'"), start_command("coframe site run -d 'a site'"):
        run_command(find_command(output, "pool reconcile"))
