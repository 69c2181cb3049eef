"""Upper bounds on what one audit opens and on the size of its answers, whatever the seeds."""

from collections.abc import Callable
from functools import lru_cache
from typing import NamedTuple

from coframe.audit.base_plan import MOMENTS_PER_STRIP, OUTLIER_TIE_DIVISOR
from coframe.audit.challenge import BLOCK_CELL_COUNT, BLOCK_SIDE, count_scattered_cells
from coframe.audit.circuit_proof import COMMITMENT_SHAPE, PARITY_WORDS
from coframe.audit.circuits import compile_circuits
from coframe.audit.columns import COLUMN_WORDS
from coframe.audit.gate_builder import ACCUMULATOR_BITS
from coframe.audit.hashing import DIGEST_WORDS, SEED_WORDS
from coframe.audit.histories import HISTORY_SHIFT
from coframe.audit.layout import build_trace_layout
from coframe.audit.merkle import get_level_offsets
from coframe.audit.mixture_code import QUERY_COUNT, get_mixture_code
from coframe.audit.seed_trees import OPENING_WORDS
from coframe.audit.transcript import HEADER_SIZE, AuditBounds
from coframe.protocol.audit_policy import AuditPolicy, CheckCounts
from coframe.protocol.model_config import ModelConfig, Recipe


def _count_rice_words(row_count: int, row_length: int, bit_count: int) -> int:
    return row_count * ((row_length * (bit_count + 2) + 15) // 32 + 1)


class FormatSizes(NamedTuple):
    """The largest counts in which the format versions differ."""

    outlier_draw_count: int
    gradient_repeat_count: int  # The checks of one history or block.
    strip_cell_bits: int
    mixture_digest_words: int  # For each draw, in the second answer.
    count_mixture_words: Callable[[int], int]  # In the last answer, from the number of opened draws.


@lru_cache(maxsize=64)
def compute_audit_bounds(model: ModelConfig, recipe: Recipe, policy: AuditPolicy) -> AuditBounds:
    code = get_mixture_code(model)
    path_words = DIGEST_WORDS * (len(get_level_offsets(code.point_count)) - 1)
    draw_words = 2 * code.proof_length + QUERY_COUNT * (2 * code.row_count + path_words)
    outlier_draw_count = 2 * policy.outlier_draw_count
    sizes = FormatSizes(outlier_draw_count, 2, 18, DIGEST_WORDS, lambda opened_count: opened_count * draw_words)
    return compute_format_bounds(model, recipe, policy, sizes)


def compute_format_bounds(model: ModelConfig, recipe: Recipe, policy: CheckCounts, sizes: FormatSizes) -> AuditBounds:
    layout = build_trace_layout(model, policy.version)
    matmuls, tensors = layout.matmuls.values(), layout.tensors.values()
    circuits = compile_circuits(model, dict.fromkeys(layout.matmuls, ACCUMULATOR_BITS)).values()
    draw_count = policy.step_draw_count + sizes.outlier_draw_count
    opened_count = -(-draw_count // 2)
    tie_count = policy.strip_tie_count + -(-sizes.outlier_draw_count // OUTLIER_TIE_DIVISOR)
    strip_count, has_moments = opened_count + tie_count, layout.moment_matmul is not None

    single_counts = [count + 1 for count in count_scattered_cells(model, policy)]
    cell_count = sum(single_counts) + BLOCK_CELL_COUNT * len(single_counts)
    moment_count = has_moments * tie_count * MOMENTS_PER_STRIP
    pair_count = sum(max(count, policy.min_gradient_checks_per_layer) for count in single_counts)
    pair_count = sizes.gradient_repeat_count * pair_count + 3 * policy.outlier_check_count + moment_count
    block_count = sizes.gradient_repeat_count * policy.block_check_count
    input_count = sum(
        policy.count_input_checks(item.operand_width, item.width) + len(item.operands) - 1 for item in matmuls
    )
    column_count = 2 * pair_count + 2 * BLOCK_SIDE * block_count
    column_count += opened_count * (len(tensors) + input_count - len(matmuls))

    claim_words = _count_rice_words(cell_count, recipe.local_steps, 32 - HISTORY_SHIFT) + draw_count * DIGEST_WORDS
    term_words = len(matmuls) + 4 * (pair_count + BLOCK_CELL_COUNT * block_count)
    term_words += draw_count * (
        2 * DIGEST_WORDS + sizes.mixture_digest_words + COMMITMENT_SHAPE[0] * COMMITMENT_SHAPE[1]
    )
    path_words = DIGEST_WORDS * (len(get_level_offsets(layout.position_count)) - 1)
    opening_words = recipe.local_steps * DIGEST_WORDS + sizes.count_mixture_words(opened_count)
    opening_words += column_count * (OPENING_WORDS + SEED_WORDS + COLUMN_WORDS + path_words)
    opening_words += opened_count * sum(SEED_WORDS + PARITY_WORDS + 2 * len(item.secret_wires) for item in circuits)
    opening_words += len(matmuls) * strip_count * (DIGEST_WORDS + path_words)
    opening_words += sum(
        _count_rice_words(strip_count, matmul.strip_length, sizes.strip_cell_bits) for matmul in matmuls
    )
    limits = (HEADER_SIZE + 4 * claim_words, HEADER_SIZE + 4 * term_words, HEADER_SIZE + 4 * opening_words)
    weight_strip_count = strip_count * (len(matmuls) - has_moments)
    return AuditBounds(cell_count, moment_count, weight_strip_count, strip_count * has_moments, column_count, limits)
