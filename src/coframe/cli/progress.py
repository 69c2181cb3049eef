"""Progress bars."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial

from rich.progress import BarColumn, MofNCompleteColumn, Progress, TaskID, TextColumn, TimeElapsedColumn

from coframe.cli.output import create_console

LINE_INTERVAL_S = 10.0  # Without a terminal, the bars appear only at the end, so lines show the progress.


def create_progress() -> Progress:
    """Return progress bars on standard error, so that standard output holds only the result."""
    return Progress(
        TextColumn("{task.description}", markup=False),
        BarColumn(),
        MofNCompleteColumn(),
        TimeElapsedColumn(),
        console=create_console(stderr=True),
        redirect_stdout=False,
    )


@contextmanager
def show_stages() -> Iterator[Callable[[str, int, int], None]]:
    """Yield a function of a stage, its completed count and its total count. A stage's bar appears at its first call."""
    progress = create_progress()
    tasks: dict[str, TaskID] = {}
    line_time = time.monotonic() + LINE_INTERVAL_S

    def update_bar(stage: str, completed: int, total: int) -> None:
        nonlocal line_time
        if not progress.console.is_terminal and time.monotonic() >= line_time:
            progress.console.out(f"{stage}: {completed:,} of {total:,}", highlight=False)
            line_time = time.monotonic() + LINE_INTERVAL_S
        if stage not in tasks:
            tasks[stage] = progress.add_task(stage)
        progress.update(tasks[stage], completed=completed, total=total)
        progress.start()

    try:
        yield update_bar
    finally:
        if progress.live.is_started:
            progress.stop()


@contextmanager
def show_progress(stage: str) -> Iterator[Callable[[int, int], None]]:
    """Yield the function of ``show_stages`` for a single stage."""
    with show_stages() as update_bar:
        yield partial(update_bar, stage)
