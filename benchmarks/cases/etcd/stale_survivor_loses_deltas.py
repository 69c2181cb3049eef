"""One old disk of three loses receipted deltas, because a node that a founding left out still counts as a survivor.

1. Node 2 crashes, and loses its vote. 2. The link 0-1 is cut. 3. Node 2 returns, and founds a cluster with only one of
nodes 0 and 1 (the partner). The other (the outsider) then loses its last link. Rounds continue on the two founders.
4. Node 2 stops with its disk intact. The partner restarts from an old snapshot, and the links return.
Expected: the pool waits for node 2, which alone has the current log. With --control, step 2 is left out, and it does.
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
    pool.save_snapshots([0, 1])
    wait_for_rounds(1)
    print_step("Killing node 2.")
    pool.kill_nodes([2])
    wait_until(lambda: list_events(0, "etcd_voter_excluded") or list_events(1, "etcd_voter_excluded"), "the exclusion")
    wait_for_rounds(1)
    time.sleep(2)
    starts, rules, partner = [len(pool.read_log(index)) for index in pool.node_indices], [], 0
    if is_control:
        pool.start_nodes([2])
        wait_until(lambda: pool.is_ready(2), "node 2")
        time.sleep(3)
        rules += cut_link(0, 1)
    else:
        print_step("Cutting the link 0-1, and starting node 2.")
        rules += cut_link(0, 1)
        time.sleep(8)
        pool.start_nodes([2])
        [partner] = wait_until(
            lambda: [i for i in (0, 1) if list_events(i, "etcd_cluster_founded", starts[i])], "a founding", 120, 0.05
        )
    outsider = 1 - partner
    rules += cut_link(outsider, 2)
    print_step(f"Node {outsider} is cut off. Nodes {partner} and 2 continue.")
    first_round = wait_for_rounds(1) + 1
    last_round = wait_for_rounds(2)
    if not is_control and list_events(outsider, "etcd_starting", starts[outsider]):
        raise SetupError(f"node {outsider} has rejoined")
    commitments = []
    for number in range(first_round, last_round + 1):
        target = "/v1/blobs/record/{round_number}/{digest}/{size}".format(**pool.get_result(number)["report"])
        report = wait_until(lambda target=target: pool.administrator.get_json(target, [2, partner], 10), "a report")
        commitments += [item["commitment"]["message"] for item in report["submissions"]]
    if not all(pool.get_submission(item["participant"], item["round_number"]).get("receipt") for item in commitments):
        raise SetupError("a delta has no receipt")
    results = {number: pool.get_result(number) for number in range(first_round, last_round + 1)}
    print_step(
        f"{len(commitments)} deltas of rounds {first_round} to {last_round} have receipts. "
        f"Node 2 stops; node {partner} gets its old disk."
    )
    pool.kill_nodes([2, partner])
    pool.install_snapshots([partner])
    pool.restore_traffic(rules)
    restart_index = len(pool.read_log(partner))
    pool.start_nodes([partner])
    deadline = time.monotonic() + 45
    while time.monotonic() < deadline and not pool.get_result(last_round + 3):
        time.sleep(1)
    # The sites' round copies can return the deltas, so the founding itself counts too.
    has_founded = bool(list_events(partner, "etcd_cluster_founded", restart_index))
    print_step(f"Without node 2: round {pool.get_round()}, guard {list_events(partner, 'etcd_guard')[-1]['reason']!r}")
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
    exit_code, output, errors = pool.run_command("replay --credentials pool/admin", check=False)
    print_step(f"replay exits with {exit_code}: {(output + errors)[-300:]}")
    return bool(has_founded or lost or changed)


run_case(check_case, "abc")
