"""``coframe pool events``."""

import tempfile
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime
from itertools import groupby
from pathlib import Path

import click
from msgspec.structs import astuple, replace

from coframe.admin.events import download_events, read_event_records
from coframe.cli.client import run_with_client
from coframe.cli.output import print_json_list, print_table, write_csv
from coframe.cli.pool.roster import normalize_name
from coframe.client.transport import PoolClient
from coframe.protocol.config_files import suggest_nearest
from coframe.protocol.errors import CoframeError
from coframe.protocol.events import Event, EventKind
from coframe.storage.clock import format_time

MAX_MERGED_GAP_MS = 600_000  # Between two reads in one row of the table.


def _format_rounds(round_numbers: Iterable[int]) -> str:
    numbers = sorted(set(round_numbers))
    runs = [[number for _, number in run] for _, run in groupby(enumerate(numbers), lambda item: item[1] - item[0])]
    ranges = ", ".join(str(run[0]) if len(run) == 1 else f"{run[0]} to {run[-1]}" for run in runs)
    return f"round{'s' * (len(numbers) > 1)} {ranges}"


def merge_reads(events: Iterable[Event]) -> list[Event]:
    """Replace the reads of one backup, export or replay by one event. No merged read passes an administrative event."""
    merged: list[Event] = []
    open_groups: dict[str | None, tuple[int, int, set[int]]] = {}  # The index in ``merged``, last time and rounds.

    def close_groups(actors: Iterable[str | None]) -> None:
        for index, _, numbers in [open_groups.pop(actor) for actor in actors]:
            merged[index] = replace(merged[index], description=f"read deltas of {_format_rounds(numbers)}")

    for event in events:
        if event.kind is not EventKind.DELTAS_READ:
            close_groups(list(open_groups))
            merged.append(event)
            continue
        if (group := open_groups.get(event.actor)) is None or event.time_ms - group[1] > MAX_MERGED_GAP_MS:
            close_groups([event.actor] if group else [])
            group = len(merged), 0, set()
            merged.append(event)
        group[2].add(event.round_number or 0)
        open_groups[event.actor] = group[0], event.time_ms, group[2]
    close_groups(list(open_groups))
    return merged


def list_events(
    credentials: Path,
    since: datetime | None,
    member: str | None,
    kinds: Sequence[str],
    csv_path: Path | None,
    as_json: bool,
) -> None:
    for kind in set(kinds).difference(EventKind):
        raise CoframeError(f"unknown --kind {kind!r}, {suggest_nearest(kind, map(str, EventKind))}")
    since_ms = 0 if since is None else 1000 * since.replace(tzinfo=since.tzinfo or UTC).timestamp()
    name = None if member is None else normalize_name(member).casefold()

    def select_events() -> Iterator[Event]:
        for _, record in read_event_records(file, Path(tempfile.gettempdir())):
            for event in record:
                names = (item.casefold() for item in (event.actor, event.member, event.approver) if item)
                if event.time_ms >= since_ms and (not kinds or event.kind in kinds) and (name is None or name in names):
                    yield event

    async def download_again(client: PoolClient) -> None:
        file.seek(0)  # The operation is repeated after a rotation of the caller's key.
        await download_events(client, file)

    with tempfile.TemporaryFile() as file:
        run_with_client(credentials, download_again)
        if csv_path is not None:
            rows = ((format_time(event.time_ms / 1000), *astuple(event)) for event in select_events())
            write_csv(csv_path, ("time", *Event.__struct_fields__), rows)
        if as_json:
            print_json_list(select_events())
        elif events := merge_reads(select_events()):
            print_table(["Time", "By", "Event"], map(_format_row, events))
        else:
            click.echo("No events.")


def _format_row(event: Event) -> tuple[str, str | None, str]:
    actor = event.actor if event.approver is None else f"{event.actor}, approved by {event.approver}"
    return format_time(event.time_ms / 1000), actor, event.description
