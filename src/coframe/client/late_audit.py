"""Completes an audit after its timeout, so that the timeout does not count toward a suspension."""

import asyncio
from collections.abc import Awaitable, Callable

from coframe.audit.disclosure import DisclosureError
from coframe.client.requests import Request
from coframe.client.transport import PoolClient
from coframe.protocol.api import Challenge
from coframe.protocol.audit_policy import EXCHANGE_COUNT
from coframe.protocol.blobs import BlobKind, BlobRef, describe_blob
from coframe.protocol.encoding import Bytes, hash_message
from coframe.protocol.late_audits import LATE_ANSWERS_PATH, LATE_TRANSCRIPT_PATH, LateAnswers, LateAuditStatus
from coframe.protocol.rounds import ZERO_DIGEST, Commitment

RETRY_DELAY_S = 1.0  # While the site reaches no second region.


async def complete_late_audit(
    pool: PoolClient, commitment: Commitment, compute_answer: Callable[[Challenge], Awaitable[Bytes]]
) -> bool:
    """Return whether the audit has passed, once a majority of the nodes agrees. One host's word would not suffice.

    ``compute_answer`` must raise ``DisclosureError`` for an invalid proof. Raises ``RefusalError`` with ``NOT_FOUND``
    if no audit is owed.
    """
    round_number, connection = commitment.round_number, pool.connection
    answers: list[BlobRef] = []
    transcript = bytearray()

    async def post_request(path: str, message: object = None, body: Bytes = b"") -> LateAuditStatus:
        request = Request("POST", path.format(round_number=round_number), LateAuditStatus, message, body)
        status: LateAuditStatus = await connection.run_operation(
            lambda attempt: attempt.send_request(request), confirms_refusals=True
        )
        return status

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
            status = await post_request(LATE_TRANSCRIPT_PATH, body=memoryview(transcript))
            if status.needs_transcript:
                refusing_nodes.add(get_node_id())
        if status.has_passed:
            confirming_nodes.add(get_node_id())
        connection.leave_node(connection.node_index)
        if (visit_count := visit_count + 1) > 2 * max(len(connection.node_urls), majority):
            await asyncio.sleep(RETRY_DELAY_S)
    return len(confirming_nodes) > len(refusing_nodes)
