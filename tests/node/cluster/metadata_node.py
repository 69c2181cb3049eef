"""Runs a node's supervisor and etcd member without workers."""

import asyncio
import sys
from pathlib import Path

from coframe.node.etcd import member
from coframe.node.etcd.guard import Action, Decision
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import load_settings
from coframe.node.workers.supervisor import supervise_node
from coframe.node.workers.worker import configure_process, run_until_signal

if __name__ == "__main__":
    directory = NodeDirectory(Path(sys.argv[1]))
    settings = load_settings(directory.path)
    configure_process(settings.log_level)
    if "--without-guard" in sys.argv:
        member.choose_action = lambda *_: Decision(Action.RESUME, "the test has removed the guard")
    asyncio.run(run_until_signal(lambda: supervise_node(directory, settings, [], "--trust-disk" in sys.argv)))
