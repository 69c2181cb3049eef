"""One old disk of three loses receipted deltas, because a node that knows a later epoch still counts as a survivor.

1. Node 2 crashes, and loses its vote. 2. Node 0 is cut off. 3. Node 2 starts with --trust-disk, and founds a cluster
with node 1, on which rounds continue. 4. Node 1 crashes, and node 0 returns. It stops its member for the later epoch.
5. Node 2 stops with its disk intact, and node 1 starts from an old snapshot.
Expected: the pool waits for node 2, which alone has the current log. With --control, node 0 restarts in step 4.
"""

import time

from blake3 import blake3
from pool_harness import SetupError, print_step, run_case, wait_until

POOL_FILE = (
    "[rounds]\nquorum = 3\ninterval_s = 0\ndeadline_s = 30\n[recipe]\nlocal_steps = 8\n[node]\napi_worker_count = 1\n"
)
SITE_NAMES = ["north", "east", "west"]


def check_case(pool, is_control):
    def list_events(index, name, start=0):
        return [line for line in pool.read_log(index)[start:] if line["event"] == name]

    def wait_for_rounds(count):
        number = wait_until(lambda: pool.get_round()[0], "a round") + count
        wait_until(lambda: pool.get_result(number), f"the end of round {number}", 180)
        return number

    def cut_link(first, second):
        return pool.drop_traffic([first], [second]) + pool.drop_traffic([second], [first])

    def is_payload_readable(blob):
        target = "/v1/blobs/submission/{round_number}/{payload_hash}/{payload_size}".format(**blob)
        replies = (
            pool.administrator.send_request(target, index, timeout_s=15, is_raw=True) for index in pool.node_indices
        )
        return any(status == 200 and blake3(data).hexdigest() == blob["payload_hash"] for status, data in replies)

    pool.create_pool(POOL_FILE)
    pool.join_sites(SITE_NAMES)
    pool.start_sites(SITE_NAMES)
    pool.run_command("pool resume")
    wait_until(lambda: pool.get_result(1), "the end of round 1")
    pool.save_snapshots([1])
    wait_for_rounds(1)
    print_step("Killing node 2.")
    pool.kill_nodes([2])
    wait_until(lambda: list_events(0, "etcd_voter_excluded") or list_events(1, "etcd_voter_excluded"), "the exclusion")
    wait_for_rounds(1)
    time.sleep(2)
    print_step("Cutting off node 0, and starting node 2 with --trust-disk.")
    start, rules = len(pool.read_log(0)), cut_link(0, 1) + cut_link(0, 2)
    founding_count = len(list_events(1, "etcd_cluster_founded"))
    pool.start_process("node-2", "ip netns exec node-2 coframe node run pool/node-2 --trust-disk")
    wait_until(lambda: len(list_events(1, "etcd_cluster_founded")) > founding_count, "a founding")
    first_round = wait_for_rounds(1) + 1
    last_round = wait_for_rounds(2)
    commitments = []
    for number in range(first_round, last_round + 1):
        target = "/v1/blobs/record/{round_number}/{digest}/{size}".format(**pool.get_result(number)["report"])
        report = wait_until(lambda target=target: pool.administrator.get_json(target, [2, 1], 10), "a report")
        commitments += [item["commitment"]["message"] for item in report["submissions"]]
    if not all(pool.get_submission(item["participant"], item["round_number"]).get("receipt") for item in commitments):
        raise SetupError("a delta has no receipt")
    results = {number: pool.get_result(number) for number in range(first_round, last_round + 1)}
    print_step(f"{len(commitments)} deltas of rounds {first_round} to {last_round} have receipts. Node 1 crashes.")
    pool.kill_nodes([0, 1] if is_control else [1])
    pool.install_snapshots([1])
    pool.restore_traffic(rules)
    pool.start_nodes([0])
    wait_until(lambda: list_events(0, "etcd_guard", start), "the guard of node 0")
    print_step("Node 0 has no member. Node 2 stops; node 1 starts with its old disk.")
    pool.kill_nodes([2])
    restart_index = len(pool.read_log(1))
    pool.start_nodes([1])
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline and not pool.get_result(last_round + 3):
        time.sleep(1)
    # The sites' round copies can return the deltas, so the founding itself counts too.
    has_founded = bool(list_events(1, "etcd_cluster_founded", restart_index))
    print_step(f"Without node 2: round {pool.get_round()}, guard {list_events(1, 'etcd_guard')[-1]['reason']!r}")
    pool.start_nodes([2])
    wait_until(lambda: all(map(pool.is_ready, pool.node_indices)), "all nodes")
    wait_for_rounds(2)
    lost = [(item["round_number"], item["participant"]) for item in commitments if not is_payload_readable(item)]
    changed = {
        number: pool.get_result(number)["skip"]
        for number, result in results.items()
        if pool.get_result(number) != result
    }
    print_step(f"With all nodes back: unreadable deltas {lost}; changed results {changed}")
    print_step(f"Receipt now: {pool.get_submission(SITE_NAMES[0], last_round).get('receipt') is not None}")
    return bool(has_founded or lost or changed)


run_case(check_case, "abc")
