"""Whether anything is lost, and how many more failures the pool survives."""

from collections.abc import Sequence

from msgspec import UNSET

from coframe.node.etcd.membership import count_tolerated_failures
from coframe.node.etcd.rejoin import fetch_local_voter_urls
from coframe.node.etcd.supervisor_api import fetch_statuses
from coframe.node.health.links import BrokenLink, count_link_margin
from coframe.node.node_directory import NodeDirectory
from coframe.node.runtime import NodeRuntime
from coframe.node.state.node_set import fetch_node_set
from coframe.protocol.status import Durability, MaintenanceStatus, NodeStatus
from coframe.storage.blobs.layout import get_fault_tolerance


async def fetch_failure_limit(runtime: NodeRuntime, nodes: Sequence[NodeStatus]) -> int:
    """Return how many more nodes may stop without an outage. During a change, nodes that do not serve can vote."""
    directory, is_available = NodeDirectory(runtime.directory), [node.is_available for node in nodes]
    node_set = await fetch_node_set(runtime.metadata)
    if not nodes or node_set is None or node_set.is_stable or len(node_set.nodes) == 1:
        return get_fault_tolerance(len(nodes)) - is_available.count(False)
    statuses = await fetch_statuses(directory, node_set.nodes)
    is_live = [bool(item and item.has_quorum and all(is_available[i : i + 1])) for i, item in enumerate(statuses)]
    limit = count_tolerated_failures(node_set, await fetch_local_voter_urls(directory), is_live)
    # A pending move can give up the disk of a running node at any moment.
    return limit - sum(any(is_available[index : index + 1]) for index in node_set.list_replaced_indices())


def _get_check(node: NodeStatus, generation: int) -> MaintenanceStatus | None:
    check = node.health.maintenance if node.health is not None else None
    return check if check is not None and check.node_generation == generation else None


def _has_checked_disk(node: NodeStatus, generation: int) -> bool:
    return (check := _get_check(node, generation)) is not None and check.is_conclusive


def assess_durability(
    nodes: Sequence[NodeStatus],
    generation: int,
    failure_limit: int,
    spare_count: int | None = None,
    broken_links: Sequence[BrokenLink] = (),
    may_lack_records: bool = False,
) -> Durability:
    """No failure is allowed until every available node has checked its disk for the node set of ``generation``.

    ``spare_count`` nodes may fail with room for a round left on the others. ``may_lack_records`` means a loss
    that the nodes' checks cannot count, or have not counted yet.
    """
    available_nodes = [node for node in nodes if node.is_available and node.health is not None]
    checks = [check for node in available_nodes if (check := _get_check(node, generation)) is not None]
    silent_nodes = [node.index for node in nodes if node.is_available and node.health is None]
    down_count = len(nodes) - len(available_nodes) - len(silent_nodes)
    lost_count = max((check.lost_count for check in checks), default=0)
    missing_count = max((check.missing_blob_count for check in checks), default=0)
    blob_counts = [check.tolerated_loss_count for check in checks if check.tolerated_loss_count is not UNSET]
    tolerated_count = min([get_fault_tolerance(len(nodes)) - down_count, max(0, failure_limit), *blob_counts])
    error = next((check.last_error for check in checks if check.last_error and not check.is_repair_complete), None)
    is_unknown = not all(_has_checked_disk(node, generation) for node in nodes if node.is_available)
    # While all nodes are available, a blob seems unreadable only to a check that some of them did not answer.
    if not (down_count or lost_count) and not all(check.is_repair_complete for check in checks):
        is_unknown |= tolerated_count < 0 or not missing_count
    if lost_count:
        count = f"At least {lost_count}" if is_unknown or error else str(lost_count)
        sentences = [f"{count} blobs are lost, so their rounds cannot be replayed. A backup may hold them."]
    elif tolerated_count < 0 and not is_unknown:
        sentences = ["Some blobs cannot be read until a node returns with its disk."]
    elif may_lack_records:
        sentences = ["The nodes' checks have counted no lost blob."]
    elif absent_count := max((check.legacy_absent_count or 0 for check in checks), default=0):
        sentences = [
            f"No loss is known. The oldest rounds lack all of their {absent_count} submitted blobs, as after a "
            "retention of a release before 0.4.0, and cannot be replayed."
        ]
    else:
        sentences = ["No loss is known." if is_unknown or error else "Nothing is lost."]
    margin = 0 if is_unknown else max(0, tolerated_count)
    if broken_links:
        margin = min(margin, count_link_margin(nodes, broken_links))
    lacks_spare = spare_count is not None and spare_count < margin
    margin = min(margin, margin if spare_count is None else spare_count)
    if silent_nodes:
        sentences.append(f"Nodes {silent_nodes} are too slow to report their blobs; stop no other until they do.")
    elif is_unknown:
        sentences.append(f"The nodes are checking their blobs; stop {'no other' if down_count else 'none'} until then.")
    else:
        failures = {0: "no further node failure", 1: "1 more node failure"}.get(margin, f"{margin} more node failures")
        sentences.append(f"The pool survives {failures}.")
    if lacks_spare:
        sentences.append("With fewer nodes no round would open, because a disk lacks the room or does not answer.")
    if not is_unknown:  # A starting node does not reach every port yet.
        sentences += dict.fromkeys(link.describe_failure() for link in broken_links)
    if down_count:
        sentences.append("Restart or replace each node that is not available.")
    elif missing_count and not is_unknown and not error:
        sentences.append(f"The nodes are restoring the redundancy of {missing_count} blobs.")
    if error:
        sentences.append(f"Maintenance is delayed: {error}.")
    is_degraded = bool(is_unknown or lacks_spare or down_count or lost_count or missing_count or broken_links)
    return Durability(lost_count, margin, is_degraded, " ".join(sentences))
