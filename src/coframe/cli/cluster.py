"""``coframe cluster up``."""

import asyncio
import signal
from pathlib import Path

import click

from coframe.node.local_cluster import LocalCluster
from coframe.node.worker import run_until_signal

EXIT_POLL_INTERVAL_S = 0.5


def start_cluster(directory: Path) -> None:
    asyncio.run(run_until_signal(lambda: _run_cluster(directory)))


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
