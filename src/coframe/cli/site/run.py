"""``coframe site run``."""

import signal
from pathlib import Path

import uvloop

from coframe.cli.logging_setup import configure_logging
from coframe.site.startup import run_site


def run_agent(directory: Path, data: tuple[Path, ...], round_count: int | None, as_json: bool) -> None:
    configure_logging(as_json)
    # KeyboardInterrupt would wait for the training thread, and the state on disk needs no clean-up.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    uvloop.run(run_site(directory, data, round_count))
