"""A zero-knowledge proof that a circuit's constraints hold, by multi-party computation "in the head".

Each seed of a unit's tree is one party, with a random tape. The XOR of the tapes gives a *pad* for each secret wire,
and the prover commits to the padded wires. With L, R, O for padded wires and l, r, o for their pads, a constraint is

    (L & R ^ O)  ^  (L & r ^ R & l)  ^  (l & r ^ o)  =  0.

The first part is public, and each party computes its share of the second. The third depends only on the seeds, and the
prover supplies it as a *correction*. All constraints are hashed to PARITY_WORDS words by a linear map that is derived
from the commitments to the padded wires, so a constraint costs no bytes.

The verifier then either opens the column with all parties but one, or gets all seeds and checks the correction and the
padded mask wires. Neither view depends on the column. Arrays are [instance, wire].
"""

import numpy as np
from numpy.typing import NDArray

from coframe.audit import _native
from coframe.audit.circuits import BORROW, MASK, MASKED, VALUE, Circuit
from coframe.audit.gate_builder import Wires, slice_bits
from coframe.audit.hashing import DIGEST_WORDS, Words, hash_rows
from coframe.audit.seed_trees import SHARE_BITS, Label, ShareKey, expand_shares
from coframe.model.formats import Int64Array
from coframe.protocol.encoding import derive_bytes

PARITY_WORDS = 3  # A prover needs 2**96 commitments to find one whose linear map hides a false constraint.
PARITY_KEY_LENGTH = 3  # In uint64.
WIRES_DIGEST, SETUP_DIGEST, MESSAGES_DIGEST = range(3)
COMMITMENT_SHAPE = (3, DIGEST_WORDS)


def derive_parity_matrix(key: ShareKey, circuit: Circuit, wire_digests: Words) -> Wires:
    """Return [parity bit, constraint] or, in format version 3, the keys of `circuit_reference.expand_parity_keys`."""
    shape = (32 * PARITY_WORDS if key.version < 3 else PARITY_KEY_LENGTH, circuit.constraints.shape[1])
    parts = key.context, circuit.bit_counts.tobytes(), wire_digests.tobytes()
    return np.frombuffer(derive_bytes("audit parities", *parts, length=8 * shape[0] * shape[1]), np.uint64).reshape(
        shape
    )


def propagate_wires(
    circuit: Circuit, free_wires: Wires, operand_count: int, has_constants: bool, is_evaluating: bool = False
) -> Wires:
    """Return [operand, instance, constraint] for the first `operand_count` of left, right and result."""
    wires, count = circuit.constraints[:operand_count], len(free_wires)
    outputs, unused = np.empty((count, wires.size), np.uint64), np.empty((count, circuit.and_count), np.uint64)
    _native.propagate_wires(
        circuit.gates, wires.reshape(-1), has_constants, is_evaluating, free_wires, unused, unused, outputs
    )
    return outputs.reshape(count, *wires.shape).transpose(1, 0, 2)


def build_public_wires(circuit: Circuit, masked_cells: Words) -> Wires:
    cells = masked_cells + circuit.addends
    upper_bits = cells >> circuit.bit_counts
    wires = np.zeros((len(cells), circuit.free_wire_count), np.uint64)
    wires[:, circuit.get_section(MASKED)] = slice_bits(cells)
    wires[:, circuit.get_section(BORROW)] = slice_bits((-upper_bits ^ ~upper_bits) << circuit.bit_counts)
    return wires


def describe_circuit(circuit: Circuit) -> tuple[NDArray[np.integer], ...]:
    secret_inputs = circuit.secret_wires[: len(circuit.secret_wires) - circuit.and_count]
    return circuit.gates, circuit.constraints, secret_inputs, circuit.addends, circuit.bit_counts


def compute_setups(
    circuit: Circuit, key: ShareKey, matrix: Wires, seeds: Words, tensors: Int64Array
) -> tuple[Wires, Words]:
    """Return the padded mask wires and the corrections. `tensors` is from `TraceLayout.describe_group_masks`."""
    padded_masks = np.empty((len(seeds), len(circuit.mask_wires)), np.uint64)
    corrections = np.empty((len(seeds), PARITY_WORDS), np.uint32)
    _native.compute_setups(key, describe_circuit(circuit), matrix, seeds, tensors, padded_masks, corrections)
    return padded_masks, corrections


def compute_messages(
    circuit: Circuit,
    key: ShareKey,
    matrix: Wires,
    seeds: Words,
    hidden_shares: Int64Array,
    masked_cells: Words,
    padded_wires: Wires,
    corrections: Words,
) -> Words:
    """Return [instance, word]: for each bit of the party index, the message of the parties that have it set.

    If those include the hidden party, their message is the one that makes all constraints hold.
    """
    parities = np.empty((len(seeds), SHARE_BITS + 1, PARITY_WORDS), np.uint32)
    views = seeds, hidden_shares, masked_cells, padded_wires
    _native.compute_messages(key, describe_circuit(circuit), matrix, *views, parities)
    is_hidden = (hidden_shares[:, None, None] >> np.arange(SHARE_BITS)[:, None] & 1).astype(np.uint32)
    messages: Words = parities[:, :-1] ^ (parities[:, -1] ^ corrections)[:, None] * is_hidden
    return messages.reshape(len(seeds), SHARE_BITS * PARITY_WORDS)


def _compute_pads(key: ShareKey, seeds: Words, wire_count: int) -> Wires:
    pads = np.empty((len(seeds), wire_count), np.uint64)
    if key.version < 3:
        np.bitwise_xor.reduce(expand_shares(key, seeds, Label.TAPE, 2 * wire_count).view(np.uint64), axis=1, out=pads)
    else:
        _native.compute_pads(key, seeds, pads)
    return pads


class CircuitProof:
    """The prover's side for several units. `cells` and `masks` have the rows of the group's `tensors`."""

    def __init__(
        self,
        circuit: Circuit,
        key: ShareKey,
        tensors: Int64Array,
        seeds: Words,
        tree_digests: Words,
        salts: Words,
        cells: Words,
        masks: Words,
    ) -> None:
        self._masked_cells = cells - masks
        wires = build_public_wires(circuit, self._masked_cells)
        wires[:, circuit.get_section(MASK)] = slice_bits(masks)
        wires[:, circuit.get_section(VALUE)] = slice_bits(cells + circuit.addends)
        propagate_wires(circuit, wires, 0, has_constants=True, is_evaluating=True)
        self.padded_wires = wires.take(circuit.secret_wires, axis=1) ^ _compute_pads(
            key, seeds, len(circuit.secret_wires)
        )
        self.wire_digests = hash_rows(key.context, salts, self.padded_wires)
        self._circuit, self._key, self._tensors = circuit, key, tensors
        self._seeds, self._tree_digests, self._salts = seeds, tree_digests, salts

    def compute_commitments(self, all_wire_digests: Words) -> Words:
        """Return [unit, digest, word], and set `corrections`. `all_wire_digests` must depend on `wire_digests`."""
        context, first_shares = self._key.context, np.zeros(len(self._seeds), np.int64)
        arguments = (
            self._circuit,
            self._key,
            derive_parity_matrix(self._key, self._circuit, all_wire_digests),
            self._seeds,
        )
        padded_masks, self.corrections = compute_setups(*arguments, self._tensors)
        messages = compute_messages(*arguments, first_shares, self._masked_cells, self.padded_wires, self.corrections)
        setup_digests = hash_rows(context, self._tree_digests, padded_masks, self.corrections)
        return np.stack([self.wire_digests, setup_digests, hash_rows(context, self._salts, messages)], axis=1)


def compute_setup_digests(
    circuit: Circuit, key: ShareKey, matrix: Wires, seeds: Words, tree_digests: Words, tensors: Int64Array
) -> Words:
    """Return the setup digests that the disclosed `seeds` imply."""
    return hash_rows(key.context, tree_digests, *compute_setups(circuit, key, matrix, seeds, tensors))


def compute_opened_commitments(
    circuit: Circuit,
    key: ShareKey,
    matrix: Wires,
    seeds: Words,
    tree_digests: Words,
    hidden_shares: Int64Array,
    masked_cells: Words,
    view: tuple[Words, Words, Wires],
) -> Words:
    """Return the commitments that a view (salts, corrections, padded wires) implies if all constraints hold."""
    salts, corrections, padded_wires = view
    messages = compute_messages(circuit, key, matrix, seeds, hidden_shares, masked_cells, padded_wires, corrections)
    digests = [
        hash_rows(key.context, salts, padded_wires),
        hash_rows(key.context, tree_digests, padded_wires[:, : len(circuit.mask_wires)], corrections),
        hash_rows(key.context, salts, messages),
    ]
    return np.stack(digests, axis=1)
