"""A zero-knowledge proof that a circuit's outputs are zero, by two-party computation "in the head".

The prover simulates party A and party B, who each hold one share of the columns, and a dealer who gives them
multiplication triples. Every input and AND gate has a mask, XOR-shared between the parties' random tapes, and only
masked values are broadcast. The prover commits to both tapes and to the broadcasts; the verifier then recomputes one
view of the three. A false statement makes at least one view inconsistent, and no single view depends on the columns.

Arrays are [instance, wire], with the wires in this order: inputs of A, inputs of B, AND gates.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from coframe.audit import _native
from coframe.audit.gate_builder import Wires, slice_bits
from coframe.audit.hashing import DIGEST_WORDS, SEED_WORDS, Words, hash_rows
from coframe.audit.transcript import AnswerReader
from coframe.formats.version1.circuits import Circuit
from coframe.model.formats import Int64Array
from coframe.protocol.encoding import derive_bytes

COMMITMENT_SHAPE = (3, DIGEST_WORDS)  # The tape of A, the tape of B, the broadcasts.
_BROADCAST_INDEX = 2


class View(IntEnum):
    PARTY_A = 0
    PARTY_B = 1
    DEALER = 2


class _Propagation(NamedTuple):
    left: Wires  # The operands of each AND gate.
    right: Wires
    outputs: Wires


@dataclass(frozen=True)
class _Tape:
    """One party's shares of the masks, and of the product of each AND gate's operand masks."""

    masks: Wires
    derived_masks: _Propagation
    products: Wires


def _propagate_wires(circuit: Circuit, wires: Wires, has_constants: bool, is_evaluating: bool = False) -> _Propagation:
    widths = (circuit.and_count, circuit.and_count, len(circuit.output_wires))
    result = _Propagation(*(np.empty((len(wires), width), np.uint64) for width in widths))
    _native.propagate_wires(circuit.gates, circuit.output_wires, has_constants, is_evaluating, wires, *result)
    return result


def _get_input_slice(circuit: Circuit, party: int) -> slice:
    return slice(party * circuit.share_bit_count, (party + 1) * circuit.share_bit_count)


def _get_gate_slice(circuit: Circuit) -> slice:
    return slice(2 * circuit.share_bit_count, None)


def _allocate_wires(circuit: Circuit, instance_count: int) -> Wires:
    return np.zeros((instance_count, 2 * circuit.share_bit_count + circuit.and_count), np.uint64)


def _slice_bits(circuit: Circuit, party: int, cells: Words) -> Wires:
    return slice_bits(cells + circuit.roundings if party == View.PARTY_A else cells)


def _expand_tape(circuit: Circuit, context: bytes, party: int, seeds: Words) -> _Tape:
    """Party B's `products` are empty: the dealer's correction replaces them."""
    input_count, mask_count = circuit.share_bit_count, circuit.share_bit_count + circuit.and_count
    word_count = 2 * (mask_count + (circuit.and_count if party == View.PARTY_A else 0))
    words = hash_rows(derive_bytes("audit tape", context), seeds, word_count=word_count).view(np.uint64)
    masks = _allocate_wires(circuit, len(seeds))
    masks[:, _get_input_slice(circuit, party)] = words[:, :input_count]
    masks[:, _get_gate_slice(circuit)] = words[:, input_count:mask_count]
    return _Tape(masks, _propagate_wires(circuit, masks, has_constants=False), words[:, mask_count:])


def _compute_correction(tape_a: _Tape, tape_b: _Tape) -> Wires:
    masks_a, masks_b = tape_a.derived_masks, tape_b.derived_masks
    return (masks_a.left ^ masks_b.left) & (masks_a.right ^ masks_b.right) ^ tape_a.products


def _hash_broadcasts(circuit: Circuit, context: bytes, party: int, tape: _Tape, salts: Words, masked: Wires) -> Words:
    """Hash the masked wires with the messages of party A. If the outputs are zero, B's view implies those too."""
    operands, masks, gates = _propagate_wires(circuit, masked, True), tape.derived_masks, _get_gate_slice(circuit)
    gate_messages = operands.left & masks.right ^ operands.right & masks.left ^ tape.products ^ tape.masks[:, gates]
    output_messages = masks.outputs
    if party == View.PARTY_B:
        gate_messages ^= operands.left & operands.right ^ masked[:, gates]
        output_messages = output_messages ^ operands.outputs
    return hash_rows(context, salts, masked, gate_messages, output_messages)


def get_view_size_limit(circuit: Circuit) -> int:
    return 4 * 2 * SEED_WORDS + 8 * (circuit.share_bit_count + 2 * circuit.and_count)


def find_inconsistent_view(
    circuit: Circuit,
    context: bytes,
    views: Int64Array,
    shares: Sequence[Words],
    commitments: Words,
    reader: AnswerReader,
) -> int | None:
    """Return the first instance whose opened view contradicts `commitments`. `shares` are those of the opened party."""
    cells, digests = np.concatenate(shares, axis=1), commitments.copy()
    for party in (View.PARTY_A, View.PARTY_B):
        indices = np.flatnonzero(views == party)
        seeds, salts = (reader.read_words(len(indices), SEED_WORDS) for _ in range(2))
        tape, masked = _expand_tape(circuit, context, party, seeds), _allocate_wires(circuit, len(indices))
        own_inputs = _get_input_slice(circuit, party)
        masked[:, own_inputs] = _slice_bits(circuit, party, cells[indices]) ^ tape.masks[:, own_inputs]
        masked[:, _get_input_slice(circuit, 1 - party)] = reader.read_wires(len(indices), circuit.share_bit_count)
        masked[:, _get_gate_slice(circuit)] = reader.read_wires(len(indices), circuit.and_count)
        if party == View.PARTY_A:
            digests[indices, party] = hash_rows(context, seeds)
        else:
            tape = _Tape(tape.masks, tape.derived_masks, reader.read_wires(len(indices), circuit.and_count))
            digests[indices, party] = hash_rows(context, seeds, tape.products)
        digests[indices, _BROADCAST_INDEX] = _hash_broadcasts(circuit, context, party, tape, salts, masked)

    indices = np.flatnonzero(views == View.DEALER)
    seeds_a, seeds_b = (reader.read_words(len(indices), SEED_WORDS) for _ in range(2))
    correction = _compute_correction(
        _expand_tape(circuit, context, View.PARTY_A, seeds_a), _expand_tape(circuit, context, View.PARTY_B, seeds_b)
    )
    digests[indices, View.PARTY_A] = hash_rows(context, seeds_a)
    digests[indices, View.PARTY_B] = hash_rows(context, seeds_b, correction)
    mismatches = np.flatnonzero((digests != commitments).any(axis=(1, 2)))
    return int(mismatches[0]) if len(mismatches) else None
