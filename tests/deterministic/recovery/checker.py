"""Finds forks and silent losses. It remembers what was final in every run of the nodes, whatever their disks forget."""

import asyncio

from coframe.node.recovery.log_state import ENTRY_PREFIX, LOG_STATE_KEY, LogState
from coframe.node.state.ledger import (
    INLINE_ANSWER_PREFIX,
    MEMBER_PREFIX,
    REVISION_PREFIX,
    SLOT_PREFIX,
    STATE_KEY,
    RoundState,
    Slot,
    format_numbered_key,
)
from coframe.protocol.api import RoundOutcome
from coframe.protocol.encoding import decode_message, hash_message
from coframe.protocol.errors import Reason
from coframe.protocol.members import Member
from coframe.protocol.pool_log import Discontinuity, LogEntry
from coframe.protocol.rounds import ZERO_DIGEST, Receipt, Revision, RoundReport
from tests.deterministic.metadata import Changes
from tests.deterministic.nodes import SimulatedPool


class RecoveryChecker:
    def __init__(self, pool: SimulatedPool) -> None:
        self.state: LogState | None = None
        self.round_state = RoundState("ended", pool.genesis)
        self.discontinuities: list[Discontinuity] = []
        self.revoked_names: set[str] = set()  # Those whose revocation no recovery may undo.
        self.reissued_names: set[str] = set()  # A reissue lifts a revocation.
        self._pool = pool
        self._entries: dict[str, LogEntry] = {}  # Of every run, by hash.
        self._final_entry_hashes = [ZERO_DIGEST]  # By index.
        self._final_revisions = [pool.genesis]

    @property
    def final_revision_number(self) -> int:
        return len(self._final_revisions) - 1

    def require(self, condition: object, kind: str, message: str) -> None:
        if not condition:
            asyncio.get_running_loop().report_violation(kind, message)

    def check_commit(self, changes: Changes, node_index: int) -> None:
        record_event = self._pool.world.record_event
        for key, value in changes.items():
            if value is not None and key.startswith(ENTRY_PREFIX):
                entry = decode_message(value, LogEntry)
                self._entries[hash_message(entry)] = entry
                record_event("entry_appended", index=entry.index, epoch=entry.epoch.number, node=node_index)
            elif value is not None and key.startswith(SLOT_PREFIX) and not key.startswith(INLINE_ANSWER_PREFIX):
                slot = decode_message(value, Slot)
                step = (
                    "decided"
                    if slot.verdict
                    else "answered"
                    if slot.answers
                    else "saved"
                    if slot.is_saved
                    else "pinned"
                )
                record_event(f"slot_{step}", site=slot.participant, node=node_index)
        if STATE_KEY in changes:
            state = self.round_state = decode_message(changes[STATE_KEY], RoundState)
            record_event(f"state_{state.phase}", round=state.round_number, head=state.head.number, node=node_index)
        if LOG_STATE_KEY in changes:
            previous, self.state = self.state, decode_message(changes[LOG_STATE_KEY], LogState)
            if previous is None or previous.mode != self.state.mode:
                mode = self.state.mode
                record_event(f"mode_{mode.__struct_config__.tag}", epoch=mode.epoch.number, node=node_index)
            if self.state.is_serving:
                self._check_serving_state(self.state, self._pool.etcd.records | changes, node_index)

    def _check_serving_state(self, state: LogState, records: Changes, node_index: int) -> None:
        for signed in state.tail.discontinuities:
            if (discontinuity := signed.message) not in self.discontinuities:
                self._abandon_history(discontinuity)
        hashes = self._list_entry_hashes(state.tail.entry_hash)
        for index, (actual, expected) in enumerate(zip(hashes, self._final_entry_hashes, strict=False)):
            self.require(actual == expected, "fork", f"the pool serves another log entry {index} than the final one")
        final_index = len(self._final_entry_hashes) - 1
        self.require(state.tail.index >= final_index, "loss", f"the log lacks the final entry {final_index}")
        if state.final_index > final_index:
            self._final_entry_hashes = hashes[: state.final_index + 1]
            self._pool.world.record_event("entry_final", index=state.final_index, node=node_index)
        for number in range(max(state.final_revision + 1, len(self._final_revisions))):
            value = records.get(format_numbered_key(REVISION_PREFIX, number))
            self.require(value is not None, "loss", f"the pool serves without the final revision {number}")
            if value is not None:
                self.check_final_revision("the pool", decode_message(value, Revision))
        for name in self.revoked_names - self.reissued_names:
            is_revoked = decode_message(records[MEMBER_PREFIX + name], Member).is_revoked
            self.require(is_revoked, "loss", f"the pool serves without the revocation of {name}")

    def _list_entry_hashes(self, head_hash: str) -> list[str]:
        hashes = [head_hash]
        while hashes[-1] != ZERO_DIGEST:
            hashes.append(self._entries[hashes[-1]].previous_hash)
        return hashes[::-1]

    def _abandon_history(self, discontinuity: Discontinuity) -> None:
        """Only what the discontinuity does not keep may be replaced. So it must name every loss."""
        self.discontinuities.append(discontinuity)
        self.revoked_names.clear()
        kept_hashes = zip(self._list_entry_hashes(discontinuity.entry_hash), self._final_entry_hashes, strict=False)
        self._final_entry_hashes = [kept for kept, final in kept_hashes if kept == final]
        del self._final_revisions[discontinuity.revision + 1 :]

    def check_final_revision(self, holder: str, revision: Revision) -> None:
        if revision.number == len(self._final_revisions):
            is_child = revision.parent_hash == hash_message(self._final_revisions[-1])
            self.require(is_child, "fork", f"{holder} has a revision {revision.number} with another parent")
            self._final_revisions.append(revision)
        is_known = self._final_revisions[revision.number :][:1] == [revision]
        self.require(is_known, "fork", f"{holder} has a second revision {revision.number}")

    def check_adopted_revision(self, site: str, revision: Revision) -> None:
        is_final = revision.number < len(self._final_revisions)
        self.require(is_final, "finality", f"{site} got revision {revision.number} before it was final")
        self.check_final_revision(site, revision)

    def check_receipt(self, receipt: Receipt, outcome: RoundOutcome, is_excused: bool) -> None:
        """A round reports each delta that has a receipt, or says that it is lost.

        ``is_excused`` says that the site was away. It then has the receipt and the result as proof of the drop.
        """
        result, subject = outcome.result.message, f"{receipt.participant} in round {receipt.round_number}"
        if is_excused or (result.skip is not None and result.skip.reason is Reason.ROUND_LOST):
            return
        report = decode_message(self._pool.disks.contents[result.report], RoundReport)
        submission = next((item for item in report.submissions if item.matches_receipt(receipt)), None)
        self.require(submission is not None, "loss", f"the report omits the delta of {subject}")
        if submission is not None and (refusal := submission.verdict.refusal) is not None:
            is_penalty = refusal.reason in (Reason.AUDIT_FAILED, Reason.AUDIT_TIMEOUT)
            self.require(not is_penalty, "honest penalty", f"{subject} has the verdict {refusal}")
