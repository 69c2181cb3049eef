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

def unpack_rows(data: memoryview, rows: _Array, /) -> int:
    """Fill `rows`. Return the number of bytes consumed, or -1 if `data` is truncated or not canonical."""

def multiply_strips(operand: _Array, strips: _Array, columns: _Array, /) -> None:
    """Set `columns` to `strips @ operand.T`. For a few strips this is faster than packing them for a matmul."""

def sum_shares(key: tuple[bytes, int], seeds: _Array, labels: _Array, sums: _Array, weighted_sums: _Array, /) -> None:
    """Sum share k, and k times share k, of each mask. The outputs are [mask // 16, word, mask % 16]."""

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

def pack_groups(tensors: tuple[_Array, ...], lines: _Array, first_line: int, groups: _Array, /) -> int:
    """Bit-pack int16 `tensors` into `lines`, write one group_t for each 16 units, and return the next free line."""

def gather_columns(lines: _Array, groups: _Array, steps: _Array, columns: _Array, cells: _Array, /) -> None:
    """Unpack the first rows of each column into a row of `cells`. `groups` is [step, group]."""

def multiply_packed_columns(lines: _Array, groups: _Array, jobs: _Array, products: _Array, /) -> None:
    """Set `products` [step, job] to the dot product of each job's (left column, right column, row count)."""

def mix_groups(lines: _Array, groups: _Array, jobs: _Array, coefficients: _Array, mixture: _Array, /) -> None:
    """Set 16 words of `mixture` to `coefficients` times each job's (group, row count). `groups` has one step."""

def replay_strips(
    lines: _Array,
    groups: _Array,
    step_sizes: _Array,
    operand_groups: _Array,
    steps: _Array,
    factor_columns: _Array,
    weights: _Array,
    momenta: _Array,
    strips: _Array,
    products: _Array,
    /,
) -> None:
    """Run the optimizer on some strips, and multiply each with its step's operand. See replay_job_t."""

def evaluate_polynomials(coefficients: _Array, roots: _Array, values: _Array, /) -> None:
    """Set `values` [root, polynomial] from the int64 `coefficients` [coefficient, polynomial], which are within int32.

    `roots` are the powers of a root of unity of order 64 or more.
    """

def combine_rows(rows: _Array, factors: _Array, sums: _Array, /) -> None:
    """Set the elements `sums` to the sum of the int64 `rows`, each times its element of `factors`."""

def multiply_field_rows(left: _Array, right: _Array, products: _Array, /) -> None:
    """Compute the dot product of each row of `left` with the same row of `right`, or with its only row."""

def correlate_cells(cells: _Array, values: _Array, bounds: _Array, sums: _Array, /) -> None:
    """Set the int64 `sums` [segment, 2 * k] from int16 `cells` and int64 `values` within int32, both in rows of k.

    Each is the sum over the rows of a polynomial product: the reversed cells between two `bounds`, times the values.
    """

def multiply_field_elements(left: _Array, right: _Array, products: _Array, /) -> None: ...
def weigh_cells(cells: _Array, bounds: _Array, weights: _Array, sums: _Array, /) -> None:
    """Multiply int16 `cells` [draw, cell] between each two `bounds` by `weights` [draw, point, segment], and sum rows.

    `sums` is int64 [draw, point, (low part, part in units of 2**32), cell of a row].
    """

def compute_pads(key: tuple[bytes, int], seeds: _Array, pads: _Array, /) -> None:
    """Set `pads` [tree, wire] to the XOR of each tree's tapes, in format version 3."""

def compute_messages(
    key: tuple[bytes, int],
    circuit: tuple[_Array, ...],
    matrix: _Array,
    seeds: _Array,
    hidden_shares: _Array,
    masked_cells: _Array,
    padded_wires: _Array,
    messages: _Array,
    /,
) -> None:
    """For each view, write the messages of the 4 halves without the hidden party, and the hash of the public part."""

def compute_setups(
    key: tuple[bytes, int],
    circuit: tuple[_Array, ...],
    matrix: _Array,
    seeds: _Array,
    tensors: _Array,
    padded_masks: _Array,
    corrections: _Array,
    /,
) -> None:
    """Write each seed tree's padded mask wires and correction. A row of `tensors` is (label, row count)."""

def open_columns(
    key: tuple[bytes, int],
    seeds: _Array,
    salts: _Array,
    tree_digests: _Array,
    hidden_shares: _Array,
    words: _Array,
    jobs: _Array,
    row_count: int,
    masked: _Array,
    tags: _Array,
    digests: _Array,
    /,
) -> None:
    """For each column_job_t, copy its masked column from `words`, and compute its tag and its digest."""

def gather_ranges(matrix: _Array, are_columns: bool, factor: int, ranges: _Array, output: _Array, /) -> None:
    """Write `factor` times each strip_range_t of an int8 or int32 `matrix`, quantized to Q12, to a row of `output`."""

def restore_strips(
    data: memoryview, ranges: _Array, final_cells: _Array, progress: _Array, cells: _Array, distances: _Array, /
) -> int:
    """Add a Rice row of residuals and its prediction to each range of `cells`. Return the bytes consumed, or -1.

    A row of `distances` is the largest distance from the starting weights, and from the final ones.
    """

def reserve_trees(trees: _Array, owners: _Array, tree_owners: _Array, attempts: _Array, /) -> None:
    """Give each check, in order, its first attempt whose `trees` are free (-1) or have its non-negative owner."""

def count_proof_nodes(keys: _Array, counts: _Array, /) -> None:
    """Write the number of nodes that a proof of the sorted, distinct leaves `keys` has in each level."""

def hash_paths(context: bytes, keys: _Array, level_count: int, nodes: _Array, digests: _Array, /) -> int:
    """Replace the first of the leaves' `digests` by the root of each step in `keys`, and return their count."""

def advance_weights(momenta: _Array, step_sizes: _Array, weights: _Array, history: _Array, /) -> None:
    """Move `weights` by `momenta` and `step_sizes` [step, cell]. `history` gets the Q12 weights before each step."""

def limit_simd_level(level: int, /) -> int:
    """Use at most 0 (portable), 1 (AVX2) or 2 (AVX-512), and return the level in use. All give identical bits."""

def find_failed_check(
    tables: tuple[Any, ...],
    circuits: tuple[Any, ...],
    start_layers: tuple[_Array, ...],
    delta: _Array,
    context: bytes,
    strings: tuple[Any, ...],
    /,
) -> str | None:
    """See `native_verifier.py`. `strings` are the trace root, the seeds and the answers."""
