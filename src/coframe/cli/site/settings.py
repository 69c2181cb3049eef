"""A site's settings, with the overrides of a command's options."""

from pathlib import Path

import click
from msgspec.structs import replace

from coframe.cli.log_options import build_log_options
from coframe.cli.logging_setup import configure_logging
from coframe.site.declaration import describe_unapplied_changes, load_settings, read_settings_versions
from coframe.site.settings import SiteSettings


def load_site_settings(directory: Path, data: tuple[Path, ...] | None, episodes: str | None = None) -> SiteSettings:
    configure_logging()  # A warning about a restored file must not go to standard output.
    settings = load_settings(directory)
    if difference := describe_unapplied_changes(directory, read_settings_versions(directory)):
        click.echo(f"warning: {difference}", err=True)
    return replace(settings, data=data or settings.data, logs=build_log_options({"episodes": episodes}, settings.logs))
