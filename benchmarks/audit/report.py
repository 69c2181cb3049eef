"""Markdown tables and a plot from the stored rows."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from statistics import median
from typing import TypeVar

import msgspec
from matplotlib.figure import Figure

from benchmarks.audit.costs import CostRow
from benchmarks.audit.detection import SETTINGS, DetectionRow, list_tasks
from benchmarks.audit.early_strips import StripRow
from benchmarks.audit.honest import HonestRow
from benchmarks.audit.patterns import PatternRow

T = TypeVar("T")
STEP_SECTIONS = ("25%", "10%", "2%")
Counts = dict[tuple[str, str, str], int]  # Refusals by section, family and variant.


def load_rows(directory: Path, name: str, row_type: type[T]) -> list[T]:
    path = directory / f"{name}.jsonl"
    return msgspec.json.Decoder(row_type).decode_lines(path.read_bytes()) if path.exists() else []


def load_counts(directory: Path, setting_name: str) -> Counts:
    rows = load_rows(directory, f"detection-{setting_name}", DetectionRow)
    counts = {(row.section, row.family, row.variant): row.refused_count for row in rows}
    keys = [(task.section, *task.entry[:2]) for task in list_tasks(setting_name)]
    return {key: counts[key] for key in keys if key in counts}


def format_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    lines = ["| " + " | ".join(map(str, row)) + " |" for row in (header, *rows)]
    return "\n".join([lines[0], "|---" * len(header) + "|", *lines[1:]])


def format_range(values: Sequence[float], specification: str) -> str:
    return f"{median(values):{specification}} ({min(values):{specification}} to {max(values):{specification}})"


def group_by_family(counts: Counts, section: str) -> dict[str, list[int]]:
    families = defaultdict(list)
    for (row_section, family, _), count in counts.items():
        if row_section == section:
            families[family].append(count)
    return families


def format_families(columns: dict[str, dict[str, list[int]]]) -> str:
    """Show the variant of each family that is refused least often."""
    first_column = next(iter(columns.values()))
    rows = [
        [family, len(counts), *(min(column.get(family, []), default="") for column in columns.values())]
        for family, counts in first_column.items()
    ]
    return format_table(["Forgery", "Variants", *columns], rows)


def format_detection(directory: Path) -> list[str]:
    counts = {name: load_counts(directory, name) for name in SETTINGS}
    operations = {f"`{name}`, 25%": group_by_family(counts[name], "25%") for name in SETTINGS}
    operations |= {f"`small`, {section}": group_by_family(counts["small"], section) for section in STEP_SECTIONS[1:]}
    narrow, decoys, adaptive = (
        [[*key[1:], count, counts["full"].get(key, "")] for key, count in counts["small"].items() if key[0] == section]
        for section in ("narrow", "decoy", "adaptive")
    )
    return [
        *(
            format_families({f"`{name}`": group_by_family(counts[name], section) for name in SETTINGS})
            for section in ("weights", "one step", "delta")
        ),
        format_families(operations),
        format_table(["Forgery", "Variant", "`small`", "`full`"], narrow),
        format_table(["Forgery", "Decoy steps", "`small`", "`full`"], decoys),
        format_table(["Forgery", "Method", "`small`", "`full`"], adaptive),
    ]


def format_patterns(directory: Path) -> str:
    amounts = defaultdict(list)
    for row in sorted(load_rows(directory, "patterns", PatternRow), key=lambda row: row.setting != "small"):
        amounts[row.amount].append(row)
    rows = (
        [amount, f"{rows[0].bound:.2%}", rows[0].pattern_count, *(f"{row.worst_rate:.2%}" for row in rows)]
        for amount, rows in amounts.items()
    )
    return format_table(["Forged", "Bound", "Patterns", "Worst on `small`", "Worst on `full-500`"], rows)


def format_honest(directory: Path) -> str:
    rows = load_rows(directory, "honest", HonestRow)
    totals = [len(rows), sum(row.audit_count for row in rows), sum(row.refused_count for row in rows)]
    return format_table(["Honest deltas", "Real audits", "Refused"], [totals])


def format_early_strips(directory: Path) -> str:
    totals = defaultdict(lambda: [0, 0, 0])
    for row in load_rows(directory, "early-strips", StripRow):
        key, counts = (row.warmup_steps, row.move_count), msgspec.structs.astuple(row)[2:]
        totals[key] = [total + count for total, count in zip(totals[key], counts, strict=True)]
    header = ["Warm-up steps", "Moves", "Strips", "Training matches", "Unused matches"]
    return format_table(header, ([*key, *counts] for key, counts in sorted(totals.items())))


def format_costs(directory: Path) -> list[str]:
    costs = sorted(load_rows(directory, "costs", CostRow), key=lambda row: list(SETTINGS).index(row.setting))
    header = ["Setting", "Train and commit, s", "Trace in memory / on disk, MB", "Three answers, s"]
    header += ["After a restart, s", "Verify, ms", "Answers, MB"]
    rows = [
        [
            f"`{row.setting}`",
            f"{row.train_and_commit_s:.2f}",
            f"{row.memory_bytes / 1e6:.0f} / {row.directory_bytes / 1e6:.0f}",
            format_range(row.answers_s, ".2f"),
            f"{row.restarted_answers_s:.1f}",
            format_range([1000 * duration for duration in row.verify_s], ".0f"),
            format_range([size / 1e6 for size in row.transcript_bytes], ".2f"),
        ]
        for row in costs
    ]
    fields = [
        [name, *(round(row.field_bytes[name] / len(row.transcript_bytes) / 1000) for row in costs)]
        for name in (costs[0].field_bytes if costs else ())
    ]
    return [format_table(header, rows), format_table(["Field, kB", *(f"`{row.setting}`" for row in costs)], fields)]


def plot_detection(directory: Path) -> None:
    counts, figure = load_counts(directory, "small"), Figure((8, 4.5), layout="constrained")
    axes, sections = figure.subplots(), [group_by_family(counts, section) for section in STEP_SECTIONS]
    for family in sections[-1]:
        shares = [min(section.get(family, [float("nan")])) / 3 for section in sections]
        axes.plot([float(name[:-1]) for name in STEP_SECTIONS], shares, marker="o", label=family)
    axes.set(
        xlabel="Forged steps, %", ylabel="Refused audits, %", ylim=(0, 102), title="One operation forged, small preset"
    )
    axes.legend(fontsize="small")
    figure.savefig(directory / "audit-detection.png", dpi=90)


def write_report(directory: Path) -> str:
    if load_counts(directory, "small"):
        plot_detection(directory)
    tables = "\n\n".join(
        [
            format_patterns(directory),
            *format_detection(directory),
            format_honest(directory),
            format_early_strips(directory),
            *format_costs(directory),
        ]
    )
    (directory / "audit-tables.md").write_text(tables + "\n")
    return tables
