"""Each command that a message advises exists, with the options that the message gives it."""

import ast
import re
from collections.abc import Iterator
from pathlib import Path

import click

from coframe.cli.syntax.root import ROOT_GROUP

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
