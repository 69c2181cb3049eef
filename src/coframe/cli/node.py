"""``coframe node run``."""

from pathlib import Path

from coframe.node.workers.supervisor import run_node


def start_node(directory: Path, trust_disk: bool) -> None:
    run_node(directory, trust_disk)
