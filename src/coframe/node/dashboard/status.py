"""The state of the whole pool, as ``pool status``, the dashboard and the metrics show it."""

import asyncio
import time
from collections import Counter
from collections.abc import Awaitable, Mapping, Sequence
from functools import partial
from itertools import product
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from coframe.aggregation.result_check import INCONCLUSIVE_CHECK_ADVICE, OBJECTION_ADVICE, STALE_EPISODES_ADVICE
from coframe.formats import get_round_format
from coframe.node.api.address_routes import count_announced_nodes, describe_pending_announcement
from coframe.node.api.context import ApiContext
from coframe.node.api.error_report_routes import read_error_reports
from coframe.node.api.node_routes import fetch_node_set_status
from coframe.node.certificates import EXPIRY_WARNING_PERIOD, RENEWAL_ADVICE
from coframe.node.control import ControlClient
from coframe.node.health.durability import assess_durability, fetch_failure_limit
from coframe.node.health.node_checks import NodeChecks, start_node_checks
from coframe.node.health.node_health import HEALTH_TIMEOUT_S, fetch_health_and_release
from coframe.node.health.restarts import has_node_started_recently, is_pool_switching
from coframe.node.keys.member_chains import LATE_CHAIN_NOTICE
from coframe.node.recovery.status import describe_recovery, read_recovery_status
from coframe.node.rounds.opener import FIRST_SITES_CAUSE, get_local_bytes, get_site_bytes
from coframe.node.rounds.progress import RoundTimes, Routing, fetch_round_times, fetch_routing
from coframe.node.rounds.stalls import WORKER_REMEDY
from coframe.node.state.blocked_openings import describe_blocked_opening
from coframe.node.state.blocked_publications import describe_blocked_publication
from coframe.node.state.damaged_records import describe_damage
from coframe.node.state.ledger import RoundState
from coframe.node.state.site_releases import read_site_releases
from coframe.node.state.wrong_results import list_wrong_results
from coframe.protocol.api import PoolSettings
from coframe.protocol.encoding import hash_message
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.health import HealthView
from coframe.protocol.members import Member, Role, Standing
from coframe.protocol.pool_log import Discontinuity
from coframe.protocol.regions import RegionStatus, assess_regions, count_signer_margin, describe_missing_regions
from coframe.protocol.releases import RELEASE, get_release_order
from coframe.protocol.rounds import RefusedAttempt, RoundRecord, RoundReport
from coframe.protocol.signatures import Signed
from coframe.protocol.site_errors import (
    FINDING_TEXTS,
    SiteError,
    assess_reports,
    list_outdated_findings,
    summarize_site_errors,
)
from coframe.protocol.standings import is_suspended
from coframe.protocol.status import (
    ENROLLED_STATES,
    Durability,
    LiveRound,
    MemberState,
    MemberStatus,
    NodeHealth,
    NodeStatus,
    PoolStatus,
    RoundSummary,
)
from coframe.protocol.wrong_results import WrongResult
from coframe.replay.contributions import Contribution, assign_attempts, convert_verdict, list_contributions
from coframe.replay.explanation import has_own_base, summarize_round
from coframe.replay.names import format_names
from coframe.storage.blobs.fetching import CorruptBlobError
from coframe.storage.blobs.placement import has_distant_regions
from coframe.storage.clock import format_time

HIDDEN_SITES = "sites whose names an administrator can see"
MIN_REPORTED_SKIP_COUNT = 2  # In a row, as in the alert of deploy/prometheus/alerts.yml.
RESUME_REMEDY = "`coframe pool resume` opens rounds again."
SWITCH_WARNING = "When the nodes switch, their workers restart, and the dashboard can be unreachable for a minute."
# A new connection takes three round trips, which is 0.75 s between the most distant regions.
LOST_NODE_TIMEOUT_S = 1.0
DISTANT_TIMEOUT_S = 1.5

RecordT = TypeVar("RecordT")


class NodeReply(NamedTuple):
    health: NodeHealth | None
    release: str | None
    has_only_heartbeats: bool = False  # They say that it is available, but its health did not arrive in time.
    has_started_recently: bool = False  # Known only for a slow node.


class RoundActivity(NamedTuple):
    state: RoundState
    attempts: list[RefusedAttempt]  # Those that no report lists yet.
    contributions: list[Contribution]  # Of the round in progress, if there is one.


async def read_round_activity(context: ApiContext, site: str | None = None) -> RoundActivity:
    """The transaction that ends a round deletes its slots and attempts, so they are read again if a round has ended."""
    state = await context.view.refresh()
    while True:
        attempts, contributions = await context.ledger.list_attempts(), []
        if state.phase != "ended":
            contributions = await read_live_contributions(context, state.round_number, attempts, site)
        if (current := await context.view.refresh()).ended_round_number == state.ended_round_number:
            return RoundActivity(state, attempts, contributions)
        state = current


async def read_members(context: ApiContext) -> list[MemberStatus]:
    state = context.view.state
    report = await _find_latest_report(context, state)
    if report is None and state.result is not None:
        raise RefusalError(
            Reason.NOT_FOUND,
            f"the report of round {state.ended_round_number} is lost, so the suspensions are unknown: restore a backup",
        )
    return await _describe_members(context, report.standings if report else {}, state)


async def _describe_members(
    context: ApiContext, standings: Mapping[str, Standing], state: RoundState
) -> list[MemberStatus]:
    members = await context.ledger.list_members()
    statuses = {member.name: describe_member(member, standings, state) for member in members}
    for name, site in (await read_site_releases(context.runtime.metadata)).items():
        if name in statuses:
            statuses[name] = replace(statuses[name], release=site.release, format_version=site.format_version)
    return list(statuses.values())


def describe_member(member: Member, standings: Mapping[str, Standing], state: RoundState) -> MemberStatus:
    standing = standings.get(member.name)
    member_state: MemberState = "revoked" if member.is_revoked else "active" if member.public_key else "invited"
    organization = member.organization or member.name
    status = MemberStatus(member.name, member.role, member_state, member.public_key, None, organization=organization)
    if member_state == "active" and standing is not None and is_suspended(member, standing, state.round_number + 1):
        return replace(status, state="suspended", suspended_until_round=standing.suspended_until_round)
    return status


async def _check_node(control: ControlClient, routing: Routing, own_index: int, index: int) -> NodeReply:
    is_distant = index != own_index and routing.health is not None and has_distant_regions(routing.health)
    timeout_s = DISTANT_TIMEOUT_S if is_distant else HEALTH_TIMEOUT_S

    async def check_health() -> NodeReply:
        if index in routing.lost_nodes:  # It can still answer that it has no quorum.
            return NodeReply(*await fetch_health_and_release(control, index, LOST_NODE_TIMEOUT_S))
        if (reply := NodeReply(*await fetch_health_and_release(control, index, timeout_s))).health is not None:
            return reply
        if index in (current := await fetch_routing(control, own_index)).lost_nodes:
            return reply
        if is_distant and current.health is not None:
            return reply._replace(has_only_heartbeats=True)
        # A saturated node can miss one check while its heartbeats arrive.
        return NodeReply(*await fetch_health_and_release(control, index, timeout_s))

    if index not in routing.slow_nodes:
        return await check_health()
    reply, has_started = await asyncio.gather(check_health(), has_node_started_recently(control, index, timeout_s))
    return reply._replace(has_started_recently=has_started)


async def read_nodes(context: ApiContext, control: ControlClient) -> list[NodeStatus]:
    context.view.require_contact()
    runtime, settings = context.runtime, context.runtime.settings

    async def check_nodes() -> tuple[Routing, list[NodeReply]]:
        routing = await fetch_routing(control, settings.node_index)
        check_node = partial(_check_node, control, routing, settings.node_index)
        return routing, await asyncio.gather(*map(check_node, range(settings.node_count)))

    was_switching, keys, (routing, replies) = await asyncio.gather(
        is_pool_switching(runtime), runtime.key_store.read_status(settings.node_count), check_nodes()
    )
    nodes: list[NodeStatus] = []
    uncertified = keys.list_uncertified_nodes()
    for index, (health, release, has_only_heartbeats, _) in enumerate(replies):
        url, is_slow = settings.get_api_url(index), index in routing.slow_nodes
        release = RELEASE if index == settings.node_index else release  # Its core worker may not answer yet.
        if not has_only_heartbeats and (health is None or not health.is_available):
            nodes.append(NodeStatus(index, url, "no quorum" if health else "unreachable", health, is_slow, release))
        else:
            is_follower = is_slow or index in uncertified or any(node.state == "leader" for node in nodes)
            nodes.append(NodeStatus(index, url, "follower" if is_follower else "leader", health, is_slow, release))
    nodes = [
        replace(node, region=keys.get_region(node.index), has_certified_key=node.index not in uncertified)
        for node in nodes
    ]
    # A switch that began during the checks has reached this node's replica, if it has stopped another node's workers.
    if was_switching or await is_pool_switching(runtime, is_local=True):
        return [_mark_switching_node(node) for node in nodes]
    return [
        replace(node, is_restarting=True) if node.is_available and reply.has_started_recently else node
        for node, reply in zip(nodes, replies, strict=True)
    ]


def _mark_switching_node(node: NodeStatus) -> NodeStatus:
    """While the workers restart, each node's checks fail on the others. A lasting fault shows after the restart."""
    health = node.health
    if health is not None and health.maintenance is not None and health.has_storage_error:
        health = replace(health, has_capacity=True, maintenance=replace(health.maintenance, last_error=None))
    return replace(node, health=health, is_restarting=node.is_down or node.is_slow or health != node.health)


async def read_pool_status(
    context: ApiContext, control: ControlClient, hides_sites: bool, reader: Member | None = None
) -> PoolStatus:
    """The nodes are asked while the metadata is read, so the status takes as long as the slowest single request."""
    context.view.require_contact()
    async with start_node_checks(context.runtime, control) as checks:
        snapshot, nodes = await asyncio.gather(context.open_snapshot(), read_nodes(context, control))
        return await read_status(snapshot, control, nodes, hides_sites=hides_sites, checks=checks, reader=reader)


def _describe_restart(durability: Durability, nodes: Sequence[NodeStatus]) -> Durability:
    """Replace the advice for failed nodes if every node that is down is only restarting."""
    down_nodes = [node for node in nodes if node.is_down]
    if durability.lost_blob_count or not down_nodes or not all(node.is_restarting for node in down_nodes):
        return durability
    return Durability(0, 0, True, "No loss is known. The nodes are restarting for the change; stop none until then.")


async def _find_latest_report(context: ApiContext, state: RoundState) -> RoundReport | None:
    """Return None if no round has ended, or if the report is lost."""
    return await _find_record(context.records.get_latest_report(state))


async def _find_record(read: Awaitable[RecordT]) -> RecordT | None:
    """Return None if a blob that ``read`` needs is lost."""
    try:
        return await read
    except RefusalError as error:
        if error.reason is not Reason.NOT_FOUND and not isinstance(error, CorruptBlobError):
            raise
        return None


async def read_status(
    context: ApiContext,
    control: ControlClient,
    nodes: list[NodeStatus],
    activity: RoundActivity | None = None,
    hides_sites: bool = False,
    checks: NodeChecks | None = None,
    reader: Member | None = None,
) -> PoolStatus:
    """``context`` is from ``open_snapshot``. ``hides_sites`` omits every site's name."""
    state, attempts, live_contributions = activity or await read_round_activity(context)
    settings = await context.ledger.get_settings()
    config = await _find_record(context.records.get_config(settings.config))
    report = await _find_latest_report(context, state)
    members = await _describe_members(context, report.standings if report else {}, state)
    sites = [member for member in members if member.role == Role.SITE]
    ended_contributions = _list_ended_contributions(report, attempts) if report else []
    summary = await _summarize_last_round(context, report, ended_contributions, state) if report else None
    site_counts = Counter(member.state for member in sites)
    is_paused = settings.last_round is not None and state.round_number >= settings.last_round
    organization_count = len({site.organization.casefold() for site in sites if site.state == "active"})
    notices = _list_notices(settings, config.rounds.quorum if config else 0, organization_count, nodes)
    if len({node.region for node in nodes}) < context.runtime.keys.trust_root.region_threshold:
        notices.append(
            "No round opens: the keys require two regions, and the remaining nodes are in one. With the root key, "
            "repeat `coframe pool remove-node`, or run `coframe pool reconcile --allow-one-region`."
        )
    if await context.member_chains.list_competing_chains():
        notices.append(LATE_CHAIN_NOTICE)
    stored_results = await list_wrong_results(context.runtime.metadata)
    wrong_results = [result for result in stored_results if result.is_recent(state.round_number)]
    notices += map(_describe_wrong_result, wrong_results)
    wrong_nodes = {result.node_index for result in wrong_results}
    nodes = [replace(node, has_wrong_result=node.index in wrong_nodes) for node in nodes]
    if config is None:
        notices.append("The pool's configuration is lost, and the rounds cannot continue without it: restore a backup.")
    elif not (round_format := get_round_format(config.version)).is_trainable:
        notices.append(f"No new round opens: {round_format.describe_required_upgrade()}.")
    progress_notices = [
        f"Node {node.index} has not answered since the change of the nodes restarted its workers."
        for node in nodes
        if node.is_down and node.is_restarting
    ]
    progress_notices += _list_key_notices(nodes)
    if is_paused:
        progress_notices.append(f"The pool is paused: no round opens after round {state.round_number}. {RESUME_REMEDY}")
    if (failure := await context.runtime.metadata.find_write_failure()) is not None:
        notices.append(f"The pool is stalled: {failure}.")
    if (damage := await describe_damage(context.runtime.metadata, hides_sites)) is not None:
        notices.append(f"No new round opens: {damage}.")
    notices += filter(None, [await describe_blocked_opening(context.runtime.metadata, state, settings, hides_sites)])
    notices += filter(None, [await describe_blocked_publication(context.runtime.metadata, state)])
    log_state = await context.ledger.log.refresh()
    recovery = await read_recovery_status(context.runtime.metadata, context.ledger, context.records, log_state)
    notice_sites = {}
    if (recovery_notice := describe_recovery(recovery, hides_sites)) is not None:
        notice_sites[recovery_notice] = sorted(recovery.pending_sites)
        notices.append(recovery_notice)
    skipped_round_count = state.ended_round_number - state.head.round_number
    notices += _list_skip_notices(skipped_round_count, summary)
    progress_notices += map(_describe_discontinuity, log_state.tail.discontinuities)
    if log_state.is_serving and log_state.awaits_first_sites:
        progress_notices.append(f"No round opens yet: {FIRST_SITES_CAUSE}.")
    head = await context.ledger.find_final_head(state)
    if is_report_lost := report is None and state.result is not None:
        notices.append(
            f"The report of round {state.ended_round_number} is lost, and the rounds cannot continue without it: "
            "restore a backup. Suspended sites are counted as active."
        )
    announcement = describe_pending_announcement(context) if nodes else None
    if nodes and (step := (await fetch_node_set_status(context.runtime)).pending_step or announcement) is not None:
        progress_notices.append(f"A change of the nodes is pending: {step}. {SWITCH_WARNING}")
    site_errors = await read_site_errors(context, sites, reader)
    notices += (model_notices := _list_model_notices(site_errors, hides_sites))
    enrolled_names = {site.name for site in sites if site.state in ENROLLED_STATES}
    if report is not None and config is not None:
        if report.get_next_history().stale_episodes == config.validation_digest:
            notices.append(STALE_EPISODES_ADVICE)
        if report.metrics is not None and report.metrics.objection:
            notices.append(OBJECTION_ADVICE)
        if report.metrics is not None and report.metrics.is_inconclusive:
            progress_notices.append(INCONCLUSIVE_CHECK_ADVICE)
    failure_limit = await fetch_failure_limit(context.runtime, nodes)
    node_regions = [node.region or "" for node in nodes]
    signing_nodes = [node.index for node in nodes if node.is_available and node.has_certified_key]
    if len(set(node_regions)) > 1:
        failure_limit = min(failure_limit, count_signer_margin(node_regions, signing_nodes))
    times = await fetch_round_times(control, own_index := context.runtime.settings.node_index)
    if times is None and any(node.index == own_index and node.is_down and not node.is_restarting for node in nodes):
        notices.append(f"Node {own_index} runs, but its core worker does not answer. {WORKER_REMEDY}.")
    times = times if times is not None and times.round_number == state.round_number else None
    stall = times.stall if times is not None else None
    has_threshold = context.runtime.keys.trust_root.region_threshold > 1
    missing_regions = describe_missing_regions(node_regions, signing_nodes) if has_threshold else None
    if stall is not None:
        stall = stall.remove_detail() if hides_sites else stall
        notices.insert(0, stall.description)
    elif missing_regions and not any(node.is_down and node.is_restarting for node in nodes):
        notices.insert(0, f"No round opens or ends: {missing_regions}.")
    if announcement is not None:  # The sites need one node that they know.
        failure_limit = min(failure_limit, count_announced_nodes(context) - 1)
    blobs, spare_count, broken_links = context.runtime.blobs, None, []
    # Otherwise the margin is 0 whatever the checks say, and a slow node would delay them.
    if checks is not None and failure_limit > 0 and all(node.health for node in nodes if node.is_available):
        available_nodes = [node.index for node in nodes if node.is_available]
        broken_links = await checks.wait_for_broken_links(available_nodes)
        if config is not None:
            round_bytes = len(enrolled_names) * get_site_bytes(config)
            replies = await checks.wait_for_disk_statuses(available_nodes)
            spare_count = blobs.count_spare_nodes(round_bytes, replies, get_local_bytes(config, blobs.options))
    may_lack_records = config is None or is_report_lost or not log_state.is_serving
    live_round = None
    if state.record is not None:
        contributions = ended_contributions if state.phase == "ended" else live_contributions
        live_round = await _find_record(_read_live_round(context, times, state, state.record, report, contributions))
        if live_round is None:
            may_lack_records = True
            notices.append(f"The roster of round {state.round_number} is lost, so that round is not shown.")
        else:
            absent_sites = [] if hides_sites else live_round.absent_sites
            live_round = replace(live_round, absent_sites=absent_sites, absent_count=len(live_round.absent_sites))
            if recovery.state != "serving":  # The opening waits for the sites, and not for the schedule.
                live_round = replace(live_round, next_opening_at_s=None)
    durability = assess_durability(
        nodes, blobs.peers.generation, failure_limit, spare_count, broken_links, may_lack_records
    )
    return PoolStatus(
        pool=context.runtime.identity.pool_id,
        head_revision=head.number,
        head_hash=hash_message(head),
        round=live_round,
        last_ended_round=summary,
        interval_s=config.rounds.interval_ms / 1000 if config else 0.0,
        is_paused=is_paused,
        site_counts=dict(site_counts),
        nodes=nodes,
        notices=notices + progress_notices,
        progress_notices=progress_notices,
        durability=_describe_restart(durability, nodes),
        skipped_round_count=skipped_round_count,
        pending_attempts=[] if hides_sites else attempts,
        format_version=config.version if config else None,
        release_counts=dict(Counter(item.release or "unknown" for item in sites if item.state in ENROLLED_STATES)),
        site_errors=summarize_site_errors(site_errors, enrolled_names),
        recovery=recovery.remove_names() if hides_sites else recovery,
        wrong_results=wrong_results,
        regions=[
            replace(region, round_trips_ms=_measure_round_trips(blobs.peers.health.view, region, node_regions))
            for region in assess_regions(node_regions, signing_nodes, durability.tolerated_failure_count)
        ],
        notice_sites={} if hides_sites else notice_sites | model_notices,
        stall=stall,
        withheld_revision=state.head.number if state.head.number > head.number else None,
    )


def _measure_round_trips(view: HealthView, region: RegionStatus, node_regions: Sequence[str]) -> dict[str, int]:
    round_trips_ms = {name: 0 for name in node_regions if name != region.name}
    for source_index, (target_index, name) in product(region.node_indices, enumerate(node_regions)):
        if name != region.name:
            round_trip_ms = round(1000 * view.get_round_trip_s(target_index, source_index))
            round_trips_ms[name] = max(round_trips_ms[name], round_trip_ms)
    return round_trips_ms


def _describe_wrong_result(result: WrongResult) -> str:
    return (
        f"Node {result.node_index} computed a wrong {result.kind} in round {result.round_number}: {result.message}. "
        "Other regions outvoted it, and now do its work. Test its memory and processors, or replace it."
    )


def _describe_discontinuity(signed: Signed[Discontinuity]) -> str:
    kept = signed.message
    return (
        f"The root key signed a discontinuity at {format_time(kept.time_ms / 1000)}: whatever only the absent sites "
        f"had stored after round {kept.round_number} and revision {kept.revision} was abandoned."
    )


async def read_site_errors(
    context: ApiContext, members: Sequence[MemberStatus], reader: Member | None = None
) -> list[SiteError]:
    """A site's last finding stays until it reports again or is revoked."""
    names = {member.name for member in members if member.state != "revoked"}
    signed_reports = await read_error_reports(context, members[0].name if len(members) == 1 else None, reader)
    reports = [signed.message for signed in signed_reports if signed.message.site in names]
    head = context.view.state.head.number
    return assess_reports(reports, head) + list_outdated_findings(reports, head)


def _list_key_notices(nodes: Sequence[NodeStatus]) -> list[str]:
    """This is no fault: every new or replaced node waits for its certification."""
    if not (indices := [str(node.index) for node in nodes if node.is_available and not node.has_certified_key]):
        return []
    return [
        f"A node without a certified key serves no site: {', '.join(indices)}. With the root key, run `coframe pool "
        "nodes --wait`, or after a restore `coframe pool reconcile`."
    ]


def _list_skip_notices(skipped_round_count: int, summary: RoundSummary | None) -> list[str]:
    if skipped_round_count < MIN_REPORTED_SKIP_COUNT or summary is None or summary.skip_reason == Reason.ROUND_LOST:
        return []
    return [
        f"The last {skipped_round_count} rounds published no revision, the newest for {summary.skip_reason}. "
        f"See `coframe pool explain --round {summary.round}`."
    ]


def _list_model_notices(site_errors: Sequence[SiteError], hides_sites: bool = False) -> dict[str, list[str]]:
    """Return each notice with the sites that it concerns."""
    sources = {False: "by the sites' own reports", True: "by the sites' last reports, which score earlier revisions"}
    return {
        f"The model {text.summary} at {HIDDEN_SITES if hides_sites else format_names(names)}, {source}. "
        f"Remedy: {text.remedy}.": sorted(names)
        for finding, text in FINDING_TEXTS.items()
        for is_outdated, source in sources.items()
        if (names := [item.site for item in site_errors if (item.finding, item.is_outdated) == (finding, is_outdated)])
    }


def _list_notices(settings: PoolSettings, quorum: int, active_count: int, nodes: Sequence[NodeStatus]) -> list[str]:
    notices = [
        f"Node {node.index} is not available: {node.state}."
        for node in nodes
        if node.is_down and not node.is_restarting
    ]
    newest = max((node.release for node in nodes if node.release), key=get_release_order, default=None)
    for node in nodes:
        if node.release not in (None, newest):
            notices.append(f"Node {node.index} runs release {node.release}, and others run {newest}: upgrade it.")
        if node.is_slow and node.is_available and not node.is_restarting:
            notices.append(
                f"Node {node.index} is slow, and gets no work until it keeps up. Check its disk, link and CPU."
            )
        if (
            node.health is not None
            and node.health.certificate_expires_at_s < time.time() + EXPIRY_WARNING_PERIOD.total_seconds()
        ):
            expiry = format_time(node.health.certificate_expires_at_s)
            notices.append(f"A certificate of node {node.index} expires at {expiry}: {RENEWAL_ADVICE}.")
    if active_count < quorum:
        notices.append(
            f"{active_count} organizations are active and the quorum is {quorum}: no revision can be published."
        )
    if disputing := [node.index for node in nodes if node.health and node.health.dispute_count]:
        notices.append(
            f"Nodes {disputing} have computed different verdicts, and the round waits for a third region. Start one of "
            "its nodes, or run `coframe pool abort`."
        )
    if 2 * sum(node.health is not None and not node.health.has_capacity for node in nodes) > len(nodes):
        notices.append(
            "Most nodes have no disk space for a round: no round opens. Enlarge their disks, or set archive_url or "
            "retention_round_count in the [storage] table of node.toml."
        )
    if settings.revert_to is not None:
        notices.append(f"A revert is pending: rounds start from revision {settings.revert_to} until one publishes.")
    return notices


def _list_ended_contributions(report: RoundReport, pending_attempts: Sequence[RefusedAttempt]) -> list[Contribution]:
    """Return one row for each site that the last ended round has heard from."""
    round_number = report.record.round_number
    attempts = assign_attempts([*(report.refused_attempts or ()), *pending_attempts])
    items = [item for number, item in attempts if number == round_number] + list_contributions(report)
    return list({item.site: item for item in items}.values())


async def _summarize_last_round(
    context: ApiContext, report: RoundReport, contributions: Sequence[Contribution], state: RoundState
) -> RoundSummary:
    base = (
        await _find_record(context.ledger.get_revision(report.record.base_revision)) if has_own_base(report) else None
    )
    base_config = await _find_record(context.records.get_config(base.config)) if base else None
    summary, head = summarize_round(report, contributions, base_config.version if base_config else None), state.head
    if summary.skip_reason == Reason.ROUND_LOST and head.round_number == summary.round:  # Its report has no revision.
        return replace(summary, revision=head.number, base_revision=head.base_revision)
    return summary


async def _read_live_round(
    context: ApiContext,
    times: RoundTimes | None,
    state: RoundState,
    record: RoundRecord,
    latest_report: RoundReport | None,
    contributions: Sequence[Contribution],
) -> LiveRound:
    outcomes = Counter(item.outcome for item in contributions)
    # After a restore, the roster of the real record of the last round may be lost. That of its report is stored.
    report = latest_report if state.phase == "ended" else None
    stored_roster = await context.records.get_roster((report.record if report else record).roster)
    roster, affiliations = stored_roster.public_keys, stored_roster.affiliations or {}
    accepted = [item.site for item in contributions if item.outcome in ("accepted", "damped", "unused")]
    closes_at_ms = closes_by_ms = next_opening_at_ms = None
    if times is not None:
        closes_at_ms, closes_by_ms = times.closes_at_ms, times.closes_by_ms
        next_opening_at_ms = times.next_opening_at_ms
    age_s = time.time() - state.opened_at_ms / 1000
    if not state.opened_at_ms:  # A restore loses the time. The lower bound still shows a pool that opens no round.
        age_s = time.monotonic() - context.view.round_seen_at
    return LiveRound(
        number=record.round_number,
        phase=state.phase,
        age_s=max(0.0, round(age_s, 1)),
        deadline_s=record.deadline_ms / 1000,
        quorum=record.quorum,
        roster_size=len(roster),
        uploading_count=outcomes["uploading"],
        auditing_count=outcomes["in audit"],
        accepted_count=len(accepted),
        accepted_organization_count=len({affiliations.get(site, site) for site in accepted}) if affiliations else None,
        refusals=dict(Counter(item.reason for item in contributions if item.reason)),
        absent_sites=sorted(roster.keys() - {item.site for item in contributions}),
        opened_at_s=state.opened_at_ms / 1000,
        closes_at_s=closes_at_ms and closes_at_ms / 1000,
        closes_by_s=closes_by_ms and closes_by_ms / 1000,
        next_opening_at_s=next_opening_at_ms and next_opening_at_ms / 1000,
        is_skipped=state.phase == "ended" and state.head.round_number != record.round_number,
    )


async def read_live_contributions(
    context: ApiContext, round_number: int, attempts: Sequence[RefusedAttempt], site: str | None = None
) -> list[Contribution]:
    """Return one row for each site that a round in progress has heard from, or at most that of ``site``."""
    if site is None:
        slots = await context.ledger.list_slots(round_number)
    else:
        slots = list(filter(None, [await context.ledger.get_slot(round_number, site)]))
        attempts = [attempt for attempt in attempts if attempt.participant == site]
    rows = {item.site: item for number, item in assign_attempts(attempts) if number == round_number}
    for slot in slots:
        if slot.verdict is not None:
            rows[slot.participant] = convert_verdict(slot.participant, slot.verdict)
        elif slot.is_saved or slot.participant not in rows:
            rows[slot.participant] = Contribution(
                slot.participant, None, None, outcome="in audit" if slot.is_saved else "uploading"
            )
    return sorted(rows.values(), key=lambda item: (item.outcome == "accepted", item.site))
