"""Starts each fault of a scenario at its trigger, and ends it after its duration."""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial

from tests.deterministic.injection import replace_attributes
from tests.deterministic.loop import PROCESS
from tests.deterministic.nodes import SimulatedPool
from tests.deterministic.scenario import WRONG_RESULT_FAULTS, Fault
from tests.deterministic.world import SITE_HOST, Event, Host

# The attribute of ``Host`` that each fault raises, and the amounts to choose from.
DEGRADATIONS: dict[str, tuple[str, tuple[float, ...]]] = {
    "slow_link": ("link_delay_s", (0.2, 1, 3)),
    "reset_connections": ("reset_probability", (0.1, 0.5)),
    "slow_metadata": ("metadata_delay_s", (0.1, 0.5, 2)),
    "fail_metadata": ("metadata_error_probability", (0.3, 0.9)),
    "slow_writes": ("write_delay_s", (0.5, 2, 6)),
    "slow_reads": ("read_delay_s", (1, 4, 10)),
    "fail_disk": ("disk_error_probability", (0.3, 1)),
    "slow_jobs": ("job_delay_s", (0.3, 1, 4)),
    "fail_evaluations": ("evaluation_error_probability", (0.7, 1, 1)),
    "shift_clock": ("clock_offset_s", (-3600, 3600)),
}


def _set_attribute(host: Host, name: str, value: object):
    return replace_attributes([(host, name, value)])


class FaultInjector:
    def __init__(
        self, pool: SimulatedPool, faults: tuple[Fault, ...], abort_round: Callable[[], Awaitable] | None = None
    ) -> None:
        self._pool = pool
        self._world = pool.world
        self._abort_round = abort_round
        self._waiting = [[fault, fault.skipped_count] for fault in faults]
        self._tasks: list[asyncio.Task] = []
        self._wiped_nodes: set[int] = set()
        self._world.observers.append(self._observe_event)

    async def end_faults(self) -> None:
        """Start no further fault, and return once all have ended."""
        self._waiting.clear()
        await asyncio.gather(*self._tasks)

    def _observe_event(self, event: Event) -> None:
        for entry in [entry for entry in self._waiting if entry[0].trigger == event.name]:
            entry[1] -= 1
            if entry[1] < 0:
                self._waiting = [other for other in self._waiting if other is not entry]
                node_index = event.fields["node"] if "node" in event.fields else PROCESS.get().host
                coroutine = self._run_fault(entry[0], node_index)
                self._tasks.append(
                    asyncio.get_running_loop().create_task(coroutine, context=self._world.context.copy())
                )

    async def _run_fault(self, fault: Fault, trigger_node: int) -> None:
        world = self._world
        await asyncio.sleep(fault.delay_s)
        first = trigger_node + fault.node_offset if fault.node_index is None else fault.node_index
        offsets = range(world.majority if fault.has_majority else 1)
        hosts = [world.nodes[(first + offset) % len(world.nodes)] for offset in offsets]
        world.record_event("fault_started", fault=fault.name, nodes=[host.index for host in hosts])
        if fault.name in WRONG_RESULT_FAULTS:
            world.wrong_nodes.update(host.index for host in hosts)
        if fault.name == "abort_round":
            await asyncio.sleep(fault.duration_s / 2)
            await self._abort_round()
            return
        apply = partial(self._degrade_host, fault.name) if fault.name in DEGRADATIONS else getattr(self, fault.name)
        with ExitStack() as stack:
            for host in hosts:
                stack.enter_context(apply(host))
            await asyncio.sleep(fault.duration_s)
        world.record_event("fault_ended", fault=fault.name, nodes=[host.index for host in hosts])
        world.resend_held_messages()

    @contextmanager
    def _degrade_host(self, name: str, host: Host) -> Iterator[None]:
        attribute, amounts = DEGRADATIONS[name]
        amount = self._world.random.choice(amounts)
        self._world.record_event("host_degraded", host=host.index, **{attribute: amount})
        setattr(host, attribute, getattr(host, attribute) + amount)
        yield
        setattr(host, attribute, round(getattr(host, attribute) - amount, 6))

    @contextmanager
    def kill_node(self, host: Host, is_powered: bool = True) -> Iterator[None]:
        if not host.is_running:
            yield
            return
        host.is_running, host.is_powered = False, is_powered
        for name in self._pool.worker_names:
            self._pool.kill_worker(host.index, name)
        yield
        host.is_running = host.is_powered = True
        for name in self._pool.worker_names:
            self._pool.start_worker(host.index, name)

    @contextmanager
    def cut_power(self, host: Host) -> Iterator[None]:
        with self.kill_node(host, is_powered=False):
            host.uploads.clear()
            yield

    @contextmanager
    def wipe_disk(self, host: Host) -> Iterator[None]:
        """Repair is not simulated, so a schedule wipes at most a minority of the disks."""
        with self.cut_power(host):
            if len(self._wiped_nodes | {host.index}) < self._world.majority:
                self._wiped_nodes.add(host.index)
                host.disk.clear()
            yield

    @contextmanager
    def kill_worker(self, host: Host) -> Iterator[None]:
        name = self._world.random.choice(self._pool.worker_names)
        process = self._pool.processes[host.index, name]
        self._world.record_event("worker_killed", worker=process.name)
        self._pool.kill_worker(host.index, name)
        yield
        if host.is_running and self._pool.processes[host.index, name] is process:
            self._pool.start_worker(host.index, name)

    @contextmanager
    def freeze_node(self, host: Host) -> Iterator[None]:
        host.freeze_count += 1
        for name in self._pool.worker_names:
            self._pool.processes[host.index, name].pause()
        yield
        host.freeze_count -= 1
        for name in self._pool.worker_names:  # A worker that has started since then is frozen too.
            self._pool.processes[host.index, name].resume()

    @contextmanager
    def pause_worker(self, host: Host) -> Iterator[None]:
        process = self._pool.processes[host.index, self._world.random.choice(self._pool.worker_names)]
        self._world.record_event("worker_paused", worker=process.name)
        process.pause()
        yield
        process.resume()

    @contextmanager
    def pause_api_workers(self, host: Host) -> Iterator[None]:
        processes = [self._pool.processes[host.index, name] for name in self._pool.worker_names[1:]]
        for process in processes:
            process.pause()
        with _set_attribute(host, "has_api_worker", False):
            yield
        for process in processes:
            process.resume()

    @contextmanager
    def kill_api_workers(self, host: Host) -> Iterator[None]:
        for name in self._pool.worker_names[1:]:
            self._pool.kill_worker(host.index, name)
        with _set_attribute(host, "has_api_worker", False):
            yield
        for name in self._pool.worker_names[1:]:
            self._pool.start_worker(host.index, name)

    def fill_disk(self, host: Host):
        return _set_attribute(host, "is_full", True)

    def delay_records(self, host: Host):
        return _set_attribute(host, "record_delay_s", 25.0)

    def fail_stripes(self, host: Host):
        return _set_attribute(host, "fails_stripes", True)

    def wrong_sum(self, host: Host):
        return _set_attribute(host, "wrong_sum", True)

    def wrong_verdicts(self, host: Host):
        return _set_attribute(host, "wrong_verdicts", True)

    def flip_payload_bit(self, host: Host):
        return _set_attribute(host, "flips_payload_bit", True)

    def accept_forgeries(self, host: Host):
        return _set_attribute(host, "accepts_forgeries", True)

    def damage_update_stripes(self, host: Host):
        return _set_attribute(host, "damages_update_stripes", True)

    def isolate_node(self, host: Host):
        """In half of the cases, sites still reach the node."""
        others = [other.index for other in self._world.nodes if other is not host]
        others += [SITE_HOST] * self._world.random.randrange(2)
        return self._cut_links([link for other in others for link in ((host.index, other), (other, host.index))])

    def cut_link(self, host: Host):
        other = self._world.random.choice([other.index for other in self._world.nodes if other is not host])
        return self._cut_links([(host.index, other), (other, host.index)])

    @contextmanager
    def _cut_links(self, links: list[tuple[int, int]]) -> Iterator[None]:
        self._world.record_event("links_cut", links=links[::2])
        self._world.cut_links.update(links)
        yield
        self._world.cut_links.subtract(links)
