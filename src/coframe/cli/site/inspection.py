"""``coframe site disclosure`` and ``evaluate``."""

from collections.abc import Sequence
from pathlib import Path

import click

from coframe.cli.client import run_with_client
from coframe.cli.output import format_number, print_json, print_table
from coframe.cli.site.settings import load_site_settings
from coframe.site.inspection import build_disclosure_report, evaluate_revisions, write_sample_submission
from coframe.site.pool_cache import PoolCache


def show_disclosure(directory: Path, data: Path | None, output_directory: Path | None, as_json: bool) -> None:
    settings = load_site_settings(directory, data)
    config, _ = run_with_client(directory, PoolCache().get_current_config)
    report = build_disclosure_report(config, settings)
    if as_json:
        print_json(report)
    else:
        items = [(item.name, f"{item.max_bytes:,}", item.content) for item in report.items]
        print_table(["item", ">at most, bytes", "content"], items, "Sent in one round")
        counts = [(count.name, f"{count.maximum:,}", format_number(count.limit, ",")) for count in report.counts]
        print_table(["quantity", ">at most", ">site's limit"], counts, "Disclosed by the audit answers")
        click.echo(
            f"The site submits at most {report.max_submissions_per_day} times in 24 hours, "
            f"and never after fewer than {report.min_local_steps} training steps."
        )
        click.echo("No frame, action, file name or episode count is sent. Every member of the pool can read the above.")
        if report.exceeded_limit is not None:
            click.echo(f"The site would decline the round: {report.exceeded_limit}.")
    if output_directory is not None:
        for path in run_with_client(
            directory, lambda pool: write_sample_submission(pool, directory, settings, output_directory)
        ):
            click.echo(f"Wrote {path} ({path.stat().st_size:,} bytes)", err=True)


def compare_revisions(
    revisions: Sequence[int], directory: Path, data: Path | None, episodes: str | None, as_json: bool
) -> None:
    settings = load_site_settings(directory, data, episodes)
    scores = run_with_client(directory, lambda pool: evaluate_revisions(pool, directory, settings, revisions))
    if as_json:
        print_json(scores)
        return
    rows = [
        (score.revision, score.revision_hash[:16], *map(format_number, (score.one_step_ratio, score.five_step_ratio)))
        for score in scores
    ]
    print_table([">revision", "hash", ">1-step ratio", ">5-step ratio"], rows)
    click.echo("A ratio is the prediction error divided by the error of copying the last latent. Lower is better.")
