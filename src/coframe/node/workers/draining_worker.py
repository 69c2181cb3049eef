"""The only worker of a node that is being removed. It lets the other nodes read its blobs."""

import asyncio
import sys
from functools import partial
from pathlib import Path

from coframe.node.node_directory import NodeDirectory
from coframe.node.runtime import build_peer_network
from coframe.node.settings import read_node_set, read_settings
from coframe.node.workers.worker import run_worker
from coframe.storage.blobs import BlobStore


async def run_draining_worker(node_directory: Path) -> None:
    directory, settings = NodeDirectory(node_directory), read_settings(node_directory)
    network = build_peer_network(directory, settings, read_node_set(node_directory))
    async with BlobStore(directory.blobs_directory, network, settings.storage) as blobs, blobs.serve_peers():
        await asyncio.Event().wait()


if __name__ == "__main__":
    run_worker(partial(run_draining_worker, Path(sys.argv[1])))
