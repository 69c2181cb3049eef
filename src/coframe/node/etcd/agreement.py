"""Checks the records with which a node would found a cluster against what the other nodes hold."""

import asyncio
import time
from collections import Counter
from collections.abc import Sequence

from coframe.node.etcd.extraction import REPLAY_TIMEOUT_S
from coframe.node.etcd.guard import MemberStatus, Statuses
from coframe.node.etcd.log_store import StoredLog
from coframe.node.etcd.supervisor_calls import (
    EVIDENCE_METHOD,
    RECORDS_METHOD,
    EvidenceReply,
    EvidenceRequest,
    LogSummary,
    RecordsReply,
    call_supervisor,
)
from coframe.node.etcd.supervisor_state import SupervisorState
from coframe.node.etcd.write_ahead_log import EMPTY_POSITION
from coframe.node.state.record_checks import check_records
from coframe.protocol.errors import CoframeError, IntegrityError

MINORITY_TIMEOUT_S = 10.0  # In addition to the time that the majority has taken.
RECORDS_TIMEOUT_S = 60.0


async def fetch_evidence(state: SupervisorState, statuses: Statuses, own_log: StoredLog) -> dict[int, EvidenceReply]:
    """Return the replies by node index, this node's own without a summary. A slow minority's are left out."""
    request, own_index = EvidenceRequest(own_log.epoch, own_log.position), state.settings.node_index

    async def fetch_reply(index: int) -> EvidenceReply | None:
        if index == own_index:
            return EvidenceReply(None)
        url = state.get_supervisor_url(index)
        return await call_supervisor(url, state.ssl_context, EVIDENCE_METHOD, EvidenceReply, request, REPLAY_TIMEOUT_S)

    tasks = {index: asyncio.create_task(fetch_reply(index)) for index, item in enumerate(statuses) if item is not None}

    def collect_replies() -> dict[int, EvidenceReply]:
        return {index: reply for index, task in tasks.items() if task.done() and (reply := task.result()) is not None}

    started_at, pending = time.monotonic(), set(tasks.values())
    try:
        while pending and len(collect_replies()) <= len(statuses) // 2:
            _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        if pending:
            await asyncio.wait(pending, timeout=MINORITY_TIMEOUT_S + time.monotonic() - started_at)
        return collect_replies()
    finally:
        for task in tasks.values():
            task.cancel()


async def fetch_offered_records(state: SupervisorState, node_index: int, status: MemberStatus) -> dict[str, bytes]:
    """An error is a local failure, so that the offering node is the founder again once no healthy majority is left."""
    request = EvidenceRequest(status.log_epoch or 0, status.log_position or EMPTY_POSITION)
    url = state.get_supervisor_url(node_index)
    reply = await call_supervisor(url, state.ssl_context, RECORDS_METHOD, RecordsReply, request, RECORDS_TIMEOUT_S)
    if reply is None or reply.records is None:
        raise CoframeError(f"node {node_index} has not returned the records of its log, which is the most recent")
    await asyncio.to_thread(check_records, reply.records)
    return reply.records


def check_agreement(own: LogSummary, others: Sequence[LogSummary]) -> None:
    """Logs of one position must have the same records. Raises ``IntegrityError`` if the ``own`` ones are wrong.

    The more common records are right, or else those of more writes: a damaged member fails comparisons.
    """
    counts = Counter(summary.digest for summary in (own, *others))
    ranks = [(counts[summary.digest], summary.revision) for summary in others if summary.digest != own.digest]
    if ranks and max(ranks) > (counts[own.digest], own.revision):
        raise IntegrityError("its records differ from those of other nodes' logs that end with the same entry")
    if ranks and max(ranks) == (counts[own.digest], own.revision):
        raise CoframeError(
            "the nodes' logs end with the same entry but have different records, and none has a majority; "
            "delete data/etcd on the node whose disk is damaged, or restore a backup"
        )
