"""A restore with an outdated root-key.json signs a second key set under a number that the sites already hold.

By default the operator restores from an offline copy of `pool/`. That copy and the backup precede one
`pool rotate-data-key`; the root key itself is unchanged. With TRIGGER=repeat no key is rotated, and the operator runs
the runbook's restore from `pool/` a second time. The control uses the directory with the newest root-key.json.

After the failure, the script tries `--abandon-sites`, as the error advises. With REMEDY=rotate it first signs a later
key set.
Unlike the original report's script, it passes `--no-other-copies`, which a restore from a copy now needs.
"""

import os
import shutil

from pool_harness import log_message, run_case


def run_scenario(pool, is_control):
    pool.create_pool(node_count=1)
    pool.join_sites("a", "b", "c")
    pool.run_command("pool", "backup", "backup")
    pool.start_sites("a", "b", "c")
    pool.publish_revisions(1)
    if os.environ.get("TRIGGER") == "repeat":
        pool.restore_backup("backup", "first-restore", 1)
        pool.reconcile_pool()
        outdated_name = "pool"
    else:
        shutil.copytree(pool.directory / "pool", pool.directory / (outdated_name := "offline"))
        pool.run_command("pool", "rotate-data-key", is_quiet=True)
    head = pool.publish_revisions(1)

    pool.pool_name = pool.pool_name if is_control else outdated_name
    pool.restore_backup("backup", "restored", 1)
    expected = f"the pool resumes at revision {head}, or the outdated file is refused before any key set is signed"
    if (
        pool.try_command(
            "pool", "reconcile", "--no-other-copies", "--wait-s", 40, timeout_s=90, shown_length=350
        ).returncode
        == 0
    ):
        return pool.get_head() != head, expected, f"the pool has resumed at revision {pool.get_head()}"
    log_message("site a:", pool.read_log("a").splitlines()[-1])
    if os.environ.get("REMEDY") == "rotate":
        pool.run_command("pool", "rotate-data-key", is_quiet=True)
        pool.try_command("pool", "reconcile", "--no-other-copies", "--wait-s", 20, timeout_s=45)
    result = pool.try_command("pool", "reconcile", "--no-other-copies", "--wait-s", 5, "--abandon-sites", timeout_s=45)
    log_message("node 0:", [line for line in pool.read_log("node-0").splitlines() if "log_step_failed" in line][-1:])
    log_message("site a:", pool.read_log("a").splitlines()[-1])
    got = f"reconcile fails although all sites run; --abandon-sites exits with {result.returncode} (124 is the timeout)"
    return True, expected, f"{got}, and the head is revision {pool.get_head()}"


run_case(run_scenario, __doc__)
