"""Exact int16 matrix multiplication with int32 accumulators that wrap modulo 2**32."""

import math
from collections.abc import Sequence
from itertools import accumulate, pairwise
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from coframe.model.formats import BIAS_INPUT, Int16Array, Int32Array, check_shape
from coframe.model.program import Instruction, Opcode, Program
from coframe.protocol.buffers import allocate_buffer

PANEL_WIDTH = 64
MAXIMUM_BATCH_SIZE = 640  # Of one APPLY_LAYER instruction.
_BLOCK_LENGTH = 128
_CACHE_LINE_SIZE = 64

_Scalar = TypeVar("_Scalar", bound=np.generic)


def allocate_aligned(shape: tuple[int, ...], dtype: type[_Scalar]) -> NDArray[_Scalar]:
    """Return zeros that start on a cache line."""
    size = math.prod(shape) * np.dtype(dtype).itemsize
    buffer = np.zeros(size + _CACHE_LINE_SIZE, np.uint8)
    start = -buffer.ctypes.data % _CACHE_LINE_SIZE
    return buffer[start : start + size].view(dtype).reshape(shape)


def allocate_recycled(shape: tuple[int, ...]) -> Int16Array:
    """Return arbitrary values that start on a cache line. Their memory is reused once the array is dropped."""
    size = 2 * math.prod(shape)
    buffer = np.frombuffer(allocate_buffer(size + _CACHE_LINE_SIZE), np.uint8)
    start = -buffer.ctypes.data % _CACHE_LINE_SIZE
    return buffer[start : start + size].view(np.int16).reshape(shape)


def allocate_left_operand(row_count: int, width: int, has_bias: bool) -> Int16Array:
    """Return a buffer of `width` columns, then BIAS_INPUT if `has_bias`, then zeros up to an even width."""
    operand = allocate_aligned((row_count, (width + has_bias + 1) // 2 * 2), np.int16)
    operand[:, width : width + has_bias] = BIAS_INPUT
    return operand


def allocate_layer_inputs(row_count: int, widths: Sequence[int]) -> list[Int16Array]:
    """Return an inputs operand of APPLY_LAYER for each of `widths`: that many columns to fill, and BIAS_INPUT."""
    bounds = [0, *accumulate(width + 2 for width in widths)]
    buffer = allocate_recycled((row_count, bounds[-1]))
    operands = [buffer[:, start : end - 1] for start, end in pairwise(bounds)]
    for inputs in operands:
        inputs[:, -1] = BIAS_INPUT
    return operands


def allocate_layer_scratch(input_count: int, batch_size: int = MAXIMUM_BATCH_SIZE) -> Int16Array:
    """Return the scratch operand of APPLY_LAYER, for any layer with up to `input_count` inputs."""
    row_count = batch_size + -batch_size % (_CACHE_LINE_SIZE // 2)  # Each block then starts on a cache line.
    return allocate_recycled((-(-input_count // _BLOCK_LENGTH), row_count * (2 * _BLOCK_LENGTH + 1)))


def allocate_packed_output(row_count: int, column_count: int) -> Int16Array:
    """Return the operand to which APPLY_LAYER writes the packed weights of a layer."""
    return allocate_recycled((-(-column_count // PANEL_WIDTH), (row_count + 1) // 2 * PANEL_WIDTH * 2))


class PackedMatrix:
    """An int16 matrix in the kernels' operand order.

    `data[p, k, j, i]` is entry (2k + i, 64p + j). Entries past the matrix are 0.
    """

    def __init__(self, row_count: int, column_count: int) -> None:
        self.row_count, self.column_count = row_count, column_count
        panel_count, pair_count = -(-column_count // PANEL_WIDTH), (row_count + 1) // 2
        self.data = allocate_aligned((panel_count, pair_count, PANEL_WIDTH, 2), np.int16)
        self.panels = self.data.reshape(panel_count, pair_count * PANEL_WIDTH * 2)  # The operand of an instruction.

    @classmethod
    def from_matrix(cls, matrix: Int16Array) -> "PackedMatrix":
        packed = cls(*matrix.shape)
        packed.pack(matrix)
        return packed

    def pack(self, matrix: Int16Array) -> None:
        check_shape("matrix", matrix, (self.row_count, self.column_count))
        Program([Instruction(Opcode.PACK, (self.panels, np.ascontiguousarray(matrix)))]).run()

    def unpack(self) -> Int16Array:
        """Return a copy as a plain [row, column] matrix."""
        padded = self.data.transpose(1, 3, 0, 2).reshape(-1, len(self.data) * PANEL_WIDTH)
        return padded[: self.row_count, : self.column_count].copy()


def multiply_matrices(left: Int16Array, right: Int16Array | PackedMatrix, thread_count: int = 1) -> Int32Array:
    """Return `left @ right` modulo 2**32."""
    packed = right if isinstance(right, PackedMatrix) else PackedMatrix.from_matrix(right)
    check_shape("left", left, (len(left), packed.row_count))
    left = np.ascontiguousarray(np.pad(left, ((0, 0), (0, 1))) if packed.row_count % 2 else left)
    product = np.empty((len(left), packed.column_count), np.int32)
    Program([Instruction(Opcode.MULTIPLY, (product, left, packed.panels))], thread_count).run()
    return product
