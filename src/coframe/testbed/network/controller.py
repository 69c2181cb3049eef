"""The runner's side of the emulated network."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable, Iterator, Sequence
from pathlib import Path
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from coframe.admin.ports import allocate_loopback_address
from coframe.concurrency.processes import build_module_command, describe_log_tail
from coframe.node.settings import LOOPBACK_HOST, NodeOptions, build_address
from coframe.protocol.errors import CoframeError
from coframe.protocol.nodes import NodeAddress
from coframe.testbed.network import namespaces
from coframe.testbed.network.emulator import EmulatorSpec
from coframe.testbed.network.links import Conditions, Endpoint
from coframe.testbed.network.relay import get_private_host
from coframe.testbed.workload import Action, Link, Workload

NAMESPACE_FIRST_PORT = 7400


class EmulatedNetwork:
    """A workload without links, partitions and slow links runs on plain loopback, with no emulator."""

    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self._regions = regions = workload.pool.list_regions()
        self._conditions = Conditions(workload.links)
        self._namespaces: list[namespaces.Namespace] = []
        self._process: asyncio.subprocess.Process | None = None
        self._log_path = Path()
        self._reply_lock = asyncio.Lock()
        is_slowed, is_routed = bool(workload.links) or workload.has_action(Action.SLOW_LINK), workload.uses_namespaces
        self._relays_api = is_slowed and not is_routed
        self._relays_nodes = (is_slowed or workload.has_action(Action.PARTITION)) and not is_routed
        self.runner_host = namespaces.RUNNER_HOST if is_routed else LOOPBACK_HOST
        self.addresses: Sequence[NodeAddress] = [
            build_address(namespaces.get_node_host(regions, index), NAMESPACE_FIRST_PORT)
            if is_routed
            else allocate_loopback_address()
            for index in range(len(regions))
        ]

    def build_node_options(self, options: NodeOptions, node_index: int) -> NodeOptions:
        if self._relays_nodes:
            options = replace(options, listen_host=get_private_host(node_index))
        return replace(options, api_listen_host=options.listen_host) if self._relays_api else options

    @contextlib.asynccontextmanager
    async def serve(self, log_path: Path) -> AsyncIterator[None]:
        """With namespaces, the calling thread is in the runner's meanwhile."""
        async with contextlib.AsyncExitStack() as stack:
            if self._workload.uses_namespaces:
                self._namespaces = stack.enter_context(namespaces.create_namespaces(self._regions))
                stack.enter_context(namespaces.enter_namespace(self._namespaces[0].descriptor))
            if self._namespaces or self._relays_nodes:
                devices = [namespace.device_descriptor for namespace in self._namespaces]
                with log_path.open("ab") as log:
                    self._process = await asyncio.create_subprocess_exec(
                        *build_module_command("coframe.testbed.network.emulator"),
                        stdin=asyncio.subprocess.PIPE,
                        stdout=asyncio.subprocess.PIPE,
                        stderr=log,
                        pass_fds=devices,
                        process_group=0,
                    )
                self._log_path = log_path
                stack.push_async_callback(self._stop_emulator, self._process)
                addresses = tuple(self.addresses)
                self._send(EmulatorSpec(addresses, self._regions, self._relays_api, devices, self._workload.seed))
                self._send(self._conditions)
                await self.count_bytes()  # The first reply shows that the emulator listens.
            yield

    async def raise_on_exit(self) -> NoReturn:
        await (asyncio.Event().wait() if self._process is None else self._process.wait())
        raise CoframeError(f"the network emulator exited; {describe_log_tail(self._log_path)}")

    def find_namespace(self, region: str | None) -> int | None:
        """Return the descriptor of the namespace in which a process of ``region`` must start, if the run has any."""
        if not self._namespaces or region is None:
            return None
        return self._namespaces[namespaces.get_namespace_index(self._regions, region)].descriptor

    def enter_region(self, region: str) -> contextlib.AbstractContextManager[None]:
        descriptor = self.find_namespace(region)
        return contextlib.nullcontext() if descriptor is None else namespaces.enter_namespace(descriptor)

    def record_process_group(self, group_id: int, endpoint: Endpoint) -> None:
        self._conditions.endpoints[group_id] = endpoint
        self._send(self._conditions)

    @contextlib.contextmanager
    def partition_nodes(self, node_indices: Iterable[int]) -> Iterator[None]:
        """The nodes reach each other, and all sites reach them."""
        self._conditions.partitions.append(nodes := frozenset(node_indices))
        self._send(self._conditions)
        try:
            yield
        finally:
            self._conditions.partitions.remove(nodes)
            self._send(self._conditions)

    @contextlib.contextmanager
    def limit_node_rate(self, node_index: int, rate_mb_s: float) -> Iterator[None]:
        self._conditions.node_rates_mb_s[node_index] = rate_mb_s
        self._send(self._conditions)
        try:
            yield
        finally:
            del self._conditions.node_rates_mb_s[node_index]
            self._send(self._conditions)

    @contextlib.contextmanager
    def limit_region_rate(self, region: str, peer_region: str | None, rate_mb_s: float) -> Iterator[None]:
        """Limit what the region's nodes exchange with those of ``peer_region``, or with those of each other region."""
        links = {frozenset(link.between): link for link in self._workload.links}
        slow_links = [
            replace(links.get(frozenset((region, other)), Link(between=(region, other))), mbit_s=8 * rate_mb_s)
            for other in ({peer_region} if peer_region else set(self._regions) - {region})
        ]
        self._conditions.slow_links += slow_links
        self._send(self._conditions)
        try:
            yield
        finally:
            for link in slow_links:
                self._conditions.slow_links.remove(link)
            self._send(self._conditions)

    def remove_links(self) -> None:
        self._conditions.links = ()
        self._send(self._conditions)

    async def count_bytes(self) -> int:
        """Return the bytes that have crossed between regions, in both directions."""
        if self._process is None or self._process.stdout is None:
            return 0
        async with self._reply_lock:
            self._send(None)
            return int(await self._process.stdout.readline() or await self.raise_on_exit())

    def _send(self, command: EmulatorSpec | Conditions | None) -> None:
        if self._process is not None and self._process.stdin is not None:
            self._process.stdin.write(msgspec.json.encode(command) + b"\n")

    async def _stop_emulator(self, process: asyncio.subprocess.Process) -> None:
        self._process = None
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
