"""`native/views.c` in NumPy. It defines what those kernels compute, and only tests run it."""

import numpy as np

from coframe.audit.circuit_proof import PARITY_KEY_LENGTH, PARITY_WORDS, build_public_wires, propagate_wires
from coframe.audit.circuits import MASK, Circuit
from coframe.audit.gate_builder import Wires, slice_bits
from coframe.audit.hashing import Words
from coframe.audit.seed_trees import SHARE_BITS, Label, ShareKey, expand_shares
from coframe.model.formats import Int64Array

_MESSAGE_PAD_WIRES = 2


def expand_parity_keys(keys: Wires) -> Wires:
    """Return the Toeplitz matrix whose row j gives coefficient 64 + j of a wire times its key, over GF(2).

    For a wire other than 0, the 96 coefficients are uniformly random, as with a random matrix.
    """
    bits = np.unpackbits(keys.T.copy().view(np.uint8), axis=1, bitorder="little")
    windows = bits[:, 64 + np.arange(32 * PARITY_WORDS)[:, None] - np.arange(64)]
    return np.packbits(windows.copy(), axis=2, bitorder="little").view(np.uint64)[:, :, 0].T


def _hash_constraints(matrix: Wires, values: Wires) -> Words:
    matrix = expand_parity_keys(matrix) if len(matrix) == PARITY_KEY_LENGTH else matrix
    sums = np.bitwise_xor.reduce(values[:, None] & matrix, axis=2)
    parities = np.unpackbits(sums[:, :, None].view(np.uint8), axis=2).sum(axis=2) % 2 == 1
    return np.packbits(parities, axis=1, bitorder="little").view(np.uint32)


class _Tapes:
    """The XOR of all parties' tapes, and for each bit of the party index the XOR over the parties that have it set.

    These are SHARE_BITS two-party sharings of the same pads. A hidden party leaves one half of each known.
    """

    def __init__(self, circuit: Circuit, key: ShareKey, seeds: Words) -> None:
        self._circuit, self._wire_count = circuit, len(circuit.secret_wires)
        word_count = 2 * (self._wire_count + _MESSAGE_PAD_WIRES)
        tapes = expand_shares(key, seeds.transpose(1, 0, 2), Label.TAPE, word_count).view(np.uint64)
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
        left, right = propagate_wires(self._circuit, wires, 2, has_constants=False)
        values = padded_operands[0] & right ^ padded_operands[1] & left
        return _hash_constraints(matrix, values) ^ self._get_message_pads(tape)

    def compute_setup(self, masks: Words, matrix: Wires) -> tuple[Wires, Words]:
        """Return the padded mask wires and the correction. An upper mask wire is its own pad, and so padded to 0."""
        circuit = self._circuit
        wires = np.zeros((len(masks), circuit.free_wire_count), np.uint64)
        wires[:, circuit.get_section(MASK)] = slice_bits(masks)
        padded_masks = wires.take(circuit.mask_wires, axis=1) ^ self.pads[:, : len(circuit.mask_wires)]
        wires[:, circuit.secret_wires] = self.pads
        left, right, result = propagate_wires(circuit, wires, 3, has_constants=False)
        return padded_masks, _hash_constraints(matrix, left & right ^ result) ^ self._get_message_pads(self.total)


def compute_setups(circuit: Circuit, key: ShareKey, matrix: Wires, seeds: Words, masks: Words) -> tuple[Wires, Words]:
    """Like that of `circuit_proof`, for any `masks` in place of those of the seeds."""
    return _Tapes(circuit, key, seeds).compute_setup(masks, matrix)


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
    tapes, wires = _Tapes(circuit, key, seeds), build_public_wires(circuit, masked_cells)
    wires[:, circuit.secret_wires] = padded_wires
    operands = propagate_wires(circuit, wires, 3, has_constants=True)
    total = _hash_constraints(matrix, operands[0] & operands[1] ^ operands[2]) ^ corrections
    messages = []
    for bit in range(SHARE_BITS):
        # The message of the half with the hidden party follows from the other half and the total.
        is_hidden = (hidden_shares[:, None] >> bit & 1).astype(bool)
        known_half = tapes.halves[bit] ^ tapes.total * is_hidden
        messages.append(tapes.compute_message(known_half, matrix, operands) ^ total * is_hidden)
    return np.hstack(messages)
