from typing import Any

from numpy.typing import NDArray

_Array = NDArray[Any]

def hash_rows(key: bytes, rows: _Array, output: _Array, /) -> None:
    """Fill each row of `output` with the keyed BLAKE3 output of the same row of `rows`. Items have 4 bytes."""

def commit_step(
    secret: bytes,
    context: bytes,
    step: int,
    jobs: _Array,
    operand_leaves: _Array,
    positions: _Array,
    is_leaf_needed: _Array,
    tensors: tuple[_Array, ...],
    strips: tuple[_Array, ...],
    masks: tuple[_Array, ...],
    leaves: _Array,
    blinding: _Array,
    thread_index: int,
    thread_count: int,
    /,
) -> None:
    """Write one thread's part of a step's needed leaves and first blinding rows. A row of `jobs` is a commit_job_t."""

def build_tree(context: bytes, nodes: _Array, leaf_count: int, /) -> None:
    """Compute the inner nodes from the first `leaf_count` rows of `nodes`. The last row is the root."""

def summarize_step(
    tensors: tuple[_Array, ...],
    mixture_jobs: _Array,
    coefficients: _Array,
    mixture: _Array,
    product_jobs: _Array,
    bias_input: int,
    products: _Array,
    /,
) -> None:
    """Compute the unblinded mixtures (mixture_job_t) and column products (product_job_t) of int16 `tensors`."""

def copy_items(sources: tuple[_Array, ...], jobs: _Array, output: _Array, /) -> None:
    """Run each copy_job_t in `jobs` whose source is not empty."""

def gather_strips(matrix: _Array, are_columns: bool, units: _Array, output: _Array, /) -> None:
    """Copy rows or columns of Q24 weights to the rows of `output`, quantized to Q12 if `output` is int16."""

def transpose_bits(cells: _Array, planes: _Array, /) -> None:
    """Turn each run of 64 uint32 `cells` into 32 uint64 bit `planes`."""

def propagate_wires(
    gates: _Array,
    output_wires: _Array,
    has_constants: bool,
    is_evaluating: bool,
    free_wires: _Array,
    left: _Array,
    right: _Array,
    outputs: _Array,
    /,
) -> None:
    """For each row of `free_wires` (inputs, then AND gates), write the AND gates' operands and the outputs."""

def pack_rows(rows: _Array, /) -> bytes:
    """Bit-pack each int16 row at its own smallest width."""

def unpack_rows(data: memoryview, rows: _Array, /) -> int:
    """Fill `rows`. Return the number of bytes consumed, or -1 if `data` is truncated or not canonical."""

def multiply_strips(operand: _Array, strips: _Array, columns: _Array, /) -> None:
    """Set `columns` to `strips @ operand.T`. For a few strips this is faster than packing them for a matmul."""

def sum_shares(key: bytes, seeds: _Array, labels: _Array, sums: _Array, weighted_sums: _Array, /) -> None:
    """Sum share k, and k times share k, of each mask. The outputs are [mask // 16, word, mask % 16]."""

def compute_parities(matrix: _Array, rows: _Array, parities: _Array, /) -> None:
    """Set bit j of `parities[i]` to the parity of `matrix[j] & rows[i]`."""

def advance_momenta(gradients: _Array, momenta: _Array, /) -> None:
    """Compute row t + 1 of `momenta` from its row t and from row t of `gradients`."""

def encode_rice_rows(rows: _Array, /) -> bytes:
    """Rice-code each int32 row with its own parameter."""

def decode_rice_rows(data: memoryview, rows: _Array, /) -> int:
    """Fill `rows`. Return the number of bytes consumed, or -1 if `data` is truncated or not canonical."""

def pack_tensor(cells: _Array, /) -> bytes:
    """Bit-pack each run of 64 rows of each int16 column, relative to its minimum."""

def unpack_tensor(data: _Array, cells: _Array, /) -> int:
    """Fill `cells`. Return the number of bytes consumed, or 0 if `data` is truncated or invalid."""

def limit_simd_level(level: int, /) -> int:
    """Use at most 0 (portable), 1 (AVX2) or 2 (AVX-512), and return the level in use. All give identical bits."""
