"""``coframe pool grow-model``."""

from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import click
import msgspec
from msgspec.structs import replace

from coframe.audit.coverage import check_audit_coverage
from coframe.cli.client import run_with_client
from coframe.cli.output import print_json
from coframe.cli.pool.configure import parse_assignment
from coframe.cli.pool.recalibration import recalibrate_config
from coframe.cli.pool.settings import update_settings
from coframe.client.transport import PoolClient
from coframe.formats import get_round_format
from coframe.formats.budget import describe_shortening
from coframe.formats.growth import grow_config
from coframe.formats.schedule import SiteResources, check_schedule
from coframe.model.layout import get_parameter_count
from coframe.protocol.api import PoolSettings
from coframe.protocol.config_files import ConfigError, convert_config, suggest_nearest
from coframe.protocol.error_reports import ERROR_REPORTS_PATH, ErrorReport
from coframe.protocol.errors import CoframeError
from coframe.protocol.model_config import ModelConfig
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.pool_file import apply_sources, list_changes
from coframe.protocol.signatures import Signed
from coframe.simulation.recalibration import scale_gates
from coframe.site.model_limits import describe_exceeded_limit

_WIDTH_KEYS = (
    "model.hidden_width",
    "model.latent_width",
    "model.architecture.predictor_width",
    "model.architecture.decoder_width",
)

Sources = Sequence[tuple[dict[str, Any], str]]


class DecliningSite(msgspec.Struct):
    name: str
    cause: str
    has_reported_limits: bool  # Otherwise the cause is that of a site with default limits.


def _is_model_assignment(assignment: str) -> bool:
    return assignment.strip().startswith("model.")


def _apply_widths(model: ModelConfig, assignments: Sequence[str]) -> ModelConfig:
    table = msgspec.to_builtins(model)
    for assignment in assignments:
        name, _, value = (part.strip() for part in assignment.partition("="))
        if name not in _WIDTH_KEYS:
            raise ConfigError(f"--set {assignment}: only widths can grow, {suggest_nearest(name, _WIDTH_KEYS)}")
        (table["architecture"] if ".architecture." in name else table)[name.rpartition(".")[2]] = value
    return convert_config(table, ModelConfig, f"--set {' '.join(assignments)}")


def _plan_growth(config: PoolConfig, widths: Sequence[str], sources: Sources) -> PoolConfig:
    """Return the grown configuration before its calibration."""
    round_format = get_round_format(config.version)
    round_format.require_training()
    grown = grow_config(config, _apply_widths(config.model, widths))
    grown = apply_sources(
        replace(grown, gates=scale_gates(grown), audit=round_format.audit.scale_policy(grown)), sources
    )
    check_audit_coverage(grown)
    return grown


async def _list_declining_sites(client: PoolClient, config: PoolConfig) -> list[DecliningSite]:
    reports = await client.request("GET", ERROR_REPORTS_PATH, list[Signed[ErrorReport]])
    reported, sites = {signed.message.site: signed.message.limits or None for signed in reports}, []
    for name in sorted(member.name for member in await client.list_members() if member.is_active_site):
        limits = reported.get(name)
        if cause := describe_exceeded_limit(config, limits):
            sites.append(DecliningSite(name, cause, limits is not None))
    return sites


def _describe_declining_sites(sites: Sequence[DecliningSite]) -> str:
    names = defaultdict(list)
    for site in sites:
        names[site.has_reported_limits, site.cause].append(site.name)
    lines = [
        f"{'These sites would decline' if is_known else 'These sites report no limits, and by default decline'} every "
        f"round: {', '.join(group)}\n  {cause}"
        for (is_known, cause), group in names.items()
    ]
    return "\n".join(lines) or "No site's reported or default limits decline the grown model."


def _describe_schedule_problem(config: PoolConfig) -> str | None:
    try:
        check_schedule(config, SiteResources())
    except ConfigError as error:
        return f"The grown model does not fit the schedule, which --set rounds.KEY=VALUE changes: {error}"
    return None


def grow_model(credentials: Path, assignments: Sequence[str], is_dry_run: bool, is_forced: bool, as_json: bool) -> None:
    if not (widths := list(filter(_is_model_assignment, assignments))):
        raise CoframeError(f"no width is given, expected --set with one of {', '.join(_WIDTH_KEYS)}")
    sources = [(parse_assignment(item), f"--set {item}") for item in assignments if not _is_model_assignment(item)]

    async def inspect_pool(client: PoolClient) -> tuple[PoolConfig, PoolConfig, list[DecliningSite]]:
        before = await client.download_message((await client.get_settings()).config, PoolConfig)
        after = _plan_growth(before, widths, sources)
        return before, after, await _list_declining_sites(client, after)

    before, after, declining_sites = run_with_client(credentials, inspect_pool)
    click.echo(_describe_declining_sites(declining_sites), err=as_json)
    if schedule_problem := _describe_schedule_problem(after):
        click.echo(schedule_problem, err=True)
    if (declining_sites or schedule_problem) and not (is_forced or is_dry_run):
        raise CoframeError("nothing was changed, since a growth cannot be undone; --force grows the model anyway")

    async def set_grown_config(client: PoolClient, settings: PoolSettings) -> PoolSettings:
        nonlocal after
        current = await client.download_message(settings.config, PoolConfig)
        given_gates = {key for tables, _ in sources for key in tables.get("gates", {})}
        after = await recalibrate_config(client, current, _plan_growth(current, widths, sources), given_gates)
        return replace(settings, config=await client.put_config(after))

    if not is_dry_run:
        update_settings(credentials, set_grown_config)
    if shortening := describe_shortening(after):
        click.echo(shortening, err=True)
    counts = [get_parameter_count(config.model) for config in (before, after)]
    if as_json:
        summary = {"model": after.model, "previous_weight_count": counts[0], "weight_count": counts[1]}
        print_json(summary | {"is_changed": not is_dry_run, "declining_sites": declining_sites})
    elif is_dry_run:
        click.echo(f"The model can grow from {counts[0]:,} to {counts[1]:,} weights. Nothing was changed.")
    else:
        click.echo(
            "\n  ".join(["The next round has the same predictions, and these changes:", *list_changes(before, after)])
        )
