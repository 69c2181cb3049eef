"""Runs one node, prints its machine's counters as a JSON line every second, and applies a workload's faults to it.

    python benchmarks/rounds/monitor_node.py node-4 --workload headline.toml > counters.jsonl

A fault's target is a node index or a region. Its action is kill, pause or wipe_disk. Its trigger counts receipts for
upload_fraction, and complete audits for answer_fraction. All counters are cumulative. SIGTERM ends the node and this
process.
"""

import argparse
import asyncio
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil
from process_times import ROLES

from coframe.node.node_directory import NodeDirectory
from coframe.node.runtime import open_metadata
from coframe.node.settings import read_settings
from coframe.node.state.ledger import Ledger
from coframe.protocol.errors import CoframeError
from coframe.storage.blobs import get_submission_directory
from coframe.storage.blobs.space import measure_directory_size
from coframe.testbed.workload import Action, Fault, Trigger, Workload, load_workload

# A paused node resets no connection, so its peers and the sites notice only by timeouts, as with a lost machine.
FAULT_SIGNALS = {Action.KILL: signal.SIGKILL, Action.WIPE_DISK: signal.SIGKILL, Action.PAUSE: signal.SIGSTOP}
FAULT_TRIGGERS = (Trigger.UPLOAD_FRACTION, Trigger.ANSWER_FRACTION)
RECEIPT_DELAY_S = 0.05  # The receipt is sent after the transaction that the watch reports.
SOCKET_PATTERN = re.compile(r"(?m)^ESTAB +\d+ +\d+ +(\S+) +(\S+):(\d+) .*?bytes_acked:(\d+)")


def read_counters(process_id: int, interface: str | None) -> dict[str, float]:
    network = psutil.net_io_counters(pernic=True)[interface] if interface else psutil.net_io_counters()
    disk, cpu = psutil.disk_io_counters(), psutil.cpu_times()
    counters = {
        "received_bytes": network.bytes_recv,
        "sent_bytes": network.bytes_sent,
        "written_bytes": disk.write_bytes,
        "read_bytes": disk.read_bytes,
        "idle_s": cpu.idle + cpu.iowait,
        "steal_s": cpu.steal,
        "rss_bytes": 0,
    } | {f"{role}_s": 0.0 for role in ROLES}
    with suppress(psutil.Error):
        node = psutil.Process(process_id)
        for process in (node, *node.children(recursive=True)):
            counters["rss_bytes"] += process.memory_info().rss
            if role := next((role for role in ROLES if role in " ".join(process.cmdline()[:4])), None):
                counters[f"{role}_s"] += sum(process.cpu_times()[:2])
    return counters


def print_event(**fields: object) -> None:
    print(json.dumps({"time_s": time.time()} | fields), flush=True)


class SentBytes:
    """Counts the acknowledged TCP payload for each peer address. It misses a connection's last second."""

    def __init__(self) -> None:
        self.by_peer: Counter[str] = Counter()
        self._by_socket: dict[tuple[str, str, str], int] = {}

    def sample_sockets(self) -> None:
        output = subprocess.run(["ss", "-tinHO"], capture_output=True, text=True, check=True).stdout
        counts = {(local, host, port): int(count) for local, host, port, count in SOCKET_PATTERN.findall(output)}
        for key, count in counts.items():
            self.by_peer[key[1]] += max(0, count - self._by_socket.get(key, 0))
        self._by_socket = counts


class MonitoredNode:
    def __init__(self, directory: Path) -> None:
        self.directory = NodeDirectory(directory)
        self._command = [sys.executable, "-m", "coframe", "node", "run", directory]
        self.process = subprocess.Popen(self._command, process_group=0)

    def send_signal(self, signal_number: int) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal_number)

    async def wait_for_trigger(self, fault: Fault, site_count: int) -> None:
        participants: set[str] = set()
        counts_receipts = fault.trigger is Trigger.UPLOAD_FRACTION
        while True:
            with suppress(CoframeError, OSError):  # The pool is not founded yet, or the node is restarting.
                async with open_metadata(self.directory) as metadata:
                    async for _, slots in Ledger(metadata).watch_slots(fault.round):
                        participants.update(
                            slot.participant
                            for slot in slots
                            if (slot.is_saved if counts_receipts else slot.is_answered)
                        )
                        if len(participants) >= float(fault.value) * site_count:
                            return
            await asyncio.sleep(1)

    async def apply_faults(self, workload: Workload, node_index: int) -> None:
        for fault in workload.fault:
            is_target = fault.target == node_index or fault.region == workload.pool.list_regions()[node_index]
            if not is_target or fault.action not in FAULT_SIGNALS or fault.trigger not in FAULT_TRIGGERS:
                continue
            await self.wait_for_trigger(fault, workload.run.participant_count)
            await asyncio.sleep(RECEIPT_DELAY_S)
            self.send_signal(FAULT_SIGNALS[fault.action])
            print_event(fault=fault.action, phase="injected")
            await asyncio.sleep(fault.duration_s)
            if fault.action is Action.PAUSE:
                self.send_signal(signal.SIGCONT)
            else:
                self.process.wait()
                if fault.action is Action.WIPE_DISK:
                    shutil.rmtree(self.directory.data_directory)
                self.process = subprocess.Popen(self._command, process_group=0)
            print_event(fault=fault.action, phase="ended")


async def monitor_node(arguments: argparse.Namespace) -> None:
    node, sent_bytes, is_stopped = MonitoredNode(arguments.directory), SentBytes(), asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_stopped.set)
    try:
        async with asyncio.TaskGroup() as tasks:
            node_index = read_settings(arguments.directory).node_index
            faults = arguments.workload and tasks.create_task(
                node.apply_faults(load_workload(arguments.workload), node_index)
            )
            while not is_stopped.is_set():
                await asyncio.to_thread(sent_bytes.sample_sockets)
                counters = read_counters(node.process.pid, arguments.interface)
                print_event(**counters, sent_bytes_by_peer=sent_bytes.by_peer)
                await asyncio.sleep(1)
            if faults:
                faults.cancel()
    finally:
        node.send_signal(signal.SIGKILL)
    print_event(stored_bytes=measure_directory_size(get_submission_directory(node.directory.blobs_directory)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="the node's directory")
    parser.add_argument("--interface", help="the network interface to count; by default all")
    parser.add_argument("--workload", type=Path, help="its rounds must be the pool's first")
    asyncio.run(monitor_node(parser.parse_args()))
