"""``coframe pool explain``."""

from functools import partial
from pathlib import Path

import click
from msgspec.structs import astuple, replace

from coframe.cli.client import fetch_revision, run_with_client
from coframe.cli.output import format_counts, format_number, print_json, print_table, write_csv
from coframe.cli.progress import show_progress
from coframe.client.transport import PoolClient
from coframe.protocol.error_reports import ERROR_REPORTS_PATH, ErrorReport
from coframe.protocol.errors import CoframeError, Reason
from coframe.protocol.rounds import RefusedAttempt, RoundReport
from coframe.protocol.signatures import Signed
from coframe.protocol.site_errors import SiteError, summarize_site_errors
from coframe.protocol.status import STATUS_PATH, PoolStatus
from coframe.replay.contributions import Contribution
from coframe.replay.explanation import Explanation, explain_round
from coframe.replay.names import format_names
from coframe.replay.round_facts import RecordSource, fetch_round_facts


def explain_revision(
    revision: int | None,
    credentials: Path,
    round_number: int | None,
    is_recomputed: bool,
    csv_path: Path | None,
    as_json: bool,
) -> None:
    if revision is not None and round_number is not None:
        raise CoframeError("give either a revision or --round, not both")

    async def fetch_selected_round(client: PoolClient) -> Explanation:
        selected_round = round_number or (await fetch_revision(client, revision)).round_number
        if selected_round == 0:
            raise CoframeError("the pool has published no revision; --round explains a skipped round")
        return await _fetch_explanation(client, selected_round, is_recomputed)

    explanation = run_with_client(credentials, fetch_selected_round, is_read_only=not is_recomputed)
    if csv_path is not None:
        write_csv(csv_path, Contribution.__struct_fields__, map(astuple, explanation.contributions))
    if as_json:
        print_json(explanation)
    else:
        _print_explanation(explanation)


async def _fetch_explanation(client: PoolClient, round_number: int, is_recomputed: bool) -> Explanation:
    async def read_report(number: int) -> RoundReport | None:
        results = await client.list_results(number, 1)
        return await client.download_message(results[0].message.report, RoundReport) if results else None

    async def list_pending_attempts() -> list[RefusedAttempt]:
        return (await client.request("GET", STATUS_PATH, PoolStatus)).pending_attempts

    async def list_error_reports() -> list[Signed[ErrorReport]]:
        return await client.request("GET", ERROR_REPORTS_PATH, list[Signed[ErrorReport]])

    if (report := await read_report(round_number)) is None:
        raise CoframeError(f"round {round_number} has not ended")
    source = RecordSource(
        client.download_message,
        partial(fetch_revision, client),
        read_report,
        list_pending_attempts,
        list_error_reports,
    )
    facts = await fetch_round_facts(source, report)
    effects = None
    if is_recomputed:
        # These import NumPy and the verifier, which only --recompute needs.
        from coframe.replay.recomputation import Recomputer
        from coframe.replay.removal_effects import measure_removal_effects

        with Recomputer(client.download_blob) as recomputer, show_progress("Removing each delta") as on_progress:
            effects = await measure_removal_effects(recomputer, report, on_progress)
    explanation = explain_round(facts, effects)
    if explanation.summary.skip_reason == Reason.ROUND_LOST:  # Only the result says whether the round had published.
        [result] = await client.list_results(round_number, 1)
        if (head := await fetch_revision(client, result.message.head_revision)).round_number == round_number:
            summary = replace(explanation.summary, revision=head.number, base_revision=head.base_revision)
            return replace(explanation, summary=summary)
    return explanation


def _print_site_errors(errors: list[SiteError]) -> None:
    if not errors:
        return
    summary, findings = summarize_site_errors(errors), [error for error in errors if error.finding]
    click.echo(
        f"\nHeld-out 1-step error at the sites, by their own reports ({summary.reporting_count}): median "
        f"{format_number(summary.median_ratio)}, largest {format_number(summary.max_ratio)}."
    )
    for error in findings:
        click.echo(f"  {error.site}: {error.description}.")
    for remedy in dict.fromkeys(error.remedy for error in findings):
        click.echo(f"  What to do: {remedy}.")


def _print_explanation(explanation: Explanation) -> None:
    summary = explanation.summary
    if summary.skip_reason == Reason.ROUND_LOST:
        click.echo(f"The report of round {summary.round} is lost: {summary.skip_message}.")
        if summary.revision is not None:
            click.echo(f"The round published revision {summary.revision}.")
        return
    if summary.revision is None:
        click.echo(f"Round {summary.round} was skipped. {summary.skip_reason}: {summary.skip_message}")
    else:
        click.echo(f"Round {summary.round} published revision {summary.revision}.")
    click.echo(f"Deltas: {summary.accepted_count} accepted, {format_counts(summary.refusals) or 'none refused'}.")
    for name, before, after in (
        ("1-step", summary.one_step_before, summary.one_step_after),
        ("5-step", summary.five_step_before, summary.five_step_after),
    ):
        if before is not None and after is not None:
            change = f"{after:.3f}, {after - before:+z.3f} from {summary.base_description}"
            click.echo(f"Held-out {name} error: {change}.")
    if summary.shuffled_after is not None:
        click.echo(f"Held-out 1-step error with shuffled actions: {summary.shuffled_after:.3f}.")
    if explanation.absent_sites:
        click.echo(f"Missing: {format_names(explanation.absent_sites)}.")
    for note in explanation.notes:
        click.echo(note)

    if explanation.causes:
        click.echo(f"\n{explanation.causes_heading}:")
    elif summary.revision is not None:
        click.echo("\nNo regression, and no delta stands out.")
    for rank, cause in enumerate(explanation.causes, 1):
        click.echo(f"  {rank}. {f'{cause.site}: ' if cause.site else ''}{cause.description}")

    _print_site_errors(explanation.site_errors)
    if explanation.unreported_sites:
        names = format_names(explanation.unreported_sites)
        click.echo(f"The model's error is unknown at the sites without a report of this revision: {names}.")
    if explanation.expired_sites:
        click.echo(f"The sites' reports no longer cover this revision: {format_names(explanation.expired_sites)}.")
    click.echo()
    accepted_rows = [
        (
            item.site,
            format_number(item.effect, "+z.4f"),
            format_number(item.weight),
            format_number(item.one_step_increase, "+z.3f"),
            format_number(item.five_step_increase, "+z.3f"),
            format_number(item.rotation_degrees, ".1f"),
            format_number(item.residual),
            format_number(item.norm, ".2f"),
            format_number(item.growth),
        )
        for item in explanation.contributions
        if item.reason is None
    ]
    if accepted_rows:
        columns = ["Site", ">Effect", ">Weight", ">1-step", ">5-step", ">Rotation", ">Residual", ">Norm", ">Growth"]
        print_table(columns, accepted_rows, f"Accepted: outliers first, then by {explanation.effect_method} effect")
    if fill_rows := [(site, format_number(weight)) for site, weight in explanation.fill_weights.items()]:
        click.echo("Earlier deltas, combined again to keep the shares steady")  # A title wraps at the table's width.
        print_table(["Site", ">Weight"], fill_rows)
    rows = [
        (item.site, item.reason or item.outcome, item.message)
        for item in explanation.contributions
        if item.outcome in ("damped", "refused")
    ]
    if rows:
        print_table(["Site", "Reason", "Message"], rows, "Damped or refused")
