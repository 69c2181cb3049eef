"""How the CPU time of fixed work grows with the number of busy cores. Prints milliseconds for each worker count.

`interpreter` and `products` stay in a core's cache, so only shared execution units or a lower clock rate slow them.
`memory` adds 82 MB in place. `gates` evaluates a `full` delta without its audit, in processes and then in threads.
"""

import argparse
import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing import get_context
from statistics import median

import numpy as np

from coframe.aggregation.payload import build_payload
from coframe.model.data import EpisodeSource
from coframe.model.kernels import PackedMatrix, multiply_matrices
from coframe.model.trainer import train
from coframe.protocol.model_config import MODEL_PRESETS, Recipe
from coframe.protocol.pool_config import RoundPolicy
from coframe.simulation.federation import Federation, TrainingSite
from coframe.simulation.genesis import create_pool_definition, get_cache_directory
from coframe.simulation.warehouse import generate_episodes

DURATION_S = 1.0

Work = Callable[[], object]
WorkFactory = Callable[[], Work]  # Allocates what one process writes to.


def prepare_products() -> Work:
    left, right = np.ones((96, 512), np.int16), PackedMatrix.from_matrix(np.ones((512, 256), np.int16))
    return lambda: [multiply_matrices(left, right) for _ in range(100)]


def prepare_addition() -> Work:
    values = np.ones(20_500_000, np.int32)
    return lambda: np.add(values, 1, out=values)


def create_gates_factory() -> WorkFactory:
    model, recipe = MODEL_PRESETS["full"], Recipe(4)
    definition = create_pool_definition(
        model, recipe, RoundPolicy(quorum=1), 1, cache_directory=get_cache_directory(), require_improvement=False
    )
    context = Federation(definition, 1, 1).open_round()
    site = TrainingSite(EpisodeSource(generate_episodes(context.assets.stem, 1, 512)))
    start_weights, transitions = site.prepare_training(context, b"")
    delta = train(model, recipe, start_weights, transitions, thread_count=4) - start_weights
    payload = build_payload(context.config, context.assets, site.get_frame(context), start_weights, delta)

    def prepare_gates() -> Work:
        partial_sum = context.create_partial_sum()
        return lambda: context.evaluate_without_audit(payload, partial_sum)

    return prepare_gates


def measure_cpu_ms(work: Work) -> float:
    durations_ms, deadline = [], time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        started_at = time.thread_time()
        work()
        durations_ms.append(1000 * (time.thread_time() - started_at))
    return median(durations_ms)


def measure_processes(prepare_work: WorkFactory, process_count: int) -> float:
    forking = get_context("fork")
    barrier, results = forking.Barrier(process_count), forking.SimpleQueue()

    def run_process() -> None:
        (work := prepare_work())()
        barrier.wait()
        results.put(measure_cpu_ms(work))

    processes = [forking.Process(target=run_process) for _ in range(process_count)]
    for process in processes:
        process.start()
    durations_ms = [results.get() for _ in processes]
    for process in processes:
        process.join()
    return median(durations_ms)


def measure_threads(work: Work, thread_count: int) -> float:
    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(lambda _: work(), range(thread_count)))
        return median(executor.map(measure_cpu_ms, [work] * thread_count))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("worker_counts", type=int, nargs="+")
    counts = parser.parse_args().worker_counts
    factories: dict[str, WorkFactory] = {
        "interpreter": lambda: lambda: sum(index * index for index in range(200_000)),
        "products": prepare_products,
        "memory": prepare_addition,
        "gates": create_gates_factory(),
    }
    results = {name: [round(measure_processes(item, count), 1) for count in counts] for name, item in factories.items()}
    work = factories["gates"]()
    results["gates_in_threads"] = [round(measure_threads(work, count), 1) for count in counts]
    print(json.dumps(results, separators=(",", ":")))


if __name__ == "__main__":
    main()
