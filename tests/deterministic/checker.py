"""Checks every commit of the metadata store, and every reply to a site, against the promises."""

import asyncio
from collections import ChainMap, defaultdict
from collections.abc import Mapping

import numpy as np

from coframe.formats import get_round_format
from coframe.node.rounds.cross_check import is_observed_refusal
from coframe.node.state.ledger import (
    INLINE_ANSWER_PREFIX,
    RESULT_PREFIX,
    REVISION_PREFIX,
    SLOT_PREFIX,
    STATE_KEY,
    RoundState,
    Slot,
)
from coframe.node.state.wrong_results import WRONG_RESULT_PREFIX
from coframe.protocol.api import RoundOutcome, SubmissionStatus
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobRef
from coframe.protocol.encoding import decode_message, hash_bytes, hash_message
from coframe.protocol.errors import Reason
from coframe.protocol.rounds import (
    Commitment,
    Revision,
    RoundRecord,
    RoundReport,
    Submission,
    select_accepted,
)
from coframe.protocol.wrong_results import WrongResult
from tests.deterministic.evaluation import ALIGNED_TAG, compute_answer, decode_delta, derive_seed
from tests.deterministic.metadata import Changes
from tests.deterministic.nodes import SimulatedPool
from tests.deterministic.scenario import HONEST_BEHAVIORS, Behavior

PENALIZED_REASONS = (Reason.AUDIT_FAILED, Reason.AUDIT_TIMEOUT)


def _has_inline_content(records: Mapping[str, bytes | None], answer: BlobRef) -> bool:
    return hash_bytes(records.get(INLINE_ANSWER_PREFIX + answer.digest) or b"") == answer.digest


class Checker:
    def __init__(self, pool: SimulatedPool, behaviors: dict[str, Behavior]) -> None:
        self.state = RoundState("ended", pool.genesis)
        self.reports: dict[int, RoundReport] = {}
        self.checks_names = False  # Whether only ``World.wrong_nodes`` compute wrongly.
        self._pool = pool
        self._behaviors = behaviors
        self._slots: defaultdict[int, dict[str, Slot]] = defaultdict(dict)
        self._states: dict[int, RoundState] = {}  # The newest of each round.
        self._seen_revisions: defaultdict[str, int] = defaultdict(int)
        pool.etcd.before_commit = self._check_commit

    def report_violation(self, kind: str, message: str) -> None:
        asyncio.get_running_loop().report_violation(kind, message)

    def _require(self, condition: object, kind: str, message: str) -> None:
        if not condition:
            self.report_violation(kind, message)

    def _require_durable(self, *blobs: BlobRef) -> None:
        for blob in blobs:
            writers = self._pool.disks.writers[blob]
            self._require(len(writers) >= self._pool.world.majority, "promise 1", f"only {writers} stored {blob}")

    # Commits.

    def _check_commit(self, changes: Changes, node_index: int) -> None:
        for key, value in changes.items():
            if key.startswith((REVISION_PREFIX, RESULT_PREFIX)):
                self._require(key not in self._pool.etcd.records, "promise 2", f"{key} was written twice")
            elif key.startswith(SLOT_PREFIX) and not key.startswith(INLINE_ANSWER_PREFIX) and value is not None:
                self._check_slot(decode_message(value, Slot), node_index, changes)
            elif key.startswith(WRONG_RESULT_PREFIX):
                result = decode_message(value, WrongResult)
                self._pool.world.record_event("node_named", node=result.node_index, kind=result.kind)
                is_wrong = result.node_index in self._pool.world.wrong_nodes
                self._require(
                    is_wrong or not self.checks_names, "false accusation", f"a node without a fault has {result}"
                )
        if STATE_KEY in changes and STATE_KEY in self._pool.etcd.records:
            self._check_state(decode_message(changes[STATE_KEY], RoundState), node_index)

    def _check_slot(self, slot: Slot, node_index: int, changes: Changes) -> None:
        name, number, verdict = slot.participant, slot.commitment.message.round_number, slot.verdict
        previous, self._slots[number][name] = self._slots[number].get(name), slot
        step = "decided" if verdict else "answered" if slot.answers else "saved" if slot.is_saved else "pinned"
        detail = {"verdict": verdict.refusal or "accepted"} if verdict else {}
        self._pool.world.record_event(f"slot_{step}", round=number, site=name, node=node_index, **detail)
        subject = f"the slot of {name} in round {number}"
        if previous is not None and previous.verdict is not None:
            self.report_violation("write-once verdict", f"{subject} changed from {previous.verdict} to {verdict}")
        is_next = slot.progress == (slot.is_saved if previous is None else previous.progress + 1)
        is_extension = previous is None or (
            slot.commitment == previous.commitment and slot.answers[: len(previous.answers)] == previous.answers
        )
        self._require(is_next and is_extension, "promise 1", f"{subject} changed from {previous} to {slot}")
        phases = ("open",) if slot.progress <= 1 else ("open", "closed")
        is_current = self.state.round_number == number and self.state.phase in phases
        self._require(is_current, "promise 1", f"{subject} was {step} in state {self.state.position}")
        if slot.is_saved:
            # An inline record stands in for a blob only until the delta can be evaluated or reported.
            records = ChainMap(changes, self._pool.etcd.records) if slot.is_pending and not slot.is_answered else {}
            blobs = [blob for blob in slot.answers if not _has_inline_content(records, blob)]
            self._require_durable(slot.commitment.message.payload, *blobs)
        if verdict and not is_observed_refusal(verdict):
            self._check_computed_verdict(slot, subject)
        if verdict and verdict.refusal and verdict.refusal.reason in PENALIZED_REASONS:
            is_honest = self._behaviors[name] in HONEST_BEHAVIORS
            self._require(not is_honest, "honest penalty", f"{subject} has the verdict {verdict.refusal}")

    def _check_computed_verdict(self, slot: Slot, subject: str) -> None:
        commitment, verdict = slot.commitment.message, slot.verdict
        payload, secret = self._pool.disks.contents[commitment.payload], self._states[commitment.round_number].secret
        is_valid = self._is_valid(Submission(slot.commitment, slot.answers, verdict, 0), secret)
        expected = int(decode_delta(payload).sum()) if is_valid else None
        actual = verdict.measurements and verdict.measurements.checksum
        self._require(actual == expected, "promise 4", f"{subject} has {verdict}, expected the checksum {expected}")
        if self._pool.trust_root.region_threshold > 1:
            signers = [slot.attestation.signer, *slot.attestation.other_signatures] if slot.attestation else []
            key_set = self._pool.trust_root.chain.key_set.message
            regions = {node.region for node in key_set.nodes if node.keys.signing_key in signers}
            regions |= {revoked.region for key, revoked in key_set.revoked_keys.items() if key in signers}
            self._require(len(regions) == 2, "promise 7", f"the regions {regions} have signed {subject}")

    def _check_state(self, state: RoundState, node_index: int) -> None:
        previous, self.state = self.state, state
        self._states[state.round_number] = state
        self._pool.world.record_event(f"state_{state.phase}", round=state.round_number, node=node_index)
        is_next_round = state.round_number == previous.round_number + (state.phase == "open")
        is_advance = is_next_round and state.position > previous.position
        self._require(is_advance, "promise 2", f"the state changed from {previous.position} to {state.position}")
        if state.phase == "open":
            self._require_durable(state.record.roster, state.record.base_weights)
        if state.phase == "ended":
            self._require_durable(state.result.report)
            report = decode_message(self._pool.disks.contents[state.result.report], RoundReport)
            self.reports[state.round_number] = report
            self._check_report(report, previous.head)
        expected_head = (state.phase == "ended" and self.reports[state.round_number].revision) or previous.head
        self._require(state.head == expected_head, "promise 2", f"the head is {state.head}, expected {expected_head}")

    def _check_report(self, report: RoundReport, parent: Revision) -> None:
        record, revision = report.record, report.revision
        saved = {
            name: (slot.commitment, slot.answers, slot.verdict and slot.verdict.without_sketch())
            for name, slot in self._slots[record.round_number].items()
            if slot.is_saved
        }
        listed = {item.participant: (item.commitment, item.answers, item.verdict) for item in report.submissions}
        self._require(listed == saved, "promise 1", f"the report lists {listed}, but the saved slots are {saved}")
        forgers = [name for name in report.late_audits or () if self._behaviors[name] is Behavior.FORGER]
        self._require(not forgers, "promise 4", f"the late audits of {forgers} passed")
        accepted = select_accepted(report.submissions)
        for submission in accepted:
            is_valid = self._is_valid(submission, report.secret)
            self._require(is_valid, "promise 4", f"{submission.participant} was accepted in {record.round_number}")
        if revision is None:
            is_justified = len(accepted) < record.quorum or report.skip.reason is Reason.ROUND_ABORTED
            self._require(is_justified, "progress", f"round {record.round_number} was skipped: {report.skip}")
            return
        self._require(len(accepted) >= record.quorum, "promise 5", f"{len(accepted)} deltas, quorum {record.quorum}")
        is_child = (revision.number, revision.parent_hash) == (parent.number + 1, hash_message(parent))
        self._require(is_child, "promise 2", f"{revision} is not the child of {parent}")
        self._require_durable(revision.weights, revision.update)
        contents = self._pool.disks.contents
        weights = np.frombuffer(contents[parent.weights], "<i4")
        weights = sum((decode_delta(contents[item.commitment.message.payload]) for item in accepted), weights)
        rules = get_round_format(record.version).records
        is_replayed = revision == rules.build_revision(record, accepted, revision.update, revision.weights)
        is_replayed &= contents[revision.weights] == weights.tobytes()
        self._require(is_replayed, "promise 3", f"revision {revision.number} does not follow from its report")

    def _is_valid(self, submission: Submission, secret: str) -> bool:
        commitment, contents = submission.commitment.message, self._pool.disks.contents
        payload, answers = contents[commitment.payload], submission.answers
        seeds = [
            derive_seed(
                self._pool.world, self._states[commitment.round_number].record, secret, commitment, answers[:index]
            )
            for index in range(EXCHANGE_COUNT)
        ]
        expected_answers = [compute_answer(payload, seed) for seed in seeds]
        return payload[0] == ALIGNED_TAG and [contents[answer] for answer in answers] == expected_answers

    # Replies.

    def check_record(self, site: str, record: RoundRecord) -> None:
        is_stored = record.round_number in self._states and self._states[record.round_number].record == record
        self._require(is_stored, "promise 2", f"{site} got a record of round {record.round_number} that is not stored")
        self._check_order(site, record.parent_revision)

    def check_status(self, commitment: Commitment, status: SubmissionStatus) -> None:
        name, number = commitment.participant, commitment.round_number
        slot, subject = self._slots[number].get(name), f"{name} in round {number}"
        if slot is None or not slot.is_saved or status.receipt.message.commitment_hash != hash_message(commitment):
            self.report_violation("promise 1", f"{subject} got the receipt {status.receipt}, but the slot is {slot}")
        elif status.verdict is not None:
            is_stored = slot.verdict is not None and status.verdict == slot.verdict.without_sketch()
            self._require(is_stored, "write-once verdict", f"{subject} got {status.verdict}, not {slot.verdict}")
        elif (challenge := status.challenge) is not None:
            answers = slot.answers[: challenge.exchange_index]
            is_only_draw = len(answers) == challenge.exchange_index and (
                challenge.seed
                == derive_seed(
                    self._pool.world, self._states[number].record, self._states[number].secret, commitment, answers
                ).hex()
            )
            self._require(is_only_draw, "promise 4", f"{subject} got a challenge that no recorded answer fixes")

    def check_outcome(self, site: str, outcome: RoundOutcome) -> None:
        result = outcome.result.message
        state, slot = self._states[result.round_number], self._slots[result.round_number].get(site)
        self._require(state.result == result, "promise 2", f"{site} got {result}, expected {state.result}")
        revision = outcome.revision and outcome.revision.message
        is_published = revision == self.reports[result.round_number].revision
        self._require(is_published, "promise 2", f"{site} got {revision}, which is not in the round's report")
        self._check_order(site, result.head_revision)
        if slot is not None and slot.is_saved:
            self._require(outcome.submission, "promise 1", f"the outcome of {result.round_number} omits {site}")
            self.check_status(slot.commitment.message, outcome.submission)

    def _check_order(self, site: str, revision_number: int) -> None:
        seen, self._seen_revisions[site] = self._seen_revisions[site], revision_number
        self._require(revision_number >= seen, "promise 2", f"{site} got revision {revision_number} after {seen}")
