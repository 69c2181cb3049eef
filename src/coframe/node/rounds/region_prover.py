"""Gives another region the part of a challenge that it cannot compute, once this node has seen the challenge's input.

The slot table keeps the first version of each slot that the watch shows, so a host that rewrites a slot gets no second
draw from this node. Another node proves a later version only if its watch has skipped the first.
"""

from aiohttp import web

from coframe.concurrency.timing import FAILOVER_S
from coframe.node.http_buffers import build_reply
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.rounds.active_round import RoundFollower
from coframe.node.state.late_audit_records import decode_late_audit
from coframe.node.state.ledger import Ledger
from coframe.node.state.records import Records
from coframe.node.state.round_view import RoundView
from coframe.protocol.blobs import BlobRef
from coframe.protocol.challenges import prove_with_key
from coframe.protocol.encoding import Digest, Message, decode_message, hash_message
from coframe.protocol.errors import UnavailableError
from coframe.protocol.rounds import Commitment

REGION_PROOFS_PATH = "/region-proofs"
RegionProofs = dict[Digest, tuple[str, ...]]  # By public key: the proof of each released challenge.


class RegionProofRequest(Message, frozen=True):
    commitment: Commitment
    answers: tuple[BlobRef, ...]  # Fewer than ``EXCHANGE_COUNT``.
    public_keys: tuple[Digest, ...]


def prove_with_own_keys(keys: NodeKeys, request: RegionProofRequest) -> RegionProofs:
    prefixes = [request.answers[:count] for count in range(len(request.answers) + 1)]
    return {
        public_key: tuple(prove_with_key(secret, request.commitment, prefix).hex() for prefix in prefixes)
        for public_key in request.public_keys
        if (secret := keys.region_secrets.get(public_key)) is not None
    }


class RegionProver:
    def __init__(
        self, keys: NodeKeys, ledger: Ledger, view: RoundView, records: Records, follower: RoundFollower
    ) -> None:
        self._keys, self._ledger, self._view, self._records, self._follower = keys, ledger, view, records, follower

    async def handle_request(self, request: web.Request) -> web.Response:
        message = decode_message(await request.read(), RegionProofRequest)
        commitment = message.commitment
        has_ended = commitment.round_number <= self._view.state.ended_round_number
        if not await (self._is_in_late_audit(message) if has_ended else self._wait_for_slot(message)):
            raise UnavailableError(
                f"this node has not seen {len(message.answers)} such answers of {commitment.participant!r} in round "
                f"{commitment.round_number}"
            )
        return build_reply(prove_with_own_keys(self._keys, message))

    async def _wait_for_slot(self, message: RegionProofRequest) -> bool:
        """The request overlaps with the write that it depends on."""
        table = (await self._follower.wait_for_round(message.commitment.round_number)).table
        name, count = message.commitment.participant, len(message.answers)

        def has_progress() -> bool:
            slot = table.slots.get(name)
            return slot is not None and slot.is_saved and (len(slot.answers) >= count or slot.verdict is not None)

        if not await table.changes.wait_until(has_progress, FAILOVER_S):
            return False
        return (table.slots[name].commitment.message, table.slots[name].answers[:count]) == (
            message.commitment,
            message.answers,
        )

    async def _is_in_late_audit(self, message: RegionProofRequest) -> bool:
        ended = await self._records.get_ended_round(self._view.state, message.commitment.round_number)
        submission = ended.submissions.get(message.commitment.participant)
        if submission is None or submission.commitment.message != message.commitment:
            return False
        recorded = [submission.answers]
        audit = decode_late_audit(await self._ledger.get_late_audit(submission.participant))
        if audit is not None and audit.answers.message.commitment_hash == hash_message(message.commitment):
            recorded.append(audit.answers.message.answers)
        return any(answers[: len(message.answers)] == message.answers for answers in recorded)
