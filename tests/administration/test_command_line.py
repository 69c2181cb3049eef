"""The syntax of the commands, and the helpers that their handlers share."""

import inspect
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import get_args

import click
import pytest
from click.testing import CliRunner

from coframe.admin.key_rotation import AuthorityStep
from coframe.cli.client import choose_source
from coframe.cli.output import MAX_RICH_ROW_COUNT, print_table
from coframe.cli.syntax.commands import LazyCommand
from coframe.cli.syntax.root import ROOT_GROUP
from coframe.client.credentials import Credentials, save_credentials
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import PoolIdentity, Role
from coframe.protocol.signatures import SigningKey
from coframe.testbed.options import ReplayMode
from tests.support.commands import invoke_command


def list_commands(group: click.Group, prefix: str = "") -> Iterator[tuple[str, LazyCommand]]:
    for name, command in group.commands.items():
        if isinstance(command, click.Group):
            yield from list_commands(command, f"{prefix}{name} ")
        else:
            yield prefix + name, command


COMMANDS = dict(list_commands(ROOT_GROUP))


@pytest.mark.parametrize("name", COMMANDS)
def test_command_has_help_and_a_handler_with_its_parameters(name):
    assert invoke_command(*name.split(), "--help").startswith(f"Usage: coframe {name} ")
    inspect.signature(COMMANDS[name].load_handler()).bind(**{item.name: None for item in COMMANDS[name].params})


@pytest.mark.parametrize(
    ("name", "parameter_name", "expected"),
    [
        ("pool enroll", "role", Role),
        ("pool rotate-certificates", "authority_step", AuthorityStep),
        ("simulate", "replay_mode", get_args(ReplayMode)),
    ],
)
def test_choices_are_the_values_that_the_handler_accepts(name, parameter_name, expected):
    (parameter,) = (item for item in COMMANDS[name].params if item.name == parameter_name)
    assert set(parameter.type.choices) == set(expected)


def test_help_imports_no_handler():
    arguments = [sys.executable, "-X", "importtime", "-m", "coframe", "pool", "status", "--help"]
    result = subprocess.run(arguments, capture_output=True, text=True, check=True)
    packages = {line.rpartition("|")[2].strip() for line in result.stderr.splitlines()}
    assert "click" in packages
    assert not packages & {"asyncio", "msgspec", "numpy", "rich"}


@pytest.mark.parametrize(
    "arguments", ["pool token --hours nan", "pool reconcile --wait-s nan", "pool token --hours inf"]
)
def test_invalid_duration_is_a_usage_error(arguments):
    result = CliRunner().invoke(ROOT_GROUP, [*arguments.split(), "-c", "admin"])
    assert result.exit_code == 2
    assert f"Invalid value for '{arguments.split()[2]}'" in result.stderr


def test_environment_variable_applies_only_without_another_source(monkeypatch):
    monkeypatch.setenv("COFRAME_CREDENTIALS", "admin")
    assert choose_source(None, None) == Path("admin")
    assert choose_source(Path("auditor"), None) == Path("auditor")
    assert choose_source(None, Path("bundle")) == Path("bundle")
    with pytest.raises(CoframeError, match="not both"):
        choose_source(Path("auditor"), Path("bundle"))


@pytest.mark.parametrize("command", ["pool status", "pool rotate-key", "replay", "model export"])
def test_network_settings_apply_to_every_command(tmp_path, command):
    identity = PoolIdentity("0" * 64, ("http://127.0.0.1:7400",), None)
    save_credentials(tmp_path, Credentials(identity, "auditor", SigningKey.generate()))
    (tmp_path / "site.toml").write_text('[network]\nproxy = "socks5://127.0.0.1:1080"')
    with pytest.raises(CoframeError, match="the proxy URL has scheme 'socks5'"):
        invoke_command(*command.split(), "-c", tmp_path)


def test_long_table_is_aligned(capsys):
    print_table(["Name", ">Count"], [("倉庫", 7), ("[b]north", None), *[("a",)] * MAX_RICH_ROW_COUNT])
    lines = capsys.readouterr().out.splitlines()
    assert lines[:4] == ["Name       Count", "倉庫           7", "[b]north       -", "a"]


def test_configure_imports_no_log_reader_and_no_genesis() -> None:
    arguments = [sys.executable, "-c", "import sys, coframe.cli.pool.configure; print(*sys.modules)"]
    modules = set(subprocess.run(arguments, capture_output=True, text=True, check=True).stdout.split())
    assert "coframe.cli.pool.configure" in modules
    assert modules.isdisjoint({"coframe.datasets", "coframe.simulation.genesis"})
