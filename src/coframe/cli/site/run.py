"""``coframe site run``."""

import signal
from pathlib import Path

import uvloop

from coframe.cli.logging_setup import configure_logging
from coframe.cli.site.settings import load_site_settings
from coframe.site.agent import SiteAgent


def run_agent(directory: Path, data: Path | None, round_count: int | None, as_json: bool) -> None:
    configure_logging(as_json)
    # KeyboardInterrupt would wait for the training thread, and the state on disk needs no clean-up.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    uvloop.run(SiteAgent(directory, load_site_settings(directory, data), round_count).run())
