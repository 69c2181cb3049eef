"""The previous daemon of a reissued site answers a recovery from a snapshot, beside a site that was stopped.

Whatever the other site and the new holder have made final before that must stay. They may have had to wait instead.
The previous daemon returns only after the rollback, so it has stored nothing. With ``--control`` it never returns.
"""

import asyncio
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from witness_harness import (
    SETUP_TIMEOUT_S,
    create_pool,
    join_site,
    poll_until,
    read_head_number,
    run_case,
    run_command,
    start_command,
)

from coframe.client.credentials import load_credentials
from coframe.client.transport import PoolClient
from coframe.protocol.errors import Reason, RefusalError
from coframe.protocol.rounds import Revision

OBSERVATION_S = 75  # A daemon retries a refused key every 60 s at most.


def stop_processes(*processes: subprocess.Popen[bytes]) -> None:
    for process in processes:
        os.killpg(process.pid, signal.SIGTERM)
        process.wait()


def is_serving() -> bool:
    return run_command("pool", "reconcile", "--wait-s", 0, check=False).returncode == 0


async def list_revisions() -> list[Revision]:
    async with PoolClient(load_credentials(Path("pool/admin"))) as client:
        return [signed.message for signed in await client.list_revisions()]


async def is_key_refused(directory: str) -> bool:
    async with PoolClient(load_credentials(Path(directory))) as client:
        try:
            await client.get_member()
        except RefusalError as error:
            return error.reason is Reason.UNAUTHENTICATED
    return False


def detect_bug(stack: ExitStack, is_control: bool) -> bool:
    def start_sites(*names: str) -> list[subprocess.Popen[bytes]]:
        return [start_command(stack, f"{name}.log", "site", "run", "-d", name) for name in names]

    def start_node() -> subprocess.Popen[bytes]:
        return start_command(stack, "cluster.log", "cluster", "up", "pool")

    def require_condition(condition: Callable[[], object]) -> None:
        if not poll_until(condition, SETUP_TIMEOUT_S):
            raise TimeoutError

    node = create_pool(stack, quorum=2, deadline_s=20)
    for name in "abc":
        join_site(name)
    sites = start_sites("a", "b", "c")
    run_command("pool", "resume")
    require_condition(read_head_number)
    stop_processes(node)
    shutil.copytree("pool/node-0", "snapshot")
    node = start_node()
    require_condition(is_serving)
    stop_processes(*sites[1:])
    join_site("c", "c-new", "--reissue")
    sites, known_head = [sites[0], *start_sites("c-new")], read_head_number()
    is_reissue_final = poll_until(lambda: read_head_number() > known_head + 1, OBSERVATION_S)
    stop_processes(*sites)
    final_revisions = asyncio.run(list_revisions())
    final_head = final_revisions[-1].number
    stop_processes(node)
    shutil.rmtree("pool/node-0")
    shutil.copytree("snapshot", "pool/node-0")
    start_node()
    start_sites("b", *([] if is_control else ["c"]))
    time.sleep(OBSERVATION_S)  # An administrator's command would supply its later log.
    sites = start_sites("a", "c-new")
    require_condition(is_serving)
    has_progress = poll_until(lambda: read_head_number() > final_head + 1, SETUP_TIMEOUT_S)
    evidence = list(Path().glob("*/evidence/fork*"))
    print(f"the final head was {final_head}, and is {read_head_number()}; evidence of a fork: {evidence}")
    is_chain_kept = asyncio.run(list_revisions())[: len(final_revisions)] == final_revisions
    is_correct = is_chain_kept and has_progress and (not is_reissue_final or asyncio.run(is_key_refused("c")))
    print(f"{is_chain_kept=}, {has_progress=}, {is_reissue_final=}")
    return bool(evidence) or not is_correct or any(site.poll() is not None for site in sites)


if __name__ == "__main__":
    run_case(detect_bug)
