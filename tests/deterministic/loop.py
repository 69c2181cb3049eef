"""An event loop on a virtual clock, whose callbacks belong to processes that can be paused and killed."""

import asyncio
import contextvars
import heapq
from collections import deque
from collections.abc import Callable, Coroutine
from itertools import count

START_TIME_S = 1000.0
MAX_CALLBACK_COUNT = 2_000_000

PROCESS: contextvars.ContextVar["Process | None"] = contextvars.ContextVar("process", default=None)


class ViolationError(Exception):
    """A schedule has broken a promise or an invariant. ``kind`` names which."""

    def __init__(self, kind: str, message: str) -> None:
        super().__init__(kind, message)
        self.kind = kind

    def __str__(self) -> str:
        return f"{self.kind}: {self.args[1]}"


class Process:
    """The owner of every task and callback that descends from ``context``."""

    def __init__(self, name: str, host: int) -> None:
        self.name = name
        self.host = host
        self.is_alive = True
        self.pause_count = 0
        self.deferred: list[Handle] = []
        self.context = contextvars.Context()
        self.context.run(PROCESS.set, self)

    def start_task(self, coroutine: Coroutine) -> asyncio.Task:
        return asyncio.get_running_loop().create_task(coroutine, context=self.context.copy())

    def pause(self) -> None:
        self.pause_count += 1

    def resume(self) -> None:
        self.pause_count -= 1
        asyncio.get_running_loop().requeue_callbacks(self)

    def kill(self) -> None:
        """No ``finally`` block runs, as after SIGKILL."""
        self.is_alive = False
        self.pause()


class Handle:
    __slots__ = ("arguments", "callback", "context")

    def __init__(self, callback: Callable | None, arguments: tuple, context: contextvars.Context | None) -> None:
        self.callback = callback
        self.arguments = arguments
        self.context = contextvars.copy_context() if context is None else context

    def cancel(self) -> None:
        self.callback = None


class _Task(asyncio.Task):
    """A set of tasks would otherwise iterate in the order of their addresses."""

    def __init__(self, coroutine: Coroutine, loop: "VirtualLoop", context: contextvars.Context | None) -> None:
        self.number = len(loop.tasks)
        super().__init__(coroutine, loop=loop, context=context)

    def __hash__(self) -> int:
        return self.number


class VirtualLoop(asyncio.AbstractEventLoop):
    """Callbacks take no time, and run in asyncio's order. Only the drawn delays differ between schedules."""

    def __init__(self, draw_job_duration: Callable[[Process, Callable], float]) -> None:
        self.now = START_TIME_S
        self.callback_count = 0
        self.tasks: list[_Task] = []  # Keeps the tasks of a killed process from being finalized.
        self.violation: ViolationError | None = None
        self._draw_job_duration = draw_job_duration
        self._ready: deque[Handle] = deque()
        self._timers: list[tuple[float, int, Handle]] = []
        self._timer_numbers = count()
        self._idle_times: dict[object, list[float]] = {}  # By executor: when each of its threads becomes idle.
        self._stopped_processes: list[Process] = []

    def time(self) -> float:
        return self.now

    def get_debug(self) -> bool:
        return False

    def is_running(self) -> bool:
        return True

    def is_closed(self) -> bool:
        return False

    def create_future(self) -> asyncio.Future:
        return asyncio.Future(loop=self)

    def create_task(self, coro, *, name=None, context=None, **_) -> asyncio.Task:
        self.tasks.append(task := _Task(coro, self, context))
        return task

    def call_soon(self, callback, *arguments, context=None) -> Handle:
        self._ready.append(handle := Handle(callback, arguments, context))
        return handle

    def call_later(self, delay, callback, *arguments, context=None) -> Handle:
        return self.call_at(self.now + delay, callback, *arguments, context=context)

    def call_at(self, when, callback, *arguments, context=None) -> Handle:
        handle = Handle(callback, arguments, context)
        heapq.heappush(self._timers, (when, next(self._timer_numbers), handle))
        return handle

    def run_in_executor(self, executor, function, *arguments) -> asyncio.Future:
        """The job takes effect at its end. Like a thread, it also does so after its future is cancelled."""
        future = self.create_future()

        def run_job() -> None:
            try:
                result, set_outcome = function(*arguments), future.set_result
            except Exception as error:
                result, set_outcome = error, future.set_exception
            if not future.done():
                set_outcome(result)

        duration_s = self._draw_job_duration(PROCESS.get(), function)
        if executor is not None:
            idle_times = self._idle_times.setdefault(executor, [self.now] * executor._max_workers)
            duration_s += max(0.0, idle_times[0] - self.now)
            heapq.heapreplace(idle_times, self.now + duration_s)
        self.call_later(duration_s, run_job)
        return future

    def call_exception_handler(self, context: dict) -> None:
        if "future" not in context and "task" not in context:  # Those are reported whenever they are finalized.
            self.report_violation("crash", f"{context['message']}: {context.get('exception')!r}")

    def report_violation(self, kind: str, message: str) -> None:
        """End the run. Unlike an exception, the code under test cannot catch this."""
        self.violation = self.violation or ViolationError(kind, message)

    def requeue_callbacks(self, process: Process) -> None:
        self._ready += process.deferred
        process.deferred = []

    def run_main(self, coroutine: Coroutine) -> None:
        """Run until ``coroutine`` ends or a violation is reported."""
        asyncio._set_running_loop(self)
        main = self.create_task(coroutine, context=contextvars.Context())
        ready, timers = self._ready, self._timers
        try:
            while self.violation is None and not main.done():
                if ready:
                    handle = ready.popleft()
                else:
                    when, _, handle = heapq.heappop(timers)
                    self.now = max(self.now, when)
                if handle.callback is None:
                    continue
                if (process := handle.context.get(PROCESS)) is not None and process.pause_count:
                    if not process.deferred:
                        self._stopped_processes.append(process)
                    process.deferred.append(handle)
                    continue
                self.callback_count += 1
                if self.callback_count > MAX_CALLBACK_COUNT:
                    self.report_violation("progress", f"{MAX_CALLBACK_COUNT} callbacks ran, which is a busy loop")
                handle.context.run(handle.callback, *handle.arguments)
            if main.done():
                main.result()
        finally:
            asyncio._set_running_loop(None)

    def close(self) -> None:
        """Unwind every task, so that none is finalized during a later run."""
        asyncio._set_running_loop(self)
        try:
            for process in self._stopped_processes:
                self.requeue_callbacks(process)
            while tasks := [task for task in self.tasks if not task.done()]:
                for task in tasks:
                    task.cancel()
                while self._ready:
                    if (handle := self._ready.popleft()).callback is not None:
                        handle.context.run(handle.callback, *handle.arguments)
            self._timers.clear()
        finally:
            asyncio._set_running_loop(None)
