"""Upper bounds on what one audit opens and on the size of its answers, whatever the seeds."""

from functools import lru_cache

from coframe.audit.hashing import DIGEST_WORDS, SEED_WORDS
from coframe.audit.merkle import get_level_offsets
from coframe.audit.transcript import HEADER_SIZE, AuditBounds
from coframe.formats.version1.challenge import (
    BLOCK_CELL_COUNT,
    BLOCK_SIDE,
    LAYER_COUNT,
    MOMENTS_PER_CHECK,
    get_input_checks_per_step,
)
from coframe.formats.version1.circuit_proof import COMMITMENT_SHAPE, get_view_size_limit
from coframe.formats.version1.circuits import compile_circuits
from coframe.formats.version1.layout import BLINDING_ROW_COUNT, MAX_ROW_COUNT, build_trace_layout
from coframe.protocol.audit_policy import Version1AuditPolicy
from coframe.protocol.model_config import ModelConfig, Recipe


@lru_cache(maxsize=64)
def compute_audit_bounds(model: ModelConfig, recipe: Recipe, policy: Version1AuditPolicy) -> AuditBounds:
    layout, circuits = build_trace_layout(model), compile_circuits(model).values()
    drawn_step_count = policy.uniform_step_count + policy.weighted_step_count
    output_count = drawn_step_count * policy.output_checks_per_step
    history_cell_count = LAYER_COUNT * policy.history_blocks_per_layer * BLOCK_CELL_COUNT
    moment_count = policy.moment_check_count * MOMENTS_PER_CHECK
    circuit_count = policy.uniform_circuit_count + policy.weighted_circuit_count
    product_count = policy.gradient_check_count * BLOCK_CELL_COUNT + moment_count

    linear_count, strip_counts, strip_size = 0, [0, 0], 0
    for matmul in layout.matmuls.values():
        is_covariance = matmul.layer is None  # Its input checks also cover LATENT_COPY.
        linear_count += output_count + drawn_step_count * get_input_checks_per_step(policy, matmul) * (
            1 + is_covariance
        )
        count = output_count + (policy.moment_check_count if is_covariance else policy.strip_ties_per_matmul)
        strip_counts[is_covariance] += count
        strip_size += count * (4 * SEED_WORDS + 1 + 2 * matmul.strip_length) + 3
    product_column_count = policy.gradient_check_count * 2 * BLOCK_SIDE + moment_count
    column_count = (
        linear_count + product_column_count + circuit_count * sum(len(circuit.tensors) for circuit in circuits)
    )

    mixture_words = min(drawn_step_count, recipe.local_steps) * layout.mixture_length
    claim_words = recipe.local_steps * history_cell_count + mixture_words
    commitment_words = circuit_count * len(circuits) * COMMITMENT_SHAPE[0] * COMMITMENT_SHAPE[1]
    term_words = moment_count + linear_count + 3 * product_count + commitment_words
    node_count = (column_count + sum(strip_counts)) * (len(get_level_offsets(layout.leaf_count)) - 1)
    share_words = column_count * (DIGEST_WORDS + SEED_WORDS + MAX_ROW_COUNT + BLINDING_ROW_COUNT)
    opening_size = 4 * (share_words + (recipe.local_steps + node_count) * DIGEST_WORDS) + strip_size
    opening_size += circuit_count * sum(map(get_view_size_limit, circuits))
    sizes = (HEADER_SIZE + 4 * claim_words, HEADER_SIZE + 4 * term_words, HEADER_SIZE + opening_size)
    return AuditBounds(history_cell_count, moment_count, strip_counts[0], strip_counts[1], column_count, sizes)
