"""``coframe pool init``."""

import shlex
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import click
from msgspec.structs import replace

from coframe.admin.pool_directory import ADMIN_DIRECTORY_NAME, check_empty_directory, write_pool_directory
from coframe.admin.ports import is_local
from coframe.admin.root_key import check_regions, get_root_key_path
from coframe.cli.addresses import choose_listen_hosts, parse_hosts
from coframe.cli.log_options import build_log_options
from coframe.cli.logging_setup import configure_logging
from coframe.cli.output import print_json
from coframe.cli.pool.plan import build_definition, load_plan
from coframe.cli.pool.site_limits import warn_of_site_limits
from coframe.cli.pool.storage_estimate import describe_estimate, estimate_storage
from coframe.cli.progress import show_stages
from coframe.formats.budget import describe_shortening
from coframe.node.etcd.process import find_etcd_executable
from coframe.protocol.key_changes import get_default_region
from coframe.protocol.regions import assess_regions, describe_regions
from coframe.storage.blobs.archive import VERSION_DIRECTORY_NAME


def initialize_pool(
    directory: Path,
    config_path: Path | None,
    node_count: int | None,
    hosts: Sequence[str],
    regions: Sequence[str],
    preset: str | None,
    public_logs: Path | None,
    validation_logs: Path | None,
    encoder: Path | None,
    from_model: Path | None,
    site_count: int | None,
    quorum: int | None,
    local_steps: int | None,
    interval_s: float | None,
    deadline_s: float | None,
    tls: bool | None,
    seed: int | None,
    as_json: bool,
    **log_arguments: Any,
) -> None:
    overrides: dict[str, Any] = {
        "node_count": node_count,
        "hosts": hosts or None,
        "regions": regions or None,
        "preset": preset,
        "public_logs": public_logs and str(public_logs.absolute()),
        "validation_logs": validation_logs and str(validation_logs.absolute()),
        "encoder": encoder and str(encoder.absolute()),
        "from_model": from_model and str(from_model.absolute()),
        "site_count": site_count,
        "tls": tls,
        "seed": seed,
        "rounds": {"quorum": quorum, "interval_s": interval_s, "deadline_s": deadline_s},
        "recipe": {"local_steps": local_steps},
    }
    plan = load_plan(config_path, overrides)
    plan = replace(plan, logs=build_log_options(log_arguments, plan.logs))
    addresses = parse_hosts(plan.hosts)
    check_regions(plan.regions, plan.get_node_count())
    check_empty_directory(directory)
    if plan.get_node_count() > 1 and not addresses:
        find_etcd_executable(plan.node.etcd.executable)
    configure_logging()
    with show_stages() as on_progress:
        definition = build_definition(plan, on_progress)
    options = choose_listen_hosts(plan.node, addresses)
    identity = write_pool_directory(
        directory, definition, plan.get_node_count(), plan.tls, addresses, options, regions=plan.regions
    )
    estimate = estimate_storage(plan, definition.config, directory)
    admin_directory = directory / ADMIN_DIRECTORY_NAME
    if shortening := describe_shortening(definition.config):
        click.echo(shortening, err=True)
    warn_of_site_limits(definition.config)
    if (archive_url := plan.node.storage.archive_url).startswith("/"):
        path = shlex.quote(str(Path(archive_url, VERSION_DIRECTORY_NAME)))
        click.echo(
            f"Mount the archive, and then create this directory once, as the nodes' user: mkdir {path}", err=True
        )
    statuses = assess_regions(plan.regions or list(map(get_default_region, range(plan.get_node_count()))))
    if as_json:
        summary = {"pool": None, "root_fingerprint": identity.pool_id, "node_urls": identity.node_urls}
        print_json(summary | {"credentials": admin_directory, "storage": estimate, "regions": statuses})
        return
    click.echo(f"Created a pool in {directory}, served at {', '.join(identity.node_urls)}.")
    click.echo(describe_estimate(estimate))
    if plan.get_node_count() > 1:
        click.echo(describe_regions(statuses))
    if is_local(addresses):
        click.echo(f"Start it:      coframe cluster up {shlex.quote(str(directory))}")
    else:
        click.echo(f"Copy each {directory / 'node-I'} to its machine, and start it there: coframe node run node-I")
    click.echo(f"Once it runs, move {get_root_key_path(admin_directory)} offline. No other copy of it exists.")
    click.echo(f"Enroll a site: coframe pool enroll NAME --credentials {shlex.quote(str(admin_directory))}")
