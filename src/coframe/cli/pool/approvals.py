"""``coframe pool approve`` and ``require-approval``."""

from pathlib import Path

import click
from msgspec import UNSET
from msgspec.structs import replace

from coframe.cli.client import change_members, run_with_client, run_with_log
from coframe.cli.output import print_json
from coframe.cli.pool.settings import update_settings
from coframe.client.transport import PoolClient
from coframe.protocol.api import PoolSettings
from coframe.protocol.approvals import (
    PROPOSALS_PATH,
    Proposal,
    ProposalSummary,
    describe_member_changes,
    list_settings_events,
)
from coframe.protocol.errors import CoframeError
from coframe.protocol.events import has_new_credentials
from coframe.protocol.pool_config import PoolConfig
from coframe.storage.clock import format_time


async def _summarize_proposal(client: PoolClient, proposal: Proposal) -> ProposalSummary:
    """Describe the content that an approval signs, whatever the node says of it."""
    descriptions = describe_member_changes(proposal.members)
    if (change := proposal.settings) is not None:
        events = list_settings_events(change, await client.download_message(change.previous.config, PoolConfig))
        descriptions += tuple(event.description for event in events)
    return ProposalSummary(proposal.proposal_id, proposal.proposer, proposal.time_ms, descriptions)


async def _fetch_proposals(client: PoolClient) -> list[tuple[Proposal, ProposalSummary]]:
    proposals = await client.request("GET", f"{PROPOSALS_PATH}?content=1", list[Proposal])
    return [(proposal, await _summarize_proposal(client, proposal)) for proposal in proposals]


def _format_proposal(proposal: ProposalSummary) -> str:
    heading = f"{proposal.id}, proposed by {proposal.proposer} at {format_time(proposal.time_ms / 1000)}:"
    return "\n  ".join([heading, *proposal.descriptions])


def approve_proposal(proposal_id: str | None, credentials: Path, is_rejected: bool, as_json: bool) -> None:
    if proposal_id is None:
        if is_rejected:
            raise CoframeError("--reject needs the ID of a proposal")
        proposals = [summary for _, summary in run_with_client(credentials, _fetch_proposals)]
        if as_json:
            print_json(proposals)
        else:
            click.echo("\n".join(map(_format_proposal, proposals)) or "No proposal is pending.")
        return

    async def decide_proposal(client: PoolClient) -> tuple[Proposal, ProposalSummary]:
        pending = {summary.id: (item, summary) for item, summary in await _fetch_proposals(client)}
        if (match := pending.get(proposal_id.strip().lower())) is None:
            raise CoframeError(
                f"no proposal {proposal_id!r} is pending; the pending ones are: {', '.join(pending) or 'none'}"
            )
        proposal, path = match[0], f"/v1/admin/{'rejections' if is_rejected else 'approvals'}"
        await change_members(client, "POST", path, proposal.proposal_id, content=proposal.content_hash)
        return match

    def withdraws_keys(match: tuple[Proposal, ProposalSummary]) -> bool:
        return not is_rejected and any(old and has_new_credentials(old, new) for old, new in match[0].members)

    _, proposal = run_with_log(credentials, decide_proposal, withdraws_keys=withdraws_keys)
    if as_json:
        print_json(proposal)
    else:
        click.echo(f"{'Rejected' if is_rejected else 'Approved'} {_format_proposal(proposal)}")


def require_approval(state: str | None, credentials: Path) -> None:
    async def set_requirement(_: PoolClient, settings: PoolSettings) -> PoolSettings:
        return replace(settings, requires_approval=True if state == "on" else UNSET)

    async def describe_requirement(client: PoolClient) -> str:
        if not (await client.get_settings()).requires_approval:
            return "Each administrator acts alone."
        names = [member.name for member in await client.list_members() if member.is_active_administrator]
        text = f"Granting read access and loosening a check need two of these administrators: {', '.join(names)}."
        return text + " Enroll a third, or the loss of one key blocks those changes for good." * (len(names) == 2)

    if state is not None:
        update_settings(credentials, set_requirement)
    click.echo(run_with_client(credentials, describe_requirement))
