"""Splits a pass over the weights into segments, which several threads can share."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextvars import copy_context
from itertools import pairwise
from typing import NamedTuple, TypeVar

from coframe.model.rounding import DeltaLayer

SEGMENT_LENGTH = 1 << 21  # Weights. Milliseconds of work, against which a call and a lock cost nothing.

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


class Segment(NamedTuple):
    """Consecutive values of one layer that do not cross a multiple of the segment length in the flat array."""

    layer_index: int
    offset: int  # In the flat array.
    delta: DeltaLayer  # Flat.

    @property
    def indices(self) -> slice:
        return slice(self.offset, self.offset + len(self.delta.codes))


def split_segments(layers: Sequence[DeltaLayer], length: int = SEGMENT_LENGTH) -> list[Segment]:
    segments, offset = [], 0
    for layer_index, (layer, step) in enumerate(layers):
        codes = layer.reshape(-1)
        bounds = [0, *range(length - offset % length, layer.size, length), layer.size]
        segments += [
            Segment(layer_index, offset + start, DeltaLayer(codes[start:end], step)) for start, end in pairwise(bounds)
        ]
        offset += layer.size
    return segments


def map_in_threads(function: Callable[[_Item], _Result], items: Sequence[_Item], thread_count: int) -> list[_Result]:
    """Return the results in order, or raise the exception of the first item that has one."""
    if min(thread_count, len(items)) <= 1:
        return list(map(function, items))
    with ThreadPoolExecutor(thread_count) as executor:
        futures = [executor.submit(copy_context().run, function, item) for item in items]
        return [future.result() for future in futures]


def run_calls(
    run_batch: Callable[[Sequence[_Item]], list[_Result]], calls: Sequence[_Item], thread_count: int
) -> list[_Result]:
    """One thread passes all ``calls`` to ``run_batch`` at once, and so waits for the GIL only once."""
    if thread_count <= 1:
        return run_batch(calls)
    return map_in_threads(lambda call: run_batch([call])[0], calls, thread_count)
