"""Keeps the key set in step with the nodes that are added, removed, replaced or reinstalled."""

from collections.abc import Mapping
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import msgspec

from coframe.admin.key_changes import (
    fetch_key_status,
    needs_checkpoint,
    omit_retired_offers,
    open_root_session,
    request_node_keys,
)
from coframe.client.transport import PoolClient
from coframe.protocol.errors import CoframeError
from coframe.protocol.key_changes import KeySetChange, KeyStatus, get_default_region
from coframe.protocol.key_offers import merge_cutoffs
from coframe.protocol.trust import KeySet, TrustChain


async def require_root_key(client: PoolClient, root_key_path: Path) -> None:
    """Raise before a change of the nodes that could not be completed, unless the nodes still share one key."""
    if (await fetch_key_status(client)).chain is not None:
        async with open_root_session(client, root_key_path):
            pass


def _plan_change(status: KeyStatus, regions: Mapping[int, str]) -> KeySetChange | None:
    if status.chain is None:
        return None
    certified_count = len(status.chain.key_set.message.nodes)
    if status.is_recovering and not regions:  # Old disks may list nodes whose removal the pool has yet to learn of.
        status = msgspec.structs.replace(status, node_count=min(status.node_count, certified_count))
    keys = {index: status.offers[index].keys for index in status.list_uncertified_nodes() if index in status.offers}
    has_regions = all(status.get_region(index) == region for index, region in regions.items())
    if not keys and has_regions and certified_count == status.node_count:
        return None
    return KeySetChange(keys, regions, node_count=status.node_count)


def _has_returned_node(chain: TrustChain, min_node_count: int | None) -> bool:
    """Another command may have added the nodes of a cancelled removal to the key set, without their keys."""
    return any(node.keys is None for node in chain.key_set.message.nodes[1 : min_node_count or 0])


def _check_change(key_set: KeySet, change: KeySetChange, min_node_count: int | None) -> None:
    """One node has reported the node count. Its host must gain no second region, nor become the only one."""
    for index, region in change.regions.items():
        actual = key_set.nodes[index].region if key_set.get_node_keys(index) else region
        if actual not in (region, get_default_region(index)):  # `cluster up` may have certified an added node first.
            raise CoframeError(f"node {index} has a key of region {actual!r}, so it cannot be added to {region!r}")
    count = change.node_count or len(key_set.nodes)
    is_lowered = len({node.region for node in key_set.nodes[:count]}) < key_set.region_threshold
    if is_lowered and (min_node_count is None or count < min_node_count):
        raise CoframeError(
            f"a node reports {count} of the key set's {len(key_set.nodes)} nodes, which would leave one region to sign "
            "alone, so no key was changed. If that is right, repeat `coframe pool remove-node`, or after a restore "
            "run `coframe pool reconcile --allow-one-region`"
        )


async def update_node_certificates(
    client: PoolClient, root_key_path: Path, regions: Mapping[int, str] | None = None, min_node_count: int | None = None
) -> None:
    """Revoke the keys of removed nodes, and certify the keys that new or reinstalled nodes offer.

    ``regions`` are those of added nodes. With None, a node that returns after a cancelled removal keeps its region.
    Only a caller that knows the pool to have shrunk, to at least ``min_node_count`` nodes, can lower the threshold.
    That caller also vouches for those nodes, so their certificates outlast a cancelled removal.
    The root key is read only if the key set changes.
    """
    status = await fetch_key_status(client)
    # A session resolves forked ones. Most are ancestors, so a missing root key is no error.
    if status.member_chains or status.late_chains:
        with suppress(CoframeError):
            async with open_root_session(client, root_key_path) as session:
                status = session.status
    is_needed = status.chain and (needs_checkpoint(status.chain) or _has_returned_node(status.chain, min_node_count))
    if _plan_change(status, regions or {}) is None and not is_needed:
        return
    async with open_root_session(client, root_key_path) as session:
        if session.may_lack_key_set:  # The certified nodes resume the pool, and the caller then repeats this.
            return
        certificate_cutoffs, removal_cutoffs = session.read_cutoffs()
        kept_count = min(min_node_count or 0, session.status.node_count)
        remaining = {index: cutoff for index, cutoff in removal_cutoffs.items() if int(index) >= kept_count}
        status = omit_retired_offers(session.status, merge_cutoffs(certificate_cutoffs, remaining))
        if (change := _plan_change(status, regions or {})) is None and remaining == removal_cutoffs:
            return
        change = replace(change or KeySetChange(), removal_cutoffs=remaining)
        key_set = session.chain.key_set.message
        _check_change(key_set, change, min_node_count)
        if added_indices := range(len(key_set.nodes), change.node_count or 0):
            # A node that was removed has deleted its key, and generates another only on request.
            await request_node_keys(client, added_indices)
        if regions is None:
            revoked = sorted(key_set.revoked_keys.values(), key=lambda item: item.key_set_number)
            earlier = {
                item.node_index: item.region for item in revoked if item.region and item.node_index in added_indices
            }
            change = replace(change, regions=earlier)
        await session.apply_change(change)
