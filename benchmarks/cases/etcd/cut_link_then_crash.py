"""After the link between two regions has been cut for 20 s, the loss of one of them stops the pool.

The other two regions are a majority, have never restarted and reach each other. With --control, the link stays up.
With --short-cut, it is cut 8 s before the crash. With --five-nodes, the regions are a, a, b, b and c. With --pause, no
link is cut: the second region is paused, and resumes after the crash.

The report's script required that the leadership stays in the first region, which it now leaves for the third. This copy
kills the region that has the leader. If that is the third, the link is then repaired, since its two ends are the only
majority. With --first-region, it kills the first region, and the link stays cut.
"""

import signal
import sys
import time

from pool_harness import print_step, run_case, wait_until

POOL_FILE = """
[rounds]
quorum = 3
interval_s = 0
deadline_s = 30
[recipe]
local_steps = 8
[node]
api_worker_count = 1
"""
SITE_NAMES = ["north", "east", "west"]
CUT_DURATION_S = 8 if "--short-cut" in sys.argv else 35
OBSERVATION_S = 90


def check_case(pool, is_control):
    pool.create_pool(POOL_FILE)
    pool.join_sites(SITE_NAMES)
    pool.start_sites(SITE_NAMES)
    pool.run_command("pool resume")
    wait_until(lambda: pool.get_result(1), "the end of round 1")
    lost_nodes = pool.list_region_nodes(pool.regions[pool.find_etcd_leader()])
    cut_nodes = pool.list_region_nodes(next(region for region in pool.regions if region != pool.regions[lost_nodes[0]]))
    line_counts, rules = [len(pool.read_log(index)) for index in pool.node_indices], []
    if "--pause" in sys.argv and not is_control:
        print_step(f"Pausing nodes {cut_nodes}.")
        pool.signal_nodes(cut_nodes, signal.SIGSTOP)
    elif not is_control:
        print_step(f"Cutting the link between nodes {lost_nodes}, which have etcd's leader, and nodes {cut_nodes}.")
        rules = pool.drop_traffic(lost_nodes, cut_nodes) + pool.drop_traffic(cut_nodes, lost_nodes)
    time.sleep(CUT_DURATION_S)
    round_number = pool.get_round()[0]
    wait_until(lambda: round_number and pool.get_result(round_number), "a round before the crash")
    print_step(f"etcd's leader is node {(leader := pool.find_etcd_leader())}.")
    needs_repair = leader not in lost_nodes + cut_nodes and "--first-region" not in sys.argv
    if "--first-region" not in sys.argv:
        lost_nodes = pool.list_region_nodes(pool.regions[leader])
    survivors = [index for index in pool.node_indices if index not in lost_nodes]

    round_number = pool.get_round()[0] + 1
    print_step(f"Killing nodes {lost_nodes}. Nodes {survivors} keep running, and reach each other and the sites.")
    pool.kill_nodes(lost_nodes)
    if needs_repair:
        pool.restore_traffic(rules)
    pool.signal_nodes([index for index in cut_nodes if index in survivors], signal.SIGCONT)
    started_s = time.monotonic()
    while time.monotonic() < started_s + OBSERVATION_S:
        if pool.get_result(round_number):
            print_step(f"Round {round_number} ended {time.monotonic() - started_s:.0f} s after the crash.")
            return False
        time.sleep(1)
    print_step(f"No round has ended in {OBSERVATION_S} s. /ready: {[pool.is_ready(index) for index in survivors]}")
    for index in pool.node_indices:
        for line in pool.read_log(index)[line_counts[index] :]:
            if line["event"] == "etcd_voter_excluded" or "only current log" in line.get("reason", ""):
                print_step(
                    f"node {index}, {line['timestamp']}: {line['event']}: {line.get('reason') or line['peer_url']}"
                )
    return True


run_case(check_case, "aabbc" if "--five-nodes" in sys.argv else "abc")
