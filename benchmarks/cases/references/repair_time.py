"""Measures the repair of an empty disk among distant nodes, while rounds go on.

Three nodes run ROUND_COUNT rounds (default 250). Their links then get a round trip of ROUND_TRIP_MS (default 250), and
node 2 returns with an empty disk. The case fails if the repair is not complete after 2 s for each round. The control
leaves the links without a delay.
"""

import json
import os
import shutil
import time

from pool_harness import NODE_OPTIONS, RELAY_OPTIONS, log_message, run_case

ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 250))
ROUND_TRIP_S = int(os.environ.get("ROUND_TRIP_MS", 250)) / 1000
TIMEOUT_S = 60 + 2 * ROUND_COUNT


def list_rounds_with_shards(pool, node_index):
    return {int(path.parent.name) for path in pool.list_pieces(node_index, "submission") if path.suffix == ".k2"}


def is_repair_complete(pool, node_index):
    """`pool status` takes over 30 s at this distance, so this reads the file from which it computes the margin."""
    return json.loads((pool.get_data_directory(node_index) / "blobs/status.json").read_bytes())["is_repair_complete"]


def run_scenario(pool, is_control):
    pool.create_pool(options=NODE_OPTIONS + RELAY_OPTIONS)
    pool.start_relay()
    pool.start_nodes(0, 1, 2)
    pool.wait_until_ready()
    pool.join_sites("north", "south")
    pool.start_sites("north", "south")
    pool.wait_for_site_round("north", ROUND_COUNT, 10 * ROUND_COUNT)
    old_rounds = list_rounds_with_shards(pool, 0)
    pool.round_trip_s.value = 0 if is_control else ROUND_TRIP_S
    pool.kill_processes("node-2")
    shutil.rmtree(pool.get_data_directory(2))
    pool.start_nodes(2)
    started_s, first_round = time.monotonic(), pool.get_site_round("north")
    while (elapsed_s := time.monotonic() - started_s) < TIMEOUT_S:
        missing_count = len(old_rounds - list_rounds_with_shards(pool, 2))
        round_count = pool.get_site_round("north") - first_round
        result = f"after {elapsed_s:.0f} s and {round_count} rounds, {missing_count} of {len(old_rounds)} lack shards"
        log_message(result)
        if not missing_count and all(is_repair_complete(pool, index) for index in range(3)):
            break
        time.sleep(5)
    return elapsed_s >= TIMEOUT_S, "every node reports a complete repair", result


run_case(run_scenario, __doc__)
