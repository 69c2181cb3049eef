"""Snapshots and backups of the simulated nodes, and the starts from them."""

from collections.abc import Callable
from dataclasses import dataclass
from types import SimpleNamespace

from coframe.admin.restored_pool import build_initial_records
from coframe.node.recovery.log_state import ENTRY_PREFIX, LOG_STATE_KEY, LogState
from coframe.node.recovery.start import build_recovery_records
from coframe.node.state import ledger
from coframe.protocol.api import PoolSettings
from coframe.protocol.blobs import BlobKind, BlobRef
from coframe.protocol.encoding import decode_message, hash_message
from coframe.protocol.members import Member
from coframe.protocol.pool_log import LogEntry, LogHead, LogSegment
from coframe.protocol.rounds import Revision, RoundReport, RoundResult
from coframe.protocol.signatures import merge_signatures
from coframe.replay.pool_history import PoolHistory
from tests.deterministic.metadata import SimulatedEtcd
from tests.deterministic.nodes import SimulatedPool, get_signer
from tests.deterministic.recovery.scenario import DiskLoss


@dataclass(frozen=True)
class Snapshot:
    records: dict[str, bytes]
    disks: list[dict[BlobRef, bytes]]


def take_snapshot(pool: SimulatedPool) -> Snapshot:
    return Snapshot(dict(pool.etcd.records), [dict(host.disk) for host in pool.world.nodes])


def stop_nodes(pool: SimulatedPool) -> None:
    """No write that is in flight commits afterward."""
    for host in pool.world.nodes:
        host.is_running = False
        host.uploads.clear()
        for name in pool.worker_names:
            pool.kill_worker(host.index, name)
    stopped, pool.etcd = pool.etcd, SimulatedEtcd(pool.world)
    pool.etcd.records, pool.etcd.before_commit = dict(stopped.records), stopped.before_commit
    stopped.before_commit = lambda *_: None


def change_disks(pool: SimulatedPool, loss: DiskLoss, node_indices: tuple[int, ...], snapshot: Snapshot) -> None:
    """The metadata is that of the most recent disk in the first majority that starts."""
    world, is_majority = pool.world, len(node_indices) >= pool.world.majority
    needs_backup = loss is DiskLoss.RESTORE or (loss is DiskLoss.REINSTALL and is_majority)
    if needs_backup and not decode_message(snapshot.records[LOG_STATE_KEY], LogState).is_serving:
        loss = DiskLoss.ROLLBACK  # A recovering pool refuses a backup.
    if needs_backup and loss is not DiskLoss.ROLLBACK:
        blobs = {
            blob: data for disk in snapshot.disks for blob, data in disk.items() if blob.kind is not BlobKind.SUBMISSION
        }
        pool.etcd.records = _build_restored_records(pool, snapshot.records)
        for host in world.nodes:
            host.disk = dict(blobs)
    elif loss is not DiskLoss.RESTART:
        ended_round = decode_message(pool.etcd.records[ledger.STATE_KEY], ledger.RoundState).ended_round_number
        # A pool that lacks even its first report needs a restore.
        _repair_blobs(pool, lambda blob: blob.kind is BlobKind.RECORD and blob.round_number == 1 < ended_round)
        for index in node_indices:
            world.nodes[index].disk = dict(snapshot.disks[index]) if loss is DiskLoss.ROLLBACK else {}
        if is_majority and (len(node_indices) == len(world.nodes) or world.random.random() < 0.5):
            pool.etcd.records = dict(snapshot.records)
    _repair_blobs(pool, lambda _: True)


def _build_restored_records(pool: SimulatedPool, records: dict[str, bytes]) -> dict[str, bytes]:
    """Return what ``coframe pool restore`` writes for a backup of a pool that has ``records``."""

    def decode_records(prefix: str, message_type: type) -> list:
        return [decode_message(records[key], message_type) for key in sorted(records) if key.startswith(prefix)]

    def sign_message(message):
        """As the nodes of all regions do."""
        return merge_signatures([get_signer(f"node{host.index}").sign_message(message) for host in pool.world.nodes])

    state = decode_message(records[LOG_STATE_KEY], LogState)
    revisions = decode_records(ledger.REVISION_PREFIX, Revision)[: state.final_revision + 1]
    results = [
        item for item in decode_records(ledger.RESULT_PREFIX, RoundResult) if item.head_revision < len(revisions)
    ]
    entries, tail = {hash_message(entry): entry for entry in decode_records(ENTRY_PREFIX, LogEntry)}, state.tail
    chain = [entries[tail.entry_hash]]
    while not chain[0].is_snapshot:
        chain.insert(0, entries[chain[0].previous_hash])
    head = LogHead(pool.identity.pool_id, tail.epoch, tail.index, tail.entry_hash, state.final_index)
    manifest = SimpleNamespace(
        history=PoolHistory(
            pool.identity.pool_id, tuple(map(sign_message, revisions)), tuple(map(sign_message, results))
        ),
        members=decode_records(ledger.MEMBER_PREFIX, Member),
        settings=decode_message(records[ledger.SETTINGS_KEY], PoolSettings),
        retention_round_count=0,
        lost_report_rounds=(),
        log=(log := LogSegment(sign_message(head), tuple(chain))),
    )
    report = decode_message(pool.disks.contents[results[-1].report], RoundReport) if results else None
    backup = SimpleNamespace(manifest=manifest, read_last_report=lambda: report, read_events=dict)
    initial = build_initial_records(backup, log, pool.administrator, 0)
    return {key: value.encode() for key, value in initial.records.items()}


def _repair_blobs(pool: SimulatedPool, is_selected: Callable[[BlobRef], bool]) -> None:
    """Repair is not simulated. It completes before the next outage."""
    blobs = {blob: data for host in pool.world.nodes for blob, data in host.disk.items() if is_selected(blob)}
    for host in pool.world.nodes:
        host.disk |= blobs


def start_nodes(pool: SimulatedPool, is_from_memory: bool = False) -> None:
    """Nodes that resume from memory snapshots begin no recovery."""
    puts = {} if is_from_memory else build_recovery_records(pool.etcd.records)
    pool.etcd.before_commit(puts, 0)
    pool.etcd.records |= puts
    for host in pool.world.nodes:
        host.is_running = True
        for name in pool.worker_names:
            pool.start_worker(host.index, name)
    pool.world.resend_held_messages()
