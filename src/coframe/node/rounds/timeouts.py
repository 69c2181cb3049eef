"""Records the audits that have timed out. With several regions, only a timeout that two have observed is an offense."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from aiohttp import web
from msgspec import UNSET, UnsetType

from coframe.concurrency.tasks import start_task
from coframe.concurrency.timing import FAILURE_TIMEOUT_S
from coframe.node.control import ControlClient
from coframe.node.http_buffers import build_reply
from coframe.node.keys.cosigning import list_cosigners, merge_regions
from coframe.node.keys.node_keys import NodeKeys
from coframe.node.rounds.active_round import ActiveRound, RoundFollower
from coframe.node.rounds.cross_check import compute_verdict_digest
from coframe.node.rounds.peers import Peers
from coframe.node.state.ledger import Ledger, Slot
from coframe.node.state.records import Records
from coframe.protocol.attestations import VerdictDigest
from coframe.protocol.encoding import Count, Message, decode_message
from coframe.protocol.errors import CoframeError, Reason, RefusalError
from coframe.protocol.rounds import Refusal, Verdict
from coframe.protocol.signatures import Signed
from coframe.protocol.standings import TIMEOUT_REASONS

TIMEOUTS_PATH = "/timeouts"
KEY_WITHDRAWN = Refusal(
    Reason.KEY_WITHDRAWN, "an administrator revoked or replaced the site's key before it had answered every challenge"
)
AUDIT_INTERRUPTED = Refusal(
    Reason.EVALUATION_FAILED, "all nodes restarted during the audit, and may have lost an answer; this is no offense"
)
ANSWER_NOT_STORED = Refusal(Reason.EVALUATION_FAILED, "the nodes' disks had no room for an answer; this is no offense")

Confirmation = tuple[Refusal, Signed[VerdictDigest]]


class TimeoutRequest(Message, frozen=True):
    round_number: Count
    refusals: dict[str, Refusal]  # By participant.


class TimeoutRecorder:
    def __init__(
        self,
        keys: NodeKeys,
        control: ControlClient,
        ledger: Ledger,
        records: Records,
        peers: Peers,
        follower: RoundFollower,
    ) -> None:
        self._keys, self._control, self._ledger, self._peers, self._follower = keys, control, ledger, peers, follower
        self._records = records

    async def record_timeouts(self, active: ActiveRound, timed_out: Sequence[tuple[Slot, Refusal]]) -> None:
        """A timeout that other regions dispute waits for the next call, until shortly after the audits' cutoff."""
        is_overdue = active.clock.get_time() >= active.timer.budget.audit_cutoff_ms / 1000 + FAILURE_TIMEOUT_S
        replies: dict[str, Confirmation | None] = {}
        if self._keys.trust_root.region_threshold > 1:
            replies = await self._request_confirmations(active, timed_out)

        interrupted_names = set(await self._ledger.list_interrupted_audits(active.record.round_number))

        async def record_timeout(slot: Slot, refusal: Refusal) -> None:
            attestation: Signed[VerdictDigest] | UnsetType = UNSET
            if await self._ledger.is_key_withdrawn(slot.participant, active.record.round_number):
                refusal = KEY_WITHDRAWN
            elif slot.participant in interrupted_names:
                refusal = AUDIT_INTERRUPTED
            elif confirmation := replies.get(slot.participant):
                refusal, attestation = confirmation
            elif slot.participant in replies and not is_overdue:
                return
            if (durable := await self._records.store_answers_that_fit(slot)) != slot:
                refusal, attestation = ANSWER_NOT_STORED, UNSET
            await active.table.record_verdict(slot, Verdict(refusal), attestation, durable)

        await asyncio.gather(*(record_timeout(slot, refusal) for slot, refusal in timed_out))

    async def _request_confirmations(
        self, active: ActiveRound, timed_out: Sequence[tuple[Slot, Refusal]]
    ) -> dict[str, Confirmation | None]:
        """Return both regions' signatures by participant. None stands for a timeout that is to be tried again."""
        trust_root, has_reply = self._keys.trust_root, False
        request = TimeoutRequest(active.record.round_number, {slot.participant: item for slot, item in timed_out})
        # Another node that has measured the audit records it, and otherwise this one does after the cutoff.
        unmeasured = {name for name in request.refusals if not active.timer.has_measured_audit(name)}
        replies: dict[str, Confirmation | None] = dict.fromkeys(unmeasured)

        async def request_confirmations(node_index: int) -> None:
            nonlocal has_reply
            reply = await self._control.call(node_index, TIMEOUTS_PATH, dict[str, Confirmation | None], request)
            has_reply = True
            for slot, requested in timed_out:
                if slot.participant not in reply or slot.participant in unmeasured or replies.get(slot.participant):
                    continue
                replies[slot.participant] = None
                refusal, signed = reply[slot.participant] or (requested, None)
                if signed is not None and (refusal == requested or refusal.reason is Reason.ROUND_TIMEOUT):
                    own = self._keys.signer.sign_message(compute_verdict_digest(slot, Verdict(refusal)))
                    with suppress(RefusalError):  # The other node has seen another number of answers.
                        replies[slot.participant] = refusal, merge_regions(trust_root, [own, signed])

        cosigners = list_cosigners(trust_root, self._peers.node_index, self._peers.get_available_nodes())
        tasks = [start_task(request_confirmations(node_index)) for node_index in cosigners]
        try:
            with suppress(TimeoutError):
                for task in asyncio.as_completed(tasks, timeout=FAILURE_TIMEOUT_S / 2):
                    with suppress(CoframeError):
                        await task
                    if all(map(replies.get, request.refusals)):
                        break
        finally:
            for running in tasks:
                running.cancel()
        return replies if has_reply else dict.fromkeys(request.refusals)

    async def handle_request(self, request: web.Request) -> web.Response:
        """Sign each timeout that this node's timer has, and dispute the others with None. Omit what it cannot judge.

        ``round_timeout``, the milder refusal, wins.
        """
        message = decode_message(await request.read(), TimeoutRequest)
        active = await self._follower.wait_for_round(message.round_number)
        timed_out = active.timer.list_timed_out(active.clock.get_time())
        replies: dict[str, Confirmation | None] = dict.fromkeys(
            filter(active.timer.has_measured_audit, message.refusals)
        )
        for slot, own in timed_out:
            if (
                slot.participant in replies
                and (requested := message.refusals[slot.participant]).reason in TIMEOUT_REASONS
            ):
                refusal = requested if requested.reason in (own.reason, Reason.ROUND_TIMEOUT) else own
                digest = compute_verdict_digest(slot, Verdict(refusal))
                replies[slot.participant] = refusal, self._keys.signer.sign_message(digest)
        return build_reply(replies)
