"""``coframe site run``."""

import signal
from contextlib import nullcontext
from pathlib import Path

import uvloop

from coframe.cli.addresses import parse_address
from coframe.cli.logging_setup import configure_logging
from coframe.concurrency.thread_failures import exit_on_thread_failure
from coframe.protocol.config_files import ConfigError
from coframe.site.monitoring import serve_monitoring
from coframe.site.startup import run_site


def run_agent(
    directory: Path, data: tuple[Path, ...], round_count: int | None, metrics_address: str | None, as_json: bool
) -> None:
    async def run_with_monitoring() -> None:
        async with nullcontext() if address is None else serve_monitoring(directory, *address):
            await run_site(directory, data, round_count)

    try:
        address = None if metrics_address is None else parse_address(metrics_address)
    except ConfigError as error:
        raise ConfigError(f"--metrics-address: {error}") from error
    configure_logging(as_json)
    exit_on_thread_failure()
    # KeyboardInterrupt would wait for the training thread, and the state on disk needs no clean-up.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    uvloop.run(run_with_monitoring())
