"""After a stopped site is revoked and replaced, the new site must not train for a result that is then withheld.

The pool may open no round instead. It must then name the revoked site, and a remedy that keeps every revision.
With ``--control``, the revoked site's daemon stays online, and the pool must need no remedy.
"""

from contextlib import ExitStack
from pathlib import Path

from witness_harness import (
    RESULT_TIMEOUT_S,
    SETUP_TIMEOUT_S,
    create_pool,
    join_site,
    poll_until,
    read_head_number,
    run_case,
    run_command,
    start_command,
)


def detect_bug(stack: ExitStack, is_control: bool) -> bool:
    create_pool(stack, quorum=1, deadline_s=120)
    join_site("old")
    run_command("pool", "resume")
    run_command("site", "run", "-d", "old", "--rounds", 1)
    run_command("pool", "pause")
    run_command("pool", "abort", check=False)
    run_command("pool", "revoke", "old")
    head_number = read_head_number()
    join_site("new")
    if is_control:
        start_command(stack, "old.log", "site", "run", "-d", "old")
    run_command("pool", "resume")
    daemon = start_command(stack, "new.log", "site", "run", "-d", "new", "--rounds", 1)

    def has_answered_audit() -> bool:
        return "audit answered" in Path("new.log").read_text()

    if not is_control and not poll_until(has_answered_audit, RESULT_TIMEOUT_S):
        print(status := " ".join(run_command("pool", "status").stdout.split()))
        if not all(part in status for part in ("No round opens", "For old, that is the daemon with the revoked")):
            return True
        run_command("pool", "reconcile", "--abandon-sites", "--no-other-disks", "--wait-s", 0)
        if read_head_number() < head_number:
            return True
    if not poll_until(has_answered_audit, SETUP_TIMEOUT_S):
        return True
    return not poll_until(lambda: daemon.poll() == 0, RESULT_TIMEOUT_S) or read_head_number() <= head_number


if __name__ == "__main__":
    run_case(detect_bug)
