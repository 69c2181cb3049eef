"""How many rounds fit on the nodes of a new pool."""

import shutil
from pathlib import Path

from coframe.admin.ports import is_local
from coframe.cli.addresses import parse_hosts
from coframe.cli.pool.plan import PoolPlan
from coframe.formats import get_round_format
from coframe.formats.schedule import estimate_answers_size, estimate_payload_size
from coframe.model.layout import get_parameter_count
from coframe.protocol.encoding import Message
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.snapshots import SNAPSHOT_INTERVAL
from coframe.storage.blobs import Redundancy

REPORT_BYTES = 25_000
REPORT_BYTES_PER_SITE = 1500
METADATA_BYTES_PER_ROUND = 4500
ROSTER_BYTES_PER_SITE = 100
FIXED_MODEL_COUNT = 4  # The genesis, and the base, best and new weights of a round.


class StorageEstimate(Message, frozen=True):
    site_count: int
    node_bytes_per_round: int
    node_capacity_bytes: int | None  # None if the nodes' disks are on other machines.
    round_count: int | None
    node_bytes_per_expired_round: int  # The update, the report and a share of a snapshot.
    node_bytes_per_archived_round: int  # The metadata, and the roster if the membership changes in every round.


def estimate_submission_size(config: PoolConfig) -> int:
    return estimate_payload_size(config) + estimate_answers_size(config)


def estimate_storage(plan: PoolPlan, config: PoolConfig, directory: Path) -> StorageEstimate:
    node_count, storage = plan.get_node_count(), plan.node.storage
    majority, site_count = node_count // 2 + 1, plan.site_count or config.rounds.quorum
    node_share = majority / node_count if storage.redundancy is Redundancy.FULL_COPIES else 1 / majority
    round_format, weight_count = get_round_format(config.version), get_parameter_count(config.model)
    update_bytes = round_format.combining.update_codec.estimate_size(weight_count, config.gates.update_bits)
    permanent_bytes = METADATA_BYTES_PER_ROUND + site_count * ROSTER_BYTES_PER_SITE
    revision_bytes = 4 * weight_count // SNAPSHOT_INTERVAL + update_bytes
    kept_bytes = revision_bytes + REPORT_BYTES + site_count * REPORT_BYTES_PER_SITE + permanent_bytes
    round_bytes = round(site_count * estimate_submission_size(config) * node_share) + kept_bytes
    capacity_bytes: int | None = storage.capacity_bytes or None
    if capacity_bytes is None and is_local(parse_hosts(plan.hosts)):
        capacity_bytes = shutil.disk_usage(directory).free // node_count
    if capacity_bytes is None:
        return StorageEstimate(site_count, round_bytes, None, None, kept_bytes, permanent_bytes)
    fixed_bytes = config.assets.size + FIXED_MODEL_COUNT * 4 * weight_count
    round_count = max(0, capacity_bytes - storage.effective_reserved_bytes - fixed_bytes) // round_bytes
    return StorageEstimate(site_count, round_bytes, capacity_bytes, round_count, kept_bytes, permanent_bytes)


def describe_estimate(estimate: StorageEstimate) -> str:
    round_bytes, noun = estimate.node_bytes_per_round, "site" if estimate.site_count == 1 else "sites"
    round_count, capacity = 10**12 // round_bytes, "each TB of a node's disk"
    if estimate.round_count is not None and estimate.node_capacity_bytes is not None:
        round_count, capacity = estimate.round_count, f"a node's {estimate.node_capacity_bytes / 1e9:,.1f} GB"
    return (
        f"With {estimate.site_count:,} {noun}, a round takes about {round_bytes / 1e6:,.1f} MB on each node, so "
        f"{round_count:,} rounds fit in {capacity}. Beyond that, the pool needs an archive. A retention window "
        f"deletes only submissions, and leaves {estimate.node_bytes_per_expired_round / 1e6:,.1f} MB of each round. "
        f"An archive leaves at most {estimate.node_bytes_per_archived_round / 1e3:,.0f} kB."
    )
