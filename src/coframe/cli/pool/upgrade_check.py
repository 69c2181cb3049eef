"""Finds the nodes and sites that cannot take part in rounds of the new format version."""

from collections import defaultdict

from msgspec import Struct

from coframe.client.transport import PoolClient
from coframe.protocol.encoding import FORMAT_VERSION
from coframe.protocol.errors import CoframeError
from coframe.protocol.members import Role
from coframe.protocol.releases import RELEASE, get_release_order
from coframe.protocol.rounds import RoundReport
from coframe.protocol.status import ENROLLED_STATES, MEMBER_STATUS_PATH, STATUS_PATH, MemberStatus, PoolStatus
from coframe.replay.pool_history import is_round_lost

FORMAT_RELEASE = "0.6.0"  # The first that has FORMAT_VERSION.
RECENT_ROUND_COUNT = 96  # A day of the default schedule.


class OutdatedPrograms(Struct, frozen=True):
    """Each value is a release, or None if it is unknown."""

    nodes: dict[int, str | None] = {}
    sites: dict[str, str | None] = {}  # Those that took part recently, or may have in a lost round.
    idle_sites: dict[str, str | None] = {}

    def describe_programs(self) -> list[str]:
        """Return one line for each kind of machine and release. It names all, since each needs an upgrade."""
        names = defaultdict(list)
        for index in self.nodes:
            names["Nodes", "that did not answer"].append(str(index))
        for kind, sites in (
            ("Sites", self.sites),
            (f"Sites that took part in none of the last {RECENT_ROUND_COUNT} rounds,", self.idle_sites),
        ):
            for name, release in sites.items():
                names[kind, f"with release {release}" if release else "that have reported no release"].append(name)
        return [f"  {kind} {condition}: {', '.join(group)}" for (kind, condition), group in names.items()]


async def find_outdated_programs(client: PoolClient) -> OutdatedPrograms:
    """A node of another release does not answer the others. Raises ``CoframeError`` if an earlier one serves."""
    status = await client.request("GET", STATUS_PATH, PoolStatus)
    for node in status.nodes:
        if node.release is not None and get_release_order(node.release) < get_release_order(FORMAT_RELEASE):
            raise CoframeError(
                f"node {node.index} runs release {node.release}, which has no format version {FORMAT_VERSION}. "
                f"First stop all nodes, and start them with release {RELEASE}"
            )
    nodes: dict[int, str | None] = {node.index: node.release for node in status.nodes if node.release is None}
    sites = {
        member.name: member.release
        for member in await client.request("GET", MEMBER_STATUS_PATH, list[MemberStatus])
        if member.role == Role.SITE
        and member.state in ENROLLED_STATES
        and (member.format_version or 0) < FORMAT_VERSION
    }
    idle_names = await _select_idle_sites(client, status, set(sites))
    return OutdatedPrograms(
        nodes,
        {name: release for name, release in sites.items() if name not in idle_names},
        {name: release for name, release in sites.items() if name in idle_names},
    )


async def _select_idle_sites(client: PoolClient, status: PoolStatus, names: set[str]) -> set[str]:
    """Return those of ``names`` that are known to have sent nothing in the recent rounds and in an open one."""
    if status.round is None:
        return names
    if status.round.phase != "ended":
        names = names & set(status.round.absent_sites)
    for result in reversed(await client.list_results(max(1, status.round.number - RECENT_ROUND_COUNT + 1))):
        if not names:
            break
        if is_round_lost(result.message):  # Its placeholder report lists no site, but any may have taken part.
            return set()
        report = await client.download_message(result.message.report, RoundReport)
        names = names - {item.participant for item in report.submissions}
        names = names - {item.participant for item in report.refused_attempts or ()}
    return names
