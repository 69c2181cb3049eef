"""Completes an audit after its timeout, so that the timeout does not count toward a suspension."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import combinations
from typing import Any

from coframe.audit.disclosure import DisclosureError
from coframe.client.requests import Request
from coframe.client.transport import PoolClient
from coframe.protocol.api import Challenge
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.encoding import Bytes, hash_message
from coframe.protocol.errors import RefusalError
from coframe.protocol.late_audits import (
    LATE_ANSWERS_PATH,
    LATE_TRANSCRIPT_PATH,
    LateAnswers,
    LateAuditPass,
    LateAuditStatus,
    is_pass_signed,
)
from coframe.protocol.round_copies import format_lost_blobs_target
from coframe.protocol.rounds import ZERO_DIGEST, Commitment, PassSignatures
from coframe.protocol.signatures import get_signatures

RETRY_DELAY_S = 1.0  # While the site reaches no second region.


def _select_signatures(pool: PoolClient, commitment: Commitment, status: LateAuditStatus) -> PassSignatures | None:
    expected = LateAuditPass(commitment.round_number, commitment.participant)
    pairs = combinations(sorted(get_signatures(status.attestation).items()), 2) if status.attestation else ()
    trust_root = pool.credentials.trust_store.trust_root
    return next((pair for pair in pairs if is_pass_signed(trust_root, expected, pair)), None)


async def complete_late_audit(
    pool: PoolClient,
    commitment: Commitment,
    compute_answer: Callable[[Challenge], Awaitable[Bytes]],
    read_blob: Callable[[BlobRef], Bytes | None],
    keep_signatures: Callable[[PassSignatures], None],
) -> bool:
    """Return whether the audit has passed, once a majority of the nodes agrees. One host's word would not suffice.

    ``compute_answer`` must raise ``DisclosureError`` for an invalid proof. Raises ``RefusalError`` with ``NOT_FOUND``
    if no audit is owed. The blocking ``read_blob`` gives the payload if a restore has lost it. With several regions,
    ``keep_signatures`` gets the ``late_audit_signatures`` of the site's next commitment.
    """
    round_number, connection = commitment.round_number, pool.connection
    answers: list[BlobRef] = []
    transcript = bytearray()

    def build_operation(request: Request) -> Callable[[Any], Awaitable[Any]]:
        return lambda attempt: attempt.send_request(request)

    async def post_request(path: str, message: object = None, body: Bytes = b"") -> LateAuditStatus:
        request = Request("POST", path.format(round_number=round_number), LateAuditStatus, message, body)
        status: LateAuditStatus = await connection.run_operation(build_operation(request), confirms_refusals=True)
        return status

    async def return_lost_payload() -> None:
        target, payload = format_lost_blobs_target(round_number), commitment.payload
        reply_type: type[list[BlobRef]] = list[BlobRef] | None  # type: ignore[assignment]
        with suppress(RefusalError):  # One node's refusal must not end the audit.
            is_lost = payload in (
                await connection.run_operation(build_operation(Request("GET", target, reply_type))) or ()
            )
            if is_lost and (content := await asyncio.to_thread(read_blob, payload)) is not None:
                await connection.run_operation(
                    build_operation(Request("PUT", f"{target}/{payload.digest}", object, body=content))
                )

    def get_node_id() -> int:
        """Behind a load balancer the site cannot tell the nodes apart, so each visit counts as another node."""
        return visit_count if connection.is_balanced else connection.node_index

    confirming_nodes: set[int] = set()
    refusing_nodes: set[int] = set()
    visit_count = invalid_count = 0
    while max(len(confirming_nodes), len(refusing_nodes)) < (majority := connection.count_majority_attempts()):
        signed = pool.credentials.key.sign_message(LateAnswers(hash_message(commitment), tuple(answers)))
        status = await post_request(LATE_ANSWERS_PATH, signed)
        if len(answers) < min(len(status.proofs), EXCHANGE_COUNT):
            challenge = Challenge(len(answers), ZERO_DIGEST, 0, status.proofs[: len(answers) + 1])
            try:
                answer = await compute_answer(challenge)
            except DisclosureError:  # One node or region may have sent a wrong challenge.
                if (invalid_count := invalid_count + 1) >= majority:
                    raise
                connection.leave_node(connection.node_index)
            else:
                answers.append(await asyncio.to_thread(describe_blob, BlobKind.SUBMISSION, round_number, answer))
                transcript += answer
                invalid_count = 0
            continue
        if len(answers) == EXCHANGE_COUNT and status.needs_transcript and get_node_id() not in refusing_nodes:
            await return_lost_payload()
            status = await post_request(LATE_TRANSCRIPT_PATH, body=memoryview(transcript))
            if status.needs_transcript:
                refusing_nodes.add(get_node_id())
        if signatures := _select_signatures(pool, commitment, status):
            keep_signatures(signatures)
        if status.has_passed:
            confirming_nodes.add(get_node_id())
        connection.leave_node(connection.node_index)
        if (visit_count := visit_count + 1) > 2 * max(len(connection.node_urls), majority):
            await asyncio.sleep(RETRY_DELAY_S)
    return len(confirming_nodes) > len(refusing_nodes)
