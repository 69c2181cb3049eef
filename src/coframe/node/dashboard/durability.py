"""Whether anything is lost, and how many more failures the pool survives."""

from collections.abc import Sequence

from msgspec import UNSET

from coframe.node.etcd.membership import count_tolerated_failures
from coframe.node.etcd.rejoin import fetch_local_voter_urls
from coframe.node.etcd.supervisor_api import fetch_statuses
from coframe.node.node_directory import NodeDirectory
from coframe.node.runtime import NodeRuntime
from coframe.node.state.node_set import fetch_node_set
from coframe.protocol.status import Durability, NodeStatus
from coframe.storage.blobs.layout import get_fault_tolerance


async def fetch_failure_limit(runtime: NodeRuntime, nodes: Sequence[NodeStatus]) -> int:
    """Return how many more nodes may stop without an outage. During a change, nodes that do not serve can vote."""
    directory, is_available = NodeDirectory(runtime.directory), [node.is_available for node in nodes]
    node_set = await fetch_node_set(runtime.metadata)
    if not nodes or node_set is None or node_set.is_stable or len(node_set.nodes) == 1:
        return get_fault_tolerance(len(nodes)) - is_available.count(False)
    statuses = await fetch_statuses(directory, node_set.nodes)
    is_live = [bool(item and item.has_quorum and all(is_available[i : i + 1])) for i, item in enumerate(statuses)]
    return count_tolerated_failures(node_set, await fetch_local_voter_urls(directory), is_live)


def assess_durability(nodes: Sequence[NodeStatus], generation: int, failure_limit: int) -> Durability:
    """``generation`` is that of the node set; a check of an earlier set does not count."""
    if any(node.state == "upgrading" for node in nodes):
        advice = "The nodes of the release that has a majority run the rounds. Upgrade the others one at a time."
        return Durability(0, 0, True, f"An upgrade is in progress, and no loss is known. {advice}")
    reports = [node.health.maintenance for node in nodes if node.is_available and node.health is not None]
    checks = [report for report in reports if report is not None and report.node_generation == generation]
    down_count = len(nodes) - len(reports)
    lost_count = max((check.lost_count for check in checks), default=0)
    missing_count = max((check.missing_blob_count for check in checks), default=0)
    blob_counts = [check.tolerated_loss_count for check in checks if check.tolerated_loss_count is not UNSET]
    tolerated_count = min([get_fault_tolerance(len(nodes)) - down_count, max(0, failure_limit), *blob_counts])
    if lost_count:
        sentences = [f"{lost_count} blobs are lost, so their rounds cannot be replayed. A backup may hold them."]
    elif tolerated_count < 0:
        sentences = ["Some blobs cannot be read until a node returns with its disk."]
    else:
        sentences = ["Nothing is lost."]
    is_checking = len(checks) < len(reports) or not all(check.is_repair_complete for check in checks)
    # While all nodes are available, a blob seems unreadable only to a check that some of them did not answer.
    if is_checking and not (down_count or lost_count) and (tolerated_count < 0 or not missing_count):
        return Durability(0, 0, True, "No loss is known. The nodes are checking their blobs; stop none until then.")
    failures = {0: "no further node failure", 1: "1 more node failure"}.get(max(0, tolerated_count))
    sentences.append(f"The pool survives {failures or f'{tolerated_count} more node failures'}.")
    if down_count:
        sentences.append("Restart or replace each node that is not available.")
    elif missing_count:
        sentences.append(f"The nodes are restoring the redundancy of {missing_count} blobs.")
    is_degraded = bool(down_count or lost_count or missing_count)
    return Durability(lost_count, max(0, tolerated_count), is_degraded, " ".join(sentences))
