"""``coframe site disclosure``."""

from pathlib import Path

import click

from coframe.cli.client import run_with_client
from coframe.cli.interrupts import interrupt_immediately
from coframe.cli.output import format_number, print_json, print_table
from coframe.cli.site.settings import load_site_settings
from coframe.cli.site.status import print_reader_changes
from coframe.site.inspection import build_disclosure_report, write_sample_submission
from coframe.storage.clock import format_time


@interrupt_immediately()
def show_disclosure(directory: Path, data: tuple[Path, ...], output_directory: Path | None, as_json: bool) -> None:
    settings = load_site_settings(directory, data)
    report = run_with_client(directory, lambda pool: build_disclosure_report(pool, directory, settings))
    if as_json:
        print_json(report)
    else:
        items = [(item.name, f"{item.max_bytes:,}", item.content) for item in report.items]
        print_table(["item", ">at most, bytes", "content"], items, "Sent in one round")
        counts = [(count.name, f"{count.maximum:,}", format_number(count.limit, ",")) for count in report.counts]
        print_table(["quantity", ">at most", ">site's limit"], counts, "Disclosed by the audit answers")
        read_times = {name: format_time(time_ms / 1000) for name, time_ms in report.read_times_ms.items()}
        readers: list[tuple[str | None, ...]] = [
            *((item.name, str(item.role), read_times.get(item.name), item.public_key) for item in report.readers),
            *((url, "node") for url in report.node_urls),
        ]
        if report.has_open_deltas:
            readers.append(("every site (open deltas)", "site"))
        print_table(["reader", "role", "last read", "key"], readers, "Who can read the payload and the answers")
        print_reader_changes(report.reader_changes)
        if report.accepted_readers is None:
            click.echo("A reader that is added later reads earlier deltas too, unless site.toml lists the readers.")
        count = report.min_transition_count
        log_limit = f"never from fewer than {count:,} transitions" if count else "from logs of any size"
        click.echo(
            f"The site submits at most {report.max_submissions_per_day} times in 24 hours, "
            f"never after fewer than {report.min_local_steps} training steps, "
            f"{log_limit}, "
            f"and never at a quorum below {report.min_quorum}."
        )
        click.echo("No frame, action, file name or episode count is sent.")
        click.echo("A reader can still learn aggregates of the logs from one delta, such as a floor plan.")
        if settings.disclosure.is_trial:
            click.echo("This site is a trial: a reader of its delta can also approximate frames of small logs.")
        click.echo(f"The quorum is {report.quorum}. {report.revision_disclosure}")
        if report.exceeded_limit is not None:
            click.echo(f"The site would decline the round: {report.exceeded_limit}.")
    if output_directory is not None:
        for path in run_with_client(
            directory, lambda pool: write_sample_submission(pool, directory, settings, output_directory)
        ):
            click.echo(f"Wrote {path} ({path.stat().st_size:,} bytes)", err=True)
