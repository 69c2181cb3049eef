"""``coframe demo``."""

import shlex
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import click

from coframe.cli.output import format_counts, format_number, print_json, print_table
from coframe.cli.progress import show_stages
from coframe.protocol.errors import CoframeError
from coframe.testbed.demo import OUTPUT_NAMES, PLOT_NAME, DemoResult, build_workload, run_demo_pool

MARKER_NAME = ".coframe-demo"


def run_demo(
    node_count: int, site_count: int, round_count: int, seed: int, output_directory: Path, as_json: bool
) -> None:
    started_at = time.monotonic()
    workload = build_workload(node_count, site_count, round_count, seed)
    if node_count > 1 and shutil.which("etcd") is None:
        raise CoframeError(f"--nodes {node_count} needs etcd on PATH; in a checkout, `make setup` installs it")
    groups = ", ".join(f"{group.count} {group.behavior}" for group in workload.group)
    click.echo(f"{site_count} sites: {groups}, and the rest honest. Coordinator nodes: {node_count}.", err=True)
    with _reuse_output_directory(output_directory), show_stages() as on_progress:
        result = run_demo_pool(workload, output_directory, on_progress)
    if as_json:
        print_json(result)
        return
    _print_rounds(result)
    click.echo(
        f"Held-out error went from {result.genesis_held_out_ratio:.3f} to {result.rounds[-1].held_out_ratio:.3f}; "
        f"without alignment, to {result.rounds[-1].unaligned_held_out_ratio:.3f}.\n"
        f"The error is the feature ratio: 1 is a prediction of no change. With shuffled actions it is "
        f"{format_number(result.rounds[-1].shuffled_ratio) or 'not measured'}.\n"
        f"Replay recomputed every audit and revision hash. The demo took {time.monotonic() - started_at:.0f} s.\n\n"
        f"Plot:    {output_directory / PLOT_NAME}\n"
        f"Recheck: coframe replay {shlex.quote(str(output_directory / 'bundle'))}"
    )


def _list_outputs(directory: Path) -> list[Path]:
    """Return the paths under the demo's output names, each directory after its content."""
    roots = [directory / name for name in OUTPUT_NAMES if (directory / name).exists()]
    return sorted((path for root in roots for path in (root, *root.rglob("*"))), reverse=True)


def _describe_files(directory: Path) -> dict[str, Path]:
    paths = (path for path in _list_outputs(directory) if not path.is_dir())
    return {f"{path.relative_to(directory)} {path.lstat().st_size}": path for path in paths}


@contextmanager
def _reuse_output_directory(directory: Path) -> Iterator[None]:
    """Delete the files that an earlier demo listed in its marker, and list this demo's files when it ends."""
    marker = directory / MARKER_NAME
    if directory.exists() and any(directory.iterdir()) and not marker.exists():
        raise CoframeError(f"{directory} is not empty and holds no earlier demo; choose another --output-directory")
    directory.mkdir(parents=True, exist_ok=True)
    marker.touch()
    listed = set(marker.read_text().splitlines())
    for description, path in _describe_files(directory).items():
        if description not in listed:
            raise CoframeError(f"{path} is not from a finished demo; delete {directory} or choose another directory")
    for path in _list_outputs(directory):
        path.rmdir() if path.is_dir() else path.unlink()
    try:
        yield
    finally:
        marker.write_text("\n".join(_describe_files(directory)))


def _print_rounds(result: DemoResult) -> None:
    rows: list[tuple[object, ...]] = [(0, None, None, None, None, format_number(result.genesis_held_out_ratio), None)]
    rows += [
        (
            item.summary.round,
            item.summary.accepted_count,
            format_counts(item.summary.refusals),
            format_number(item.summary.median_rotation_degrees, ".1f"),
            format_number(item.summary.median_residual),
            format_number(item.held_out_ratio),
            item.revision_hash[:8] if item.revision_hash else item.summary.skip_reason,
        )
        for item in result.rounds
    ]
    columns = [">Round", ">Accepted", "Refused", ">Median\nrotation°", ">Median\nresidual", ">Held-out\nerror"]
    click.echo()
    print_table([*columns, "Revision\nhash"], rows)
