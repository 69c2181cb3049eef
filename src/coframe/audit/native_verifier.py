"""Runs the verifier of format version 3 as one native call without the GIL, so that a node's threads can share it.

`verifier.py` is the definition. It runs only after the native verifier has refused, and words the refusal.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import Any

import numpy as np

from coframe.audit import _native
from coframe.audit.challenge import count_scattered_cells
from coframe.audit.circuit_proof import describe_circuit
from coframe.audit.circuits import MIN_ACCUMULATOR_BITS, compile_circuits
from coframe.audit.gate_builder import ACCUMULATOR_BITS
from coframe.audit.layout import TraceLayout, build_trace_layout
from coframe.audit.masks import assign_tree_ranges
from coframe.audit.mixture_code import get_mixture_code
from coframe.audit.transcript import HEADER_SIZE
from coframe.audit.verifier import Verifier
from coframe.model.formats import BIAS_INPUT, Int32Array, Int64Array
from coframe.model.layout import get_layer_offsets, get_layer_shapes
from coframe.model.optimizer import get_displacement_limits, get_step_sizes
from coframe.model.rounding import Codes, get_rounding_errors, get_rounding_grid
from coframe.model.step_table import MOMENT_SHIFT, MOMENT_TARGET
from coframe.protocol.audit_policy import EXCHANGE_COUNT, AuditPolicy
from coframe.protocol.buffers import get_buffer_address
from coframe.protocol.encoding import Bytes
from coframe.protocol.model_config import MAX_LOCAL_STEPS, ModelConfig, Recipe


def _build_settings(model: ModelConfig, recipe: Recipe, policy: AuditPolicy) -> Int64Array:
    code = get_mixture_code(model)
    steps = (
        recipe.local_steps,
        MAX_LOCAL_STEPS,
        policy.step_draw_count,
        policy.outlier_draw_count,
        policy.strip_tie_count,
    )
    gradient_checks = policy.min_gradient_checks_per_layer, policy.block_check_count, policy.outlier_check_count
    sizes = build_trace_layout(model).position_count, code.row_length, code.row_count
    return np.array(
        [*steps, *gradient_checks, *sizes, BIAS_INPUT, MOMENT_SHIFT, MOMENT_TARGET, recipe.has_compact_delta]
    )


def _build_layer_table(model: ModelConfig, recipe: Recipe, policy: AuditPolicy) -> Int64Array:
    layout, shapes = build_trace_layout(model), get_layer_shapes(model)
    fields = [
        get_layer_offsets(model)[: len(shapes)],
        count_scattered_cells(model, policy),
        [list(layout.matmuls).index(f"forward{layer}") for layer in range(len(shapes))],
        [list(layout.tensors).index(f"gradient{layer}") for layer in range(len(shapes))],
    ]
    return np.column_stack([shapes, *fields, *get_rounding_grid(model, recipe), get_rounding_errors(model, recipe)])


def _build_matmul_tables(layout: TraceLayout, labels: list[str]) -> tuple[Int64Array, Int64Array]:
    """Return the matmuls and the slots, and append their `labels`."""
    tensor_indices, matmuls = {name: index for index, name in enumerate(layout.tensors)}, []
    slots = [(index, tensor_indices[name], -1, -1) for index, name in enumerate(layout.matmuls)]
    for index, (name, item) in enumerate(layout.matmuls.items()):
        strips = -1 if item.layer is None else item.layer, item.has_bias, item.row_count, item.operand_width
        mixtures = item.mixture_offset, item.blinding_index, item.chunk_length
        matmuls.append((tensor_indices[name], *strips, *mixtures, len(slots), len(item.operands), len(labels)))
        slots += [(index, tensor_indices[tensor.name], offset, -1) for tensor, offset in item.operands]
        labels.append(f"tie chunks {name}")
    for index, (name, item) in enumerate(layout.matmuls.items()):
        for repeat_index, (tensor, offset) in enumerate(item.list_repeated_operands()):
            slots.append((index, tensor_indices[tensor.name], offset, len(labels)))
            labels.append(f"inputs {name} {repeat_index}")
    return np.array(matmuls), np.array(slots)


@lru_cache(maxsize=16)
def build_tables(model: ModelConfig, recipe: Recipe, policy: AuditPolicy) -> tuple[Any, ...]:
    """Return tables_t of `native/verifier.h`, whose structures name the fields of each row."""
    layout, code = build_trace_layout(model), get_mixture_code(model)
    ranges, names = assign_tree_ranges(model, recipe.local_steps, policy), list(layout.groups)
    tensors = [
        (item.leaf_offset, item.width, item.row_count, names.index(item.group)) for item in layout.tensors.values()
    ]
    groups = [(layout.groups[name].width, *ranges[name], index) for index, name in enumerate(names)]
    labels = [f"units {name}" for name in names]
    return (
        _build_settings(model, recipe, policy),
        _build_layer_table(model, recipe, policy),
        np.array(tensors),
        np.array(groups),
        *_build_matmul_tables(layout, labels),
        tuple(label.encode() for label in labels),
        get_step_sizes(model, recipe),
        get_displacement_limits(model, recipe),
        layout.tree_positions,
        code.segment_bounds,
        code.roots,
    )


def _describe_circuits(model: ModelConfig, second_answer: Bytes) -> tuple[Any, ...]:
    """The native verifier refuses bit counts that are missing or out of range, before it uses a circuit."""
    names = build_trace_layout(model).matmuls
    field = bytes(memoryview(second_answer).cast("B")[HEADER_SIZE:][: 4 * len(names)]).ljust(4 * len(names), b"\0")
    bit_counts = [min(max(count, MIN_ACCUMULATOR_BITS), ACCUMULATOR_BITS) for count in memoryview(field).cast("I")]
    circuits = compile_circuits(model, dict(zip(names, bit_counts, strict=True))).values()
    return tuple((describe_circuit(circuit), len(circuit.mask_wires)) for circuit in circuits)


def _align_answer(answer: Bytes) -> Bytes:
    view = memoryview(answer).cast("B")
    return bytes(view) if get_buffer_address(view) % 4 else view


def find_failed_check(
    model: ModelConfig,
    recipe: Recipe,
    policy: AuditPolicy,
    start_layers: Sequence[Int32Array],
    delta: Codes,
    trace_root: str,
    context: bytes,
    seeds: Sequence[bytes],
    answers: Sequence[Bytes],
) -> str | None:
    """Return `AuditError.check` of the error that `Verifier.verify_transcript` raises, or None if it raises none."""
    if len(answers) != EXCHANGE_COUNT:
        return "format"
    tables, circuits = build_tables(model, recipe, policy), _describe_circuits(model, answers[1])
    layers, strings = (
        map(np.ascontiguousarray, start_layers),
        (trace_root.encode(), *seeds, *map(_align_answer, answers)),
    )
    return _native.find_failed_check(tables, circuits, tuple(layers), np.ascontiguousarray(delta), context, strings)


def verify_transcript(*arguments: Any, **options: Any) -> None:
    """Has the parameters and the outcome of `Verifier.verify_transcript`."""
    if find_failed_check(*arguments, **options):
        Verifier.verify_transcript(*arguments, **options)
