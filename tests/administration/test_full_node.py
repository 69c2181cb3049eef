"""One node of three has no room, so the pool works but has no node to spare."""

import json
import time
from pathlib import Path

from msgspec.structs import replace

from coframe.node.settings import read_settings, save_settings
from tests.administration.test_dashboard import scrape_metrics
from tests.support.blocking_pool import start_pool
from tests.support.definitions import create_definition


def test_full_node_is_no_spare_and_reports_that_it_has_no_room(tmp_path: Path) -> None:
    with start_pool(tmp_path, create_definition(local_steps=20, quorum=2), 3) as pool:
        pool.add_site("north")
        pool.cluster.kill_node(2)
        settings = read_settings(path := pool.cluster.get_node_directory(2).path)
        save_settings(path, replace(settings, storage=replace(settings.storage, capacity_bytes=1000)))
        pool.cluster.start_node(2)
        pool.run_coroutine(pool.cluster.wait_until_ready())
        token, deadline = pool.run_command("token").strip(), time.monotonic() + 90
        while True:
            durability = json.loads(pool.run_command("status", "--json"))["durability"]
            capacities = [scrape_metrics(pool, token, index).get(("coframe_node_has_capacity",)) for index in (0, 2)]
            actual = (durability["tolerated_failure_count"], "lacks the room" in durability["description"], capacities)
            if actual == (0, True, [1, 0]) or time.monotonic() > deadline:
                break
            time.sleep(0.2)
        assert actual == (0, True, [1, 0])
