"""Each kind of metadata file in turn gets a changed bit, is truncated, or fails its reads.

By default a seeded sample of the etcd cases runs. ``COFRAME_DAMAGE_SEED=N`` runs all of them, with that seed.
"""

import asyncio
import os
import random
import shutil
from itertools import count, product
from pathlib import Path

import pytest

from coframe.node.etcd.log_store import LogStore
from coframe.node.node_directory import NodeDirectory
from coframe.protocol.errors import CoframeError
from coframe.storage.metadata.checksums import STAGE_KEY, ChecksumStore, encode_records
from coframe.storage.metadata.sqlite import SqliteStore, create_database
from tests.node.cluster.test_damaged_metadata import kill_all_nodes, make_unreadable
from tests.support.clusters import MetadataCluster
from tests.support.waiting import wait_until

SEED = os.environ.get("COFRAME_DAMAGE_SEED")
SAMPLE_COUNT = 3
SQLITE_CASE_COUNT = 300
LOG_FILE_PATTERNS = ("epoch.json", "member/wal/*.wal", "member/snap/db")
ETCD_FILE_PATTERNS = ("epoch.json", *(f"{name}/{item}" for name in ("state", "previous") for item in LOG_FILE_PATTERNS))


def choose_used_offset(path: Path, generator: random.Random) -> int:
    """Most of a preallocated file is zeros."""
    with path.open("rb") as file:
        return generator.choice([offset for offset, value in enumerate(file.read(1 << 18)) if value])


def flip_bit(path: Path, generator: random.Random) -> None:
    with path.open("r+b") as file:
        (value,) = os.pread(file.fileno(), 1, offset := choose_used_offset(path, generator))
        os.pwrite(file.fileno(), bytes([value ^ 1 << generator.randrange(8)]), offset)


def truncate_file(path: Path, generator: random.Random) -> None:
    os.truncate(path, choose_used_offset(path, generator))


def fail_reads(path: Path, _generator: random.Random) -> None:
    make_unreadable(path)


@pytest.mark.timeout(300 if SEED is None else 3000)
async def test_three_nodes_lose_no_record_to_one_damaged_file(pool_path):
    generator = random.Random(SEED or 1)
    cases = list(product(ETCD_FILE_PATTERNS, (flip_bit, truncate_file, fail_reads), ("one", "all")))
    records: dict[str, bytes] = {}
    async with MetadataCluster(pool_path, 3) as cluster:

        async def write_records() -> None:
            for index in count():
                records[f"record/{index}"] = await cluster.create_record(1, f"record/{index}", b"value %d" % index)
                await asyncio.sleep(0.05)

        async def have_all_nodes_records() -> bool:
            expected = dict(records)
            for node_index in range(3):
                async with cluster.open_store(node_index) as store:
                    actual = await store.get_prefix("record/")
                assert expected.items() <= actual.items(), (node_index, case)
            return bool(expected)

        case = None
        await wait_until(lambda: cluster.create_record(0, "first", b"value"))
        cluster.kill_node(0)  # Each later start of node 0 also leaves it a previous log.
        cluster.start_node(0)
        writer = asyncio.create_task(write_records())
        try:
            for case in generator.sample(cases, len(cases) if SEED else SAMPLE_COUNT):
                pattern, damage, restarted_nodes = case
                await cluster.wait_until_ready()
                kill_all_nodes(cluster) if restarted_nodes == "all" else cluster.kill_node(0)
                for path in list(cluster.get_node_directory(0).etcd_directory.glob(pattern)):
                    if not path.is_symlink():
                        damage(path, generator)
                cluster.start() if restarted_nodes == "all" else cluster.start_node(0)
                await cluster.wait_until_ready()
                await wait_until(have_all_nodes_records)
        finally:
            writer.cancel()
        assert all(value == b"value " + key.removeprefix("record/").encode() for key, value in records.items())


async def test_a_single_node_reads_all_its_records_or_refuses_its_database(tmp_path):
    (source := NodeDirectory(tmp_path / "source")).data_directory.mkdir(parents=True)
    create_database(source.database_path)
    records = {f"record/{index}": b"value %d" % index for index in range(40)}
    for keys in (list(records)[:30], list(records)[30:]):  # The first close moves its records into the main file.
        store = ChecksumStore(SqliteStore(source.database_path))
        await store.backend.transact({STAGE_KEY: None}, encode_records({STAGE_KEY: b""}))
        for key in keys:
            await store.transact({}, {key: records[key]})
        shutil.copytree(source.path, tmp_path / "crashed", dirs_exist_ok=True)
        await store.close()
    generator, refusal_count = random.Random(SEED or 1), 0
    for index in range(SQLITE_CASE_COUNT):
        directory = NodeDirectory(shutil.copytree(tmp_path / "crashed", tmp_path / f"case-{index}"))
        path = generator.choice(sorted(directory.data_directory.iterdir()))
        generator.choice((flip_bit, flip_bit, flip_bit, truncate_file))(path, generator)
        logs = LogStore(directory, None)
        try:
            content = await logs.read_content(await logs.find_best_log())
        except CoframeError:
            refusal_count += 1
        else:
            assert content.records == {**records, STAGE_KEY: b"2"}, (index, path.name)
        shutil.rmtree(directory.path)
    assert 0 < refusal_count < SQLITE_CASE_COUNT
