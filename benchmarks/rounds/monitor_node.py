"""Runs one node, prints its machine's counters as a JSON line every second, and can fail the node during a round.

    python benchmarks/rounds/monitor_node.py node-4 --fault stop --round 1 --saved-count 1000 > counters.jsonl

All counters are cumulative. SIGTERM ends the node and this process.
"""

import argparse
import asyncio
import json
import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
from process_times import ROLES

from coframe.node.node_directory import NodeDirectory
from coframe.node.runtime import open_metadata
from coframe.node.state.ledger import Ledger
from coframe.storage.blobs import get_submission_directory
from coframe.storage.blobs.space import measure_directory_size

# A stopped node resets no connection, so its peers and the sites notice only by timeouts, as with a lost machine.
FAULT_SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGSTOP}
RECEIPT_DELAY_S = 0.05  # The receipt is sent after the transaction that the watch reports.


def read_counters(node: psutil.Process, interface: str | None) -> dict[str, float]:
    network = psutil.net_io_counters(pernic=True)[interface] if interface else psutil.net_io_counters()
    disk, cpu = psutil.disk_io_counters(), psutil.cpu_times()
    counters = {
        "time_s": time.time(),
        "received_bytes": network.bytes_recv,
        "sent_bytes": network.bytes_sent,
        "written_bytes": disk.write_bytes,
        "read_bytes": disk.read_bytes,
        "idle_s": cpu.idle + cpu.iowait,
        "steal_s": cpu.steal,
        "rss_bytes": 0,
    } | {f"{role}_s": 0.0 for role in ROLES}
    with suppress(psutil.Error):
        for process in (node, *node.children(recursive=True)):
            counters["rss_bytes"] += process.memory_info().rss
            if role := next((role for role in ROLES if role in " ".join(process.cmdline()[:4])), None):
                counters[f"{role}_s"] += sum(process.cpu_times()[:2])
    return counters


async def inject_fault(arguments: argparse.Namespace, process_id: int) -> None:
    saved: set[str] = set()
    async with open_metadata(NodeDirectory(arguments.directory)) as metadata:
        async for _, slots in Ledger(metadata).watch_slots(arguments.round):
            saved.update(slot.participant for slot in slots if slot.is_saved)
            if len(saved) >= arguments.saved_count:
                await asyncio.sleep(RECEIPT_DELAY_S)
                os.killpg(process_id, FAULT_SIGNALS[arguments.fault])
                print(json.dumps({"time_s": time.time(), "fault": arguments.fault}), flush=True)
                return


async def monitor_node(arguments: argparse.Namespace) -> None:
    node = subprocess.Popen([sys.executable, "-m", "coframe", "node", "run", arguments.directory], process_group=0)
    is_stopped = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_stopped.set)
    fault = asyncio.create_task(inject_fault(arguments, node.pid) if arguments.fault else asyncio.sleep(0))
    try:
        while not is_stopped.is_set():
            print(json.dumps(read_counters(psutil.Process(node.pid), arguments.interface)), flush=True)
            await asyncio.sleep(1)
    finally:
        fault.cancel()
        os.killpg(node.pid, signal.SIGKILL)
    stored_bytes = measure_directory_size(get_submission_directory(NodeDirectory(arguments.directory).blobs_directory))
    print(json.dumps({"time_s": time.time(), "stored_bytes": stored_bytes}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="the node's directory")
    parser.add_argument("--interface", help="the network interface to count; by default all")
    parser.add_argument("--fault", choices=FAULT_SIGNALS, help="the signal for all processes of the node")
    parser.add_argument("--round", type=int, default=1, help="the round of the fault")
    parser.add_argument("--saved-count", type=int, default=1, help="the fault follows this many receipts")
    asyncio.run(monitor_node(parser.parse_args()))
