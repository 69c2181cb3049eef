"""The revision function. Nodes, replay and calibration all call it, and it depends only on its arguments."""

from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import nullcontext
from dataclasses import dataclass
from functools import cache, partial
from typing import Literal, NamedTuple, Protocol, TypeVar, cast

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.aggregation import _native
from coframe.aggregation.assets import PoolAssets
from coframe.aggregation.delta_audit import DeltaAudit
from coframe.aggregation.gates import check_frame, compute_reputation, describe_excess
from coframe.aggregation.input_checksum import ChangedInputError, InputChecksum
from coframe.aggregation.interfaces import AppliedRevision, DeltaGates, GatedDelta, References, RevisionCheck
from coframe.aggregation.interfaces import FinishedRevision as FinishedRevision
from coframe.aggregation.networks import DeltaLayers, Layers
from coframe.aggregation.partial_sum import (
    CHECKSUM_MODULUS,
    MAX_CONTRIBUTION_COUNT,
    Contribution,
    PartialSum,
    Stripe,
    add_contribution,
    add_contribution_part,
    add_packed_sums,
    add_update,
    split_export,
    split_stripes,
)
from coframe.aggregation.payload import Payload
from coframe.aggregation.rules import CombiningRules
from coframe.aggregation.shares import (
    AcceptedDelta,
    FillTerm,
    compute_fill_weights,
    describe_mean,
    get_steady_weight,
    list_fill_terms,
    select_shares,
    update_shares,
)
from coframe.aggregation.site_votes import count_objections, count_votes
from coframe.aggregation.threads import SEGMENT_LENGTH, map_in_threads
from coframe.aggregation.update import CHUNK_LENGTH, FACTOR_BITS, OuterStep
from coframe.aggregation.weight_cap import cap_weights
from coframe.audit.scheme import AuditScheme
from coframe.audit.short_calls import serialize_short_calls
from coframe.model.data import Episodes
from coframe.model.rounding import DeltaLayer
from coframe.protocol.blobs import BlobKind, BlobRef, verify_blob
from coframe.protocol.buffers import allocate_buffer
from coframe.protocol.challenges import RoundSecret, derive_gate_seed
from coframe.protocol.encoding import Bytes, derive_bytes, hash_message
from coframe.protocol.errors import CoframeError, IntegrityError, Reason, RefusalError
from coframe.protocol.gate_config import FULL_WEIGHT, Measurements, RoundMetrics, RoundReview, Vote
from coframe.protocol.members import Roster
from coframe.protocol.organizations import divide_weight, merge_votes
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.rounds import (
    Commitment,
    Refusal,
    RoundRecord,
    Verdict,
)

_PUBLICATION_THREAD_COUNT = 8  # Every site waits for the revision, and the evaluator threads are idle by then.
_MIN_THREADED_WEIGHTS = 1 << 20


class Decided(Protocol):
    """A ``Submission``, or anything else with a verdict."""

    @property
    def participant(self) -> str: ...

    @property
    def payload(self) -> BlobRef: ...

    @property
    def verdict(self) -> Verdict: ...


DecidedT = TypeVar("DecidedT", bound=Decided)


class ResultInputs(NamedTuple):
    """What a revision depends on, and no verdict does."""

    best_weights: NDArray[np.int32]  # Not retained.
    withheld: Episodes | None = None  # The content of ``config.withheld``.
    previous_update: Bytes | None = None  # The content of ``record.previous_update``.


@dataclass
class DecodingCache:
    """Lets ``evaluate_submission`` reuse what ``evaluate_gates`` has decoded from the same payload."""

    entry: tuple[Payload, Layers] | None = None  # With the base weights in the payload's frame.


def _list_measurements(accepted: Sequence[Decided]) -> list[Measurements]:
    verdicts = [submission.verdict for submission in accepted]
    measurements = [verdict.measurements for verdict in verdicts if verdict.measurements and not verdict.refusal]
    if len(measurements) != len(accepted):
        raise IntegrityError(f"{len(measurements)} of {len(accepted)} submissions have an accepting verdict")
    if len(accepted) > MAX_CONTRIBUTION_COUNT:
        raise CoframeError(f"a round has {len(accepted)} accepted deltas, limit {MAX_CONTRIBUTION_COUNT}")
    return measurements


class RoundContext:
    """Everything that one round's verdicts and revision depend on. Thread-safe.

    The constructor computes the per-round references, so call ``create_round_context`` when the round opens.
    Without ``result_inputs`` it computes only verdicts and partial sums.
    """

    def __init__(
        self,
        rules: CombiningRules,
        audit: AuditScheme,
        config: PoolConfig,
        assets: PoolAssets,
        record: RoundRecord,
        secret: RoundSecret,
        base_weights: NDArray[np.int32],
        result_inputs: ResultInputs | None,
    ) -> None:
        self.config, self.assets, self.record, self.secret = config, assets, record, secret
        self.rules, self.audit, self.base_weights = rules, audit, base_weights
        self._gate_seed = derive_gate_seed(record, secret)
        self._checksum_key = int.from_bytes(derive_bytes("checksum key", self._gate_seed, length=4), "little")
        self._gates = self._create_gates()
        self._verdict_inputs = InputChecksum(self._gates)
        self._result_check: RevisionCheck | None = None
        self._previous_chunks: list[memoryview] = []  # The previous update from each chunk on.
        self._previous_sketch: bytes | UnsetType = UNSET
        # For a caller without a blob store. It receives the payload of each delta that the gates accept.
        self.on_delta_accepted: Callable[[Verdict, Bytes], None] = lambda _verdict, _payload: None
        if result_inputs is not None:
            best_weights, withheld, previous_update = result_inputs
            references = References(
                base_weights, best_weights, self._gates.base_embeddings, withheld or assets.validation
            )
            self._result_check = rules.result_check_type(config, assets, record, self._gate_seed, references)
            if previous_update is not None:
                offsets = rules.update_codec.list_chunk_offsets(previous_update, len(base_weights))
                self._previous_chunks = [memoryview(previous_update)[offset:] for offset in offsets]
                self._previous_sketch = self._gates.sketch_update(rules.update_codec, previous_update)
        self._result_inputs = InputChecksum(self._result_check)

    def _create_gates(self) -> DeltaGates:
        seed, history = self._gate_seed, self.record.get_history()
        return self.rules.gates_type(self.config, self.assets, self.base_weights, seed, history)

    def confirm_references(self) -> None:
        """Raise ``IntegrityError`` unless a second computation gives the references that every verdict depends on."""
        gates = self._create_gates()
        has_equal_arrays = InputChecksum(gates).expected == self._verdict_inputs.expected
        if not has_equal_arrays or gates.get_scalar_references() != self._gates.get_scalar_references():
            raise IntegrityError(
                f"two computations of the gates' references of round {self.record.round_number} differ; test this "
                "machine's memory"
            )

    def verify_verdict_inputs(self) -> None:
        """Raise ``ChangedInputError`` if the base weights or the gates' references have changed in memory."""
        if self._verdict_inputs.has_changed():
            raise ChangedInputError(
                f"the base weights or the gates' references of round {self.record.round_number} have changed in "
                "memory; test this machine's memory"
            )

    def evaluate_submission(
        self,
        commitment: Commitment,
        payload: Bytes,
        answers: Sequence[Bytes],
        partial_sum: PartialSum | None,
        thread_count: int = 1,
        gate_verdict: Verdict | None = None,
        cache: DecodingCache | None = None,
    ) -> Verdict:
        """Audit, align and gate a delta, and add it to ``partial_sum`` if it is accepted.

        The caller has checked the commitment's record and payload hashes. No ``payload`` or ``answers`` raises.
        The verdict does not depend on ``thread_count``. Above 1, the audit runs on one more thread, beside the gates.
        With ``gate_verdict``, the result of ``evaluate_gates``, only the audit runs, and ``partial_sum`` is unchanged.
        """

        def audit_delta() -> None:
            audit = DeltaAudit(self.audit, self.config, self.secret, commitment, commitment.trace_context, self.record)
            # The gates refuse a sheared frame, with the more useful reason.
            if check_frame(parsed.frame) is None:
                audit.verify_answers(start_layers, parsed, answers)

        thread_count, delta_id = self._limit_thread_count(thread_count), bytes.fromhex(hash_message(commitment))
        try:
            parsed, start_layers = self._decode_payload(payload, thread_count, cache)
            if gate_verdict is not None:
                audit_delta()
                return gate_verdict
            steps: list[Callable[[], object]] = [
                audit_delta,
                partial(self._check_delta, parsed, start_layers, delta_id, commitment.participant, thread_count),
            ]
            _, gated = map_in_threads(
                lambda run_step: run_step(), steps, thread_count
            )  # A failed audit takes precedence.
        except RefusalError as error:
            return Verdict(Refusal(error.reason, error.message))
        return self._add_gated_delta(
            cast(GatedDelta, gated),
            payload,
            partial_sum,
            thread_count,
            commitment.participant,
            commitment.approves_base,
        )

    def evaluate_gates(
        self,
        commitment: Commitment,
        payload: Bytes,
        partial_sum: PartialSum | None,
        thread_count: int = 1,
        cache: DecodingCache | None = None,
    ) -> Verdict:
        """Return the verdict that a passed audit would give. If the audit fails, the caller must remove the delta."""
        delta_id = bytes.fromhex(hash_message(commitment))
        try:
            return self.evaluate_without_audit(
                payload, partial_sum, delta_id, commitment.participant, thread_count, commitment.approves_base, cache
            )
        except RefusalError as error:
            return Verdict(Refusal(error.reason, error.message))

    def evaluate_without_audit(
        self,
        payload: Bytes,
        partial_sum: PartialSum | None = None,
        delta_id: bytes = b"",
        participant: str = "",
        thread_count: int = 1,
        approves_base: Vote | UnsetType = UNSET,
        cache: DecodingCache | None = None,
    ) -> Verdict:
        """Run only the gates, for a delta that the caller trained. ``delta_id`` replaces the commitment's hash."""
        thread_count = self._limit_thread_count(thread_count)
        parsed, start_layers = self._decode_payload(payload, thread_count, cache)
        try:
            gated = self._check_delta(parsed, start_layers, delta_id, participant, thread_count)
        except RefusalError as error:
            return Verdict(Refusal(error.reason, error.message))
        return self._add_gated_delta(gated, payload, partial_sum, thread_count, participant, approves_base)

    def add_delta(
        self,
        commitment: Commitment,
        payload: Bytes,
        measurements: Measurements,
        partial_sum: PartialSum,
        sign: Literal[1, -1] = 1,
        thread_count: int = 1,
    ) -> None:
        """Add an accepted delta to ``partial_sum`` without audit or gates, or remove it if ``sign`` is -1."""
        subject, thread_count = f"the delta of {commitment.participant}", self._limit_thread_count(thread_count)
        self._add_payload(subject, payload, measurements, partial_sum, sign, thread_count)

    def create_partial_sum(self, recycled: PartialSum | None = None) -> PartialSum:
        """Return an empty sum. It reuses the memory of ``recycled``, which no other thread may still use."""
        if recycled is not None and recycled.parameter_count == len(self.base_weights):
            recycled.clear()
            return recycled
        return PartialSum(len(self.base_weights))

    def split_stripes(self, count: int) -> list[Stripe]:
        return split_stripes(len(self.base_weights), count, self.rules.update_codec.stripe_multiple)

    def list_capped_deltas(self, accepted: Sequence[DecidedT]) -> list[DecidedT]:
        """Return the entries whose weight exceeds the round's cap. ``combine_stripe`` needs their payloads."""
        rows = zip(accepted, _list_measurements(accepted), self._cap_weights(accepted), strict=True)
        return [entry for entry, measured, weight in rows if weight < measured.weight]

    def list_fill_terms(
        self, accepted: Sequence[Decided], omitted_sites: Collection[str] = (), total_weight: int | None = None
    ) -> list[FillTerm]:
        """Return what keeps the sites' shares steady, without the references of ``omitted_sites``.

        The total weight limits the fills. ``total_weight`` replaces that of ``accepted``.
        """
        fill_weights = self._compute_fill_weights(accepted, omitted_sites, total_weight)
        return list_fill_terms(self.config.gates, self.record, fill_weights)

    def check_reference(self, payload: Bytes) -> Refusal | None:
        """Return why the round must omit the reference delta ``payload``, or None if it can combine it."""
        return self._align_reference(payload)[0]

    def add_fill_term(self, term: FillTerm, content: Bytes, fills: PartialSum | None, thread_count: int = 1) -> int:
        """Add ``term``, whose blob has ``content``, to ``fills``. Return the checksum of the addition.

        Raises ``IntegrityError`` for a reference delta that ``check_reference`` refuses.
        """
        thread_count = self._limit_thread_count(thread_count)
        excess_bits = max(0, abs(term.factor).bit_length() - FACTOR_BITS)
        factor, shift = (
            abs(term.factor) >> excess_bits,
            FACTOR_BITS + self.config.gates.contribution_shift - excess_bits,
        )
        contribution = Contribution((), factor, max(0, shift), self._checksum_key, -1 if term.factor < 0 else 1)
        if term.blob.kind is BlobKind.SUBMISSION:
            refusal, layers = self._align_reference(content, thread_count)
            if refusal is not None:
                raise IntegrityError(refusal.message)
        elif term.blob == self.record.base_weights:
            layers = [DeltaLayer(np.frombuffer(content, "<i4"))]
        else:
            parts = self.rules.update_codec.split_update(content, len(self.base_weights), SEGMENT_LENGTH)
            return add_update(contribution, parts, fills, thread_count)
        return add_contribution(contribution._replace(layers=layers), fills, thread_count)

    def combine_stripe(
        self,
        stripe: Stripe,
        partial_sums: Sequence[PartialSum | Bytes],
        accepted: Sequence[Decided],
        capped_payloads: Sequence[Bytes] = (),
        fills: PartialSum | None = None,
    ) -> tuple[memoryview, int]:
        """Return the part of the update blob for ``stripe``, and the checksum of the total of ``partial_sums``.

        Each of ``partial_sums`` is whole, or an export of ``stripe``. ``capped_payloads`` are those of
        ``list_capped_deltas(accepted)``, in its order. The checksum omits ``fills``, the sum of the fill terms.
        """
        parts, step = stripe.split_parts(), self.compute_outer_step(self._sum_weights(accepted))
        whole_sums = [item for item in partial_sums if isinstance(item, PartialSum)]
        exports = [split_export(stripe, item, parts) for item in partial_sums if not isinstance(item, PartialSum)]
        corrections = self._list_cap_corrections(accepted, capped_payloads)

        def combine_part(index: int) -> tuple[Bytes, int]:
            start, end = parts[index]
            sums = add_packed_sums(parts[index], [export[index] for export in exports])
            for whole_sum in whole_sums:
                sums += whole_sum.get_sums(parts[index])
            checksum = _native.compute_checksum(sums, start, self._checksum_key)
            if fills is not None:
                sums += fills.get_sums(parts[index])
            for correction in corrections:
                add_contribution_part(correction, parts[index], sums)
            previous = self._previous_chunks[start // CHUNK_LENGTH] if self._previous_chunks else b""
            return self.rules.update_codec.encode_part(sums, self.base_weights[start:end], step, previous), checksum

        updates, checksums = zip(
            *map_in_threads(combine_part, range(len(parts)), _PUBLICATION_THREAD_COUNT), strict=True
        )
        return memoryview(b"".join(updates)), sum(checksums) % CHECKSUM_MODULUS

    def verify_inputs(self) -> None:
        """Raise ``IntegrityError`` if the base weights or the previous update have changed in memory."""
        verify_blob(self.record.base_weights, self.base_weights.data.cast("B"))
        if self.record.previous_update and self._previous_chunks:
            verify_blob(self.record.previous_update, self._previous_chunks[0])

    def finish_revision(
        self,
        update: Bytes,
        stripe_checksums: Iterable[int],
        accepted: Sequence[Decided],
        out: NDArray[np.int32] | None = None,
    ) -> FinishedRevision:
        return self.validate_revision(self.apply_revision(update, stripe_checksums, accepted, out), accepted)

    def apply_revision(
        self,
        update: Bytes,
        stripe_checksums: Iterable[int],
        accepted: Sequence[Decided],
        out: NDArray[np.int32] | None = None,
    ) -> AppliedRevision:
        """Apply ``update`` to the base weights. ``out`` receives the result, and is not ``base_weights``.

        Raises ``IntegrityError`` unless the partial sums held each accepted delta exactly once.
        """
        measurements = _list_measurements(accepted)
        actual = sum(stripe_checksums) % CHECKSUM_MODULUS
        if actual != (expected := sum(entry.checksum for entry in measurements) % CHECKSUM_MODULUS):
            raise IntegrityError(
                f"the partial sums have checksum {actual}, expected {expected} from {len(accepted)} accepted verdicts"
            )
        return self._apply_update(update, np.empty(len(self.base_weights), np.int32) if out is None else out)

    def validate_revision(self, applied: AppliedRevision, accepted: Sequence[Decided]) -> FinishedRevision:
        """Measure the new weights, and decide whether the round publishes them. May raise ``ChangedInputError``."""
        thread_count = self._limit_thread_count(_PUBLICATION_THREAD_COUNT)
        votes = merge_votes(_list_measurements(accepted))
        is_approved, objection = count_votes(votes, self.record.quorum), count_objections(votes, self.record.quorum)
        total_weight = self._sum_weights(accepted)
        finished = self._get_result_check().validate_revision(applied, total_weight, thread_count, is_approved)
        update_effect = self._gates.measure_update_effect(applied.weights, thread_count)
        self.verify_verdict_inputs()
        if self._result_inputs.has_changed():
            raise ChangedInputError(
                f"the references of the result's check in round {self.record.round_number} have changed in memory; "
                "test this machine's memory"
            )
        metrics = replace(
            finished.metrics, update_effect=update_effect, previous_sketch=self._previous_sketch, objection=objection
        )
        return finished._replace(metrics=metrics, is_new_best=finished.is_new_best and objection is UNSET)

    def halve_update(
        self, update: Bytes, finished: FinishedRevision, accepted: Sequence[Decided]
    ) -> tuple[Bytes, FinishedRevision]:
        """Return the round's final update and result. This never writes to ``finished.weights``."""
        updates: list[Bytes] = []

        @cache
        def allocate_weights() -> NDArray[np.int32]:
            """All candidates share them. Most rounds have none."""
            return np.frombuffer(allocate_buffer(finished.weights.nbytes), np.int32)

        def finish_update(halved: Bytes) -> FinishedRevision:
            updates.append(halved)
            return self.validate_revision(self._apply_update(halved, allocate_weights()), accepted)

        halve_update = self.rules.update_codec.halve_update
        update, finished = self._get_result_check().halve_harmful_update(update, finished, halve_update, finish_update)
        if updates and finished.weights is allocate_weights() and update is not updates[-1]:
            self._apply_update(update, finished.weights)
        return update, finished

    def review_shares(
        self,
        review: RoundReview | UnsetType,
        accepted: Sequence[Decided],
        update: BlobRef | None,
        metrics: RoundMetrics | None,
        omitted_sites: Collection[str] = (),
        roster: Roster | None = None,
    ) -> RoundReview | UnsetType:
        """Add the round's fills to ``review``, and the next shares if the round published ``update``.

        ``roster`` binds each new reference delta to its site's key. A simulation has none.
        """
        if review is UNSET or metrics is None or not self.rules.has_steady_shares:
            return review
        fill_weights, history = self._compute_fill_weights(accepted, omitted_sites), review.history
        if update is not None:
            step = self.compute_outer_step(metrics.total_weight)
            mean = describe_mean(self.config.gates, self.record, update, step, metrics)
            keys = roster.public_keys if roster and self.rules.checks_references else {}
            deltas = {
                entry.participant: AcceptedDelta(entry.payload, measured, keys.get(entry.participant, UNSET))
                for entry, measured in zip(accepted, _list_measurements(accepted), strict=True)
            }
            limits_fade = self.rules.ends_harmful_fills
            has_regressed = limits_fade and (metrics.regression or 0) > 0
            shares = update_shares(self.config, history, deltas, mean, omitted_sites, has_regressed, limits_fade)
            history = replace(history, shares=shares)
        return replace(
            review, history=history, fill_weights=fill_weights or UNSET, omitted_sites=tuple(omitted_sites) or UNSET
        )

    def _compute_fill_weights(
        self, accepted: Sequence[Decided], omitted_sites: Collection[str], total_weight: int | None = None
    ) -> dict[str, int]:
        history = self.record.get_history()
        if (shares := select_shares(self.config, history)) is UNSET:
            return {}
        limits = {site: compute_reputation(self.config.gates, penalty) for site, penalty in history.penalties.items()}
        weights = {
            entry.participant: item.weight for entry, item in zip(accepted, _list_measurements(accepted), strict=True)
        }
        for site, affiliation in (self.record.affiliations or {}).items():
            limits[site] = min(limits.get(site, FULL_WEIGHT), get_steady_weight(shares, site)) // affiliation.site_count
        limits |= dict.fromkeys(omitted_sites, 0)
        return compute_fill_weights(
            shares, self.record.round_number, limits, weights, total_weight or self._sum_weights(accepted)
        )

    def _decode_payload(
        self, payload: Bytes, thread_count: int, cache: DecodingCache | None = None
    ) -> tuple[Payload, Layers]:
        cache = cache or DecodingCache()
        if cache.entry is None:
            parsed = self.rules.parse_payload(self.config.model, payload, self.config.recipe, thread_count)
            cache.entry = parsed, self._gates.compute_start_layers(parsed)
        return cache.entry

    def _check_delta(
        self, payload: Payload, start_layers: Layers, delta_id: bytes, participant: str, thread_count: int
    ) -> GatedDelta:
        """A small model's gates are short calls. Other threads meanwhile run audits, which release the GIL once."""
        with serialize_short_calls() if len(self.base_weights) < _MIN_THREADED_WEIGHTS else nullcontext():
            return self._gates.check_delta(payload, start_layers, delta_id, participant, thread_count)

    def _cap_weights(self, accepted: Sequence[Decided]) -> list[int]:
        return cap_weights(_list_measurements(accepted), self.record.quorum, self.rules.compute_weight_cap)

    def _sum_weights(self, accepted: Sequence[Decided]) -> int:
        return sum(self._cap_weights(accepted))

    def _list_cap_corrections(self, accepted: Sequence[Decided], payloads: Sequence[Bytes]) -> list[Contribution]:
        """Return what replaces the contribution of each capped delta by one with its capped weight."""
        rows = zip(_list_measurements(accepted), self._cap_weights(accepted), strict=True)
        capped = [(measurements, weight) for measurements, weight in rows if weight < measurements.weight]
        if len(payloads) != len(capped):
            raise CoframeError(f"capped_payloads has {len(payloads)} entries, expected {len(capped)}")

        def correct_delta(index: int) -> list[Contribution]:
            measured, weight = capped[index]
            layers = self._add_payload("a capped delta", payloads[index], measured, None, 1)
            return [
                self._describe_contribution(layers, measured, -1),
                self._describe_contribution(layers, replace(measured, weight=weight)),
            ]

        pairs = map_in_threads(correct_delta, range(len(capped)), self._limit_thread_count(_PUBLICATION_THREAD_COUNT))
        return [correction for pair in pairs for correction in pair]

    def _align_reference(self, payload: Bytes, thread_count: int = 1) -> tuple[Refusal | None, DeltaLayers]:
        """The residual rises as the base moves away from the delta, and the limit can have been lowered since."""
        alignment, layers = self._gates.align_delta(*self._decode_payload(payload, thread_count))
        if not self.rules.checks_references or alignment.residual <= (limit := self.config.gates.residual_limit):
            return None, layers
        message = describe_excess("the alignment residual of a reference delta", alignment.residual, limit)
        return Refusal(Reason.RESIDUAL_LIMIT, message), layers

    def _add_payload(
        self,
        subject: str,
        payload: Bytes,
        measurements: Measurements,
        partial_sum: PartialSum | None,
        sign: int,
        thread_count: int = 1,
    ) -> DeltaLayers:
        """Return the aligned delta. Raises ``IntegrityError`` unless it has the checksum in ``measurements``."""
        _, layers = self._gates.align_delta(*self._decode_payload(payload, thread_count))
        checksum = add_contribution(self._describe_contribution(layers, measurements, sign), partial_sum, thread_count)
        if checksum != measurements.checksum:
            raise IntegrityError(
                f"{subject} has checksum {checksum}, but its verdict records {measurements.checksum}; the partial sum "
                "is invalid"
            )
        return layers

    def _apply_update(self, update: Bytes, out: NDArray[np.int32]) -> AppliedRevision:
        codec, thread_count = self.rules.update_codec, self._limit_thread_count(_PUBLICATION_THREAD_COUNT)
        return AppliedRevision(out, codec.apply_and_measure_update(self.base_weights, update, out, thread_count))

    def _get_result_check(self) -> RevisionCheck:
        if self._result_check is None:
            raise CoframeError(f"the context of round {self.record.round_number} was created for verdicts only")
        return self._result_check

    def _limit_thread_count(self, thread_count: int) -> int:
        return thread_count if len(self.base_weights) >= _MIN_THREADED_WEIGHTS else 1

    def _add_gated_delta(
        self,
        gated: GatedDelta,
        payload: Bytes,
        partial_sum: PartialSum | None,
        thread_count: int,
        participant: str,
        approves_base: Vote | UnsetType,
    ) -> Verdict:
        verdict, layers = gated
        if verdict.refusal or not verdict.measurements:
            return verdict
        measured = divide_weight(verdict.measurements, (self.record.affiliations or {}).get(participant, UNSET))
        checksum = add_contribution(self._describe_contribution(layers, measured), partial_sum, thread_count)
        verdict = replace(verdict, measurements=replace(measured, checksum=checksum, approves_base=approves_base))
        self.on_delta_accepted(verdict, payload)
        return verdict

    def _describe_contribution(self, layers: DeltaLayers, measurements: Measurements, sign: int = 1) -> Contribution:
        shift = FACTOR_BITS + self.config.gates.contribution_shift
        return Contribution(layers, measurements.weight * measurements.clip, shift, self._checksum_key, sign)

    def compute_outer_step(self, total_weight: int) -> OuterStep:
        return self.rules.compute_outer_step(self.config.gates, self.record, total_weight)
