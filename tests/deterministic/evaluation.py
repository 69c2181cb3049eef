"""A stand-in for the audit, the gates and the revision function, on a model of a few weights.

A payload is a tag byte and a delta. An answer is the hash of the payload and the challenge's seed.
"""

import asyncio
from collections import ChainMap
from collections.abc import Sequence
from types import SimpleNamespace

import numpy as np

from coframe.aggregation.interfaces import FinishedRevision
from coframe.aggregation.partial_sum import Stripe
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob, verify_blob
from coframe.protocol.challenges import compute_seed, derive_challenge_seed, prove_with_key
from coframe.protocol.encoding import decode_message, derive_bytes
from coframe.protocol.errors import IntegrityError, Reason
from coframe.protocol.gate_config import Measurements
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import Commitment, Refusal, RoundRecord, Submission, Verdict
from tests.deterministic.loop import PROCESS
from tests.deterministic.world import Host, World

WEIGHT_COUNT = 8
PAYLOAD_SIZE = 1 + WEIGHT_COUNT
ANSWER_SIZE = 32
ALIGNED_TAG, MISALIGNED_TAG, UNREADABLE_TAG = range(3)  # The evaluation of the last raises on every node.


def compute_answer(payload: bytes, seed: bytes) -> bytes:
    return derive_bytes("simulated answer", payload, seed, length=ANSWER_SIZE)


def derive_seed(world: World, record: RoundRecord, secret: str, commitment: Commitment, answers: Sequence[BlobRef]):
    """With region keys, it uses the secrets of all nodes, in place of the proofs after a real last answer."""
    if not record.region_keys:
        return derive_challenge_seed(record.version, secret, commitment, answers)
    secrets = ChainMap(*(keys.region_secrets for keys in world.node_keys))
    return compute_seed(b"".join(prove_with_key(secrets[key], commitment, answers) for key in record.region_keys))


def decode_delta(payload: bytes) -> np.ndarray:
    return np.frombuffer(payload, np.uint8, offset=1).astype(np.int32)


def apply_update(_codec: object, base_weights: np.ndarray, update: bytes, out: np.ndarray) -> np.ndarray:
    return np.add(base_weights, np.frombuffer(update, np.int32), out=out)


class SimulatedSum:
    parameter_count = WEIGHT_COUNT

    def __init__(self) -> None:
        self.values = np.zeros(WEIGHT_COUNT, np.int32)
        self.round_number = 0

    def clear(self) -> None:
        self.values.fill(0)

    def add_exports(self, exports: Sequence[bytes]) -> None:
        self.values += sum(np.frombuffer(export, np.int32) for export in exports)

    def compute_keyed_checksum(self, key: bytes) -> int:
        return self.compute_export_checksum([self.values.tobytes()], key)

    def compute_export_checksum(self, exports: Sequence[bytes], key: bytes) -> int:
        return sum(int(np.frombuffer(export, np.int32) @ np.frombuffer(key, np.uint32)) for export in exports)

    def inject_error(self) -> None:
        """The error keeps the checksum, as a node can that knows its key."""
        self.values += np.resize([1, -1], WEIGHT_COUNT)

    def export_stripe(self, stripe: Stripe, *others: "SimulatedSum", exports: Sequence[bytes] = ()) -> bytes:
        values = sum((other.values for other in others), self.values)[stripe.start : stripe.end]
        return sum((np.frombuffer(export, np.int32) for export in exports), values).tobytes()


class SimulatedContext:
    """The methods of ``RoundContext`` that a node calls."""

    def __init__(self, world: World, config: PoolConfig, record: RoundRecord, secret: str, weights: bytes) -> None:
        self.config, self.record, self.secret = config, record, secret
        self.base_weights = np.frombuffer(weights, "<i4")
        self._world = world

    def verify_verdict_inputs(self) -> None:
        """A simulated input changes only if a test replaces this method."""

    def evaluate_submission(
        self,
        commitment: Commitment,
        payload: bytes,
        answers: Sequence[bytes],
        partial_sum: SimulatedSum | None,
        _thread_count: int,
        gate_verdict: Verdict | None,
        _cache: object = None,
    ) -> Verdict:
        self._world.record_event("delta_evaluated", round=commitment.round_number, site=commitment.participant)
        self._inject_error(payload)
        blobs = [describe_blob(BlobKind.SUBMISSION, commitment.round_number, answer) for answer in answers]
        for index, answer in enumerate(answers):
            seed = derive_seed(self._world, self.record, self.secret, commitment, blobs[:index])
            if answer != compute_answer(payload, seed) and not self._get_host().accepts_forgeries:
                return Verdict(Refusal(Reason.AUDIT_FAILED, f"answer {index} is wrong"))
        return gate_verdict or self._run_gates(commitment, payload, partial_sum)

    def evaluate_gates(
        self, commitment: Commitment, payload: bytes, partial_sum: SimulatedSum | None, *_: object
    ) -> Verdict:
        self._inject_error(payload)
        return self._run_gates(commitment, payload, partial_sum)

    def _get_host(self) -> Host:
        return self._world.nodes[PROCESS.get().host]

    def _inject_error(self, payload: bytes) -> None:
        probability = self._world.nodes[PROCESS.get().host].evaluation_error_probability
        if payload[0] == UNREADABLE_TAG or self._world.random.random() < probability:
            raise ZeroDivisionError("an injected error")

    def _run_gates(self, commitment: Commitment, payload: bytes, partial_sum: SimulatedSum | None) -> Verdict:
        if payload[0] == MISALIGNED_TAG:
            return Verdict(Refusal(Reason.RESIDUAL_LIMIT, "the residual exceeds the limit"))
        payload = bytes(payload[:-1]) + bytes([payload[-1] ^ self._get_host().flips_payload_bit])
        measurements = Measurements(0, 0, 0, 0, weight=1, checksum=int(decode_delta(payload).sum()))
        if partial_sum is not None:
            self._add_payload(commitment, payload, partial_sum, 1)
        return Verdict(None, measurements)

    def add_delta(
        self,
        commitment: Commitment,
        payload: bytes,
        expected: Measurements,
        partial_sum: SimulatedSum,
        sign=1,
        *_: object,
    ):
        self._world.record_event("delta_restored" if sign > 0 else "delta_removed", site=commitment.participant)
        self._add_payload(commitment, payload, partial_sum, sign)
        if (checksum := decode_delta(payload).sum()) != expected.checksum:
            raise IntegrityError(f"the delta has checksum {checksum}, but its verdict records {expected.checksum}")

    def _add_payload(self, commitment: Commitment, payload: bytes, partial_sum: SimulatedSum, sign: int) -> None:
        self._world.record_event("delta_added", round=commitment.round_number, site=commitment.participant, sign=sign)
        if partial_sum.round_number != commitment.round_number:
            message = f"the sum of round {partial_sum.round_number} got a delta of round {commitment.round_number}"
            asyncio.get_running_loop().report_violation("partial sum", message)
        partial_sum.values += sign * decode_delta(payload)

    def create_partial_sum(self, recycled: SimulatedSum | None = None) -> SimulatedSum:
        partial_sum = recycled or SimulatedSum()
        partial_sum.clear()
        partial_sum.round_number = self.record.round_number
        return partial_sum

    def split_stripes(self, count: int) -> list[Stripe]:
        return [Stripe(WEIGHT_COUNT * index // count, WEIGHT_COUNT * (index + 1) // count) for index in range(count)]

    def list_capped_deltas(self, _: Sequence[Submission]) -> list[Submission]:
        return []  # All simulated deltas have the same weight.

    def list_fill_terms(self, *_: object) -> list[object]:
        return []

    def review_shares(self, review: object, *_: object) -> object:
        return review

    def combine_stripe(
        self,
        stripe: Stripe,
        partial_sums: Sequence[SimulatedSum | bytes],
        _accepted: Sequence[Submission],
        _capped_payloads: Sequence[bytes],
        fills: SimulatedSum | None,
    ) -> tuple[bytes, int]:
        if self._world.nodes[PROCESS.get().host].fails_stripes:
            raise RuntimeError("can't start new thread")

        def read_sums(item: SimulatedSum | bytes) -> np.ndarray:
            is_local = isinstance(item, SimulatedSum)
            return item.values[stripe.start : stripe.end] if is_local else np.frombuffer(item, np.int32)

        total = sum(map(read_sums, partial_sums))
        return (total + (read_sums(fills) if fills else 0)).tobytes(), int(total.sum())

    def confirm_references(self) -> None:
        """The simulated gates have no references."""

    def verify_inputs(self) -> None:
        verify_blob(self.record.base_weights, self.base_weights.tobytes())

    def apply_revision(self, update: bytes, checksums: Sequence[int], accepted: Sequence[Submission], out: np.ndarray):
        if (sum(checksums) - (expected := sum(item.verdict.measurements.checksum for item in accepted))) % 2**32:
            # No simulated fault damages memory, so the nodes' records of their sums are wrong.
            message = f"the sums of round {self.record.round_number} have checksum {sum(checksums)}, not {expected}"
            asyncio.get_running_loop().report_violation("partial sum", message)
            raise IntegrityError(message)
        return SimpleNamespace(weights=apply_update(None, self.base_weights, update, out))

    def validate_revision(self, applied: SimpleNamespace, _: Sequence[Submission]) -> FinishedRevision:
        return FinishedRevision(applied.weights, None, None, True)

    def halve_update(self, update: bytes, finished: FinishedRevision, _: Sequence[Submission]):
        return update, finished


class SimulatedLoader:
    """Stands for ``ContextLoader``."""

    def __init__(self, world: World, read_blob, run_in_thread) -> None:
        self._world, self._read_blob, self._run_in_thread = world, read_blob, run_in_thread

    async def load_context(self, record: RoundRecord, secret: str, is_for_verdicts: bool = False) -> SimulatedContext:
        config = decode_message(await self._read_blob(record.config), PoolConfig)
        weights = await self._read_blob(record.base_weights)
        return await self._run_in_thread(lambda: SimulatedContext(self._world, config, record, secret, weights))
