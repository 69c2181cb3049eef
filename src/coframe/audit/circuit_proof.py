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

from coframe.audit import _native
from coframe.audit.circuits import BORROW, MASK, MASKED, VALUE, Circuit
from coframe.audit.gate_builder import Wires, slice_bits
from coframe.audit.hashing import DIGEST_WORDS, Words, hash_rows
from coframe.audit.seed_trees import SHARE_BITS, Label, expand_seeds
from coframe.model.formats import Int64Array
from coframe.protocol.encoding import derive_bytes

PARITY_WORDS = 3  # A prover needs 2**96 commitments to find one whose linear map hides a false constraint.
WIRES_DIGEST, SETUP_DIGEST, MESSAGES_DIGEST = range(3)
COMMITMENT_SHAPE = (3, DIGEST_WORDS)
_MESSAGE_PAD_WIRES = 2


def derive_parity_matrix(context: bytes, circuit: Circuit, wire_digests: Words) -> Wires:
    shape = (32 * PARITY_WORDS, circuit.constraints.shape[1])
    parts = context, circuit.bit_counts.tobytes(), wire_digests.tobytes()
    return np.frombuffer(derive_bytes("audit parities", *parts, length=8 * shape[0] * shape[1]), np.uint64).reshape(
        shape
    )


def _hash_constraints(matrix: Wires, values: Wires) -> Words:
    parities = np.empty((len(values), PARITY_WORDS), np.uint32)
    _native.compute_parities(matrix, values, parities)
    return parities


def _propagate_wires(
    circuit: Circuit, free_wires: Wires, operand_count: int, has_constants: bool, is_evaluating: bool = False
) -> Wires:
    """Return [operand, instance, constraint] for the first `operand_count` of left, right and result."""
    wires, count = circuit.constraints[:operand_count], len(free_wires)
    outputs, unused = np.empty((count, wires.size), np.uint64), np.empty((count, circuit.and_count), np.uint64)
    _native.propagate_wires(
        circuit.gates, wires.reshape(-1), has_constants, is_evaluating, free_wires, unused, unused, outputs
    )
    return outputs.reshape(count, *wires.shape).transpose(1, 0, 2)


def _build_public_wires(circuit: Circuit, masked_cells: Words) -> Wires:
    cells = masked_cells + circuit.addends
    upper_bits = cells >> circuit.bit_counts
    wires = np.zeros((len(cells), circuit.free_wire_count), np.uint64)
    wires[:, circuit.get_section(MASKED)] = slice_bits(cells)
    wires[:, circuit.get_section(BORROW)] = slice_bits((-upper_bits ^ ~upper_bits) << circuit.bit_counts)
    return wires


class _Tapes:
    """The XOR of all parties' tapes, and for each bit of the party index the XOR over the parties that have it set.

    These are SHARE_BITS two-party sharings of the same pads. A hidden party leaves one half of each known.
    """

    def __init__(self, circuit: Circuit, context: bytes, seeds: Words) -> None:
        self._circuit, self._wire_count = circuit, len(circuit.secret_wires)
        word_count = 2 * (self._wire_count + _MESSAGE_PAD_WIRES)
        tapes = expand_seeds(context, seeds.transpose(1, 0, 2), Label.TAPE, word_count).view(np.uint64)
        self.halves: list[Wires] = []
        while len(tapes) > 1:
            tapes, upper = tapes[: len(tapes) // 2], tapes[len(tapes) // 2 :]
            self.halves.insert(0, np.bitwise_xor.reduce(upper))
            tapes ^= upper
        self.total: Wires = tapes[0].copy()
        self.pads = self.total[:, : self._wire_count]

    def _get_message_pads(self, tape: Wires) -> Words:
        return tape[:, self._wire_count :].view(np.uint32)[:, :PARITY_WORDS]

    def compute_message(self, tape: Wires, matrix: Wires, padded_operands: Wires) -> Words:
        """Return the share of the constraints' second part that belongs to the parties of `tape`."""
        wires = np.zeros((len(tape), self._circuit.free_wire_count), np.uint64)
        wires[:, self._circuit.secret_wires] = tape[:, : self._wire_count]
        left, right = _propagate_wires(self._circuit, wires, 2, has_constants=False)
        values = padded_operands[0] & right ^ padded_operands[1] & left
        return _hash_constraints(matrix, values) ^ self._get_message_pads(tape)

    def compute_setup(self, masks: Words, matrix: Wires) -> tuple[Wires, Words]:
        """Return the padded mask wires and the correction. An upper mask wire is its own pad, and so padded to 0."""
        circuit = self._circuit
        wires = np.zeros((len(masks), circuit.free_wire_count), np.uint64)
        wires[:, circuit.get_section(MASK)] = slice_bits(masks)
        padded_masks = wires.take(circuit.mask_wires, axis=1) ^ self.pads[:, : len(circuit.mask_wires)]
        wires[:, circuit.secret_wires] = self.pads
        left, right, result = _propagate_wires(circuit, wires, 3, has_constants=False)
        return padded_masks, _hash_constraints(matrix, left & right ^ result) ^ self._get_message_pads(self.total)


class CircuitProof:
    """The prover's side for several units. `cells` and `masks` have the rows of all tensors of the circuit's group."""

    def __init__(
        self,
        circuit: Circuit,
        context: bytes,
        seeds: Words,
        tree_digests: Words,
        salts: Words,
        cells: Words,
        masks: Words,
    ) -> None:
        tapes, wires = _Tapes(circuit, context, seeds), _build_public_wires(circuit, cells - masks)
        plain_wires = wires.copy()
        plain_wires[:, circuit.get_section(MASK)] = slice_bits(masks)
        plain_wires[:, circuit.get_section(VALUE)] = slice_bits(cells + circuit.addends)
        _propagate_wires(circuit, plain_wires, 0, has_constants=True, is_evaluating=True)
        self.padded_wires = plain_wires.take(circuit.secret_wires, axis=1) ^ tapes.pads
        self.wire_digests = hash_rows(context, salts, self.padded_wires)
        wires[:, circuit.secret_wires] = self.padded_wires
        self._operands = _propagate_wires(circuit, wires, 2, has_constants=True)
        self._circuit, self._context, self._tapes = circuit, context, tapes
        self._tree_digests, self._salts, self._masks = tree_digests, salts, masks

    def compute_commitments(self, all_wire_digests: Words) -> Words:
        """Return [unit, digest, word], and set `corrections`. `all_wire_digests` must depend on `wire_digests`."""
        context, tapes = self._context, self._tapes
        matrix = derive_parity_matrix(context, self._circuit, all_wire_digests)
        padded_masks, self.corrections = tapes.compute_setup(self._masks, matrix)
        messages = [tapes.compute_message(half, matrix, self._operands) for half in tapes.halves]
        setup_digests = hash_rows(context, self._tree_digests, padded_masks, self.corrections)
        return np.stack([self.wire_digests, setup_digests, hash_rows(context, self._salts, *messages)], axis=1)


def compute_setup_digests(
    circuit: Circuit, context: bytes, matrix: Wires, seeds: Words, tree_digests: Words, masks: Words
) -> Words:
    """Return the setup digests that the disclosed `seeds` imply."""
    return hash_rows(context, tree_digests, *_Tapes(circuit, context, seeds).compute_setup(masks, matrix))


def compute_opened_commitments(
    circuit: Circuit,
    context: bytes,
    matrix: Wires,
    seeds: Words,
    tree_digests: Words,
    hidden_shares: Int64Array,
    masked_cells: Words,
    view: tuple[Words, Words, Wires],
) -> Words:
    """Return the commitments that a view (salts, corrections, padded wires) implies if all constraints hold."""
    salts, corrections, padded_wires = view
    tapes, wires = _Tapes(circuit, context, seeds), _build_public_wires(circuit, masked_cells)
    wires[:, circuit.secret_wires] = padded_wires
    operands = _propagate_wires(circuit, wires, 3, has_constants=True)
    total = _hash_constraints(matrix, operands[0] & operands[1] ^ operands[2]) ^ corrections
    messages = []
    for bit in range(SHARE_BITS):
        # The message of the half with the hidden party follows from the other half and the total.
        is_hidden = (hidden_shares[:, None] >> bit & 1).astype(bool)
        known_half = tapes.halves[bit] ^ tapes.total * is_hidden
        messages.append(tapes.compute_message(known_half, matrix, operands) ^ total * is_hidden)
    digests = [
        hash_rows(context, salts, padded_wires),
        hash_rows(context, tree_digests, padded_wires[:, : len(circuit.mask_wires)], corrections),
        hash_rows(context, salts, *messages),
    ]
    return np.stack(digests, axis=1)
