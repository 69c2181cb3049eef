"""``coframe cluster up``."""

import asyncio
import signal
from pathlib import Path

import click

from coframe.admin.local_cluster import LocalCluster
from coframe.admin.pool_directory import list_node_directories
from coframe.admin.ports import check_ports_are_free
from coframe.node.etcd.process import find_etcd_executable
from coframe.node.settings import read_settings
from coframe.node.workers.supervisor import lock_node_directory
from coframe.node.workers.worker import run_until_signal

EXIT_POLL_INTERVAL_S = 0.5


def start_cluster(directory: Path) -> None:
    _check_nodes_can_start(directory)
    asyncio.run(run_until_signal(lambda: _run_cluster(directory)))


def _check_nodes_can_start(directory: Path) -> None:
    """A node retries a port in use for ever, and a pool that already runs would answer the readiness probes."""
    for node_directory in list_node_directories(directory):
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
            for event in await cluster.follow_node_set():
                click.echo(event)
