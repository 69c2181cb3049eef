"""``coframe cluster up``."""

import asyncio
import signal
from pathlib import Path

import click

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.ports import check_ports_are_free
from coframe.node.etcd.process import find_etcd_executable
from coframe.node.node_directory import NodeDirectory, get_node_directory
from coframe.node.settings import SETTINGS_FILE_NAME, read_settings
from coframe.node.workers.supervisor import lock_node_directory
from coframe.node.workers.worker import run_until_signal
from coframe.protocol.errors import CoframeError

EXIT_POLL_INTERVAL_S = 0.5


def start_cluster(directory: Path) -> None:
    _check_nodes_can_start(directory)
    asyncio.run(run_until_signal(lambda: _run_cluster(directory)))


def _check_nodes_can_start(directory: Path) -> None:
    """A node retries a port in use for ever, and a pool that already runs would answer the readiness probes."""
    first_directory = get_node_directory(directory, 0)
    if not (first_directory / SETTINGS_FILE_NAME).exists():
        raise CoframeError(f"{first_directory / SETTINGS_FILE_NAME} is missing; give the directory of `pool init`")
    for node_index in range(read_settings(first_directory).node_count):
        node_directory = NodeDirectory(get_node_directory(directory, node_index))
        settings = read_settings(node_directory.path)
        if settings.node_count > 1:
            find_etcd_executable(settings.etcd.executable)
        with lock_node_directory(node_directory):
            check_ports_are_free(settings)


async def _run_cluster(directory: Path) -> None:
    restart_requested = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, restart_requested.set)
    async with LocalCluster(directory) as cluster:
        for index in range(cluster.node_count):
            url, process_id = cluster.settings.get_api_url(index), cluster.get_process_id(index)
            click.echo(f"node {index}: {url}, process {process_id}, log {cluster.get_log_path(index)}")
        click.echo("The pool is ready. Press Ctrl-C to stop it.")
        while True:
            await asyncio.sleep(EXIT_POLL_INTERVAL_S)
            if restart_requested.is_set():
                restart_requested.clear()
                await cluster.restart_nodes()
                click.echo("All nodes have restarted.")
            for index in range(cluster.node_count):
                if cluster.get_process_id(index) is None:
                    cluster.start_node(index)
                    click.echo(f"node {index} exited; restarted it as process {cluster.get_process_id(index)}")
