"""The state of the whole pool, as ``pool status``, the dashboard and the metrics show it."""

import asyncio
import time
from collections import Counter
from collections.abc import Mapping, Sequence

from coframe.node.api.context import ApiContext
from coframe.node.control import ControlClient
from coframe.node.dashboard.health import fetch_health
from coframe.node.state.ledger import RoundState
from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import hash_message
from coframe.protocol.members import Member, Role, Standing
from coframe.protocol.rounds import RoundRecord
from coframe.protocol.standings import is_suspended
from coframe.protocol.status import (
    LiveRound,
    MemberState,
    MemberStatus,
    NodeStatus,
    PoolStatus,
    RoundSummary,
)
from coframe.replay.explanation import list_contributions, summarize_round


async def read_members(context: ApiContext) -> list[MemberStatus]:
    state = context.view.state
    standings, members = await context.records.get_standings(state), await context.ledger.list_members()
    return [describe_member(member, standings, state) for member in members]


def describe_member(member: Member, standings: Mapping[str, Standing], state: RoundState) -> MemberStatus:
    standing = standings.get(member.name)
    member_state: MemberState = "revoked" if member.is_revoked else "active" if member.public_key else "invited"
    if member_state == "active" and standing is not None and is_suspended(member, standing, state.round_number + 1):
        return MemberStatus(member.name, member.role, "suspended", member.public_key, standing.suspended_until_round)
    return MemberStatus(member.name, member.role, member_state, member.public_key, None)


async def read_nodes(context: ApiContext, control: ControlClient) -> list[NodeStatus]:
    settings = context.runtime.settings
    nodes: list[NodeStatus] = []
    for index, health in enumerate(
        await asyncio.gather(*(fetch_health(control, index) for index in range(settings.node_count)))
    ):
        url = settings.get_api_url(index)
        if health is None or not health.is_available:
            nodes.append(NodeStatus(index, url, "no quorum" if health else "unreachable", health))
        else:
            has_leader = any(node.is_available for node in nodes)
            nodes.append(NodeStatus(index, url, "follower" if has_leader else "leader", health))
    return nodes


async def read_status(context: ApiContext, nodes: list[NodeStatus]) -> PoolStatus:
    """Raises ``UnavailableError`` if this node reaches no metadata quorum."""
    context.view.require_contact()
    state, settings = await context.view.refresh(), await context.ledger.get_settings()
    policy = (await context.records.get_config(settings.config)).rounds
    report = await context.records.get_latest_report(state)
    summary = summarize_round(report, list_contributions(report)) if report else None
    site_counts = Counter(member.state for member in await read_members(context) if member.role == Role.SITE)
    is_paused = settings.last_round is not None and state.round_number >= settings.last_round
    notices = _list_notices(settings, policy.quorum, site_counts["active"], nodes)
    if is_paused:
        notices.append(f"The pool is paused: no round opens after round {state.round_number}.")
    if (reason := await context.ledger.get_read_only_reason()) is not None:
        notices.append(f"The pool is read-only: {reason}")
    return PoolStatus(
        pool=context.runtime.identity.public_key,
        head_revision=state.head.number,
        head_hash=hash_message(state.head),
        round=await _read_live_round(context, state, state.record, summary) if state.record else None,
        last_ended_round=summary,
        interval_s=policy.interval_ms / 1000,
        is_paused=is_paused,
        site_counts=dict(site_counts),
        nodes=nodes,
        notices=notices,
    )


def _list_notices(settings: PoolSettings, quorum: int, active_count: int, nodes: Sequence[NodeStatus]) -> list[str]:
    notices = [f"Node {node.index} is not available: {node.state}." for node in nodes if not node.is_available]
    if active_count < quorum:
        notices.append(f"{active_count} sites are active and the quorum is {quorum}: no revision can be published.")
    if 2 * sum(node.health is not None and not node.health.has_capacity for node in nodes) > len(nodes):
        notices.append("Most nodes have no capacity for a round: no round opens.")
    if settings.revert_to is not None:
        notices.append(f"A revert is pending: rounds start from revision {settings.revert_to} until one publishes.")
    return notices


async def _read_live_round(
    context: ApiContext, state: RoundState, record: RoundRecord, summary: RoundSummary | None
) -> LiveRound:
    ended = summary if state.phase == "ended" else None
    slots = [] if ended else await context.ledger.list_slots(record.round_number)
    refusals = Counter(slot.verdict.refusal.reason.value for slot in slots if slot.verdict and slot.verdict.refusal)
    return LiveRound(
        number=record.round_number,
        phase=state.phase,
        age_s=max(0.0, round(time.time() - state.opened_at_ms / 1000, 1)),
        deadline_s=record.deadline_ms / 1000,
        quorum=record.quorum,
        roster_size=len((await context.records.get_roster(record.roster)).public_keys),
        uploading_count=sum(not slot.is_saved for slot in slots),
        auditing_count=sum(slot.is_pending for slot in slots),
        accepted_count=ended.accepted_count if ended else sum(slot.is_accepted for slot in slots),
        refusals=ended.refusals if ended else dict(refusals),
    )
