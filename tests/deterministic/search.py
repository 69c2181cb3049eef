"""Runs many schedules on all cores."""

import multiprocessing
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from coframe.concurrency.resources import count_available_cores
from tests.deterministic.loop import ViolationError
from tests.deterministic.mutations import apply_mutation
from tests.deterministic.schedule import run_schedule

CHUNK_LENGTH = 2


def find_violation(seed: int, mutation: str | None = None) -> ViolationError | None:
    with apply_mutation(mutation):
        try:
            return run_schedule(seed).violation
        except Exception as error:
            return ViolationError("crash", f"the run raised {error!r}")


def search_seeds(
    seeds: Sequence[int], mutation: str | None = None, process_count: int | None = None
) -> Iterator[tuple[int, ViolationError]]:
    """Yield each seed that has a violation, in order."""
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([__name__])
    executor = ProcessPoolExecutor(process_count or count_available_cores(), context)
    try:
        violations = executor.map(partial(find_violation, mutation=mutation), seeds, chunksize=CHUNK_LENGTH)
        yield from ((seed, item) for seed, item in zip(seeds, violations, strict=True) if item is not None)
    finally:
        executor.shutdown(cancel_futures=True)
