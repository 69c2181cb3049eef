"""Starts node 0 of a running pool of three with one wrong value or volume at a time, all on loopback addresses.

Run it from the checkout's root as ``python -m benchmarks.faults.operator_mistakes``. In each case the pool must
publish a round, and the corrected node must be ready again. At the end the whole chain must replay.
"""

import argparse
import asyncio
import json
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from pathlib import Path

from coframe.admin.pool_directory import create_pool
from coframe.admin.ports import allocate_loopback_address
from coframe.cli.logging_setup import configure_logging
from coframe.node.settings import read_settings_file
from tests.node.cluster.fault_scenarios import ResizingPool
from tests.support.clusters import FaultyCluster
from tests.support.definitions import build_untrained_definition
from tests.support.pool import PoolFixture

START_DURATION_S = 5.0  # Long enough for the node to rejoin, and so to do any harm.
ROUND_TIMEOUT_S = 60.0
PORT_KEYS = ("api_port", "peer_port", "control_port", "supervisor_port", "etcd_peer_port")

Mistake = Callable[[], AbstractContextManager[None]]


@contextmanager
def replace_text(path: Path, old: str, new: str) -> Iterator[None]:
    text = path.read_text()
    assert old in text, f"{path} lacks {old!r}"
    path.write_text(text.replace(old, new, 1))
    yield
    path.write_text(text)


@contextmanager
def replace_directory(path: Path, source: Path | None) -> Iterator[None]:
    """Mount a copy of ``source``, or an empty volume, at ``path``."""
    original = path.rename(path.with_name(f"{path.name}-original"))
    if source is None:
        path.mkdir()
    else:
        shutil.copytree(source, path, ignore=shutil.ignore_patterns("*.tmp", "partial", "working-v2"))
    yield
    shutil.rmtree(path)
    original.rename(path)


def list_mistakes(node_path: Path, foreign_path: Path) -> Iterator[tuple[str, Mistake]]:
    nodes, unused = read_settings_file(node_path).nodes, allocate_loopback_address()
    text = (node_path / "node.toml").read_text()
    edits = {
        "node_index 1": ("node_index = 0", "node_index = 1"),
        "node_index 7": ("node_index = 0", "node_index = 7"),
        "tls false": ("tls = true", "tls = false"),
        "one node": (text[text.index("[[nodes]]", text.index("[[nodes]]") + 1) :], ""),
        "two nodes": (text[text.rindex("[[nodes]]") :], ""),
        "listen_host": ("node_index", 'listen_host = "127.0.0.2"\nnode_index'),
        "api_listen_host": ("node_index", 'api_listen_host = "127.0.0.2"\nnode_index'),
        "etcd executable": ('"etcd"', '"etcd-missing"'),
        "election_timeout_ms": ("election_timeout_ms = 500", "election_timeout_ms = 50000"),
        "redundancy": ('"coded"', '"full_copies"'),
        "capacity_bytes": ("capacity_bytes = 0", "capacity_bytes = 1"),
        "reserved_bytes": ("reserved_bytes = 1073741824", f"reserved_bytes = {1 << 50}"),
        "retention_round_count": ("retention_round_count = 0", "retention_round_count = 1"),
        "missing archive": ('archive_url = ""', f'archive_url = "{foreign_path / "missing"}"'),
        "private archive": ('archive_url = ""', f'archive_url = "{foreign_path.parent}"'),
    }
    for index in (0, 1):
        for key in PORT_KEYS:
            old = f"{key} = {getattr(nodes[index], key)}"
            edits[f"unused {key} of node {index}"] = old, f"{key} = {getattr(unused, key)}"
        old = f"api_port = {nodes[index].api_port}"
        edits[f"duplicate port of node {index}"] = old, f"api_port = {nodes[2].api_port}"
        for host in ("127.0.0.2", "localhost", "node..test"):
            edits[f"host {host} of node {index}"] = f'"127.0.0.1"\n{old}', f'"{host}"\n{old}'
    for name, edit in edits.items():
        yield name, partial(replace_text, node_path / "node.toml", *edit)
    for volume in ("data", "data/blobs", "data/etcd", "keys"):
        for name, source in {"node 1's": node_path.with_name("node-1"), "foreign": foreign_path, "empty": None}.items():
            yield f"{name} {volume}", partial(replace_directory, node_path / volume, source and source / volume)


async def sweep_mistakes(directory: Path, selection: str) -> None:
    path = directory / "pool"
    create_pool(directory / "foreign", build_untrained_definition(), 3)
    async with PoolFixture(path, 3, quorum=1) as pool, FaultyCluster(path) as cluster:
        await pool.enroll_sites("a")
        rounds = ResizingPool(pool, cluster)
        for name, mistake in list_mistakes(path / "node-0", directory / "foreign" / "node-0"):
            if selection not in name:
                continue
            cluster.kill_node(0)
            with mistake():
                cluster.start_node(0)
                await asyncio.sleep(START_DURATION_S)
                started_at = time.monotonic()
                await asyncio.wait_for(rounds.run_round(), ROUND_TIMEOUT_S)
                result = {
                    "has_exited": cluster.get_process_id(0) is None,
                    "round_s": round(time.monotonic() - started_at, 1),
                }
                cluster.kill_node(0)
            cluster.start_node(0)
            await cluster.wait_until_ready()
            await cluster.wait_for_repair()
            print(json.dumps({"mistake": name, **result}), flush=True)
        await rounds.check_replay()
        print(json.dumps({"replayed_round_count": rounds.round_count}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the pool")
    parser.add_argument("name_filter", nargs="?", default="", help="run only the cases whose name contains it")
    arguments = parser.parse_args()
    configure_logging()
    asyncio.run(sweep_mistakes(arguments.directory, arguments.name_filter))
