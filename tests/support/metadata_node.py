"""Runs a node's supervisor and etcd member without workers."""

import asyncio
import os
import sys
from contextlib import AsyncExitStack
from pathlib import Path

from coframe.node.etcd import member as member_module
from coframe.node.etcd import scrubbing
from coframe.node.etcd.member import EtcdMember
from coframe.node.etcd.process import EtcdProcess
from coframe.node.node_directory import NodeDirectory
from coframe.node.settings import load_settings
from coframe.node.startup import prepare_node_directory
from coframe.node.workers.supervisor import supervise_node
from coframe.node.workers.worker import configure_process, run_until_signal


async def resume_local_log(member: EtcdMember, stack: AsyncExitStack) -> EtcdProcess:
    """Start the first member from its own log, as etcd does by itself."""
    EtcdMember._start_member = start_member_with_guard
    member._epoch = member._best_log.epoch
    return await stack.enter_async_context(member._start_etcd([]))


if __name__ == "__main__":
    directory = NodeDirectory(Path(sys.argv[1]))
    prepare_node_directory(directory, load_settings(directory.path).node_index)
    settings = load_settings(directory.path)
    configure_process(settings.log_level)
    if "--without-guard" in sys.argv:
        start_member_with_guard, EtcdMember._start_member = EtcdMember._start_member, resume_local_log
    scrubbing.SCRUB_INTERVAL_S = float(os.environ.get("SCRUB_INTERVAL_S", scrubbing.SCRUB_INTERVAL_S))
    if "OLD_DISK_CLAIM_TIMEOUT_MS" in os.environ:
        member_module.OLD_DISK_CLAIM_TIMEOUT_MS = int(os.environ["OLD_DISK_CLAIM_TIMEOUT_MS"])
    asyncio.run(run_until_signal(lambda: supervise_node(directory, settings, [], "--trust-disk" in sys.argv)))
