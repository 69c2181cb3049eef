"""Native programs: instruction lists that are bound to their buffers once and then run without the GIL.

Every operand is an int16 or int32 matrix with contiguous rows, or None. All kernels and thread counts give
identical bits.
"""

import os
from collections.abc import Iterable
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coframe.model import _native
from coframe.protocol.errors import CoframeError

KERNEL_VARIABLE = "COFRAME_KERNEL"
KERNEL_NAMES = tuple(_native.list_kernels())  # Those that this processor supports, fastest first.


class Opcode(IntEnum):
    """Each comment lists the operands, then the parameters. Brackets mark a packed matrix."""

    COPY = 0  # target, source
    PACK = 1  # [target], source
    MULTIPLY = 2  # product, left, [right]
    MULTIPLY_TRANSPOSED = 3  # product, [left], [right]: left.T @ right
    EVALUATE = 4  # output, inputs..., each a single row; the postfix code of an expression
    QUANTIZE = 5  # weights, [forward strips], [backward strips] or None
    UPDATE = 6  # weights, momentum, [inputs], [output gradients], step sizes, [forward] or None, [backward] or None
    APPLY_GRADIENTS = 7  # weights, momentum, gradients; the step size
    REPLAY = 8  # weights by step with the first column set, gradients by step, step sizes by step
    GATHER = 9  # target, source, the source row of each target row by step (modulo the source's row count)
    # outputs, inputs, scratch, weights or None, delta or None, [packed weights] or None, products or None, accumulators
    # or None; the outputs' minimum, the delta's Q16 scale, the right shift of negative outputs, the step of an int8
    # delta. It quantizes weights + scaled delta, multiplies and requantizes. It writes the packed weights, or reads
    # them if weights is None. The outputs may overwrite the inputs. Products is an int32 view of one int64 for each
    # panel, which receives the dot product of the panel's int8 codes and weights.
    APPLY_LAYER = 10
    # sums, factors, source: adds factors @ source modulo 2**32 to all rows of sums but the last, in which it sets each
    # column's bits that differ from their value's sign bit.
    COMBINE_ROWS = 11


class Instruction(NamedTuple):
    opcode: Opcode
    operands: tuple[NDArray[np.integer] | None, ...]
    parameters: tuple[int, ...] = ()


def get_kernel_name() -> str:
    """Return the kernel that COFRAME_KERNEL names, or else the fastest one."""
    name = os.environ.get(KERNEL_VARIABLE) or KERNEL_NAMES[0]
    if name not in KERNEL_NAMES:
        raise CoframeError(f"{KERNEL_VARIABLE} is {name!r}, expected one of {', '.join(KERNEL_NAMES)}")
    return name


class Program:
    def __init__(self, instructions: Iterable[Instruction], thread_count: int = 1) -> None:
        self._handle = _native.compile_program(tuple(instructions))
        self._kernel_index = KERNEL_NAMES.index(get_kernel_name())
        self._thread_count = thread_count

    def run(self, first_step: int = 0, step_count: int = 1) -> None:
        """Run all instructions once for each step."""
        _native.run_program(self._handle, self._kernel_index, first_step, first_step + step_count, self._thread_count)
