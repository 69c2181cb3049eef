"""Regenerates docs/images/dashboard.png from a real pool.

Run as `python -m benchmarks.administration.dashboard_screenshot DIRECTORY`.
"""

import argparse
import asyncio
import time
from pathlib import Path

from msgspec.structs import replace

from coframe.client.credentials import Credentials
from coframe.protocol.config_files import convert_config
from coframe.protocol.read_tokens import create_read_token
from coframe.testbed.options import SimulationOptions
from coframe.testbed.runner import open_simulation
from coframe.testbed.workload import Workload
from tests.administration.browser import log_in, open_browser

IMAGE_PATH = Path(__file__).parents[2] / "docs" / "images" / "dashboard.png"
BEHAVIORS = {"rotated_frame": 5, "poisoned_data": 2, "random_delta": 1, "sheared_frame": 1}
WORKLOAD = {
    "pool": {"node_count": 3, "regions": ["eu", "us", "asia"], "quorum": 10, "local_steps": 100, "deadline_s": 600},
    "run": {"participant_count": 20, "round_count": 16},
    "group": [{"behavior": behavior, "count": count} for behavior, count in BEHAVIORS.items()],
}


async def capture_last_round(directory: Path) -> None:
    workload, options = convert_config(WORKLOAD, Workload, "the workload"), SimulationOptions(directory)
    async with open_simulation(workload, options) as simulation:
        for _ in range(workload.run.round_count - 1):
            await simulation.run_round()
        # Without the simulator's limit on rounds, which the dashboard would show as a pause.
        last_round, client = asyncio.create_task(simulation.run_round()), simulation.client
        await client.get_round(workload.run.round_count - 1, 20_000)
        await client.put_settings(replace(await client.get_settings(), last_round=None))
        await asyncio.to_thread(capture_overview, client.credentials, directory)
        await last_round


def capture_overview(credentials: Credentials, directory: Path) -> None:
    """Wait until the live round has accepted a delta, and save the page."""
    token = create_read_token(credentials.key, credentials.identity.pool_id, int(time.time()) + 600)
    with open_browser(directory / "profile") as browser:
        log_in(browser, credentials.identity.node_urls[0], token)
        while "Accepted\n0 of" in browser.find_element("id", "tiles").text:
            browser.refresh()
        browser.save_screenshot(IMAGE_PATH)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new directory for the pool")
    asyncio.run(capture_last_round(parser.parse_args().directory))
