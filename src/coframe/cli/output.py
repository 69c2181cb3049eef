"""A command's result as JSON, a table or CSV."""

import codecs
import csv
import io
import os
import sys
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import chain, islice, zip_longest
from pathlib import Path

import click
import msgspec
from rich import box
from rich.cells import cell_len
from rich.console import Console
from rich.table import Table

from coframe.storage.output_files import write_output_file

REDIRECTED_WIDTH = 160
MAX_RICH_ROW_COUNT = 200  # Rich takes about 0.5 ms for each row.
JSON_BATCH_ITEM_COUNT = 1000
FORMULA_PREFIXES = ("=", "+", "-", "@")


def create_console(stderr: bool = False) -> Console:
    """Return a console that prints text as it is: a site name is never parsed as Rich markup or an emoji code."""
    console = Console(stderr=stderr, markup=False, emoji=False, highlight=False)
    if not console.is_terminal:
        console.width = REDIRECTED_WIDTH
    return console


def reserve_standard_output(output_path: Path) -> None:
    """Print to standard error from now on, if ``output_path`` is the pipe of standard output."""
    with suppress(OSError):
        if output_path.is_fifo() and os.path.samestat(output_path.stat(), os.fstat(sys.stdout.fileno())):
            sys.stdout = sys.stderr


def _format_json(value: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(value, enc_hook=str), indent=2)


def print_json(value: object) -> None:
    click.echo(_format_json(value))


def print_json_list(items: Iterable[object]) -> None:
    """Print what ``print_json`` does for a list, without holding all ``items`` in memory."""
    iterator, separator = iter(items), b"["
    while batch := list(islice(iterator, JSON_BATCH_ITEM_COUNT)):
        click.echo(separator + _format_json(batch).removeprefix(b"[").removesuffix(b"\n]"), nl=False)
        separator = b","
    click.echo(b"[]" if separator == b"[" else b"\n]")


def print_table(columns: Sequence[str], rows: Iterable[Sequence[object]], title: str | None = None) -> None:
    """Print a table. A column name that starts with ``>`` is aligned right, and None is printed as ``-``."""
    text_rows = [["-" if cell is None else str(cell) for cell in row] for row in rows]
    if len(text_rows) > MAX_RICH_ROW_COUNT:
        _print_plain_table(columns, text_rows, title)
        return
    table = Table(title=title, title_justify="left", box=box.SIMPLE_HEAD, pad_edge=False)
    for column in columns:
        table.add_column(column.removeprefix(">"), justify="right" if column[:1] == ">" else "left", overflow="fold")
    for row in text_rows:
        table.add_row(*row)
    create_console().print(table)


def _print_plain_table(columns: Sequence[str], rows: list[list[str]], title: str | None) -> None:
    rows = [[column.removeprefix(">") for column in columns], *rows]
    widths = [max(map(cell_len, cells)) for cells in zip_longest(*rows, fillvalue="")]
    lines = [title] if title else []
    for row in rows:
        cells = []
        for column, width, cell in zip(columns, widths, row, strict=False):
            padding = " " * (width - cell_len(cell))
            cells.append(padding + cell if column[:1] == ">" else cell + padding)
        lines.append("   ".join(cells).rstrip())
    click.echo("\n".join(lines))


def format_number(value: float | None, specification: str = ".3f") -> str | None:
    return None if value is None else format(value, specification)


def format_counts(counts: Mapping[str, int]) -> str | None:
    return ", ".join(f"{count} {name}" for name, count in counts.items()) or None


def write_csv(path: Path, columns: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Write a table for spreadsheets. Text that one would evaluate as a formula gets a leading apostrophe."""

    def escape_formula(cell: object) -> object:
        return f"'{cell}" if isinstance(cell, str) and cell.lstrip().startswith(FORMULA_PREFIXES) else cell

    def encode_row(cells: Iterable[object]) -> bytes:
        csv.writer(text := io.StringIO(), quoting=csv.QUOTE_NONNUMERIC).writerow(cells)
        return text.getvalue().encode()

    header = codecs.BOM_UTF8 + encode_row(columns)
    write_output_file(path, chain([header], (encode_row(map(escape_formula, row)) for row in rows)), header)
    reserve_standard_output(path)
