"""The state of a scripted coordinator. Tests open and end its rounds, and can make it break its promises."""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from coframe.aggregation.update import OuterStep
from coframe.alignment.frames import fold_layers
from coframe.alignment.procrustes import IDENTITY
from coframe.formats import get_round_format
from coframe.model.layout import split_layers
from coframe.protocol.api import Challenge, RoundOutcome, SubmissionStatus
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.challenges import derive_challenge_key, derive_challenge_seed, prove_challenge
from coframe.protocol.encoding import encode_message, hash_message
from coframe.protocol.entry_proofs import EntryIndex
from coframe.protocol.errors import Reason
from coframe.protocol.members import Roster
from coframe.protocol.pool_config import PoolConfig
from coframe.protocol.readers import ReaderHistory
from coframe.protocol.report_proofs import ReportIndex
from coframe.protocol.rounds import (
    ZERO_DIGEST,
    Commitment,
    Receipt,
    Refusal,
    Revision,
    RoundRecord,
    RoundReport,
    RoundResult,
    Submission,
    Verdict,
    derive_trace_context,
    hash_round_secret,
    select_accepted,
)
from coframe.protocol.signatures import Signed, SigningKey
from coframe.protocol.trust import TrustChain
from tests.site.mock_log import MockLog

ROUND_SECRET = "5" * 64


@dataclass
class Slot:
    commitment: Signed[Commitment]
    payload: bytes | None = None
    answers: list[bytes] = field(default_factory=list)


class MockPool:
    """A pool with one site and a quorum of 0. Its updates are random."""

    def __init__(self, config: PoolConfig, assets: bytes, weights: np.ndarray, roster: Roster) -> None:
        self.key = SigningKey(bytes(32))
        self.trust_chain: TrustChain | None = None
        self.config = config
        self.next_config: PoolConfig | None = None  # None stands for ``config``.
        self.roster = roster
        self.blobs: dict[str, bytes] = {}
        self.records: list[RoundRecord] = []
        self.results: dict[int, tuple[RoundResult, Revision | None]] = {}
        self.slots: dict[int, Slot] = {}
        self.indices: dict[int, ReportIndex | EntryIndex] = {}
        self.proof_changes: dict[str, object] = {}
        self.has_capacity = True
        self.reader_history = ReaderHistory((), (), {})
        self.challenge_secret = ROUND_SECRET
        # Everything that the site ever sent, including what the pool refused.
        self.received_commitments: dict[int, set[str]] = defaultdict(set)
        self.received_answers: dict[tuple[int, int], set[bytes]] = defaultdict(set)
        self.add_blob(assets)
        config_blob = self.add_blob(encode_message(config))
        genesis_weights = self.add_blob(weights.tobytes(), BlobKind.REVISION)
        self.revisions = [Revision(0, ZERO_DIGEST, 0, config_blob, ZERO_DIGEST, 0, genesis_weights, None)]
        self.log = MockLog(self.key)
        self._generator = np.random.default_rng(1)

    def add_blob(self, data: bytes, kind: BlobKind = BlobKind.RECORD) -> BlobRef:
        blob = describe_blob(kind, 0, data)
        self.blobs[blob.digest] = data
        return blob

    def get_weights(self, revision_number: int) -> np.ndarray:
        return np.frombuffer(self.blobs[self.revisions[revision_number].weights.digest], np.int32)

    def open_round(self, base_revision: int = -1, deadline_ms: int = 60_000) -> RoundRecord:
        parent, base = self.revisions[-1], self.revisions[base_revision]
        record = RoundRecord(
            pool=self.key.public_key,
            round_number=len(self.records) + 1,
            parent_revision=parent.number,
            parent_hash=hash_message(parent),
            base_revision=base.number,
            base_weights=base.weights,
            best_revision=base.number,
            best_weights=base.weights,
            config=self.add_blob(encode_message(self.config)),
            roster=self.add_blob(encode_message(self.roster)),
            quorum=self.config.rounds.quorum,
            deadline_ms=deadline_ms,
            secret_hash=hash_round_secret(ROUND_SECRET),
            challenge_key=derive_challenge_key(self.config.version, ROUND_SECRET),
            version=self.config.version,
        )
        self.records.append(record)
        self.log.append_entry()
        return record

    def end_round(self, is_published: bool = True, omit_submission: bool = False) -> None:
        record = self.records[-1]
        slot = self.slots.get(record.round_number)
        submissions = ()
        if slot is not None and slot.payload is not None and not omit_submission:
            refusal = None if len(slot.answers) == EXCHANGE_COUNT else Refusal(Reason.AUDIT_TIMEOUT, "no answer")
            submissions = (Submission(slot.commitment, (), Verdict(refusal), 0),)
        revision, skip = None, Refusal(Reason.BELOW_QUORUM, "0 accepted deltas, expected 1")
        if is_published:
            revision, skip = self._create_revision(record, submissions), None
            self.revisions.append(revision)
        report = RoundReport(record, ROUND_SECRET, submissions, revision, skip, None, 0, {}, record.version)
        rules = get_round_format(record.version).records
        result = rules.build_result(report, self.add_blob(encode_message(report)), self.revisions[-1])
        self.indices[record.round_number] = rules.index_type(report)
        self.results[record.round_number] = (result, revision)
        self.log.append_entry(revision)

    def publish_revisions(self, count: int) -> None:
        for _ in range(count):
            self.open_round()
            self.end_round()

    def _create_revision(self, record: RoundRecord, submissions: tuple[Submission, ...]) -> Revision:
        base = self.get_weights(record.base_revision)
        sums = self._generator.integers(-1000, 1000, len(base), np.int32)
        codec = get_round_format(record.version).combining.update_codec
        update = bytes(codec.encode_part(sums, base, OuterStep(1 << 24, 0, 4)))
        weights_blob = self.add_blob(codec.apply_update(base, update).tobytes(), BlobKind.REVISION)
        return get_round_format(record.version).records.build_revision(
            record, select_accepted(submissions), self.add_blob(update, BlobKind.REVISION), weights_blob
        )

    def build_challenge(self, round_number: int, exchange_index: int) -> Challenge:
        slot, secret = self.slots[round_number], self.challenge_secret
        commitment = slot.commitment.message
        answers = [describe_blob(BlobKind.SUBMISSION, round_number, answer) for answer in slot.answers[:exchange_index]]
        proofs = tuple(prove_challenge(secret, commitment, answers[:count]).hex() for count in range(len(answers) + 1))
        seed = derive_challenge_seed(self.config.version, secret, commitment, answers)
        return Challenge(exchange_index, seed.hex(), 60_000, proofs)

    def get_status(self, round_number: int, upload_offset: int = 0) -> SubmissionStatus:
        slot = self.slots[round_number]
        commitment_hash = hash_message(slot.commitment.message)
        receipt = challenge = None
        if slot.payload is not None:
            receipt = self.key.sign_message(Receipt(round_number, slot.commitment.message.participant, commitment_hash))
            if (index := len(slot.answers)) < EXCHANGE_COUNT and round_number not in self.results:
                challenge = self.build_challenge(round_number, index)
        return SubmissionStatus(commitment_hash, upload_offset, receipt, challenge, None)

    def get_outcome(self, round_number: int) -> RoundOutcome:
        result, revision = self.results[round_number]
        is_saved = round_number in self.slots and self.slots[round_number].payload is not None
        return RoundOutcome(
            self.key.sign_message(result),
            None if revision is None else self.key.sign_message(revision),
            self.get_status(round_number) if is_saved else None,
        )

    def verify_audit(self, round_number: int, frame: np.ndarray = IDENTITY) -> None:
        """Raise unless the round's transcript proves training from its base weights in ``frame``."""
        config, record, slot = self.config, self.records[round_number - 1], self.slots[round_number]
        get_round_format(config.version).audit.verify_transcript(
            config.model,
            config.recipe,
            config.audit,
            fold_layers(config.model, split_layers(config.model, self.get_weights(record.base_revision)), frame),
            get_round_format(config.version).combining.parse_payload(config.model, slot.payload, config.recipe).delta,
            slot.commitment.message.trace_root,
            derive_trace_context(record, slot.commitment.message.participant),
            [bytes.fromhex(self.build_challenge(round_number, index).seed) for index in range(EXCHANGE_COUNT)],
            slot.answers,
        )

    def is_audited(self, round_number: int) -> bool:
        return round_number in self.slots and len(self.slots[round_number].answers) == EXCHANGE_COUNT


async def wait_until(condition: Callable[[], object], timeout_s: float = 60) -> None:
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.005)
