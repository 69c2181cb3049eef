"""Static checks of the container files. They need no container engine."""

import re
import shlex
from pathlib import Path

from ruamel.yaml import YAML

from coframe.cli.syntax.root import ROOT_GROUP
from coframe.node.node_directory import get_node_directory

ROOT = Path(__file__).parents[2]
SERVICES = YAML(typ="safe").load(ROOT / "deploy/compose.yaml")["services"]


def parse_command(arguments: list[str]) -> dict:
    group, name, *options = arguments
    return ROOT_GROUP.commands[group].commands[name].make_context(name, options).params


def test_each_host_of_the_documented_pool_runs_its_own_node_directory() -> None:
    (command,) = re.findall(r"admin (pool init .*)", (ROOT / "docs/containers.md").read_text())
    parameters = parse_command(shlex.split(command))
    assert set(parameters["hosts"]) == SERVICES.keys() - {"admin"}
    for index, host in enumerate(parameters["hosts"]):
        (volume,) = SERVICES[host]["volumes"]
        assert Path(volume["volume"]["subpath"]) == get_node_directory(parameters["directory"], index)
        assert f"WORKDIR {volume['target']}\n" in (ROOT / "Dockerfile").read_text()
        assert Path(".") in parse_command(SERVICES[host]["command"]).values()


def test_build_context_has_exactly_the_copied_sources() -> None:
    copied = " ".join(re.findall(r"^COPY (?!--)(.*) \S+$", (ROOT / "Dockerfile").read_text(), re.MULTILINE)).split()
    assert sorted(copied) == sorted(re.findall(r"^!(.*)", (ROOT / ".dockerignore").read_text(), re.MULTILINE))
    assert "src" in copied and all((ROOT / name).exists() for name in copied)
