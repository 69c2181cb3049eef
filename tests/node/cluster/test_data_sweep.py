"""Each kind of file under one node's ``data/`` gets a changed bit, is truncated, or fails its reads, during a round.

By default only ``SHORT_CASES`` run. ``COFRAME_DAMAGE_SEED=N`` runs all of them, with that seed, on a ``LoadedPool``.
``COFRAME_DAMAGE_CASES=REGEX`` then selects those whose "PATTERN DAMAGE" matches.
"""

import asyncio
import os
import random
import re
import shutil
import signal
import subprocess
import traceback
from contextlib import AsyncExitStack, suppress
from fnmatch import fnmatch
from itertools import count, product
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
import pytest
from msgspec.structs import replace

from coframe.admin.local_cluster import LocalCluster, list_group_processes
from coframe.client.credentials import Credentials
from coframe.client.transport import ClientOptions, PoolClient
from coframe.concurrency.tasks import run_until_first
from coframe.node.etcd.process import SNAPSHOT_ENTRY_COUNT
from coframe.node.runtime import open_metadata
from coframe.node.settings import NodeOptions
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from coframe.protocol.status import STATUS_PATH, PoolStatus
from coframe.replay.verification import replay_pool
from coframe.site.state import HistoryEntry
from coframe.storage.blobs import StorageOptions
from tests.node.cluster.test_damage_sweep import ETCD_FILE_PATTERNS, SEED, flip_bit, truncate_file
from tests.node.cluster.test_damaged_metadata import make_unreadable
from tests.support.pool import PoolFixture
from tests.support.waiting import wait_until

RECOVERY_TIMEOUT_S = 180
SINGLE_NODE_TIMEOUT_S = 30  # A single node need not recover, so this only bounds how long its replies are checked.
SIGBUS_MESSAGE = b"Fatal Python error: Bus error"
PIECE_PATTERNS = tuple(
    f"blobs/pieces-v1/{name}/*" for name in ("submission/*", "revision/*", "record/0", "record/[1-9]*")
)
COMMON_PATTERNS = (
    *PIECE_PATTERNS,
    "owner*.json",
    "blobs/owner*.json",
    "blobs/status.json",
    "blobs/recoding.json",
    "blobs/partial/*",
    "blobs/quarantine/*",
    "blobs/working-v2/complete/*/*",
    "blobs/working-v2/[!c]*/*",
    "etcd/owner*.json",
    "metrics/*",
    "round-index-v2.sqlite*",
)
SNAPSHOT_PATTERNS = ("state/member/snap/*.snap", "previous/member/snap/*.snap")
FILE_PATTERNS = {
    1: (*COMMON_PATTERNS, *(f"metadata.sqlite{suffix}" for suffix in ("", "-wal", "-shm", "-revision"))),
    3: (
        *COMMON_PATTERNS,
        "seen-changes.json",
        *(f"etcd/{pattern}" for pattern in (*ETCD_FILE_PATTERNS, *SNAPSHOT_PATTERNS)),
    ),
}
# Files that exist only briefly, or after a crash. A case first creates them as copies: {target: source}.
LEFTOVER_PATTERNS = ("*.tmp", "*.snap.db", "etcd/discarded-*", "etcd/extraction/*", "etcd/retained-*")
TEMPORARY_COPIES = {"blobs/status.json.tmp": "blobs/status.json", f".owner.json.{0:016}.tmp": "owner.json"}
LEFTOVER_COPIES = {
    1: {"**/*.tmp": {**TEMPORARY_COPIES, ".metadata.sqlite.tmp": "metadata.sqlite"}},
    3: {
        "**/*.tmp": {**TEMPORARY_COPIES, f"etcd/state/.epoch.json.{0:016}.tmp": "etcd/state/epoch.json"},
        "etcd/state/member/snap/*.snap.db": {f"etcd/state/member/snap/{1:016}.snap.db": "etcd/state/member/snap/db"},
        "etcd/extraction/**/*": {"etcd/extraction": "etcd/state"},
        "etcd/discarded-*/**/*": {f"etcd/discarded-{0:016}": "etcd/state"},
        "etcd/retained-*/**/*": {f"etcd/retained-{0:016}": "etcd/state"},
    },
}

SHORT_CASES = {  # By the node count and the restarted nodes.
    (3, "none"): [("blobs/working-v2/complete/*/*", "flip_bit"), ("blobs/pieces-v1/record/0/*", "fail_reads")],
    (3, "one"): [("blobs/pieces-v1/revision/*/*", "truncate_file")],
    (3, "all"): [("etcd/state/member/wal/*.wal", "flip_bit")],
    (1, "none"): [("blobs/working-v2/complete/*/*", "fail_reads")],
    (1, "one"): [("metadata.sqlite-wal", "truncate_file")],
}


class Case(NamedTuple):
    pattern: str
    damage: str
    restarted_nodes: str


def list_patterns(node_count: int) -> list[str]:
    return [*FILE_PATTERNS[node_count], *LEFTOVER_COPIES[node_count]]


def list_files(directory: Path, *patterns: str) -> set[Path]:
    """Return the files that have a set bit."""
    paths = set()
    for path in (path for pattern in patterns for path in directory.glob(pattern)):
        with suppress(OSError), path.open("rb") as file:
            paths |= {path} if any(file.read(1 << 18)) else set()
    return paths


class SweptPool(AsyncExitStack):
    """Two sites run rounds, while a client of each node compares the signed messages of all nodes."""

    site_names = "ab"

    def __init__(self, directory: Path, node_count: int, library_path: Path) -> None:
        super().__init__()
        storage = StorageOptions(scrub_interval_s=2, scrub_bytes_per_s=200_000_000)
        options = NodeOptions(api_worker_count=1, evaluator_thread_count=1, storage=storage)
        self.pool = PoolFixture(directory / "pool", node_count, quorum=len(self.site_names), options=options)
        self._fault_directory = directory / "read-faults"
        self._fault_directory.mkdir()
        environment = {"LD_PRELOAD": str(library_path), "READ_FAULT_DIRECTORY": str(self._fault_directory)}
        self.cluster = LocalCluster(self.pool.directory, environment)
        self._data_directory = self.cluster.get_data_directory(0)
        self._round_number = 0
        self._hashes: dict[tuple[str, int], str] = {}
        self._head_number = 0

    async def start(self) -> None:
        await self.enter_async_context(self.pool)
        await self.enter_async_context(self.cluster)
        await self.pool.enroll_sites(*self.site_names)
        self._round_number += 1
        await self.pool.run_round(self._round_number)

    async def _check_replies(self, node_index: int) -> None:
        """``PoolClient`` raises ``IntegrityError`` for a wrong signature."""
        credentials = self.pool.credentials
        identity = replace(credentials.identity, node_urls=(credentials.identity.node_urls[node_index],))
        options = ClientOptions(retry_timeout_s=0)
        async with PoolClient(Credentials(identity, credentials.name, credentials.key), options) as client:
            while True:
                with suppress(RefusalError):
                    min_number, head = self._head_number, (await client.get_head()).message
                    assert head.number >= min_number, f"node {node_index} returned an earlier head"
                    self._head_number = max(self._head_number, head.number)
                    self._check_message("revision", head.number, head)
                    record = (await client.get_round()).record.message
                    self._check_message("record", record.round_number, record)
                    for result in await client.list_results(1):
                        self._check_message("result", result.message.round_number, result.message)
                await asyncio.sleep(0.5)

    def _check_message(self, kind: str, number: int, message: object) -> None:
        assert self._hashes.setdefault((kind, number), hash_message(message)) == hash_message(message), (kind, number)

    def _create_leftover_file(self, pattern: str) -> None:
        """Create what a killed writer, or a temporary read error, leaves."""
        names = {"blobs/partial/*": "0-{0:032}", "blobs/quarantine/*": "0-2-1-{1}"}
        if pattern in names:
            piece = min(self._data_directory.glob("blobs/pieces-v1/record/0/*"), key=lambda path: path.stat().st_size)
            shutil.copy(piece, self._data_directory / pattern.replace("*", names[pattern].format(0, piece.name)))

    def _damage_files(self, case: Case, generator: random.Random, descriptors: AsyncExitStack) -> dict[Path, int]:
        """Return the inode of each damaged file. Its open descriptor keeps a new file from getting that inode."""
        self._create_leftover_file(case.pattern)
        paths, inodes = sorted(list_files(self._data_directory, case.pattern)), {}
        for path in generator.sample(paths, min(len(paths), 4)):
            inodes[path] = os.fstat(descriptors.enter_context(path.open("rb")).fileno()).st_ino
            if case.damage != "fail_reads":
                {"flip_bit": flip_bit, "truncate_file": truncate_file}[case.damage](path, generator)
            elif "/member/" in case.pattern and case.restarted_nodes != "none":
                make_unreadable(path)  # etcd is linked statically, so LD_PRELOAD does not apply to it.
            else:
                (marker := self._fault_directory / str(inodes[path])).touch()
                descriptors.callback(marker.unlink, missing_ok=True)
        return inodes

    def _check_file_kinds(self) -> None:
        patterns = (*FILE_PATTERNS[self.cluster.node_count], *LEFTOVER_PATTERNS)
        for path in list_files(self._data_directory, "**/*"):
            assert any(fnmatch(str(path.relative_to(self._data_directory)), pattern) for pattern in patterns), path

    async def _inject_fault(self, case: Case, generator: random.Random, descriptors: AsyncExitStack) -> dict[Path, int]:
        cluster = self.cluster
        node_indices = {"none": [], "one": [0], "all": range(cluster.node_count)}[case.restarted_nodes]
        for node_index in {0, *node_indices}:
            cluster.pause_node(node_index)
        self._check_file_kinds()
        for node_index in node_indices:
            cluster.kill_node(node_index)
        inodes = self._damage_files(case, generator, descriptors)
        cluster.resume_node(0)
        for node_index in node_indices:
            cluster.start_node(node_index)
        return inodes

    async def _wait_for_recovery(self, case: Case, inodes: dict[Path, int]) -> None:
        def is_replaced(path: Path) -> bool:
            with suppress(FileNotFoundError):
                return path.stat().st_ino != inodes[path]
            return True

        async def is_recovered() -> bool:
            durability = (await self.pool.administrator.request("GET", STATUS_PATH, PoolStatus)).durability
            if durability.lost_blob_count:
                raise RefusalError(Reason.NOT_FOUND, durability.description)
            return not durability.is_degraded and durability.tolerated_failure_count == self.cluster.node_count // 2

        while case.pattern in PIECE_PATTERNS and not all(map(is_replaced, inodes)):
            await asyncio.sleep(0.2)
        await self.cluster.wait_until_ready()
        await wait_until(is_recovered, RECOVERY_TIMEOUT_S)

    async def _wait_for_exit(self) -> None:
        while self.cluster.get_process_id(0) is not None:
            await asyncio.sleep(0.1)

    async def _restart_first_node(self) -> None:
        """Each start after the first leaves the node a previous log."""
        self.cluster.kill_node(0)
        self.cluster.start_node(0)
        await self.cluster.wait_until_ready()

    async def _start_round(self, pattern: str) -> None:
        """Return in a round in which site a has its receipt, site b has sent nothing, and node 0 has such a file."""
        site = self.pool.sites["a"]
        while True:
            while pattern.startswith("etcd/") and not list_files(self._data_directory, pattern):
                async with open_metadata(self.cluster.get_node_directory(1)) as store:
                    for index in range(SNAPSHOT_ENTRY_COUNT if pattern.endswith(".snap") else 0):
                        with suppress(UnavailableError):
                            await store.transact({}, {"test/padding": b"%d" % index})
                await self._restart_first_node()
            self._round_number += 1
            await self.pool.allow_rounds(self._round_number)
            submission = await site.prepare_submission(await site.wait_for_round())
            site.pool.connection.select_node(0)
            await site.submit(submission)
            self._create_leftover_file(pattern)
            if list_files(self._data_directory, pattern):  # A site and a write avoid a node that is slow.
                return
            await self.pool.run_round(self._round_number)

    async def _run_sites(self) -> list[HistoryEntry]:
        return await asyncio.gather(*(site.run_round() for site in self.pool.sites.values()))

    async def _wait_for_refusal(self) -> bool:
        with suppress(TimeoutError):
            await asyncio.wait_for(self._wait_for_exit(), SINGLE_NODE_TIMEOUT_S)
            assert f"error: {self._data_directory}" in self.cluster.get_log_path(0).read_text()
        return False

    async def run_case(self, case: Case, generator: random.Random) -> bool:
        """Return whether the pool has recovered."""
        await asyncio.wait_for(self._start_round(case.pattern), RECOVERY_TIMEOUT_S)
        pool, round_number, site_count = self.pool, self._round_number, len(self.site_names)

        async def finish_round() -> bool:
            entries = await self._run_sites()
            assert [(entry.revision, entry.verdict.refusal) for entry in entries] == [(round_number, None)] * site_count
            await self._wait_for_recovery(case, inodes)
            assert (await replay_pool(pool.administrator, 1, first_round=round_number)).accepted_count == site_count
            return True

        async with AsyncExitStack() as descriptors, asyncio.timeout(RECOVERY_TIMEOUT_S):
            inodes = await self._inject_fault(case, generator, descriptors)
            checks = [self._check_replies(index) for index in range(self.cluster.node_count)]
            if self.cluster.node_count > 1:
                return await run_until_first(finish_round(), *checks)
            try:
                return await run_until_first(finish_round(), self._wait_for_refusal(), *checks)
            except (RefusalError, IntegrityError) as error:  # A single node has no other copy of a damaged file.
                if isinstance(error, IntegrityError) and f"{Reason.NOT_FOUND}: no node has" not in str(error):
                    raise
                return False


def damage_content(path: Path, damage: str, generator: random.Random) -> None:
    """Choose the offset in the whole file. Three times in four it is that of a nonzero byte, if there is one."""
    with path.open("r+b", buffering=0) as file:
        if not (content := file.readall()):
            return
        offset, used_offsets = generator.randrange(len(content)), np.flatnonzero(np.frombuffer(content, np.uint8))
        if generator.randrange(4) and len(used_offsets):
            offset = int(used_offsets[generator.randrange(len(used_offsets))])
        if damage == "truncate_file":
            file.truncate(offset)
        else:
            os.pwrite(file.fileno(), bytes([content[offset] ^ 1 << generator.randrange(8)]), offset)


class LoadedPool(SweptPool):
    """The long form. Two more sites submit while every file of the kind is damaged, and no node is paused."""

    site_names = "abcd"

    async def _start_round(self, pattern: str) -> None:
        is_leftover = pattern in LEFTOVER_COPIES[self.cluster.node_count]
        await super()._start_round("owner.json" if is_leftover else pattern)

    def _create_leftover_file(self, pattern: str) -> None:
        super()._create_leftover_file(pattern)
        # On 3 nodes, earlier cases may have left unreadable files on node 0.
        source_directory = self.cluster.get_data_directory(self.cluster.node_count - 1)
        for target_name, source_name in LEFTOVER_COPIES[self.cluster.node_count].get(pattern, {}).items():
            source, target = source_directory / source_name, self._data_directory / target_name
            if source.is_dir():
                shutil.rmtree(target, ignore_errors=True)
                shutil.copytree(source, target, ignore=shutil.ignore_patterns("*.tmp"))
            else:
                target.unlink(missing_ok=True)
                shutil.copy(source, target)

    def _damage_files(self, case: Case, generator: random.Random, descriptors: AsyncExitStack) -> dict[Path, int]:
        self._create_leftover_file(case.pattern)
        inodes, mappings = {}, self._list_mappings() if case.damage == "fail_reads" else {}
        for path in sorted(self._data_directory.glob(case.pattern)):
            if path.is_symlink() or not path.is_file():
                continue
            with suppress(FileNotFoundError):  # The running node has deleted the file.
                inode = os.fstat(descriptors.enter_context(path.open("rb")).fileno()).st_ino
                if case.damage == "fail_reads":
                    self._fail_reads(path, inode, mappings.get(str(path), set()), descriptors)
                else:
                    damage_content(path, case.damage, generator)
                inodes[path] = inode
        print(f"  damaged {len(inodes)} files")
        return inodes

    def _list_mappings(self) -> dict[str, set[psutil.Process]]:
        """Return the processes of node 0 that map each path. Site a's audit timeout runs during this scan."""
        mappings: dict[str, set[psutil.Process]] = {}
        for process in list_group_processes([self.cluster.get_process_id(0)])[0]:
            with suppress(psutil.NoSuchProcess):
                for mapping in process.memory_maps():
                    mappings.setdefault(mapping.path, set()).add(process)
        return mappings

    def _fail_reads(self, path: Path, inode: int, processes: set[psutil.Process], descriptors: AsyncExitStack) -> None:
        """A failed read of a mapped page raises SIGBUS. etcd maps its database, and opens other files for each read."""
        (marker := self._fault_directory / str(inode)).touch()
        descriptors.callback(marker.unlink, missing_ok=True)
        for process in processes:
            with suppress(psutil.NoSuchProcess):
                print(f"  SIGBUS to {process.name()}")
                process.send_signal(signal.SIGBUS)
        if "member" in path.relative_to(self._data_directory).parts:
            make_unreadable(path)  # etcd is linked statically, so LD_PRELOAD does not apply to it.

    async def _inject_fault(self, case: Case, generator: random.Random, descriptors: AsyncExitStack) -> dict[Path, int]:
        self._check_file_kinds()
        self._load = asyncio.gather(*(self.pool.sites[name].run_round() for name in "cd"))
        descriptors.callback(self._load.cancel)
        while not await self._has_commitment("c"):  # Its upload and its audit follow.
            await asyncio.sleep(0.01)
        node_indices = {"none": [], "one": [0], "all": range(self.cluster.node_count)}[case.restarted_nodes]
        for node_index in node_indices:
            self.cluster.kill_node(node_index)
        self._log_offset = self.cluster.get_log_path(0).stat().st_size
        inodes = await asyncio.to_thread(self._damage_files, case, generator, descriptors)
        for node_index in node_indices:
            self.cluster.start_node(node_index)
        return inodes

    async def _has_commitment(self, site_name: str) -> bool:
        with suppress(RefusalError):
            return await self.pool.sites[site_name].pool.get_submission(self._round_number) is not None
        return False

    async def _fetch_status(self) -> PoolStatus:
        return await self.pool.administrator.request("GET", STATUS_PATH, PoolStatus)

    async def _run_sites(self) -> list[HistoryEntry]:
        return [*await asyncio.gather(*(self.pool.sites[name].run_round() for name in "ab")), *await self._load]

    def _read_case_log(self) -> bytes:
        return self.cluster.get_log_path(0).read_bytes()[self._log_offset :]

    async def _wait_for_exit(self) -> None:
        """Restart the node once, as systemd would, if it has logged a SIGBUS after damage to its mapped WAL index."""
        await super()._wait_for_exit()
        if self._is_sigbus_allowed and SIGBUS_MESSAGE in self._read_case_log():
            print("  restarted after SIGBUS")
            self._is_recovery_required = True
            self.cluster.start_node(0)
            await super()._wait_for_exit()

    async def _wait_for_refusal(self) -> bool:
        """Return only once the node has exited with the cause, or its status reports a loss."""

        async def wait_for_loss() -> None:
            await asyncio.sleep(SINGLE_NODE_TIMEOUT_S)
            while not (await self._fetch_status()).durability.lost_blob_count:
                await asyncio.sleep(1)

        await run_until_first(self._wait_for_exit(), wait_for_loss())
        return False

    async def run_case(self, case: Case, generator: random.Random) -> bool:
        """A single node that does not recover must exit with the cause, or report lost blobs.

        After a restart for SIGBUS it must recover, and the round must accept the delta of every receipt.
        """
        self._is_sigbus_allowed = (case.pattern, case.restarted_nodes) == ("metadata.sqlite-shm", "none")
        self._is_recovery_required = False

        async def is_cause_reported() -> bool:
            if self.cluster.get_process_id(0) is not None:
                return bool((await self._fetch_status()).durability.lost_blob_count)
            assert f"error: {self._data_directory}".encode() in self._read_case_log()
            return True

        if not (is_recovered := await super().run_case(case, generator)):
            assert not self._is_recovery_required, "node 0 did not recover in its restart after SIGBUS"
            await wait_until(is_cause_reported, SINGLE_NODE_TIMEOUT_S)
        return is_recovered


@pytest.fixture(scope="module")
def library_path(tmp_path_factory) -> Path:
    path = tmp_path_factory.mktemp("read-faults") / "read_faults.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", path, Path(__file__).with_name("read_faults.c"), "-ldl"], check=True
    )
    return path


@pytest.mark.timeout(600 if SEED is None else 7200)
@pytest.mark.parametrize(("node_count", "restarted_nodes"), SHORT_CASES)
async def test_one_damaged_file_changes_no_signed_message(pool_path, library_path, node_count, restarted_nodes):
    generator, pool_indices = random.Random(f"{SEED or 1} {node_count} {restarted_nodes}"), count()
    damages = ("flip_bit", "truncate_file", "fail_reads")
    pairs = product(list_patterns(node_count), damages) if SEED else SHORT_CASES[node_count, restarted_nodes]
    selection = os.environ.get("COFRAME_DAMAGE_CASES", "") if SEED else ""
    cases = [Case(*pair, restarted_nodes) for pair in pairs if re.search(selection, " ".join(pair))]
    failed_cases = []
    generator.shuffle(cases)
    while cases:
        (directory := pool_path / str(next(pool_indices))).mkdir(parents=True)
        async with (LoadedPool if SEED else SweptPool)(directory, node_count, library_path) as pool:
            await pool.start()
            is_recovered = True
            while cases and is_recovered:
                print(case := cases.pop())
                try:
                    is_recovered = await pool.run_case(case, generator)
                    print("  recovered" if is_recovered else "  refused")
                except Exception:  # The remaining cases run on a new pool.
                    if not SEED:
                        raise
                    print(f"  failed in {directory}: {traceback.format_exc()}")
                    failed_cases.append(case)
                    is_recovered = False
                if case.pattern.startswith("metadata.sqlite") and restarted_nodes == "none":
                    break  # A single node can run with damage that only its next start finds.
            if node_count > 1 and is_recovered:
                await replay_pool(pool.pool.administrator, 1)
        if case not in failed_cases:
            shutil.rmtree(directory)
    assert not failed_cases


async def test_single_node_serves_its_status_without_the_configuration_blob(pool_path):
    async with PoolFixture(pool_path, 1, quorum=2) as pool, LocalCluster(pool_path) as cluster:
        cluster.kill_node(0)
        for path in cluster.get_data_directory(0).glob("blobs/pieces-v1/record/0/*"):
            os.truncate(path, 0)
        cluster.start_node(0)
        await cluster.wait_until_ready()
        status = await pool.administrator.request("GET", STATUS_PATH, PoolStatus)
        assert any(re.search("configuration is lost.*restore a backup", notice) for notice in status.notices)
        assert "Nothing is lost" not in status.durability.description


async def restart_without_the_roster(pool: PoolFixture, cluster: LocalCluster, *earlier: BlobRef) -> PoolStatus:
    """Open a round, and restart with its roster and ``earlier`` truncated. Return the status before a site answers."""
    roster = (await pool.open_round()).roster
    await pool.wait_for_finality()
    pool.disconnect_witnesses()
    cluster.kill_node(0)
    for blob in (roster, *earlier):
        for path in cluster.get_data_directory(0).glob(f"blobs/**/*{blob.digest}*"):
            os.truncate(path, 0)
    cluster.start_node(0)
    await cluster.wait_until_ready()
    await pool.wait_for_recovery(pool.sites)  # The node is ready before it has installed the log.
    return await pool.administrator.request("GET", STATUS_PATH, PoolStatus)


@pytest.mark.parametrize("round_number", [1, 2])
async def test_single_node_rebuilds_the_roster_that_the_open_round_wrote(pool_path, round_number):
    """Round 2 has the roster that round 1 wrote."""
    async with PoolFixture(pool_path, 1, quorum=2) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a", "b")
        if round_number == 2:
            await pool.run_round(1)
        status = await restart_without_the_roster(pool, cluster)
        assert not any("is lost" in notice for notice in status.notices)
        pool.connect_witnesses("ab")
        assert (await pool.wait_for_recovery()).lost_round_count == 0
        assert [entry.revision for entry in await pool.run_round(round_number)] == [round_number] * 2


async def test_single_node_serves_its_status_without_the_roster_of_the_open_round(pool_path):
    """The log has only the difference from the roster of round 1, which is lost too."""
    async with PoolFixture(pool_path, 1, quorum=2) as pool, LocalCluster(pool_path) as cluster:
        await pool.enroll_sites("a", "b")
        await pool.run_round(1)
        first_roster = (await pool.administrator.get_round()).record.message.roster
        await pool.enroll_sites("c")
        status = await restart_without_the_roster(pool, cluster, first_roster)
        assert any("roster of round 2 is lost" in notice for notice in status.notices)
        assert "Nothing is lost" not in status.durability.description
        pool.connect_witnesses("abc")
        assert (await pool.wait_for_recovery()).lost_round_count == 1
        assert [entry.revision for entry in await pool.run_round(3)] == [2, 2, 2]


async def test_single_node_exits_with_the_remedy_after_damage_to_its_open_database(pool_path):
    def truncate_database() -> None:
        for name in ("metadata.sqlite", "metadata.sqlite-wal"):
            with suppress(FileNotFoundError):  # SQLite deletes the WAL of an empty database.
                os.truncate(cluster.get_data_directory(0) / name, 0)

    async def has_exited() -> bool:
        truncate_database()  # A commit can rewrite every page from its cache.
        return cluster.get_process_id(0) is None

    async with PoolFixture(pool_path, 1, quorum=2), LocalCluster(pool_path) as cluster:
        workers = psutil.Process(cluster.get_process_id(0)).children()
        truncate_database()
        with suppress(psutil.NoSuchProcess):
            workers[0].kill()  # Its successor has no cached pages.
        await wait_until(has_exited, RECOVERY_TIMEOUT_S)
        log = cluster.get_log_path(0).read_text()
        message = log.partition(f"error: {cluster.get_data_directory(0)}/metadata.sqlite is damaged: ")[2]
        assert "coframe pool restore" in message, log
