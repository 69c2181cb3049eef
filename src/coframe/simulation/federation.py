"""Rounds in one process, through the same ``RoundContext`` that nodes use, with no network or disk."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace
from numpy.typing import NDArray

from coframe.aggregation.assets import decode_assets, decode_withheld_episodes
from coframe.aggregation.context import RoundContext
from coframe.aggregation.definition import PoolDefinition
from coframe.aggregation.partial_sum import PartialSum
from coframe.alignment import Rotation, fold_rotation, get_identity
from coframe.concurrency.resources import count_available_cores
from coframe.formats import get_round_format
from coframe.formats.loading import create_round_context
from coframe.model.data import Transitions, TransitionSource
from coframe.model.step_table import BATCH_SIZE
from coframe.model.trainer import Observer, train
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.encoding import Bytes, derive_bytes, encode_message
from coframe.protocol.gate_config import GateConfig, GateHistory, Measurements, RoundMetrics, RoundReview, Vote
from coframe.protocol.organizations import find_quorum_shortfall
from coframe.protocol.rounds import ZERO_DIGEST, Refusal, RoundRecord, Verdict, hash_round_secret

_NO_PAYLOAD = describe_blob(BlobKind.SUBMISSION, 0, b"")


def get_participant(seed: bytes) -> str:
    """Return the name of the site that submits with ``seed``, whose first 8 bytes are the same in every round."""
    return f"site-{seed[:8].hex()}"


class FederatedSite(Protocol):
    def submit_delta(self, context: RoundContext, partial_sum: PartialSum, seed: bytes) -> Verdict: ...


@dataclass(frozen=True)
class TrainingSite:
    """A site that trains correctly on ``source``. Its audit would pass, so none is run."""

    source: TransitionSource
    frame: Rotation | None = None  # None is the base frame.
    thread_count: int = 1
    observer: Observer | None = field(default=None, kw_only=True)

    def get_frame(self, context: RoundContext) -> Rotation:
        return get_identity(context.config.model.get_latent_width()) if self.frame is None else self.frame

    def prepare_training(self, context: RoundContext, seed: bytes) -> tuple[NDArray[np.int32], Transitions]:
        """Return the starting weights and the batches."""
        start_weights = context.base_weights
        if self.frame is not None:
            start_weights = fold_rotation(context.config.model, start_weights, self.frame)
        return start_weights, self.source.sample_transitions(context.config.recipe.local_steps * BATCH_SIZE, seed)

    def submit_delta(self, context: RoundContext, partial_sum: PartialSum, seed: bytes) -> Verdict:
        config = context.config
        start_weights, transitions = self.prepare_training(context, seed)
        delta = train(config.model, config.recipe, start_weights, transitions, self.observer, self.thread_count)
        delta -= start_weights
        payload = context.rules.build_payload(config, context.assets, self.get_frame(context), start_weights, delta)
        vote = self.cast_vote(context)
        return context.evaluate_without_audit(payload, partial_sum, seed, get_participant(seed), approves_base=vote)

    def cast_vote(self, context: RoundContext) -> Vote | UnsetType:
        """A site without held-out episodes abstains."""
        return UNSET


class SiteResult(NamedTuple):
    verdict: Verdict
    participant: str = ""
    payload: BlobRef = _NO_PAYLOAD


class FederatedRound(NamedTuple):
    verdicts: list[Verdict]  # In the order of the sites.
    metrics: RoundMetrics | None  # None below the quorum.
    skip: Refusal | None


class _StoredRevision(NamedTuple):
    number: int
    blob: BlobRef
    weights: NDArray[np.int32]


def _store_revision(number: int, weights: NDArray[np.int32]) -> _StoredRevision:
    return _StoredRevision(number, describe_blob(BlobKind.REVISION, number, weights.view(np.uint8).data), weights)


def _list_accepted(verdicts: Sequence[Verdict]) -> list[SiteResult]:
    return [
        SiteResult(verdict, get_participant(index.to_bytes(8)))
        for index, verdict in enumerate(verdicts)
        if verdict.refusal is None
    ]


def create_plain_average(gates: GateConfig) -> GateConfig:
    """Return the control for ``gates``: the same outer step, with no alignment, clip, weighting or refusal."""
    outer_step = {
        name: getattr(gates, name) for name in ("outer_rate", "weight_decay", "full_rate_revisions", "momentum")
    }
    return GateConfig(**outer_step, is_aligned=False)


class Federation:
    """A pool whose results depend only on ``definition``, ``seed`` and the sites. ``gates`` replaces the pool's."""

    def __init__(
        self, definition: PoolDefinition, seed: int, thread_count: int | None = None, gates: GateConfig | None = None
    ) -> None:
        self.config = replace(definition.config, gates=gates or definition.config.gates)
        self.assets = decode_assets(definition.assets_bytes)
        self.withheld = decode_withheld_episodes(definition.withheld_bytes) if definition.withheld_bytes else None
        self._seed, self._thread_count = seed, thread_count or count_available_cores()
        self._round_number = 0
        self._head = self._best = _store_revision(0, definition.genesis_weights)
        self._partial_sum: PartialSum | None = None
        self._payloads: dict[Measurements | None, Bytes] = {}  # Of the open round's accepted deltas.
        self._blobs: dict[BlobRef, Bytes] = {}  # Those that the shares name.
        self._update: BlobRef | None = None  # Of the latest round.
        self._omitted_sites: list[str] = []  # Of the latest round that was combined.
        self.review = RoundReview({}, GateHistory())  # Of the latest round.

    @property
    def weights(self) -> NDArray[np.int32]:
        """The weights of the newest revision."""
        return self._head.weights

    def open_round(self) -> RoundContext:
        self._round_number += 1
        secret = derive_bytes("federation secret", f"{self._seed} {self._round_number}".encode()).hex()
        head, best, policy = self._head, self._best, self.config.rounds
        base = best if self.review.history.reverts_to_best else head
        has_momentum = base is head and get_round_format(self.config.version).combining.has_momentum
        update = self._update if has_momentum else None
        record = RoundRecord(
            pool=ZERO_DIGEST,
            round_number=self._round_number,
            parent_revision=head.number,
            parent_hash=head.blob.digest,
            base_revision=base.number,
            base_weights=base.blob,
            best_revision=best.number,
            best_weights=best.blob,
            config=describe_blob(BlobKind.RECORD, 0, encode_message(self.config)),
            roster=describe_blob(BlobKind.RECORD, 0, b""),
            quorum=policy.quorum,
            deadline_ms=policy.deadline_ms,
            secret_hash=hash_round_secret(secret),
            version=self.config.version,
            history=self.review.history,
            previous_update=update or UNSET,
        )
        context = create_round_context(
            self.config,
            self.assets,
            record,
            secret,
            base.weights,
            best.weights,
            self.withheld,
            self._blobs[update] if update else None,
        )
        self._payloads.clear()
        context.on_delta_accepted = self._store_payload
        return context

    def _store_payload(self, verdict: Verdict, payload: Bytes) -> None:
        self._payloads[verdict.measurements] = payload

    def assign_partial_sums(self, context: RoundContext, site_count: int) -> list[PartialSum]:
        """Return the sum that each site adds to."""
        self._partial_sum = context.create_partial_sum(self._partial_sum)
        return [self._partial_sum] * site_count

    def combine_sums(
        self, context: RoundContext, partial_sums: Sequence[PartialSum], verdicts: Sequence[Verdict]
    ) -> tuple[memoryview, int]:
        """Return the update and its checksum."""
        (stripe,) = context.split_stripes(1)
        accepted = _list_accepted(verdicts)
        payloads = [self._payloads[entry.verdict.measurements] for entry in context.list_capped_deltas(accepted)]
        self._omitted_sites = self._list_refused_references(context, accepted)
        terms = context.list_fill_terms(accepted, self._omitted_sites)
        fills = context.create_partial_sum() if terms else None
        blobs = self._blobs | {context.record.base_weights: context.base_weights.data.cast("B")}
        for term in terms:
            context.add_fill_term(term, blobs[term.blob], fills)
        return context.combine_stripe(stripe, list(set(partial_sums)), accepted, payloads, fills)

    def _list_refused_references(self, context: RoundContext, accepted: Sequence[SiteResult]) -> list[str]:
        """An omission raises the other sites' limits, so that a further reference delta can become a term."""
        shares, omitted_sites = context.record.get_history().shares, list[str]()
        while shares:
            blobs = {term.blob for term in context.list_fill_terms(accepted, omitted_sites)}
            references = {site: share.payload for site, share in shares.sites.items() if share.payload in blobs}
            refused = {site for site, blob in references.items() if context.check_reference(self._blobs[blob])}
            if refused <= set(omitted_sites):
                break
            omitted_sites = sorted({*omitted_sites, *refused})
        return omitted_sites

    def run_round(self, sites: Sequence[FederatedSite]) -> FederatedRound:
        context = self.open_round()
        partial_sums = self.assign_partial_sums(context, len(sites))
        seeds = [
            index.to_bytes(8) + derive_bytes("federation batches", f"{self._seed} {self._round_number}".encode())
            for index in range(len(sites))
        ]

        def submit_delta(index: int) -> Verdict:
            return sites[index].submit_delta(context, partial_sums[index], seeds[index])

        with ThreadPoolExecutor(self._thread_count) as executor:
            verdicts = list(executor.map(submit_delta, range(len(sites))))
        result = self._end_round(context, partial_sums, verdicts)
        verdicts_by_site = dict(zip(map(get_participant, seeds), verdicts, strict=True))
        review = context.rules.review_round(self.config.gates, context.record, verdicts_by_site, result.metrics)
        self.review = self._review_shares(context, review, verdicts, result.metrics) or self.review
        return result

    def _store_blob(self, kind: BlobKind, content: Bytes) -> BlobRef:
        self._blobs[blob := describe_blob(kind, self._round_number, content)] = content
        return blob

    def _review_shares(
        self,
        context: RoundContext,
        review: RoundReview | UnsetType,
        verdicts: list[Verdict],
        metrics: RoundMetrics | None,
    ) -> RoundReview | UnsetType:
        accepted = [
            entry._replace(payload=self._store_blob(BlobKind.SUBMISSION, self._payloads[entry.verdict.measurements]))
            for entry in _list_accepted(verdicts)
            if context.rules.has_steady_shares
        ]
        review = context.review_shares(review, accepted, self._update, metrics, self._omitted_sites)
        shares = review and review.history.shares
        kept = [*(shares.list_blobs(shares.sites) if shares else ()), self._update]
        self._blobs = {blob: self._blobs[blob] for blob in kept if blob}
        return review

    def _end_round(
        self, context: RoundContext, partial_sums: Sequence[PartialSum], verdicts: list[Verdict]
    ) -> FederatedRound:
        accepted, self._update = _list_accepted(verdicts), None
        if (shortfall := find_quorum_shortfall(verdicts, context.record.quorum)) is not None:
            return FederatedRound(verdicts, None, shortfall)
        update, checksum = self.combine_sums(context, partial_sums, verdicts)
        unhalved = context.finish_revision(update, [checksum], accepted)
        final_update, finished = context.halve_update(update, unhalved, accepted)
        if finished.skip is None:
            self._head = _store_revision(self._head.number + 1, finished.weights)
            self._update = self._store_blob(BlobKind.REVISION, final_update)
        if finished.is_new_best:
            self._best = self._head
        return FederatedRound(verdicts, finished.metrics, finished.skip)
