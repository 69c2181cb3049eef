"""The prover of version 1 circuits, which only the tests of their verifier need."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from coframe.audit.hashing import SEED_WORDS, Words, hash_rows
from coframe.formats.version1.circuit_proof import (
    View,
    _allocate_wires,
    _compute_correction,
    _expand_tape,
    _get_gate_slice,
    _get_input_slice,
    _hash_broadcasts,
    _propagate_wires,
    _slice_bits,
)
from coframe.formats.version1.circuits import Circuit
from coframe.model.formats import Int64Array
from coframe.protocol.encoding import derive_bytes


class CircuitProver:
    """Proves one circuit for the units `keys`. A share is the example rows of each tensor in `circuit.tensors`."""

    def __init__(
        self, circuit: Circuit, context: bytes, secret: bytes, keys: Int64Array, shares: Sequence[Sequence[Words]]
    ) -> None:
        self._circuit = circuit
        nonces = hash_rows(derive_bytes("audit circuit secret", secret), keys[:, None], word_count=3 * SEED_WORDS)
        seeds_a, seeds_b, self._salts = np.hsplit(nonces, 3)
        self._seeds = (seeds_a, seeds_b)
        tape_a, tape_b = (_expand_tape(circuit, context, party, self._seeds[party]) for party in (0, 1))
        self._correction = _compute_correction(tape_a, tape_b)
        self._masked = _allocate_wires(circuit, len(keys))
        for party, party_shares in enumerate(shares):
            self._masked[:, _get_input_slice(circuit, party)] = _slice_bits(
                circuit, party, np.concatenate(party_shares, axis=1)
            )
        _propagate_wires(circuit, self._masked, has_constants=True, is_evaluating=True)
        self._masked ^= tape_a.masks ^ tape_b.masks
        digests = [
            hash_rows(context, seeds_a),
            hash_rows(context, seeds_b, self._correction),
            _hash_broadcasts(circuit, context, View.PARTY_A, tape_a, self._salts, self._masked),
        ]
        self.commitments: Words = np.stack(digests, axis=1)

    def open_views(self, views: Int64Array) -> list[NDArray[np.unsignedinteger]]:
        """Return the fields that `find_inconsistent_view` reads. Two views of one instance disclose its columns."""
        fields: list[NDArray[np.unsignedinteger]] = []
        for party in (View.PARTY_A, View.PARTY_B):
            selection = views == party
            fields += [self._seeds[party][selection], self._salts[selection]]
            fields += [self._masked[selection, _get_input_slice(self._circuit, 1 - party)]]
            fields += [self._masked[selection, _get_gate_slice(self._circuit)]]
        fields.append(self._correction[views == View.PARTY_B])
        return fields + [seeds[views == View.DEALER] for seeds in self._seeds]
