"""Checks an evaluation on other cores, for a pool of a single node. A recorded verdict is final."""

from collections.abc import Sequence, Set
from functools import partial

from coframe.aggregation.context import DecodingCache, RoundContext
from coframe.aggregation.networks import use_network_factory
from coframe.aggregation.partial_sum import PartialSum
from coframe.concurrency.core_groups import restrict_thread, split_cores
from coframe.model.product_check import AccumulatorLog, CheckingNetwork, ProductCheckError, RecordingNetwork
from coframe.node.state.ledger import Slot
from coframe.protocol.blobs import verify_blob
from coframe.protocol.encoding import Bytes
from coframe.protocol.errors import IntegrityError
from coframe.protocol.rounds import Commitment, Verdict


class VerdictConfirmer:
    """The evaluations of a ``RoundContext``, which raise ``IntegrityError`` if two executions differ. Thread-safe.

    The first evaluation adds nothing to the sum. The hashes that follow it show that it has read the stored blobs.
    The second one checks the first one's matrix products, and repeats every other step of the gates. It uses no cache.
    """

    def __init__(self, context: RoundContext, partial_sum: PartialSum | None) -> None:
        self._context, self._partial_sum = context, partial_sum
        self.is_sum_damaged = False  # The sum holds the contribution of a discarded verdict.

    def evaluate_gates(
        self, commitment: Commitment, payload: Bytes, thread_count: int, cache: DecodingCache | None = None
    ) -> Verdict:
        first_cpus, second_cpus = split_cores()
        log = AccumulatorLog()
        with restrict_thread(first_cpus), use_network_factory(partial(RecordingNetwork, log)):
            first = self._context.evaluate_gates(commitment, payload, None, thread_count, cache)
        verify_blob(commitment.payload, payload)
        return self._repeat_gates(first, commitment, payload, thread_count, second_cpus, log)

    def evaluate_submission(
        self,
        slot: Slot,
        payload: Bytes,
        answers: Sequence[Bytes],
        thread_count: int,
        gate_verdict: Verdict | None,
        cache: DecodingCache | None = None,
    ) -> Verdict:
        """Only a refusal repeats the audit: a random error does not make false answers satisfy its equations."""
        commitment = slot.commitment.message
        arguments = commitment, payload, answers, None, thread_count, gate_verdict
        first_cpus, second_cpus = split_cores()
        log = AccumulatorLog()
        with restrict_thread(first_cpus), use_network_factory(partial(RecordingNetwork, log)):
            first = self._context.evaluate_submission(*arguments, cache)
        verify_blob(commitment.payload, payload)
        if first != gate_verdict and first.refusal is None:
            self._repeat_gates(first, commitment, payload, thread_count, second_cpus, log)
        elif first != gate_verdict:
            for blob, answer in zip(slot.answers, answers, strict=True):
                verify_blob(blob, answer)
            with restrict_thread(second_cpus):
                _require_equal_verdicts(commitment, first, self._context.evaluate_submission(*arguments))
        self._context.verify_verdict_inputs()
        return first

    def _repeat_gates(
        self,
        first: Verdict,
        commitment: Commitment,
        payload: Bytes,
        thread_count: int,
        cpus: Set[int],
        log: AccumulatorLog,
    ) -> Verdict:
        evaluate = partial(self._context.evaluate_gates, commitment, payload, self._partial_sum, thread_count)
        with restrict_thread(cpus):
            try:
                with use_network_factory(partial(CheckingNetwork, log)):
                    second = evaluate()
            except ProductCheckError:  # It precedes the addition to the sum.
                second = evaluate()
        if second != first and second.refusal is None:
            self.is_sum_damaged = True
        return _require_equal_verdicts(commitment, first, second)


def _require_equal_verdicts(commitment: Commitment, first: Verdict, second: Verdict) -> Verdict:
    if first != second:
        raise IntegrityError(
            f"two evaluations of the delta of {commitment.participant} in round {commitment.round_number} differ: "
            f"{first.without_sketch()} and {second.without_sketch()}; test this machine's memory"
        )
    return first
