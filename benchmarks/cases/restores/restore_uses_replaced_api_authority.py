"""After `rotate-api-authority`, the runbook's restore from the offline copy of `pool/` gives an unreachable pool.

The offline copy is from the set-up. As docs/recovery.md asks, it gets the latest `admin/`, with the newest root key.
The backup is from after the rotation. The control runs `rotate-data-key` in place of `rotate-api-authority`.
Unlike the original report's script, it passes `--no-other-copies`, which a restore from a copy now needs.
"""

import shutil

from pool_harness import log_message, run_case


def run_scenario(pool, is_control):
    pool.create_pool(node_count=1)
    shutil.copytree(pool.directory / "pool", pool.directory / "offline")
    pool.join_sites("a", "b")
    pool.start_sites("a", "b")
    pool.run_command(
        "pool", *(["rotate-data-key"] if is_control else ["rotate-api-authority", "pool"]), shown_length=120
    )
    head = pool.publish_revisions(1)
    pool.run_command("pool", "backup", "backup")

    shutil.rmtree(pool.directory / "offline/admin")
    shutil.copytree(pool.directory / "pool/admin", pool.directory / "offline/admin")
    pool.pool_name = "offline"
    pool.restore_backup("backup", "restored", 1)
    results = [pool.try_command("pool", "reconcile", "--no-other-copies") for _ in range(2)]
    if results[-1].returncode:
        pool.try_command("pool", "rotate-api-authority", "restored")
        pool.run_command("pool", "rotate-certificates", "restored")
        shutil.copytree(
            pool.directory / "restored/node-0/keys", pool.get_machine_directory(0) / "keys", dirs_exist_ok=True
        )
        results.append(pool.try_command("pool", "reconcile", "--no-other-copies"))
        log_message("site a:", pool.read_log("a").splitlines()[-1])
    got = f"`pool restore` exits with 0, and `pool reconcile` with {[result.returncode for result in results]}"
    return results[-1].returncode != 0, f"the restored pool resumes at revision {head}", got


run_case(run_scenario, __doc__)
